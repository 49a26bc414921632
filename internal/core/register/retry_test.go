package register

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

func TestFencedRetryIsIndeterminateOnlyIfItMayHaveApplied(t *testing.T) {
	const second Timestamp = 1_000_000
	newPut := func(id byte, birth Timestamp) *Command {
		return &Command{Kind: CommandPut, WriteID: sharing.WriteID{id}, Birth: birth}
	}
	command := newPut(1, second)
	var failed ProposerResult
	failed.Outcomes = []Outcome{failed.Proposal.State.Apply(command)}
	evicted := failed.Proposal.State
	evicted.Apply(newPut(2, second))
	// In passed, the command never applied, and only decisions of earlier versions are evicted.
	var passed State
	passed.Apply(newPut(2, second))
	passed.Apply(newPut(3, second))
	late := ProposerResult{Outcomes: []Outcome{new(passed).Apply(command)}}
	for id := range byte(4) {
		evicted.Apply(newPut(10+id, 10*second))
		passed.Apply(newPut(10+id, 10*second))
	}
	fenced := State{Fence: second}
	rejected := ProposerResult{Outcomes: []Outcome{fenced.Apply(command)}}

	for _, testCase := range []struct {
		name         string
		failedBallot *ProposerResult
		chosen       State
		expected     Status
	}{
		{"applied and evicted", &failed, evicted, StatusIndeterminate},
		{"no accept was sent", new(ProposerResult), evicted, StatusFenced},
		{"fenced in the failed ballot too", &rejected, evicted, StatusFenced},
		{"only earlier decisions are evicted", &late, passed, StatusFenced},
		{"version did not advance", &failed, fenced, StatusFenced},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var ballots failedBallots
			ballots.addResult(testCase.failedBallot, 0)
			result := ProposerResult{IsChosen: true, Proposal: Proposal{State: testCase.chosen}}
			result.Outcomes = []Outcome{result.Proposal.State.Apply(command)}
			if status := ballots.resolveReply(result.GetReply(0, CommandPut)).Status; status != testCase.expected {
				t.Errorf("status is %d, expected %d", status, testCase.expected)
			}
		})
	}
}

func TestWrongClocksOfClientsDoNotShortenTheRetention(t *testing.T) {
	const now, skew Timestamp = 100_000_000, 10_000_000
	var state State
	applyPut := func(number uint64, birth, voterTime Timestamp) {
		command := makePut(number, birth)
		command.voterTime = voterTime
		require.Equal(t, StatusApplied, state.Apply(&command).Status)
	}
	for number, birth := range []Timestamp{now - skew, now - skew, now, now, now + skew, now + skew} {
		applyPut(uint64(number)+1, birth, now)
	}
	applyPut(7, now+skew, now+decisionRetention)
	require.Len(t, state.Decisions, 7)
	applyPut(8, now+skew, now+decisionRetention+1)
	require.Len(t, state.Decisions, 5)
	require.Equal(t, now, state.Fence)
}

func TestFastClocksOfVotersMoveADecisionOnlyWithinABound(t *testing.T) {
	const birth = 10 * maxClockCorrection
	for voterTime, expected := range map[Timestamp]Timestamp{
		0: birth, 1: 1, 2 * birth: birth + maxClockCorrection,
	} {
		require.Equal(t, expected, (&Command{Birth: birth, voterTime: voterTime}).getDecisionTime())
	}
}

func TestFastClientEvictsNoRecentDecision(t *testing.T) {
	const now = 10 * maxClockCorrection
	var state State
	for number, birth := range append(slices.Repeat([]Timestamp{now}, 10), 2*now) {
		command := makePut(uint64(number)+1, birth)
		command.voterTime = now
		require.Equal(t, StatusApplied, state.Apply(&command).Status)
	}
	require.Len(t, state.Decisions, 11)
	require.Zero(t, state.Fence)
}
