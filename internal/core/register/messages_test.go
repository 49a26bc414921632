package register

import (
	"reflect"
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// listSampleMessages returns each wire and disk type with every field set.
func listSampleMessages() []codec.Message {
	ballot, key, writeID := Ballot{Time: 1 << 50, Proposer: 1 << 63}, placement.KeyID{1, 15: 2}, sharing.WriteID{3, 15: 4}
	locations := Locations{{PrimarySpares: SpareSlots{1, 2, 64}}, 3: {PrimaryGroup: 200, OtherSites: 1 << 63, IsHandedOff: true, HandoffGroup: 300, HandoffSpares: SpareSlots{4, 8, 16}}}
	value := Value{Version: 5, WriteID: writeID, CreatedAt: 6, DeletedAt: 7, Locations: locations}
	proposal := Proposal{Ballot: ballot, State: State{Value: value, Fence: 8, Decisions: []Decision{{Tag: 9, Birth: 10, Version: 11, IsConflict: true}}}}
	proposal.Signature = Signature{Signer: SignerID{30}, Value: [64]byte{63: 31}}
	attestation := Attestation{Signature: proposal.Signature, Certificate: []byte{32}}
	voter := Voter{Epoch: placement.Epoch{Number: 12, Nonce: 13}, Generations: Generations{14, 15, 16, 17}}
	prepare := PrepareRequest{Path: "a/b", Ballot: ballot, IsLowPriority: true}
	item := Item{ItemHeader: ItemHeader{Key: key, WriteID: writeID, Birth: 18, Stripe: 3, Slot: 6}, Digests: sharing.StripeDigests{{19}, 6: {20}}, Data: []byte{21}}
	command := Command{Kind: CommandMove, WriteID: writeID, Birth: 22, IssuedAt: 23, HasCondition: true, ExpectedVersion: 24, Locations: locations, Stripe: 3, Target: locations[3]}
	return []codec.Message{
		&prepare, &item,
		&StoreRequest{PrepareRequest: prepare, Item: item},
		&AcceptRequest{Path: "a/b", Proposal: proposal, Certificate: []byte{33}},
		&Vote{Voter: voter, Role: Role{RangeVersion: 27, IsJoining: true}, IsReady: true, IsGranted: true, Floor: ballot, Latest: &proposal, Certificate: []byte{34}, Progress: Progress{35, 36, 37}},
		&Vote{Latest: &proposal, Committed: &proposal, RevokesWrite: true, HeldWrites: 48},
		&State{
			Value: Value{Version: 3, IsLost: true}, Decisions: []Decision{{Tag: 44, IsUnverified: true}},
			History: History{Predecessors: Predecessors{
				IsRecorded: true, FirstUnfinishedVersion: 2, IsUnverified: true, CheckedAt: 47,
				FirstUnprovenVersion: 1, IsCommitLost: true, FinishedSources: []RefreshSource{{Version: 49}},
				Evicted: []RetainedVersion{{Value: value}},
				Sources: []RefreshSource{{Version: 45, WriteID: writeID, RefreshedAt: 46, Locations: locations}},
			}},
		},
		&Vote{IsGranted: true, IsAbstention: true},
		&ReadReply{Role: Role{IsAbstaining: true}},
		&Record{Path: "a/b", Unconfirmed: &proposal},
		&CommitNotice{Path: "a/b", Ballot: ballot, Proposal: &proposal},
		&WithdrawNotice{Path: "a/b", Ballot: ballot},
		&SubmitRequest{Path: "a/b", Command: command, Nonce: ballot, Floor: 38, Attestation: attestation},
		&SubmitReply{Outcome: Outcome{Status: StatusFenced, Version: 25}, Ballot: ballot, Value: value, Fence: 26, HasNoDelegate: true, Proposal: &proposal, Attestation: attestation},
		&ReadRequest{Key: key, WriteID: writeID, Degraded: &DegradedOrder{sharing.ReadSpec{ID: [16]byte{40}, Target: 3, Combiner: 6, Helpers: 0b1000011}, sharing.PadSeed{41}}, NeedsState: true},
		&ReadReply{Role: Role{RangeVersion: 27, IsJoining: true},
			Voter: voter, IsReady: true, Floor: ballot, CommittedBallot: Ballot{Time: 27, Proposer: 28}, Committed: value, Accepted: &proposal, Certificate: []byte{39},
			Shares: []Share{{WriteID: writeID, Stripe: 3, Slot: 3, Data: []byte{29}}},
			Sums:   []PaddedShare{{Share{WriteID: writeID, Data: []byte{42}}, []sharing.PadNonce{{43}}}}, LacksItem: true,
		},
		&Record{Path: "a/b", Committed: proposal, Accepted: &proposal, Origin: &proposal, IsInherited: true, Promises: []Ballot{ballot}, PinnedPromise: ballot},
	}
}

func newZeroMessage(sample codec.Message) codec.Message {
	return reflect.New(reflect.TypeOf(sample).Elem()).Interface().(codec.Message)
}

func checkRoundTrip(t *testing.T, message codec.Message) {
	t.Helper()
	decoded := newZeroMessage(message)
	if err := codec.Decode(codec.Encode(message), decoded); err != nil || !reflect.DeepEqual(decoded, message) {
		t.Errorf("round trip of %T %+v gives %+v and error %v", message, message, decoded, err)
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, message := range listSampleMessages() {
		checkRoundTrip(t, message)
		checkRoundTrip(t, newZeroMessage(message))
		encoding := codec.Encode(message)
		for length := range encoding {
			if codec.Decode(encoding[:length], newZeroMessage(message)) == nil {
				t.Errorf("%T decodes from %d of its %d bytes", message, length, len(encoding))
			}
		}
	}
}

func TestIndexesOutOfRangeAreRejected(t *testing.T) {
	for _, message := range []codec.Message{
		&ItemHeader{Stripe: placement.StripeCount}, &ItemHeader{Slot: placement.SlotsPerStripe},
		&Share{Stripe: placement.StripeCount}, &Share{Slot: placement.SharesPerStripe},
		&Command{Kind: commandKindCount}, &Command{Stripe: placement.StripeCount},
		&SubmitReply{Outcome: Outcome{Status: statusCount}}, &ReadRequest{Degraded: &DegradedOrder{ReadSpec: sharing.ReadSpec{Combiner: 1, Helpers: 0b10110}}},
		&SpareSlots{1 << placement.SlotsPerStripe},
	} {
		if codec.Decode(codec.Encode(message), newZeroMessage(message)) == nil {
			t.Errorf("%T %+v decodes, expected an error", message, message)
		}
	}
}

// FuzzDecodeMessage requires that every message that decodes survives a round
// trip, and that its fields are safe to use as indexes.
func FuzzDecodeMessage(f *testing.F) {
	samples := listSampleMessages()
	for index, sample := range samples {
		f.Add(uint8(index), codec.Encode(sample))
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		message := newZeroMessage(samples[int(typeIndex)%len(samples)])
		if codec.Decode(data, message) != nil {
			return
		}
		checkRoundTrip(t, message)
		switch message := message.(type) {
		case *StoreRequest:
			message.Item.MatchesDigest()
		case *SubmitRequest:
			(&State{Value: Value{WriteID: message.Command.WriteID}}).Apply(&message.Command)
		case *Record:
			new(Record).Merge(message)
		}
	})
}
