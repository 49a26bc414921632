package msglog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// Defaults of [Options].
const (
	DefaultSegmentSize = 16 << 20
	// A collector stores the whole open segment of every node, so those are smaller.
	DefaultNodeSegmentSize    = 4 << 20
	DefaultSegmentAge         = 2 * time.Minute
	DefaultCheckpointInterval = 5 * time.Second
)

const (
	// flushInterval bounds the records that a killed process loses.
	flushInterval = time.Second
	// flushSize is the size of the open block at which it is written early.
	flushSize = 256 << 10
	// maxBacklogSize bounds the records in memory while the disk is full or stalled.
	maxBacklogSize = 8 << 20
	// stallTimeout is the duration of one write or sync after which the disk counts as stalled.
	stallTimeout = 5 * time.Second
)

// ErrUnavailable reports that records cannot be made durable, so the caller must
// not send or accept material.
var ErrUnavailable = errors.New("message log is unavailable")

var errNotCurrent = errors.New("the epoch of the record is no longer current")

// Options configures a [Writer].
type Options struct {
	// Directory is created if it is absent.
	Directory   string
	Credentials *identity.Credentials
	// LinksPredecessor names the latest chain of Directory in the header. It
	// requires that no other process is writing there.
	LinksPredecessor bool
	// A segment is sealed at SegmentSize bytes or after SegmentAge. The log is synced
	// and signed each CheckpointInterval. Zero selects the default.
	SegmentSize                    int64
	SegmentAge, CheckpointInterval time.Duration
	// OnCheckpoint, if set, receives each durable checkpoint. It must not block.
	OnCheckpoint func(*Checkpoint)
	// OnFlush, if set, runs after the first requested sync and each flushInterval, when the
	// records so far were written. It must not block.
	OnFlush func()
	// CallWitness, if set, returns once a node other than the writer and receiver has logged request.
	CallWitness func(ctx context.Context, receiver placement.NodeID, request *WitnessRequest) error
	Logger      *slog.Logger
	// Clock, if set, replaces [time.Now] for the times in the log.
	Clock func() time.Time

	// createFile replaces createSegmentFile.
	createFile func(directory, name string, header []byte) (segmentFile, error)
	// getSpace replaces diskio.GetSpace.
	getSpace func(path string) (availableBytes, totalBytes int64, err error)
}

// Writer appends to one new chain. It is safe for concurrent use, and no Append
// method waits for the disk. A nil Writer discards records and reports them durable.
type Writer struct {
	chain       ChainID
	wakeups     chan struct{}
	stopped     chan struct{}
	callWitness func(context.Context, placement.NodeID, *WitnessRequest) error

	mutex sync.Mutex
	block blockEncoder
	// counts holds the messages since the last checkpoint that have no record of their own.
	counts messageCounts
	// peers is the peer table, and peerIndexes is its inverse.
	peers        []identity.Peer
	peerIndexes  map[identity.Peer]uint32
	omittedCount omission
	// waiters request a sync and receive its result. lazyWaiters request none, and
	// are called after the next one that succeeds.
	waiters     []func(error)
	lazyWaiters []func()
	isClosed    bool
	// failure is not nil from a failed write until one succeeds.
	failure error
	// writeStartedAt is zero unless a block is being written.
	writeStartedAt time.Time
}

// Open starts a chain. It creates the first segment in the background, so that a
// full disk makes the writer unavailable and does not stop the process.
func Open(options Options) (*Writer, error) {
	files, err := openChainFiles(options)
	if err != nil {
		return nil, err
	}
	w := &Writer{wakeups: make(chan struct{}, 1), stopped: make(chan struct{}), peerIndexes: map[identity.Peer]uint32{}}
	w.chain, w.callWitness = files.position.Chain, options.CallWitness
	w.requestFlush()
	go w.runFlushes(files)
	return w, nil
}

// GetChain returns the chain that w writes.
func (w *Writer) GetChain() ChainID { return w.chain }

// Close seals and syncs the chain. Later records are discarded.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	w.isClosed = true
	w.mutex.Unlock()
	w.requestFlush()
	<-w.stopped
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.failure
}

// ReferencePeer returns the reference to peer, which is valid for the whole chain.
func (w *Writer) ReferencePeer(peer identity.Peer) PeerReference {
	if w == nil {
		return 0
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.referencePeerLocked(&peer)
}

func (w *Writer) referencePeerLocked(peer *identity.Peer) PeerReference {
	if peer.Role == identity.RoleNode && peer.Incarnation == 0 {
		return ReferenceNode(peer.Node)
	}
	index, isDefined := w.peerIndexes[*peer]
	if !isDefined {
		index = uint32(len(w.peers))
		w.peers, w.peerIndexes[*peer] = append(w.peers, *peer), index
		w.block.appendRecord(kindPeer, &peerDefinition{index, *peer})
	}
	return referenceIndex(index)
}

// AppendMessage logs message with peer instead of message.Peer.
func (w *Writer) AppendMessage(peer PeerReference, message *Message) {
	if w == nil {
		return
	}
	w.mutex.Lock()
	if w.admitOptionalRecordLocked() {
		w.block.appendMessage(peer, message)
	}
	w.mutex.Unlock()
}

// AppendMaterial logs material. After an error, the caller must not send or use
// the payload. A share for a client never fails.
func (w *Writer) AppendMaterial(material *Material) error { return w.AppendMaterialIf(material, nil) }

// AppendMaterialIf is [Writer.AppendMaterial], but fails if isCurrent returns false.
// No record comes between that call, which must not block, and material.
func (w *Writer) AppendMaterialIf(material *Material, isCurrent func() bool) error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isCurrent != nil && !isCurrent() {
		return errNotCurrent
	}
	if material.Purpose == PurposeRead || material.Purpose == PurposeReadTerm {
		if !w.admitOptionalRecordLocked() {
			return nil
		}
	} else if err := w.checkAvailabilityLocked(); err != nil {
		return err
	}
	w.block.appendMaterial(w.referencePeerLocked(&material.Peer), material)
	return nil
}

// AppendEpochEvent logs event as KindPromise, KindConfirmation or KindInstall.
func (w *Writer) AppendEpochEvent(kind Kind, event *EpochEvent) { w.appendRecord(kind, event, false) }

// AppendRepairCommitIf logs commit under the condition of [Writer.AppendMaterialIf].
func (w *Writer) AppendRepairCommitIf(commit *RepairCommit, isCurrent func() bool) error {
	return w.AppendRepairCommitsIf([]RepairCommit{*commit}, isCurrent)
}

// AppendReplicatedCheckpoint logs the checkpoint that owner sent.
func (w *Writer) AppendReplicatedCheckpoint(owner identity.Peer, checkpoint *Checkpoint) {
	w.appendRecord(KindReplicatedCheckpoint, replicatedCheckpoint{&owner, checkpoint}, true)
}

func (w *Writer) appendRecord(kind Kind, body codec.Message, isOptional bool) {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isClosed && (!isOptional || w.admitOptionalRecordLocked()) {
		w.block.appendRecord(kind, body)
	}
}

// admitOptionalRecordLocked reports whether there is memory for a record that may
// be omitted, and counts the omission if not.
func (w *Writer) admitOptionalRecordLocked() bool {
	size := len(w.block.data)
	if size >= flushSize && w.failure == nil {
		w.requestFlush()
	}
	if size >= maxBacklogSize {
		w.omittedCount++
		return false
	}
	return true
}

// CheckAvailability returns [ErrUnavailable] with its cause while w refuses material.
func (w *Writer) CheckAvailability() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.checkAvailabilityLocked()
}

// CheckHealth is [Writer.CheckAvailability], but also fails while the disk is stalled. Material
// then still waits for its sync.
func (w *Writer) CheckHealth() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.writeStartedAt.IsZero() && time.Since(w.writeStartedAt) > stallTimeout {
		return fmt.Errorf("%w: a write or sync has not returned for %v", ErrUnavailable, stallTimeout)
	}
	return w.checkAvailabilityLocked()
}

func (w *Writer) checkAvailabilityLocked() error {
	switch {
	case w.failure != nil:
		return w.failure
	case w.isClosed || len(w.block.data) >= maxBacklogSize:
		return ErrUnavailable
	default:
		return nil
	}
}

func (w *Writer) requestFlush() {
	select {
	case w.wakeups <- struct{}{}:
	default:
	}
}

// OnDurable requests a sync, which concurrent callers share, and calls onDurable
// once with its result. onDurable may run before OnDurable returns.
func (w *Writer) OnDurable(onDurable func(error)) {
	if w == nil {
		onDurable(nil)
		return
	}
	w.mutex.Lock()
	err := w.checkAvailabilityLocked()
	if err == nil {
		w.waiters = append(w.waiters, onDurable)
	}
	w.mutex.Unlock()
	if err != nil {
		onDurable(err)
	} else {
		w.requestFlush()
	}
}

// StartSync requests a sync and returns a function that waits for its result.
func (w *Writer) StartSync() (wait func(context.Context) error) {
	result := make(chan error, 1)
	w.OnDurable(func(err error) { result <- err })
	return func(ctx context.Context) error {
		if w == nil {
			return nil
		}
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Sync returns once all earlier records are durable.
func (w *Writer) Sync(ctx context.Context) error { return w.StartSync()(ctx) }

// runFlushes owns files until the writer is closed.
func (w *Writer) runFlushes(files *chainFiles) {
	defer close(w.stopped)
	ticker := time.NewTicker(min(flushInterval, files.options.CheckpointInterval))
	defer ticker.Stop()
	var payload []byte
	var lazyWaiters []func()
	for isClosed, hasSynced := false, false; !isClosed; {
		isPeriodic := false
		select {
		case <-w.wakeups:
		case <-ticker.C:
			isPeriodic = true
		}
		var waiters []func(error)
		isCheckpointDue := files.isCheckpointDue()
		w.mutex.Lock()
		// While a write is failing, records stay in the open block, which is bounded.
		if isClosed, payload = w.isClosed, payload[:0]; w.failure == nil || isClosed {
			if isCheckpointDue || isClosed {
				w.counts.moveCounts(&w.block)
			}
			if w.omittedCount > 0 {
				w.block.appendRecord(KindOmission, &w.omittedCount)
			}
			payload, w.block, w.omittedCount = w.block.data, blockEncoder{data: payload}, 0
			waiters, w.waiters = w.waiters, nil
			lazyWaiters, w.lazyWaiters = append(lazyWaiters, w.lazyWaiters...), w.lazyWaiters[:0]
		}
		peers := w.peers
		w.writeStartedAt = time.Now()
		w.mutex.Unlock()

		needsSync := len(waiters) > 0 || isClosed || isCheckpointDue
		err := files.writeBlock(payload, peers, needsSync, isClosed)
		w.mutex.Lock()
		w.writeStartedAt = time.Time{}
		if w.failure = err; err != nil {
			waiters, w.waiters = append(waiters, w.waiters...), nil
		}
		w.mutex.Unlock()
		for _, onDurable := range waiters {
			onDurable(err)
		}
		if needsSync && err == nil {
			for _, onDurable := range lazyWaiters {
				onDurable()
			}
			lazyWaiters = nil
		}
		if (isPeriodic || !hasSynced && len(waiters) > 0) && files.options.OnFlush != nil {
			files.options.OnFlush()
		}
		hasSynced = hasSynced || len(waiters) > 0
	}
}
