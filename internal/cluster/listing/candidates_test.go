package listing

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/pathindex"
)

// listCandidates joins all pages. Its lister cannot read, so an attempt to decide a path panics.
func (c *testCluster) listCandidates(prefix string, selection Selection) (all CandidatePage) {
	lister := Lister{
		Map: c.clusterMap, Call: c.callNode,
		GetPeerState: func(placement.NodeID) register.PeerState { return register.PeerState{IsAvailable: true} },
	}
	for {
		page, err := lister.ListCandidates(c.t.Context(), prefix, all.Next, selection)
		require.NoError(c.t, err)
		all = CandidatePage{Paths: append(all.Paths, page.Paths...), MissingRanges: page.MissingRanges, Next: page.Next}
		if all.Next == "" {
			return all
		}
	}
}

func (c *testCluster) setPresence(entry string, presence pathindex.Presence) {
	for _, service := range c.services {
		service.Index.SetPresence(entry, presence)
	}
}

func TestCandidatesIncludeAnUnfinishedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4, 4)
		c.startNodes()
		c.setPresence("a", pathindex.Uncertain)
		require.Equal(t, CandidatePage{Paths: []CandidatePath{{Path: "a"}}}, c.listCandidates("", SelectReadable))
	})
}

func TestCandidatesNameTheRangesWithoutAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5, 5)
		c.startNodes()
		for member := range placement.GroupSize {
			c.isFailing[0][member].Store(true)
			c.isSilent[1][member].Store(true)
			c.isFailing[2][member].Store(member < 7)
		}
		var expected CandidatePage
		for index, groups := range c.clusterMap.Ranges {
			if !slices.Contains(groups[:], 3) || !slices.Contains(groups[:], 4) {
				expected.MissingRanges = append(expected.MissingRanges, index)
			}
		}
		require.NotEmpty(t, expected.MissingRanges)
		for index := range 100 {
			path := fmt.Sprintf("a/%03d", index)
			c.setPresence(path, pathindex.Present)
			isMissing := slices.Contains(expected.MissingRanges, int(c.clusterMap.HashPath(path).GetRange()))
			expected.Paths = append(expected.Paths, CandidatePath{Path: path, IsRangeMissing: isMissing})
		}
		require.Equal(t, expected, c.listCandidates("", SelectReadable))
	})
}

func TestScanMergesSoftDeletedPathsAtEveryLimit(t *testing.T) {
	c := newTestCluster(t, 4, 4)
	c.startNodes()
	for _, path := range []string{"a/1", "a/4", "a/5", "b", "sys/a", "z"} {
		c.setPresence(path, pathindex.Present)
	}
	for _, path := range []string{"0", "a/2", "a/3", "a/4", "sys/b", "y", "zz"} {
		c.setPresence(pathindex.SoftDeletedPrefix+path, pathindex.Present)
	}
	c.setPresence(pathindex.SoftDeletedPrefix+"a/6", pathindex.Absent)
	for _, path := range []string{"1", "a/3", "a/7", "sys/c"} {
		c.setPresence(pathindex.ErasedPrefix+path, pathindex.Present)
	}
	for limit := uint32(1); limit <= 12; limit++ {
		scanAll := func(prefix string, selection Selection) (paths []string) {
			request := ScanRequest{Scope: Scope{Prefix: prefix, IsRecursive: true}, Limit: limit, Selection: selection}
			for {
				reply, err := c.services[placement.NodeID{}].HandleScan(&request)
				require.NoError(t, err)
				require.NoError(t, validateScanReply(&request, reply))
				for _, entry := range reply.Entries {
					paths = append(paths, entry.Path)
				}
				if request.Start = reply.End; reply.End == "" {
					return paths
				}
			}
		}
		require.Equal(t, []string{"a/1", "a/4", "a/5", "b", "z"}, scanAll("", SelectReadable))
		require.Equal(t, []string{"0", "a/1", "a/2", "a/3", "a/4", "a/5", "b", "y", "z", "zz"}, scanAll("", SelectAll))
		require.Equal(t, []string{"a/1", "a/2", "a/3", "a/4", "a/5"}, scanAll("a/", SelectAll))
		require.Equal(t, []string{"0", "a/2", "a/3", "a/4", "y", "zz"}, scanAll("", SelectDeleted))
		require.Equal(t, []string{"a/2", "a/3", "a/4"}, scanAll("a/", SelectDeleted))
		require.Equal(t, []string{"sys/a", "sys/b"}, scanAll("sys/", SelectAll))
		require.Equal(t, []string{"a/1", "a/2", "a/3", "a/4", "a/5", "a/7"}, scanAll("a/", SelectWritten))
		require.Equal(t, []string{"0", "1", "a/1", "a/2", "a/3", "a/4", "a/5", "a/7", "b", "y", "z", "zz"},
			scanAll("", SelectWritten))
	}
}
