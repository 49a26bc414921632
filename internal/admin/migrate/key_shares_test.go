package migrate

import (
	"bytes"
	"math/bits"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

func combineLines(lines ...[]byte) (string, error) {
	var parser KeyParser
	for _, line := range lines {
		if err := parser.AddFile(line); err != nil {
			return "", err
		}
	}
	keys, err := parser.CombineKeys()
	if err != nil {
		return "", err
	}
	return keys[0].(*age.HybridIdentity).String(), nil
}

func splitNewKey(t *testing.T, threshold, shareCount int) (string, [][]byte) {
	key, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	lines, err := SplitKey(key, threshold, shareCount)
	require.NoError(t, err)
	return key.String(), lines
}

func TestExactlyTheSetsOfThresholdSharesGiveTheKey(t *testing.T) {
	const shareCount = 5
	for threshold := 2; threshold <= shareCount; threshold++ {
		key, lines := splitNewKey(t, threshold, shareCount)
		for set := uint(1); set < 1<<shareCount; set++ {
			var given [][]byte
			for index, line := range lines {
				if set&(1<<index) != 0 {
					given = append(given, line, line)
				}
			}
			if combined, err := combineLines(given...); bits.OnesCount(set) >= threshold {
				require.NoError(t, err)
				require.Equal(t, key, combined)
			} else {
				require.ErrorContains(t, err, "different key shares are given")
			}
		}
	}
}

// If each key has a completion, the shares exclude none.
func TestFewerSharesFitAnotherKey(t *testing.T) {
	const threshold = 3
	_, lines := splitNewKey(t, threshold, MaxKeyShareCount)
	otherKey, otherLines := splitNewKey(t, threshold, threshold)
	code, err := newKeyCode(threshold)
	require.NoError(t, err)
	getData := func(line []byte) []byte {
		share, err := parseKeyShare(bytes.TrimSpace(line[len(keySharePrefix):]))
		require.NoError(t, err)
		return share.data
	}
	require.NotEqual(t, getData(lines[0])[:16], getData(otherLines[0])[:16], "the keys start with equal bytes")
	for first := range lines {
		for second := range first {
			symbols := make([][]byte, threshold+MaxKeyShareCount)
			symbols[0] = []byte(otherKey)
			symbols[threshold+first], symbols[threshold+second] = getData(lines[first]), getData(lines[second])
			require.NoError(t, code.Reconstruct(symbols))
		}
	}
}

func TestWrongKeySharesAreRefused(t *testing.T) {
	_, lines := splitNewKey(t, 2, 2)
	_, otherLines := splitNewKey(t, 2, 2)
	damaged := bytes.Clone(lines[1])
	damaged[60] = "10"[bytes.Count(damaged[60:61], []byte("1"))]
	for expected, line := range map[string][]byte{
		"another split": otherLines[1], "or damaged": damaged, "is truncated": lines[1][:80],
		"another format version": bytes.Replace(lines[1], []byte("-1-"), []byte("-2-"), 1),
		"not a file of":          []byte("# a comment\n"),
	} {
		_, err := combineLines(lines[0], line)
		require.ErrorContains(t, err, expected)
	}
	for _, counts := range [][2]int{{1, 3}, {4, 3}, {2, MaxKeyShareCount + 1}} {
		_, err := SplitKey(nil, counts[0], counts[1])
		require.ErrorContains(t, err, "expected 2 <= threshold")
	}
}

func TestKeyShareFormatVector(t *testing.T) {
	key, err := combineLines([]byte("SHAREVAULT-KEY-SHARE-1-02003A49E6FF086E1657FA2536A28DBC0D9FAC7D67E95D0C58A7"+
		"B8B1F59E9658994F0F2BFF77F0E66351D79B3A71E9F862C9C731D526D87A5E40565E5BB0F8D"+
		"BC5EC3F1BBB6AFCB40CA05E947C223CF19317FF6497AA4295F0BE253ABA5D35"),
		[]byte("SHAREVAULT-KEY-SHARE-1-02023A49E6FF086E165790A0205A30AD4C0356D319E5F2C00C9A"+
			"59A06A8FB6F1B0B04D1DA4E86298E6CBF2015FE355D62449845B7D133D953107CA04BCEFAF3"+
			"C72AB5D0DDEEB1D96B36E4B0D689E26A8407B93D804624ACEF378F4F0B517F8"))
	require.NoError(t, err)
	require.Equal(t, "AGE-SECRET-KEY-PQ-1HYEM2G08UEQMDWZK9XF8HEWULFG49TU2JPFQ0G075KL7H667NEPQRADV0J", key)
}
