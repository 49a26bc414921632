package refresh

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
)

const listedSecretCount = 300

// runListedPass runs a pass at one secret a second, in which every refresh fails. getReasons selects the writes
// that nodes list. It returns the secrets in the order of their attempts.
func runListedPass(t *testing.T, options Options, getReasons func(index int) Reasons) (attempted []int, report Report) {
	var mutex sync.Mutex
	indexes := map[string]int{}
	for index := range listedSecretCount {
		indexes[fmt.Sprint(index)] = index
	}
	dealer := &Dealer{Map: replicatest.NewMap(t, 4), RunAll: rpc.RunAll}
	dealer.Call = func(_ context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		mutex.Lock()
		defer mutex.Unlock()
		if locate, isLocate := request.(*LocateRequest); isLocate {
			attempted = slices.Compact(append(attempted, indexes[locate.Path]))
			return errors.New("node only lists")
		}
		list, page := request.(*ListRequest), reply.(*ListReply)
		page.Next = min(list.Span.End, list.Span.Start+keyscan.End/8)
		for path, index := range indexes {
			if reasons := getReasons(index); node.Member == 0 && (reasons.isExposed() || list.DealtBefore > 1) {
				page.Candidates = append(page.Candidates, Candidate{Path: path, DealtAt: 1, Reasons: reasons})
			}
		}
		return nil
	}
	options.SecretsPerSecond, options.Concurrency = 1, 1
	p := &pass{
		Options: &options, getDealer: func() *Dealer { return dealer }, throttle: bulk.NewThrottle(options.getLimits()),
		startTime: time.Now(),
	}
	p.runPass(t.Context())
	return attempted, p.report
}

func TestOldSecretsDelayExposedOnesByAtMostAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const exposedCount = 20
		attempted, report := runListedPass(t, Options{}, func(index int) Reasons {
			return map[bool]Reasons{true: ReasonReplacedDisk, false: ReasonAge}[index < exposedCount]
		})
		require.Len(t, attempted, listedSecretCount)
		require.Equal(t, listedSecretCount, report.FailedCount, "each secret counts once")
		require.Zero(t, report.GetPendingCount())
		require.GreaterOrEqual(t, slices.Min(attempted[exposedCount+int(exposedScanDelay.Seconds()):]), exposedCount)
	})
}

func TestContinuousPassTakesNewlyExposedSecrets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		attempted, _ := runListedPass(t, Options{IsContinuous: true, ScanInterval: time.Minute}, func(index int) Reasons {
			if index == 0 && time.Since(startTime) > 100*time.Second {
				return ReasonReplacedDisk
			}
			return ReasonAge
		})
		require.Contains(t, attempted[:125], 0)
	})
}

func TestShardsOfAPassCoverEachSecretOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all []int
		for _, text := range []string{"1/3", "2/3", "3/3"} {
			var options Options
			require.NoError(t, options.Shard.Set(text))
			attempted, _ := runListedPass(t, options, func(int) Reasons { return ReasonAge })
			require.InDelta(t, listedSecretCount/3, len(attempted), 30)
			all = append(all, attempted...)
		}
		require.Len(t, all, listedSecretCount)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(all))), listedSecretCount)
	})
}

func TestScanSelectsTheNewestReportOfAPathWithTheReasonsOfAll(t *testing.T) {
	newest := Candidate{Path: "a", WriteID: sharing.WriteID{2}, DealtAt: 5, Reasons: ReasonAge}
	stale := Candidate{Path: "a", WriteID: sharing.WriteID{1}, DealtAt: 4, Reasons: ReasonHandoff}
	exposed, late := newest, Candidate{Path: "a", WriteID: sharing.WriteID{3}, DealtAt: 20, Reasons: ReasonRepairSpare}
	exposed.Reasons |= ReasonWriterSpare
	expected := newest
	expected.Reasons = ReasonAge | ReasonHandoff | ReasonWriterSpare
	for _, reports := range [][]Candidate{{newest, exposed, stale, late}, {late, stale, exposed, newest}} {
		s := &scan{pass: new(pass), cutoff: 10, end: 20}
		s.agedBudget.Store(10)
		var entries []listedCandidate
		for _, report := range reports {
			entries = append(entries, listedCandidate{Candidate: report})
		}
		window := &keyscan.Window[listedCandidate]{Entries: map[placement.NodeID][]listedCandidate{{}: entries}}
		require.Equal(t, []Candidate{expected}, s.selectCandidates(window))
	}
}

// A failed secret that gains a reason gets a second attempt, so only distinct ones are counted.
func TestPassOmitsNoOldSecretThatBecomesExposedBehindItsScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		attempted, _ := runListedPass(t, Options{}, func(index int) Reasons {
			if index%2 == 0 && time.Since(startTime) > 30*time.Second {
				return ReasonAge | ReasonRepairSpare
			}
			return ReasonAge
		})
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(attempted))), listedSecretCount)
	})
}
