package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"sharevault/client"
)

// maxBodySize admits the largest secret with every character in a 6-byte escape.
const maxBodySize = 8 * client.MaxSecretSize

var errBodyTooLarge = &responseError{http.StatusRequestEntityTooLarge, classInvalid,
	fmt.Sprintf("request body exceeds %d bytes; a secret has at most %d bytes", maxBodySize, client.MaxSecretSize)}

// writeRequest is the body of a put or patch.
type writeRequest struct {
	// requiresSecret makes the write conflict unless expectedVersion is current and not deleted.
	requiresSecret     bool
	data               json.RawMessage
	hasExpectedVersion bool
	expectedVersion    uint64
}

func readWriteRequest(writer http.ResponseWriter, request *http.Request) (writeRequest, error) {
	if request.ContentLength > maxBodySize {
		return writeRequest{}, errBodyTooLarge
	}
	body := bytes.NewBuffer(make([]byte, 0, max(request.ContentLength, 0)+bytes.MinRead))
	defer func() { clear(body.Bytes()) }()
	if _, err := body.ReadFrom(http.MaxBytesReader(writer, request.Body, maxBodySize)); err != nil {
		if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
			return writeRequest{}, errBodyTooLarge
		}
		return writeRequest{}, newInvalidError("read request body: %v", err)
	}
	return parseWriteRequest(body.Bytes())
}

// parseWriteRequest rejects unknown fields and options, because ignoring a
// misspelled "cas" would turn a conditional write into an unconditional one.
func parseWriteRequest(body []byte) (writeRequest, error) {
	var fields, options map[string]json.RawMessage
	if len(body) > 0 && json.Unmarshal(body, &fields) != nil {
		return writeRequest{}, newInvalidError("failed to parse JSON input: request body is not a JSON object")
	}
	request := writeRequest{data: fields["data"]}
	if request.data == nil || isJSONNull(request.data) {
		return writeRequest{}, newInvalidError("no data provided")
	}
	delete(fields, "data")
	if text, hasOptions := fields["options"]; hasOptions && json.Unmarshal(text, &options) != nil {
		return writeRequest{}, newInvalidError("options is not a JSON object")
	}
	delete(fields, "options")
	if len(fields) > 0 {
		return writeRequest{}, newInvalidError(`unsupported field: the request body accepts only "data" and "options"`)
	}
	for name, text := range options {
		if name != "cas" {
			return writeRequest{}, newInvalidError(`unsupported option %.40q: options accepts only "cas"`, name)
		}
		if isJSONNull(text) {
			continue
		}
		version, err := strconv.ParseUint(strings.Trim(string(text), `"`), 10, 64)
		if err != nil {
			return writeRequest{}, newInvalidError("options.cas is not a non-negative integer")
		}
		request.hasExpectedVersion, request.expectedVersion = true, version
	}
	return request, nil
}

// parseVersionParameter returns the "version" query parameter, or 0 for the latest.
func parseVersionParameter(request *http.Request) (uint64, error) {
	if request.URL.RawQuery == "" {
		return 0, nil
	}
	text := request.URL.Query().Get("version")
	if text == "" {
		return 0, nil
	}
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newInvalidError("version %.40q is not a non-negative integer", text)
	}
	return version, nil
}
