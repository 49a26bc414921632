package token

import (
	"bytes"
	"compress/flate"
	"context"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"sharevault/client"
	"sharevault/internal/codec"
	"sharevault/internal/config"
	"sharevault/internal/identity"
)

const (
	tableFormatVersion = 1
	// compressedFormatVersion is that of a table that fits only after DEFLATE.
	compressedFormatVersion = 2
	// signatureLabel separates the table from every other use of an operator's key.
	signatureLabel = "sharevault token table v1\x00"
	// signerReserveSize stays free after a creation, so that an operator with a larger
	// certificate can revoke any token and sign the table.
	signerReserveSize = 256
)

// Store is the part of [client.Client] that holds the table.
type Store interface {
	Get(ctx context.Context, path string) (client.Secret, error)
	PutIf(ctx context.Context, path string, value []byte, condition client.Condition) (client.Metadata, error)
	GetQuorumTime(ctx context.Context, path string) (time.Time, error)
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
type signedTable struct {
	formatVersion                 uint8
	certificate, signature, table []byte
}

func (s *signedTable) Code(c *codec.Codec) {
	codec.Uint(c, &s.formatVersion)
	c.Require(s.formatVersion == tableFormatVersion || s.formatVersion == compressedFormatVersion)
	c.Bytes(&s.certificate)
	c.Bytes(&s.signature)
	c.Bytes(&s.table)
}

// getSignedMessage binds the table to its version at TablePath, so that an old
// table cannot be stored again as a later one.
func (s *signedTable) getSignedMessage(version uint64) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(signatureLabel), version), s.table...)
}

func signTable(signer *identity.Snapshot, current *table, version uint64) *signedTable {
	signed := &signedTable{formatVersion: tableFormatVersion, certificate: signer.Certificate.Raw, table: codec.Encode(current)}
	signed.signature = signer.SignMessage(signed.getSignedMessage(version))
	return signed
}

func encodeTable(signer *identity.Snapshot, current *table, version uint64) []byte {
	return codec.Encode(signTable(signer, current, version))
}

// encodeCompressedTable makes room for the certificate of another signer in a table without signerReserveSize.
func encodeCompressedTable(signer *identity.Snapshot, current *table, version uint64) []byte {
	signed := signTable(signer, current, version)
	var compressed bytes.Buffer
	// The level is valid, and a bytes.Buffer never fails.
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	_, _ = writer.Write(signed.table)
	_ = writer.Close()
	signed.formatVersion, signed.table = compressedFormatVersion, compressed.Bytes()
	return codec.Encode(signed)
}

// decodeTable accepts an expired signer, because tokens outlive certificates.
func decodeTable(authorities *x509.CertPool, value []byte, version uint64) (current table, err error) {
	var signed signedTable
	if err := codec.Decode(value, &signed); err != nil {
		return table{}, fmt.Errorf("expected format version %d or %d: %w", tableFormatVersion, compressedFormatVersion, err)
	}
	if signed.formatVersion == compressedFormatVersion {
		if signed.table, err = io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(signed.table)), client.MaxSecretSize)); err != nil {
			return table{}, err
		}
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

// tableState is the state of TablePath. A deletion changes it, but keeps the version.
type tableState struct {
	version    uint64
	isReadable bool
}

// isBefore reports whether s may precede other. An undelete is indistinguishable from a rollback
// of the delete, so a deleted table returns only as a later version.
func (s tableState) isBefore(other tableState) bool {
	return s.version < other.version || s.version == other.version && s.isReadable && !other.isReadable
}

func (s tableState) getCondition() client.Condition {
	if s.isReadable {
		return client.Condition{Version: s.version, State: client.StateReadable}
	}
	return client.Condition{Version: s.version, State: client.StateUnreadable}
}

// readTable returns an empty table if none exists.
func (r Registry) readTable(ctx context.Context) (current table, state tableState, err error) {
	secret, err := r.Store.Get(ctx, TablePath)
	if deleted, isDeleted := errors.AsType[*client.DeletedError](err); isDeleted {
		return table{}, tableState{version: deleted.Version}, nil
	}
	if errors.Is(err, client.ErrNotFound) {
		return table{}, tableState{}, nil
	}
	if err != nil {
		return table{}, tableState{}, fmt.Errorf("read token table: %w", err)
	}
	// Invalid files leave the previous authorities in use.
	reloadErr := r.Credentials.ReloadFiles()
	if current, err = decodeTable(r.Credentials.GetAuthorities(), secret.Value, secret.Version); err != nil {
		return table{}, tableState{}, fmt.Errorf("%s is not a token table that an operator signed: %w", TablePath, errors.Join(err, reloadErr))
	}
	return current, tableState{version: secret.Version, isReadable: true}, nil
}

// attemptUpdate makes one read-modify-write attempt.
func (r Registry) attemptUpdate(ctx context.Context, getQuorumTime func() time.Time, change func(*table) (isChanged bool)) error {
	signer := r.Credentials.GetSnapshot()
	if signer.Peer.Role != identity.RoleOperator {
		return fmt.Errorf("%w: certificate names %v, expected an operator", client.ErrPermissionDenied, signer.Peer)
	}
	current, state, err := r.readTable(ctx)
	previousCount := len(current.records)
	if err != nil || !change(&current) {
		return err
	}
	reservedSize := 0
	if len(current.records) > previousCount {
		reservedSize = signerReserveSize
	}
	current.removeExpiredRecords(getQuorumTime)
	value := encodeTable(signer, &current, state.version+1)
	if reservedSize == 0 && len(value) > client.MaxSecretSize {
		value = encodeCompressedTable(signer, &current, state.version+1)
	}
	if size := len(value) + reservedSize; size > client.MaxSecretSize {
		return fmt.Errorf("token table would have %d tokens in %d bytes, the limit is %d bytes; revoke unused tokens",
			len(current.records), size, client.MaxSecretSize)
	}
	if _, err := r.Store.PutIf(ctx, TablePath, value, state.getCondition()); err != nil {
		return fmt.Errorf("write token table: %w", err)
	}
	return nil
}
