package provision

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// httpsSuccessorsFile belongs in the bundles of collectors only: with it, a stolen HTTPS key never expires.
var httpsSuccessorsFile = filepath.Join(KeyDirectory, identity.HTTPSSuccessorsFileName)

// saveHTTPSSuccessors keeps the successors of the HTTPS certificates of processes, and drops all others. It issues
// missing ones only if the authority's key is present, because a run that adds no process does not need that.
func (g *generator) saveHTTPSSuccessors(processes []Process) error {
	file := g.getPath(httpsSuccessorsFile)
	previous, _ := identity.LoadCertificates(file) // A damaged file is issued again.
	var all []*x509.Certificate
	for _, server := range processes {
		if server.Kind != KindGateway && server.Kind != KindMonitor {
			continue
		}
		current, err := identity.LoadCertificate(GetTLSFiles(g.Directory, server.Name+httpsSuffix).CertificateFile)
		if err != nil {
			return err
		}
		successors := identity.ListHTTPSSuccessors(previous, current, server.Name)
		if authority, keyErr := g.getAuthority(); len(successors) == 0 && keyErr == nil {
			if successors, err = authority.IssueHTTPSSuccessors(current, server.Name); err != nil {
				return err
			}
		}
		all = append(all, successors...)
	}
	switch {
	case slices.EqualFunc(all, previous, (*x509.Certificate).Equal):
		return nil
	case len(all) == 0:
		return os.Remove(file)
	default:
		return atomicfile.Write(file, identity.EncodeCertificates(all))
	}
}
