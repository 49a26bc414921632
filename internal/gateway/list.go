package gateway

import (
	"fmt"
	"strings"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

const (
	// maxKeyCount bounds the keys of one response.
	maxKeyCount = 100_000
	// maxListingCount bounds the concurrent listings of an account, and so their memory.
	maxListingCount = 16
)

var errTooManyKeys = newInvalidError("a response has at most %d keys: list in pages with the parameters limit and after, or use `sharevault list`", maxKeyCount)

// describeListing names the operation and its directory for the access log.
func (e *exchange) describeListing(prefix string) {
	e.record.Operation = "list"
	if directory, err := client.ParsePrefix(prefix); err == nil {
		e.path = directory
	}
}

func (e *exchange) serveList(prefix string) error {
	prefix, err := client.ParsePrefix(prefix)
	if err != nil {
		return err
	}
	if !e.token.Rights.Allows(access.Read, strings.TrimSuffix(prefix, "/")) {
		return newDeniedError(fmt.Sprintf("token lacks the right read on all paths below %q", "/"+prefix))
	}
	if err := e.checkInput(false, "after", "limit"); err != nil {
		return err
	}
	after, limit, err := e.query.parsePage()
	if err != nil {
		return err
	}
	if len(prefix) >= client.MaxPathSize {
		return client.ErrNotFound // No path is long enough to be below prefix.
	}
	if after != "" {
		after = prefix + after
	}
	options := client.ListOptions{Prefix: prefix, After: after, IsRecursive: e.query.isRecursive}
	return e.runWithSlot(e.listingSlots, func() error { return e.writeKeys(options, limit) })
}

func (e *exchange) writeKeys(options client.ListOptions, limit int) error {
	keys, err := e.listKeys(options, limit)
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
