package coordinator

import (
	"sharevault/internal/config"
	"sharevault/internal/placement"
	"sharevault/internal/transport"
)

// OpenPool loads the cluster map and the credentials that settings names, and
// returns a connection pool for them.
func OpenPool(settings *config.Client) (*placement.Map, *transport.Pool, error) {
	clusterMap, err := config.LoadMap(settings.MapFile)
	if err != nil {
		return nil, nil, err
	}
	credentials, err := settings.TLS.LoadCredentials()
	if err != nil {
		return nil, nil, err
	}
	return clusterMap, transport.NewPool(credentials, clusterMap.GetAddress, transport.PoolOptions{
		SourceAddress: settings.SourceAddress, PartitionFile: settings.PartitionFile,
	}), nil
}
