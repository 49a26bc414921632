package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wayward-custody/sharevault/client"
)

// maxBodySize admits the largest secret with every character in a 6-byte escape.
const maxBodySize = 8 * client.MaxSecretSize

var (
	errBodyTooLarge = &responseError{http.StatusRequestEntityTooLarge, classInvalid,
		fmt.Sprintf("request body exceeds %d bytes; a secret has at most %d bytes", maxBodySize, client.MaxSecretSize)}
	// errBodyTimeout is not 408, which Vault's clients do not retry.
	errBodyTimeout = &responseError{http.StatusServiceUnavailable, classUnavailable,
		"timeout while reading the request body; the request has no effect"}
)

// members holds the undecoded members of a JSON object.
type members map[string]jsontext.Value

// checkNames refuses every member outside accepted, because ignoring a misspelled "cas"
// would turn a conditional write into an unconditional one. kind names a member in the error.
func (m members) checkNames(kind string, accepted ...string) error {
	for name := range m {
		if !slices.Contains(accepted, name) {
			return newInvalidError("unsupported %s: this request accepts only the names %q", kind, accepted)
		}
	}
	return nil
}

// receiveBody sets e.body once, without parsing it. The caller must zero it, also after an error.
func (e *exchange) receiveBody() error {
	request := e.request
	if request.ContentLength == 0 || e.body != nil {
		return nil
	}
	if request.ContentLength > maxBodySize {
		return errBodyTooLarge
	}
	body := bytes.NewBuffer(make([]byte, 0, max(request.ContentLength, 0)+bytes.MinRead))
	_, err := body.ReadFrom(http.MaxBytesReader(e.writer, request.Body, maxBodySize))
	e.body = body.Bytes()
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		return errBodyTooLarge
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errBodyTimeout
	case err != nil:
		return newInvalidError("read request body: %v", err)
	default:
		return nil
	}
}

// readBody returns the members of the request body, which may be absent. It zeroes the body.
func (e *exchange) readBody() (members, error) {
	defer func() { clear(e.body); e.body = []byte{} }()
	if err := e.receiveBody(); err != nil || len(e.body) == 0 {
		return nil, err
	}
	if err := checkContentType(e.request, e.body); err != nil {
		return nil, err
	}
	return parseBody(e.body)
}

// parseBody returns errors that never quote body.
func parseBody(body []byte) (members, error) {
	var fields members
	err := json.Unmarshal(body, &fields)
	switch {
	case err == nil:
		return fields, nil
	case errors.Is(err, jsontext.ErrDuplicateName):
		return nil, newInvalidError("failed to parse JSON input: an object has a duplicate member name")
	case !utf8.Valid(body):
		return nil, newInvalidError("failed to parse JSON input: request body is not valid UTF-8")
	}
	depth, _ := scanJSON(body)
	if err := checkDepth(depth - 1); err != nil {
		return nil, newInvalidError("%v", err)
	}
	return nil, newInvalidError("failed to parse JSON input: body is not one JSON object, or has an unpaired surrogate")
}

// refuseBody accepts only a body without members, which some clients send with every request.
func (e *exchange) refuseBody() error {
	fields, err := e.readBody()
	for value := range maps.Values(fields) {
		clear(value)
	}
	if len(fields) > 0 {
		return newInvalidError("this %s request takes no body; to select versions, POST them to secret/delete/PATH, "+
			"secret/undelete/PATH or secret/destroy/PATH", e.request.Method)
	}
	return err
}

// writeRequest is the body of a put or patch.
type writeRequest struct {
	data               jsontext.Value
	hasExpectedVersion bool
	expectedVersion    uint64
	// allowsCreation lets a put also succeed if the path has no version.
	allowsCreation bool
}

func (e *exchange) readWriteRequest() (writeRequest, error) {
	fields, err := e.readBody()
	if err != nil {
		return writeRequest{}, err
	}
	request, err := parseWriteRequest(fields, e.request.Method == http.MethodPatch)
	if err != nil {
		clear(fields["data"])
	}
	return request, err
}

func parseWriteRequest(fields members, isPatch bool) (request writeRequest, err error) {
	accepted := []string{"data", "options"}
	if fields["options"].Kind() == '{' {
		// Terraform's vault_kv_secret_v2 always sends both "options" and "cas".
		accepted = append(accepted, "cas")
	}
	if err := fields.checkNames("field", accepted...); err != nil {
		return request, err
	}
	if request.data = fields["data"]; request.data == nil || isJSONNull(request.data) {
		return request, newInvalidError("no data provided")
	}
	var options members
	if text, hasOptions := fields["options"]; hasOptions && json.Unmarshal(text, &options) != nil {
		return request, newInvalidError("options is not a JSON object")
	}
	if isPatch && string(options["method"]) == `"patch"` {
		delete(options, "method") // Vault's Go API also sends this option of its own.
	}
	if err := options.checkNames("option", "cas"); err != nil {
		return request, err
	}
	if text, hasOption := options["cas"]; hasOption {
		request.hasExpectedVersion = true
		request.expectedVersion, err = parseVersion("options.cas", text)
	}
	if text, hasField := fields["cas"]; hasField && err == nil {
		err = request.addTerraformCondition(text)
	}
	return request, err
}

// addTerraformCondition applies the field "cas", in which 0 means unset. Vault ignores the
// field, so configurations set it on creation too; there it can protect no data.
func (r *writeRequest) addTerraformCondition(text jsontext.Value) error {
	version, err := parseVersion("cas", text)
	switch {
	case err != nil || version == 0:
		return err
	case !r.hasExpectedVersion:
		r.hasExpectedVersion, r.expectedVersion, r.allowsCreation = true, version, true
	case version != r.expectedVersion:
		return newInvalidError("cas is %d, but options.cas is %d", version, r.expectedVersion)
	}
	return nil
}

// parseVersion accepts a JSON number or string, as Vault's clients send both.
func parseVersion(name string, text jsontext.Value) (uint64, error) {
	version, err := strconv.ParseUint(string(bytes.Trim(text, `"`)), 10, 64)
	if err != nil {
		return 0, newInvalidError("%s is not a non-negative integer", name)
	}
	return version, nil
}

// readVersions returns the versions in the body of a delete, undelete or destroy.
func (e *exchange) readVersions() ([]uint64, error) {
	fields, err := e.readBody()
	if err != nil {
		return nil, err
	}
	if err := fields.checkNames("field", "versions"); err != nil {
		return nil, err
	}
	var elements []jsontext.Value
	if text := fields["versions"]; text.Kind() == '0' || text.Kind() == '"' {
		// Vault also accepts one number, and a string of numbers with commas.
		for element := range bytes.SplitSeq(bytes.Trim(text, `"`), []byte(",")) {
			elements = append(elements, bytes.TrimSpace(element))
		}
	} else if json.Unmarshal(text, &elements) != nil || len(elements) == 0 {
		return nil, newInvalidError("no version number provided: versions must be a non-empty array")
	}
	versions := make([]uint64, len(elements))
	for index, text := range elements {
		if versions[index], err = parseVersion("an element of versions", text); err != nil {
			return nil, err
		}
	}
	return versions, nil
}
