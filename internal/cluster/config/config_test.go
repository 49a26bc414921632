package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

func requireEqual(t *testing.T, expected, actual any) {
	t.Helper()
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Fatalf("(-expected +actual):\n%s", difference)
	}
}

func TestSaveAndLoadResolveRelativePaths(t *testing.T) {
	directory := t.TempDir()
	file := filepath.Join(directory, "settings.toml")
	newSettings := func(prefix string) (Node, Gateway) {
		files := TLS{AuthorityFile: "/etc/ca.pem", CertificateFile: prefix + "peer.pem", KeyFile: prefix + "peer.key"}
		return Node{
				MapFile: prefix + "cluster.json", TLS: files, ListenAddress: ":7000", DataDirectory: prefix + "data",
				NodeKeyFile: prefix + "node.key", RepairBytesPerSecond: 1000, RepairDelay: 1500 * time.Millisecond,
			}, Gateway{
				Client:        Client{MapFile: prefix + "cluster.json", TLS: files, SourceAddress: "127.0.0.2"},
				ListenAddress: "127.0.0.1:8200", HTTPSCertificateFile: prefix + "https.pem", HTTPSKeyFile: prefix + "https.key", AccessLogDirectory: prefix + "access",
			}
	}
	node, gateway := newSettings("")
	expectedNode, expectedGateway := newSettings(directory + "/")

	require.NoError(t, Save(file, &node))
	actualNode, err := LoadNode(file)
	require.NoError(t, err)
	requireEqual(t, &expectedNode, actualNode)

	require.NoError(t, Save(file, gateway.Client))
	actualClient, err := LoadClient(file)
	require.NoError(t, err)
	requireEqual(t, &expectedGateway.Client, actualClient)

	require.NoError(t, Save(file, gateway))
	actualGateway, err := LoadGateway(file)
	require.NoError(t, err)
	requireEqual(t, &expectedGateway, actualGateway)
}

func TestLoadNamesInvalidKey(t *testing.T) {
	const version = "format_version = 1\n"
	testCases := []struct{ content, expectedError string }{
		{"", "format_version is 0, expected 1"},
		{"format_version = 2\nnew_key = 1", "format_version is 2, expected 1"},
		{version + "[tls]\nkey = 'a'", `line 3: unknown key "tls.key"`},
		{version + "map_file = 5", "line 2"},
		{version + "map_file", "line 2"},
		{version, "tls.key_file is required"},
		{version + "listen_address = 'host:99999'", `listen_address is "host:99999"`},
		{version + "repair_delay = '-1s'", `repair_delay is "-1s"`},
		{version + "repair_delay = '5'", `repair_delay is "5"`},
		{version + "repair_bytes_per_second = -1", "repair_bytes_per_second is -1"},
	}
	file := filepath.Join(t.TempDir(), "settings.toml")
	for _, testCase := range testCases {
		require.NoError(t, os.WriteFile(file, []byte(testCase.content), 0o600))
		if _, err := LoadNode(file); err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("LoadNode(%q) = %v, expected %q", testCase.content, err, testCase.expectedError)
		}
	}
	require.NoError(t, Save(file, Gateway{Client: Client{SourceAddress: "host"}}))
	if _, err := LoadGateway(file); err == nil || !strings.Contains(err.Error(), `client.source_address is "host"`) {
		t.Errorf("LoadGateway = %v, expected an error for client.source_address", err)
	}
}

func TestSaveAndLoadMap(t *testing.T) {
	sites, groups := make([]placement.Site, 4), make([]placement.Group, 4)
	for index := range sites {
		sites[index] = placement.Site{Name: fmt.Sprint("site", index), Region: fmt.Sprint("region", index)}
		groups[index].Site = index
		for member := range placement.GroupSize {
			groups[index].Addresses[member] = fmt.Sprintf("127.0.0.1:7%d0%d", index, member)
		}
	}
	expected, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, SaveMap(file, expected))
	actual, err := LoadMap(file)
	require.NoError(t, err)
	requireEqual(t, expected, actual)

	data, err := os.ReadFile(file)
	require.NoError(t, err)
	valid := string(data)
	for expectedError, content := range map[string]string{
		"unexpected data":        valid + "}",
		"unknown field":          strings.Replace(valid, `"salt"`, `"seed"`, 1),
		"format version 2":       strings.Replace(valid, `"format_version": 1`, `"format_version": 2`, 1),
		"groups[1].addresses[2]": strings.Replace(valid, ":7102", "", 1),
	} {
		if _, err := DecodeMap([]byte(content)); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("DecodeMap = %v, expected %q", err, expectedError)
		}
	}
}

func FuzzDecodeFiles(f *testing.F) {
	f.Add([]byte("format_version = 1\n[tls]\nkey_file = 'a'"))
	f.Add([]byte(`{"format_version":1,"groups":[{"site":3}],"ranges":[[1,2,3,4]]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var document nodeDocument
		if DecodeDocument(data, &document) == nil && document.FormatVersion != FormatVersion {
			t.Errorf("decodeDocument accepted format_version %d", document.FormatVersion)
		}
		if clusterMap, err := DecodeMap(data); err == nil && len(clusterMap.Ranges) != placement.RangeCount {
			t.Errorf("DecodeMap accepted %d key ranges", len(clusterMap.Ranges))
		}
	})
}

func TestItemFormatIsCompactUnlessConfigured(t *testing.T) {
	file := filepath.Join(t.TempDir(), "client.toml")
	loadClient := func(setting string) (*Client, error) {
		const required = "format_version = 1\nmap_file = 'a'\n" +
			"tls = {authority_file = 'b', certificate_file = 'c', key_file = 'd'}\n"
		require.NoError(t, os.WriteFile(file, []byte(required+setting), 0o600))
		return LoadClient(file)
	}
	for setting, expectedSize := range map[string]int{
		"": 216, "item_format = 'compact'": 216, "item_format = 'shamir'": 1536,
	} {
		settings, err := loadClient(setting)
		require.NoError(t, err)
		require.Equal(t, expectedSize, settings.ItemFormat.GetItemSize(1400), setting)
	}
	_, err := loadClient("item_format = 'full'")
	require.ErrorContains(t, err, `item_format is "full", expected "compact" or "shamir"`)
	_, err = loadClient("item_format = 1")
	require.ErrorContains(t, err, "line 4")
}
