package sim

import (
	"context"
	"time"

	vault "github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

const defaultTimeout = vault.DefaultTimeout

// client runs one operation at a time.
type client struct {
	*endpoint
	// deathCountdown, if positive, counts the messages until the client dies.
	deathCountdown int
}

// startClient starts a process on host that issues operations until the faults end.
func (w *world) startClient(host hostIndex) {
	c := &client{endpoint: w.newClientEndpoint(host)}
	w.clients = append(w.clients, c.endpoint)
	c.beforeSend = func() {
		if c.deathCountdown--; c.deathCountdown == 0 {
			w.logEvent("client %d dies", host)
			w.counters[counterClientDeaths]++
			c.isDead = true
			w.startClient(host)
		}
	}
	c.scheduleOperation()
}

func (c *client) scheduleOperation() {
	w := c.world
	c.scheduleEvent(w.drawDuration(w.thinkTime), func() {
		if w.now >= w.faultPeriod || w.operationCount >= maxOperationCount*int(w.faultPeriod/defaultFaultPeriod) {
			return
		}
		w.operationCount++
		timeout := defaultTimeout
		if w.drawEvent(w.shortTimeoutRate) {
			timeout = w.drawLogDuration(time.Millisecond, time.Second)
		}
		if c.deathCountdown = 0; w.drawEvent(w.deathRate) {
			// An uncontended put sends 28 stores, 28 accepts and 40 commits.
			c.deathCountdown = 1 + w.random.IntN(100)
		}
		path := w.paths[min(w.random.IntN(len(w.paths)), w.random.IntN(len(w.paths)))]
		kind := w.drawWriteKind()
		if w.drawEvent(w.readRate) {
			kind = history.Get
		}
		c.runVersionRequest(path, kind, w.drawTargetVersion(path, kind), timeout, func(history.Outcome) { c.scheduleOperation() })
	})
}

// runRequest performs one operation and records it in the history of path. The
// record is indeterminate or refused until the operation returns.
func (c *client) runRequest(path *pathRecord, kind history.Kind, timeout time.Duration, onDone func(history.Outcome)) {
	c.runVersionRequest(path, kind, 0, timeout, onDone)
}

// runVersionRequest is runRequest for targetVersion, unless that is 0.
func (c *client) runVersionRequest(
	path *pathRecord, kind history.Kind, targetVersion uint64, timeout time.Duration, onDone func(history.Outcome),
) {
	w := c.world
	operation := &history.Operation{
		Kind: kind, TargetVersion: targetVersion, Outcome: history.Indeterminate, CalledAt: w.now, ReturnedAt: w.now,
	}
	path.operations = append(path.operations, operation)
	w.logEvent("client %d calls %s %s", c.host, kind, path.name)
	finish := func(outcome history.Outcome, version uint64) {
		operation.Outcome, operation.Version, operation.ReturnedAt = outcome, version, w.now
		if version > path.knownVersion {
			path.knownVersion = version
			w.checker.checkQuorums(path)
		}
		w.counters[counter(outcome)]++
		w.logEvent("client %d returns %s %v", c.host, path.name, operation)
		onDone(outcome)
	}
	if kind == history.Get {
		operation.Outcome = history.Refused
		read := c.readPath
		if targetVersion != 0 {
			read = c.readVersion
		}
		c.startTask(func() { finish(read(path, operation, timeout)) })
		return
	}
	command := register.Command{Kind: register.CommandPut, Policy: w.policy}
	if kind == history.Put || kind == history.CheckAndSet {
		operation.Value = w.random.Uint64() | 1
	} else {
		command = c.newActionCommand(path, kind)
	}
	if targetVersion != 0 {
		command.Versions = []uint64{targetVersion}
	}
	// A short retention can end at any time, because the clocks of the voters jump.
	if command.Retention == register.Timestamp(longRetention.Microseconds()) {
		operation.Retention = longRetention
	}
	if kind == history.CheckAndSet {
		command.HasCondition, command.ExpectedVersion, operation.ExpectedVersion = true, path.knownVersion, path.knownVersion
	}
	c.startTask(func() { finish(c.writePath(path, command, operation.Value, timeout)) })
}

func (c *client) readPath(path *pathRecord, operation *history.Operation, timeout time.Duration) (history.Outcome, uint64) {
	w := c.world
	ctx, cancel := c.WithTimeout(context.Background(), timeout)
	defer cancel()
	switch result := c.coordinator.Read(ctx, path.name, w.drawEvent(w.contentionHintRate)); {
	case !result.IsAnswered:
		return history.Refused, 0
	case result.Value.IsReadable():
		operation.Value = w.checker.checkSecret(path, result)
		return history.Succeeded, result.Value.Version
	case result.Value.Version == 0:
		return history.Succeeded, 0
	default:
		return history.Deleted, result.Value.Version
	}
}

// writePath settles half of the indeterminate writes.
func (c *client) writePath(path *pathRecord, command register.Command, value uint64, timeout time.Duration) (history.Outcome, uint64) {
	w := c.world
	ctx, cancel := c.WithTimeout(context.Background(), timeout)
	defer cancel()
	retried, err := c.coordinator.RetryWrite(ctx, command, func(attempted register.Command) (register.WriterResult, error) {
		_, _ = w.entropy.Read(attempted.WriteID[:]) // ChaCha8 never fails.
		command = attempted
		return c.attemptWrite(ctx, path, command, value), nil
	})
	requireNoError(err)
	result := retried.WriterResult
	if result.Status == register.StatusIndeterminate && w.now < w.faultPeriod && w.drawEvent(0.5) {
		ctx, cancel := c.WithTimeout(context.Background(), timeout)
		defer cancel()
		if settled := c.coordinator.SettleCommand(ctx, path.name, result.Command); settled.Status == register.StatusApplied ||
			settled.Status == register.StatusConflict || settled.Status == register.StatusSuperseded {
			w.counters[counterSettledWrites]++
			result = settled
		}
	}
	switch {
	case result.Status == register.StatusApplied && command.Kind == register.CommandUndelete:
		return history.Succeeded, result.Version
	case result.Status == register.StatusConflict && command.Kind == register.CommandUndelete:
		return history.Deleted, result.Version
	case result.Status == register.StatusApplied && command.Kind != register.CommandPut:
		return history.Succeeded, 0
	case result.Status == register.StatusApplied:
		w.checker.checkDispersal(command.WriteID)
		return history.Succeeded, result.Version
	case result.Status == register.StatusConflict:
		return history.Conflict, result.Version
	case result.Status == register.StatusIndeterminate:
		path.addAbandonedCommand(&result.Command, w.now)
		return history.Indeterminate, 0
	default:
		return history.Refused, 0
	}
}

func (c *client) attemptWrite(ctx context.Context, path *pathRecord, command register.Command, value uint64) register.WriterResult {
	w := c.world
	w.recordTimestamp(command.Birth)
	var split *sharing.Split
	if command.Kind == register.CommandPut {
		secret := make([]byte, 8+w.random.IntN(40))
		_, _ = w.entropy.Read(secret)
		var err error
		format := []sharing.Format{sharing.FormatCompact, sharing.FormatShamir}[command.WriteID[0]%2]
		split, err = format.SplitSecret(w.entropy, path.name, command.WriteID, secret)
		requireNoError(err)
		w.checker.addWrite(&writeRecord{id: command.WriteID, path: path, value: value, secret: secret, split: split})
	}
	w.logEvent("client %d writes %x, birth %d", c.host, command.WriteID[:4], command.Birth)
	result := c.coordinator.Write(ctx, path.name, func(environment register.Environment, clusterMap *placement.Map) *register.Writer {
		return register.NewWriter(environment, clusterMap, path.name, command, split, w.drawEvent(w.contentionHintRate))
	})
	if result.Status == register.StatusFenced {
		w.counters[counterFencedWrites]++
	}
	return result
}
