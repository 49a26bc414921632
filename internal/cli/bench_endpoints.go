package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/bench"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
	"github.com/wayward-custody/sharevault/internal/testbed/topology"
)

// endpointFlags selects the clients of a benchmark.
type endpointFlags struct {
	clientFlags
	useHTTP, useHTTP2 bool
	sites             []int
	addresses         []string
	mount             string
	allowsPlaintext   bool
	hasUnboundedDials bool
	connectionWait    time.Duration
	// These give the floor of clients outside a local cluster.
	topologyFile, mapFile, siteName string
}

func (f *endpointFlags) addFlags(command *cobra.Command) {
	f.clientFlags.addFlags(command)
	set := command.Flags()
	set.BoolVar(&f.useHTTP, "http", false, "use the local cluster's gateways instead of the library")
	set.BoolVar(&f.useHTTP2, "http2", false, "with --http or --address, use HTTP/2 instead of HTTP/1.1")
	set.BoolVar(&f.hasUnboundedDials, "unbounded-dials", false, "dial for each HTTP request without an idle connection, as most clients do")
	set.DurationVar(&f.connectionWait, "connection-wait", bench.DefaultConnectionWait,
		"time after which an HTTP request without a connection fails unsent")
	set.IntSliceVar(&f.sites, "sites", nil, "sites of the local cluster that have clients (default: all)")
	set.StringSliceVar(&f.addresses, "address", nil, "URLs of KV v2 servers to use instead (environment: VAULT_TOKEN, VAULT_CACERT)")
	set.StringVar(&f.mount, "mount", "secret", "KV v2 mount, for --address")
	set.BoolVar(&f.allowsPlaintext, "allow-plaintext", false, "permit an http:// --address on another host")
	set.StringVar(&f.topologyFile, "topology", "", "round trips between the sites, for the floors of a deployed cluster or --address")
	set.StringVar(&f.mapFile, "map", "", "cluster map, for --topology and --range-order")
	set.StringVar(&f.siteName, "site", "", "name of the site of the client or the gateways, for --topology")
	command.MarkFlagsMutuallyExclusive("unbounded-dials", "connection-wait")
	command.MarkFlagsRequiredTogether("topology", "site")
	command.MarkFlagsMutuallyExclusive("config", "address", "sites")
	command.MarkFlagsMutuallyExclusive("config", "http")
}

// openEndpoints also returns, with an error, the endpoints that it opened.
func (f *endpointFlags) openEndpoints(ctx context.Context) (endpoints []bench.Endpoint, err error) {
	if f.useHTTP2 && !f.useHTTP && len(f.addresses) == 0 {
		return nil, errors.New("--http2 needs --http or --address")
	}
	_, err = devcluster.Open(f.directory)
	isDeployed := errors.Is(err, devcluster.ErrNoCluster) && !f.useHTTP && len(f.sites)+len(f.addresses) == 0
	floor, err := f.loadFloor(f.configFile == "" && len(f.addresses) == 0 && !isDeployed)
	if err != nil {
		return nil, err
	}
	if f.configFile != "" || isDeployed {
		vault, err := openConnectedClient(ctx, f.getClientConfigFile())
		if err != nil {
			return nil, err
		}
		return []bench.Endpoint{{Store: vault, Floor: floor}}, nil
	}
	if len(f.addresses) == 0 {
		return f.openSiteEndpoints(ctx)
	}
	token := os.Getenv("VAULT_TOKEN")
	if token == "" {
		return nil, errors.New("--address needs the environment variable VAULT_TOKEN")
	}
	for _, address := range f.addresses {
		store, err := bench.NewHTTPStore(bench.HTTPOptions{
			Address: address, Mount: f.mount, Token: token, AuthorityFile: os.Getenv("VAULT_CACERT"),
			AllowsPlaintext: f.allowsPlaintext, UsesHTTP2: f.useHTTP2, HasUnboundedDials: f.hasUnboundedDials, ConnectionWait: f.connectionWait,
		})
		if err != nil {
			return endpoints, err
		}
		endpoints = append(endpoints, bench.Endpoint{Store: store, Floor: floor})
	}
	return endpoints, nil
}

// loadFloor returns nil without --topology.
func (f *endpointFlags) loadFloor(isLocalCluster bool) (*bench.Floor, error) {
	if f.topologyFile == "" {
		return nil, nil //nolint:nilnil // A nil floor is zero for every request.
	}
	if isLocalCluster {
		return nil, errors.New("--topology needs a deployed cluster or --address; a local cluster has its own")
	}
	delays, err := topology.Load(f.topologyFile)
	if err != nil {
		return nil, err
	}
	clusterMap, err := f.loadMap("--topology")
	if err != nil {
		return nil, err
	}
	return bench.NewSiteFloor(clusterMap, delays, f.siteName)
}

func (f *endpointFlags) loadMap(flagName string) (*placement.Map, error) {
	if f.mapFile == "" {
		return nil, fmt.Errorf("%s needs --map", flagName)
	}
	return config.LoadMap(f.mapFile)
}

func (f *endpointFlags) openSiteEndpoints(ctx context.Context) (endpoints []bench.Endpoint, err error) {
	cluster, clusterMap, err := openClusterAndMap(f.directory)
	if err != nil {
		return nil, err
	}
	sites := f.sites
	if len(sites) == 0 {
		for site := range cluster.GetSiteCount() {
			sites = append(sites, site)
		}
	}
	for _, site := range sites {
		if site < 0 || site >= cluster.GetSiteCount() {
			return endpoints, fmt.Errorf("--sites has %d, expected 0 to %d", site, cluster.GetSiteCount()-1)
		}
		var endpoint bench.Endpoint
		if f.useHTTP {
			endpoint.Store, err = bench.NewHTTPStore(bench.HTTPOptions{
				Address: cluster.GetGatewayURLs()[site], Mount: "secret", Token: cluster.GetToken(), AuthorityFile: cluster.GetAuthorityFile(),
				UsesHTTP2: f.useHTTP2, HasUnboundedDials: f.hasUnboundedDials, ConnectionWait: f.connectionWait,
			})
		} else {
			endpoint.Store, err = openConnectedClient(ctx, cluster.GetSiteClientConfigFile(site))
		}
		if err != nil {
			return endpoints, err
		}
		if delays := cluster.GetTopology(); delays != nil {
			endpoint.Floor, err = bench.NewSiteFloor(clusterMap, delays, clusterMap.Sites[site].Name)
		}
		if endpoints = append(endpoints, endpoint); err != nil {
			return endpoints, err
		}
	}
	return endpoints, nil
}

func closeEndpoints(endpoints []bench.Endpoint) {
	for _, endpoint := range endpoints {
		if closer, isCloser := endpoint.Store.(io.Closer); isCloser {
			_ = closer.Close() // Neither kind of store fails to close.
		}
	}
}

func openConnectedClient(ctx context.Context, configFile string) (*client.Client, error) {
	vault, err := client.Open(configFile)
	if err == nil {
		vault.Connect(ctx)
	}
	return vault, err
}

func openClusterAndMap(directory string) (*devcluster.Cluster, *placement.Map, error) {
	cluster, err := devcluster.Open(directory)
	if err != nil {
		return nil, nil, err
	}
	settings, err := config.LoadClient(cluster.GetClientConfigFile())
	if err != nil {
		return nil, nil, err
	}
	clusterMap, err := config.LoadMap(settings.MapFile)
	return cluster, clusterMap, err
}
