package identity

import (
	"crypto/x509"
	"fmt"
	"os"
	"slices"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
)

// RetiredSuffix follows the name of an authority file in the name of the file of its retired
// authorities. Only the audit trusts them, for the message logs of their time.
const RetiredSuffix = ".retired"

// countLineFormat is the first line of a file with several authorities. PEM readers ignore it, and
// [LoadCertificates] detects by it that the file ends between two certificates.
const countLineFormat = "# sharevault authorities v1: %d certificates\n"

// AddAuthority writes the key of a new authority to keyFile, which must not exist,
// and then makes its certificate the first one in authorityFile.
func AddAuthority(authorityFile, keyFile string) error {
	trusted, err := LoadCertificates(authorityFile)
	if err != nil {
		return err
	}
	added, err := generateAuthority(successorAuthorityName)
	if err != nil {
		return err
	}
	_, keyPEM, err := encodeKeyPair(added.certificate, added.key)
	if err != nil {
		return err
	}
	if err := atomicfile.Create(keyFile, keyPEM); err != nil {
		return fmt.Errorf("create the authority key: %w", err)
	}
	return atomicfile.Replace(authorityFile, EncodeCertificates(slices.Concat([]*x509.Certificate{added.certificate}, trusted)))
}

// HasSuccessorAuthority reports whether a rotation has added the issuer of the certificate. The holder then
// reaches nodes that have retired an earlier authority, and with it everything that was signed under it.
func (s *Snapshot) HasSuccessorAuthority() bool {
	return GetOriginalCertificate(s.Certificate).Issuer.CommonName == successorAuthorityName
}

// RetireAuthorities moves all but the first certificate of authorityFile to the
// file of its retired authorities. It changes nothing if there is only one.
func RetireAuthorities(authorityFile string) error {
	trusted, err := LoadCertificates(authorityFile)
	if err != nil || len(trusted) == 1 {
		return err
	}
	retired, err := loadRetiredAuthorities(authorityFile)
	if err != nil {
		return err
	}
	content := EncodeCertificates(slices.Concat(trusted[1:], retired))
	if err := atomicfile.WriteWithAttributes(authorityFile+RetiredSuffix, authorityFile, content); err != nil {
		return err
	}
	return atomicfile.Replace(authorityFile, EncodeCertificate(trusted[0]))
}

// LoadCertificates returns the one or more certificates in a PEM file, unverified.
func LoadCertificates(file string) (certificates []*x509.Certificate, err error) {
	content, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	blocks, err := DecodePEMBlocks(content)
	if err != nil {
		return nil, fmt.Errorf("certificate file %s: %w", file, err)
	}
	for _, block := range blocks {
		if block.Type != certificateBlockType {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("certificate file %s: %w", file, err)
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("certificate file %s contains no PEM certificate", file)
	}
	var expectedCount int
	if _, err := fmt.Sscanf(string(content), countLineFormat, &expectedCount); err == nil && len(certificates) < expectedCount {
		return nil, fmt.Errorf("certificate file %s is truncated: it has %d certificates, and its first line states %d", file, len(certificates), expectedCount)
	}
	return certificates, nil
}

// EncodeCertificates returns the content of an authority file.
func EncodeCertificates(certificates []*x509.Certificate) (content []byte) {
	if len(certificates) > 1 {
		content = fmt.Appendf(nil, countLineFormat, len(certificates))
	}
	for _, certificate := range certificates {
		content = append(content, EncodeCertificate(certificate)...)
	}
	return content
}
