package register_test

import (
	"testing"

	"sharevault/internal/register"
	"sharevault/internal/sharing"
)

func TestFencedRetryIsIndeterminateOnlyIfItMayHaveApplied(t *testing.T) {
	const second register.Timestamp = 1_000_000
	newPut := func(id byte, birth register.Timestamp) *register.Command {
		return &register.Command{Kind: register.CommandPut, WriteID: sharing.WriteID{id}, Birth: birth}
	}
	command := newPut(1, second)
	var failed register.ProposerResult
	failed.Outcomes = []register.Outcome{failed.Proposal.State.Apply(command)}
	evicted := failed.Proposal.State
	for id := range byte(4) {
		evicted.Apply(newPut(10+id, 10*second))
	}
	fenced := register.State{Fence: second}
	rejected := register.ProposerResult{Outcomes: []register.Outcome{fenced.Apply(command)}}

	for _, testCase := range []struct {
		name         string
		failedBallot *register.ProposerResult
		chosen       register.State
		expected     register.Status
	}{
		{"applied and evicted", &failed, evicted, register.StatusIndeterminate},
		{"no accept was sent", new(register.ProposerResult), evicted, register.StatusFenced},
		{"fenced in the failed ballot too", &rejected, evicted, register.StatusFenced},
		{"version did not advance", &failed, fenced, register.StatusFenced},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var ballots register.FailedBallots
			ballots.AddResult(testCase.failedBallot, 0)
			result := register.ProposerResult{IsChosen: true, Proposal: register.Proposal{State: testCase.chosen}}
			result.Outcomes = []register.Outcome{result.Proposal.State.Apply(command)}
			if status := ballots.ResolveReply(result.GetReply(0)).Status; status != testCase.expected {
				t.Errorf("status is %d, expected %d", status, testCase.expected)
			}
		})
	}
}
