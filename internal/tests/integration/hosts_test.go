package integration

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/inventory"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/process"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/sitenet"
)

// deployment is a cluster from `sharevault init`. Each host is a loopback address
// and a directory that holds only a copy of its bundle.
type deployment struct {
	*binary
	block     sitenet.Block
	hosts     *inventory.Inventory
	root      string
	processes map[string]provision.Process
	// handles holds every process that was started.
	handles []process.Handle
}

var subcommands = map[provision.Kind]string{
	provision.KindNode: "node", provision.KindGateway: "gateway", provision.KindMapServer: "map-service",
	provision.KindCollector: "collector",
}

// deployCluster runs 4 sites of one group, so no handoff group hides a refusal.
func deployCluster(b *binary) *deployment {
	block, reservation, err := sitenet.AllocateBlock()
	require.NoError(b.t, err)
	d := &deployment{binary: b, block: block, root: b.createDirectory(), processes: map[string]provision.Process{}}
	registerCleanup(b.t, func() {
		for _, handle := range d.handles {
			require.NoError(b.t, handle.Kill())
		}
		_ = reservation.Close()
	})
	d.hosts = &inventory.Inventory{FormatVersion: config.FormatVersion, StateDirectory: "state"}
	for index := range placement.StripeCount {
		site := inventory.Site{Name: fmt.Sprint("site-", index), Region: fmt.Sprint("region-", index), Groups: make([]inventory.Group, 1)}
		for member := range placement.GroupSize {
			site.Groups[0].Members = append(site.Groups[0].Members,
				inventory.Member{Rack: fmt.Sprint("rack-", member), Address: newAddress(block.GetNodeAddress(index, 0, member))})
		}
		if index == 0 {
			site.Gateways = []inventory.Address{newAddress(block.GetGatewayAddress(index))}
			site.Collector = newAddress(block.GetCollectorAddress())
		} else {
			site.MapServer = newAddress(block.GetMapServerAddress(index))
		}
		d.hosts.Sites = append(d.hosts.Sites, site)
	}
	for _, name := range d.runInit().AddedProcesses {
		d.installBundle(name)
		d.startProcess(name, b.executable)
	}
	return d
}

func newAddress(host netip.Addr) inventory.Address {
	return inventory.Address(netip.AddrPortFrom(host, publicPort).String())
}

func (d *deployment) getInventoryFile() string { return filepath.Join(d.root, "inventory.toml") }

func (d *deployment) saveInventory() {
	content, err := toml.Marshal(d.hosts)
	require.NoError(d.t, err)
	require.NoError(d.t, os.WriteFile(d.getInventoryFile(), content, 0o600))
}

func (d *deployment) runInit() (result provision.Result) {
	d.saveInventory()
	require.NoError(d.t, json.Unmarshal(d.expectExitCode(exitSuccess, "init", d.getInventoryFile(), "--json"), &result))
	for _, server := range result.Processes {
		d.processes[server.Name] = server
	}
	return result
}

func (d *deployment) getHostDirectory(name string) string {
	return filepath.Join(d.root, d.processes[name].Address.GetHost())
}

// installBundle gives the host of the process name an empty disk and its bundle.
func (d *deployment) installBundle(name string) {
	require.NoError(d.t, os.RemoveAll(d.getHostDirectory(name)))
	bundle := provision.GetBundleDirectory(d.directory, d.processes[name].Address.GetHost())
	if output, err := exec.Command("cp", "-a", bundle, d.getHostDirectory(name)).CombinedOutput(); err != nil {
		d.t.Fatalf("copy %s: %v: %s", bundle, err, output)
	}
}

// startWithEmptyDisk starts the stopped node name from its bundle alone. Its previous disk is lost.
func (d *deployment) startWithEmptyDisk(name string) {
	d.installBundle(name)
	d.startProcess(name, d.executable)
}

func (d *deployment) getHandle(name string) process.Handle {
	host := d.getHostDirectory(name)
	return process.Handle{PIDFile: host + ".pid", LogFile: host + ".log"}
}

func (d *deployment) startProcess(name, executable string, flags ...string) {
	command := exec.Command(executable, subcommands[d.processes[name].Kind], "--config", provision.GetConfigFile(d.getHostDirectory(name), name))
	command.Args = append(command.Args, flags...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	d.handles = append(d.handles, d.getHandle(name))
	require.NoError(d.t, d.getHandle(name).Start(command))
}

// bootstrapAndStartLoad runs the load of 2 clients with open connections.
func (d *deployment) bootstrapAndStartLoad() *load {
	d.expectExitCode(exitSuccess, "bootstrap")
	clients := []*client.Client{d.openClient(), d.openClient()}
	for _, vault := range clients {
		vault.Connect(d.t.Context())
	}
	return (&cluster{t: d.t, client: clients[0]}).startLoad(clients...)
}

// runAudit reads only what the collector has.
func (d *deployment) runAudit() {
	require.Contains(d.t, d.runCommand(nil, "audit").stderr.String(), "the cluster ships its logs to")
	d.expectExitCode(exitSuccess, "audit", "--logs", filepath.Join(d.getHostDirectory("collector-0"), "state", "collector-0"))
}
