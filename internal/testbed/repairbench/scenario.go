package repairbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

const (
	// inspectionInterval is the period at which the driver looks for exited processes.
	inspectionInterval = 2 * time.Second
	// The group is idle once it has used less than maxIdleCPUMicroseconds a second for idleWindow. The wait
	// for that lasts at most maxSettlingFactor times the quiet period.
	idleWindow             = 2 * time.Second
	maxIdleCPUMicroseconds = 1e6
	maxSettlingFactor      = 6
)

// faults holds the action that begins each scenario.
var faults = map[Scenario]action{
	ScenarioQuiet: actionInspect, ScenarioRestart: actionRestart, ScenarioReplace: actionReplace,
	ScenarioKill: actionKill, ScenarioDeath: actionSilence, ScenarioRefill: actionReplace,
}

// driver runs the scenarios.
type driver struct {
	*group
	credentials *identity.Credentials
	supervisors *transport.Pool
	// operator belongs to one run, because a pool refuses the first incarnation after a second.
	operator  *transport.Pool
	witnesses witnesses
}

// snapshot is the state of the group at one time.
type snapshot struct {
	status.Group
	takenAt time.Time
}

func (g *group) runScenarios(ctx context.Context) (results []Result, err error) {
	d := &driver{group: g}
	defer d.witnesses.closeServers()
	d.credentials, err = g.authority.Issue(identity.Peer{Role: identity.RoleOperator, Name: "benchmark"})
	if err = errors.Join(err, d.witnesses.startServers(g)); err != nil {
		return nil, err
	}
	d.supervisors = transport.NewPool(d.credentials, g.getSupervisorAddress, transport.PoolOptions{})
	defer d.supervisors.Close()
	for _, scenario := range slices.Repeat(g.Scenarios, g.RepeatCount) {
		result, err := d.runScenario(ctx, scenario)
		if err != nil {
			return results, fmt.Errorf("scenario %s: %w", scenario, err)
		}
		g.Logger.Info("finished a scenario", "scenario", scenario, "seconds", result.RebuiltSeconds)
		results = append(results, result)
	}
	return results, nil
}

// applyAction returns the highest peak memory that the supervisors of members report.
func (d *driver) applyAction(ctx context.Context, members placement.MemberSet, requested action) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	var peaks [placement.GroupSize]uint64
	var errs [placement.GroupSize]error
	list := slices.Collect(members.All())
	rpc.RunAll(len(list), func(index int) {
		body, err := d.callSupervisor(ctx, list[index], requested)
		var report processReport
		if err == nil {
			err = codec.Decode(body, &report)
		}
		if err != nil {
			errs[index] = fmt.Errorf("member %d: %w", list[index], err)
		}
		peaks[index] = report.peakResidentBytes
	})
	return slices.Max(peaks[:]), errors.Join(errs[:]...)
}

// callSupervisor waits for a supervisor that does not listen yet, because its machine is still seeding.
func (d *driver) callSupervisor(ctx context.Context, member placement.MemberIndex, requested action) ([]byte, error) {
	for {
		body, err := d.supervisors.Call(ctx, getNodeID(member), uint8(requested), transport.PriorityClient, nil)
		if !errors.Is(err, transport.ErrUnreachable) || timing.SleepFor(ctx, pollInterval) != nil {
			return body, err
		}
	}
}

func (d *driver) takeSnapshot(ctx context.Context, members placement.MemberSet) *snapshot {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	nodes, list := make([][placement.GroupSize]*status.Node, len(d.clusterMap.Groups)), slices.Collect(members.All())
	for index, reply := range callMembers[status.Node](ctx, d.operator, list, protocol.TypeStatus, nil) {
		if reply.Incarnation != 0 {
			nodes[measuredGroup][list[index]] = &reply
		}
	}
	return &snapshot{Group: status.NewReport(d.clusterMap, nodes).Groups[measuredGroup], takenAt: time.Now()}
}

// waitUntilHealthy takes snapshots until exactly members are healthy and mayEnd is true.
func (d *driver) waitUntilHealthy(
	ctx context.Context, members placement.MemberSet, mayEnd func(*snapshot) bool,
) (snapshots []*snapshot, err error) {
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	for inspectedAt := time.Now(); ; {
		current := d.takeSnapshot(ctx, members)
		snapshots = append(snapshots, current)
		if current.Problem == "" && len(current.Members) == members.Count() && mayEnd(current) {
			return snapshots, nil
		}
		missingCount := current.countMissingItems(d.SecretCount * d.VersionCount)
		if time.Since(inspectedAt) > inspectionInterval {
			d.Logger.Debug("waiting", "problem", current.Problem, "missing_items", missingCount)
			_, err = d.applyAction(ctx, members, actionInspect)
			inspectedAt = time.Now()
		}
		if err = errors.Join(err, timing.SleepFor(ctx, pollInterval)); err != nil {
			return nil, fmt.Errorf("group is not healthy (%s; %d items missing): %w",
				current.Problem, missingCount, err)
		}
	}
}

// countMissingItems is too low by the items that await erasure.
func (s *snapshot) countMissingItems(writeCount int) int {
	count := writeCount * placement.SlotsPerStripe
	for _, node := range s.Nodes {
		if node != nil {
			count -= int(node.ItemCount)
		}
	}
	return count
}

func (d *driver) hasExactItemCount(current *snapshot) bool {
	return current.countMissingItems(d.SecretCount*d.VersionCount) == 0
}

// restartFromSeeds removes the effects of earlier runs: used spares, garbage and peak memory.
func (d *driver) restartFromSeeds(ctx context.Context) error {
	if _, err := d.applyAction(ctx, placement.AllMembers, actionRestore); err != nil {
		return err
	}
	d.witnesses.clearLeases()
	if _, err := d.applyAction(ctx, placement.AllMembers, actionStart); err != nil {
		return err
	}
	// The path index and the compaction of the seeded segments outlast the start, and are no part of the quiet load.
	var first, previous *snapshot
	_, err := d.waitUntilHealthy(ctx, placement.AllMembers, func(current *snapshot) bool {
		first, previous = cmp.Or(first, current), cmp.Or(previous, current)
		if current.getSecondsSince(previous) < min(d.QuietDuration, idleWindow).Seconds() {
			return false
		}
		isIdle := getRate(previous, current, getCPUTime) < maxIdleCPUMicroseconds
		previous = current
		return isIdle || current.getSecondsSince(first) > (maxSettlingFactor*d.QuietDuration).Seconds()
	})
	return err
}

func (d *driver) repairOntoSpares(ctx context.Context) error {
	if _, err := d.applyAction(ctx, placement.MemberSet(0).Add(failingMember), actionKill); err != nil {
		return err
	}
	_, err := d.waitUntilHealthy(ctx, placement.AllMembers.Remove(failingMember), d.hasExactItemCount)
	return err
}

func (d *driver) runScenario(ctx context.Context, scenario Scenario) (Result, error) {
	d.operator = transport.NewPool(d.credentials, d.clusterMap.GetAddress, transport.PoolOptions{})
	defer d.operator.Close()
	if err := d.restartFromSeeds(ctx); err != nil {
		return Result{}, err
	}
	members := placement.AllMembers
	if scenario == ScenarioKill || scenario == ScenarioDeath {
		members = members.Remove(failingMember)
	}
	if scenario == ScenarioRefill {
		if err := d.repairOntoSpares(ctx); err != nil {
			return Result{}, err
		}
	}
	load := newLoadGenerator(d.group)
	defer load.pool.Close()
	result, err := d.measureUnderLoad(ctx, scenario, members, load)
	if err != nil {
		return result, err
	}
	result.addLatencies(load)
	if result.PeakResidentBytes, err = d.applyAction(ctx, members, actionInspect); err != nil {
		return result, err
	}
	if failureCount := result.QuietWrites.FailureCount + result.Writes.FailureCount; failureCount > 0 {
		return result, fmt.Errorf("%d writes did not commit within %v, expected none", failureCount, writeTimeout)
	}
	rewriteContext, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	if err := load.supersedeSurplusItems(rewriteContext); err != nil {
		return result, err
	}
	// Once the superseded items are erased, the count checks the nodes' report of their health.
	settled, err := d.waitUntilHealthy(ctx, members, d.hasExactItemCount)
	if err != nil {
		return result, err
	}
	if mismatchCount := settled[len(settled)-1].DigestMismatchCount; load.wrongShareCount > 0 || mismatchCount > 0 {
		return result, fmt.Errorf("%d shares in replies and %d rebuilt items were wrong, expected none",
			load.wrongShareCount, mismatchCount)
	}
	return result, nil
}

// measureUnderLoad runs load from QuietDuration before the fault until members are healthy.
func (d *driver) measureUnderLoad(
	ctx context.Context, scenario Scenario, members placement.MemberSet, load *loadGenerator,
) (Result, error) {
	loadContext, stopLoad := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { load.runLoad(loadContext) })
	defer running.Wait()
	defer stopLoad()
	startedAt, quietMembers := time.Now(), placement.AllMembers
	if scenario == ScenarioRefill {
		quietMembers = quietMembers.Remove(failingMember)
	}
	hasQuietEnded := func(*snapshot) bool { return time.Since(startedAt) > d.QuietDuration }
	quiet, err := d.waitUntilHealthy(ctx, quietMembers, hasQuietEnded)
	if err != nil {
		return Result{}, err
	}
	before := quiet[len(quiet)-1]
	if _, err := d.applyAction(ctx, placement.MemberSet(0).Add(failingMember), faults[scenario]); err != nil {
		return Result{}, err
	}
	snapshots, err := d.waitUntilHealthy(ctx, members, func(current *snapshot) bool {
		if scenario == ScenarioQuiet {
			return time.Since(before.takenAt) > d.QuietDuration
		}
		return current.Epoch != before.Epoch && current.countMissingItems(d.SecretCount*d.VersionCount) <= 0
	})
	if err != nil {
		return Result{}, err
	}
	return newResult(scenario, d.VersionCount, quiet, snapshots), nil
}
