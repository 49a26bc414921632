package repairbench

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/process"
)

const (
	// supervisorPortOffset is the distance from the port of a member to that of its supervisor.
	supervisorPortOffset = 50
	// backlogTimeout is the wait for a local connection that shows a full listen queue.
	backlogTimeout = 100 * time.Millisecond
)

// action is the message type of a request to a supervisor.
type action uint8

const (
	// actionInspect fails if the process has exited, and otherwise returns a processReport.
	actionInspect action = iota + 1
	actionKill
	// actionRestore kills the process, and restores the seeded disk.
	actionRestore
	actionStart
	// actionRestart is actionKill and actionStart, and actionReplace gives the member a second
	// incarnation and an empty disk in between.
	actionRestart
	actionReplace
	actionSilence
)

// processReport is the reply of a supervisor.
type processReport struct{ peakResidentBytes uint64 }

// Code implements [codec.Message].
func (r *processReport) Code(c *codec.Codec) { codec.Uint(c, &r.peakResidentBytes) }

// supervisor starts and stops one member for the driver, which needs an operator's certificate.
type supervisor struct {
	*group
	member placement.MemberIndex
	// mutex serializes the actions.
	mutex sync.Mutex
}

// getSupervisorAddress ignores errors, because Options has valid addresses.
func (g *group) getSupervisorAddress(node placement.NodeID) string {
	address, _ := offsetPort(g.Addresses[node.Member], "", supervisorPortOffset)
	return address
}

func (g *group) startSupervisor(member placement.MemberIndex) (*transport.Server, error) {
	peer := identity.Peer{Role: identity.RoleNode, Node: getNodeID(member), Incarnation: 1}
	credentials, err := g.authority.Issue(peer)
	if err != nil {
		return nil, err
	}
	s, address := &supervisor{group: g, member: member}, getListenAddress(g.getSupervisorAddress(getNodeID(member)))
	// The reader of the connection must answer pings during an action.
	serveRequest := func(request *transport.Request) { go s.serveRequest(request) }
	return transport.Listen(address, credentials, serveRequest, transport.ServerOptions{})
}

func (s *supervisor) serveRequest(request *transport.Request) {
	if request.Peer.Role != identity.RoleOperator {
		request.Fail(fmt.Sprintf("peer is %v, expected an operator", request.Peer))
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var report processReport
	if err := s.applyAction(action(request.Type), &report); err != nil {
		request.Fail(err.Error())
		return
	}
	request.Reply(codec.Encode(&report))
}

func (s *supervisor) applyAction(requested action, report *processReport) error {
	switch requested {
	case actionInspect:
		return s.inspectProcess(report)
	case actionStart:
		return s.startMember(s.member)
	case actionSilence:
		return s.silenceMember()
	case actionKill, actionRestore, actionRestart, actionReplace:
		return s.killMember(requested)
	default:
		return fmt.Errorf("action is %d, expected %d to %d", requested, actionInspect, actionSilence)
	}
}

// killMember kills the process, and performs the rest of requested.
func (s *supervisor) killMember(requested action) error {
	if err := s.getProcess(s.member).Kill(); err != nil || requested == actionKill {
		return err
	}
	if requested == actionRestore {
		return s.restoreMember(s.member)
	}
	if requested == actionReplace {
		// Removing gigabytes takes seconds, which are no part of a repair.
		directory := s.getNodeSettings(s.member).DataDirectory
		if err := errors.Join(os.Rename(directory, directory+replacedSuffix), s.createMember(s.member, 2)); err != nil {
			return err
		}
	}
	return s.startMember(s.member)
}

func (s *supervisor) inspectProcess(report *processReport) error {
	handle := s.getProcess(s.member)
	state, pid, err := handle.GetState()
	if err != nil || state == process.Exited {
		return errors.Join(err, fmt.Errorf("process exited; its log ends with %q", handle.ReadLastLogLine()))
	}
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return err
	}
	_, field, _ := strings.Cut(string(content), "VmHWM:")
	_, err = fmt.Sscan(field, &report.peakResidentBytes)
	report.peakResidentBytes <<= 10
	return err
}

// silenceMember makes the member look like a dead machine, without privileges. It stops the
// process and fills its listen queue, so that the kernel drops each further connection request.
func (s *supervisor) silenceMember() error {
	if err := s.getProcess(s.member).Pause(); err != nil {
		return err
	}
	for {
		conn, err := net.DialTimeout("tcp", s.Addresses[s.member], backlogTimeout)
		if timeout, isNetError := errors.AsType[net.Error](err); isNetError && timeout.Timeout() {
			return nil
		}
		if err != nil {
			return err
		}
		// A closed connection stays in the queue.
		if err := conn.Close(); err != nil {
			return err
		}
	}
}
