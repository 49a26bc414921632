package signedset

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// maxSignerCount bounds the cache of certificates.
const maxSignerCount = 1024

// ErrUntrusted reports an entry that no authority in the process's authority_file certifies.
var ErrUntrusted = errors.New("an entry of the signed set is not under a trusted authority")

type heldEntry struct {
	parsedEntry
	// sequence is the position in [Set.log].
	sequence uint64
}

// Set is one process's copy of the entries. It performs no I/O, and is safe for concurrent use.
type Set struct {
	credentials *identity.Credentials
	salt        []byte

	mutex       sync.RWMutex
	entries     [kindCount]map[Subject]*heldEntry
	entriesByID map[ID]*heldEntry
	// log has the entries in the order of their arrival, and some that have been replaced or dropped.
	log []*heldEntry
	// cursor names the last arrival. Its life changes with the authorities.
	cursor      cursor
	authorities []*x509.Certificate
	signers     map[string]*signer
	// dropCount is the number of horizons that have arrived.
	dropCount uint64
	// changedKeys is nil unless a [Server] saves the set.
	changedKeys map[Key]struct{}
}

func newSet(credentials *identity.Credentials, salt []byte) *Set {
	s := &Set{credentials: credentials, salt: salt, entriesByID: map[ID]*heldEntry{}}
	for kind := range s.entries {
		s.entries[kind] = map[Subject]*heldEntry{}
	}
	s.updateAuthorities()
	return s
}

// updateAuthorities ranks all signers again after a change of the trusted authorities, and returns the life.
func (s *Set) updateAuthorities() (life uint64) {
	current := s.credentials.GetSnapshot().AuthorityCertificates
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.signers == nil || !slices.EqualFunc(current, s.authorities, (*x509.Certificate).Equal) {
		s.authorities, s.signers, s.cursor.Life = current, map[string]*signer{}, rand.Uint64()|1
		for _, held := range s.entriesByID {
			held.signer, _ = s.getSignerLocked(held.certificate) // This certificate has been parsed before.
		}
	}
	return s.cursor.Life
}

func (s *Set) getSignerLocked(certificate []byte) (*signer, error) {
	if known := s.signers[string(certificate)]; known != nil {
		return known, nil
	}
	parsed, err := parseSigner(certificate, s.authorities)
	if err != nil {
		return nil, err
	}
	if len(s.signers) >= maxSignerCount {
		clear(s.signers)
	}
	s.signers[string(certificate)] = parsed
	return parsed, nil
}

// SignEntries returns contents with the signature of this process. It does not add them.
func (s *Set) SignEntries(contents ...Content) []Entry {
	snapshot, entries := s.credentials.GetSnapshot(), make([]Entry, len(contents))
	_ = runInParallel(len(contents), func(index int) error {
		entries[index] = Entry{Content: contents[index], certificate: snapshot.Certificate.Raw}
		copy(entries[index].signature[:], snapshot.SignMessage(contents[index].getSignedMessage(s.salt)))
		return nil
	})
	return entries
}

// runInParallel runs task, which signs or verifies, for each index below count, or until it fails.
func runInParallel(count int, task func(index int) error) error {
	const tasksPerWorker = 64
	workerErrors := make([]error, min(runtime.GOMAXPROCS(0), (count+tasksPerWorker-1)/tasksPerWorker))
	rpc.RunAll(len(workerErrors), func(worker int) {
		for index := worker; index < count && workerErrors[worker] == nil; index += len(workerErrors) {
			workerErrors[worker] = task(index)
		}
	})
	return cmp.Or(workerErrors...)
}

func (s *Set) getSequence() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.cursor.Sequence
}

// GetEntry returns the entry of key, or nil. The caller must not modify it.
func (s *Set) GetEntry(key Key) *Entry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getEntryLocked(key)
}

func (s *Set) getEntryLocked(key Key) *Entry {
	if held := s.entries[key.Kind][key.Subject]; held != nil && held.isInEffect() {
		return &held.Entry
	}
	return nil
}

// ListEntries returns the entries of kind in no defined order.
func (s *Set) ListEntries(kind Kind) []Entry {
	return s.listEntries(kind, kind+1, func(*heldEntry) bool { return true })
}

// ListEntriesOfOldAuthorities returns the entries that are not signed under the newest authority.
func (s *Set) ListEntriesOfOldAuthorities() []Entry {
	return s.listEntries(0, kindCount, func(held *heldEntry) bool {
		return held.signer.authorityRank < len(s.authorities)
	})
}

func (s *Set) listEntries(firstKind, endKind Kind, isSelected func(*heldEntry) bool) (entries []Entry) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, entriesOfKind := range s.entries[firstKind:endKind] {
		for _, held := range entriesOfKind {
			if held.isInEffect() && isSelected(held) {
				entries = append(entries, held.Entry)
			}
		}
	}
	return entries
}

// isRedundant reports whether adding entry would change nothing.
func (s *Set) isRedundant(entry *parsedEntry) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.isRedundantLocked(entry)
}

func (s *Set) isRedundantLocked(entry *parsedEntry) bool {
	held := s.entries[entry.Kind][entry.Subject]
	return held != nil && held.isInEffect() && !entry.isHigherThan(&held.parsedEntry) ||
		s.isDroppedLocked(entry.ExpiryUnixMilliseconds, entry.HorizonIndex)
}

func (s *Set) parseEntry(entry Entry) (*parsedEntry, error) {
	s.mutex.RLock()
	parsed, authorities := s.signers[string(entry.certificate)], s.authorities
	s.mutex.RUnlock()
	if parsed == nil {
		// A lying node can send many certificates, so only a trusted one takes the lock and is cached.
		var err error
		if parsed, err = parseSigner(entry.certificate, authorities); err != nil {
			return nil, err
		}
		if parsed.authorityRank > 0 {
			s.mutex.Lock()
			parsed, _ = s.getSignerLocked(entry.certificate)
			s.mutex.Unlock()
		}
	}
	entry.Payload, entry.certificate = bytes.Clone(entry.Payload), parsed.certificate.Raw
	return &parsedEntry{Entry: entry, id: entry.computeID(), signer: parsed}, nil
}

// verifyEntries returns those of entries that are not redundant, or an error if one of those is invalid.
func (s *Set) verifyEntries(entries []Entry) ([]*parsedEntry, error) {
	verified := make([]*parsedEntry, len(entries))
	err := runInParallel(len(entries), func(index int) error {
		entry, err := s.parseEntry(entries[index])
		if err == nil && !s.isRedundant(entry) {
			verified[index], err = entry, entry.verifySignature(s.salt)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(verified, func(entry *parsedEntry) bool { return entry == nil }), nil
}

// addEntry keeps a verified entry unless it is redundant.
func (s *Set) addEntry(entry *parsedEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held := &heldEntry{parsedEntry: *entry}
	// The authorities may have changed since entry was parsed.
	if held.signer, _ = s.getSignerLocked(entry.certificate); s.isRedundantLocked(&held.parsedEntry) {
		return
	}
	s.removeEntryLocked(entry.Key)
	s.cursor.Sequence++
	held.sequence = s.cursor.Sequence
	s.entries[entry.Kind][entry.Subject], s.entriesByID[entry.id], s.log = held, held, append(s.log, held)
	if entry.Kind == kindHorizon {
		s.dropEntriesLocked()
	}
	if len(s.log) > 2*len(s.entriesByID) {
		s.log = slices.DeleteFunc(s.log, func(logged *heldEntry) bool { return s.entriesByID[logged.id] != logged })
	}
}

func (s *Set) removeEntryLocked(key Key) {
	if held := s.entries[key.Kind][key.Subject]; held != nil {
		delete(s.entries[key.Kind], key.Subject)
		delete(s.entriesByID, held.id)
	}
	if s.changedKeys != nil {
		s.changedKeys[key] = struct{}{}
	}
}

// listMissingIDs returns the elements of ids that the set does not hold.
func (s *Set) listMissingIDs(ids []ID) (missingIDs []ID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, id := range ids {
		if s.entriesByID[id] == nil {
			missingIDs = append(missingIDs, id)
		}
	}
	return missingIDs
}

// fillFetchedEntries gives reply the entries of ids that the set holds, up to the size of a page.
func (s *Set) fillFetchedEntries(reply *Reply, ids []ID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	reply.cursor.Life = s.cursor.Life
	size := 0
	for _, id := range ids {
		if held := s.entriesByID[id]; held != nil && size < pageSize {
			reply.entries, size = append(reply.entries, held.Entry), size+held.getMaxSize()
		}
	}
}

// findLogIndexLocked returns the index in s.log of the first arrival after sequence.
func (s *Set) findLogIndexLocked(sequence uint64) int {
	index, _ := slices.BinarySearchFunc(s.log, sequence+1, func(held *heldEntry, nextSequence uint64) int {
		return cmp.Compare(held.sequence, nextSequence)
	})
	return index
}

// Position is the state of a reader of [Set.ListArrivals]. The zero value precedes all entries.
type Position struct {
	cursor    cursor
	dropCount uint64
}

// ListArrivals returns the entries that have arrived after position, and advances it. If entries may have been
// dropped or have lost their authority since, it returns all entries, and isReset is true. The caller must not
// modify them.
func (s *Set) ListArrivals(position *Position) (entries []*Entry, isReset bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	start := 0
	if isReset = position.cursor.Life != s.cursor.Life || position.dropCount != s.dropCount; !isReset {
		start = s.findLogIndexLocked(position.cursor.Sequence)
	}
	for _, held := range s.log[start:] {
		if s.entriesByID[held.id] == held && held.isInEffect() {
			entries = append(entries, &held.Entry)
		}
	}
	*position = Position{cursor: s.cursor, dropCount: s.dropCount}
	return entries, isReset
}

// fillChanges gives reply one page of the entries that have arrived after request.cursor.
func (s *Set) fillChanges(reply *Reply, request *Request) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	start := 0
	if request.cursor.Life == s.cursor.Life {
		start = s.findLogIndexLocked(request.cursor.Sequence)
	}
	reply.cursor = s.cursor
	size := 0
	for _, held := range s.log[start:] {
		if !request.scope.includesContent(&held.Content) || s.entriesByID[held.id] != held || !held.isInEffect() {
			continue
		}
		if size >= pageSize {
			reply.cursor.Sequence, reply.hasMore = held.sequence-1, true
			break
		}
		reply.ids, size = append(reply.ids, held.id), size+held.getMaxSize()
	}
	if size <= maxInlineSize {
		for _, id := range reply.ids {
			reply.entries = append(reply.entries, s.entriesByID[id].Entry)
		}
		reply.ids = nil
	}
}
