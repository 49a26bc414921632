package login

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"slices"
)

// Certificate is the [Credential] of [MethodCertificate].
type Certificate struct {
	// RoleName may be empty if only one role accepts Chain.
	RoleName string
	// Chain starts with the certificate whose key the TLS handshake has proved.
	Chain []*x509.Certificate
}

func (c Certificate) authenticate(attempt *attempt) (*proof, error) {
	if len(c.Chain) == 0 {
		return nil, newDenial("the connection has no client certificate")
	}
	var candidates []*Role
	if c.RoleName == "" {
		candidates = listRoles(attempt.set)
	} else if role := findRole(attempt.set, getRoleKey(c.RoleName)); role != nil {
		candidates = []*Role{role}
	}
	var accepted *proof
	refusal := newDenial("no role accepts the authority, validity period, key usage and names of the certificate")
	for _, role := range candidates {
		switch subject, err := c.findSubject(attempt, role); {
		case errors.Is(err, errStatusUnavailable):
			return nil, err
		case err != nil:
			refusal = err
		case subject != "" && accepted != nil:
			return nil, newDenial(`several roles accept the certificate; select one with the field "name"`)
		case subject != "":
			accepted = &proof{role: role, subject: subject}
		}
	}
	if accepted == nil {
		return nil, refusal
	}
	return accepted, nil
}

// findSubject returns the name under which role accepts the chain, or "". Its errors are those of a revocation check.
func (c Certificate) findSubject(attempt *attempt, role *Role) (subject string, err error) {
	leaf := c.Chain[0]
	alternativeName := findAlternativeName(role.Subjects, leaf)
	commonName := leaf.Subject.CommonName
	if !matchesAnyPattern(role.Subjects, commonName) {
		commonName = ""
	}
	if role.Method != MethodCertificate || commonName == "" && alternativeName == "" {
		return "", nil
	}
	options := x509.VerifyOptions{
		Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool(), CurrentTime: attempt.now,
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	options.Roots.AppendCertsFromPEM(role.Authorities)
	for _, intermediate := range c.Chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, _ := leaf.Verify(options) // It returns no chain with an error.
	for _, chain := range chains {
		name := alternativeName
		if commonName != "" && (isUnconstrained(chain) || slices.Contains(role.Subjects, "*")) {
			name = commonName
		}
		if name == "" {
			continue
		}
		if err = attempt.statuses.checkChain(attempt, role, chain); err == nil {
			return name, nil
		}
	}
	return "", err
}

// ConvertAuthorities returns the value of [Role.Authorities] for a PEM file. It refuses a file with other blocks,
// because every client of the cluster can read a role.
func ConvertAuthorities(content []byte) (converted []byte, err error) {
	blocks, err := identity.DecodePEMBlocks(content)
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		if _, err := x509.ParseCertificate(block.Bytes); err != nil || block.Type != "CERTIFICATE" {
			return nil, fmt.Errorf("a PEM block of type %.40q is not a valid certificate", block.Type)
		}
		converted = append(converted, pem.EncodeToMemory(&pem.Block{Type: block.Type, Bytes: block.Bytes})...)
	}
	if converted == nil {
		return nil, errors.New("found no PEM certificate")
	}
	return converted, nil
}
