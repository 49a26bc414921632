package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/addresstest"
	"sharevault/internal/config"
	"sharevault/internal/knownbugtest"
	"sharevault/internal/provision"
)

func TestMapShowPrintsItsMapFileIfNoNodeAnswers(t *testing.T) {
	directory := createClusterDirectory(t)
	file := filepath.Join(directory, provision.MapFile)
	clusterMap, err := config.LoadMap(file)
	require.NoError(t, err)
	for node := range clusterMap.AllNodes() {
		clusterMap.Groups[node.Group].Addresses[node.Member] = addresstest.ReserveAddress(t)
	}
	require.NoError(t, config.SaveMap(file, clusterMap))
	var output strings.Builder
	command := newMapShowCommand()
	command.SetArgs([]string{"--dir", directory})
	command.SetOut(&output)
	err = command.ExecuteContext(t.Context())
	knownbugtest.ExpectSymptom(t, "k07-silent-map-fetch", err == nil && strings.Contains(output.String(), "version 0,"), "the error is %v", err)
}
