package logship

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
)

func TestSegmentIsDeletedOnAnUnrenewedConfirmation(t *testing.T) {
	file := filepath.Join(t.TempDir(), "segment")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	table := copyTable{collectorCount: 2, files: map[string]*fileCopies{}}
	table.addCopy(file, "collector", collectorCopy{directoryID: "wiped"}, false)
	// No collector has replied since the confirmation.
	table.files[file].modifiedAt = time.Now().Add(-maxRetention)
	require.NoError(t, table.deleteShippedFiles(""))
	_, err := os.Stat(file)
	knownbugtest.ExpectSymptom(t, "wiped-collector-confirmation-counts", os.IsNotExist(err), "stat returns %v", err)
}
