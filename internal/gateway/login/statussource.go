package login

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/crypto/ocsp"

	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

// maxStatusSize admits a CRL of about 400,000 certificates.
const maxStatusSize = 16 << 20

var issuingDistributionPointID = asn1.ObjectIdentifier{2, 5, 29, 28}

// statusAnswer is a verified CRL or OCSP response.
type statusAnswer struct {
	// revokedSerials maps a decimal serial number to the latest thisUpdate of the answers that have listed it.
	revokedSerials map[string]time.Time
	// nextUpdate is zero if the issuer has named no end.
	thisUpdate, nextUpdate time.Time
}

func (a *statusAnswer) isExpired(now time.Time) bool {
	return !a.nextUpdate.IsZero() && now.After(a.nextUpdate)
}

func (a *statusAnswer) isFutureDated(now time.Time) bool {
	return a.thisUpdate.After(now.Add(token.MaxClockSkew))
}

// addRevocations adds those of held that a does not release.
//
// Invariant: every verified answer adds its revocations. Only an answer that is dated after each one that has listed
// a certificate, and not after now, releases it, because plain HTTP lets the network replay any other.
func (a *statusAnswer) addRevocations(held *statusAnswer, now time.Time) {
	isFuture := a.isFutureDated(now)
	for serial, listedAt := range held.revokedSerials {
		if _, isListed := a.revokedSerials[serial]; !a.thisUpdate.After(listedAt) || isFuture && !isListed {
			a.revokedSerials[serial] = listedAt
		}
	}
}

func (a *statusAnswer) listsCertificate(certificate *x509.Certificate) bool {
	_, isListed := a.revokedSerials[certificate.SerialNumber.String()]
	return isListed
}

// statusSource is a URL at which issuer publishes whether certificate is revoked.
type statusSource struct {
	url                 string
	isOCSP              bool
	certificate, issuer *x509.Certificate
}

func listStatusSources(certificate, issuer *x509.Certificate) (sources []statusSource) {
	for index, text := range slices.Concat(certificate.CRLDistributionPoints, certificate.OCSPServer) {
		if parsed, err := url.Parse(text); err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") {
			sources = append(sources, statusSource{text, index >= len(certificate.CRLDistributionPoints), certificate, issuer})
		}
	}
	return sources
}

// getCacheKey includes every input of the verification of an answer.
func (s statusSource) getCacheKey() string {
	scope := fmt.Sprint(s.certificate.IsCA)
	if s.isOCSP {
		scope = s.certificate.SerialNumber.String()
	}
	return fmt.Sprintf("%x %s %s", sha256.Sum256(s.issuer.Raw), scope, s.url)
}

func (s statusSource) fetchAnswer(ctx context.Context, transport http.RoundTripper) (answer statusAnswer, err error) {
	var ocspRequest []byte
	parseAnswer := s.parseList
	if s.isOCSP {
		if ocspRequest, err = ocsp.CreateRequest(s.certificate, s.issuer, nil); err != nil {
			return answer, err
		}
		parseAnswer = s.parseResponse
	}
	content, err := fetchDocument(ctx, transport, s.url, ocspRequest, maxStatusSize)
	if err != nil {
		return answer, err
	}
	return parseAnswer(content)
}

func (s statusSource) parseList(content []byte) (answer statusAnswer, err error) {
	if block, _ := pem.Decode(content); block != nil {
		content = block.Bytes
	}
	signed, err := x509.ParseDERCRL(content) //nolint:staticcheck // Its successor refuses version 1, which RFC 5280 requires.
	if err != nil {
		return answer, err
	}
	if usage := s.issuer.KeyUsage; usage != 0 && usage&x509.KeyUsageCRLSign == 0 {
		return answer, errors.New("the key usage of the issuer does not include CRLs")
	}
	if err := s.issuer.CheckCRLSignature(signed); err != nil { //nolint:staticcheck // It takes the result of ParseDERCRL.
		return answer, err
	}
	list := &signed.TBSCertList
	for _, extension := range list.Extensions {
		isScope := extension.Id.Equal(issuingDistributionPointID)
		if isScope && !s.isInScope(extension.Value) || !isScope && extension.Critical {
			return answer, fmt.Errorf("the CRL has extension %v, so it may omit the certificate", extension.Id)
		}
	}
	answer = statusAnswer{revokedSerials: map[string]time.Time{}, thisUpdate: list.ThisUpdate, nextUpdate: list.NextUpdate}
	for _, entry := range list.RevokedCertificates {
		answer.revokedSerials[entry.SerialNumber.String()] = list.ThisUpdate
	}
	return answer, nil
}

// isInScope reports whether a CRL with this issuing distribution point (RFC 5280, 5.2.5) lists s.certificate
// whatever the reason of its revocation.
func (s statusSource) isInScope(extensionValue []byte) bool {
	var scope struct {
		Name            asn1.RawValue  `asn1:"optional,tag:0"`
		OnlyLeaves      bool           `asn1:"optional,tag:1"`
		OnlyAuthorities bool           `asn1:"optional,tag:2"`
		OnlyReasons     asn1.BitString `asn1:"optional,tag:3"`
		IsIndirect      bool           `asn1:"optional,tag:4"`
		OnlyAttributes  bool           `asn1:"optional,tag:5"`
	}
	if _, err := asn1.Unmarshal(extensionValue, &scope); err != nil {
		return false
	}
	const uriTag = 6
	name, err := asn1.Marshal(asn1.RawValue{Class: asn1.ClassContextSpecific, Tag: uriTag, Bytes: []byte(s.url)})
	isOtherKind := scope.OnlyAttributes || scope.OnlyLeaves && s.certificate.IsCA || scope.OnlyAuthorities && !s.certificate.IsCA
	return err == nil && !isOtherKind && scope.OnlyReasons.BitLength == 0 &&
		(len(scope.Name.Bytes) == 0 || bytes.Contains(scope.Name.Bytes, name))
}

func (s statusSource) parseResponse(content []byte) (answer statusAnswer, err error) {
	// Given the issuer, the library refuses an intermediate that embeds its own certificate, and accepts any signer that
	// the issuer has certified, such as the revoked client. Without it, it checks the signature by the embedded one.
	response, err := ocsp.ParseResponseForCert(content, s.certificate, nil)
	if err != nil {
		return answer, err
	}
	if response.CheckSignatureFrom(s.issuer) != nil && !s.isDelegatedResponder(response.Certificate) {
		return answer, errors.New("the signer of the OCSP response is no valid responder of the issuer")
	}
	if response.Status == ocsp.Unknown {
		return answer, errors.New("the OCSP responder does not know the certificate")
	}
	answer = statusAnswer{revokedSerials: map[string]time.Time{}, thisUpdate: response.ThisUpdate, nextUpdate: response.NextUpdate}
	if answer.nextUpdate.IsZero() {
		answer.nextUpdate = answer.thisUpdate.Add(maxKeyAge)
	}
	if response.Status != ocsp.Good {
		answer.revokedSerials[s.certificate.SerialNumber.String()] = response.ThisUpdate
	}
	return answer, nil
}

// isDelegatedResponder returns false for nil.
func (s statusSource) isDelegatedResponder(signer *x509.Certificate) bool {
	return signer != nil && slices.Contains(signer.ExtKeyUsage, x509.ExtKeyUsageOCSPSigning) && !time.Now().After(signer.NotAfter) &&
		s.issuer.CheckSignature(signer.SignatureAlgorithm, signer.RawTBSCertificate, signer.Signature) == nil
}
