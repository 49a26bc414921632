package gateway

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
)

// query holds the parameters of a request, each of which appears once.
type query struct {
	// parameters omits "list" and "scan" of a GET.
	parameters             url.Values
	isListing, isRecursive bool
}

// parseQuery recognizes Vault's LIST and OpenBao's recursive SCAN, as methods or as
// parameters of a GET. It sets what it has recognized even if it fails.
func parseQuery(request *http.Request) (parsed query, err error) {
	parsed.isRecursive = request.Method == "SCAN"
	parsed.isListing = parsed.isRecursive || request.Method == "LIST"
	if request.URL.RawQuery == "" {
		return parsed, nil
	}
	parsed.parameters, err = url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return parsed, newInvalidError("query string is malformed: %v", err)
	}
	for name, values := range parsed.parameters {
		if len(values) > 1 {
			return parsed, newInvalidError("query parameter %.40q appears %d times, expected at most once", name, len(values))
		}
	}
	if request.Method != http.MethodGet && !parsed.isListing {
		return parsed, nil
	}
	isList, err := parsed.takeFlag("list")
	if err != nil {
		return parsed, err
	}
	isScan, err := parsed.takeFlag("scan")
	parsed.isListing, parsed.isRecursive = parsed.isListing || isList || isScan, parsed.isRecursive || isScan
	return parsed, err
}

// takeFlag removes the boolean parameter name, and returns its value.
func (q *query) takeFlag(name string) (bool, error) {
	text := q.parameters.Get(name)
	q.parameters.Del(name)
	if text == "" {
		return false, nil
	}
	isSet, err := strconv.ParseBool(text)
	if err != nil {
		return false, newInvalidError("%s %.40q is not a boolean", name, text)
	}
	return isSet, nil
}

// checkNames refuses every parameter outside accepted.
func (q *query) checkNames(accepted ...string) error {
	if len(q.parameters) == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(q.parameters)) {
		if !slices.Contains(accepted, name) {
			return newInvalidError("unsupported query parameter %.40q: this request accepts %q", name, accepted)
		}
	}
	return nil
}

// parseVersion returns the parameter "version", or 0 for the latest.
func (q *query) parseVersion() (uint64, error) {
	text := q.parameters.Get("version")
	if text == "" {
		return 0, nil
	}
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newInvalidError("version %.40q is not a non-negative integer", text)
	}
	return version, nil
}

// parsePage returns OpenBao's "after" and "limit". As there, a limit below 1 means
// none; it is returned as 0.
func (q *query) parsePage() (after string, limit int, err error) {
	if text := q.parameters.Get("limit"); text != "" {
		if limit, err = strconv.Atoi(text); err != nil {
			return "", 0, newInvalidError("limit %.40q is not an integer", text)
		}
	}
	if limit > maxKeyCount {
		return "", 0, errTooManyKeys
	}
	return q.parameters.Get("after"), max(limit, 0), nil
}
