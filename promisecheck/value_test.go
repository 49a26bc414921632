package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdentifyValueAcceptsOnlyExactBytes(t *testing.T) {
	value, other := encodeValue("a", 200), encodeValue("a", 400)
	require.Equal(t, 200, identifyValue("a", value))
	require.Equal(t, corruptValueID, identifyValue("b", value), "another path")
	require.Equal(t, corruptValueID, identifyValue("a", value[:len(value)-1]), "truncated")
	require.Equal(t, corruptValueID, identifyValue("a", slices.Concat(value[:128], other[128:])), "mixed")
	require.Equal(t, corruptValueID, identifyValue("a", nil), "empty")
}
