package register

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

func TestClockOfOneSiteShortensNoRetention(t *testing.T) {
	const now, slow, fast, retention Timestamp = 1000, 1, 5000, 100
	// The sizes are those of the groups with a right clock together, and of the other one. The first four are pairs.
	for _, sizes := range [][2]int{{7, 7}, {7, 10}, {10, 7}, {10, 10}, {14, 10}, {30, 10}} {
		for _, siteTime := range []Timestamp{slow, fast} {
			clocks := voterClocks(slices.Concat(slices.Repeat([]Timestamp{now}, sizes[0]), slices.Repeat([]Timestamp{siteTime}, sizes[1])))
			slices.Sort(clocks)
			for _, issuedAt := range []Timestamp{now, siteTime} {
				state := State{Value: Value{Version: 1}}
				put := Command{Kind: CommandPut, WriteID: makeWriteID(1), Policy: Policy{MaxVersions: 2, Retention: retention}}
				deletion := Command{Kind: CommandDelete, WriteID: makeWriteID(2), Deletion: DeletionSoft, Retention: retention}
				for _, command := range []Command{put, deletion} {
					command.Birth, command.IssuedAt = issuedAt, issuedAt
					clocks.setCommandTimes(&command)
					require.Equal(t, StatusApplied, state.Apply(&command).Status)
				}
				isPair, expectedExpiry := sizes[0] < minClockCount, now+retention
				if isPair && siteTime == fast {
					expectedExpiry = fast + retention
				}
				require.Equal(t, expectedExpiry, state.Retained[0].ExpiresAt, "%v at %d", sizes, siteTime)
				require.Equal(t, expectedExpiry, state.RetainedUntil, "%v at %d", sizes, siteTime)
				if !isPair || issuedAt == now {
					require.Equal(t, [...]Timestamp{now, now, now},
						[...]Timestamp{state.PutAt, state.DeletedAt, state.Retained[0].ReplacedAt}, "%v at %d", sizes, siteTime)
				}
			}
		}
	}
}

func TestVersionRecordsTheDisagreementOfAPair(t *testing.T) {
	const now = 1000 * testSecond
	for name, testCase := range map[string]struct {
		rightClockCount     int
		siteTime, timeError Timestamp
	}{
		"slow site":    {10, now - 30*testSecond, 30 * testSecond},
		"fast site":    {7, now + 30*testSecond, 30 * testSecond},
		"right clocks": {10, now + maxPairDisagreement, 0},
		"three groups": {14, now - 30*testSecond, 0},
	} {
		clocks := voterClocks(slices.Concat(
			slices.Repeat([]Timestamp{now}, testCase.rightClockCount), slices.Repeat([]Timestamp{testCase.siteTime}, 10)))
		slices.Sort(clocks)
		for _, command := range []Command{{Kind: CommandPut}, {Kind: CommandDelete, Deletion: DeletionSoft}} {
			command.WriteID, command.Birth, command.IssuedAt = makeWriteID(1), testCase.siteTime, testCase.siteTime
			clocks.setCommandTimes(&command)
			state := State{Value: Value{Version: 1}}
			require.Equal(t, StatusApplied, state.Apply(&command).Status, name)
			var decoded Value
			require.NoError(t, codec.Decode(codec.Encode(&state.Value), &decoded), name)
			require.Equal(t, testCase.timeError, decoded.TimeError, name)
		}
	}
}

// A rollback takes version 1 for the latest until its ReplacedAt, even once version 2 is evicted.
func TestTimeOfAReplacementExcludesTheTimeError(t *testing.T) {
	state := State{Value: Value{Version: 1, PutAt: testSecond}}
	for index, timeError := range []Timestamp{30 * testSecond, 0, 0} {
		put := makePut(uint64(index+1), 1000*testSecond)
		put.voterTime, put.timeError, put.Policy.MaxVersions = Timestamp(1000+index)*testSecond, timeError, 2
		require.Equal(t, StatusApplied, state.Apply(&put).Status)
	}
	require.Nil(t, state.FindVersion(2))
	require.Equal(t, 1002*testSecond, state.Retained[0].ReplacedAt)
	require.EqualValues(t, 1, state.Retained[1].Version)
	require.Equal(t, 970*testSecond, state.Retained[1].ReplacedAt)
}

func TestIntervalOfAbsenceExcludesTheTimeError(t *testing.T) {
	var history PutHistory
	history.recordPut(&Value{Version: 1, PutAt: 100, TimeError: 30}, &Value{Version: 2, PutAt: 200}, Policy{})
	require.Equal(t, PutHistory{AbsentUntil: 70}, history)
	purged := Value{Version: 2, DeletedAt: 300, Deletion: DeletionPurged, TimeError: 30}
	history.recordPut(&purged, &Value{Version: 3, PutAt: 400, TimeError: 20}, Policy{})
	require.Equal(t, PutHistory{AbsentSince: 330, AbsentUntil: 380}, history)
}
