package sim

import (
	"time"

	"sharevault/internal/history"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
)

// The constants and the retry loop of this file follow package client.
const (
	defaultTimeout = 5 * time.Second
	fenceMargin    = 1_000_000
)

// client runs one operation at a time.
type client struct {
	*endpoint
	// deathCountdown, if positive, counts the messages until the client dies.
	deathCountdown int
}

// startClient starts a process on host that issues operations until the faults end.
func (w *world) startClient(host hostIndex) {
	c := &client{endpoint: w.newEndpoint(host)}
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
		if w.now >= faultPeriod || w.operationCount >= maxOperationCount {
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
		c.runRequest(path, kind, timeout, func(history.Outcome) { c.scheduleOperation() })
	})
}

// runRequest performs one operation and records it in the history of path. The
// record is indeterminate or refused until the operation returns.
func (c *client) runRequest(path *pathRecord, kind history.Kind, timeout time.Duration, onDone func(history.Outcome)) {
	w := c.world
	operation := &history.Operation{Kind: kind, Outcome: history.Indeterminate, CalledAt: w.now, ReturnedAt: w.now}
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
		c.readPath(path, operation, timeout, finish)
		return
	}
	command := register.Command{Kind: register.CommandPut}
	if kind == history.Put || kind == history.CheckAndSet {
		operation.Value = w.random.Uint64() | 1
	} else {
		command = c.newActionCommand(path, kind)
	}
	if kind == history.CheckAndSet {
		command.HasCondition, command.ExpectedVersion, operation.ExpectedVersion = true, path.knownVersion, path.knownVersion
	}
	c.attemptWrite(path, command, operation.Value, 0, w.now+timeout, finish)
}

func (c *client) readPath(path *pathRecord, operation *history.Operation, timeout time.Duration, finish func(history.Outcome, uint64)) {
	w, execution := c.world, c.newExecution()
	reader := register.NewReader(execution, c.liveMap.Get(), path.name, w.drawEvent(w.contentionHintRate))
	execution.runOperation(reader, timeout, func() {
		switch result := reader.GetResult(); {
		case !result.IsAnswered:
			finish(history.Refused, 0)
		case result.Value.IsReadable():
			operation.Value = w.checker.checkSecret(path, result)
			finish(history.Succeeded, result.Value.Version)
		case result.Value.Version == 0:
			finish(history.Succeeded, 0)
		default:
			finish(history.Deleted, result.Value.Version)
		}
	})
}

func (c *client) attemptWrite(path *pathRecord, command register.Command, value uint64, fence register.Timestamp, deadline time.Duration, finish func(history.Outcome, uint64)) {
	w := c.world
	command.IssuedAt, command.Birth = register.Timestamp(c.getWallClock().Microseconds()), c.newTimestamp(fence)
	_, _ = w.entropy.Read(command.WriteID[:]) // ChaCha8 never fails.
	var split *sharing.Split
	if command.Kind == register.CommandPut {
		secret := make([]byte, 8+w.random.IntN(40))
		_, _ = w.entropy.Read(secret)
		var err error
		split, err = sharing.SplitSecret(w.entropy, path.name, command.WriteID, secret)
		requireNoError(err)
		w.checker.addWrite(&writeRecord{id: command.WriteID, path: path, value: value, secret: secret, split: split})
	}
	w.logEvent("client %d writes %x, birth %d", c.host, command.WriteID[:4], command.Birth)
	execution := c.newExecution()
	writer := register.NewWriter(execution, c.liveMap.Get(), path.name, command, split, w.drawEvent(w.contentionHintRate))
	execution.runOperation(writer, deadline-w.now, func() {
		switch result := writer.GetResult(); {
		case result.Status == register.StatusApplied && command.Kind == register.CommandUndelete:
			finish(history.Succeeded, result.Version)
		case result.Status == register.StatusConflict && command.Kind == register.CommandUndelete:
			finish(history.Deleted, result.Version)
		case result.Status == register.StatusApplied && split == nil:
			finish(history.Succeeded, 0)
		case result.Status == register.StatusApplied:
			w.checker.checkDispersal(command.WriteID)
			finish(history.Succeeded, result.Version)
		case result.Status == register.StatusConflict:
			finish(history.Conflict, result.Version)
		case result.Status == register.StatusIndeterminate:
			finish(history.Indeterminate, 0)
		case result.Status == register.StatusFenced && w.now < deadline:
			w.counters[counterFencedWrites]++
			c.attemptWrite(path, command, value, result.Fence+fenceMargin, deadline, finish)
		default:
			finish(history.Refused, 0)
		}
	})
}
