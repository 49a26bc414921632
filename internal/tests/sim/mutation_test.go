package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
)

var mutationsFlag = flag.String("mutations", "^(combine two writes|map change: ignore the sites of a write)$", "a regular expression that selects the source mutations to test")

// replacement replaces the one occurrence of original in a file under internal.
type replacement struct{ file, original, mutated string }

// mutations are seeded bugs inside the production code. They exist only in the
// overlay of a separate test binary.
var mutations = []struct {
	name         string
	replacements []replacement
	expected     error
}{
	{"combine two writes", []replacement{
		{"core/register/reader.go", "if share.WriteID == value.WriteID {", "if true {"},
		{"core/sharing/shamir.go", "hmac.Equal(", "(func(a, b []byte) bool { return hmac.Equal(a, a) })("},
	}, errWrongSecret},
	{"commit a repair without reconfirmation", []replacement{
		{"redundancy/repair/target.go", "if !confirmed.Contains(helper.Member) {", "if !(confirmed | answered).Contains(helper.Member) {"},
	}, errSupersededEpoch},
	{"read without proof of freshness", []replacement{{"core/register/evidence.go", "return c.isReplicated && c.isFresh", "return c.isReplicated"}}, errNotLinearizable},
	{"read an unchosen proposal", []replacement{
		{"core/register/evidence.go", "c.isReplicated = e.layout.IsWriteQuorum(voters)", "c.isReplicated = true"},
	}, errStaleQuorum},
	{"catch up without accepted proposals", []replacement{
		{"redundancy/catchup/claims.go", "proved.MergeProposal(proposal)", ""},
	}, errStaleQuorum},
	{"recover a group from its own disks", []replacement{
		{"redundancy/catchup/donors.go", "listPartners(clusterMap, r.Self.Group)", "nil"},
		{"redundancy/catchup/recovery.go", "!accepted.ContainsGap(gap)", "false"},
	}, errStaleQuorum},
	{"apply a fenced command", []replacement{{"core/register/command.go", "if command.Birth <= s.Fence {", "if false {"}}, errErasedCurrent},
	{"rollback: count a restarted group as current", []replacement{{"redundancy/catchup/evidence.go", " && status.IsReady", ""}}, errStaleQuorum},
	{"reuse a spare", []replacement{{"core/register/dispersal.go", "attempt.spares[spare] == 0 &&", "attempt.spares[spare].Count() < 2 &&"}}, errSecondSlot},
	{"reuse a handoff site", []replacement{{"core/register/dispersal.go", "d.findAttempt(group) == nil &&", "exhausted.group != group &&"}}, errSecondStripe},
	{"refresh a superseded write", []replacement{
		{"core/register/command.go", "!s.HasWrite(command.PreviousWriteID)", "!s.HasSecret()"},
		{"core/register/history.go", "if value.WriteID == writeID {\n\t\t\tupdate", "if true {\n\t\t\tupdate"},
		{"core/register/predecessors.go", "addSource(s.FindWrite(command.PreviousWriteID))", "addSource(&s.Value)"},
	}, errDivergentState},
	{"commit a refresh without all items", []replacement{{"redundancy/refresh/dealer.go", "_, err = d.sendDeltas(", "_, _ = d.sendDeltas("}}, errNotDurable},
	{"map change: vote before inheriting", []replacement{{"storage/replica/role.go", "> r.inheritedVersion.Load()\n", "> 1<<60\n"}}, errStaleQuorum},
	{"map change: inherit from donors with the old map", []replacement{
		{"redundancy/catchup/exchange.go", "reply.MapVersion != mapVersion ||", "reply.MapVersion > mapVersion ||"},
	}, errStaleQuorum},
	{"map change: count votes of another range version", []replacement{
		{"core/register/messages.go", "r.RangeVersion == layout.RangeVersion && !r.IsJoining", "!r.IsJoining"},
	}, errStaleQuorum},
	{"substitute: count the target alone", []replacement{
		{"core/suspension/substitutes.go", "substitution.Sources.Count() >= placement.AcceptMemberCount &&", "true &&"},
	}, errStaleQuorum},
	{"map change: ignore the sites of a write", []replacement{{"core/register/move.go", "case location.OtherSites.Contains(site), other", "case other"}}, errSecondStripe},
	{"lost group: count it as a donor", []replacement{
		{"redundancy/catchup/inherit.go", "voters[stripe] = donors[group].merged", "if voters[stripe] = donors[group].merged; clusterMap.IsRemoved(group) { voters[stripe] = placement.AllMembers }"},
	}, errStaleQuorum},
	{"soft delete: erase the items", []replacement{
		{"storage/replica/retirement.go", "case kept == nil:", "case kept == nil || !kept.IsReadable():"},
	}, errErasedCurrent},
	{"soft delete: never expire", []replacement{{"core/register/deletion.go", "if count < minClockCount {", "if count < 1<<30 {"}}, errNotConverged},
	{"soft delete: ignore an undelete", []replacement{
		{"core/register/revision.go", "s.applyUndelete(command)", ""},
	}, errNotLinearizable},
	{"history: erase a retained version", []replacement{
		{"storage/replica/retirement.go", "case kept == nil:", "case kept != &current.Value:"},
	}, errErasedCurrent},
	{"history: evict one version early", []replacement{
		{"core/register/history.go", "s.Version-candidate.Version < limit", "s.Version-candidate.Version+1 < limit"},
	}, errErasedCurrent},
	{"history: read the latest version instead", []replacement{
		{"core/register/evidence.go", "ownHistory, e.selection.Version)", "ownHistory, 0)"},
	}, errNotLinearizable},
	{"history: commit a lost refresh by a ballot", []replacement{
		{"core/register/verification.go", "if source.Version != state.Version {", "if false {"},
	}, errUnavailable},
	{"history: learn the commit of a lost refresh", []replacement{
		{"core/register/learner.go", "value.RefreshedAt != 0 && !committed.HasWrite(value.WriteID)", "false"},
	}, errUnavailable},
	{"lost write: commit a put without its predecessor", []replacement{
		{"core/register/predecessors.go", "mergeVersions(s.Retained, evicted))", "mergeVersions(s.Retained, evicted[:0]))"},
	}, errErasedCurrent},
	{"lost write: keep a refresh without items", []replacement{
		{"core/register/verification.go", "\tp.verifyRefresh(state, state.Version)\n", ""},
	}, errLostWriteSaved},
	{"lost commit: prove a write without its items", []replacement{
		{"core/register/finished_writes.go", "(p.isVerifiedByPromises(value) || ", "(true || "},
	}, errNotConverged},
	{"lost commit: request no ballot for a kept predecessor", []replacement{
		{"redundancy/repair/departures.go", "case task.mayBeRestored:", "case false:"},
	}, errNotConverged},
	{"liar: believe each item report", []replacement{
		{"core/register/itemcheck.go", "(reported &^ repeated).All()", "(reported &^ reported &^ repeated).All()"},
	}, errLostWriteSaved},
	{"liar: believe one commit in a read", []replacement{
		{"core/register/evidence.go", "isWitnessed(c.committers)", "c.committers != (placement.VoterSet{})"},
	}, errNotLinearizable},
	{"liar: adopt one promise", []replacement{{"core/register/promises.go", "if isWitnessed(report.voters) {", "if true {"}}, errDivergentState},
	{"liar: merge an unconfirmed commit", []replacement{{"redundancy/catchup/claims.go", "case c.isCommitted && c.isConfirmed():", "case c.isCommitted:"}}, errErasedCurrent},
	{"lost notice: compare no handoff", []replacement{
		{"redundancy/repair/holdings.go", "a.compareHandoffs(ctx, indexes)", "a.compareHandoffs(ctx, indexes[:0])"},
	}, errNotConverged},
	{"lost notice: believe one voter", []replacement{{
		"redundancy/repair/latercommits.go", "learner.AddReport(stripe, e.node.Member, report)",
		"learner.AddReport(stripe, 0, report); learner.AddReport(stripe, 1, report)",
	}}, errErasedCurrent},
	{"liar: believe one recovery", []replacement{
		{"redundancy/catchup/service.go", "sourceCount = register.WitnessCount + 1", "sourceCount = register.WitnessCount - 1"},
	}, errStaleQuorum},
	{"liar: believe a relay", []replacement{{"core/register/submission.go", "case err == nil:", "case reply != nil && reply.IsDecision():"}}, errNotLinearizable},
	{"liar: run any maintenance", []replacement{{"redundancy/delegation/worker.go", "default:\n\t\treturn register.Command{}, false", "default:\n\t\treturn *requested, true"}}, errNotLinearizable},
	{"liar: accept 3 grants of a claim", []replacement{
		{"storage/replica/bindings.go", "GrantQuorum = placement.MinActiveMemberCount - 1", "GrantQuorum = 3"},
	}, errSecondSlot},
	{"region: read without a third site", []replacement{
		{"core/suspension/report.go", "reports.hasQuorum(members, isCurrent) && e.isConfirmed(&claim)",
			"reports.hasQuorum(members, isCurrent)"},
	}, errStaleQuorum},
	{"region: close without the merge", []replacement{
		{"cluster/failover/worker.go", "status.Merged == mark ||", "mark.Term != 0 ||"},
	}, errStaleQuorum},
	{"overlap: forget the unmerged sites", []replacement{
		{"core/suspension/policy.go", "s.Unmerged.addSuspension(s.Sites, sites),", "UnmergedSets{},"},
	}, errStaleQuorum},
	{"region: recover from any partner", []replacement{
		{"redundancy/catchup/evidence.go", "if isRestoredByPartner(", "if state.Sites != 0 || isRestoredByPartner("},
	}, errStaleQuorum},
	{"store a wrong sum", []replacement{
		{"redundancy/repair/target.go", "item.Data, err = sharing.SumContributionsInto(itemBuffer, summands)", "item.Data, err = sharing.SumContributionsInto(itemBuffer, summands[1:])"},
		{"core/register/item.go", "== i.Digests[i.Slot]", "!= sharing.Digest{}"},
	}, errWrongItem},
}

// directedTest is a test of a package under internal.
type directedTest struct{ packagePath, name string }

// directedTests names the test that catches each mutation whose order of events is too rare for a search of
// maxSearchSeedCount seeds to find it reliably.
var directedTests = map[string]directedTest{
	"catch up without accepted proposals": {"redundancy/catchup", "TestProposalThatAReadCanReturnSurvivesARollback"},
	"map change: inherit from donors with the old map": {
		"redundancy/catchup", "TestDonorWithThePreviousMapIsNoDonorOfAnInheritance",
	},
	"apply a fenced command":                      {"core/register", "TestCommandsApplyAtMostOnce"},
	"liar: believe each item report":              {"core/register", "TestReportOfOneMemberEndsNoPredecessor"},
	"lost group: count it as a donor":             {"redundancy/catchup", "TestRemovedGroupIsNoDonorOfAnInheritance"},
	"region: recover from any partner":            {"redundancy/catchup", "TestGroupOfAPairWaitsForItsPartner"},
	"lost notice: compare no handoff":             {"tests/sim", "TestHandoffGroupErasesBeforeItHasCaughtUp"},
	"history: commit a lost refresh by a ballot":  {"tests/sim", "TestLostRefreshKeepsItsVersionAndBlocksNoWrite"},
	"history: learn the commit of a lost refresh": {"tests/sim", "TestLostRefreshKeepsItsVersionAndBlocksNoWrite"},
}

// writeOverlay returns the file for the -overlay flag that applies replacements.
func writeOverlay(t *testing.T, replacements []replacement) string {
	t.Helper()
	directory, files := t.TempDir(), map[string]string{}
	for index, r := range replacements {
		sourceFile, err := filepath.Abs(filepath.Join("../..", r.file))
		requireNoError(err)
		source, err := os.ReadFile(sourceFile)
		requireNoError(err)
		if count := strings.Count(string(source), r.original); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once; update the mutation", r.file, r.original, count)
		}
		files[sourceFile] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		requireNoError(os.WriteFile(files[sourceFile], []byte(strings.Replace(string(source), r.original, r.mutated, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": files})
	requireNoError(err)
	overlayFile := filepath.Join(directory, "overlay.json")
	requireNoError(os.WriteFile(overlayFile, overlay, 0o600))
	return overlayFile
}

func TestEveryMutationMatchesTheSource(t *testing.T) {
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) { writeOverlay(t, mutation.replacements) })
	}
}

func TestMutationsAreCaught(t *testing.T) {
	selection, err := regexp.Compile(*mutationsFlag)
	if err != nil {
		t.Fatalf("-mutations: %v", err)
	}
	// Each thread of a search runs at least one seed, although the first few catch most mutations.
	const searchThreadCount = 4
	searches := make(chan struct{}, (runtime.GOMAXPROCS(0)+searchThreadCount-1)/searchThreadCount)
	for _, mutation := range mutations {
		if !selection.MatchString(mutation.name) {
			continue
		}
		t.Run(mutation.name, func(t *testing.T) {
			t.Parallel()
			searches <- struct{}{}
			defer func() { <-searches }()
			arguments, failurePattern := planSearch(mutation.name, mutation.expected)
			overlay := writeOverlay(t, mutation.replacements)
			arguments = append([]string{"test", "-overlay", overlay, "-vet=off", "-timeout", "0"}, arguments...)
			command := exec.CommandContext(t.Context(), "go", arguments...)
			command.Env = append(command.Environ(), fmt.Sprint("GOMAXPROCS=", searchThreadCount))
			output, _ := command.CombinedOutput()
			if failure := regexp.MustCompile(failurePattern).Find(output); failure != nil {
				t.Logf("%s", failure)
			} else {
				t.Errorf("the output does not match %q:\n%s", failurePattern, output)
			}
		})
	}
}

// planSearch returns the arguments of the `go test` that must catch the mutation name, and a pattern of its failure.
func planSearch(name string, expected error) (arguments []string, failurePattern string) {
	if test, isDirected := directedTests[name]; isDirected {
		return []string{"-run", "^" + test.name + "$", "../../" + test.packagePath}, "--- FAIL: " + test.name
	}
	scenario, _, _ := strings.Cut(name, ":")
	firstSeed := map[string]int{
		"rollback": firstRollbackSeed, "map change": firstMoveSeed, "soft delete": firstDeletionSeed, "liar": firstLiarSeed,
		"region": firstRegionSeed, "substitute": firstSubstituteSeed, "overlap": firstOverlapSeed,
		"lost notice": firstHistoryLiarSeed + firstLostNoticeSeed,
		"history":     firstHistorySeed, "lost write": firstLostWriteSeed, "lost commit": firstLostCommitSeed,
	}[scenario]
	seeds := fmt.Sprintf("%d:%d", firstSeed, firstSeed+maxSearchSeedCount)
	return []string{"-run", "^TestSeeds$", ".", "-seeds", seeds, "-max-failures", "1", "-class", expected.Error()},
		`seed \d+: ` + expected.Error() + ".*"
}
