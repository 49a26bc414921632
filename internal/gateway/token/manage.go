package token

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

// ErrNoAccessor reports a revocation of a token that does not exist or is already revoked.
var ErrNoAccessor = errors.New("no token has this accessor")

// CreateToken is [Registry.CreateLimitedToken] without limits.
func (r Registry) CreateToken(
	ctx context.Context, name string, rights access.Rights, lifetime time.Duration,
) (text string, record Record, err error) {
	return r.CreateLimitedToken(ctx, name, rights, lifetime, Limits{})
}

// CreateLimitedToken adds a token and returns its text, which is stored nowhere. A lifetime
// of 0 means no expiry. It also declares the operator's writer key, and drops the expired tokens.
func (r Registry) CreateLimitedToken(
	ctx context.Context, name string, rights access.Rights, lifetime time.Duration, limits Limits,
) (text string, record Record, err error) {
	switch err := cmp.Or(ValidateName(name), limits.ValidateFields()); {
	case err != nil:
		return "", Record{}, fmt.Errorf("token %w", err)
	case rights.IsZero():
		return "", Record{}, errors.New("token has no rights, expected at least one grant")
	case lifetime < 0:
		return "", Record{}, fmt.Errorf("token lifetime is %v, expected 0 or more", lifetime)
	}
	text = generateText()
	record = Record{Name: name, Rights: rights, Limits: limits}
	record.digest, _ = hashText(text)
	record.Accessor = record.digest.formatAccessor()
	record.setTimes(time.Now(), lifetime)
	content := record.createContent()
	if size := len(content.Payload); size > signedset.MaxPayloadSize {
		return "", Record{}, fmt.Errorf("token has %d bytes, the limit is %d bytes", size, signedset.MaxPayloadSize)
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	listContents := func(current *view) []signedset.Content {
		record.setTimes(current.clock.GetRange(time.Now()).Earliest, lifetime)
		content = record.createContent()
		content.HorizonIndex = current.replica.SelectHorizonIndex(content.ExpiryUnixMilliseconds)
		return []signedset.Content{content}
	}
	current, err := r.writeWithMaintenance(ctx, r.openForCommand(), listContents)
	if err != nil {
		return "", Record{}, err
	}
	isLost := current.replica.GetEntry(content.Key) == nil || record.IsExpired(current.clock.QuorumTime)
	if isLost && !record.IsExpired(current.clock.GetRange(time.Now()).Earliest) {
		return "", Record{}, fmt.Errorf("the nodes drop a token that expires at %s: this host's clock is slow, "+
			"or theirs are fast; correct it, or choose a longer lifetime", record.ExpiresAt.Format(time.RFC3339))
	}
	return text, record, nil
}

// writeWithMaintenance converts the table of an earlier release. It then writes the result of listContents, with
// the operator's writer key and the horizons.
func (r Registry) writeWithMaintenance(
	ctx context.Context, replica *signedset.Replica, listContents func(*view) []signedset.Content,
) (*view, error) {
	if _, err := requireOperator(replica); err != nil {
		return nil, err
	}
	current, err := r.readView(ctx, replica, nil)
	if err != nil {
		return nil, err
	}
	writerKey, err := r.Store.PlanWriterKeyEntry(ctx)
	if err != nil {
		return nil, err
	}
	if err := current.convertEarlierTable(ctx); err != nil {
		return nil, err
	}
	contents := append(replica.PlanHorizons(uint64(current.getExpiryTime().UnixMilli())), writerKey)
	return current, writeContents(ctx, replica, append(contents, listContents(current)...)...)
}

// RevokeToken revokes the token of accessor. Its errors never quote accessor, which
// may be a token that was passed by mistake.
func (r Registry) RevokeToken(ctx context.Context, accessor string) (Record, error) {
	replica, err := r.openAsOperator()
	if err != nil {
		return Record{}, err
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	current, err := r.readView(ctx, replica, nil)
	if err != nil {
		return Record{}, err
	}
	for _, content := range current.listContents() {
		if tokenDigest := digest(content.Subject); tokenDigest.formatAccessor() == accessor {
			// A revocation that the read has found may be an interrupted one, so it is written again.
			record := current.findRecord(tokenDigest)
			if err := writeContents(ctx, replica, createRevocation(content)); err != nil {
				return Record{}, err
			}
			if record != nil {
				return *record, nil
			}
		}
	}
	return Record{}, ErrNoAccessor
}

// RevokeAllTokens revokes each token that was created, or has logged in, before the call. It does not read the
// table of an earlier release, so it also discards one that is lost or no longer verifies.
func (r Registry) RevokeAllTokens(ctx context.Context) error {
	_, err := r.ChangeEntriesInOrder(ctx, func(set Copy) ([][]signedset.Content, error) {
		contents := []signedset.Content{{Key: migrationKey, Version: versionDiscarded}}
		for _, entry := range set.ListEntries(signedset.KindToken) {
			contents = append(contents, createRevocation(entry.Content))
		}
		var generationRevocations []signedset.Content
		for _, role := range set.ListEntries(signedset.KindRole) {
			if len(role.Payload) == 0 {
				continue // The marker of a creation has no generations.
			}
			intents, revocations := set.PlanGenerationRevocations(role.Subject)
			contents, generationRevocations = append(contents, intents...), append(generationRevocations, revocations...)
		}
		if len(generationRevocations) == 0 {
			return [][]signedset.Content{contents}, nil
		}
		return [][]signedset.Content{contents, generationRevocations}, nil
	})
	return err
}

// SignTable signs each entry again that depends on an old authority, and declares the operator's writer key.
// It also updates the voters, and erases the table of an earlier release.
func (r Registry) SignTable(ctx context.Context) error {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	current, err := r.writeWithMaintenance(ctx, r.Store.OpenSignedSet(), func(current *view) (contents []signedset.Content) {
		for _, entry := range current.replica.ListEntriesOfOldAuthorities() {
			contents = append(contents, entry.Content)
		}
		return contents
	})
	if err != nil {
		return err
	}
	if err := current.replica.UpdateVoters(ctx); err != nil {
		return newWriteError(err)
	}
	return r.Store.EraseTokenTable(ctx)
}

// ListTokens returns the tokens that have not expired, oldest first.
func (r Registry) ListTokens(ctx context.Context) (records []Record, err error) {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	current, err := r.readView(ctx, r.openForCommand(), nil)
	if err != nil {
		return nil, err
	}
	now := current.getExpiryTime()
	for _, content := range current.listContents() {
		if record := current.findRecord(digest(content.Subject)); record != nil && !record.IsExpired(now) {
			records = append(records, *record)
		}
	}
	slices.SortFunc(records, func(a, b Record) int {
		return cmp.Or(a.CreatedAt.Compare(b.CreatedAt), cmp.Compare(a.Accessor, b.Accessor))
	})
	return records, nil
}
