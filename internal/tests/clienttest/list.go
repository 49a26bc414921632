package clienttest

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

// List returns one page of the paths that have a secret.
func (s *MemoryStore) List(_ context.Context, options client.ListOptions) (client.Page, error) {
	prefix, err := client.ParsePrefix(options.Prefix)
	if err != nil {
		return client.Page{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var names []string
	for path, current := range s.records {
		rest, isBelow := strings.CutPrefix(path, prefix)
		if !isBelow || !current.isReadable() || prefix == "" && access.IsReserved(path) {
			continue
		}
		if directory, _, isNested := strings.Cut(rest, "/"); isNested && !options.IsRecursive {
			path = prefix + directory + "/"
		}
		if path > options.After {
			names = append(names, path)
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	if limit := cmp.Or(options.Limit, client.DefaultListLimit); len(names) > limit {
		return client.Page{Paths: names[:limit], Next: names[limit-1]}, nil
	}
	return client.Page{Paths: names}, nil
}

// ScanPaths returns one page of the paths that have a secret. It ignores IncludesSoftDeleted.
func (s *MemoryStore) ScanPaths(ctx context.Context, options client.ScanOptions) (client.ScanPage, error) {
	listed, err := s.List(ctx, client.ListOptions{Prefix: options.Prefix, After: options.Start, IsRecursive: true})
	page := client.ScanPage{Next: listed.Next}
	for _, path := range listed.Paths {
		page.Paths = append(page.Paths, client.ScannedPath{Path: path})
	}
	return page, err
}
