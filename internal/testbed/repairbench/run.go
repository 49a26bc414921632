// Package repairbench measures the repair of one full-size group. It seeds the
// stores directly, runs the members as processes on one machine or several, and
// times the recovery from the loss of one member under the group's part of the design load.
package repairbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

const (
	// FullSecretCount is a group's part of 40 million secrets on 600 nodes. Each
	// member then holds 1.07 million shares and 0.8 million pieces.
	FullSecretCount = 40_000_000 * placement.StripeCount / 60
	// failingMember is the member that each scenario stops.
	failingMember placement.MemberIndex = 0

	pollInterval = 100 * time.Millisecond
)

// Scenario is what happens to the failing member.
type Scenario string

// The scenarios. Each begins with the seeded stores and a period of load without a fault.
const (
	// ScenarioQuiet has no fault.
	ScenarioQuiet Scenario = "quiet"
	// ScenarioRestart kills the member, and starts it again with its disk.
	ScenarioRestart Scenario = "restart"
	// ScenarioReplace kills the member, and starts a new incarnation with an empty disk.
	ScenarioReplace Scenario = "replace"
	// ScenarioKill kills the member, whose machine then refuses connections. Spares take its items.
	ScenarioKill Scenario = "kill"
	// ScenarioDeath is ScenarioKill in silence: no connection closes, and no new one gets an answer.
	ScenarioDeath Scenario = "death"
	// ScenarioRefill is ScenarioReplace after spares have taken the items, and ends when they are released.
	ScenarioRefill Scenario = "refill"
)

// AllScenarios lists the scenarios.
var AllScenarios = []Scenario{
	ScenarioQuiet, ScenarioRestart, ScenarioReplace, ScenarioKill, ScenarioDeath, ScenarioRefill,
}

// Options configure [Run]. All machines need equal Addresses, LoadHost, SecretCount, VersionCount and
// BytesPerSecond, and copies of one AuthorityDirectory.
type Options struct {
	// Directory must not exist. It is removed at the end unless KeepsFiles is set.
	Directory  string
	KeepsFiles bool
	// CacheDirectory, if set, keeps the seeded stores for later runs. It must be on
	// the file system of Directory.
	CacheDirectory string
	// AuthorityDirectory receives a new authority unless it has one. The default is
	// CacheDirectory, or else Directory.
	AuthorityDirectory string
	// Executable is the sharevault binary of the nodes.
	Executable string
	// Addresses holds the host:port of each member, and Members those on this machine.
	Addresses []string
	Members   placement.MemberSet
	// LoadHost, if set, is a machine without members. It replaces that of the failing member as
	// the source of the load, the faults and the results.
	LoadHost string
	// ProcessorCount is GOMAXPROCS of each node, unless it is 0.
	ProcessorCount int
	SecretCount    int
	// VersionCount is the number of stored versions of each secret.
	VersionCount int
	// BytesPerSecond is the group's repair budget; 0 selects the nodes' default.
	BytesPerSecond int64
	Scenarios      []Scenario
	// RepeatCount is the number of passes through Scenarios.
	RepeatCount int
	// ReadRate and WriteRate are the operations per second.
	ReadRate, WriteRate float64
	// QuietDuration is the time of load before each fault.
	QuietDuration time.Duration
	// Timeout bounds each scenario, and the start of the group.
	Timeout time.Duration
	Logger  *slog.Logger
}

func (o *Options) validateOptions() error {
	for _, address := range o.Addresses {
		if _, err := offsetPort(address, "", 0); err != nil {
			return fmt.Errorf("--addresses: %w", err)
		}
	}
	for _, scenario := range o.Scenarios {
		if !slices.Contains(AllScenarios, scenario) {
			return fmt.Errorf("--scenarios has %q, expected one of %v", scenario, AllScenarios)
		}
	}
	switch {
	case len(o.Addresses) != placement.GroupSize:
		return fmt.Errorf("--addresses has %d entries, expected %d", len(o.Addresses), placement.GroupSize)
	case o.Directory == "":
		return errors.New("--dir is empty")
	case o.SecretCount < 1 || o.BytesPerSecond < 0 || o.ProcessorCount < 0 || !(o.ReadRate > 0 && o.WriteRate > 0):
		return errors.New("expected positive --secrets, --read-rate and --write-rate, and non-negative --budget and --processors")
	case o.VersionCount < 1 || o.VersionCount > register.MaxVersionCount:
		return fmt.Errorf("--versions is %d, expected 1 to %d", o.VersionCount, register.MaxVersionCount)
	case o.RepeatCount < 1 || o.QuietDuration <= 0:
		return fmt.Errorf("--repeat is %d and --quiet-duration %v, expected positive values",
			o.RepeatCount, o.QuietDuration)
	case o.Members == 0 && o.LoadHost == "" && len(o.Scenarios) > 0:
		return errors.New("--members is empty, which needs --load-host")
	default:
		return nil
	}
}

// isDriver reports whether this machine runs the scenarios.
func (o *Options) isDriver() bool {
	return o.Members == 0 || o.LoadHost == "" && o.Members.Contains(failingMember)
}

// Run seeds the local members. The machine of the load then returns a result for each run of a
// scenario. Any other starts and stops its members for that machine until ctx ends.
func Run(ctx context.Context, options Options) (results []Result, err error) {
	if err := options.validateOptions(); err != nil {
		return nil, err
	}
	g := &group{Options: options}
	if g.Directory, err = filepath.Abs(g.Directory); err != nil {
		return nil, err
	}
	g.CacheDirectory = cmp.Or(g.CacheDirectory, g.Directory)
	if g.AuthorityDirectory, err = filepath.Abs(cmp.Or(g.AuthorityDirectory, g.CacheDirectory)); err != nil {
		return nil, err
	}
	if err := os.Mkdir(g.Directory, 0o700); err != nil {
		return nil, fmt.Errorf("--dir must be a new directory: %w", err)
	}
	defer func() {
		if err = errors.Join(err, g.stopMembers()); !g.KeepsFiles {
			err = errors.Join(err, os.RemoveAll(g.Directory))
		}
	}()
	if err := g.createFiles(ctx); err != nil || len(g.Scenarios) == 0 {
		return nil, err
	}
	for member := range g.Members.All() {
		server, err := g.startSupervisor(member)
		if err != nil {
			return nil, err
		}
		defer server.Close()
	}
	if !g.isDriver() {
		<-ctx.Done()
		return nil, nil
	}
	return g.runScenarios(ctx)
}

func (g *group) createFiles(ctx context.Context) (err error) {
	if g.clusterMap, err = newMap(g.Addresses, g.LoadHost); err != nil {
		return err
	}
	if err := errors.Join(g.loadAuthority(), config.SaveMap(g.getNodeSettings(0).MapFile, g.clusterMap)); err != nil {
		return err
	}
	if err := g.loadWriter(); err != nil || g.Members == 0 {
		return err
	}
	for member := range g.Members.All() {
		if err := g.createMember(member, 1); err != nil {
			return err
		}
	}
	startedAt := time.Now()
	if err := g.prepareSeeds(ctx); err != nil {
		return fmt.Errorf("seed the stores: %w", err)
	}
	g.Logger.Info("seeded the local members", "secrets", g.SecretCount, "duration", time.Since(startedAt))
	if len(g.Scenarios) > 0 {
		return nil // Each run restores the members.
	}
	for member := range g.Members.All() {
		err = errors.Join(err, g.restoreMember(member))
	}
	return err
}
