package login

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// errRevoked is [token.ErrUnknown] for a token that no later read can make valid.
var errRevoked = errors.New("token is revoked")

// errRenewalUndecided reports an expired token whose announced renewal may still arrive.
var errRenewalUndecided = errors.New("the renewal of the token is undecided")

// issuer is the certificate of a gateway that has signed tokens.
type issuer struct {
	certificate *x509.Certificate
	peer        identity.Peer
	// trustedUnder is the last set of authorities that has certified it.
	trustedUnder atomic.Pointer[x509.CertPool]
}

func (i *issuer) isTrusted(authorities *x509.CertPool) bool {
	if i.trustedUnder.Load() == authorities {
		return true
	}
	if _, err := identity.VerifyIssuer(authorities, i.certificate); err != nil {
		return false
	}
	i.trustedUnder.Store(authorities)
	return true
}

// session is a token whose signature is verified. It is immutable.
type session struct {
	id                  tokenID
	accessor, roleName  string
	roleID              RoleID
	creationNonce       creationNonce
	roleKey             signedset.Key
	issuedAt, expiresAt time.Time
	issuer              *issuer
	// revocations holds those of the token, its generation, its role and its secret ID.
	revocations [4]signedset.Revocation
}

type decodedRole struct {
	entry *signedset.Entry
	role  *Role
}

// verdict is the state of a token at one time.
type verdict struct {
	record  token.Record
	session *session
	role    *Role
	// maxExpiry is the time beyond which no renewal counts.
	maxExpiry time.Time
}

// VerifyToken is [token.Verifier.VerifyToken] for tokens of both origins. A valid token needs no I/O.
func (s *Service) VerifyToken(ctx context.Context, text string) (token.Record, error) {
	if !IsLoginToken(text) {
		return s.tokens.VerifyToken(ctx, text)
	}
	verified, err := s.verifySession(ctx, text)
	return verified.record, err
}

func (s *Service) verifySession(ctx context.Context, text string) (verdict, error) {
	verified := s.getSession(text)
	if verified == nil {
		return verdict{}, token.ErrUnknown
	}
	arrivedAt := time.Now()
	readAt, isFresh := s.tokens.GetReadTime(arrivedAt)
	result, err := s.checkSession(verified, arrivedAt)
	// getGraceTime returns the time after instant for which the intent of a renewal may still become durable.
	getGraceTime := func(instant time.Time) time.Duration {
		if !errors.Is(err, token.ErrExpired) || !result.record.ExpiresAt.Before(result.maxExpiry) {
			return 0
		}
		return result.record.ExpiresAt.Add(intentGracePeriod).Sub(s.tokens.GetTimeRange(instant).Earliest)
	}
	// A later read may bring the role or a renewal.
	isSettled := func() bool {
		if errors.Is(err, token.ErrExpired) {
			return getGraceTime(readAt) <= 0 && !readAt.Before(arrivedAt) ||
				s.tokens.GetTimeRange(readAt).Earliest.After(result.record.ExpiresAt.Add(maxChangeDuration))
		}
		return err == nil && isFresh || errors.Is(err, errRevoked) || err != nil && !readAt.Before(arrivedAt)
	}
	if !isSettled() {
		if graceTime := getGraceTime(arrivedAt); graceTime > 0 {
			_ = timing.SleepFor(ctx, graceTime) // An early end leaves the verdict unsettled.
		}
		s.tokens.WaitForRefresh(ctx)
		now := time.Now()
		readAt, isFresh = s.tokens.GetReadTime(now)
		result, err = s.checkSession(verified, now)
	}
	switch {
	case errors.Is(err, errRevoked):
		return result, token.ErrUnknown
	case !isSettled():
		return result, token.ErrUnavailable
	case errors.Is(err, errRenewalUndecided):
		return result, s.abortRenewal(ctx, &result)
	default:
		return result, err
	}
}

// abortRenewal returns [token.ErrExpired] once a revocation keeps the undecided renewal from taking effect. It first
// leaves the renewal the time to succeed.
func (s *Service) abortRenewal(ctx context.Context, expired *verdict) error {
	id := &expired.session.id
	if s.tokens.GetTimeRange(time.Now()).Earliest.Sub(expired.record.ExpiresAt) <= maxChangeDuration ||
		s.writer.submitChange(ctx, id.getCredentialTag(), nil, new(id.getRevocation())) != nil {
		return token.ErrUnavailable
	}
	return token.ErrExpired
}

// getSession returns nil unless a certificate of a trusted authority has signed text for this cluster.
func (s *Service) getSession(text string) *session {
	var buffer [usualTextSize]byte
	textDigest := sha256.Sum256(append(buffer[:0], text...))
	if cached := s.sessions.GetValue(textDigest); cached != nil {
		return cached
	}
	parsed, message, signature, isValid := parseText(text, s.replica.GetSalt())
	if !isValid {
		return nil
	}
	signer := s.getIssuer(parsed.certificate)
	if signer == nil || signer.certificate.CheckSignature(x509.PureEd25519, message, signature) != nil {
		return nil
	}
	roleKey := getRoleKey(parsed.roleName)
	verified := &session{
		id: parsed.id, accessor: parsed.id.formatAccessor(), roleName: parsed.roleName, roleID: parsed.roleID,
		roleKey: roleKey, issuedAt: parsed.issuedAt, expiresAt: parsed.expiresAt, issuer: signer,
		creationNonce: parsed.creationNonce,
		revocations: [...]signedset.Revocation{
			parsed.id.getRevocation(), signedset.GetGenerationRevocation(roleKey.Subject, parsed.generation),
			parsed.roleID.getRevocation(), parsed.secretID.getRevocation(),
		},
	}
	s.sessions.SetValue(textDigest, verified)
	return verified
}

// getIssuer returns nil unless encoded is a maintainer's certificate from a trusted authority.
func (s *Service) getIssuer(encoded []byte) *issuer {
	if cached := s.issuers.GetValue(string(encoded)); cached != nil {
		return cached
	}
	certificate, err := x509.ParseCertificate(bytes.Clone(encoded))
	if err != nil {
		return nil
	}
	parsed := &issuer{certificate: certificate}
	parsed.peer, err = identity.ParsePeer(certificate)
	if err != nil || !signedset.IsMaintainer(&parsed.peer) ||
		!parsed.isTrusted(s.replica.GetCredentials().GetAuthorities()) {
		return nil
	}
	s.issuers.SetValue(string(encoded), parsed)
	return parsed
}

// getRole returns nil for an unknown role, but not for a deleted one.
func (s *Service) getRole(key signedset.Key) *Role {
	entry := s.replica.GetEntry(key)
	if cached := s.roles.GetValue(key.Subject); cached != nil && cached.entry == entry {
		return cached.role
	}
	role := decodeRole(entry)
	s.roles.SetValue(key.Subject, &decodedRole{entry: entry, role: role})
	return role
}

// checkSession judges verified by the gateway's copy, whatever its age. The record has a name only if the token is
// valid or has merely expired.
func (s *Service) checkSession(verified *session, now time.Time) (result verdict, err error) {
	result = verdict{record: token.Record{Accessor: verified.accessor}, session: verified}
	own, signer := s.replica.GetCredentials().GetSnapshot(), verified.issuer
	if s.replica.IsRevoked(verified.revocations[:]...) || !signer.isTrusted(own.Authorities) {
		return result, errRevoked
	}
	if s.replica.MayBeRevoked(signer.peer, signer.certificate) {
		// The answer for the gateway's own key shows whether the list of revoked keys is outdated.
		if s.replica.MayBeRevoked(own.Peer, own.Certificate) {
			return result, token.ErrUnavailable
		}
		// The list may have become current between the two calls.
		if s.replica.MayBeRevoked(signer.peer, signer.certificate) {
			return result, errRevoked
		}
	}
	role := s.getRole(verified.roleKey)
	if role == nil || role.ID != verified.roleID || !mayIssue(&signer.peer, role) {
		return result, token.ErrUnknown
	}
	if nonce := verified.creationNonce; nonce != role.creationNonce && s.replica.GetEntry(nonce.getMarkerKey(role.ID)) == nil {
		return result, token.ErrUnknown
	}
	timeRange := s.tokens.GetTimeRange(now)
	// Only a gateway of an earlier release with a fast clock has issued such a token.
	if verified.issuedAt.Sub(timeRange.Latest) > token.MaxClockSkew {
		return result, token.ErrUnknown
	}
	result.role = role
	result.maxExpiry = getEarliest(time.UnixMilli(int64(verified.id.maxExpiryUnixMilliseconds)).UTC(),
		getEarliest(verified.issuedAt.Add(role.MaxTTL), signer.certificate.NotAfter))
	if !verified.issuedAt.After(role.endedBefore) {
		result.maxExpiry = verified.issuedAt
	}
	expiresAt := verified.expiresAt
	renewedUntil, intendedUntil := s.index.getExpiries(verified.id.tagAndNonce)
	if renewedUntil.After(expiresAt) {
		expiresAt = renewedUntil
	}
	result.record = token.Record{
		Accessor: verified.accessor, Name: role.Name, Rights: role.Rights, Limits: role.Limits, IsFromLogin: true,
		CreatedAt: verified.issuedAt, ExpiresAt: getEarliest(expiresAt, result.maxExpiry),
	}
	err = result.record.CheckExpiry(timeRange)
	if errors.Is(err, token.ErrExpired) && getEarliest(intendedUntil, result.maxExpiry).After(timeRange.Earliest) {
		err = errRenewalUndecided
	}
	return result, err
}
