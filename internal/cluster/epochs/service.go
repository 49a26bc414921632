// Package epochs runs a node's [membership.Machine] with real time and a state
// file, and exposes the current epoch and its keys.
package epochs

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/membership"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// Limits of the inbox. Packets beyond them are dropped.
const (
	maxQueuedPacketCount = 4096
	maxPayloadSize       = 4096
)

// Options configures a [Service]. The callbacks run on its goroutines, possibly
// before [Start] returns. They must not block or call [Service.Close].
type Options struct {
	Credentials   *identity.Credentials
	DataDirectory string
	NodeKey       [32]byte
	// PreviousNodeKeys decrypt a state file that Start then encrypts under NodeKey.
	PreviousNodeKeys [][32]byte
	// Send may lose the payload, and must not modify it.
	Send func(placement.MemberIndex, []byte)
	// OnChange, if set, is called after the result of GetView has changed.
	OnChange func()
	// OnFatal, if set, is called when a disk error has stopped the service.
	OnFatal func(error)
	// MessageLog, if set, receives the promises, confirmations and installations.
	MessageLog *msglog.Writer
	Logger     *slog.Logger
}

// Service maintains a node's epoch. It is safe for concurrent use.
type Service struct {
	options Options
	node    placement.NodeID
	life    LifeID

	view          atomic.Pointer[View]
	floors        atomic.Pointer[membership.Incarnations]
	pieceKeys     atomic.Pointer[keyRing]
	savedSequence atomic.Uint64

	// loggedSuspect belongs to runMachine.
	loggedSuspect placement.MemberSet

	mutex        sync.Mutex // guards packets and disconnected
	packets      []membership.Packet
	disconnected placement.MemberSet

	wakeups       chan struct{}
	unsavedStates chan *membership.State // holds only the latest
	done          chan struct{}
	stop          func() // closes done once
	goroutines    sync.WaitGroup
}

// Start loads the state file and joins the group. With a corrupt state file it
// starts without state, and pieces sealed earlier no longer open.
func Start(options Options) (*Service, error) {
	if options.Credentials == nil || options.Credentials.GetPeer().Role != identity.RoleNode || options.Send == nil {
		return nil, errors.New("start epochs: Options needs Send and the Credentials of a node")
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	file := newStateFile(options.DataDirectory, options.NodeKey)
	state, keys, err := file.loadAndRekey(options.DataDirectory, options.PreviousNodeKeys)
	if errors.Is(err, errCorruptState) {
		options.Logger.Warn("starting without epoch state", "file", file.path, "error", err)
	} else if err != nil {
		return nil, err
	}
	return startService(options, file, state, keys)
}

func startService(options Options, store stateStore, state membership.State, keys *dataKeys) (*Service, error) {
	self := options.Credentials.GetPeer()
	machine, err := membership.NewMachine(membership.Config{
		Node: self.Node, Incarnation: self.Incarnation, SigningKey: options.Credentials.GetSigningKey(),
		Random: rand.Reader, State: state,
	})
	if err != nil {
		return nil, fmt.Errorf("start epochs: %w", err)
	}
	s := &Service{
		options: options, node: self.Node, life: machine.GetLifeID(),
		wakeups: make(chan struct{}, 1), unsavedStates: make(chan *membership.State, 1), done: make(chan struct{}),
	}
	s.stop = sync.OnceFunc(func() { close(s.done) })
	s.floors.Store(new(state.Floors))
	if keys != nil {
		s.pieceKeys.Store(keys.newKeyRing())
	}
	s.goroutines.Go(func() { s.runSaver(store, keys) })
	s.goroutines.Go(func() { s.runMachine(machine) })
	return s, nil
}

// Close stops the service and withdraws its view.
func (s *Service) Close() {
	s.stop()
	s.goroutines.Wait()
}

// Deliver takes ownership of a payload from peer, whose certificate has
// signingKey. It ignores peers outside the group, and never blocks.
func (s *Service) Deliver(peer identity.Peer, signingKey ed25519.PublicKey, payload []byte) {
	if !s.isGroupMember(peer) || len(payload) > maxPayloadSize {
		return
	}
	s.mutex.Lock()
	if len(s.packets) < maxQueuedPacketCount {
		s.packets = append(s.packets, membership.Packet{
			Sender: peer.Node.Member, Incarnation: peer.Incarnation, SigningKey: signingKey, Payload: payload,
		})
	}
	s.mutex.Unlock()
	s.wakeMachine()
}

// ReportDisconnect shortens the timeout of a member whose connection was reset.
func (s *Service) ReportDisconnect(member placement.MemberIndex) {
	s.mutex.Lock()
	s.disconnected = s.disconnected.Add(member)
	s.mutex.Unlock()
	s.wakeMachine()
}

// GetLifeID returns the identifier of this process start.
func (s *Service) GetLifeID() LifeID { return s.life }

// GetView returns the installed epoch, without locking. It is nil until the
// first installation, and from before this member sends a promise for a later
// epoch until it installs one.
func (s *Service) GetView() *View { return s.view.Load() }

// IsSuperseded reports whether peer is a member of this group of which a higher
// incarnation has been promised an active epoch.
func (s *Service) IsSuperseded(peer identity.Peer) bool {
	return s.isGroupMember(peer) && peer.Incarnation < s.floors.Load()[peer.Node.Member]
}

// SealPiece encrypts a piece under the node's durable data keys. It works
// between epochs and after a restart, and otherwise returns [ErrNoDataKeys].
func (s *Service) SealPiece(associatedData, plaintext []byte) ([]byte, error) {
	keys := s.pieceKeys.Load()
	if keys == nil {
		return nil, ErrNoDataKeys
	}
	return keys.appendSealed(nil, associatedData, plaintext), nil
}

// OpenPiece decrypts a result of SealPiece in place. After [ErrNoDataKeys] or
// [ErrDecryption] the piece is lost and must be rebuilt.
func (s *Service) OpenPiece(associatedData, ciphertext []byte) ([]byte, error) {
	keys := s.pieceKeys.Load()
	if keys == nil {
		return nil, ErrNoDataKeys
	}
	return keys.openInPlace(associatedData, ciphertext)
}

func (s *Service) isGroupMember(peer identity.Peer) bool {
	return peer.Role == identity.RoleNode && peer.Node.Group == s.node.Group && peer.Node.Member < placement.GroupSize
}

func (s *Service) wakeMachine() {
	select {
	case s.wakeups <- struct{}{}:
	default:
	}
}

func (s *Service) stopWithError(err error) {
	s.stop()
	if s.options.OnFatal != nil {
		s.options.OnFatal(err)
	}
}

func (s *Service) runMachine(machine *membership.Machine) {
	defer s.publishView(nil)
	startTime := time.Now()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-s.done:
			return
		case <-s.wakeups:
		case <-timer.C:
		}
		now := time.Now()
		input := membership.Input{Now: now.Sub(startTime), UnixMilliseconds: now.UnixMilli(), SavedSequence: s.savedSequence.Load()}
		s.mutex.Lock()
		input.Packets, input.Disconnected = s.packets, s.disconnected
		s.packets, s.disconnected = nil, 0
		s.mutex.Unlock()
		output, err := machine.Step(input)
		if err != nil {
			s.stopWithError(err)
			return
		}
		s.applyOutput(&output)
		timer.Reset(output.Deadline - time.Since(startTime))
	}
}

func (s *Service) applyOutput(output *membership.Output) {
	s.publishView(output.View)
	s.logEvents(output.Events)
	if output.State != nil {
		s.floors.Store(new(output.State.Floors))
		select {
		case <-s.unsavedStates:
		default:
		}
		s.unsavedStates <- output.State // never blocks: this is the only sender
	}
	for _, message := range output.Messages {
		s.options.Send(message.Receiver, message.Payload)
	}
	if output.RoundError != nil {
		s.options.Logger.Warn("key agreement failed", "error", output.RoundError)
	}
	for member := range (output.Suspect &^ s.loggedSuspect).All() {
		s.options.Logger.Warn("excluding a suspect, because the group has had no active epoch", "member", member)
	}
	s.loggedSuspect = output.Suspect
}

func (s *Service) publishView(installed *membership.View) {
	switch current := s.view.Load(); {
	case installed == nil && current != nil:
		s.view.Store(nil)
	case installed != nil && (current == nil || current.Epoch != installed.Epoch):
		s.view.Store(NewView(installed))
		s.options.Logger.Info("installed epoch", "epoch", installed.Epoch.String(),
			"members", fmt.Sprintf("%010b", installed.Members), "active", installed.IsActive())
	default:
		return
	}
	if s.options.OnChange != nil {
		s.options.OnChange()
	}
}
