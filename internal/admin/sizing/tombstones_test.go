package sizing

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// computeTombstoneSize returns the disk bytes on each voter of a path that was destroyed after putCount
// puts, which were interval apart.
func computeTombstoneSize(t *testing.T, putCount int, interval time.Duration, versionLimit uint8) int {
	const storeOverhead, pathSize = 78, 45
	var state register.State
	now := register.Timestamp(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro())
	for index := range putCount + 1 {
		now += register.Timestamp(interval.Microseconds())
		command := register.Command{
			Kind: register.CommandPut, Birth: now, IssuedAt: now, Policy: register.Policy{MaxVersions: versionLimit},
			Locations: register.GetHomeLocations([placement.StripeCount]placement.GroupID{0, 1, 2, 3}),
		}
		if binary.BigEndian.PutUint64(command.WriteID[:], ^uint64(index)); index == putCount {
			command.Kind, command.Deletion = register.CommandDelete, register.DeletionDestroyed
		}
		require.Equal(t, register.StatusApplied, state.Apply(&command).Status)
	}
	require.False(t, state.HasWrites())
	proposal := register.Proposal{Ballot: register.Ballot{Time: now, Proposer: 1 << 63}, State: state}
	proposal.Signature.Signer, proposal.Signature.Value[0] = register.SignerID{1}, 1
	return storeOverhead + len(codec.Encode(&register.Record{Path: strings.Repeat("p", pathSize), Committed: proposal}))
}

// The limits are the figures of docs/sizing.md.
func TestTombstoneSizeDoesNotGrowWithTheNumberOfPuts(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		putCount     int
		interval     time.Duration
		versionLimit uint8
		maxSize      int
	}{
		{"one put", 1, time.Hour, register.DefaultVersionCount, 370},
		{"one version", 10_000, time.Hour, 1, 440},
		{"default versions", 10_000, time.Hour, register.DefaultVersionCount, 610},
		{"most versions", 10_000, time.Hour, register.MaxVersionCount, 1200},
		{"destroyed during a flood of puts", 10_000, time.Millisecond, register.MaxVersionCount, 50_000},
	} {
		size := computeTombstoneSize(t, testCase.putCount, testCase.interval, testCase.versionLimit)
		t.Logf("%s: %d B", testCase.name, size)
		require.LessOrEqual(t, size, testCase.maxSize, testCase.name)
	}
}
