package sim

import (
	"context"
	"crypto/sha512"
	"errors"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/delegation"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/repair"
)

const (
	// The workers run on workerCount hosts from firstWorkerHost.
	workerCount     = 2
	firstWorkerHost = operatorHost - workerCount
	// The next two follow package delegation.
	pollRetryDelay     = 200 * time.Millisecond
	maintenanceTimeout = 8 * time.Second
)

// hashAuthenticator signs with a plain hash, which the lying nodes never compute. Every client
// has every right.
type hashAuthenticator struct{}

const clientCertificate = "client"

func (hashAuthenticator) MayPropose(string) bool                   { return true }
func (hashAuthenticator) MayDecide(string) bool                    { return true }
func (hashAuthenticator) MaySubmit(string, *register.Command) bool { return true }
func (a hashAuthenticator) GetRights() register.Rights             { return a }

func (hashAuthenticator) SignMessage(message []byte) (register.Signature, []byte) {
	return register.Signature{Signer: register.SignerID{1}, Value: sha512.Sum512(message)}, []byte(clientCertificate)
}

func (hashAuthenticator) VerifyCertificate(certificate []byte) (register.SignerID, error) {
	if string(certificate) != clientCertificate {
		return register.SignerID{}, errors.New("certificate is not trusted")
	}
	return register.SignerID{1}, nil
}

func (a hashAuthenticator) VerifySignature(message []byte, signature *register.Signature, certificate []byte) (register.Rights, error) {
	if _, err := a.VerifyCertificate(certificate); err != nil {
		return nil, err
	}
	if expected, _ := a.SignMessage(message); *signature != expected {
		return nil, register.ErrFalseSignature
	}
	return a, nil
}

// queueCommand is the queue of package coordinator with a task in place of a goroutine, and without its limits.
func (e *endpoint) queueCommand(path string, queued register.QueuedCommand) {
	queue, isActive := e.commands[path]
	e.commands[path] = append(queue, queued)
	if isActive {
		return
	}
	e.scheduleEvent(0, func() {
		e.startTask(func() {
			for floor := register.Timestamp(0); len(e.commands[path]) > 0; {
				floor = register.DecideBatch(pathDelegate{endpoint: e, path: path}, floor)
			}
			delete(e.commands, path)
		})
	})
}

// pathDelegate implements [register.DelegateEnvironment].
type pathDelegate struct {
	*endpoint
	path string
}

func (d pathDelegate) TakeCommands() []register.QueuedCommand {
	queue := d.commands[d.path]
	d.commands[d.path] = nil
	return queue
}

func (d pathDelegate) GetQueueingDelay() time.Duration { return d.world.queueingDelay }

func (d pathDelegate) RunBallot(floor register.Timestamp, timeout time.Duration, getCommands func() []register.Command) *register.ProposerResult {
	execution := d.newExecution()
	proposer := register.NewProposer(execution, d.liveMap.Get(), d.path, floor, getCommands)
	d.awaitCallback(func(callback func()) { execution.runOperation(proposer, timeout, callback) })
	if proposer.GetResult().IsChosen {
		d.world.counters[counterDelegatedBallots]++
	}
	return proposer.GetResult()
}

func (d pathDelegate) WaitForRetry(maxDelay time.Duration) bool {
	if maxDelay > 0 {
		d.sleepFor(d.world.drawDuration(maxDelay))
	}
	return true
}

// submitCommand must run in a task.
func (e *endpoint) submitCommand(path string, command register.Command, floor register.Timestamp, timeout time.Duration) register.WriterResult {
	execution := e.newExecution()
	writer := register.NewCommandWriter(execution, e.liveMap.Get(), path, command, floor)
	e.awaitCallback(func(callback func()) { execution.runOperation(writer, timeout, callback) })
	return writer.GetResult()
}

// startWorker starts a gateway on host that serves every node. During the faults it may die in
// mid-ballot, and then restarts.
func (w *world) startWorker(host hostIndex) {
	e, id := w.newEndpoint(host), delegation.WorkerID(w.random.Uint64())
	e.beforeSend = func() {
		if w.now < faultPeriod && !e.isDead && w.drawEvent(w.deathRate/200) {
			w.logEvent("worker %d dies", host)
			e.isDead = true
			w.scheduleEvent(w.drawDuration(time.Second), func() { w.startWorker(host) })
		}
	}
	worker := &delegation.Worker{
		Map: e.liveMap, Authenticator: hashAuthenticator{}, IsReachable: e.isReachable, Notify: e.notifyNode,
		GetWallTime: func() register.Timestamp { return register.Timestamp(e.getWallClock().Microseconds()) },
		Decide: func(path string, command register.Command, floor register.Timestamp) (reply *register.SubmitReply) {
			e.awaitCallback(func(callback func()) {
				e.queueCommand(path, register.QueuedCommand{Command: command, Floor: floor, Reply: func(decision *register.SubmitReply) {
					reply = decision
					e.scheduleEvent(0, callback)
				}})
			})
			return reply
		},
		Submit: func(_ context.Context, path string, command register.Command, floor register.Timestamp) register.WriterResult {
			return e.submitCommand(path, command, floor, maintenanceTimeout)
		},
		CheckReturn: func(ctx context.Context, key placement.KeyID, value *register.Value, stripe uint8) bool {
			return repair.CheckReturn(ctx, e.callNode, e.runAll, key, value, stripe)
		},
	}
	for _, m := range w.machines {
		e.startTask(func() { e.pollNode(m.id, id, worker) })
	}
	if w.getScenario() >= firstMoveSeed {
		e.scheduleMapExchange()
	}
}

func (e *endpoint) notifyNode(node placement.NodeID, notice protocol.Request) {
	e.sendMessage(node, notice, nil)
}

func (e *endpoint) pollNode(node placement.NodeID, id delegation.WorkerID, worker *delegation.Worker) {
	w := e.world
	roundTrip := 2 * w.latencies[w.sites[e.host]][node.Group]
	for {
		var reply delegation.PollReply
		request := &delegation.PollRequest{Worker: id, RoundTripMicroseconds: uint64(roundTrip.Microseconds())}
		if e.callNode(context.Background(), node, request, &reply) != nil || len(reply.Tasks) == 0 {
			e.sleepFor(pollRetryDelay)
		}
		for index := range reply.Tasks {
			e.startTask(func() { worker.RunTask(context.Background(), node, &reply.Tasks[index]) })
		}
	}
}

func (n *node) serveDelegation(x *exchange) {
	w := n.world
	switch x.messageType {
	case protocol.TypeSubmit:
		request := decodeRequest[register.SubmitRequest](x)
		n.broker.SubmitTask(request, n.replica.GetFloorHint(request.Path), func(reply *register.SubmitReply) { w.sendReply(x, reply) })
		w.replaySubmission(n, request)
	case protocol.TypePollTasks:
		reply := func(reply *delegation.PollReply) { w.sendReply(x, reply) }
		requireNoError(n.broker.HandlePoll(hashAuthenticator{}, decodeRequest[delegation.PollRequest](x), reply))
	default:
		notice := new(delegation.ResultNotice)
		requireNoError(codec.Decode(x.body, notice))
		n.broker.HandleResult(hashAuthenticator{}, notice)
	}
}

// advanceWorkerClocks stands for waiting until the highest timestamp of a fast clock has passed.
// A worker does not fence an item from the future on the word of a single member.
func (w *world) advanceWorkerClocks() {
	for host := hostIndex(firstWorkerHost); host < firstWorkerHost+workerCount; host++ {
		w.clockOffsets[host] = max(w.clockOffsets[host], time.Duration(w.highestTimestamp)*time.Microsecond-startOfTime-w.now)
	}
}
