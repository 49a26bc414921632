package token

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// defaultTimeout bounds a command whose context has no deadline.
const defaultTimeout = time.Minute

// Store is the part of embedded.Client that this package uses.
type Store interface {
	OpenSignedSet() *signedset.Replica
	PlanWriterKeyEntry(ctx context.Context) (signedset.Content, error)
	// Get and EraseTokenTable serve only the table of an earlier release.
	Get(ctx context.Context, path string) (client.Secret, error)
	EraseTokenTable(ctx context.Context) error
}

// Registry reads and changes the tokens. A change needs the certificate of an operator in Store.
type Registry struct {
	Store Store
	// Credentials verify the table of an earlier release.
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

func applyDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, defaultTimeout)
}

// openForCommand omits the entries whose number the holder of a role's credential controls.
func (r Registry) openForCommand() *signedset.Replica {
	return r.Store.OpenSignedSet().OpenWithoutLoginChanges()
}

func (r Registry) openAsOperator() (*signedset.Replica, error) {
	return requireOperator(r.openForCommand())
}

func requireOperator(replica *signedset.Replica) (*signedset.Replica, error) {
	if peer := replica.GetPeer(); peer.Role != identity.RoleOperator {
		return nil, fmt.Errorf("%w: certificate names %v, expected an operator", client.ErrPermissionDenied, peer)
	}
	return replica, nil
}

func readEntries(ctx context.Context, replica *signedset.Replica) (clock signedset.Clock, err error) {
	if clock, err = replica.ReadEntriesAndClocks(ctx); errors.Is(err, signedset.ErrNoQuorum) {
		err = fmt.Errorf("%w: read the tokens: %w", client.ErrUnavailable, err)
	}
	return clock, err
}

func writeContents(ctx context.Context, replica *signedset.Replica, contents ...signedset.Content) error {
	if err := replica.WriteEntries(ctx, replica.SignEntries(contents...)...); err != nil {
		return newWriteError(err)
	}
	return nil
}

func newWriteError(cause error) error {
	return fmt.Errorf("%w: write the tokens: %w", client.ErrIndeterminate, cause)
}

// Copy is the signed set after a read, without the renewals and revocations of single login tokens.
type Copy struct {
	*signedset.Set
	// Time is that of the end of the read.
	Time signedset.TimeRange
}

func readCopy(ctx context.Context, replica *signedset.Replica) (Copy, error) {
	clock, err := readEntries(ctx, replica)
	return Copy{Set: replica.Set, Time: clock.GetRange(time.Now())}, err
}

// ReadEntries returns a current copy of the signed set.
func (r Registry) ReadEntries(ctx context.Context) (Copy, error) {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	return readCopy(ctx, r.openForCommand())
}

// VerifyEntries returns nil if every entry of the signed set is under a trusted authority.
func (r Registry) VerifyEntries(ctx context.Context) error {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	_, err := r.readView(ctx, r.Store.OpenSignedSet(), nil)
	return err
}

// ChangeEntries reads the signed set as an operator, and writes the contents that planContents returns for it.
// The returned set also holds the concurrent changes that the write has met.
func (r Registry) ChangeEntries(
	ctx context.Context, planContents func(Copy) ([]signedset.Content, error),
) (*signedset.Set, error) {
	return r.ChangeEntriesInOrder(ctx, func(set Copy) ([][]signedset.Content, error) {
		contents, err := planContents(set)
		return [][]signedset.Content{contents}, err
	})
}

// ChangeEntriesInOrder is [Registry.ChangeEntries] with several writes, each after the success of the previous one.
func (r Registry) ChangeEntriesInOrder(
	ctx context.Context, planWrites func(Copy) ([][]signedset.Content, error),
) (*signedset.Set, error) {
	replica, err := r.openAsOperator()
	if err != nil {
		return nil, err
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	current, err := readCopy(ctx, replica)
	if err != nil {
		return nil, err
	}
	writes, err := planWrites(current)
	if err != nil {
		return nil, err
	}
	for _, contents := range writes {
		if err := writeContents(ctx, replica, contents...); err != nil {
			return nil, err
		}
	}
	return replica.Set, nil
}

// view holds all tokens after a read.
type view struct {
	replica *signedset.Replica
	clock   signedset.Clock
	// migrationVersion is that of the migration entry. While it is versionCopied, tableCopy is the payload that
	// the entry has or is to get, and earlierRecords holds its tokens.
	migrationVersion uint64
	tableCopy        []byte
	earlierRecords   map[digest]*Record
	// decodedEntries is nil except in a [Verifier].
	decodedEntries *Cache[digest, decodedEntry]
}

type decodedEntry struct {
	entry  *signedset.Entry
	record Record
}

// readView reads replica. tableCopy is that of an earlier view, or nil.
func (r Registry) readView(ctx context.Context, replica *signedset.Replica, tableCopy []byte) (*view, error) {
	current := &view{replica: replica}
	var err error
	if current.clock, err = readEntries(ctx, replica); err != nil {
		return nil, err
	}
	if replica.GetEntry(migrationKey) == nil && tableCopy == nil {
		if tableCopy, err = r.readEarlierTable(ctx); err != nil {
			return nil, err
		}
		// An operator may have converted and erased the table meanwhile.
		if _, err := readEntries(ctx, replica); err != nil {
			return nil, err
		}
	}
	if entry := replica.GetEntry(migrationKey); entry != nil {
		current.migrationVersion, tableCopy = entry.Version, entry.Payload
	}
	if current.migrationVersion == versionCopied {
		current.tableCopy = tableCopy
		if current.earlierRecords, err = r.decodeTableCopy(tableCopy); err != nil {
			return nil, err
		}
	}
	return current, nil
}

// getExpiryTime needs the nodes to agree, because the operator's clock may be fast.
func (v *view) getExpiryTime() time.Time {
	if now := time.Now(); now.Before(v.clock.QuorumTime) {
		return now
	}
	return v.clock.QuorumTime
}

// findRecord returns nil for an unknown or revoked token. Its duration depends on the digest, which
// reveals nothing about a token.
func (v *view) findRecord(tokenDigest digest) *Record {
	entry := v.replica.GetEntry(tokenDigest.getKey())
	record := v.earlierRecords[tokenDigest]
	if entry != nil {
		record = v.decodeEntry(entry)
	}
	if record == nil || record.isMigrated && v.migrationVersion == versionDiscarded ||
		v.replica.IsRevoked(getSelfRevocation(record, entry)) {
		return nil
	}
	return record
}

// getSelfRevocation returns the revocation that a gateway writes for the holder of a token. entry is nil for a
// token that is only in the table of an earlier release.
func getSelfRevocation(record *Record, entry *signedset.Entry) signedset.Revocation {
	if entry != nil {
		return entry.GetRevocation()
	}
	content := record.createContent()
	return content.GetRevocation()
}

// decodeEntry returns nil for a revocation. The caller must not modify the result.
func (v *view) decodeEntry(entry *signedset.Entry) *Record {
	if v.decodedEntries != nil {
		if cached := v.decodedEntries.GetValue(digest(entry.Subject)); cached != nil && cached.entry == entry {
			return &cached.record
		}
	}
	decoded := &decodedEntry{entry: entry}
	if entry.IsRevocation() || codec.Decode(entry.Payload, payload{&decoded.record, entry.Version}) != nil {
		return nil
	}
	if v.decodedEntries != nil {
		v.decodedEntries.SetValue(digest(entry.Subject), decoded)
	}
	return &decoded.record
}

// listContents returns one element for each token and each revocation.
func (v *view) listContents() (contents []signedset.Content) {
	for _, entry := range v.replica.ListEntries(signedset.KindToken) {
		contents = append(contents, entry.Content)
	}
	for tokenDigest, record := range v.earlierRecords {
		if v.replica.GetEntry(tokenDigest.getKey()) == nil {
			contents = append(contents, record.createContent())
		}
	}
	return contents
}
