// Package identity issues and loads the certificates and keys of a cluster.
//
// One authority signs an Ed25519 certificate for each node, client and
// operator. The certificate names its holder in a URI subject alternative name. A collector countersigns
// those of joined nodes, and the renewals of servers.
package identity

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"strconv"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Role determines which requests a peer may send.
type Role uint8

// The zero Role is invalid.
const (
	RoleNode Role = iota + 1
	RoleClient
	RoleOperator
	// RoleMonitor may request the status of nodes and their revoked keys.
	RoleMonitor
	// RoleMapServer runs the map service, and may send nothing to a node.
	RoleMapServer
	// RoleCollector receives message logs, and countersigns joins and renewals. It may fetch only the map,
	// revocations and absences from a node.
	RoleCollector
	// RoleProvisioner signs a [JoinOrder] within its [JoinRights]. It may fetch the same as a collector.
	RoleProvisioner
)

var roleNames = map[Role]string{
	RoleNode: "node", RoleClient: "client", RoleOperator: "operator", RoleMapServer: "map-server", RoleMonitor: "monitor",
	RoleCollector: "collector", RoleProvisioner: "provisioner",
}

func (r Role) String() string {
	if name, isKnown := roleNames[r]; isKnown {
		return name
	}
	return fmt.Sprintf("Role(%d)", uint8(r))
}

// Peer is the identity in a certificate.
type Peer struct {
	Role Role
	// Name is an optional label.
	Name string
	// Node and Incarnation are zero unless Role is RoleNode.
	Node        placement.NodeID
	Incarnation placement.Incarnation
	// Rights is zero unless Role is RoleClient.
	Rights access.Rights
	// JoinRights is zero unless Role is RoleProvisioner.
	JoinRights JoinRights
}

// GetPermissions returns the operations that p may perform on path. Only an
// operator changes reserved paths, and it has no access to any other path.
func (p *Peer) GetPermissions(path string) access.Permission {
	switch isReserved := access.IsReserved(path); {
	case p.Role == RoleOperator && isReserved:
		return access.AllPermissions
	case p.Role == RoleClient && isReserved:
		return access.Read
	default:
		return p.Rights.GetPermissions(path)
	}
}

// IsSameHolder reports whether p and other differ in nothing but their rights.
func (p Peer) IsSameHolder(other Peer) bool {
	other.Rights, other.JoinRights = p.Rights, p.JoinRights
	return p == other
}

func (p Peer) String() string {
	if p.Role == RoleNode {
		return fmt.Sprintf("node %s incarnation %d", p.Node, p.Incarnation)
	}
	return fmt.Sprintf("%s %q", p.Role, p.Name)
}

const (
	uriScheme        = "sharevault"
	uriFormatVersion = "v1"
	maxNameSize      = 255
)

func (p Peer) validateFields() error {
	switch {
	case roleNames[p.Role] == "":
		return fmt.Errorf("peer has unknown role %d", uint8(p.Role))
	case len(p.Name) > maxNameSize:
		return fmt.Errorf("peer name has %d bytes, expected at most %d", len(p.Name), maxNameSize)
	case p.Role != RoleNode && (p.Node != placement.NodeID{} || p.Incarnation != 0):
		return fmt.Errorf("peer with role %s has a node identifier or an incarnation", p.Role)
	case p.Role != RoleClient && !p.Rights.IsZero():
		return fmt.Errorf("peer with role %s has rights, which only a client has", p.Role)
	case p.Role != RoleProvisioner && p.JoinRights != JoinRights{}:
		return fmt.Errorf("peer with role %s has join rights, which only a provisioner has", p.Role)
	case p.Role == RoleProvisioner && (p.JoinRights.groups == "" || p.JoinRights.DailyLimit == 0):
		return fmt.Errorf("provisioner has the groups [%s] and a daily limit of %d, expected a group and at least 1",
			p.JoinRights.groups, p.JoinRights.DailyLimit)
	case p.Node.Member >= placement.GroupSize:
		return fmt.Errorf("peer has member index %d, expected less than %d", p.Node.Member, placement.GroupSize)
	case p.Role == RoleNode && p.Incarnation == 0:
		return fmt.Errorf("node %s has incarnation 0, expected at least 1", p.Node)
	}
	return nil
}

func (p Peer) formatURI() *url.URL {
	query := url.Values{"name": {p.Name}}
	if p.Role == RoleNode {
		query.Set("group", strconv.Itoa(int(p.Node.Group)))
		query.Set("member", strconv.Itoa(int(p.Node.Member)))
		query.Set("incarnation", strconv.FormatUint(uint64(p.Incarnation), 10))
	}
	if !p.Rights.IsZero() {
		query.Set("rights", p.Rights.String())
	}
	if p.Role == RoleProvisioner {
		query.Set("groups", p.JoinRights.groups)
		query.Set("daily_limit", strconv.FormatUint(uint64(p.JoinRights.DailyLimit), 10))
	}
	return &url.URL{Scheme: uriScheme, Host: uriFormatVersion, Path: "/" + p.Role.String(), RawQuery: query.Encode()}
}

// parseURI accepts only the exact output of formatURI. The final comparison
// therefore also rejects malformed rights and numbers.
func parseURI(uri *url.URL) (Peer, error) {
	query := uri.Query()
	parseNumber := func(key string) uint64 {
		number, _ := strconv.ParseUint(query.Get(key), 10, 64)
		return number
	}
	peer := Peer{
		Name:        query.Get("name"),
		Node:        placement.NodeID{Group: placement.GroupID(parseNumber("group")), Member: placement.MemberIndex(parseNumber("member"))},
		Incarnation: placement.Incarnation(parseNumber("incarnation")),
		JoinRights:  JoinRights{groups: query.Get("groups"), DailyLimit: uint32(parseNumber("daily_limit"))},
	}
	peer.Rights, _ = access.ParseRights(query.Get("rights"))
	for role, name := range roleNames {
		if uri.Path == "/"+name {
			peer.Role = role
		}
	}
	if peer.formatURI().String() != uri.String() {
		return Peer{}, fmt.Errorf("certificate URI %q is not a %s %s identity", uri, uriScheme, uriFormatVersion)
	}
	if err := peer.validateFields(); err != nil {
		return Peer{}, err
	}
	return peer, nil
}

// ParsePeer returns the identity in certificate without verifying its signature.
func ParsePeer(certificate *x509.Certificate) (Peer, error) {
	if certificate.PublicKeyAlgorithm != x509.Ed25519 {
		return Peer{}, fmt.Errorf("certificate has a key of type %s, expected Ed25519", certificate.PublicKeyAlgorithm)
	}
	if len(certificate.URIs) != 1 {
		return Peer{}, fmt.Errorf("certificate has %d URI names, expected 1", len(certificate.URIs))
	}
	return parseURI(certificate.URIs[0])
}

// IsForeignNode reports whether p is a node of another group than the one that has its index in clusterMap.
func (p Peer) IsForeignNode(clusterMap *placement.Map) bool {
	return p.Role == RoleNode && clusterMap.HasGroup(p.Node.Group) && !clusterMap.Groups[p.Node.Group].AcceptsCertificateName(p.Name)
}
