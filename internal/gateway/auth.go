package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wayward-custody/sharevault/internal/gateway/login"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/gateway/usage"
)

const (
	authPrefix     = "/v1/auth/"
	tokenPrefix    = authPrefix + "token/"
	revokeSelfPath = tokenPrefix + "revoke-self"
	// maxLoginSize bounds the body of a request that needs no token.
	maxLoginSize = 32 << 10
)

// EnableLogins makes h serve logins, renewals and revocations. It must precede the first request, and logins
// must be the verifier of h.
func (h *Handler) EnableLogins(logins *login.Service) { h.logins = logins }

// GetMeter returns the usage of h by token name and role.
func (h *Handler) GetMeter() *usage.Meter { return h.meter }

func getRequestToken(request *http.Request) string {
	if text := request.Header.Get("X-Vault-Token"); text != "" {
		return text
	}
	if text, isBearer := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer "); isBearer {
		return text
	}
	return ""
}

func (e *exchange) authenticateRequest() (err error) {
	text := getRequestToken(e.request)
	e.token, err = e.tokens.VerifyToken(e.request.Context(), text)
	if errors.Is(err, token.ErrExpired) {
		e.meter.CountOutcome(&e.token, usage.OutcomeExpired)
	}
	if err != nil {
		return convertTokenError(err)
	}
	e.tokenText = text
	if e.request.URL.Path == revokeSelfPath {
		// A thief who uses up the rate must not keep the owner from revoking the token.
		e.token.RateLimit, e.token.TotalRateLimit = 0, 0
	}
	return convertTokenError(e.meter.AdmitRequest(&e.token, e.request.RemoteAddr, e.arrivedAt))
}

// confirmToken returns nil if the token of the request, if it has one, still permits all that it did on arrival.
//
// Invariant: no change is proposed, and no result of a read is sent, after a wait that a confirmation has not followed.
// The bounds on revocation and expiry thus do not depend on how long a request takes.
func (e *exchange) confirmToken(ctx context.Context) error {
	if e.tokenText == "" {
		return nil
	}
	current, err := e.tokens.VerifyToken(ctx, e.tokenText)
	switch {
	case err != nil:
		return convertTokenError(err)
	case !current.AllowsAddress(e.record.RemoteAddress):
		return convertTokenError(usage.ErrAddressDenied)
	case current.Rights != e.token.Rights && !current.Rights.Covers(e.token.Rights):
		return errRightsChanged
	default:
		return nil
	}
}

// convertTokenError leaves the errors of package client to classifyError.
func convertTokenError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, token.ErrUnavailable):
		return &responseError{statusRefused, classUnavailable, err.Error()}
	case errors.Is(err, usage.ErrRateLimited):
		return &responseError{statusRefused, classRateLimited, err.Error()}
	case errors.Is(err, usage.ErrAddressDenied):
		return newDeniedError(err.Error())
	case errors.Is(err, token.ErrUnknown), errors.Is(err, token.ErrExpired):
		// Vault Agent and Vault Proxy authenticate again only after the text "invalid token".
		return newDeniedError(err.Error() + " (invalid token)")
	case errors.Is(err, login.ErrNotRenewable):
		return newInvalidError("%v", err)
	default:
		return err
	}
}

func isLoginPath(urlPath string) bool {
	return strings.HasPrefix(urlPath, authPrefix) && !strings.HasPrefix(urlPath, tokenPrefix)
}

func isPost(request *http.Request) bool {
	return request.Method == http.MethodPost || request.Method == http.MethodPut
}

// serveLogin precedes authentication, because a login request has no token.
func (e *exchange) serveLogin(queryErr error) error {
	if !strings.HasSuffix(e.request.URL.Path, "/login") || !isPost(e.request) || e.logins == nil {
		return &responseError{http.StatusMethodNotAllowed, classUnsupported, "unsupported login method: sharevault " +
			"serves POST auth/MOUNT/login for AppRole, JWT, Kubernetes and certificates; `sharevault role` sets them up"}
	}
	e.record.Operation = "login"
	if queryErr != nil {
		return queryErr
	}
	credential, err := e.readCredential()
	if err != nil {
		return err
	}
	grant, err := e.logins.LogIn(e.request.Context(), credential)
	if err != nil {
		return convertTokenError(err)
	}
	e.token, e.record.Subject = grant.Record, grant.Subject
	if err := e.meter.AdmitRequest(&e.token, e.request.RemoteAddr, time.Now()); err != nil {
		return convertTokenError(err)
	}
	e.writeAuth(grant.Text)
	return nil
}

// readAuthBody returns the members of the body of a request without query parameters.
func (e *exchange) readAuthBody() (members, error) {
	if e.request.ContentLength > maxLoginSize {
		return nil, &responseError{http.StatusRequestEntityTooLarge, classInvalid,
			fmt.Sprintf("request body exceeds %d bytes", maxLoginSize)}
	}
	if err := e.query.checkNames(); err != nil {
		return nil, err
	}
	e.request.Body = http.MaxBytesReader(e.writer, e.request.Body, maxLoginSize)
	return e.readBody()
}

// readCredential selects the method by the fields, so that a client can keep the mount path that it has in Vault.
func (e *exchange) readCredential() (login.Credential, error) {
	if err := checkHeaders(e.request); err != nil {
		return nil, err
	}
	fields, err := e.readAuthBody()
	if err != nil {
		return nil, err
	}
	switch {
	case fields["role_id"] != nil || fields["secret_id"] != nil:
		texts, err := fields.decodeStrings(true, "role_id", "secret_id")
		return login.AppRole{RoleID: texts[0], SecretID: texts[1]}, err
	case fields["role"] != nil || fields["jwt"] != nil:
		texts, err := fields.decodeStrings(true, "role", "jwt")
		return login.JWT{RoleName: texts[0], Text: texts[1]}, err
	case e.request.TLS != nil && len(e.request.TLS.PeerCertificates) > 0:
		texts, err := fields.decodeStrings(false, "name")
		return login.Certificate{RoleName: texts[0], Chain: e.request.TLS.PeerCertificates}, err
	default:
		return nil, newInvalidError("a login needs role_id and secret_id, or role and jwt, or a TLS client certificate")
	}
}

// decodeStrings returns one element for each of names, even with an error. m must have no other member.
func (m members) decodeStrings(isRequired bool, names ...string) ([]string, error) {
	texts := make([]string, len(names))
	for index, name := range names {
		if m[name] != nil && json.Unmarshal(m[name], &texts[index]) != nil {
			return texts, newInvalidError("field %s is not a string", name)
		}
		// `vault write NAME=@FILE` sends the line feed at the end of the file.
		texts[index] = strings.TrimSpace(texts[index])
		if clear(m[name]); isRequired && texts[index] == "" {
			return texts, newInvalidError("missing %s", name)
		}
	}
	return texts, m.checkNames("field", names...)
}

// serveTokenCall answers the calls of a token about itself.
func (e *exchange) serveTokenCall(call string) error {
	switch {
	case call == "create":
		return &responseError{http.StatusMethodNotAllowed, classUnsupported,
			"unsupported operation: a token cannot create tokens; in Terraform, set skip_child_token = true"}
	case call == "lookup-self" && (e.request.Method == http.MethodGet || isPost(e.request)):
		return e.serveLookup()
	case call == "renew-self" && isPost(e.request) && e.logins != nil:
		return e.serveRenewal()
	case call == "revoke-self" && isPost(e.request) && e.logins != nil:
		return e.serveRevocation()
	default:
		return newUnsupportedError(e.request)
	}
}

// getTTLSeconds returns 0 only for a token without expiry.
func getTTLSeconds(record *token.Record) int64 {
	if record.ExpiresAt.IsZero() {
		return 0
	}
	return max(1, int64(time.Until(record.ExpiresAt).Round(time.Second/10)/time.Second))
}

func describeMetadata(record *token.Record) object {
	metadata := object{"rights": record.Rights}
	if record.IsFromLogin {
		metadata["role"], metadata["role_name"] = record.Name, record.Name
	}
	return metadata
}

func (e *exchange) serveLookup() error {
	if err := e.checkInput(false); err != nil {
		return err
	}
	description := object{
		"id": e.tokenText, "accessor": e.token.Accessor, "policies": []string{"default"},
		"ttl": getTTLSeconds(&e.token), "expire_time": nil, "renewable": e.token.IsFromLogin, "type": "service",
		"display_name": e.token.Name, "meta": describeMetadata(&e.token), "creation_time": e.token.CreatedAt.Unix(),
		"num_uses": 0, "orphan": true,
	}
	if !e.token.ExpiresAt.IsZero() {
		description["expire_time"] = e.token.ExpiresAt
	}
	if len(e.token.BoundCIDRs) > 0 {
		description["bound_cidrs"] = e.token.BoundCIDRs
	}
	e.writeWrappedObject(description)
	return nil
}

func (e *exchange) serveRenewal() error {
	e.record.Operation = "renew-self"
	fields, err := e.readAuthBody()
	if err != nil {
		return err
	}
	if err := fields.checkNames("field", "increment"); err != nil {
		return err
	}
	increment, err := parseIncrement(fields["increment"])
	if err != nil {
		return err
	}
	if err := e.logStart(); err != nil {
		return err
	}
	renewed, err := e.logins.RenewToken(e.request.Context(), e.tokenText, increment)
	if err != nil {
		return convertTokenError(err)
	}
	e.token = renewed
	e.writeAuth(e.tokenText)
	return nil
}

// parseIncrement accepts seconds, days with the suffix "d", and Go's durations, as Vault does. 0 means unset.
func parseIncrement(value jsontext.Value) (time.Duration, error) {
	text := strings.Trim(string(value), `"`)
	if text == "" || isJSONNull(value) {
		return 0, nil
	}
	unit := time.Second
	number, hasDays := strings.CutSuffix(text, "d")
	if hasDays {
		unit = 24 * time.Hour
	}
	if count, err := strconv.ParseUint(number, 10, 64); err == nil {
		return time.Duration(min(count, uint64(login.MaxLifetime/unit))) * unit, nil
	}
	if increment, err := time.ParseDuration(text); err == nil && increment >= 0 {
		return min(increment, login.MaxLifetime), nil
	}
	return 0, newInvalidError(`increment is neither a number of seconds nor a duration such as "1h"`)
}

func (e *exchange) serveRevocation() error {
	e.record.Operation = "revoke-self"
	if err := e.checkInput(false); err != nil {
		return err
	}
	if err := e.logStart(); err != nil {
		return err
	}
	if err := e.logins.RevokeToken(e.request.Context(), e.tokenText); err != nil {
		return convertTokenError(err)
	}
	e.writeResponse(http.StatusNoContent, "", nil)
	return nil
}

// writeAuth answers a login or a renewal of the token text.
func (e *exchange) writeAuth(text string) {
	e.writeResponse(http.StatusOK, "", appendJSON(nil, object{
		"request_id": e.record.Request, "lease_id": "", "renewable": false, "lease_duration": 0,
		"data": nil, "wrap_info": nil, "warnings": nil,
		"auth": object{
			"client_token": text, "accessor": e.token.Accessor, "policies": []string{"default"},
			"token_policies": []string{"default"}, "metadata": describeMetadata(&e.token), "renewable": true,
			"lease_duration": getTTLSeconds(&e.token), "entity_id": "", "token_type": "service", "orphan": true,
			"num_uses": 0,
		},
	}))
}
