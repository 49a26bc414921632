package login

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

// Invariant: a certificate that names a CRL or an OCSP responder logs in only while a current answer of its issuer
// omits it, and no source lists it. The gateway contacts only URLs in certificates whose issuers it has verified and
// found not revoked.

var (
	errCertificateRevoked = newDenial("the issuer has revoked a certificate of the chain")
	errNoStatusSource     = newDenial("a certificate of the chain names its CRL or OCSP responder by no http or https URL")
	errStatusUnavailable  = fmt.Errorf("%w: the gateway has no current revocation status of the certificate; "+
		"its log has the cause", client.ErrUnavailable)
)

// statusCache holds the answers of the issuers of client certificates. It is safe for concurrent use.
type statusCache struct {
	logger  *slog.Logger
	states  token.Cache[string, statusState]
	fetches singleflight.Group
	// transport is nil except in tests.
	transport http.RoundTripper
}

type statusState struct {
	answer statusAnswer
	// fetchedAt is the start of the last successful fetch, and attemptedAt the end of the last one.
	fetchedAt, attemptedAt time.Time
	// hasFailed is the result of the last fetch.
	hasFailed bool
}

func (s *statusState) isCurrent(now time.Time, maxAge time.Duration) bool {
	return s != nil && time.Since(s.fetchedAt) < maxAge && !s.answer.isExpired(now)
}

// checkChain returns nil if no certificate of a verified chain is revoked. The last one is the role's authority.
func (c *statusCache) checkChain(attempt *attempt, role *Role, chain []*x509.Certificate) error {
	for index := len(chain) - 2; index >= 0; index-- {
		if err := c.checkCertificate(attempt, role, chain[index], chain[index+1]); err != nil {
			return err
		}
	}
	return nil
}

// checkCertificate consults every source, because a CRL can follow its issuer's OCSP responder by days.
func (c *statusCache) checkCertificate(attempt *attempt, role *Role, certificate, issuer *x509.Certificate) error {
	if len(certificate.CRLDistributionPoints)+len(certificate.OCSPServer) == 0 {
		return nil
	}
	sources := listStatusSources(certificate, issuer)
	if len(sources) == 0 {
		return errNoStatusSource
	}
	sourcesByKey := map[string]statusSource{}
	for _, source := range sources {
		sourcesByKey[fmt.Sprintf("%x %s", sha256.Sum256(role.Authorities), source.getCacheKey())] = source
	}
	judgeStates := func() error {
		err := errStatusUnavailable
		for key := range sourcesByKey {
			switch state := c.states.GetValue(key); {
			case state != nil && state.answer.listsCertificate(certificate):
				return errCertificateRevoked
			case state.isCurrent(attempt.now, maxKeyAge):
				err = nil
			}
		}
		return err
	}
	c.refreshDueStates(attempt, role, sourcesByKey, judgeStates() == nil)
	return judgeStates()
}

// refreshDueStates fetches concurrently. If hasAnswer is true, it does not wait for a source that has failed within
// keyRefreshAge, which could delay each login by fetchTimeout.
func (c *statusCache) refreshDueStates(attempt *attempt, role *Role, sourcesByKey map[string]statusSource, hasAnswer bool) {
	var awaitedFetches []<-chan singleflight.Result
	ctx, now := context.WithoutCancel(attempt.ctx), attempt.now
	for key, source := range sourcesByKey {
		state := c.states.GetValue(key)
		if state.isCurrent(now, keyRefreshAge) {
			continue
		}
		fetch := c.fetches.DoChan(key, func() (any, error) { return nil, c.refreshState(ctx, key, role, source, now) })
		if !hasAnswer || state == nil || !state.hasFailed || time.Since(state.attemptedAt) >= keyRefreshAge {
			awaitedFetches = append(awaitedFetches, fetch)
		}
	}
	for _, fetch := range awaitedFetches {
		select {
		case <-fetch:
		case <-attempt.ctx.Done():
		}
	}
}

func (c *statusCache) refreshState(ctx context.Context, key string, role *Role, source statusSource, now time.Time) error {
	var state statusState
	if cached := c.states.GetValue(key); cached != nil {
		state = *cached
	}
	startedAt := time.Now()
	if startedAt.Sub(state.attemptedAt) < minFetchInterval {
		return nil
	}
	answer, err := source.fetchAnswer(ctx, c.getTransport(role))
	if err == nil && answer.isExpired(now) {
		err = fmt.Errorf("the answer of %v has expired", answer.thisUpdate)
	}
	if err == nil {
		answer.addRevocations(&state.answer, now)
		state.answer.revokedSerials = answer.revokedSerials
		if answer.thisUpdate.Before(state.answer.thisUpdate) && !state.answer.isFutureDated(now) {
			err = fmt.Errorf("the answer of %v precedes an earlier one", answer.thisUpdate)
		}
	}
	if state.attemptedAt, state.hasFailed = time.Now(), err != nil; state.hasFailed {
		c.logger.Warn("cannot fetch the revocation status of a client certificate", "url", source.url, "error", err)
	} else {
		state.answer, state.fetchedAt = answer, startedAt
	}
	c.states.SetValue(key, &state)
	return err
}

func (c *statusCache) getTransport(role *Role) http.RoundTripper {
	if c.transport != nil {
		return c.transport
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	roots.AppendCertsFromPEM(role.Authorities)
	return newFetchTransport(&tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots})
}
