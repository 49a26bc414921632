package register_test

import (
	"testing"

	"sharevault/internal/register"
	"sharevault/internal/sharing"
)

func TestFencedRetryOfAnAppliedCommandIsIndeterminate(t *testing.T) {
	const second register.Timestamp = 1_000_000
	newPut := func(id byte, birth register.Timestamp) *register.Command {
		return &register.Command{Kind: register.CommandPut, WriteID: sharing.WriteID{id}, Birth: birth}
	}
	var result register.ProposerResult
	state, applied := &result.Proposal.State, newPut(1, second)
	state.Apply(applied)
	for id := range byte(4) {
		state.Apply(newPut(10+id, 10*second))
	}
	result.Outcomes = []register.Outcome{state.Apply(applied), state.Apply(newPut(2, second))}
	for index, expected := range []register.Status{register.StatusIndeterminate, register.StatusFenced} {
		if status := result.GetRetryReply(index, index == 0).Status; status != expected {
			t.Errorf("command %d has status %d, expected %d", index, status, expected)
		}
	}
}
