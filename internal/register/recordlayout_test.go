package register

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// encodeInFormat2 returns the layout that record formats 1 and 2 use for every record.
func encodeInFormat2(record *Record) []byte {
	return codec.Encode(codeFunc(func(c *codec.Codec) {
		c.String(&record.Path)
		record.codeAllFields(c)
	}))
}

func TestAllLayoutsDecodeToTheSameRecord(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		timestamps := rapid.OneOf(rapid.Uint64(), rapid.Uint64Range(1<<50, 1<<50+1<<20))
		record := Record{Path: rapid.String().Draw(t, "path")}
		state := &record.Committed.State
		for range rapid.IntRange(0, 3).Draw(t, "command count") {
			command := makePut(rapid.Uint64().Draw(t, "write"), Timestamp(timestamps.Draw(t, "birth")))
			kinds := []CommandKind{CommandPut, CommandDelete, CommandRefresh, CommandFence}
			command.Kind = rapid.SampledFrom(kinds).Draw(t, "kind")
			command.IssuedAt, command.PreviousWriteID = Timestamp(timestamps.Draw(t, "issue time")), state.WriteID
			command.HasCondition = rapid.Bool().Draw(t, "has condition")
			command.Locations[1].PrimaryGroup = placement.GroupID(rapid.Byte().Draw(t, "group"))
			command.Locations[2].PrimarySpares[1] = sharing.SlotSet(rapid.IntRange(0, 1).Draw(t, "spare slots"))
			state.Apply(&command)
		}
		record.Committed.Ballot.Time = Timestamp(timestamps.Draw(t, "ballot"))
		record.Committed.Ballot.Proposer = rapid.Uint64().Draw(t, "proposer")
		record.Committed.Signature.Value[63] = rapid.ByteRange(0, 1).Draw(t, "signature")
		if rapid.Bool().Draw(t, "is unsettled") {
			record.Accepted, record.IsInherited = new(record.Committed), rapid.Bool().Draw(t, "is inherited")
			record.Accepted.State.Locations[0].OtherSites, record.Accepted.Signature.Signer = 1, SignerID{1}
			record.Promises, record.PinnedPromise = []Ballot{makeBallot(5)}, makeBallot(4)
		}
		current, complete := codec.Encode(&record), encodeInFormat2(&record)
		require.LessOrEqual(t, len(current), len(complete))
		for _, encoding := range [][]byte{current, complete} {
			var decoded Record
			require.NoError(t, codec.Decode(encoding, &decoded))
			require.Equal(t, record, decoded)
			var brief BriefRecord
			require.NoError(t, codec.Decode(encoding, &brief))
			require.Equal(t, record.Committed.Ballot, brief.Committed.Ballot)
			require.Equal(t, state.Value, brief.Committed.State.Value)
		}
	})
}

// A node of the reference cluster stores 2.67 million records, each overwritten every few hours.
func TestOverwrittenRecordHasBoundedSize(t *testing.T) {
	const maxSizeWithoutPath = 128
	var record Record
	now := Timestamp(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro())
	for number := range uint64(10) {
		now += Timestamp((3 * time.Hour).Microseconds())
		command := makePut(^number, now+1)
		command.IssuedAt = now
		command.Locations = GetHomeLocations([placement.StripeCount]placement.GroupID{3, 17, 40, 59})
		record.Committed.State.Apply(&command)
		record.Committed.Ballot = Ballot{Time: now + 500, Proposer: ^number}
		record.Committed.Signature.Signer = SignerID{1}
		require.LessOrEqual(t, len(codec.Encode(&record)), maxSizeWithoutPath, "version %d", number+1)
	}
}
