package gateway

import (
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

// serveSystem answers the authenticated calls outside the KV engine.
func (e *exchange) serveSystem() error {
	if call, isTokenCall := strings.CutPrefix(e.request.URL.Path, tokenPrefix); isTokenCall {
		return e.serveTokenCall(call)
	}
	mountPath, isPreflight := strings.CutPrefix(e.request.URL.Path, "/v1/sys/internal/ui/mounts/")
	if e.request.Method != http.MethodGet || !isPreflight {
		return newUnsupportedError(e.request)
	}
	if err := e.checkInput(false); err != nil {
		return err
	}
	if mount, _, _ := strings.Cut(mountPath, "/"); mount != "secret" {
		return newInvalidError(`mount %.40q does not exist: the only mount is "secret"`, mount)
	}
	e.writeWrappedObject(object{"path": "secret/", "type": "kv", "options": object{"version": "2"}})
	return nil
}
