package repair

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// plaintextKeys encrypts neither messages nor pieces.
type plaintextKeys struct{ EpochKeys }

func (plaintextKeys) AppendSealedRepair(output, _, plaintext []byte) []byte {
	return append(output, plaintext...)
}
func (plaintextKeys) OpenRepairInPlace(_, ciphertext []byte) ([]byte, error) { return ciphertext, nil }
func (plaintextKeys) SealPiece(_, plaintext []byte) ([]byte, error)          { return plaintext, nil }
func (plaintextKeys) OpenPiece(_, ciphertext []byte) ([]byte, error)         { return ciphertext, nil }

// surveyGroup is group 0 with whole stripes. Its agents call each other directly.
type surveyGroup struct {
	view   *View
	agents [placement.GroupSize]*Agent
	names  []sharing.WriteName
}

func newSurveyGroup(t *testing.T) *surveyGroup {
	return newGroupWithSecrets(t, slices.Repeat([][]byte{[]byte("secret")}, 20))
}

func newGroupWithSecrets(t *testing.T, secrets [][]byte) *surveyGroup {
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4), []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	require.NoError(t, err)
	g, liveMap := &surveyGroup{view: &View{Epoch: placement.Epoch{Number: 1}, Members: placement.AllMembers, Keys: plaintextKeys{}}}, placement.NewLiveMap(clusterMap)
	for member := range placement.AllMembers.All() {
		storage, err := store.Open(store.Options{Directory: t.TempDir(), FS: storetest.NewFS()})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, storage.Close()) })
		self := placement.NodeID{Member: member}
		records, err := replica.Open(replica.Options{
			Map: liveMap, Self: self, Storage: storage, Pieces: plaintextKeys{}, GetTime: func() time.Duration { return 0 },
			OnCommit: func(placement.KeyID, replica.Stripe, bool) {},
		})
		require.NoError(t, err)
		records.MarkReady()
		g.agents[member] = NewAgent(Options{
			Map: liveMap, Self: self, Replica: records, Random: seedtest.GetStream(t), GetView: func() *View { return g.view },
			IsReachable: func(placement.NodeID) bool { return true }, GetUnixSeconds: func() uint64 { return uint64(time.Now().Unix()) },
			RunAll: func(count int, task func(int)) {
				for index := range count {
					task(index)
				}
			},
			Call: func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
				envelope, isEnvelope := request.(*Envelope)
				if !isEnvelope {
					return errNotReady
				}
				answer, err := g.agents[node.Member].HandleEnvelope(ctx, member, 0, envelope)
				if err != nil {
					return err
				}
				return codec.Decode(codec.Encode(answer), reply)
			},
		})
	}
	for index, secret := range secrets {
		path, writeID := fmt.Sprint("path-", index), sharing.WriteID{1, byte(index), byte(index >> 8)}
		g.names = append(g.names, g.commitPut(t, path, writeID, secret))
	}
	return g
}

// commitPut adds a version of path, and retains the two before it.
func (g *surveyGroup) commitPut(t *testing.T, path string, writeID sharing.WriteID, secret []byte) sharing.WriteName {
	clusterMap := g.agents[0].Map.Get()
	layout := clusterMap.GetLayout(clusterMap.HashPath(path))
	stripe, _ := layout.FindStripe(0)
	split, err := sharing.SplitSecret(seedtest.GetStream(t), path, writeID, secret)
	require.NoError(t, err)
	record, err := g.agents[0].Replica.GetRecord(layout.Key)
	require.NoError(t, err)
	proposal := record.Committed
	proposal.Ballot.Time++
	birth := proposal.Ballot.Time
	require.Equal(t, register.StatusApplied, proposal.State.Apply(&register.Command{
		Kind: register.CommandPut, WriteID: writeID, Birth: birth, IssuedAt: birth,
		Locations: register.GetHomeLocations(layout.Primaries), Policy: register.Policy{MaxVersions: 3},
	}).Status)
	for position, member := range layout.Positions[stripe] {
		records := g.agents[member].Replica
		require.NoError(t, records.MergeRecord(&register.Record{Path: path, Committed: proposal}))
		if slot := sharing.Slot(position); position < placement.SlotsPerStripe {
			header := register.ItemHeader{Key: layout.Key, WriteID: writeID, Birth: birth, Stripe: uint8(stripe), Slot: slot}
			item := &register.Item{ItemHeader: header, Digests: split.Digests[stripe], Data: split.Items[stripe][slot]}
			require.NoError(t, records.AddRebuiltItem(item))
		}
	}
	return sharing.WriteName{Key: layout.Key, WriteID: writeID}
}

// planAll returns the number of keys that the owners inspect after a survey, and their tasks.
func (g *surveyGroup) planAll(ctx context.Context) (keyCount int, tasks []*stripeTask) {
	for member := range g.view.Members.All() {
		agent := g.agents[member]
		survey, _ := agent.TakeSurvey(ctx, g.view)
		for _, name := range g.names {
			if keys := agent.ListKeysToInspect(g.view, survey, replica.Bucket(binary.BigEndian.Uint16(name.Key[:]))); slices.Contains(keys, name.Key) {
				_, planned := session{Agent: agent, view: g.view, survey: survey}.planStripes(ctx, listLatestStripes(keys))
				keyCount, tasks = keyCount+1, append(tasks, planned...)
			}
		}
	}
	return keyCount, tasks
}

func TestSurveyLimitsAScanToTheKeysWithWork(t *testing.T) {
	g := newSurveyGroup(t)
	keyCount, _ := g.planAll(t.Context())
	require.Zero(t, keyCount, "keys to inspect in a whole group")

	g.view.Members = placement.AllMembers.Remove(0)
	lostCount := g.agents[0].Replica.Storage.(*store.Store).Count(replica.TableItems)
	keyCount, tasks := g.planAll(t.Context())
	require.Equal(t, lostCount, keyCount, "keys to inspect without member 0")
	require.Len(t, tasks, lostCount)
	for _, task := range tasks {
		require.Equal(t, 1, task.status.Asked.Count(), "members in the inventory")
		require.Len(t, task.plan.Orders, 1)
	}

	g.view.Members = placement.AllMembers
	lost, bound := g.names[0], g.names[1]
	home := placement.GetPositions(lost.Key, 0)[2]
	require.NoError(t, g.agents[home].Replica.RemoveItem(lost.Key, lost.WriteID))
	_, err := g.agents[placement.GetPositions(bound.Key, 0)[3]].Replica.MergeBindings(bound, replica.Bindings{{Incarnation: 1, Slots: 1}}, replica.SpareIncarnations{})
	require.NoError(t, err)
	keyCount, tasks = g.planAll(t.Context())
	require.Equal(t, 2, keyCount, "keys to inspect with one lost item and one unshared binding")
	require.Len(t, tasks, 2)
	for _, task := range tasks {
		if task.status.Key == lost.Key {
			require.Equal(t, Holder{Member: home, Slot: 2}, task.plan.Orders[0].Target)
		} else {
			require.True(t, task.plan.NeedsBind)
		}
	}
}

func TestDefaultDelayOutlastsTheRestartOfOneFullNode(t *testing.T) {
	const fullRecordCount = 2_700_000
	nineMembers := placement.AllMembers.Remove(0)
	require.Equal(t, DefaultDelay, GetDefaultDelay(nineMembers, 100_000))
	require.Greater(t, GetDefaultDelay(nineMembers, fullRecordCount), 10*time.Second)
	require.Equal(t, DefaultDelay, GetDefaultDelay(nineMembers.Remove(1), fullRecordCount))
}
