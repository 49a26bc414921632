package enrollment

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func issueCredentials(t *testing.T, authority *identity.Authority, peer identity.Peer) *identity.Credentials {
	credentials, err := authority.Issue(peer)
	require.NoError(t, err)
	return credentials
}

func TestDefaultLimitsBoundEachGroupAndTheSiteForADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = 4
		clusterMap := &placement.Map{
			Sites:  []placement.Site{{Name: "east"}},
			Groups: make([]placement.Group, groupCount),
		}
		rights := identity.NewJoinRights(clusterMap.ListSiteGroups(0), GetDefaultDailyLimit(groupCount))
		authority, err := identity.NewAuthority()
		require.NoError(t, err)
		provisioner := issueCredentials(t, authority, identity.Peer{Role: identity.RoleProvisioner, JoinRights: rights})
		collector, evidence := issueCredentials(
			t,
			authority,
			identity.Peer{Role: identity.RoleCollector},
		), NodeEvidence{}
		// joinUntilRefused alternates between two members, because a repeated join counts like that of another node.
		joinUntilRefused := func(group placement.GroupID) (joinCount int, refusal error) {
			for ; ; joinCount++ {
				node := placement.NodeID{Group: group, Member: placement.MemberIndex(joinCount % 2)}
				if err := evidence.checkLimits(clusterMap, rights, node, time.Now()); err != nil {
					return joinCount, err
				}
				key := provisioner.GetSigningKey()
				order := identity.JoinOrder{
					Node: node, Incarnation: max(evidence[node].Incarnation, 1) + 1,
					TokenKey: identity.TokenKey(key.Public().(ed25519.PublicKey)), ExpiryUnixSeconds: 1 << 40,
				}
				order.SignOrder(provisioner.GetSnapshot())
				request := identity.NewJoinRequest(order, key, order.TokenKey[:])
				certificate, err := collector.GetSnapshot().CertifyJoin(request, evidence[node].Certificate)
				require.NoError(t, err)
				evidence[node] = revocation.Evidence{Incarnation: order.Incarnation, Certificate: certificate}
			}
		}
		requireJoins := func(group placement.GroupID, expectedCount int, expectedScope string) {
			t.Helper()
			joinCount, refusal := joinUntilRefused(group)
			require.Equal(t, expectedCount, joinCount)
			require.ErrorIs(t, refusal, ErrLimited)
			require.ErrorContains(t, refusal, expectedScope)
		}
		requireJoins(0, 4, "group 0")
		time.Sleep(time.Hour)
		requireJoins(1, 4, "group 1")
		requireJoins(2, 2, `site "east"`)
		time.Sleep(identity.JoinLimitPeriod - time.Hour - time.Second)
		requireJoins(3, 0, `site "east"`)
		time.Sleep(time.Second)
		requireJoins(3, 4, `site "east"`)
	})
}

func TestOneMemberChangesNoAbsence(t *testing.T) {
	var state GroupState
	node := placement.NodeID{Member: 0}
	for member := range placement.MinActiveMemberCount {
		state[member+1] = &Absences{IsWitness: true, Members: placement.AllMembers &^ 1}
		state[member+1].AbsentSeconds[0] = 60
	}
	for _, claimedSeconds := range []uint64{0, 1 << 62} {
		state[1].AbsentSeconds[0], state[1].Incarnations[0] = claimedSeconds, 9
		absence, err := state.GetAbsence(node)
		require.NoError(t, err)
		require.Equal(t, time.Minute, absence)
		require.EqualValues(t, 1, state.GetIncarnation(0))
	}
	for _, noWitness := range []*Absences{
		nil, {Members: placement.AllMembers &^ 1}, {IsWitness: true, Members: placement.AllMembers},
	} {
		state[1] = noWitness
		_, err := state.GetAbsence(node)
		require.ErrorIs(t, err, ErrUnavailable)
	}
}

func TestReturnAndReplacementRestartAnAbsence(t *testing.T) {
	var tracker AbsenceTracker
	now := time.Now()
	recordMinute := func(members placement.MemberSet, incarnation placement.Incarnation) uint64 {
		now = now.Add(time.Minute)
		incarnations := [placement.GroupSize]placement.Incarnation{incarnation}
		return tracker.RecordEpoch(members, incarnations, now).AbsentSeconds[0]
	}
	const others = placement.AllMembers &^ 1
	require.Equal(t, []uint64{0, 60, 0, 0, 60, 0, 60}, []uint64{
		recordMinute(others, 0), recordMinute(others, 0), recordMinute(placement.AllMembers, 0),
		recordMinute(others, 0), recordMinute(others, 0), recordMinute(others, 2), recordMinute(others, 2),
	})
}

func TestCertificatesOfOneDayAreRenewedOverMonths(t *testing.T) {
	const day, nodeCount = 24 * time.Hour, 600
	now, renewalCounts := time.Now(), map[int]int{}
	for index := range nodeCount {
		certificate := &x509.Certificate{
			NotBefore: now.Add(-day), NotAfter: now.Add(identity.DefaultLifetime), Signature: fmt.Append(nil, index),
		}
		renewalCounts[int(GetRenewalTime(certificate).Sub(now)/day)]++
	}
	days := slices.Sorted(maps.Keys(renewalCounts))
	require.GreaterOrEqual(t, days[0], 146)
	require.LessOrEqual(t, days[len(days)-1], 237)
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(renewalCounts))), nodeCount/30)
}

func TestDamagedTokenIsRefusedAndNeverPrinted(t *testing.T) {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	snapshot := issueCredentials(t, authority, identity.Peer{Role: identity.RoleOperator}).GetSnapshot()
	token := &Token{
		CollectorAddresses: []string{"collector:1"},
		Authorities:        snapshot.AuthorityCertificates,
		seed:               [32]byte{1},
	}
	text := token.EncodeToken()
	parsed, err := ParseToken(text + "\n")
	require.NoError(t, err)
	require.Equal(t, text, parsed.EncodeToken())
	require.Equal(t, "[redacted] [redacted]", fmt.Sprintf("%v %+v", token, *token))
	for length := range len(text) {
		_, err := ParseToken(text[:length])
		require.ErrorContains(t, err, "the join token is malformed")
	}
}
