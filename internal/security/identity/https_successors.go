package identity

import (
	"bytes"
	"crypto/x509"
	"net"
	"slices"
	"time"
)

// HTTPS clients accept no countersignature, so the authority signs the successors of an HTTPS certificate in
// advance. Only collectors hold them, and release each to its server when it starts.

const (
	// HTTPSSuccessorsFileName is the file of those successors, in the directory of a collector's certificate.
	HTTPSSuccessorsFileName = "https-successors"
	// successorsPerLifetime successors start during one lifetime, so one precedes the earliest time of each renewal.
	successorsPerLifetime = 3
	// MinRenewableHTTPSLifetime bounds the number of successors.
	MinRenewableHTTPSLifetime = 90 * 24 * time.Hour
)

// IsHTTPSRenewable reports whether one of authorities has issued certificate with a lifetime that has successors.
func IsHTTPSRenewable(authorities []*x509.Certificate, certificate *x509.Certificate) bool {
	return GetLifetime(certificate) >= MinRenewableHTTPSLifetime &&
		slices.ContainsFunc(authorities, func(issuer *x509.Certificate) bool {
			return certificate.CheckSignatureFrom(issuer) == nil
		})
}

// IsHTTPSSuccessor reports whether candidate differs from current only by a later validity period, and its holder.
func IsHTTPSSuccessor(candidate, current *x509.Certificate) bool {
	return bytes.Equal(candidate.RawSubjectPublicKeyInfo, current.RawSubjectPublicKeyInfo) &&
		bytes.Equal(candidate.AuthorityKeyId, current.AuthorityKeyId) &&
		slices.Equal(candidate.DNSNames, current.DNSNames) &&
		slices.EqualFunc(candidate.IPAddresses, current.IPAddresses, net.IP.Equal) &&
		GetLifetime(candidate) == GetLifetime(current) && candidate.NotAfter.After(current.NotAfter)
}

// IssueHTTPSSuccessors returns the successors of current until a expires, for the peer with holderName. It
// returns none unless current is renewable under a.
func (a *Authority) IssueHTTPSSuccessors(
	current *x509.Certificate, holderName string,
) (successors []*x509.Certificate, err error) {
	if !IsHTTPSRenewable([]*x509.Certificate{a.certificate}, current) {
		return nil, nil
	}
	interval := GetLifetime(current) / successorsPerLifetime
	for offset := interval; current.NotAfter.Add(offset).Before(a.certificate.NotAfter); {
		template := newTemplate(current.Subject.CommonName, GetLifetime(current))
		template.NotBefore, template.NotAfter = current.NotBefore.Add(offset), current.NotAfter.Add(offset)
		template.Subject.SerialNumber, template.ExtKeyUsage = holderName, current.ExtKeyUsage
		template.DNSNames, template.IPAddresses = current.DNSNames, current.IPAddresses
		successor, err := a.signCertificate(template, current.PublicKey)
		if err != nil {
			return nil, err
		}
		successors, offset = append(successors, successor), offset+interval
	}
	return successors, nil
}

// ListHTTPSSuccessors returns those of candidates that succeed current, and belong to the peer with holderName.
func ListHTTPSSuccessors(
	candidates []*x509.Certificate, current *x509.Certificate, holderName string,
) []*x509.Certificate {
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate *x509.Certificate) bool {
		return candidate.Subject.SerialNumber != holderName || !IsHTTPSSuccessor(candidate, current)
	})
}

// FindStartedSuccessor returns the last of successors that even a client with a slow clock accepts now, or nil.
func FindStartedSuccessor(successors []*x509.Certificate) *x509.Certificate {
	for _, successor := range slices.Backward(successors) {
		if IsInValidityPeriod(successor) && time.Since(successor.NotBefore) >= maxClockSkew {
			return successor
		}
	}
	return nil
}

// LoadHTTPSLeaf returns the certificate that a server with certificateFile presents.
func LoadHTTPSLeaf(certificateFile string) (*x509.Certificate, error) {
	original, err := LoadCertificate(certificateFile)
	if err != nil {
		return nil, err
	}
	return selectHTTPSLeaf(certificateFile, original), nil
}

// selectHTTPSLeaf returns the renewal beside certificateFile if that is a valid successor of original.
func selectHTTPSLeaf(certificateFile string, original *x509.Certificate) *x509.Certificate {
	renewed, err := LoadCertificate(certificateFile + RenewedSuffix)
	if err == nil && IsHTTPSSuccessor(renewed, original) && IsInValidityPeriod(renewed) {
		return renewed
	}
	return original
}
