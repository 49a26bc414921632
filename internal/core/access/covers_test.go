package access

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCoversAgreesWithThePermissionsOfEachPath(t *testing.T) {
	paths := []string{"a", "a/b", "a/b/c", "a/c", "ab", "b"}
	rapid.Check(t, func(t *rapid.T) {
		drawRights := func(label string) Rights {
			grants := rapid.SliceOfN(rapid.StringMatching(`(read|write|read\+write):(\*|a|a/b|ab)`), 0, 3).Draw(t, label)
			rights, err := ParseRights(grants...)
			require.NoError(t, err)
			return rights
		}
		outer, inner, expected := drawRights("outer"), drawRights("inner"), true
		for _, path := range paths {
			expected = expected && outer.Allows(inner.GetPermissions(path), path)
		}
		require.Equal(t, expected, outer.Covers(inner))
	})
}
