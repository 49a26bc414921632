package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"
)

// A scenario applies the faults in order, and fills its record.
type scenario struct {
	*cluster
	recorder *recorder
	record   record
	// gapEndedAt follows the first epoch after members of one group last lost their logs together.
	gapEndedAt time.Time
	// backupDirectories is a full backup and its increments, which are encrypted to backupRecipient.
	backupDirectories []string
	backupRecipient   string
}

// A scenarioPlan describes one cluster, its faults, and the promises that its record must satisfy.
type scenarioPlan struct {
	name      string
	siteCount int
	// applyFaults starts the cluster, and leaves it stopped.
	applyFaults        func(*scenario, runOptions)
	checkedPromises    []promise
	unobservedPromises []string
}

var scenarioPlans = []scenarioPlan{
	{"site", siteCount, (*scenario).applySiteFaults, checkedPromises, unobservedPromises},
	{"region", regionCount * sitesPerRegion, (*scenario).applyRegionFaults, regionPromises, unobservedRegionPromises},
	{"unattended", siteCount, (*scenario).applyUnattendedFaults, unattendedPromises, unobservedUnattendedPromises},
	{"requests", siteCount, (*scenario).applyRequestFaults, requestPromises, unobservedRequestPromises},
}

// recordScenario executes plan on a cluster in directory.
func recordScenario(parent context.Context, plan scenarioPlan, directory string, options runOptions) *record {
	ctx, abort := context.WithCancelCause(parent)
	defer abort(nil)
	s := &scenario{cluster: &cluster{ctx, abort, options.binary, filepath.Join(directory, "cluster"), plan.siteCount}}
	s.recorder = &recorder{
		cluster: s.cluster, startTime: time.Now(), inFlight: map[*operation]bool{}, latestVersions: map[string]int{},
	}
	plan.applyFaults(s, options)
	s.record.Operations, s.record.Requests = s.recorder.operations, s.recorder.requests
	if ctx.Err() != nil {
		s.record.AbortReason = context.Cause(ctx).Error()
	}
	return &s.record
}

// applySiteFaults fails nodes, racks and sites under the default survival goal.
func (s *scenario) applySiteFaults(options runOptions) {
	s.runSteps(step{"start the cluster and store secrets", s.startCluster})
	stopLoad := s.recorder.startLoad(options.rate, options.seed)
	s.runSteps(
		step{"probe input limits, backups and certificates", func() { s.probeInput(); s.probeBackup(); s.probeCertificate() }},
		step{"copy disks", s.snapshotDisks},
		step{"slow nodes and a site", s.slowNodes},
		step{"kill the collector", s.interruptCollector},
		step{"audit before any disk is lost", func() { s.recordAudit(&s.record.FirstAudit) }},
		step{"lose a rack", s.loseRack},
		step{"split and merge a group in mid-repair", s.splitGroup},
		step{"use up the spares of a group", s.exhaustSpares},
		step{"audit the running cluster", func() { s.recordAudit(&s.record.EarlyAudit) }},
		step{"roll two disks back, and corrupt one", s.damageDisks},
		step{"pause a site", s.pauseSite},
		step{"isolate a site, and revoke a token", s.isolateSite},
		step{"kill one site, then two", s.killSites},
		step{"audit the time since the rollback", func() { s.probeAuditSinceDiskLoss("exit code after the rollback", 0) }},
		step{"kill everything, and restart with one site rolled back", s.crashCluster},
		step{"audit the time since the gap", func() { s.probeAuditSinceDiskLoss("exit code after the crash", 0) }},
		step{"replace and rebuild a site", s.replaceSite},
		step{"restart drained nodes, refresh, and add a group", s.maintainCluster},
	)
	stopLoad()
	s.runSteps(step{"read every path at once", s.readAfterLoad}, step{"read every path again", func() {
		s.recorder.executeForPaths(operation{Kind: kindUndelete}, listPaths(hiddenDirectory, hiddenPathCount))
		s.probeExpiry()
		s.probeDestruction()
		s.waitUntilHealthy()
		s.probeLocalSegments()
		// The end of each log then exists only on its node, where auditLogs can remove it.
		s.requireCommand("dev", "kill", "collector")
		s.readEveryPath()
	}})
	s.stopProcesses()
	s.runSteps(
		step{"recover from the disks", func() { s.inspectDisks(options.seed) }},
		step{"audit the message logs", func() { s.probePlaintext(); s.auditLogs() }},
	)
}

type step struct {
	name string
	run  func()
}

func (s *scenario) runSteps(steps ...step) {
	for _, next := range steps {
		if s.ctx.Err() == nil {
			log.Printf("[%3.0f s] %s", s.recorder.getElapsedTime().Seconds(), next.name)
			next.run()
		}
	}
}

func (s *scenario) startCluster() {
	s.requireCommand("dev", "up", "--sites", strconv.Itoa(siteCount))
	s.configureNodes(repairSite, fmt.Sprint("repair_bytes_per_second = ", repairBytesPerSecond))
	s.configureNodes(degradedSite, `repair_delay = "1h"`)
	s.storeSecrets()
	s.deleteExpiringSecret()
	s.waitUntilHealthy()
}

func (s *scenario) connectGateways() {
	gateways, err := newGatewayClient(string(s.requireCommand("dev", "env")))
	s.requireNoError(err)
	s.recorder.gateways = gateways
	s.restoreCluster()
}

// storeSecrets connects to the gateways, and writes the paths that precede the first fault.
func (s *scenario) storeSecrets() {
	s.connectGateways()
	s.recorder.executeForPaths(operation{Kind: kindPut}, listPaths(staticDirectory, staticPathCount))
	s.recorder.executeForPaths(operation{Kind: kindPut}, listPaths(warmDirectory, warmPathCount))
	for _, kind := range []operationKind{kindPut, kindDelete, kindGet} {
		s.recorder.executeForPaths(operation{Kind: kind}, listPaths(hiddenDirectory, hiddenPathCount))
	}
}

// readAfterLoad reads every path before the workers have had time to settle the last writes of the load.
func (s *scenario) readAfterLoad() {
	s.recorder.executeForPaths(operation{Kind: kindGet, IsAfterLoad: true}, s.recorder.listWrittenPaths())
}

// settlementDelay is twice the time after which a worker has completed or fenced an indeterminate write.
const settlementDelay = 30 * time.Second

// readEveryPath records the final reads. No write may follow on the paths of the load.
func (s *scenario) readEveryPath() {
	s.sleepFor(settlementDelay) // The disks and backups are compared with these reads.
	s.recorder.executeForPaths(operation{Kind: kindGet, IsFinal: true}, s.recorder.listWrittenPaths())
	s.readReplacedVersions()
}

// restoreCluster ends every fault, and waits until the cluster is healthy.
func (s *scenario) restoreCluster() {
	s.requireCommand("dev", "up")
	s.recorder.setDisabledSites()
	s.waitUntilHealthy()
}

// waitForStatus records samples until one satisfies condition, and gives that one label.
func (s *scenario) waitForStatus(description string, label statusLabel, condition func(statusSample) bool) {
	s.waitUntil(description, func() bool {
		var sample statusSample
		result := s.runCommand(nil, "status", "--json")
		if err := json.Unmarshal(result.stdout, &sample); err != nil || len(sample.Groups) < s.siteCount {
			s.abort(fmt.Errorf("sharevault status printed no report of %d groups: %s", s.siteCount, result.stderr))
			return false
		}
		isSatisfied := condition(sample)
		if isSatisfied {
			sample.Label = label
		}
		s.record.Statuses = append(s.record.Statuses, sample)
		return isSatisfied
	})
}

func (s *scenario) waitUntilHealthy() {
	s.waitForStatus("the cluster is healthy", "", func(sample statusSample) bool { return sample.IsHealthy })
}

// recordWindow records the duration of body as w, and waits for the operations that began in it.
func (s *scenario) recordWindow(w window, body func()) {
	stallTime := readCPUStallTime()
	w.Start = s.recorder.getElapsedTime()
	body()
	w.End = s.recorder.getElapsedTime()
	s.waitUntil("the operations of the window have ended", func() bool { return !s.recorder.hasInFlightOperation(w) })
	w.CPUPressure = float64(readCPUStallTime()-stallTime) / float64(s.recorder.getElapsedTime()-w.Start)
	s.record.Windows = append(s.record.Windows, w)
}

var stallTimePattern = regexp.MustCompile(`some .* total=(\d+)`)

// readCPUStallTime returns the total time in which a runnable task of the machine has waited for a
// processor, or 0 if the kernel has no pressure stall information.
func readCPUStallTime() time.Duration {
	content, _ := os.ReadFile("/proc/pressure/cpu")
	match := stallTimePattern.FindSubmatch(content)
	if match == nil {
		return 0
	}
	microseconds, _ := strconv.ParseInt(string(match[1]), 10, 64)
	return time.Duration(microseconds) * time.Microsecond
}
