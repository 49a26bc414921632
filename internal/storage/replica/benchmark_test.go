package replica_test

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wayward-custody/sharevault/internal/base/heap"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

var (
	recordCount        = flag.Int("replica.records", 10_000, "register records of the benchmarked node; a full node has 2670000")
	overwriteRate      = flag.Int("replica.rate", 10_000, "writes per second in BenchmarkOverwrite")
	hasBindings        = flag.Bool("replica.bindings", false, "load bindings for each item, as on a member of a repaired group")
	benchmarkDirectory = flag.String("replica.directory", "", "data directory that the benchmarks load once and keep")
)

const (
	minSecretSize, maxSecretSize = 256, 4096
	// loadBlockSize is the number of secrets whose records fill several segments.
	loadBlockSize = 500_000
	// overwrittenPercent leaves a large store just below its garbage limit.
	overwrittenPercent = 15
)

type pieceCipher struct{ cipher.AEAD }

func (c pieceCipher) SealPiece(associatedData, plaintext []byte) ([]byte, error) {
	return c.Seal(nil, nil, plaintext, associatedData), nil
}

func (c pieceCipher) OpenPiece(associatedData, ciphertext []byte) ([]byte, error) {
	return c.Open(nil, nil, ciphertext, associatedData)
}

// benchmarkNode writes what a node's votes write, without their digest checks.
type benchmarkNode struct {
	options   replica.Options
	directory string
	storage   *store.Store
}

func openBenchmarkNode(b *testing.B) *benchmarkNode {
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4),
		[]placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	require.NoError(b, err)
	block, err := aes.NewCipher(make([]byte, 32))
	require.NoError(b, err)
	aead, err := cipher.NewGCMWithRandomNonce(block)
	require.NoError(b, err)
	heap.SetGrowth(heap.NodeGrowthPercent, heap.MinNodeGrowthBytes)
	heap.LimitGrowth(heap.NodeGrowthPercent, heap.MaxNodeGrowthBytes)
	n := &benchmarkNode{directory: *benchmarkDirectory}
	n.options = replica.Options{Map: placement.NewLiveMap(clusterMap), Pieces: pieceCipher{aead}, GetTime: func() time.Duration { return 0 }}
	if n.directory == "" {
		n.directory = b.TempDir()
	}
	n.openStore(b)
	b.Cleanup(func() { require.NoError(b, n.storage.Close()) })
	if n.storage.Count(replica.TableRecords) == 0 {
		n.loadSecrets(b, 100)
		n.loadSecrets(b, overwrittenPercent)
	}
	if *hasBindings && n.storage.Count(replica.TableBindings) == 0 {
		n.writeBindings(b)
	}
	return n
}

func (n *benchmarkNode) openStore(b *testing.B) {
	var err error
	items := []store.Table{replica.TableItems}
	n.storage, err = store.Open(store.Options{Directory: n.directory, BulkTables: items, ErasedTables: items})
	require.NoError(b, err)
	n.options.Storage = n.storage
}

func (n *benchmarkNode) writeBindings(b *testing.B) {
	opened, err := replica.Open(n.options)
	require.NoError(b, err)
	var record register.Record
	visit := func(id store.ID, data []byte, err error) error {
		if record = (register.Record{}); err != nil || codec.Decode(data, &record) != nil {
			return errors.Join(err, codec.ErrMalformed)
		}
		name := sharing.WriteName{Key: placement.KeyID(id), WriteID: record.Committed.State.WriteID}
		if opened.HasItem(name.WriteID) {
			bindings := replica.Bindings{{Incarnation: 1, Slots: 1}}
			_, err = opened.MergeBindings(name, bindings, replica.SpareIncarnations{1})
		}
		if err == nil && rand.IntN(20_000) == 0 {
			err = errors.Join(opened.SaveBindings(), n.storage.Sync(b.Context()))
		}
		return err
	}
	require.NoError(b, n.storage.VisitValues(b.Context(), replica.TableRecords, store.VisitOptions{}, visit))
	require.NoError(b, opened.SaveBindings())
}

func formatPath(number int) string {
	return fmt.Sprintf("production/service-%08d/database-password", number)
}

func (n *benchmarkNode) getKey(number int) placement.KeyID {
	key := n.options.Map.HashPath(formatPath(number))
	key[0] &= 0x0f // One of 60 groups is primary for 1 in 15 key ranges.
	return key
}

// secretVersion is what one put leaves on the node, which has an item of 7 in 10 secrets.
type secretVersion struct {
	key      placement.KeyID
	previous register.Record
	proposal register.Proposal
	slot     sharing.Slot
}

func (n *benchmarkNode) createVersion(b *testing.B, number int) secretVersion {
	version := secretVersion{key: n.getKey(number), previous: register.Record{Path: formatPath(number)}}
	if data, err := n.storage.Get(replica.TableRecords, store.ID(version.key)); err == nil {
		require.NoError(b, codec.Decode(data, &version.previous))
	}
	now, previous := register.Timestamp(time.Now().UnixMicro()), &version.previous.Committed.State
	value := register.Value{Version: previous.Version + 1, CreatedAt: now}
	value.Locations = register.GetHomeLocations(n.options.Map.GetPrimaries(version.key))
	binary.BigEndian.PutUint64(value.WriteID[:], rand.Uint64())
	decisions := previous.Decisions[max(0, len(previous.Decisions)-3):]
	decisions = append(decisions, register.Decision{Tag: rand.Uint64(), Birth: now, Version: value.Version})
	version.proposal = register.Proposal{
		Ballot:    register.Ballot{Time: now, Proposer: rand.Uint64()},
		State:     register.State{Value: value, Decisions: decisions},
		Signature: register.Signature{Signer: register.SignerID{1}},
	}
	version.slot = sharing.Slot(placement.GetPositions(version.key, 0).FindPosition(0))
	return version
}

// putValue waits while the write queue is full.
func (n *benchmarkNode) putValue(b *testing.B, table store.Table, id store.ID, message codec.Message) {
	codec.UseEncoding(message, func(data []byte) {
		err := n.storage.Put(table, id, data)
		if errors.Is(err, store.ErrFull) {
			err = errors.Join(n.storage.Sync(b.Context()), n.storage.Put(table, id, data))
		}
		if err != nil {
			b.Fatal(err)
		}
	})
}

func (n *benchmarkNode) replaceItem(b *testing.B, version *secretVersion) {
	value := &version.proposal.State.Value
	stripe, _ := n.options.Map.FindStripe(version.key, 0)
	item := &register.Item{Data: make([]byte, sharing.GetItemSize(minSecretSize+rand.IntN(maxSecretSize-minSecretSize)))}
	item.ItemHeader = register.ItemHeader{
		Key: version.key, WriteID: value.WriteID, Birth: value.CreatedAt, Stripe: uint8(stripe), Slot: version.slot,
	}
	var err error
	if !item.IsShare() {
		item.Data, err = n.options.Pieces.SealPiece(item.WriteID[:], item.Data)
	}
	n.putValue(b, replica.TableItems, store.ID(value.WriteID), item)
	if err == nil {
		err = n.storage.Delete(replica.TableItems, store.ID(version.previous.Committed.State.WriteID))
	}
	if errors.Is(err, store.ErrFull) {
		err = errors.Join(n.storage.Sync(b.Context()),
			n.storage.Delete(replica.TableItems, store.ID(version.previous.Committed.State.WriteID)))
	}
	if err != nil {
		b.Fatal(err)
	}
}

func (n *benchmarkNode) commitVersion(b *testing.B, version *secretVersion) {
	record := &register.Record{Path: version.previous.Path, Committed: version.proposal}
	n.putValue(b, replica.TableRecords, store.ID(version.key), record)
}

// loadSecrets writes percent of the secrets, with records and items in separate segments as after compaction.
func (n *benchmarkNode) loadSecrets(b *testing.B, percent int) {
	var versions []secretVersion
	for number := range *recordCount {
		if number%100 < percent {
			versions = append(versions, n.createVersion(b, number))
			n.commitVersion(b, &versions[len(versions)-1])
		}
		if len(versions) == loadBlockSize || number == *recordCount-1 {
			for index := range versions {
				if versions[index].slot < placement.SlotsPerStripe {
					n.replaceItem(b, &versions[index])
				}
			}
			versions = versions[:0]
		}
	}
}

// writeSecret writes what the rounds of one put write.
func (n *benchmarkNode) writeSecret(b *testing.B, number int) {
	version := n.createVersion(b, number)
	record, receiptID := version.previous, store.ID(version.proposal.State.WriteID)
	if version.slot < placement.SlotsPerStripe {
		record.Promises = []register.Ballot{version.proposal.Ballot}
		require.NoError(b, n.storage.Put(msglog.ReceiptTable, receiptID, make([]byte, 80)))
		n.putValue(b, replica.TableRecords, store.ID(version.key), &record)
		n.replaceItem(b, &version)
		require.NoError(b, n.storage.Delete(msglog.ReceiptTable, receiptID))
		record.Promises, record.Accepted = nil, &version.proposal
		n.putValue(b, replica.TableRecords, store.ID(version.key), &record)
	}
	if n.commitVersion(b, &version); rand.IntN(256) == 0 {
		require.NoError(b, n.storage.Sync(b.Context()))
	}
}

func evictPageCache(b *testing.B, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}

// resetPeakMemory starts the interval that reportPeakMemory covers.
func resetPeakMemory(b *testing.B) {
	debug.FreeOSMemory()
	require.NoError(b, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0o600))
}

// readProcessCounter returns the number after label in the file /proc/self/fileName.
func readProcessCounter(b *testing.B, fileName, label string) (counter float64) {
	content, err := os.ReadFile("/proc/self/" + fileName)
	require.NoError(b, err)
	_, field, _ := strings.Cut(string(content), label)
	_, err = fmt.Sscan(field, &counter)
	require.NoError(b, err)
	return counter
}

func reportPeakMemory(b *testing.B) {
	b.ReportMetric(readProcessCounter(b, "status", "VmHWM:")/1024, "peak-RSS-MiB")
}

func getCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStart times each phase of a start with a cold page cache. Run it with -benchtime 1x.
func BenchmarkStart(b *testing.B) {
	n := openBenchmarkNode(b)
	require.NoError(b, n.storage.Close())
	n.storage, n.options.Storage = nil, nil
	evictPageCache(b, n.directory)
	resetPeakMemory(b)
	measurePhase := func(name string, runPhase func()) {
		start, initialCPUTime := time.Now(), getCPUTime(b)
		runPhase()
		b.ReportMetric((getCPUTime(b) - initialCPUTime).Seconds(), name+"-CPU-s")
		b.ReportMetric(time.Since(start).Seconds(), name+"-s")
	}
	var opened *replica.Replica
	var err error
	b.ResetTimer()
	measurePhase("store-open", func() { n.openStore(b) })
	measurePhase("replica-open", func() { opened, err = replica.Open(n.options) })
	require.NoError(b, err)
	measurePhase("item-scan", func() { _, err = opened.ScanItems(b.Context()) })
	require.NoError(b, err)
	reportPeakMemory(b)
	b.ReportMetric(float64(n.storage.GetStatistics().LiveBytes)/1e9, "live-GB")
	if actual := n.storage.Count(replica.TableRecords); actual != *recordCount {
		b.Errorf("record count = %d, expected %d", actual, *recordCount)
	}
}

// BenchmarkOverwrite overwrites random secrets, and reports the largest disk use
// relative to the live bytes, and the bytes that compaction copies per write.
func BenchmarkOverwrite(b *testing.B) {
	n := openBenchmarkNode(b)
	// The load has no rate limit, so it leaves compaction behind.
	for copiedBytes := int64(-1); copiedBytes != n.storage.GetStatistics().CompactedBytes; time.Sleep(time.Second) {
		copiedBytes = n.storage.GetStatistics().CompactedBytes
	}
	resetPeakMemory(b)
	initial, maxDiskBytes := n.storage.GetStatistics(), int64(0)
	initialWrittenBytes, initialCPUTime := readProcessCounter(b, "io", "wchar:"), getCPUTime(b)
	for number, start := 0, time.Now(); b.Loop(); number++ {
		if n.writeSecret(b, rand.IntN(*recordCount)); number%256 == 0 {
			time.Sleep(time.Until(start.Add(time.Duration(number) * time.Second / time.Duration(*overwriteRate))))
			maxDiskBytes = max(maxDiskBytes, n.storage.GetStatistics().DiskBytes)
		}
	}
	b.ReportMetric(float64(maxDiskBytes)/float64(n.storage.GetStatistics().LiveBytes), "max-disk/live-bytes")
	b.ReportMetric(float64(n.storage.GetStatistics().CompactedBytes-initial.CompactedBytes)/float64(b.N), "compacted-B/op")
	b.ReportMetric((readProcessCounter(b, "io", "wchar:")-initialWrittenBytes)/float64(b.N), "written-B/op")
	b.ReportMetric(float64((getCPUTime(b)-initialCPUTime).Microseconds())/float64(b.N), "CPU-µs/op")
	reportPeakMemory(b)
}

// BenchmarkRead reads random secrets of which the node holds a share.
func BenchmarkRead(b *testing.B) {
	n := openBenchmarkNode(b)
	opened, err := replica.Open(n.options)
	require.NoError(b, err)
	opened.MarkReady()
	var keys []placement.KeyID
	for number := range *recordCount {
		if key := n.getKey(number); len(opened.HandleRead(&register.ReadRequest{Key: key}).Shares) == 1 {
			keys = append(keys, key)
		}
	}
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	var request register.ReadRequest
	checkReply := func(reply *register.ReadReply) {
		if len(reply.Shares) != 1 {
			b.Fatalf("read returned %d shares, expected 1", len(reply.Shares))
		}
	}
	initialCPUTime := getCPUTime(b)
	for index := 0; b.Loop(); index++ {
		request.Key = keys[index%len(keys)]
		if !opened.ServeCachedRead(&request, checkReply) {
			checkReply(opened.HandleRead(&request))
		}
	}
	b.ReportMetric(float64((getCPUTime(b)-initialCPUTime).Microseconds())/float64(b.N), "CPU-µs/op")
}
