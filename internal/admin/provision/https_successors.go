package provision

import (
	"crypto/x509"
	"fmt"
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
// It adds to result each certificate of the cluster's authority that has none.
func (g *generator) saveHTTPSSuccessors(result *Result) error {
	authorities, err := identity.LoadAuthorities(g.getPath(AuthorityFile))
	if err != nil {
		return err
	}
	file := g.getPath(httpsSuccessorsFile)
	previous, _ := identity.LoadCertificates(file) // A damaged file is issued again.
	var all []*x509.Certificate
	for _, server := range result.Processes {
		if server.Kind != KindGateway && server.Kind != KindMonitor {
			continue
		}
		certificateFile := GetTLSFiles(g.Directory, server.Name+httpsSuffix).CertificateFile
		current, err := identity.LoadCertificate(certificateFile)
		if err != nil {
			return err
		}
		successors := identity.ListHTTPSSuccessors(previous, current, server.Name)
		if authority, keyErr := g.getAuthority(); len(successors) == 0 && keyErr == nil {
			if successors, err = authority.IssueHTTPSSuccessors(current, server.Name); err != nil {
				return err
			}
		}
		isOwn := identity.VerifyCertificate(authorities, current, x509.ExtKeyUsageAny, current.NotAfter) == nil
		if len(successors) == 0 && isOwn {
			result.CertificateProblems = append(result.CertificateProblems, fmt.Sprintf(
				"%s has no successor, so %s cannot renew it; that needs the authority's key, and an HTTPS lifetime of %v or more",
				certificateFile, server.Name, identity.MinRenewableHTTPSLifetime))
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
