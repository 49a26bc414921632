package provision

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// clientKeys are the keys of an existing client configuration that name the cluster and the credentials.
var clientKeys = []string{
	"map_file", "writer_key_file", "partition_file", "map_service_addresses", "collector_addresses",
	"authority_file", "certificate_file", "key_file",
}

// SaveClientFiles writes credentials and their configuration to directory, under the name of their holder, and returns
// the configuration file. That names only files below directory, by relative paths, so it works wherever directory
// is copied. It gets copies of the files of cluster, unless it is their own directory. Only a client or operator
// gets the writer key.
func SaveClientFiles(
	directory string, cluster *config.Client, credentials *identity.Credentials, mayOverwrite bool,
) (configFile string, err error) {
	if directory, err = filepath.Abs(directory); err != nil {
		return "", err
	}
	peer := credentials.GetPeer()
	settings := *cluster
	settings.TLS.CertificateFile, settings.TLS.KeyFile = peer.Name+".pem", peer.Name+".key"
	settings.MessageLogDirectory, settings.RevocationFile = "", ""
	if peer.Role != identity.RoleClient && peer.Role != identity.RoleOperator {
		settings.WriterKeyFile = ""
	}
	if settings.PartitionFile == "" { // Otherwise the cluster is local, and reachable only from this machine.
		settings.SourceAddress = ""
	}
	copies, isClusterDirectory := map[string][]byte{}, directory == filepath.Dir(cluster.MapFile)
	for suffix, file := range map[string]*string{
		AuthorityFile: &settings.TLS.AuthorityFile, MapFile: &settings.MapFile,
		filepath.Base(WriterKeyFile): &settings.WriterKeyFile,
	} {
		if *file == "" {
			continue
		}
		if relative, err := filepath.Rel(directory, *file); isClusterDirectory && err == nil &&
			filepath.IsLocal(relative) {
			*file = relative
			continue
		}
		content, err := os.ReadFile(*file)
		if err != nil {
			return "", err
		}
		*file = peer.Name + "." + suffix
		copies[*file] = content
	}
	configFile = filepath.Join(directory, peer.Name+".toml")
	names := append(slices.Sorted(maps.Keys(copies)), settings.TLS.CertificateFile, settings.TLS.KeyFile)
	for _, name := range slices.Backward(append(names, filepath.Base(configFile))) {
		if file := filepath.Join(directory, name); hasFile(file) && !mayOverwrite {
			return "", fmt.Errorf("%s exists; pass --force to replace it", file)
		}
	}
	for name, content := range copies {
		if err := atomicfile.WriteOrReplace(filepath.Join(directory, name), content); err != nil {
			return "", err
		}
	}
	err = credentials.Save(
		filepath.Join(directory, settings.TLS.CertificateFile),
		filepath.Join(directory, settings.TLS.KeyFile),
	)
	if _, loadErr := config.LoadClient(configFile); loadErr != nil {
		return configFile, cmp.Or(err, config.Save(configFile, settings))
	}
	// Settings such as delete_retention_seconds stay.
	return configFile, cmp.Or(err, config.UpdateKeys(configFile, settings, clientKeys))
}
