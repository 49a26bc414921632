package provision

import (
	"errors"
	"fmt"
	"os"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// httpsSuffix follows a server's name in the names of its HTTPS certificate and key.
const httpsSuffix = "-https"

func newClientPeer(name string) identity.Peer {
	return identity.Peer{Role: identity.RoleClient, Name: name, Rights: access.GetFullRights()}
}

func (g *generator) issueCredentials(peer identity.Peer) (*identity.Credentials, error) {
	authority, err := g.getAuthority()
	if err != nil {
		return nil, err
	}
	return authority.Issue(peer)
}

func (g *generator) issueCertificate(peer identity.Peer, name string) error {
	credentials, err := g.issueCredentials(peer)
	if err != nil {
		return err
	}
	return g.saveCredentials(name, credentials)
}

func (g *generator) issueRenewableCertificate(peer identity.Peer) error {
	authority, err := g.getAuthority()
	if err != nil {
		return err
	}
	credentials, err := authority.IssueRenewable(peer)
	if err != nil {
		return err
	}
	return g.saveCredentials(peer.Name, credentials)
}

// saveCredentials writes the certificate last, so its presence marks complete credentials.
func (g *generator) saveCredentials(name string, credentials *identity.Credentials) error {
	files := GetTLSFiles(g.Directory, name)
	return credentials.Save(files.CertificateFile, files.KeyFile)
}

// createKeys gives process its first identity.
func (g *generator) createKeys(process Process) error {
	switch process.Kind {
	case KindNode:
		credentials, err := g.issueCredentials(identity.Peer{Role: identity.RoleNode, Name: process.certificateName, Node: process.node, Incarnation: 1})
		if err != nil {
			return err
		}
		return g.saveNodeIdentity(process.Name, credentials)
	case KindGateway:
		return g.issueRenewableCertificate(newClientPeer(process.Name))
	case KindMonitor:
		return g.issueRenewableCertificate(identity.Peer{Role: identity.RoleMonitor, Name: process.Name})
	case KindCollector:
		return g.issueCertificate(identity.Peer{Role: identity.RoleCollector, Name: process.Name}, process.Name)
	default:
		return g.issueCertificate(identity.Peer{Role: identity.RoleMapServer, Name: process.Name}, process.Name)
	}
}

// ensureNodeKey keeps the node key of an interrupted call.
func ensureNodeKey(root, name string) error {
	if _, err := identity.CreateNodeKey(GetNodeKeyFile(root, name)); !errors.Is(err, os.ErrExist) {
		return err
	}
	return nil
}

func (g *generator) saveNodeIdentity(name string, credentials *identity.Credentials) error {
	if err := ensureNodeKey(g.Directory, name); err != nil {
		return err
	}
	return g.saveCredentials(name, credentials)
}

func (g *generator) ensureHTTPSCertificate(server Process) error {
	files := GetTLSFiles(g.Directory, server.Name+httpsSuffix)
	if hasFile(files.CertificateFile) {
		certificate, err := identity.LoadCertificate(files.CertificateFile)
		for _, name := range server.httpsNames {
			if err == nil && certificate.VerifyHostname(name) != nil {
				return fmt.Errorf("%s is not valid for %q; remove it to have a new one issued", files.CertificateFile, name)
			}
		}
		return err
	}
	authority, err := g.getAuthority()
	if err != nil {
		return err
	}
	certificate, key, err := authority.IssueHTTPS(server.httpsNames)
	if err != nil {
		return err
	}
	if err := atomicfile.Write(files.KeyFile, key); err != nil {
		return err
	}
	return atomicfile.Write(files.CertificateFile, certificate)
}
