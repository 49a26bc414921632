package provision

import (
	"errors"
	"fmt"
	"os"

	"sharevault/internal/access"
	"sharevault/internal/atomicfile"
	"sharevault/internal/identity"
)

// httpsSuffix follows a gateway's name in the names of its HTTPS certificate and key.
const httpsSuffix = "-https"

func newClientPeer(name string) identity.Peer {
	return identity.Peer{Role: identity.RoleClient, Name: name, Rights: access.GetFullRights()}
}

// issueCertificate writes the certificate last, so its presence marks complete credentials.
func (g *generator) issueCertificate(peer identity.Peer, name string) error {
	authority, err := g.getAuthority()
	if err != nil {
		return err
	}
	credentials, err := authority.Issue(peer)
	if err != nil {
		return err
	}
	files := GetTLSFiles(g.Directory, name)
	return credentials.Save(files.CertificateFile, files.KeyFile)
}

// createKeys gives process its first identity.
func (g *generator) createKeys(process Process) error {
	switch process.Kind {
	case KindNode:
		return g.createNodeIdentity(process.Name, identity.Peer{Role: identity.RoleNode, Node: process.node, Incarnation: 1})
	case KindGateway:
		return g.issueCertificate(newClientPeer(process.Name), process.Name)
	default:
		return g.issueCertificate(identity.Peer{Role: identity.RoleMapServer, Name: process.Name}, process.Name)
	}
}

// createNodeIdentity keeps the node key of an interrupted call.
func (g *generator) createNodeIdentity(name string, peer identity.Peer) error {
	if _, err := identity.CreateNodeKey(GetNodeKeyFile(g.Directory, name)); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return g.issueCertificate(peer, name)
}

func (g *generator) ensureHTTPSCertificate(gateway Process) error {
	files := GetTLSFiles(g.Directory, gateway.Name+httpsSuffix)
	if hasFile(files.CertificateFile) {
		certificate, err := identity.LoadCertificate(files.CertificateFile)
		for _, name := range gateway.httpsNames {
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
	certificate, key, err := authority.IssueHTTPS(gateway.httpsNames)
	if err != nil {
		return err
	}
	if err := atomicfile.Write(files.KeyFile, key); err != nil {
		return err
	}
	return atomicfile.Write(files.CertificateFile, certificate)
}
