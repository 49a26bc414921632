package identity

import (
	"testing"

	"sharevault/internal/atomicfile"
	"sharevault/internal/knownbugtest"
)

func TestAuthorityFileTruncatedBetweenCertificatesIsAdopted(t *testing.T) {
	f := newRenewalFixture(t)
	f.savePeer(Peer{Role: RoleOperator})
	first := EncodeCertificate(f.authority.certificate)
	f.checkError(atomicfile.Write(f.authorityFile, append(first, EncodeCertificate(newRenewalFixture(t).authority.certificate)...)))
	credentials, err := LoadCredentials(f.authorityFile, f.certificateFile, f.keyFile)
	f.checkError(err)
	previous := credentials.GetSnapshot()
	f.checkError(atomicfile.Write(f.authorityFile, first))
	err = credentials.ReloadFiles()
	knownbugtest.ExpectSymptom(t, "truncated-authority-file-is-adopted", err == nil && credentials.GetSnapshot() != previous,
		"the error of the reload is %v", err)
}
