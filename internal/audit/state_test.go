package audit

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// runIncrement audits the open logs, requires a proof, and prunes.
func (f *fixture) runIncrement() *Report {
	f.syncLogs()
	// The writers sign no checkpoint, so no later time is covered.
	f.options.Until = time.Unix(1, 0)
	report := f.runAudit()
	f.options.Until = time.Time{}
	checkReport(f.t, report, statuses{ClaimSecrecy: StatusProved})
	for _, file := range report.PrunableFiles {
		require.NoError(f.t, os.Remove(file))
	}
	return report
}

func TestSavedStateReplacesPrunedSegments(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name        string
		continueRun func(f *fixture, id sharing.WriteID, repair []payload)
		expected    statuses
	}{
		{"correct continuation", func(f *fixture, id sharing.WriteID, _ []payload) {
			f.logReceipt(f.createItem(id, 0, 0, f.getNode(0, 0)))
			f.logRepair(f.createRepair(id, f.getNode(2, spareMember)))
		}, statuses{ClaimSecrecy: StatusProved}},
		{"second slot after a store", func(f *fixture, id sharing.WriteID, _ []payload) {
			f.logPayloads(f.createItem(id, 0, 1, f.getNode(0, 0)))
		}, statuses{ClaimOneSlotPerNode: StatusViolated}},
		{"second slot after a repair", func(f *fixture, id sharing.WriteID, _ []payload) {
			f.logPayloads(f.createItem(id, 1, 1, f.getNode(1, spareMember)))
		}, statuses{ClaimOneSlotPerNode: StatusViolated}},
		{"reused mask", func(f *fixture, _ sharing.WriteID, repair []payload) {
			contribution := f.createRepair(f.storeWrite(), f.getNode(1, spareMember))[0]
			contribution.copyMasks(repair[0])
			f.logPayloads(contribution)
		}, statuses{ClaimUniqueMasks: StatusViolated}},
		{"rollback of an audited log", func(f *fixture, _ sharing.WriteID, _ []payload) {
			f.editLastFile(f.getNode(3, 9), func(content []byte) []byte { return content[:len(content)/2] })
			f.openLog(f.getNode(3, 9))
		}, statuses{ClaimLogIntegrity: StatusViolated}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.options.StateDirectory = t.TempDir()
			id := f.storeWrite()
			repair := f.createRepair(id, f.getNode(1, spareMember))
			f.logRepair(repair)
			f.openLog(testClient)
			f.writeSegments(f.getNode(0, 0))
			f.openLog(f.getNode(0, 0))
			first := f.runIncrement()
			if len(first.PrunableFiles) < 5 {
				t.Fatalf("prunable files = %v, expected 2 ended lives and one of at least 3 segments", first.PrunableFiles)
			}
			if second := f.runIncrement(); second.Read.RecordCount != 0 || second.History != first.History || second.Worst.Site.Rank != 4 {
				t.Fatalf("a repeated audit read %d records and found %+v, expected 0 and %+v", second.Read.RecordCount, second.History, first.History)
			}
			test.continueRun(f, id, repair)
			f.closeLogs()
			// A violation does not enter the state, so it is found again.
			checkReport(t, f.runAudit(), test.expected)
			checkReport(t, f.runAudit(), test.expected)
			if f.options.StateDirectory = ""; f.runAudit().GetClaim(ClaimLogIntegrity).Status != StatusViolated {
				t.Error("the pruned logs pass without the saved state")
			}
		})
	}
}

func TestDamagedStateIsAnError(t *testing.T) {
	t.Parallel()
	for name, damageDatabase := range map[string]func(directory string) error{
		"deleted": os.RemoveAll,
		"edited": func(directory string) error {
			tables, err := filepath.Glob(filepath.Join(directory, "*.sst"))
			for _, table := range tables {
				content, readErr := os.ReadFile(table)
				content[100] ^= 1
				err = errors.Join(err, readErr, os.WriteFile(table, content, 0o600))
			}
			return err
		},
	} {
		f := newFixture(t)
		f.options.StateDirectory = t.TempDir()
		f.storeWrite()
		f.runIncrement()
		require.NoError(t, damageDatabase(filepath.Join(f.options.StateDirectory, databaseDirectory)))
		_, err := Run(t.Context(), f.options)
		require.Error(t, err, "the database is %s", name)
	}
}

var benchmarkScale = flag.Int("audit.scale", 1, "multiple of the logs' size in BenchmarkRun")

// BenchmarkRun audits logs of one kind of record at a time.
func BenchmarkRun(b *testing.B) {
	for _, workload := range []struct {
		name       string
		writeCount int
		logWrite   func(*fixture)
	}{
		{"items", 40_000, func(f *fixture) { f.storeWrite() }},
		{"items and one repair per write", 40_000, func(f *fixture) { f.logRepair(f.createRepair(f.storeWrite(), f.getNode(1, spareMember))) }},
		{"repairs", 100_000, func(f *fixture) { f.logRepair(f.createRepair(generateID(), f.getNode(1, spareMember))) }},
		{"messages", 40_000, func(f *fixture) {
			for index := range 250 {
				f.writers[f.getNode(index%5, index/5%placement.GroupSize)].AppendMessage(0, &msglog.Message{Type: protocol.TypeAccept, Size: 100})
			}
		}},
	} {
		b.Run(workload.name, func(b *testing.B) {
			f := newFixture(b)
			for index := range workload.writeCount * *benchmarkScale {
				if workload.logWrite(f); index%2000 == 0 {
					f.syncLogs()
				}
			}
			f.closeLogs()
			var recordCount int64
			for b.Loop() {
				report := f.runAudit()
				checkReport(b, report, statuses{})
				recordCount += report.Read.RecordCount
			}
			b.ReportMetric(float64(recordCount)/b.Elapsed().Seconds(), "records/s")
		})
	}
}
