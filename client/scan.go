package client

import (
	"context"
	"fmt"
	"strings"

	"github.com/wayward-custody/sharevault/internal/cluster/listing"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

// ScanOptions selects one page of [Client.ScanPaths].
type ScanOptions struct {
	// Prefix is that of [ListOptions].
	Prefix string
	// Start is empty, or the Next of the previous page.
	Start string
	// IncludesSoftDeleted adds the paths whose latest version is deleted, and that have a version with a secret.
	IncludesSoftDeleted bool
	// IncludesErased selects every path that was ever written, also if no version has a secret.
	IncludesErased bool
}

// ScannedPath is an element of a [ScanPage].
type ScannedPath struct {
	Path string
	// IsRangeMissing is true if the key range of Path had no read quorum.
	IsRangeMissing bool
}

// ScanPage holds, in byte order, every path of its interval that has a secret, and possibly others.
type ScanPage struct {
	Paths []ScannedPath
	// MissingRanges holds the key ranges without a read quorum, for which Paths may be incomplete.
	MissingRanges []int
	// Next is the start of the next page, or empty on the last page.
	Next string
}

// ScanPaths is a recursive [Client.List] for a program that then reads each path. A page may hold
// paths without a secret, so no unfinished write fails it. A key range without a read quorum does
// not fail it either: the page is complete only if its MissingRanges is empty.
func (c *Client) ScanPaths(ctx context.Context, options ScanOptions) (ScanPage, error) {
	prefix, err := ParsePrefix(options.Prefix)
	if err == nil {
		err = c.checkRights(access.Read, strings.TrimSuffix(prefix, "/"))
	}
	if err != nil {
		return ScanPage{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, listing.CandidatePageTimeout)
	defer cancel()
	selection := listing.SelectReadable
	if options.IncludesErased {
		selection = listing.SelectWritten
	} else if options.IncludesSoftDeleted {
		selection = listing.SelectAll
	}
	return c.scanCandidates(ctx, prefix, options.Start, selection)
}

func (c *Client) scanCandidates(
	ctx context.Context, prefix, start string, selection listing.Selection,
) (ScanPage, error) {
	var candidates listing.CandidatePage
	err := c.runLister(ctx, func(ctx context.Context, lister *listing.Lister) (err error) {
		candidates, err = lister.ListCandidates(ctx, prefix, start, selection)
		return err
	})
	if err != nil {
		return ScanPage{}, fmt.Errorf("%w: list %q: %w", ErrUnavailable, prefix, err)
	}
	page := ScanPage{MissingRanges: candidates.MissingRanges, Next: candidates.Next}
	for _, candidate := range candidates.Paths {
		page.Paths = append(page.Paths, ScannedPath(candidate))
	}
	return page, nil
}
