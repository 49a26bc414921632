package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
)

var (
	clusterDirectory = flag.String("cluster", "", "directory of a running local cluster, for BenchmarkInterfaces")
	clientSite       = flag.Int("site", 0, "site index of the client")
	binaryFile       = flag.String("binary", "sharevault", "sharevault binary")
	vaultBinaryFile  = flag.String("vault", "", "Vault binary, for BenchmarkVaultInterfaces")
)

// interfaceStore has the operations that every interface offers.
type interfaceStore interface {
	Store
	Delete(ctx context.Context, path string) error
}

// BenchmarkInterfaces times sequential operations. See docs/benchmarks.md.
func BenchmarkInterfaces(b *testing.B) {
	if *clusterDirectory == "" {
		b.Skip("-cluster is not set")
	}
	cluster, err := devcluster.Open(*clusterDirectory)
	requireNoError(b, err)
	configFile := cluster.GetSiteClientConfigFile(*clientSite)
	settings, err := config.LoadClient(configFile)
	requireNoError(b, err)
	var floor *Floor
	if delays := cluster.GetTopology(); delays != nil {
		clusterMap, err := config.LoadMap(settings.MapFile)
		requireNoError(b, err)
		floor, err = NewSiteFloor(clusterMap, delays, clusterMap.Sites[*clientSite].Name)
		requireNoError(b, err)
	}
	b.Run("library", func(b *testing.B) {
		vault, err := embedded.OpenConfig(settings)
		requireNoError(b, err)
		vault.Connect(b.Context())
		measureSizes(b, vault, floor)
		requireNoError(b, vault.Close())
	})
	b.Run("http", func(b *testing.B) {
		measureHTTP(b, cluster.GetGatewayURLs()[*clientSite], cluster.GetToken(), cluster.GetAuthorityFile(), floor)
	})
	b.Run("cli", func(b *testing.B) { measureSizes(b, commandStore{*binaryFile, configFile}, floor) })
}

// BenchmarkVaultInterfaces is [BenchmarkInterfaces] for the mount "secret" at VAULT_ADDR.
func BenchmarkVaultInterfaces(b *testing.B) {
	if *vaultBinaryFile == "" {
		b.Skip("-vault is not set")
	}
	b.Run("http", func(b *testing.B) {
		measureHTTP(b, os.Getenv("VAULT_ADDR"), os.Getenv("VAULT_TOKEN"), os.Getenv("VAULT_CACERT"), nil)
	})
	b.Run("cli", func(b *testing.B) { measureSizes(b, vaultCommandStore{*vaultBinaryFile}, nil) })
}

func measureHTTP(b *testing.B, address, token, authorityFile string, floor *Floor) {
	store, err := NewHTTPStore(HTTPOptions{Address: address, Mount: "secret", Token: token, AuthorityFile: authorityFile})
	requireNoError(b, err)
	defer store.Close()
	measureSizes(b, store, floor)
}

func measureSizes(b *testing.B, store interfaceStore, floor *Floor) {
	for _, size := range []int{256, 4000, client.MaxSecretSize} {
		b.Run(fmt.Sprintf("%dB", size), func(b *testing.B) {
			samples := latencySamples{}
			for b.Loop() {
				path := "interfaces/" + rand.Text()
				requireNoError(b, measureOperations(b.Context(), store, path, size, samples))
				if floor != nil {
					_, isCommand := store.(commandStore)
					samples.addFloors(floor, path, isCommand)
				}
			}
			b.ReportMetric(0, "ns/op")
			for name, latencies := range samples {
				slices.Sort(latencies)
				b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, name+"-p50-ms")
			}
		})
	}
}

type latencySamples map[string][]time.Duration

func (s latencySamples) addSample(name string, latency time.Duration) {
	s[name] = append(s[name], latency)
}

// addFloors adds the floors of a read and of a put. A new process first needs one
// round trip for TCP and one for TLS to the farthest site that it waits for.
func (s latencySamples) addFloors(floor *Floor, path string, needsHandshakes bool) {
	read, _ := floor.getLatency(path, false)
	write, groups := floor.getLatency(path, true)
	if needsHandshakes {
		read += 2 * read
		write += 2 * floor.roundTripTimes[floor.clusterMap.GetSite(groups[len(groups)-1])]
	}
	s.addSample("floor-read", read)
	s.addSample("floor-write", write)
}

// measureOperations takes the new path through each operation, and reads it after each write.
func measureOperations(ctx context.Context, store interfaceStore, path string, size int, samples latencySamples) error {
	value := make([]byte, size)
	for index, name := range []string{"put", "cas"} {
		_, _ = rand.Read(value)
		var written client.Metadata
		var writeErr error
		startedAt := time.Now()
		if name == "put" {
			written, writeErr = store.Put(ctx, path, value)
		} else {
			written, writeErr = store.CheckAndSet(ctx, path, value, 1)
		}
		samples.addSample(name, time.Since(startedAt))
		startedAt = time.Now()
		secret, readErr := store.Get(ctx, path)
		samples.addSample("get", time.Since(startedAt))
		if err := cmp.Or(writeErr, readErr); err != nil {
			return fmt.Errorf("%s and get of %q: %w", name, path, err)
		}
		if version := uint64(index + 1); written.Version != version || secret.Version != version || !bytes.Equal(secret.Value, value) {
			return fmt.Errorf("%s of %q wrote version %d and get returned version %d, expected %d and equal bytes", name, path, written.Version, secret.Version, version)
		}
	}
	startedAt := time.Now()
	if err := store.Delete(ctx, path); err != nil {
		return err
	}
	samples.addSample("delete", time.Since(startedAt))
	if _, err := store.Get(ctx, path); !errors.Is(err, client.ErrNotFound) {
		return errors.Join(fmt.Errorf("get of the deleted path %q did not return ErrNotFound", path), err)
	}
	return nil
}

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
