package token

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"

	"sharevault/client"
	"sharevault/internal/codec"
	"sharevault/internal/config"
	"sharevault/internal/identity"
)

const (
	tableFormatVersion = 1
	// signatureLabel separates the table from every other use of an operator's key.
	signatureLabel = "sharevault token table v1\x00"
)

// Store is the part of [client.Client] that holds the table.
type Store interface {
	Get(ctx context.Context, path string) (client.Secret, error)
	CheckAndSet(ctx context.Context, path string, value []byte, expectedVersion uint64) (client.Metadata, error)
}

// Registry reads and changes the table in Store.
type Registry struct {
	Store Store
	// Credentials verify the table. A change needs those of an operator.
	Credentials *identity.Credentials
}

// LoadRegistry returns the registry in store, with the credentials that the client
// configuration configFile names.
func LoadRegistry(store Store, configFile string) (Registry, error) {
	settings, err := config.LoadClient(configFile)
	if err != nil {
		return Registry{}, err
	}
	credentials, err := settings.TLS.LoadCredentials()
	return Registry{Store: store, Credentials: credentials}, err
}

// signedTable is the value at TablePath. Nodes may propose values and return
// handed-off items, so without the signature a lying node could add a token.
type signedTable struct{ certificate, signature, table []byte }

func (s *signedTable) Code(c *codec.Codec) {
	version := uint8(tableFormatVersion)
	codec.Uint(c, &version)
	c.Require(version == tableFormatVersion)
	c.Bytes(&s.certificate)
	c.Bytes(&s.signature)
	c.Bytes(&s.table)
}

// getSignedMessage binds the table to its version at TablePath, so that an old
// table cannot be stored again as a later one.
func (s *signedTable) getSignedMessage(version uint64) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(signatureLabel), version), s.table...)
}

func encodeTable(signer *identity.Snapshot, current *table, version uint64) []byte {
	signed := signedTable{certificate: signer.Certificate.Raw, table: codec.Encode(current)}
	signed.signature = signer.SignMessage(signed.getSignedMessage(version))
	return codec.Encode(&signed)
}

// decodeTable accepts an expired signer, because tokens outlive certificates.
func decodeTable(authorities *x509.CertPool, value []byte, version uint64) (current table, err error) {
	var signed signedTable
	if err := codec.Decode(value, &signed); err != nil {
		return table{}, fmt.Errorf("expected format version %d: %w", tableFormatVersion, err)
	}
	certificate, err := x509.ParseCertificate(signed.certificate)
	if err != nil {
		return table{}, err
	}
	signer, err := identity.VerifyIssuer(authorities, certificate)
	if err != nil {
		return table{}, err
	}
	if signer.Role != identity.RoleOperator {
		return table{}, fmt.Errorf("signer is %v, expected an operator", signer)
	}
	if err := certificate.CheckSignature(x509.PureEd25519, signed.getSignedMessage(version), signed.signature); err != nil {
		return table{}, err
	}
	err = codec.Decode(signed.table, &current)
	return current, err
}

// readTable returns an empty table if none exists.
func (r Registry) readTable(ctx context.Context) (current table, version uint64, err error) {
	secret, err := r.Store.Get(ctx, TablePath)
	if deleted, isDeleted := errors.AsType[*client.DeletedError](err); isDeleted {
		return table{}, deleted.Version, nil
	}
	if errors.Is(err, client.ErrNotFound) {
		return table{}, 0, nil
	}
	if err != nil {
		return table{}, 0, fmt.Errorf("read token table: %w", err)
	}
	// Invalid files leave the previous authorities in use.
	reloadErr := r.Credentials.ReloadFiles()
	if current, err = decodeTable(r.Credentials.GetAuthorities(), secret.Value, secret.Version); err != nil {
		return table{}, 0, fmt.Errorf("%s is not a token table that an operator signed: %w", TablePath, errors.Join(err, reloadErr))
	}
	return current, secret.Version, nil
}

// attemptUpdate makes one read-modify-write attempt.
func (r Registry) attemptUpdate(ctx context.Context, change func(*table) (isChanged bool)) error {
	signer := r.Credentials.GetSnapshot()
	if signer.Peer.Role != identity.RoleOperator {
		return fmt.Errorf("%w: certificate names %v, expected an operator", client.ErrPermissionDenied, signer.Peer)
	}
	current, version, err := r.readTable(ctx)
	if err != nil || !change(&current) {
		return err
	}
	current.removeExpiredRecords()
	value := encodeTable(signer, &current, version+1)
	if len(value) > client.MaxSecretSize {
		return fmt.Errorf("token table would have %d tokens in %d bytes, the limit is %d bytes; revoke unused tokens",
			len(current.records), len(value), client.MaxSecretSize)
	}
	if _, err := r.Store.CheckAndSet(ctx, TablePath, value, version); err != nil {
		return fmt.Errorf("write token table: %w", err)
	}
	return nil
}
