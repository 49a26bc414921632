package migrate

import (
	"context"
	"strings"

	"github.com/wayward-custody/sharevault/client"
)

// NewMirrorSource returns the records of s, and then one for each selected path that store has below prefix and
// Vault has not listed. A read decides such a record like any other, so only Vault's own 404 counts as a deletion.
func (s *VaultSource) NewMirrorSource(store Store, prefix string) Source {
	return func(ctx context.Context, start Position, emit func(Record) error) error {
		isListed := map[pathDigest]bool{}
		err := s.ReadRecords(ctx, start, func(record Record) error {
			isListed[hashPath(record.Path)] = true
			return emit(record)
		})
		if err != nil {
			return err
		}
		matcher := s.options.Selection.newMatcher()
		// A path whose latest version is deleted may still have a readable one.
		options := client.ScanOptions{Prefix: prefix + s.directory, IncludesSoftDeleted: true}
		for {
			page, err := retryOperation(ctx, s.options.RetryTimeout, func() (client.ScanPage, error) {
				page, err := store.ScanPaths(ctx, options)
				if err == nil && len(page.MissingRanges) > 0 {
					err = errNoReadQuorum
				}
				return page, err
			})
			if err != nil {
				return err
			}
			for _, scanned := range page.Paths {
				path := strings.TrimPrefix(scanned.Path, prefix)
				if isListed[hashPath(path)] || !matcher.matchPath(path) || !isInShard(s.options.Shard, path) {
					continue
				}
				if err := emit(s.newRecord(path)); err != nil {
					return err
				}
			}
			if options.Start = page.Next; page.Next == "" {
				return nil
			}
		}
	}
}
