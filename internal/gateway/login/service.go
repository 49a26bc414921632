package login

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// A renewal that would gain less than 1/minGainDivisor of the resulting TTL, and less than maxSkippedGain, is not
// written. Vault Agent renews each token right after its login.
const (
	minGainDivisor = 10
	maxSkippedGain = time.Minute
)

// ErrNotRenewable reports a renewal of a token from `token create`.
var ErrNotRenewable = errors.New("lease is not renewable: only a token from a login is")

var errRoleChanged = fmt.Errorf("%w: the role has changed during the login", client.ErrUnavailable)

// Service runs the logins of one gateway, and verifies all tokens. It is safe for concurrent use.
type Service struct {
	tokens  *token.Verifier
	replica *signedset.Replica

	sessions token.Cache[[32]byte, session]
	// issuers is keyed by the DER form of a certificate.
	issuers    token.Cache[string, issuer]
	roles      token.Cache[signedset.Subject, decodedRole]
	index      entryIndex
	writer     entryWriter
	remoteKeys remoteKeys
	statuses   statusCache
}

// NewService must precede [token.Verifier.Run] of tokens. Renewals and revocations wait for [Service.Run].
func NewService(tokens *token.Verifier, logger *slog.Logger) *Service {
	s := &Service{tokens: tokens, replica: tokens.GetReplica(), remoteKeys: remoteKeys{logger: logger}}
	s.index.set, s.statuses.logger = s.replica.Set, logger
	s.writer = entryWriter{
		tokens: tokens, replica: s.replica, index: &s.index, demand: make(chan struct{}, 1),
		unconfirmed: map[signedset.Revocation]struct{}{},
	}
	tokens.SetReadHook(s.index.addArrivals)
	return s
}

// Run writes renewals and revocations until ctx ends.
func (s *Service) Run(ctx context.Context) { s.writer.runWrites(ctx) }

// Credential is an [AppRole], a [JWT] or a [Certificate].
type Credential interface {
	authenticate(*attempt) (*proof, error)
}

// attempt is the environment of one login.
type attempt struct {
	ctx context.Context //nolint:containedctx // An attempt is the arguments of one call.
	set *signedset.Set
	// startedAt is a local time, and now the time at which the credential must be valid.
	startedAt, now time.Time
	remoteKeys     *remoteKeys
	statuses       *statusCache
}

// proof is the result of an authentication.
type proof struct {
	role     *Role
	subject  string
	secretID secretIDAccessor
	// generation is set after the authentication.
	generation uint64
}

func newDenial(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", client.ErrPermissionDenied, fmt.Sprintf(format, arguments...))
}

// Grant is the result of a login.
type Grant struct {
	// Text is the token.
	Text string
	// Subject is the accessor of the secret ID, the "sub" of the JWT, or the accepted name of the certificate.
	Subject string
	token.Record
}

// LogIn returns a token for credential.
//
// Invariant: it grants or denies only after a read of the signed set that has started after its call. It thus sees a
// new role or secret ID, and issues no token that an earlier revocation covers.
func (s *Service) LogIn(ctx context.Context, credential Credential) (Grant, error) {
	arrivedAt := time.Now()
	s.tokens.WaitForRefresh(ctx)
	readAt, isFresh := s.tokens.GetReadTime(time.Now())
	if !isFresh {
		return Grant{}, token.ErrUnavailable
	}
	now := s.tokens.GetTimeRange(time.Now())
	proved, err := s.authenticateWithin(ctx, credential, now)
	if errors.Is(err, client.ErrPermissionDenied) && readAt.Before(arrivedAt) {
		return Grant{}, token.ErrUnavailable
	} else if err != nil {
		return Grant{}, err
	}
	if readAt.Before(arrivedAt) {
		s.tokens.WaitForRefreshWithoutLimit(ctx)
		if readAt, _ = s.tokens.GetReadTime(time.Now()); readAt.Before(arrivedAt) {
			return Grant{}, token.ErrUnavailable
		}
	}
	if proved.generation, err = s.confirmGeneration(ctx, proved.role); err != nil {
		return Grant{}, err
	}
	text, err := s.signToken(proved, now.Earliest.Truncate(time.Millisecond))
	if err != nil {
		return Grant{}, err
	}
	record, err := s.VerifyToken(ctx, text)
	if err != nil {
		return Grant{}, err
	}
	return Grant{Text: text, Subject: proved.subject, Record: record}, nil
}

// authenticateWithin accepts or denies credential only if both ends of now give that result.
func (s *Service) authenticateWithin(ctx context.Context, credential Credential, now signedset.TimeRange) (*proof, error) {
	current := attempt{
		ctx: ctx, set: s.replica.Set, startedAt: time.Now(), now: now.Earliest,
		remoteKeys: &s.remoteKeys, statuses: &s.statuses,
	}
	proved, err := credential.authenticate(&current)
	if now.Latest.Equal(now.Earliest) {
		return proved, err
	}
	current.now = now.Latest
	if _, laterErr := credential.authenticate(&current); (laterErr == nil) != (err == nil) {
		return nil, token.ErrUncertainTime
	}
	return proved, err
}

// confirmGeneration returns the generation for a token of role, which has accepted a credential. It fails unless role
// is at least as new as that generation, because the token would outlast the revocation that follows an exclusion.
func (s *Service) confirmGeneration(ctx context.Context, role *Role) (uint64, error) {
	key := getRoleKey(role.Name)
	generation, isConfirmed := s.replica.GetGeneration(key.Subject)
	if !isConfirmed {
		s.tokens.WaitForRefreshWithoutLimit(ctx)
		generation, isConfirmed = s.replica.GetGeneration(key.Subject)
	}
	if !isConfirmed {
		return 0, token.ErrUnavailable
	}
	if !reflect.DeepEqual(s.getRole(key), role) {
		return 0, errRoleChanged
	}
	return generation, nil
}

// mayIssue reports whether tokens of role give nothing that peer lacks. Only a maintainer can write their renewals
// and revocations, and the condition keeps other clients from acting under the name of a role.
func mayIssue(peer *identity.Peer, role *Role) bool {
	return peer.Role == identity.RoleClient && signedset.IsMaintainer(peer) && peer.Rights.Covers(role.Rights)
}

func (s *Service) signToken(proved *proof, now time.Time) (string, error) {
	signer, role := s.replica.GetCredentials().GetSnapshot(), proved.role
	if !mayIssue(&signer.Peer, role) {
		return "", newDenial("this gateway cannot issue tokens: " +
			"its certificate needs read+write:* and the rights of the role")
	}
	maxExpiry := getEarliest(now.Add(role.MaxTTL), signer.Certificate.NotAfter)
	issued := claims{
		roleName: role.Name, roleID: role.ID, creationNonce: role.creationNonce, generation: proved.generation,
		secretID: proved.secretID, issuedAt: now, expiresAt: getEarliest(now.Add(role.TTL), maxExpiry),
	}
	issued.id.maxExpiryUnixMilliseconds = uint64(maxExpiry.UnixMilli())
	issued.id.horizonIndex = s.replica.SelectHorizonIndex(issued.id.maxExpiryUnixMilliseconds)
	tagSize := copy(issued.id.tagAndNonce[:], role.ID[:len(roleTag{})])
	issued.id.tagAndNonce[tagSize] = sha256.Sum256(append(role.ID[:], proved.subject...))[0]
	_, _ = rand.Read(issued.id.tagAndNonce[len(credentialTag{}):]) // crypto/rand.Read never returns an error.
	return issued.signText(signer, s.replica.GetSalt()), nil
}

func getEarliest(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}

// RenewToken makes the token of text last for increment from now, or for the TTL of its role if that is 0, but not
// beyond its maximum TTL. It never shortens a lifetime. Once it has returned nil, every gateway honours the result.
// Only after [client.ErrIndeterminate] can a failed renewal take effect.
func (s *Service) RenewToken(ctx context.Context, text string, increment time.Duration) (token.Record, error) {
	if !IsLoginToken(text) {
		return token.Record{}, ErrNotRenewable
	}
	verified, err := s.verifySession(ctx, text)
	if err != nil {
		return verified.record, err
	}
	if increment == 0 {
		increment = verified.role.TTL
	}
	now := s.tokens.GetTimeRange(time.Now()).Earliest
	expiresAt := getEarliest(now.Add(increment), verified.maxExpiry).Truncate(time.Millisecond)
	// A renewal in the copy may be an interrupted one, so only the token's own expiry is certain.
	signedExpiry := getEarliest(verified.session.expiresAt, verified.maxExpiry)
	if !verified.record.ExpiresAt.After(signedExpiry) &&
		expiresAt.Sub(signedExpiry) < min(expiresAt.Sub(now)/minGainDivisor, maxSkippedGain) {
		return verified.record, nil
	}
	extension := renewalRequest{tagAndNonce: verified.session.id.tagAndNonce, previousExpiry: verified.record.ExpiresAt}
	if expiresAt.After(verified.record.ExpiresAt) {
		verified.record.ExpiresAt = expiresAt
	}
	extension.expiryUnixMilliseconds = uint64(verified.record.ExpiresAt.UnixMilli())
	return verified.record, s.writer.submitChange(ctx, verified.session.id.getCredentialTag(), &extension, nil)
}

// RevokeToken revokes the token of text, which may also be one from `token create`.
func (s *Service) RevokeToken(ctx context.Context, text string) error {
	var revocation signedset.Revocation
	var tag credentialTag
	if IsLoginToken(text) {
		verified, err := s.verifySession(ctx, text)
		if err != nil {
			return err
		}
		revocation, tag = verified.session.id.getRevocation(), verified.session.id.getCredentialTag()
	} else {
		var err error
		if revocation, err = s.tokens.PlanRevocation(text); err != nil {
			return err
		}
		tag = credentialTag(revocation.Target[:])
	}
	return s.writer.submitChange(ctx, tag, nil, &revocation)
}

// ListRoleNames returns the names of the roles in the gateway's copy.
func (s *Service) ListRoleNames() (names []string) {
	for _, role := range listRoles(s.replica.Set) {
		names = append(names, role.Name)
	}
	return names
}
