package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/inventory"
	"sharevault/internal/knownbugtest"
)

func TestCopiesOfTheClusterDirectoryIssueOneNodeIdentityTwice(t *testing.T) {
	original := createExample(t)
	addGroupInCopy := func(siteIndex int) identity.Peer {
		options, site := original, &original.Inventory.Sites[siteIndex]
		options.Directory = t.TempDir()
		for file, content := range readFiles(t, original.Directory) {
			path := filepath.Join(options.Directory, file)
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		}
		appendGroup(site)
		result, err := WriteFiles(options)
		require.NoError(t, err)
		site.Groups = site.Groups[:1]
		files := GetTLSFiles(options.Directory, result.AddedProcesses[0])
		credentials, err := files.LoadCredentials()
		require.NoError(t, err)
		return credentials.GetPeer()
	}
	first, second := addGroupInCopy(1), addGroupInCopy(2)
	knownbugtest.ExpectSymptom(t, "directory-copies-issue-one-group-twice", first == second && first.Role == identity.RoleNode,
		"machines in two sites have the certificates of %v and %v", first, second)
}

func TestMapServerAndCollectorKeepTheirKeysOnAnotherHost(t *testing.T) {
	options := createExample(t)
	moveServers := func(host inventory.Address) (keys [2]string) {
		site := &options.Inventory.Sites[0]
		site.MapServer, site.Collector = host+":8210", host+":8220"
		_, err := WriteFiles(options)
		require.NoError(t, err)
		for index, name := range []string{"map-0", "collector-0"} {
			key, err := os.ReadFile(GetTLSFiles(GetBundleDirectory(options.Directory, string(host)), name).KeyFile)
			require.NoError(t, err)
			keys[index] = string(key)
		}
		return keys
	}
	knownbugtest.ExpectSymptom(t, "surviving-gateway-gets-revoked-key", moveServers("first.example.com") == moveServers("second.example.com"),
		"the new host receives the keys of the former host")
}
