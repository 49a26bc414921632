package token

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"sharevault/client"
	"sharevault/internal/codec"
	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/signedtable"
)

const (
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

func encodeTable(signer *identity.Snapshot, current *table, version uint64) []byte {
	return signedtable.Encode(signer, codec.Encode(current), version)
}

func decodeTable(authorities *x509.CertPool, value []byte, version uint64) (current table, err error) {
	content, err := signedtable.Decode(authorities, value, version, client.MaxSecretSize)
	if err == nil {
		err = codec.Decode(content, &current)
	}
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
		value = signedtable.EncodeCompressed(signer, codec.Encode(&current), state.version+1)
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
