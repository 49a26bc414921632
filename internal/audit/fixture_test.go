package audit

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

const testPath = "accounts/1"

// fixture writes the logs of a cluster with 4 sites. Site 0 has the groups 0 and 4.
type fixture struct {
	t         testing.TB
	directory string
	authority *identity.Authority
	options   Options
	operator  *identity.Credentials
	writers   map[party]*msglog.Writer
	// incarnations holds the current incarnation of each node.
	incarnations map[placement.NodeID]placement.Incarnation
	// epochs holds the last promise of each group.
	epochs map[placement.GroupID]msglog.EpochEvent
	// segmentSize applies to the logs that are opened next.
	segmentSize                    int64
	checkpointInterval, segmentAge time.Duration
	groupCount                     int
	// checkpoints maps a party to its last *msglog.Checkpoint.
	checkpoints sync.Map
	// clockOffsets maps a party to the time.Duration by which its clock is ahead.
	clockOffsets sync.Map
}

var testClient = party{Role: identity.RoleClient, Name: "test"}

func (p party) getPeer() identity.Peer {
	return identity.Peer{Role: p.Role, Node: p.Node, Incarnation: p.Incarnation, Name: p.Name}
}

func newFixture(t testing.TB, configurations ...func(*fixture)) *fixture {
	f := &fixture{
		t: t, directory: t.TempDir(), writers: map[party]*msglog.Writer{},
		incarnations: map[placement.NodeID]placement.Incarnation{}, epochs: map[placement.GroupID]msglog.EpochEvent{},
	}
	for _, configure := range configurations {
		configure(f)
	}
	var sites []placement.Site
	for index := range placement.StripeCount {
		sites = append(sites, placement.Site{Name: fmt.Sprintf("site%d", index)})
	}
	groups := make([]placement.Group, cmp.Or(f.groupCount, placement.StripeCount+1))
	for index := range groups {
		groups[index].Site = index % len(sites)
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	f.authority, err = identity.NewAuthority()
	require.NoError(t, err)
	f.operator = f.issueCredentials(party{Role: identity.RoleOperator})
	f.options = Options{Map: clusterMap, Authorities: f.operator.GetAuthorities(), LogDirectories: []string{f.directory}}
	t.Cleanup(f.closeLogs)
	f.openLog(testClient)
	for node := range clusterMap.AllNodes() {
		f.incarnations[node] = 1
		f.openLog(getNodeParty(node, 1))
	}
	for group := range placement.GroupID(len(clusterMap.Groups)) {
		f.promiseEpoch(group, placement.AllMembers)
		f.installEpoch(group, placement.AllMembers)
	}
	return f
}

func (f *fixture) issueCredentials(owner party) *identity.Credentials {
	credentials, err := f.authority.Issue(owner.getPeer())
	require.NoError(f.t, err)
	return credentials
}

func (f *fixture) getNode(group, member int) party {
	node := placement.NodeID{Group: placement.GroupID(group), Member: placement.MemberIndex(member)}
	return getNodeParty(node, f.incarnations[node])
}

func (f *fixture) getLogDirectory(owner party) string {
	return filepath.Join(f.directory, fmt.Sprintf("%v-%d-%d", owner.Role, owner.Node.Group, owner.Node.Member))
}

// openLog starts the next life of owner, and closes its previous one.
func (f *fixture) openLog(owner party) {
	require.NoError(f.t, f.writers[owner].Close())
	var err error
	f.writers[owner], err = msglog.Open(msglog.Options{
		Directory: f.getLogDirectory(owner), Credentials: f.issueCredentials(owner), LinksPredecessor: owner.isNode(), SegmentSize: f.segmentSize,
		CheckpointInterval: cmp.Or(f.checkpointInterval, time.Hour), SegmentAge: f.segmentAge,
		OnCheckpoint: func(signed *msglog.Checkpoint) { f.checkpoints.Store(owner, signed) },
		Clock: func() time.Time {
			offset, _ := f.clockOffsets.LoadOrStore(owner, time.Duration(0))
			return time.Now().Add(offset.(time.Duration))
		},
	})
	require.NoError(f.t, err)
}

func (f *fixture) closeLog(owner party) {
	require.NoError(f.t, f.writers[owner].Close())
	delete(f.writers, owner)
}

func (f *fixture) closeLogs() {
	var closers sync.WaitGroup
	for _, writer := range f.writers {
		closers.Go(func() {
			if err := writer.Close(); err != nil {
				f.t.Error(err)
			}
		})
	}
	closers.Wait()
	clear(f.writers)
}

func (f *fixture) syncLogs() {
	var waits []func(context.Context) error
	for _, writer := range f.writers {
		waits = append(waits, writer.StartSync())
	}
	for _, wait := range waits {
		require.NoError(f.t, wait(f.t.Context()))
	}
}

// listFiles can omit an open life that has not synced, because [msglog.Open] creates its segment in the background.
func (f *fixture) listFiles(owner party) (files []string) {
	segments, err := msglog.ListSegments(f.getLogDirectory(owner))
	require.NoError(f.t, err)
	for _, segment := range segments {
		files = append(files, segment.File)
	}
	return files
}

// editLastFile closes the log of owner, and passes its last segment through edit.
func (f *fixture) editLastFile(owner party, edit func([]byte) []byte) {
	f.closeLog(owner)
	files := f.listFiles(owner)
	content, err := os.ReadFile(files[len(files)-1])
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(files[len(files)-1], edit(content), 0o600))
}

func (f *fixture) deleteLog(owner party) {
	f.closeLog(owner)
	require.NoError(f.t, os.RemoveAll(f.getLogDirectory(owner)))
}

func (f *fixture) declareLog(subject party, isLoss bool) (file string) {
	file, err := Declare(Declaration{Subject: subject.getPeer(), IsLoss: isLoss, LogDirectories: []string{f.directory}, Operator: f.operator, OutputDirectory: f.directory})
	require.NoError(f.t, err)
	return file
}

// replaceNode archives the log of previous, and starts its next incarnation.
func (f *fixture) replaceNode(previous party) party {
	f.closeLog(previous)
	f.declareLog(previous, false)
	require.NoError(f.t, os.Rename(f.getLogDirectory(previous), filepath.Join(f.directory, rand.Text())))
	f.incarnations[previous.Node]++
	next := getNodeParty(previous.Node, previous.Incarnation+1)
	f.openLog(next)
	return next
}

func (f *fixture) logEpochEvent(kind msglog.Kind, group placement.GroupID, member placement.MemberIndex, event msglog.EpochEvent) {
	f.writers[f.getNode(int(group), int(member))].AppendEpochEvent(kind, &event)
}

func (f *fixture) promiseEpoch(group placement.GroupID, members placement.MemberSet) {
	event := msglog.EpochEvent{Epoch: placement.Epoch{Number: f.epochs[group].Epoch.Number + 1}, Members: members}
	for member := range members.All() {
		event.Incarnations[member] = f.getNode(int(group), int(member)).Incarnation
	}
	f.epochs[group] = event
	for member := range members.All() {
		f.logEpochEvent(msglog.KindPromise, group, member, event)
	}
}

// installEpoch has all members of the last promise install it, with the confirmations of confirmed.
func (f *fixture) installEpoch(group placement.GroupID, confirmed placement.MemberSet) {
	for member := range f.epochs[group].Members.All() {
		f.installKey(group, member, confirmed, 1)
	}
}

func (f *fixture) installKey(group placement.GroupID, member placement.MemberIndex, confirmed placement.MemberSet, fingerprint byte) {
	event := f.epochs[group]
	event.KeyFingerprint[0] = fingerprint
	for event.Member = range confirmed.All() {
		f.logEpochEvent(msglog.KindConfirmation, group, member, event)
	}
	event.Member = member
	f.logEpochEvent(msglog.KindInstall, group, member, event)
}

// payload is a record before it is logged at either end.
type payload struct {
	msglog.Material
	sender, receiver party
}

func (f *fixture) logSend(p payload) {
	if p.IsSent, p.Peer = true, p.receiver.getPeer(); !p.Purpose.IsContribution() {
		p.Peer.Incarnation = 0
	}
	require.NoError(f.t, f.writers[p.sender].AppendMaterial(&p.Material))
}

func (f *fixture) logReceipt(p payload) {
	p.Peer = p.sender.getPeer()
	require.NoError(f.t, f.writers[p.receiver].AppendMaterial(&p.Material))
}

func (f *fixture) logPayloads(payloads ...payload) {
	for _, p := range payloads {
		f.logSend(p)
		f.logReceipt(p)
	}
}

func (f *fixture) createItem(id sharing.WriteID, stripe, slot int, receiver party) payload {
	p := payload{sender: testClient, receiver: receiver}
	p.Key, p.WriteID, p.Stripe, p.Slot = f.options.Map.HashPath(testPath), id, uint8(stripe), sharing.Slot(slot)
	p.SetPayload(nil)
	return p
}

var idStream = seedtest.NewStream("identifiers")

func generateID() (id [16]byte) {
	_, _ = idStream.Read(id[:])
	return id
}

// storeWrite sends each item to the group of its stripe and the member of its slot.
func (f *fixture) storeWrite() sharing.WriteID { return f.storeWriteWithID(generateID()) }

func (f *fixture) storeWriteWithID(id sharing.WriteID) sharing.WriteID {
	for index := range itemCount {
		stripe, slot := index/placement.SlotsPerStripe, index%placement.SlotsPerStripe
		f.logPayloads(f.createItem(id, stripe, slot, f.getNode(stripe, slot)))
	}
	return id
}

func getPairwiseKey(first, second placement.NodeID) [32]byte {
	names := []string{first.String(), second.String()}
	return sha256.Sum256([]byte(min(names[0], names[1]) + " " + max(names[0], names[1])))
}

var testItem = make([]byte, sharing.GetItemSize(0))

// createRepair returns the contributions that give target slot 0 of the stripe of its group.
func (f *fixture) createRepair(id sharing.WriteID, target party) (contributions []payload) {
	group := int(target.Node.Group)
	spec := sharing.RepairSpec{
		Epoch: f.epochs[target.Node.Group].Epoch, RepairID: generateID(), WriteID: id, Stripe: group,
		Target: sharing.Participant{Member: target.Node.Member, Incarnation: target.Incarnation},
	}
	for _, slot := range []sharing.Slot{1, 2, 4} {
		spec.Helpers = append(spec.Helpers, sharing.Helper{Participant: sharing.Participant{Member: placement.MemberIndex(slot), Incarnation: 1}, Slot: slot})
	}
	for _, helper := range spec.Helpers {
		p := f.createItem(id, group, int(helper.Slot), target)
		p.sender, p.Purpose, p.Repair = f.getNode(group, int(helper.Member)), msglog.PurposeRepair, spec
		data := make([]byte, len(testItem))
		form, err := sharing.NewContributor(helper.Member, func(member placement.MemberIndex) [32]byte {
			return getPairwiseKey(p.sender.Node, placement.NodeID{Group: target.Node.Group, Member: member})
		}).WriteContribution(&spec, testItem, data)
		require.NoError(f.t, err)
		p.Form = form
		p.SetPayload(data)
		contributions = append(contributions, p)
	}
	return contributions
}

func (f *fixture) logCommit(contribution payload, confirmed placement.MemberSet) {
	sum := f.createItem(contribution.WriteID, int(contribution.Stripe), 0, contribution.receiver)
	record := &msglog.RepairCommit{Spec: contribution.Repair, Confirmed: confirmed, Digest: sum.Digest}
	require.NoError(f.t, f.writers[contribution.receiver].AppendRepairCommitIf(record, func() bool { return true }))
}

func (f *fixture) logRepair(contributions []payload) {
	f.logPayloads(contributions...)
	f.logCommit(contributions[0], placement.AllMembers)
}

// createRebuild returns the terms from groups 1 and 2 that give slot of stripe 0 to its home.
func (f *fixture) createRebuild(id sharing.WriteID, slot int) (terms []payload) {
	target := f.getNode(0, slot)
	spec := sharing.RebuildSpec{RebuildID: generateID(), WriteID: id, Target: sharing.Holder{Node: target.Node, Incarnation: target.Incarnation, Slot: sharing.Slot(slot)}}
	for index := range placement.ShareThreshold {
		stripe, member := 1+index/placement.SharesPerStripe, index%placement.SharesPerStripe
		spec.Helpers = append(spec.Helpers, sharing.Holder{Node: f.getNode(stripe, member).Node, Incarnation: 1, Stripe: stripe, Slot: sharing.Slot(member)})
	}
	return f.createRebuildTerms(spec)
}

func (f *fixture) createRebuildTerms(spec sharing.RebuildSpec) (terms []payload) {
	id, target := spec.WriteID, getNodeParty(spec.Target.Node, spec.Target.Incarnation)
	for _, helper := range spec.Helpers {
		p := f.createItem(id, helper.Stripe, int(helper.Slot), target)
		p.sender, p.Purpose, p.Rebuild = getNodeParty(helper.Node, 1), msglog.PurposeRebuild, spec
		data, form, err := sharing.ComputeRebuildContribution(&spec, helper.Node, testItem, func(node placement.NodeID) [32]byte { return getPairwiseKey(helper.Node, node) })
		require.NoError(f.t, err)
		p.Form = form
		p.SetPayload(data)
		terms = append(terms, p)
	}
	return terms
}

func (f *fixture) runAudit() *Report {
	options := f.options
	options.Until = cmp.Or(options.Until, time.Now())
	report, err := Run(f.t.Context(), options)
	require.NoError(f.t, err)
	if _, isTest := f.t.(*testing.T); isTest && f.options.StateDirectory == "" && f.options.Path == "" {
		f.checkDistributedAudit(options, report)
	}
	return report
}

// statuses holds the expected status of some claims.
type statuses map[ClaimName]Status

// checkReport also requires that no other claim is violated, and that report is a proof
// exactly if no expected status is worse than reconstructed.
func checkReport(t testing.TB, report *Report, expected statuses) {
	t.Helper()
	expectedIsProved := true
	for _, claim := range report.Claims {
		status, isNamed := expected[claim.Name]
		if isNamed && claim.Status != status || !isNamed && claim.Status == StatusViolated {
			t.Errorf("claim %s is %s, expected %q", claim.Name, claim.Status, status)
		}
		expectedIsProved = expectedIsProved && status != StatusGap && status != StatusViolated
	}
	if report.IsProved != expectedIsProved || (report.GetFailure() == nil) != expectedIsProved || t.Failed() {
		t.Fatalf("expected a proof: %t\n%s", expectedIsProved, report.FormatText())
	}
}
