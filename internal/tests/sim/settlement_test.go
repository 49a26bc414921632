package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

var errNotSettled = errors.New("an indeterminate write took effect after a later check-and-set")

// abandonedCommand is a command whose write returned as indeterminate.
type abandonedCommand struct {
	tag        uint64
	returnedAt time.Duration
	// resultVersion is the version after the command, or 0 until a state that is chosen later shows it.
	resultVersion uint64
}

func (p *pathRecord) addAbandonedCommand(command *register.Command, now time.Duration) {
	p.abandonedCommands = append(p.abandonedCommands, abandonedCommand{tag: binary.BigEndian.Uint64(command.WriteID[:]), returnedAt: now})
}

func (p *pathRecord) recordLateCommands(chosen *register.State) {
	for index := range p.abandonedCommands {
		for _, decision := range chosen.Decisions {
			if command := &p.abandonedCommands[index]; decision.Tag == command.tag && !decision.IsConflict {
				command.resultVersion = decision.Version
			}
		}
	}
}

// checkSettlement requires that no command follows a successful check-and-set that was called after it had returned.
func (c *checker) checkSettlement(path *pathRecord) {
	for _, operation := range path.operations {
		if operation.Kind != history.CheckAndSet || operation.Outcome != history.Succeeded {
			continue
		}
		for _, command := range path.abandonedCommands {
			if command.returnedAt < operation.CalledAt && command.resultVersion >= operation.Version {
				c.reportViolation(errNotSettled, "command %x of %s resulted in version %d after %v", command.tag, path.name, command.resultVersion, operation)
			}
		}
	}
}

// startFaultlessWorld returns a running cluster, its workers, and idle clients whose clocks differ by up to 10 s.
func startFaultlessWorld(t *testing.T, seed uint64) (w *world, workers []*endpoint, clients []*client) {
	const clientCount = 6
	w = newWorld(runOptions{seed: seed})
	t.Cleanup(w.stopTasks)
	w.stopRandomFaults()
	w.deathRate, w.clockRate = 0, 1
	w.startCluster()
	workers = slices.Clone(w.endpoints[len(w.endpoints)-workerCount:])
	for index := range clientCount {
		clients = append(clients, &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines) + index))})
	}
	w.runFor(defaultFaultPeriod)
	return w, workers, clients
}

// runConcurrently makes one request of kind from each client, and returns their outcomes.
func (w *world) runConcurrently(clients []*client, kind history.Kind, timeout time.Duration) (outcomes []history.Outcome) {
	for _, c := range clients {
		c.runRequest(w.paths[0], kind, timeout, func(outcome history.Outcome) { outcomes = append(outcomes, outcome) })
	}
	w.runUntil(2*timeout, func() bool { return len(outcomes) == len(clients) })
	return outcomes
}

func TestCheckAndSetSettlesCommandsAtPausedWorkers(t *testing.T) {
	t.Parallel()
	const pauseTime = 6 * time.Second
	settledCount := 0
	for seed := range uint64(12) {
		w, workers, clients := startFaultlessWorld(t, seed)
		w.runConcurrently(clients[:1], history.Put, defaultTimeout)
		for _, worker := range workers {
			worker.pausedUntil = w.now + pauseTime
		}
		for _, c := range clients[1:] {
			w.clockOffsets[c.host] += time.Minute
		}
		outcomes := w.runConcurrently(clients[1:], []history.Kind{history.Put, history.Destroy}[seed%2], time.Second)
		w.runConcurrently(clients[:1], history.Get, defaultTimeout)
		if w.runConcurrently(clients[:1], history.CheckAndSet, defaultTimeout)[0] == history.Succeeded && slices.Contains(outcomes, history.Indeterminate) {
			settledCount++
		}
		w.runFor(2 * pauseTime)
		w.checker.checkHistory(w.paths[0])
		require.NoError(t, w.checker.violation, "seed %d", seed)
	}
	require.Positive(t, settledCount)
}
