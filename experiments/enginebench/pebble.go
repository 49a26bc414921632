package main

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"sharevault/internal/store"
)

// pebbleStore implements replica.Storage on Pebble. It encrypts each value and
// binds it to its key. Unlike the log, it leaves tables and IDs in plaintext.
type pebbleStore struct {
	database *pebble.DB
	aead     cipher.AEAD
	signal   chan struct{}
	syncer   sync.WaitGroup

	mutex     sync.Mutex
	callbacks []func()
}

func openPebble(directory string, separatesValues bool) *pebbleStore {
	options := &pebble.Options{CacheSize: 64 << 20, MemTableSize: 32 << 20, FormatMajorVersion: pebble.FormatNewest, LBaseMaxBytes: 256 << 20}
	options.CompactionConcurrencyRange = func() (int, int) { return 1, 3 }
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	if separatesValues {
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 10, TargetGarbageRatio: 0.15}
		}
	}
	s := &pebbleStore{
		database: requireValue(pebble.Open(directory, options)), signal: make(chan struct{}, 1),
		aead: requireValue(cipher.NewGCMWithRandomNonce(requireValue(aes.NewCipher(make([]byte, 32))))),
	}
	s.syncer.Go(s.runSyncs)
	return s
}

func encodeKey(table store.Table, id store.ID) []byte { return append([]byte{byte(table)}, id[:]...) }

func (s *pebbleStore) openValue(key, ciphertext []byte) ([]byte, error) {
	value, err := s.aead.Open(nil, nil, ciphertext, key)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	}
	return value, nil
}

func (s *pebbleStore) Get(table store.Table, id store.ID) ([]byte, error) {
	key := encodeKey(table, id)
	ciphertext, closer, err := s.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, store.ErrNotFound
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return s.openValue(key, ciphertext)
}

func (s *pebbleStore) Has(table store.Table, id store.ID) bool {
	_, err := s.Get(table, id)
	return !errors.Is(err, store.ErrNotFound)
}

func (s *pebbleStore) Put(table store.Table, id store.ID, value []byte) error {
	key := encodeKey(table, id)
	return s.database.Set(key, s.aead.Seal(nil, nil, value, key), pebble.NoSync)
}

func (s *pebbleStore) Delete(table store.Table, id store.ID) error {
	return s.database.Delete(encodeKey(table, id), pebble.NoSync)
}

func (s *pebbleStore) ListIDs(table store.Table, prefix uint16) (ids []store.ID) {
	lowerBound := binary.BigEndian.AppendUint16([]byte{byte(table)}, prefix)
	iterator := requireValue(s.database.NewIter(&pebble.IterOptions{LowerBound: lowerBound}))
	defer iterator.Close()
	for iterator.First(); iterator.Valid() && [3]byte(iterator.Key()) == [3]byte(lowerBound); iterator.Next() {
		ids = append(ids, store.ID(iterator.Key()[1:]))
	}
	return ids
}

func (s *pebbleStore) VisitValues(_ context.Context, table store.Table, _ int, visit store.Visitor) error {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(table)}, UpperBound: []byte{byte(table) + 1}})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		value, readError := s.openValue(iterator.Key(), iterator.Value())
		err = visit(store.ID(iterator.Key()[1:]), value, readError)
	}
	return errors.Join(err, iterator.Close())
}

func (s *pebbleStore) OnDurable(callback func()) {
	s.mutex.Lock()
	s.callbacks = append(s.callbacks, callback)
	s.mutex.Unlock()
	select {
	case s.signal <- struct{}{}:
	default:
	}
}

func (s *pebbleStore) runSyncs() {
	for range s.signal {
		s.mutex.Lock()
		callbacks := s.callbacks
		s.callbacks = nil
		s.mutex.Unlock()
		requireNoError(s.database.LogData(nil, pebble.Sync))
		for _, callback := range callbacks {
			callback()
		}
	}
}

// eraseObsoleteValues compacts all keys. Pebble has no deadline for obsolete values.
func (s *pebbleStore) eraseObsoleteValues() error {
	return errors.Join(s.database.Flush(), s.database.Compact(context.Background(), []byte{0}, []byte{store.TableCount}, true))
}

func (s *pebbleStore) Close() error {
	close(s.signal)
	s.syncer.Wait()
	return s.database.Close()
}
