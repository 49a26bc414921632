package provision

import (
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// A certificate is renewed once less than 1/expiryDivisor of its lifetime remains.
const expiryDivisor = 10

// renewExpiredCopies renews the certificates of the servers among processes that have expired here, or soon will. It
// returns a line for each that it cannot renew.
//
// A server renews only the file on its host, so a bundle would not start on a new one. A new node needs no
// renewal, because `node replace` gives it another certificate.
func (g *generator) renewExpiredCopies(processes []Process) (problems []string) {
	for _, server := range processes {
		for _, name := range []string{server.Name, server.Name + httpsSuffix} {
			file := GetTLSFiles(g.Directory, name).CertificateFile
			certificate, err := identity.LoadCertificate(file)
			if server.Kind == KindNode || err != nil ||
				time.Until(certificate.NotAfter) >= identity.GetLifetime(certificate)/expiryDivisor {
				continue
			}
			authority, err := g.getAuthority()
			if err == nil {
				_, err = authority.RenewCertificate(g.getPath(AuthorityFile), file, 0)
			}
			if err != nil {
				problems = append(problems, fmt.Sprintf("%s expires at %s, so %s cannot start on a new host after that: %v",
					file, certificate.NotAfter.Format(time.RFC3339), server.Name, err))
			}
		}
	}
	return problems
}
