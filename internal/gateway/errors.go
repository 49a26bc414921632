package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/wayward-custody/sharevault/client"
)

// StatusIndeterminate answers a write that may or may not take effect. It is the only error status that Vault's
// clients all report, and do not resend by default: vault-java-driver returns normally after each 4xx but 412, and
// the Go clients resend after 412 and each other 5xx, which could apply the write twice.
const StatusIndeterminate = http.StatusNotImplemented

// statusRefused answers a request that has no effect and may be sent again. Overload does not get 429,
// which Vault's Go client before 1.1.0 and vault-java-driver return to their callers without an error.
const statusRefused = http.StatusServiceUnavailable

// errorClassHeader carries the errorClass of every error response.
const errorClassHeader = "X-Sharevault-Error"

// ErrorClassHeader is the response header from which metrics take the outcome of a request.
const ErrorClassHeader = errorClassHeader

type errorClass string

const (
	classInvalid       errorClass = "invalid"
	classDenied        errorClass = "denied"
	classUnsupported   errorClass = "unsupported"
	classNotFound      errorClass = "not-found"
	classConflict      errorClass = "conflict"
	classOverloaded    errorClass = "overloaded"
	classRateLimited   errorClass = "rate-limited"
	classUnavailable   errorClass = "unavailable"
	classIndeterminate errorClass = "indeterminate"
)

// responseError is an error with its HTTP representation.
type responseError struct {
	status  int
	class   errorClass
	message string
}

func (e *responseError) Error() string { return e.message }

var (
	errLogFailed     = &responseError{statusRefused, classUnavailable, "gateway cannot write its access log"}
	errStartTimeout  = fmt.Errorf("%w: the request was canceled or did not start within %v; it has no effect", client.ErrUnavailable, client.DefaultTimeout)
	errRightsChanged = &responseError{statusRefused, classUnavailable, "the rights of the token have changed during the request, which has no effect"}
	errOverloaded    = &responseError{statusRefused, classOverloaded, "gateway is at its limit of concurrent requests"}
)

func newDeniedError(reason string) error {
	return &responseError{http.StatusForbidden, classDenied, "permission denied: " + reason}
}

func newInvalidError(format string, arguments ...any) error {
	return &responseError{http.StatusBadRequest, classInvalid, fmt.Sprintf(format, arguments...)}
}

func newUnsupportedError(request *http.Request) error {
	return &responseError{http.StatusMethodNotAllowed, classUnsupported,
		fmt.Sprintf("unsupported operation: sharevault does not implement %s %.100q", request.Method, request.URL.Path)}
}

// classifyError maps err to a response. An unknown error of a write is
// indeterminate, since nothing proves that the write failed.
func classifyError(err error, isWrite bool) *responseError {
	if response, isResponse := errors.AsType[*responseError](err); isResponse {
		return response
	}
	switch {
	case errors.Is(err, client.ErrIndeterminate):
		return &responseError{StatusIndeterminate, classIndeterminate, err.Error()}
	case errors.Is(err, client.ErrPermissionDenied):
		return &responseError{http.StatusForbidden, classDenied, err.Error()}
	case errors.Is(err, client.ErrNotFound):
		return &responseError{http.StatusNotFound, classNotFound, ""}
	case errors.Is(err, client.ErrCASRequired):
		return &responseError{http.StatusBadRequest, classConflict, "check-and-set parameter required for this call"}
	case errors.Is(err, client.ErrConflict):
		message := "check-and-set parameter did not match the current version"
		if conflict, hasVersion := errors.AsType[*client.ConflictError](err); hasVersion {
			message += fmt.Sprintf(" (current version is %d)", conflict.CurrentVersion)
		}
		return &responseError{http.StatusBadRequest, classConflict, message}
	case errors.Is(err, client.ErrInvalidPath), errors.Is(err, client.ErrInvalidSize),
		errors.Is(err, client.ErrInvalidSetting):
		return &responseError{http.StatusBadRequest, classInvalid, err.Error()}
	case errors.Is(err, client.ErrOverloaded):
		return &responseError{statusRefused, classOverloaded, err.Error()}
	case errors.Is(err, client.ErrUnavailable), !isWrite:
		return &responseError{statusRefused, classUnavailable, err.Error()}
	default:
		return &responseError{StatusIndeterminate, classIndeterminate, fmt.Sprintf("%v: %v", client.ErrIndeterminate, err)}
	}
}

func (e *responseError) formatBody() []byte {
	messages := []string{}
	if e.message != "" {
		messages = append(messages, e.message)
	}
	body, _ := json.Marshal(struct { // Strings always have an encoding.
		Errors []string `json:"errors"`
	}{messages})
	return body
}

// IsOverloadRefusal reports whether response is a refusal because of overload.
func IsOverloadRefusal(response *http.Response) bool {
	return errorClass(response.Header.Get(errorClassHeader)) == classOverloaded
}

// IsRefusal reports whether response is a gateway's statement that it could not
// serve the request, and that the request has no effect.
func IsRefusal(response *http.Response) bool {
	class := errorClass(response.Header.Get(errorClassHeader))
	return class == classUnavailable || class == classOverloaded || class == classRateLimited
}
