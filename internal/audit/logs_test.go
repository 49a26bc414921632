package audit

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

func removeLastByte(content []byte) []byte { return content[:len(content)-1] }

func flipBit(content []byte) []byte {
	content[len(content)-200] ^= 1
	return content
}

// writeSegments gives owner a new life with 3 sealed segments and an open one.
func (f *fixture) writeSegments(owner party) {
	f.segmentSize = 1
	f.openLog(owner)
	f.segmentSize = 0
	for range 3 {
		f.storeWrite()
		require.NoError(f.t, f.writers[owner].Sync(f.t.Context()))
	}
}

func (f *fixture) replicateLastCheckpoint(owner party) {
	signed, _ := f.checkpoints.Load(owner)
	f.writers[f.getNode(int(owner.Node.Group), 9)].AppendReplicatedCheckpoint(owner.getPeer(), signed.(*msglog.Checkpoint))
}

// Each damage fails the audit, and is reconstructed after a declaration of loss.
func TestDamagedLogFailsUntilDeclared(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name            string
		damageLog       func(*fixture, party)
		expectedFinding string
	}{
		{"edited", func(f *fixture, node party) { f.editLastFile(node, flipBit) }, "does not match"},
		{"truncated by one byte", func(f *fixture, node party) { f.editLastFile(node, removeLastByte) }, "without a seal"},
		{"deleted", (*fixture).deleteLog, "no log was found"},
		{"truncated before a restart", func(f *fixture, node party) {
			f.openLog(node)
			require.NoError(f.t, os.Truncate(f.listFiles(node)[0], 1000))
		}, "as its successor names it"},
		{"first life deleted", func(f *fixture, node party) {
			f.openLog(node)
			require.NoError(f.t, os.Remove(f.listFiles(node)[0]))
		}, "is missing, but its successor names it"},
		{"last life deleted", func(f *fixture, node party) {
			f.openLog(node)
			f.closeLog(node)
			f.replicateLastCheckpoint(node)
			require.NoError(f.t, os.Remove(f.listFiles(node)[1]))
		}, "which a peer holds"},
		{"segment deleted", func(f *fixture, node party) {
			f.writeSegments(node)
			require.NoError(f.t, os.Remove(f.listFiles(node)[2]))
		}, "lacks the blocks"},
		{"rolled back", func(f *fixture, node party) {
			f.editLastFile(node, func(content []byte) []byte { return content[:len(content)/2] })
			f.replicateLastCheckpoint(node)
			f.openLog(node)
		}, "which a peer holds"},
		{"wiped", func(f *fixture, node party) {
			f.deleteLog(node)
			f.replicateLastCheckpoint(node)
			f.openLog(node)
		}, "which a peer holds"},
		{"earlier incarnation deleted", func(f *fixture, node party) {
			f.deleteLog(node)
			f.openLog(getNodeParty(node.Node, 2))
		}, "incarnation 1 was in an epoch"},
		{"archive deleted", func(f *fixture, node party) {
			f.closeLog(node)
			f.declareLog(node, false)
			f.deleteLog(node)
			f.openLog(node)
		}, "an operator's statement names it"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			node := f.getNode(1, 1)
			f.logRepair(f.createRepair(f.storeWrite(), f.getNode(1, spareMember)))
			test.damageLog(f, node)
			f.closeLogs()
			report := f.runAudit()
			if report.IsProved || report.GetClaim(ClaimSecrecy).Status != StatusGap || !strings.Contains(strings.Join(report.GetClaim(ClaimLogIntegrity).Findings, " "), test.expectedFinding) {
				t.Fatalf("expected a failure with %q:\n%s", test.expectedFinding, report.FormatText())
			}
			f.declareLog(node, true)
			report = f.runAudit()
			checkReport(t, report, statuses{ClaimSecrecy: StatusReconstructed, ClaimOneSlotPerNode: StatusReconstructed, ClaimLogIntegrity: StatusReconstructed})
			if len(report.Gaps) != 1 || report.Gaps[0].Subject != "node 1/1" {
				t.Errorf("gaps = %+v, expected one of node 1/1", report.Gaps)
			}
		})
	}
}

func TestLogEvidence(t *testing.T) {
	t.Parallel()
	loseLogs := func(f *fixture, owners ...party) {
		for _, owner := range owners {
			f.deleteLog(owner)
			f.declareLog(owner, true)
		}
	}
	failure := statuses{ClaimLogIntegrity: StatusViolated, ClaimSecrecy: StatusGap}
	for _, test := range []struct {
		name       string
		changeLogs func(*fixture, sharing.WriteID)
		expected   statuses
	}{
		{"crash and restart", func(f *fixture, _ sharing.WriteID) {
			f.editLastFile(f.getNode(1, 1), removeLastByte)
			f.openLog(f.getNode(1, 1))
		}, statuses{ClaimLogIntegrity: StatusProved}},
		{"crash with a statement", func(f *fixture, _ sharing.WriteID) {
			f.editLastFile(f.getNode(1, 1), removeLastByte)
			f.declareLog(f.getNode(1, 1), false)
		}, statuses{ClaimLogIntegrity: StatusProved}},
		{"replacement whose clock is behind", func(f *fixture, _ sharing.WriteID) {
			// The chain of incarnation 3 gets an earlier start time than that of incarnation 2.
			node := f.getNode(1, 1)
			f.incarnations[node.Node]++
			latest := f.getNode(1, 1)
			latest.Incarnation++
			f.closeLog(node)
			f.declareLog(node, false)
			require.NoError(f.t, os.Rename(f.getLogDirectory(node), filepath.Join(f.directory, "first")))
			f.openLog(latest)
			f.closeLog(latest)
			require.NoError(f.t, os.Rename(f.getLogDirectory(latest), filepath.Join(f.directory, "third")))
			second := f.getNode(1, 1)
			f.openLog(second)
			f.closeLog(second)
			f.declareLog(second, false)
		}, statuses{ClaimLogIntegrity: StatusProved}},
		{"statement of a truncated log", func(f *fixture, _ sharing.WriteID) {
			f.editLastFile(f.getNode(1, 1), func(content []byte) []byte { return content[:len(content)/2] })
			f.replicateLastCheckpoint(f.getNode(1, 1))
			f.declareLog(f.getNode(1, 1), false)
		}, failure},
		{"damaged file with an intact copy", func(f *fixture, _ sharing.WriteID) {
			f.editLastFile(f.getNode(1, 1), func(content []byte) []byte {
				require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, filepath.Base(f.listFiles(f.getNode(1, 1))[0])), content, 0o600))
				return append(flipBit(content), 1)
			})
		}, statuses{ClaimLogIntegrity: StatusProved}},
		{"client log deleted", func(f *fixture, _ sharing.WriteID) { f.deleteLog(testClient) }, statuses{ClaimMatching: StatusViolated, ClaimSecrecy: StatusGap}},
		{"client log lost", func(f *fixture, _ sharing.WriteID) { loseLogs(f, testClient) }, statuses{ClaimSecrecy: StatusReconstructed}},
		{"leak to a node whose log is lost", func(f *fixture, id sharing.WriteID) {
			f.logPayloads(f.createItem(id, 1, 0, f.getNode(1, 1)))
			loseLogs(f, f.getNode(1, 1))
		}, statuses{ClaimOneSlotPerNode: StatusViolated, ClaimSecrecy: StatusReconstructed}},
		{"another slot for the successor of a lost incarnation", func(f *fixture, id sharing.WriteID) {
			f.syncLogs()
			loseLogs(f, f.getNode(1, 1))
			f.incarnations[f.getNode(1, 1).Node]++
			f.openLog(f.getNode(1, 1))
			f.logPayloads(f.createItem(id, 1, 0, f.getNode(1, 1)))
		}, statuses{ClaimOneSlotPerNode: StatusReconstructed}},
		{"declared loss that no other log shows", func(f *fixture, _ sharing.WriteID) {
			loseLogs(f, f.getNode(4, 1))
			f.openLog(f.getNode(4, 1))
		}, statuses{ClaimSecrecy: StatusReconstructed}},
		{"send absent from the surviving part of a log", func(f *fixture, id sharing.WriteID) {
			f.options.TimeMargin = time.Millisecond
			unsent := f.createItem(id, 1, 1, f.getNode(1, spareMember))
			unsent.sender, unsent.Purpose = f.getNode(1, 1), msglog.PurposeReturn
			time.Sleep(10 * f.options.TimeMargin)
			f.logReceipt(unsent)
			f.syncLogs()
			time.Sleep(10 * f.options.TimeMargin)
			f.writers[unsent.sender].AppendMessage(0, &msglog.Message{})
			f.editLastFile(unsent.sender, removeLastByte)
			f.declareLog(unsent.sender, true)
		}, statuses{ClaimMatching: StatusViolated}},
		{"two lost logs in one group", func(f *fixture, _ sharing.WriteID) {
			loseLogs(f, f.getNode(0, 1), f.getNode(0, 2))
		},
			statuses{ClaimSecrecy: StatusReconstructed, ClaimOneStripe: StatusReconstructed, ClaimOneSlotPerNode: StatusGap, ClaimRepairEpoch: StatusGap}},
		{"lost logs in two sites", func(f *fixture, _ sharing.WriteID) {
			loseLogs(f, f.getNode(1, 1), f.getNode(2, 1))
		},
			statuses{ClaimSecrecy: StatusReconstructed, ClaimOneSlotPerNode: StatusReconstructed}},
		{"lost logs in two sites, and that of a possible witness", func(f *fixture, _ sharing.WriteID) {
			loseLogs(f, f.getNode(1, 1), f.getNode(1, 2), f.getNode(2, 1))
		}, statuses{ClaimSecrecy: StatusGap}},
		{"lost logs of a rack", func(f *fixture, _ sharing.WriteID) { loseLogs(f, f.getNode(0, 1), f.getNode(4, 1)) },
			statuses{ClaimSecrecy: StatusReconstructed, ClaimOneSlotPerNode: StatusReconstructed}},
		{"lost logs of a whole site", func(f *fixture, _ sharing.WriteID) {
			for member := range placement.GroupSize {
				loseLogs(f, f.getNode(1, member))
			}
		}, statuses{ClaimSecrecy: StatusReconstructed, ClaimOneSlotPerNode: StatusGap}},
		{"lost logs of a client and a node", func(f *fixture, _ sharing.WriteID) { loseLogs(f, testClient, f.getNode(2, 1)) }, statuses{ClaimSecrecy: StatusGap}},
		{"lost logs at different times", func(f *fixture, _ sharing.WriteID) {
			f.options.TimeMargin = time.Millisecond
			f.syncLogs()
			loseLogs(f, f.getNode(1, 1))
			time.Sleep(10 * f.options.TimeMargin)
			f.writers[f.getNode(2, 1)].AppendMessage(0, &msglog.Message{})
			f.editLastFile(f.getNode(2, 1), removeLastByte)
			f.declareLog(f.getNode(2, 1), true)
		}, statuses{ClaimSecrecy: StatusReconstructed, ClaimOneSlotPerNode: StatusReconstructed}},
		{"deletion after a declared loss", func(f *fixture, _ sharing.WriteID) {
			f.editLastFile(f.getNode(1, 1), removeLastByte)
			f.declareLog(f.getNode(1, 1), true)
			f.deleteLog(f.getNode(1, 1))
		}, failure},
		{"edited statement", func(f *fixture, _ sharing.WriteID) {
			f.deleteLog(f.getNode(1, 1))
			file := f.declareLog(f.getNode(1, 1), true)
			content, err := os.ReadFile(file)
			require.NoError(f.t, err)
			content[len(content)-1] ^= 1
			require.NoError(f.t, os.WriteFile(file, content, 0o600))
		}, failure},
		{"statement under another authority", func(f *fixture, _ sharing.WriteID) {
			f.replaceAuthority()
			f.operator = f.issueCredentials(party{Role: identity.RoleOperator})
			loseLogs(f, f.getNode(1, 1))
		}, failure},
		{"log under another authority", func(f *fixture, _ sharing.WriteID) {
			f.replaceAuthority()
			f.openLog(f.getNode(1, 1))
		}, failure},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			test.changeLogs(f, f.storeWrite())
			f.closeLogs()
			checkReport(t, f.runAudit(), test.expected)
		})
	}
}

func (f *fixture) replaceAuthority() {
	var err error
	f.authority, err = identity.NewAuthority()
	require.NoError(f.t, err)
}

// Records after Options.Until may lack their counterparts, but count toward spans.
func TestRecordsAfterUntil(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.storeWrite()
	f.options.Until = time.Now()
	time.Sleep(time.Millisecond)
	f.logReceipt(f.createItem(id, 1, 0, f.getNode(1, 1)))
	f.closeLogs()
	checkReport(t, f.runAudit(), statuses{ClaimMatching: StatusProved, ClaimOneSlotPerNode: StatusViolated})
}

func FuzzParseStatement(f *testing.F) {
	cluster := newFixture(f)
	content, err := os.ReadFile(cluster.declareLog(cluster.getNode(0, 0), true))
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := parseStatement(content, cluster.options.Authorities); err == nil && parsed.subject != cluster.getNode(0, 0).getSubject() {
			t.Errorf("accepted a statement about %v, which the operator did not sign", parsed.subject)
		}
	})
}

func TestGapWithoutAKnownStartHasNoStartTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, lost := range []party{f.getNode(0, 0), f.getNode(1, 0)} {
		f.deleteLog(lost)
		f.declareLog(lost, true)
	}
	f.closeLogs()
	report := f.runAudit()
	require.Len(t, report.Gaps, 2)
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	require.NotRegexp(t, "(1970|0001)-01-01", report.FormatText()+string(encoded))
	require.Contains(t, report.FormatText(), "from its start until")
}
