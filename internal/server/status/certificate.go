package status

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

const (
	// MaxClientCertificateCount bounds [Node.ClientCertificates].
	MaxClientCertificateCount = 8
	// renewalPeriod is the time before its expiry from which a certificate is due for renewal.
	renewalPeriod = 21 * 24 * time.Hour
)

// CertificateRole is the kind of holder of a certificate.
type CertificateRole string

// The roles. RoleClient includes the certificate with which a gateway calls the nodes.
const (
	RoleAuthority CertificateRole = "authority"
	RoleNode      CertificateRole = "node"
	RoleGateway   CertificateRole = "gateway"
	RoleCollector CertificateRole = "collector"
	RoleMapServer CertificateRole = "map-server"
	RoleMonitor   CertificateRole = "monitor"
	RoleOperator  CertificateRole = "operator"
	RoleClient    CertificateRole = "client"
)

// Certificate is the validity period of one certificate.
type Certificate struct {
	Role CertificateRole `json:"role"`
	// Name is the holder's name or address.
	Name              string `json:"name"`
	ExpiryUnixSeconds uint64 `json:"expiry_unix_seconds"`
	// LifetimeSeconds is 0 if it is unknown.
	LifetimeSeconds uint64 `json:"-"`
}

// NewCertificate returns the validity period of parsed.
func NewCertificate(role CertificateRole, name string, parsed *x509.Certificate) Certificate {
	return Certificate{
		Role: role, Name: name, ExpiryUnixSeconds: uint64(max(parsed.NotAfter.Unix(), 0)),
		LifetimeSeconds: uint64(max(parsed.NotAfter.Unix()-parsed.NotBefore.Unix(), 0)),
	}
}

// FindExpiredCertificate returns the certificate whose expiry has failed a handshake with err, or nil. Nothing has
// verified its signature.
func FindExpiredCertificate(err error) *x509.Certificate {
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	if isInvalid && invalid.Reason == x509.Expired {
		return invalid.Cert
	}
	return nil
}

// Code implements [codec.Message] for the roles that call a node and are no node.
func (c *Certificate) Code(coder *codec.Codec) {
	coder.String((*string)(&c.Role))
	coder.Require(c.Role == RoleClient || c.Role == RoleOperator || c.Role == RoleMonitor)
	coder.String(&c.Name)
	codec.Uint(coder, &c.ExpiryUnixSeconds)
	codec.Uint(coder, &c.LifetimeSeconds)
}

// GetRenewalTime returns the Unix time in seconds from which c is due for renewal: renewalPeriod before its
// expiry, or a third of its lifetime if that is less. A short-lived certificate is thus not always due.
func (c *Certificate) GetRenewalTime() uint64 {
	period := uint64(renewalPeriod / time.Second)
	if c.LifetimeSeconds > 0 {
		period = min(period, c.LifetimeSeconds/3)
	}
	return c.ExpiryUnixSeconds - min(period, c.ExpiryUnixSeconds)
}

// SortCertificates orders certificates by renewal time, and removes duplicates.
func SortCertificates(certificates []Certificate) []Certificate {
	slices.SortFunc(certificates, func(a, b Certificate) int {
		return cmp.Or(cmp.Compare(a.GetRenewalTime(), b.GetRenewalTime()), cmp.Compare(a.Role, b.Role),
			cmp.Compare(a.Name, b.Name))
	})
	return slices.Compact(certificates)
}

// IsDue reports whether c is due for renewal at now.
func (c *Certificate) IsDue(now time.Time) bool { return c.GetRenewalTime() <= uint64(now.Unix()) }

// ListCertificates returns every certificate that r knows of, by renewal time.
func (r *Report) ListCertificates() []Certificate {
	certificates := slices.Concat(r.Certificates, r.expiredCertificates)
	for _, gateway := range r.Gateways {
		if expiry := gateway.CertificateExpiryUnixSeconds; expiry > 0 {
			certificates = append(certificates,
				Certificate{Role: RoleGateway, Name: gateway.getAddress(), ExpiryUnixSeconds: expiry})
		}
	}
	for _, id := range r.selectMembers(func(_ *Group, node *Node) bool { return node != nil }) {
		node := r.FindNode(id)
		own := Certificate{Role: RoleNode, Name: id.String(), ExpiryUnixSeconds: node.CertificateExpiryUnixSeconds}
		certificates = append(append(certificates, own), node.ClientCertificates...)
	}
	return removeSuperseded(SortCertificates(certificates), time.Now())
}

// removeSuperseded omits each expired certificate whose holder has called with a later one. Nodes report
// a caller's certificate for some minutes after its last use.
func removeSuperseded(certificates []Certificate, now time.Time) []Certificate {
	latestExpiries := map[Certificate]uint64{}
	for _, certificate := range certificates {
		holder := Certificate{Role: certificate.Role, Name: certificate.Name}
		latestExpiries[holder] = max(latestExpiries[holder], certificate.ExpiryUnixSeconds)
	}
	return slices.DeleteFunc(certificates, func(c Certificate) bool {
		return c.ExpiryUnixSeconds < min(uint64(now.Unix()), latestExpiries[Certificate{Role: c.Role, Name: c.Name}])
	})
}

func (r *Report) listCertificateProblems(now time.Time) []Problem {
	problem := Problem{
		State: StateDegraded, Action: "Renew them, and copy them to their hosts:",
		Command: "sharevault certificate renew CERTIFICATE_FILE...",
	}
	for _, certificate := range r.ListCertificates() {
		if !certificate.IsDue(now) {
			break
		}
		expiry, verb := time.Unix(int64(certificate.ExpiryUnixSeconds), 0), "expires"
		if expiry.Before(now) {
			verb = "expired"
			// A client may have left for good. The outage of a server is the effect of its expiry.
			if certificate.Role != RoleClient && certificate.Role != RoleOperator {
				problem.State = StateActionRequired
				problem.lowersAvailability = problem.lowersAvailability || certificate.Role == RoleNode
			}
		}
		problem.Details = append(problem.Details,
			fmt.Sprintf("%s %s %s %s", certificate.Role, certificate.Name, verb,
				expiry.UTC().Format("2006-01-02 15:04 UTC")))
		if certificate.Role == RoleAuthority {
			problem.State = StateActionRequired
			problem.Action = "Rotate the authority first:"
			problem.Command = "sharevault keys authority add NEW_KEY_FILE"
		}
	}
	if problem.Details == nil {
		return nil
	}
	problem.Text = formatQuantity(len(problem.Details), "certificate") + " due for renewal"
	return []Problem{problem}
}
