package gateway

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"sharevault/client"
	"sharevault/internal/access"
)

const (
	// maxKeyCount bounds the keys of one response.
	maxKeyCount = 100_000
	// maxListingCount bounds the concurrent listings, and so their memory.
	maxListingCount = 16
)

var errTooManyKeys = newInvalidError("a response has at most %d keys: list in pages with the parameters limit and after, or use `sharevault list`", maxKeyCount)

// getListMode recognizes Vault's LIST and OpenBao's recursive SCAN, as methods or
// as parameters of a GET.
func getListMode(request *http.Request) (isListing, isRecursive bool) {
	isList, isScan := request.Method == "LIST", request.Method == "SCAN"
	if request.Method == http.MethodGet && request.URL.RawQuery != "" {
		query := request.URL.Query()
		isList, _ = strconv.ParseBool(query.Get("list"))
		isScan, _ = strconv.ParseBool(query.Get("scan"))
	}
	return isList || isScan, isScan
}

// describeListing names the operation and its directory for the access log.
func (e *exchange) describeListing(prefix string) {
	e.record.Operation = "list"
	if directory, err := client.ParsePrefix(prefix); err == nil {
		e.path = directory
	}
}

// parsePageParameters returns OpenBao's "after" and "limit". As there, a limit
// below 1 means none; it is returned as 0.
func parsePageParameters(rawQuery string) (after string, limit int, err error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return "", 0, newInvalidError("query string is malformed: %v", err)
	}
	if text := query.Get("limit"); text != "" {
		if limit, err = strconv.Atoi(text); err != nil {
			return "", 0, newInvalidError("limit %.40q is not an integer", text)
		}
	}
	if limit > maxKeyCount {
		return "", 0, errTooManyKeys
	}
	return query.Get("after"), max(limit, 0), nil
}

func (e *exchange) serveList(prefix string, isRecursive bool) error {
	prefix, err := client.ParsePrefix(prefix)
	if err != nil {
		return err
	}
	if !e.token.Rights.Allows(access.Read, strings.TrimSuffix(prefix, "/")) {
		return newDeniedError(fmt.Sprintf("token lacks the right read on all paths below %q", "/"+prefix))
	}
	after, limit, err := parsePageParameters(e.request.URL.RawQuery)
	if err != nil {
		return err
	}
	defer e.listingCount.Add(-1)
	if e.listingCount.Add(1) > maxListingCount {
		return errOverloaded
	}
	keys, err := e.listKeys(client.ListOptions{Prefix: prefix, After: prefix + after, IsRecursive: isRecursive}, limit)
	switch {
	case err != nil:
		return classifyError(err, false)
	case len(keys) == 0:
		return client.ErrNotFound
	}
	e.writeWrappedObject(object{"keys": keys})
	return nil
}

// listKeys returns entries relative to the prefix. Without a limit, it refuses a
// listing that it would have to truncate.
func (e *exchange) listKeys(options client.ListOptions, limit int) (keys []string, err error) {
	if limit == 0 {
		limit = maxKeyCount + 1
	}
	for len(keys) < limit {
		options.Limit = min(limit-len(keys), client.MaxListLimit)
		page, err := e.store.List(e.request.Context(), options)
		if err != nil {
			return nil, err
		}
		for _, path := range page.Paths {
			keys = append(keys, path[len(options.Prefix):])
		}
		if options.After = page.Next; page.Next == "" {
			break
		}
	}
	if len(keys) > maxKeyCount {
		return nil, errTooManyKeys
	}
	return keys, nil
}
