package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// compatibleVersion is the Vault version in status responses. Clients parse it
// to enable features; 1.9 introduced PATCH, the newest call that is implemented.
const compatibleVersion = "1.9.0+sharevault"

// getPublicStatus returns the response of an endpoint that needs no token, or nil.
func getPublicStatus(urlPath string) object {
	switch urlPath {
	case healthPath:
		return object{
			"initialized": true, "sealed": false, "standby": false, "performance_standby": false,
			"version": compatibleVersion, "server_time_utc": time.Now().Unix(),
		}
	case "/v1/sys/seal-status":
		return object{
			"type": "shamir", "initialized": true, "sealed": false, "t": 8, "n": 16,
			"version": compatibleVersion, "storage_type": "sharevault",
		}
	case "/v1/sys/leader":
		return object{"ha_enabled": false}
	default:
		return nil
	}
}

// writePublicStatus applies "activecode". The other parameters of Vault's health check
// concern states that a gateway never has.
func writePublicStatus(writer http.ResponseWriter, request *http.Request, content object) {
	status := http.StatusOK
	if text := request.URL.Query().Get("activecode"); text != "" && request.URL.Path == healthPath {
		status, _ = strconv.Atoi(text) // After an error, status is outside the range.
	}
	if status < 200 || status > 599 {
		status, content = http.StatusBadRequest, object{"errors": []string{"activecode is not an integer from 200 to 599"}}
	}
	writeBody(writer, status, appendJSON(nil, content))
}

// refuseLogin precedes authentication, because a login request has no token.
func refuseLogin(request *http.Request) error {
	route, isAuth := strings.CutPrefix(request.URL.Path, "/v1/auth/")
	if mount, _, _ := strings.Cut(route, "/"); isAuth && mount != "token" {
		return &responseError{http.StatusMethodNotAllowed, classUnsupported, fmt.Sprintf(
			"unsupported login method %.40q: sharevault accepts only tokens from `sharevault token create`", mount)}
	}
	return nil
}

// serveSystem answers the authenticated calls that clients make before KV calls.
func (e *exchange) serveSystem() error {
	request := e.request
	if request.URL.Path == "/v1/auth/token/create" {
		return &responseError{http.StatusMethodNotAllowed, classUnsupported,
			"unsupported operation: a token cannot create tokens; in Terraform, set skip_child_token = true"}
	}
	mountPath, isPreflight := strings.CutPrefix(request.URL.Path, "/v1/sys/internal/ui/mounts/")
	if request.Method != http.MethodGet || !isPreflight && request.URL.Path != "/v1/auth/token/lookup-self" {
		return newUnsupportedError(request)
	}
	if err := e.checkInput(false); err != nil {
		return err
	}
	if isPreflight {
		if mount, _, _ := strings.Cut(mountPath, "/"); mount != "secret" {
			return newInvalidError(`mount %.40q does not exist: the only mount is "secret"`, mount)
		}
		e.writeWrappedObject(object{"path": "secret/", "type": "kv", "options": object{"version": "2"}})
		return nil
	}
	description := object{
		"id": getRequestToken(request), "accessor": e.token.Accessor, "policies": []string{"default"}, "ttl": 0, "expire_time": nil,
		"renewable": false, "display_name": e.token.Name, "meta": object{"rights": e.token.Rights}, "type": "service",
	}
	if expiresAt := e.token.ExpiresAt; !expiresAt.IsZero() {
		// A ttl of 0 would mean no expiry.
		description["ttl"], description["expire_time"] = max(1, int64(time.Until(expiresAt).Seconds())), expiresAt
	}
	e.writeWrappedObject(description)
	return nil
}
