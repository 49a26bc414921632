package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/signing"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	// maxClockLead bounds the timestamps of a peer. Logical clocks carry a timestamp
	// from one key to others, so one near overflow would block paths to which its
	// sender has no rights.
	maxClockLead = 100 * 365 * 24 * time.Hour
)

func newDenial(peer *identity.Peer, format string, arguments ...any) error {
	return fmt.Errorf("%w: %v may not %s", client.ErrPermissionDenied, *peer, fmt.Sprintf(format, arguments...))
}

// isAllowed reports whether the certificate of peer permits messageType. No node
// may read shares or propose, and only a member of this group may take part in its epochs
// and repairs. [node.authorizeMessage] checks the content.
func (n *node) isAllowed(peer *identity.Peer, messageType protocol.Type) bool {
	if peer.Role == identity.RoleMapServer || peer.IsForeignNode(n.clusterMap.Get()) {
		return false
	}
	if messageType == protocol.TypeRevocations || messageType == protocol.TypeExchangeMap {
		return true // This is how a replaced node learns that it must stop, and a new group becomes known.
	}
	if messageType == protocol.TypeRevocationOrders {
		return true // Whoever calls a collector needs them. Only an operator may deliver one.
	}
	if messageType == protocol.TypeAbsences {
		return peer.Role != identity.RoleNode && peer.Role != identity.RoleClient
	}
	if peer.Role == identity.RoleCollector || peer.Role == identity.RoleProvisioner {
		return false
	}
	if peer.Role == identity.RoleMonitor {
		return messageType == protocol.TypeStatus
	}
	isNode := peer.Role == identity.RoleNode
	if isNode && (!n.clusterMap.HasGroup(peer.Node.Group) || n.clusterMap.Get().IsRemoved(peer.Node.Group) || n.revocations.IsRevoked(peer) || n.epochs.IsSuperseded(*peer)) {
		return false
	}
	switch messageType {
	case protocol.TypePrepare, protocol.TypeAccept, protocol.TypeCommit, protocol.TypeWithdraw:
		if isNode {
			n.reportFalseEvidence(peer.Node, status.EvidenceProposal)
		}
		return !isNode
	case protocol.TypeRead, protocol.TypeSubmit, protocol.TypeScanPaths, protocol.TypeProbePaths, protocol.TypePollTasks,
		protocol.TypeTaskResult, protocol.TypeFalseEvidence, protocol.TypeCompareCommitDigests, protocol.TypeCompareCommits:
		return !isNode
	case protocol.TypeConfirmTerm, protocol.TypeSuspension:
		return !isNode // serveSuspension checks the rights for a change.
	case protocol.TypeStore:
		return true
	case protocol.TypeSignedSet:
		return n.signedSet != nil
	case protocol.TypeRefreshLocate, protocol.TypeRefreshDeal, protocol.TypeRefreshList, protocol.TypeRefreshMargins,
		protocol.TypeRefreshFetch, protocol.TypeRefreshStripeTerms, protocol.TypeWorkerHeartbeat:
		return peer.Role == identity.RoleOperator || peer.Role == identity.RoleClient
	case protocol.TypeRetirementReport, protocol.TypeRetirementTake, protocol.TypeRetirementConfirm,
		protocol.TypeRetirementHolders:
		return n.retirements != nil // serveRetirement checks the sender.
	case protocol.TypeAnnounceLife, protocol.TypeAnnounceEpoch, protocol.TypeWitnessSends, protocol.TypeQueryVotes:
		return isNode
	case protocol.TypeCompareRanges, protocol.TypeFetchRecords, protocol.TypeConfirmRecords,
		protocol.TypeCompareHandoffs, protocol.TypeQueryCommits, protocol.TypeAnnounceCounter, protocol.TypeQueryRollbacks:
		return isNode
	case protocol.TypeRebuildLosses:
		return true // The rebuild service checks the rights.
	case protocol.TypeDescribeItems, protocol.TypeCheckItem:
		return true // The request must name a write ID, which is random.
	case protocol.TypeScanMoves, protocol.TypeMeasureRoundTrips:
		return peer.Role == identity.RoleOperator
	case protocol.TypeStatus, protocol.TypeBootstrap, protocol.TypeForceRecovery:
		return peer.Role == identity.RoleOperator
	default:
		// The rebuild service checks the role for each of its types.
		return isNode && peer.Node.Group == n.self.Node.Group || messageType.IsOperatorRebuild()
	}
}

// authorizeMessage returns an error unless message, of a type that peer may send,
// is within the limits and the rights of peer.
func (n *node) authorizeMessage(peer *identity.Peer, message codec.Message) error {
	switch m := message.(type) {
	case *register.ReadRequest:
		return n.authorizeRead(peer, m)
	case *register.StoreRequest:
		return n.authorizeStore(peer, m)
	case *register.PrepareRequest:
		return n.authorizeBallot(peer, m.Path, m.Ballot, nil)
	case *register.WithdrawNotice:
		return n.authorizeBallot(peer, m.Path, m.Ballot, nil)
	case *register.AcceptRequest:
		if len(m.Certificate) > 0 {
			return n.authorizeWriteBack(peer, m)
		}
		return n.authorizeAccept(peer, m)
	case *register.CommitNotice:
		return n.authorizeBallot(peer, m.Path, m.Ballot, m.Proposal)
	case *register.SubmitRequest:
		return n.authorizeCommand(peer, m)
	case *catchup.ConfirmRequest:
		for _, claim := range m.Claims {
			if !n.sharesRange(peer, claim.Key.GetRange()) {
				return newDenial(peer, "confirm the records of key range %d", claim.Key.GetRange())
			}
		}
	case *mapsync.Offer:
		if m.MinVersion > 0 && peer.Role != identity.RoleOperator {
			return newDenial(peer, "start a generation of the cluster map")
		}
	case *revocation.Request:
		if m.Lease != nil && peer.Role != identity.RoleCollector {
			return newDenial(peer, "take the join lease of a site")
		}
	case *revocation.OrderRequest:
		if len(m.Orders) > 0 && peer.Role != identity.RoleOperator {
			return newDenial(peer, "deliver revocations")
		}
	case *catchup.CompareRequest:
		for _, known := range m.Ranges {
			if !n.sharesRange(peer, known.Index) {
				return newDenial(peer, "compare key range %d", known.Index)
			}
		}
	case *catchup.FetchRequest:
		for _, known := range m.Buckets {
			if index := placement.RangeIndex(known.Bucket / replica.BucketsPerRange); !n.sharesRange(peer, index) {
				return newDenial(peer, "fetch the records of key range %d", index)
			}
		}
	}
	return nil
}

// sharesRange reports whether peer is in this group or in another that keeps the range.
func (n *node) sharesRange(peer *identity.Peer, index placement.RangeIndex) bool {
	return peer.Node.Group == n.self.Node.Group || n.clusterMap.Get().KeepsRange(peer.Node.Group, index)
}

// authorizeRead does not consult the record, so a denial does not reveal whether
// the path exists. The zero key is a probe of the node's readiness. It sets request.MayReadHistory and
// request.MayReadDeleted.
func (n *node) authorizeRead(peer *identity.Peer, request *register.ReadRequest) error {
	// Only a request for a write can name a soft-deleted one.
	request.MayReadDeleted = request.WriteID != sharing.WriteID{} && n.clusterMap.HashPath(request.Path) == request.Key &&
		peer.GetPermissions(request.Path)&access.Write != 0
	if request.MayReadHistory = peer.Rights.AllowsEverywhere(access.Read | access.History); request.MayReadHistory {
		return nil
	}
	// Only a request for a version or a write can name a replaced one.
	isLatest := request.Version == 0 && request.WriteID == sharing.WriteID{}
	if isLatest && peer.Rights.AllowsEverywhere(access.Read) || request.Key == (placement.KeyID{}) {
		return nil
	}
	var permissions access.Permission
	if n.clusterMap.HashPath(request.Path) == request.Key {
		permissions = peer.GetPermissions(request.Path)
	}
	request.MayReadHistory = permissions&access.History != 0
	switch {
	case permissions&access.Read == 0 && !peer.Rights.AllowsEverywhere(access.Read):
		return newDenial(peer, "read this path")
	case request.Version != 0 && !request.MayReadHistory:
		return newDenial(peer, "read the history of this path")
	}
	return nil
}

func (n *node) validateChange(path string, highestTime register.Timestamp) error {
	if limit := register.Timestamp(n.runtime.GetWallTime().UnixMicro() + maxClockLead.Microseconds()); highestTime > limit {
		return fmt.Errorf("timestamp is %d, expected at most %d", highestTime, limit)
	}
	if client.ValidatePath(path) != nil {
		return client.ErrInvalidPath // Without the cause, which quotes the path.
	}
	return nil
}

// authorizeStore permits a node only the return of a handed-off item: from the
// slot's home or a spare in a handoff group, to the slot's home or recorded spare in the primary group.
func (n *node) authorizeStore(peer *identity.Peer, request *register.StoreRequest) error {
	item := &request.Item
	if err := n.validateChange(request.Path, max(request.Ballot.Time, item.Birth)); err != nil {
		return err
	}
	if len(item.Data) > sharing.MaxItemSize {
		return fmt.Errorf("item has %d bytes, expected at most %d", len(item.Data), sharing.MaxItemSize)
	}
	if peer.Role != identity.RoleNode {
		if peer.GetPermissions(request.Path)&access.Write == 0 {
			return newDenial(peer, "write this path")
		}
		return n.checkGroupState(item.Key)
	}
	position := placement.GetPositions(item.Key, peer.Node.Group).FindPosition(peer.Node.Member)
	if request.Ballot != (register.Ballot{}) ||
		position < placement.SlotsPerStripe && position != int(item.Slot) || !n.replica.AwaitsItem(&item.ItemHeader, peer.Node.Group) {
		return newDenial(peer, "store an item, except to return its own slot of a handed-off stripe")
	}
	return n.checkGroupState(item.Key)
}

// checkGroupState returns an error if this group is leaving the cluster and is no primary
// group of key. A drained group is removed once it is empty, whatever map a sender still has.
func (n *node) checkGroupState(key placement.KeyID) error {
	clusterMap := n.clusterMap.Get()
	if group := n.self.Node.Group; clusterMap.HasGroup(group) && clusterMap.Groups[group].State != placement.GroupActive {
		if _, isPrimary := clusterMap.FindStripe(key, group); !isPrimary {
			return fmt.Errorf("group %d is %s, and takes no item outside its key ranges", group, clusterMap.Groups[group].State)
		}
	}
	return nil
}

func (n *node) validateProposal(path string, ballot register.Ballot, proposal *register.Proposal) error {
	if proposal == nil {
		return n.validateChange(path, ballot.Time)
	}
	return n.validateChange(path, max(ballot.Time, proposal.State.GetHighestBirth()))
}

// authorizeBallot checks a message of a proposer. proposal is nil if it carries none.
func (n *node) authorizeBallot(peer *identity.Peer, path string, ballot register.Ballot, proposal *register.Proposal) error {
	if err := n.validateProposal(path, ballot, proposal); err != nil {
		return err
	}
	granted := signing.Rights{Peer: peer}.GetProposalPermissions(path)
	if granted == 0 {
		return newDenial(peer, "change this path")
	}
	if proposal == nil || granted == signing.ChangePermissions {
		return nil
	}
	proposed := &proposal.State
	if granted == access.Write && proposed.IsReadable() || granted == access.Delete && !addsReadableVersion(proposed, nil) {
		return nil
	}
	// A failed check-and-set proposes the value that it found. If this node lacks
	// that value, the writer needs a [register.Origin] or a delegate.
	record, err := n.replica.GetRecord(n.clusterMap.HashPath(path))
	if latest := &record.GetLatest().State; err == nil &&
		(granted == access.Write && keepsDeletion(proposed.Value, &latest.Value) ||
			granted == access.Delete && !addsReadableVersion(proposed, latest)) {
		return nil
	}
	return newDenial(peer, "%v this path", signing.ChangePermissions&^granted)
}

// keepsDeletion reports whether proposed differs from latest at most by its custom metadata and revision,
// and by the refresh of a soft-deleted secret.
func keepsDeletion(proposed register.Value, latest *register.Value) bool {
	proposed.CustomMetadata, proposed.Revision, proposed.Rollback = latest.CustomMetadata, latest.Revision, latest.Rollback
	return proposed == *latest || latest.IsSoftDeleted() && latest.IsLogicallyEqual(&proposed)
}

// addsReadableVersion reports whether proposed has a readable version that known, which may be nil, lacks, or
// makes a replaced version the readable latest.
func addsReadableVersion(proposed, known *register.State) bool {
	if known != nil && proposed.IsReadable() && proposed.Version != known.Version {
		return true
	}
	for value := range proposed.AllNamedVersions() {
		if value.IsReadable() && !namesVersion(known, value) {
			return true
		}
	}
	return false
}

// namesVersion reports whether known, which may be nil, has value as a version or as an evicted predecessor.
func namesVersion(known *register.State, value *register.Value) bool {
	if known == nil {
		return false
	}
	for knownValue := range known.AllNamedVersions() {
		if knownValue.IsEqualExceptRevision(value) {
			return true
		}
	}
	return false
}

// authorizeAccept also permits a proposer the value of an origin that it could write back, unless
// a later ballot is committed. It could otherwise replay an old deletion or put.
func (n *node) authorizeAccept(peer *identity.Peer, request *register.AcceptRequest) error {
	path, proposal, origin := request.Path, &request.Proposal, request.Origin
	denial := n.authorizeBallot(peer, path, proposal.Ballot, proposal)
	if origin == nil || !errors.Is(denial, client.ErrPermissionDenied) || !(signing.Rights{Peer: peer}).MayPropose(path) ||
		!origin.Proposal.State.IsEqualExceptRevision(&proposal.State.Value) ||
		!proposal.Ballot.IsAbove(origin.Proposal.Ballot) {
		return denial
	}
	record, err := n.replica.GetRecord(n.clusterMap.HashPath(path))
	if err != nil || !origin.Proposal.Ballot.IsAbove(record.Committed.Ballot) {
		return denial
	}
	return n.authorizeWriteBack(peer, &register.AcceptRequest{Path: path, Proposal: origin.Proposal, Certificate: origin.Certificate})
}

// authorizeWriteBack permits any peer with a right to the path a proposal that its signer could
// send itself. A delegate resolves any other.
func (n *node) authorizeWriteBack(peer *identity.Peer, request *register.AcceptRequest) error {
	if peer.GetPermissions(request.Path) == 0 {
		return newDenial(peer, "write back a proposal for this path")
	}
	signer, _, err := n.verifier.ParseSigner(request.Certificate)
	if err == nil {
		err = request.Proposal.VerifySignature(n.verifier, request.Path, request.Certificate)
	}
	if err != nil {
		return newDenial(peer, "write back this proposal: %v", err)
	}
	return n.authorizeAccept(signer, request)
}

// authorizeCommand keeps a client from posing as this node: a command without a certificate would
// pass for the node's own.
func (n *node) authorizeCommand(peer *identity.Peer, request *register.SubmitRequest) error {
	if err := n.validateChange(request.Path, request.Command.Birth); err != nil {
		return err
	}
	if !(signing.Rights{Peer: peer}).MaySubmit(request.Path, &request.Command) || len(request.Certificate) == 0 {
		return newDenial(peer, "submit this command of kind %d for this path", request.Command.Kind)
	}
	return nil
}
