package bench

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/gateway"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/testbed/topology"
	"github.com/wayward-custody/sharevault/internal/testbed/workload"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// faultyStore delays each request, and applies bug to one request in 20.
type faultyStore struct {
	clienttest.MemoryStore
	bug        string
	callCount  atomic.Int64
	extraDelay atomic.Int64
	firstReads sync.Map
	// overloadCount is the number of writes of bench/3 that admission control will refuse.
	overloadCount atomic.Int64
}

const storeDelay = 10 * time.Millisecond

func (s *faultyStore) triggersBug(name, path string) bool {
	return s.bug == name && !strings.Contains(path, "preloaded") && s.callCount.Add(1)%20 == 0
}

func (s *faultyStore) Get(ctx context.Context, path string) (client.Secret, error) {
	secret, err := s.MemoryStore.Get(ctx, path)
	time.Sleep(storeDelay + time.Duration(s.extraDelay.Load()))
	first, _ := s.firstReads.LoadOrStore(path,
		client.Secret{Metadata: secret.Metadata, Value: []byte(string(secret.Value))})
	firstSecret := first.(client.Secret)
	switch {
	case s.triggersBug("stale read", path):
		return firstSecret, nil
	case s.triggersBug("value of an old version", path):
		secret.Value = firstSecret.Value
	case s.triggersBug("mixed values", path):
		copy(secret.Value[100:], firstSecret.Value[100:])
	case s.triggersBug("truncated value", path):
		secret.Value = secret.Value[:len(secret.Value)-1]
	case s.triggersBug("value of another path", path):
		return s.MemoryStore.Get(ctx, "bench/1")
	case s.triggersBug("lost secret", path):
		return client.Secret{}, client.ErrNotFound
	case s.triggersBug("refused read", path), s.bug == "unreadable secret" && path == "bench/3":
		return client.Secret{}, client.ErrUnavailable
	}
	return secret, err
}

func (s *faultyStore) Put(ctx context.Context, path string, value []byte) (client.Metadata, error) {
	return s.runWrite(path, func() (client.Metadata, error) { return s.MemoryStore.Put(ctx, path, value) })
}

func (s *faultyStore) CheckAndSet(
	ctx context.Context, path string, value []byte, version uint64,
) (client.Metadata, error) {
	return s.runWrite(path, func() (client.Metadata, error) {
		return s.MemoryStore.CheckAndSet(ctx, path, value, version)
	})
}

func (s *faultyStore) runWrite(path string, write func() (client.Metadata, error)) (client.Metadata, error) {
	time.Sleep(storeDelay)
	if path == "bench/3" && s.overloadCount.Add(-1) >= 0 {
		return client.Metadata{}, errors.Join(client.ErrUnavailable, client.ErrOverloaded)
	}
	metadata, err := write()
	switch {
	case s.triggersBug("refused write applies", path):
		return client.Metadata{}, client.ErrUnavailable
	case s.triggersBug("lost acknowledgement", path):
		return client.Metadata{}, client.ErrIndeterminate
	case s.triggersBug("version reused", path):
		metadata.Version--
	}
	return metadata, err
}

func newTestOptions() Options {
	return Options{
		Prefix: "bench", SecretCount: 20, Rate: 300, Concurrency: 4, ReadWeight: 5, WriteWeight: 1, ZipfExponent: 0.99,
		Sizes: workload.ReferenceSizes, Warmup: time.Second, Duration: 5 * time.Second, Timeout: time.Second,
	}
}

func runBenchmark(t *testing.T, store Store, options Options) *Report {
	t.Helper()
	report, err := Run(t.Context(), []Endpoint{{Store: store}}, options)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func expectFailure(t *testing.T, report *Report, expectedFailure string) {
	t.Helper()
	failure := report.GetFailure()
	if (failure == nil) != (expectedFailure == "") || !strings.Contains(fmt.Sprint(failure), expectedFailure) {
		t.Errorf("failure = %v, expected %q\n%s", failure, expectedFailure, report.FormatText(true))
	}
}

func TestRunDetectsSeededBugs(t *testing.T) {
	expectedFailures := map[string]string{
		"none": "", "lost acknowledgement": "", "refused read": "",
		"stale read": "stale read", "value of an old version": "one write appears as versions",
		"mixed values": "was not written", "truncated value": "was not written", "value of another path": "was not written",
		"lost secret": "not found", "refused write applies": "refused write took effect", "version reused": "wrong answers",
	}
	for bug, expectedFailure := range expectedFailures {
		t.Run(bug, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				expectFailure(t, runBenchmark(t, &faultyStore{bug: bug}, newTestOptions()), expectedFailure)
			})
		})
	}
}

func TestRefusalsCountAtTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report := runBenchmark(t, &faultyStore{bug: "refused read"}, newTestOptions())
		reads := report.Total.Reads
		if reads.Latency.P50 != 10 || reads.Latency.P99 != 1000 || reads.RefusedCount == 0 || len(report.Timeline) != 5 {
			t.Errorf("expected p50 10 ms, p99 1000 ms and 5 timeline rows:\n%s", report.FormatText(true))
		}
	})
}

func TestLatencyStartsAtScheduledTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &runner{options: newTestOptions(), verifier: newVerifier(1, nil)}
		result := r.executeRequest(t.Context(), request{endpoint: Endpoint{Store: &faultyStore{}}, valueSize: 64}, time.Now().Add(-time.Second/2))
		if expected := time.Second/2 + storeDelay; result.latency != expected {
			t.Errorf("latency = %v, expected %v", result.latency, expected)
		}
	})
}

func TestLaterRunsVerifyEarlierData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, options := &faultyStore{}, newTestOptions()
		options.VersionsFile = filepath.Join(t.TempDir(), "versions.json")
		expectFailure(t, runBenchmark(t, store, options), "")

		options.SecretCount, options.Rate = 30, 0
		report := runBenchmark(t, store, options)
		if expectFailure(t, report, ""); report.PreloadedCount != 10 {
			t.Errorf("second run preloaded %d secrets, expected 10", report.PreloadedCount)
		}

		options.SecretCount, options.ReadAll = 0, true
		report = runBenchmark(t, store, options)
		if expectFailure(t, report, ""); report.Total.Reads.SucceededCount != 30 {
			t.Errorf("read of all returned %d secrets, expected 30", report.Total.Reads.SucceededCount)
		}
		store.bug = "unreadable secret"
		expectFailure(t, runBenchmark(t, store, options), "1 of 30 secrets are unreadable")

		rolledBackStore, preloadOptions := &faultyStore{}, newTestOptions()
		preloadOptions.Duration = 0
		runBenchmark(t, rolledBackStore, preloadOptions)
		expectFailure(t, runBenchmark(t, rolledBackStore, options), "stale read")
	})
}

func TestFaultReportCoversRepairWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, options := &faultyStore{}, newTestOptions()
		var injectedAt time.Time
		options.Fault = &Fault{
			After: 2 * time.Second, RepairTimeout: time.Minute, PollInterval: time.Second / 4,
			Inject: func() error {
				injectedAt = time.Now()
				store.extraDelay.Store(int64(30 * time.Millisecond))
				return nil
			},
			GetRepairState: func(context.Context) (RepairState, error) {
				switch elapsed := time.Since(injectedAt); {
				case injectedAt.IsZero() || elapsed < time.Second:
					return RepairState{IsHealthy: true}, nil
				case elapsed < 7*time.Second:
					return RepairState{AwaitingRepairCount: 9}, nil
				}
				return RepairState{IsHealthy: true, RebuiltItemCount: 9}, nil
			},
		}
		report := runBenchmark(t, store, options)
		expectFailure(t, report, "")
		fault := report.Fault
		if fault.RepairSeconds != 7 || fault.RebuiltItemCount != 9 || report.Total.EndSeconds != 9 ||
			fault.Before.Reads.Latency.P50 != 10 || fault.DuringRepair.Reads.Latency.P50 != 40 {
			t.Errorf("expected a 7 s repair of 9 items under load, with read p50 from 10 to 40 ms:\n%s", report.FormatText(false))
		}
		options.Fault.RepairTimeout = 3 * time.Second
		expectFailure(t, runBenchmark(t, store, options), "no completed repair")
	})
}

func TestRunThroughGateway(t *testing.T) {
	t.Run("HTTP1", func(t *testing.T) { runThroughGateway(t, 1, false) })
	t.Run("HTTP2", func(t *testing.T) { runThroughGateway(t, 2, false) })
	t.Run("UnboundedDials", func(t *testing.T) { runThroughGateway(t, 1, true) })
}

func runThroughGateway(t *testing.T, httpVersion int, hasUnboundedDials bool) {
	// After a stall, the open loop can have all of its roughly 300 requests in progress.
	const maxConcurrentRequestCount = 1000
	tokens := gatewaytest.Tokens{"token": {Name: "bench", Rights: access.GetFullRights()}}
	handler := gateway.NewHandler(&clienttest.MemoryStore{}, tokens, &gatewaytest.Log{}, maxConcurrentRequestCount)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor != httpVersion {
			t.Errorf("request uses %s, expected version %d", request.Proto, httpVersion)
		}
		handler.ServeHTTP(writer, request)
	}))
	server.EnableHTTP2 = httpVersion == 2
	server.StartTLS()
	defer server.Close()
	authorityFile := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(authorityFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	store, err := NewHTTPStore(HTTPOptions{
		Address: server.URL, Mount: "secret", Token: "token", AuthorityFile: authorityFile, UsesHTTP2: httpVersion == 2,
		ConnectionWait: time.Minute, HasUnboundedDials: hasUnboundedDials,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	options := newTestOptions()
	options.Warmup, options.Duration, options.Timeout = 0, time.Second, time.Minute
	options.ProgressOutput = &strings.Builder{}
	report := runBenchmark(t, store, options)
	if expectFailure(t, report, ""); len(report.ErrorExamples) > 0 {
		t.Errorf("errors = %q, expected none", report.ErrorExamples)
	}
}

func newTestFloor(t *testing.T, siteName string) (*Floor, error) {
	delays := topology.GetReference()
	sites := []placement.Site{delays.Sites[9], delays.Sites[0], delays.Sites[4], delays.Sites[1]}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	if err != nil {
		t.Fatal(err)
	}
	return NewSiteFloor(clusterMap, delays, siteName)
}

func TestFloorUsesPrimarySites(t *testing.T) {
	floor, err := newTestFloor(t, "west-1")
	if err != nil {
		t.Fatal(err)
	}
	read, groups := floor.getLatency("a", false)
	write, _ := floor.getLatency("a", true)
	if read != 12*time.Millisecond || write != 156*time.Millisecond || groups != [...]placement.GroupID{1, 3, 2, 0} {
		t.Errorf("read and write floors = %v, %v over groups %v; expected 12ms, 156ms over 1, 3, 2, 0", read, write, groups)
	}
	if _, err := newTestFloor(t, "north-1"); err == nil {
		t.Error("an unknown site has a floor, expected an error")
	}
}
