package identity

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
)

// DefaultLifetime is the validity period of a peer's certificate.
const DefaultLifetime = 365 * 24 * time.Hour

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour
	// httpsLifetime is below the limit of 825 days that Apple's verifier enforces.
	httpsLifetime = 2 * 365 * 24 * time.Hour
	// maxClockSkew is subtracted from the start of each validity period.
	maxClockSkew = 24 * time.Hour

	firstAuthorityName = "sharevault cluster authority"
	// successorAuthorityName is the common name of each authority that a rotation adds.
	successorAuthorityName = "sharevault cluster successor authority"
)

// Authority signs the certificates of one cluster. Its key is ECDSA P-256,
// because not all HTTPS clients accept Ed25519 signatures.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.Signer
}

// NewAuthority generates a self-signed authority.
func NewAuthority() (*Authority, error) { return generateAuthority(firstAuthorityName) }

func generateAuthority(commonName string) (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := newTemplate(commonName, authorityLifetime)
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign | x509.KeyUsageCRLSign
	certificate, err := (&Authority{certificate: template, key: key}).signCertificate(template, key.Public())
	if err != nil {
		return nil, err
	}
	return &Authority{certificate: certificate, key: key}, nil
}

// LoadAuthority reads the PEM files written by [Authority.Save].
func LoadAuthority(certificateFile, keyFile string) (*Authority, error) {
	certificate, key, err := loadKeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	if !certificate.IsCA {
		return nil, fmt.Errorf("certificate %s is not a certificate authority", certificateFile)
	}
	return &Authority{certificate: certificate, key: key}, nil
}

// Save writes the certificate and the private key as PEM files with mode 0600.
func (a *Authority) Save(certificateFile, keyFile string) error {
	return saveKeyPair(certificateFile, keyFile, a.certificate, a.key)
}

// Issue is [Authority.IssueWithLifetime] with [DefaultLifetime].
func (a *Authority) Issue(peer Peer) (*Credentials, error) {
	return a.IssueWithLifetime(peer, DefaultLifetime)
}

// IssueWithLifetime generates a key and a certificate that names peer and expires
// after lifetime. Only a node's or map server's certificate is valid for a TLS server.
func (a *Authority) IssueWithLifetime(peer Peer, lifetime time.Duration) (*Credentials, error) {
	return a.issueCredentials(peer, getCommonName(peer.Role), lifetime)
}

// IssueRenewable is [Authority.Issue] for a gateway or monitor, which then renews its certificate like other servers.
func (a *Authority) IssueRenewable(peer Peer) (*Credentials, error) {
	return a.issueCredentials(peer, serverCommonName, DefaultLifetime)
}

func (a *Authority) issueCredentials(peer Peer, commonName string, lifetime time.Duration) (*Credentials, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	certificate, err := a.certifyPeer(peer, commonName, publicKey, lifetime)
	if err != nil {
		return nil, err
	}
	authorities := []*x509.Certificate{a.certificate}
	credentials := new(Credentials)
	credentials.current.Store(&Snapshot{
		Peer: peer, Certificate: certificate, key: key, Authorities: newCertificatePool(authorities), AuthorityCertificates: authorities,
	})
	return credentials, nil
}

// RenewCertificate replaces certificateFile, of a peer or an HTTPS server, with a
// certificate of the same names and key that expires after lifetime, or after its previous
// lifetime if that is 0. It may have expired, but an authority in authorityFile must have signed it.
func (a *Authority) RenewCertificate(authorityFile, certificateFile string, lifetime time.Duration) (*x509.Certificate, error) {
	authorities, err := LoadAuthorities(authorityFile)
	if err != nil {
		return nil, err
	}
	previous, err := LoadCertificate(certificateFile)
	if err != nil {
		return nil, err
	}
	if err := verifyChain(authorities, previous); err != nil {
		return nil, fmt.Errorf("verify certificate %s with authority %s: %w", certificateFile, authorityFile, err)
	}
	// A collector chooses all fields of a countersigned certificate but its identity and key.
	if proof, _ := parseCountersignature(previous); proof != nil { // verifyChain has parsed it.
		return a.renewCountersigned(certificateFile, previous, lifetime)
	}
	if previous.IsCA {
		return nil, fmt.Errorf("certificate %s is an authority, which cannot be renewed", certificateFile)
	}
	lifetime = cmp.Or(lifetime, GetLifetime(previous))
	if err := a.validateLifetime(lifetime); err != nil {
		return nil, err
	}
	template := newTemplate(previous.Subject.CommonName, lifetime)
	template.URIs, template.DNSNames, template.IPAddresses, template.ExtKeyUsage = previous.URIs, previous.DNSNames, previous.IPAddresses, previous.ExtKeyUsage
	certificate, err := a.signCertificate(template, previous.PublicKey)
	if err != nil {
		return nil, err
	}
	return certificate, atomicfile.Replace(certificateFile, EncodeCertificate(certificate))
}

func (a *Authority) renewCountersigned(
	certificateFile string, previous *x509.Certificate, lifetime time.Duration,
) (*x509.Certificate, error) {
	peer, err := ParsePeer(previous)
	if err != nil {
		return nil, err
	}
	commonName := serverCommonName
	if isListener(peer.Role) {
		commonName = getCommonName(peer.Role)
	}
	certificate, err := a.certifyPeer(peer, commonName, previous.PublicKey, cmp.Or(lifetime, GetLifetime(previous)))
	if err != nil {
		return nil, err
	}
	return certificate, atomicfile.Replace(certificateFile, EncodeCertificate(certificate))
}

func (a *Authority) validateLifetime(lifetime time.Duration) error {
	if lifetime <= 0 || time.Now().Add(lifetime).After(a.certificate.NotAfter) {
		return fmt.Errorf("lifetime is %v, expected a positive duration that ends before the authority expires at %s",
			lifetime, a.certificate.NotAfter.Format(time.RFC3339))
	}
	return nil
}

func (a *Authority) certifyPeer(
	peer Peer, commonName string, publicKey crypto.PublicKey, lifetime time.Duration,
) (*x509.Certificate, error) {
	if err := errors.Join(peer.validateFields(), a.validateLifetime(lifetime)); err != nil {
		return nil, err
	}
	template := newTemplate(commonName, lifetime)
	template.URIs, template.ExtKeyUsage = []*url.URL{peer.formatURI()}, listKeyUsages(peer.Role)
	return a.signCertificate(template, publicKey)
}

// getCommonName returns a name with a space, so no HTTPS client can match it to a host name.
func getCommonName(role Role) string { return "sharevault " + role.String() }

// isListener reports whether the holders of role accept connections with their certificates.
func isListener(role Role) bool {
	return role == RoleNode || role == RoleMapServer || role == RoleCollector
}

func listKeyUsages(role Role) []x509.ExtKeyUsage {
	if isListener(role) {
		return []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	}
	return []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
}

// IssueHTTPS generates an ECDSA P-256 key and a server certificate for hosts,
// which are DNS names or IP addresses. The certificate names no [Peer].
func (a *Authority) IssueHTTPS(hosts []string) (certificatePEM, keyPEM []byte, err error) {
	if len(hosts) == 0 {
		return nil, nil, errors.New("HTTPS certificate requires at least one host")
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template := newTemplate("sharevault gateway", httpsLifetime)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, err := a.signCertificate(template, key.Public())
	if err != nil {
		return nil, nil, err
	}
	return encodeKeyPair(certificate, key)
}

func newTemplate(commonName string, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             now.Add(-maxClockSkew),
		NotAfter:              now.Add(lifetime),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}
}

func (a *Authority) signCertificate(template *x509.Certificate, publicKey crypto.PublicKey) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, publicKey, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate: %w", err)
	}
	return x509.ParseCertificate(encoded)
}
