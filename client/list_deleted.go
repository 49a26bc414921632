package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/cluster/listing"
)

// deletedReadCount is the number of candidates of a listing of deleted paths that are read at once.
const deletedReadCount = 256

// listDeleted returns up to limit of the paths after the given one whose latest version is deleted, and that
// have a version with a secret. The index only names candidates, so it reads each.
func (c *Client) listDeleted(ctx context.Context, prefix, after string, limit int) (Page, error) {
	var page Page
	for start := after; ; {
		candidates, err := c.scanCandidates(ctx, prefix, start, listing.SelectDeleted)
		if err != nil {
			return Page{}, err
		}
		if len(candidates.MissingRanges) > 0 {
			return Page{}, fmt.Errorf("%w: list %q: no read quorum of key range %d answered",
				ErrUnavailable, prefix, candidates.MissingRanges[0])
		}
		remaining := slices.DeleteFunc(candidates.Paths, func(p ScannedPath) bool { return p.Path == after })
		for len(remaining) > 0 {
			count := min(len(remaining), limit-len(page.Paths))
			paths, err := c.selectRestorable(ctx, remaining[:count])
			if err != nil {
				return Page{}, err
			}
			if page.Paths, remaining = append(page.Paths, paths...), remaining[count:]; len(page.Paths) == limit {
				page.Next = page.Paths[limit-1]
				return page, nil
			}
		}
		if start = candidates.Next; start == "" {
			return page, nil
		}
	}
}

func (c *Client) selectRestorable(ctx context.Context, candidates []ScannedPath) ([]string, error) {
	paths := make([]string, len(candidates))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(deletedReadCount)
	for index, candidate := range candidates {
		readers.Go(func() error {
			history, err := c.GetHistory(ctx, candidate.Path)
			if slices.ContainsFunc(history.Versions, VersionInfo.HasSecret) && !history.Versions[0].IsReadable() {
				paths[index] = candidate.Path
			}
			if errors.Is(err, ErrNotFound) {
				return nil
			}
			return err
		})
	}
	err := readers.Wait()
	return slices.DeleteFunc(paths, func(path string) bool { return path == "" }), err
}
