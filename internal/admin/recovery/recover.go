package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

var (
	// ErrNoRecord reports a path of which the disks hold no version and no item.
	ErrNoRecord = errors.New("the disks hold no version of the path")
	// ErrDeleted reports a path whose latest state on the disks is a tombstone.
	ErrDeleted = errors.New("the secret is deleted")
	// ErrUndecided reports a path that has items, but no version in any record.
	ErrUndecided = errors.New("the disks hold items of the path, but no record of a version")
)

// Result is the outcome of the recovery of one path.
type Result struct {
	// Path is empty if no disk has a readable record of the items.
	Path string
	// Version is 0 if it is unknown.
	Version uint64
	// IsReplaced is true for a retained version, which is not the latest.
	IsReplaced bool
	WriteID    sharing.WriteID
	// IsCommitted is false if the disks show the state as accepted only, so that
	// the cluster may have discarded it.
	IsCommitted bool
	// Secret is set if Err is nil.
	Secret []byte
	// IsWriterVerified is true if a key in [DiskSet.WriterKeys] authenticates Secret.
	IsWriterVerified bool
	Err              error
	// Warnings describe evidence that another version may be the current one.
	Warnings []string
}

// RecoverSecret returns the version of path with the highest ballot on the disks.
// It never substitutes another version. A nonzero writeID selects that write
// instead, even if it is superseded, deleted or was never committed.
func (s *DiskSet) RecoverSecret(ctx context.Context, path string, writeID sharing.WriteID) *Result {
	if writeID != (sharing.WriteID{}) {
		return s.recoverWrite(path, writeID)
	}
	return s.RecoverVersion(ctx, path, 0)
}

// RecoverVersion returns version of path, which is the latest if 0, by the state with the highest ballot.
func (s *DiskSet) RecoverVersion(ctx context.Context, path string, version uint64) *Result {
	key, err := s.findKey(ctx, path)
	if err != nil {
		return &Result{Path: path, Err: err}
	}
	undecided, err := s.scanItems(ctx, func(other placement.KeyID) bool { return other == key })
	if err != nil {
		return &Result{Path: path, Err: err}
	}
	record := s.mergeRecords(key)
	record.Path = path
	if latest := &record.GetLatest().State; version != 0 && version != latest.Version {
		if value := latest.FindVersion(version); value != nil {
			return s.recoverValue(record, value)
		}
		err := fmt.Errorf("%w with the number %d; the latest is %d", ErrNoRecord, version, latest.Version)
		return &Result{Path: path, Version: version, Err: err}
	}
	return s.recoverRecord(record, undecided[key])
}

// recoverWrite combines the shares of writeID. If they are from a refresh, the
// payload is bound to another write ID, which a record on one of the disks names.
func (s *DiskSet) recoverWrite(path string, writeID sharing.WriteID) *Result {
	result := &Result{Path: path, WriteID: writeID}
	for _, payloadWriteID := range s.listPayloadWriteIDs(writeID) {
		value := &register.Value{WriteID: writeID, RefreshedAt: 1, OriginalWriteID: payloadWriteID}
		if result.Secret, result.Err = combineShares(path, value, s.collectShares(writeID)); result.Err == nil {
			s.openEnvelope(result, payloadWriteID)
			break
		}
	}
	return result
}

// listPayloadWriteIDs returns writeID, and the original write of each value that a
// disk records for the key of writeID.
func (s *DiskSet) listPayloadWriteIDs(writeID sharing.WriteID) []sharing.WriteID {
	writeIDs := []sharing.WriteID{writeID}
	var key placement.KeyID
	for _, disk := range s.usable {
		if item, isPresent := disk.readItem(writeID); isPresent {
			clear(item.Data)
			key = item.Key
		}
	}
	for _, disk := range s.usable {
		record, err := disk.readRecord(key)
		if err != nil {
			continue
		}
		for _, proposal := range []*register.Proposal{record.GetLatest(), &record.Committed} {
			for value := range proposal.State.AllVersions() {
				if original := value.GetPayloadWriteID(); !slices.Contains(writeIDs, original) {
					writeIDs = append(writeIDs, original)
				}
			}
		}
	}
	return writeIDs
}

// RecoverAll calls visit, concurrently, with the result of each path that has a
// version or an item on the disks, and with [DiskSet.IncludesHistory] of each retained write. It zeroes the secret when visit returns, and
// stops at the first error of visit.
func (s *DiskSet) RecoverAll(ctx context.Context, visit func(*Result) error) error {
	undecided, err := s.scanItems(ctx, func(placement.KeyID) bool { return true })
	if err != nil {
		return err
	}
	visitResult := func(result *Result) error {
		defer clear(result.Secret)
		if errors.Is(result.Err, ErrNoRecord) {
			return nil
		}
		return visit(result)
	}
	visitKey := func(key placement.KeyID) error {
		record := s.mergeRecords(key)
		err := visitResult(s.recoverRecord(record, undecided[key]))
		for _, version := range record.GetLatest().State.Retained {
			if err == nil && s.IncludesHistory && version.HasSecret() {
				err = visitResult(s.recoverValue(record, &version.Value))
			}
		}
		return err
	}
	err = runInParallel(ctx, replica.BucketCount, func(bucket int) error {
		for _, key := range s.listKeys(bucket) {
			if _, isDeferred := undecided[key]; !isDeferred {
				if err := visitKey(key); err != nil {
					return err
				}
			}
		}
		return nil
	})
	// These keys may have no record, so listKeys does not cover them.
	for key := range undecided {
		if err == nil {
			err = errors.Join(ctx.Err(), visitKey(key))
		}
	}
	return err
}

// recoverRecord selects by ballot, not by version: the proposal with the highest
// ballot includes every chosen one, and a delete keeps the version number.
func (s *DiskSet) recoverRecord(record *mergedRecord, undecided []register.ItemHeader) *Result {
	latest := &record.GetLatest().State
	result, committed := s.recoverValue(record, &latest.Value), &record.Committed.State.Value
	for _, directory := range record.unreadable {
		result.addWarning("the record in %s is unreadable and may name a later version", directory)
	}
	if !result.IsCommitted && committed.HasSecret() {
		result.addWarning("the latest state is accepted, but no disk shows it committed; committed version %d is %s",
			committed.Version, s.describeWrite(committed.WriteID))
	}
	for _, header := range undecided {
		if isUndecided(latest, &header) {
			result.addWarning("no record decides %s; it is an abandoned write or a later version", s.describeWrite(header.WriteID))
		}
	}
	if latest.Version == 0 && len(result.Warnings) > 0 {
		result.Err = ErrUndecided
	}
	index := slices.IndexFunc(latest.Retained, func(version register.RetainedVersion) bool {
		return version.IsReadable() && !version.IsLost
	})
	if result.Err != nil && index >= 0 {
		result.Err = fmt.Errorf("%w; --version %d recovers an earlier version", result.Err, latest.Retained[index].Version)
	}
	return result
}

// recoverValue combines value, a version in the latest state of record.
func (s *DiskSet) recoverValue(record *mergedRecord, value *register.Value) *Result {
	result := &Result{
		Path: record.Path, Version: value.Version, WriteID: value.WriteID,
		IsReplaced: value.Version != record.GetLatest().State.Version,
	}
	committed := cmp.Or(record.Committed.State.FindVersion(value.Version), &record.Committed.State.Value)
	result.IsCommitted = committed.WriteID == value.WriteID && committed.HasSecret() == value.HasSecret() &&
		committed.IsReadable() == value.IsReadable()
	switch {
	case value.Version == 0:
		result.Err = ErrNoRecord
	case value.IsLost && !value.IsErased():
		result.Err = fmt.Errorf("version %d: %w: its put lost its items before it was acknowledged",
			value.Version, sharing.ErrTooFewShares)
	case value.IsSoftDeleted():
		result.Err = fmt.Errorf("version %d: %w, but its items are retained; --write-id %x recovers it",
			value.Version, ErrDeleted, value.WriteID)
	case !value.HasSecret():
		result.Err = fmt.Errorf("version %d: %w", value.Version, ErrDeleted)
	default:
		shares := s.collectShares(value.WriteID)
		if result.Secret, result.Err = combineShares(record.Path, value, shares); result.Err != nil {
			result.Err = fmt.Errorf("version %d: %w; %s", value.Version, result.Err, s.describeMissingKeys(record.key, value, shares))
		}
		s.openEnvelope(result, value.GetPayloadWriteID())
	}
	return result
}

// openEnvelope replaces the combined shares in result by the value in them.
// writeID is the ID under which the value was first split.
func (s *DiskSet) openEnvelope(result *Result, writeID sharing.WriteID) {
	if result.Err != nil {
		return
	}
	envelope, err := writerkey.ParseEnvelope(result.Secret)
	if err == nil && s.WriterKeys != nil {
		err = s.WriterKeys.VerifyEnvelope(result.Path, writeID, envelope)
	}
	if err != nil {
		clear(result.Secret)
		result.Secret, result.Err = nil, fmt.Errorf("write %x: %w", result.WriteID, err)
		return
	}
	result.Secret, result.IsWriterVerified = envelope.Value, s.WriterKeys != nil
}

func (r *Result) addWarning(format string, arguments ...any) {
	r.Warnings = append(r.Warnings, fmt.Sprintf(format, arguments...))
}

// collectShares returns the shares of writeID that match their digests.
func (s *DiskSet) collectShares(writeID sharing.WriteID) []sharing.Share {
	var shares []sharing.Share
	for _, disk := range s.usable {
		if item, isPresent := disk.readItem(writeID); isPresent && item.IsShare() && item.MatchesDigest() {
			shares = append(shares, sharing.Share{Stripe: int(item.Stripe), Slot: item.Slot, Data: item.Data})
		}
	}
	return shares
}

// combineShares returns the secret of shares, and zeroes their data.
func combineShares(path string, value *register.Value, shares []sharing.Share) ([]byte, error) {
	defer clearShares(shares)
	secret, err := sharing.CombineShares(path, value.GetPayloadWriteID(), shares)
	if err != nil {
		return nil, fmt.Errorf("%w: the disks hold %d of write %x", err, countShares(shares), value.WriteID)
	}
	return secret, nil
}

func clearShares(shares []sharing.Share) {
	for _, share := range shares {
		clear(share.Data)
	}
}

func getSlots(shares []sharing.Share) (slots [placement.StripeCount]sharing.SlotSet) {
	for _, share := range shares {
		slots[share.Stripe] = slots[share.Stripe].Add(share.Slot)
	}
	return slots
}

// countShares returns the number of distinct share positions in shares.
func countShares(shares []sharing.Share) (count int) {
	for _, slots := range getSlots(shares) {
		count += slots.Count()
	}
	return count
}

func (s *DiskSet) describeWrite(writeID sharing.WriteID) string {
	shares := s.collectShares(writeID)
	defer clearShares(shares)
	return fmt.Sprintf("write %x (%d shares on the disks)", writeID, countShares(shares))
}

// describeMissingKeys names the nodes that may hold the shares of value that are
// not in shares: the home of each slot, and the spares of its group.
func (s *DiskSet) describeMissingKeys(key placement.KeyID, value *register.Value, shares []sharing.Share) string {
	if s.clusterMap == nil {
		return "with the cluster map, this message names the nodes whose keys and data directories are needed"
	}
	var homes, spares []string
	addNode := func(names *[]string, node placement.NodeID) {
		if !slices.ContainsFunc(s.usable, func(disk *Disk) bool { return disk.Owner != nil && *disk.Owner == node }) {
			*names = append(*names, node.String())
		}
	}
	for stripe, slots := range getSlots(shares) {
		group := value.Locations[stripe].GetHolder()
		for position, member := range placement.GetPositions(key, group) {
			node := placement.NodeID{Group: group, Member: member}
			if position < placement.SharesPerStripe && !slots.Contains(sharing.Slot(position)) {
				addNode(&homes, node)
			} else if position >= placement.SlotsPerStripe && slots.Count() < placement.SharesPerStripe {
				addNode(&spares, node)
			}
		}
	}
	return fmt.Sprintf("add the node keys and data directories of share holders [%s] or of their spares [%s] (group/member)",
		strings.Join(homes, " "), strings.Join(spares, " "))
}
