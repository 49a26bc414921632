package transport

import (
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"sharevault/internal/atomicfile"
	"sharevault/internal/partition"
)

func TestEmulatedPartitionSuspendsBothDirections(t *testing.T) {
	const sourceAddress = "127.0.0.2"
	file := filepath.Join(t.TempDir(), "partitions.json")
	applyTable := func(table partition.Table) {
		content, err := table.Encode()
		requireNoError(t, err)
		requireNoError(t, atomicfile.Write(file, content))
		time.Sleep(partition.RefreshInterval)
	}
	f := newFixture(t)
	f.timeouts = defaultTimeouts
	requests := make(chan *Request, 1)
	f.startServer(func(request *Request) { requests <- request })
	pool := f.startPool(PoolOptions{SourceAddress: sourceAddress, PartitionFile: file})
	firstResult := startCall(pool, typeEcho, PriorityClient, nil)
	firstRequest := receiveValue(t, requests)

	applyTable(partition.Table{{netip.MustParseAddr(sourceAddress)}})
	firstRequest.Reply(nil)
	secondResult := startCall(pool, typeEcho, PriorityClient, nil)
	select {
	case err := <-firstResult:
		t.Fatalf("a call returned %v during the partition", err)
	case <-requests:
		t.Fatal("a request crossed the partition")
	case <-time.After(4 * partition.RefreshInterval):
	}

	applyTable(nil)
	requireNoError(t, receiveValue(t, firstResult))
	receiveValue(t, requests).Reply(nil)
	requireNoError(t, receiveValue(t, secondResult))
}
