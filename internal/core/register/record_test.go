package register

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

func makeBallot(time Timestamp) Ballot { return Ballot{Time: time, Proposer: 1} }

// makeProposal returns the one proposal of the ballot at time.
func makeProposal(time Timestamp) *Proposal {
	return &Proposal{Ballot: makeBallot(time), State: State{Value: Value{Version: uint64(time)}}}
}

func TestAcceptorRules(t *testing.T) {
	committed := Record{Committed: *makeProposal(5)}
	accepted := Record{Accepted: makeProposal(5)}
	promised := Record{Promises: []Ballot{makeBallot(5)}}
	testCases := []struct {
		name                            string
		record                          Record
		time                            Timestamp
		expectedPromise, expectedAccept bool
	}{
		{"empty record", Record{}, 1, true, true},
		{"below a promise", promised, 4, false, false},
		{"at a promise", promised, 5, true, true},
		{"above a promise", promised, 6, true, true},
		{"below a pinned promise", Record{PinnedPromise: makeBallot(5)}, 4, false, false},
		{"below the accepted ballot", accepted, 4, false, false},
		{"at the accepted ballot", accepted, 5, false, true},
		{"below the committed ballot", committed, 4, false, false},
		{"at the committed ballot", committed, 5, false, true},
		{"own vote below a promise", Record{Accepted: makeProposal(4), Promises: promised.Promises}, 4, false, true},
		{"inherited proposal below a promise", Record{Accepted: makeProposal(4), IsInherited: true, Promises: promised.Promises}, 4, false, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			preparing, accepting := testCase.record, testCase.record
			if actual := preparing.Prepare(makeBallot(testCase.time)); actual != testCase.expectedPromise {
				t.Errorf("Prepare(%d) = %t, expected %t", testCase.time, actual, testCase.expectedPromise)
			}
			if actual := accepting.Accept(makeProposal(testCase.time)); actual != testCase.expectedAccept {
				t.Errorf("Accept(%d) = %t, expected %t", testCase.time, actual, testCase.expectedAccept)
			}
		})
	}
}

func TestWithdrawKeepsOtherPromises(t *testing.T) {
	var record Record
	record.Prepare(makeBallot(3))
	record.Prepare(makeBallot(5))
	if record.Withdraw(makeBallot(5)); record.GetFloor() != makeBallot(3) {
		t.Errorf("floor after withdrawing ballot 5 is %v, expected ballot 3", record.GetFloor())
	}
	if record.Withdraw(makeBallot(3)); !record.IsSettled() {
		t.Errorf("record %+v is unsettled after every promise was withdrawn", record)
	}
}

func TestOverflowedPromiseStaysInForce(t *testing.T) {
	var record Record
	for time := range Timestamp(maxPromiseCount + 1) {
		record.Prepare(makeBallot(10 + time))
	}
	for time := range Timestamp(maxPromiseCount) {
		record.Withdraw(makeBallot(11 + time))
	}
	if record.Accept(makeProposal(9)) {
		t.Error("ballot 9 was accepted although the promise for ballot 10 was never withdrawn")
	}
}

// drawRecord applies random steps to a record, and checks each against a model that
// keeps every promise that is not withdrawn.
func drawRecord(t *rapid.T) Record {
	var record Record
	promises := map[Timestamp]bool{}
	for range rapid.IntRange(0, 30).Draw(t, "step count") {
		time, shared := Timestamp(rapid.IntRange(1, 40).Draw(t, "time")), record
		encoding := codec.Encode(&shared)
		switch rapid.IntRange(0, 7).Draw(t, "step") {
		case 0:
			record.Accept(makeProposal(time))
			for promise := range promises {
				if record.Accepted != shared.Accepted && promise > time {
					t.Fatalf("accepted ballot %d after promising %d", time, promise)
				}
			}
		case 1:
			record.Learn(makeProposal(time))
		case 2:
			record.Withdraw(makeBallot(time))
			delete(promises, time)
		default:
			if record.Prepare(makeBallot(time)) {
				promises[time] = true
			}
		}
		if shared.GetLatest().Ballot.IsAbove(record.GetLatest().Ballot) || shared.Committed.Ballot.IsAbove(record.Committed.Ballot) {
			t.Fatalf("record regressed from %+v to %+v", shared, record)
		}
		if !reflect.DeepEqual(encoding, codec.Encode(&shared)) {
			t.Fatal("a step modified a copy of the record")
		}
	}
	return record
}

func TestMergeCoversBothRecords(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		own, donor := drawRecord(t), drawRecord(t)
		merged := own
		merged.Merge(&donor)
		if merged.GetFloor() != getMaxBallot(own.GetFloor(), donor.GetFloor()) ||
			merged.GetLatest().Ballot != getMaxBallot(own.GetLatest().Ballot, donor.GetLatest().Ballot) ||
			merged.Committed.Ballot != getMaxBallot(own.Committed.Ballot, donor.Committed.Ballot) {
			t.Fatalf("merge of %+v and %+v is %+v", own, donor, merged)
		}
		if merged.Accepted != nil && merged.IsInherited != (merged.Accepted != own.Accepted) {
			t.Fatalf("IsInherited is %t in the merge of %+v and %+v", merged.IsInherited, own, donor)
		}
	})
}

// The encoding is that of release 9494dd22 for a record with every mark.
func TestMarksOfEarlierFormatsAreSkipped(t *testing.T) {
	encoding, err := hex.DecodeString(
		"0161000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000001" +
			"0501050000000000000000000000000000000000000000000000000000000000000000000000000000000000000000790000" +
			"0001020104010400000000000000000000000000000000000000000000000000000000000000000000000000000000000000" +
			"0000010303000102000101060106000000000000000000000000000000000000000000000000000000000000000000000000" +
			"000000000000000000")
	require.NoError(t, err)
	var record Record
	require.NoError(t, codec.Decode(encoding, &record))
	require.Equal(t, Record{Path: "a", Accepted: makeProposal(5), IsInherited: true, Unconfirmed: makeProposal(6)}, record)
}
