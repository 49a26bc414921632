package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// A survivalGoal is a value of `dev up --survival-goal`.
type survivalGoal string

const (
	goalSite   survivalGoal = "site"
	goalRegion survivalGoal = "region"
)

// Site S is in region S / sitesPerRegion.
const (
	regionCount    = 3
	sitesPerRegion = 2
	isolatedRegion = 0
	killedRegion   = 1
	lostRegion     = regionCount - 1 // It has no map server.
	restartedSite  = 4
	outageDuration = 40 * time.Second
	// restartDelay is the time from the kill of killedRegion to the restart of restartedSite.
	restartDelay = 20 * time.Second
	// maxFailoverDuration is the documented time within which writes resume under goalRegion.
	maxFailoverDuration = 15 * time.Second
)

func formatRegionName(region int) string { return fmt.Sprintf("region-%d", region) }

func formatRegionTarget(region int) string { return "region:" + formatRegionName(region) }

func listRegionSites(region int) (sites []int) {
	for index := range sitesPerRegion {
		sites = append(sites, region*sitesPerRegion+index)
	}
	return sites
}

// applyRegionFaults isolates one region kills another, and then loses the last for good.
func (s *scenario) applyRegionFaults(options runOptions) {
	s.record.SurvivalGoal = options.survivalGoal
	s.runSteps(step{"start the cluster and store secrets", s.startRegionCluster})
	stopLoad := s.recorder.startLoad(options.rate, options.seed)
	s.runSteps(
		step{"isolate a region", s.isolateRegion},
		step{"kill a region, and restart a site of another", s.killRegion},
		step{"audit the outages", func() {
			s.record.AuditStart = s.recorder.getElapsedTime()
			s.waitForCollector("")
			s.recordAudit(&s.record.EarlyAudit)
		}},
		step{"lose a region for good", s.loseRegion},
	)
	stopLoad()
	s.runSteps(step{"read every path at once", s.readAfterLoad}, step{"read every path again", func() {
		s.recorder.executeForPaths(operation{Kind: kindUndelete}, listPaths(hiddenDirectory, hiddenPathCount))
		s.readEveryPath()
		s.probeDestruction()
		s.waitUntilHealthy()
	}}, step{"audit the message logs", func() { s.recordAudit(&s.record.Audit) }})
	s.stopProcesses()
	s.runSteps(step{"recover from the disks", func() { s.inspectDisks(options.seed) }})
}

func (s *scenario) startRegionCluster() {
	topologyFile := s.joinPath("..", "topology.json")
	s.requireNoError(writeRegionTopology(topologyFile))
	s.requireCommand("dev", "up", "--sites", strconv.Itoa(s.siteCount), "--topology", topologyFile,
		"--survival-goal", string(s.record.SurvivalGoal))
	s.storeSecrets()
	s.waitUntilHealthy()
}

// writeRegionTopology writes the file name. Its round trips determine the placement, and delay no packet.
func writeRegionTopology(name string) error {
	const localRoundTripMs, remoteRoundTripMs = 10, 40
	var sites []map[string]string
	roundTrips := make([][]int, regionCount*sitesPerRegion)
	for site := range roundTrips {
		region := site / sitesPerRegion
		sites = append(sites, map[string]string{"name": formatSiteName(site), "region": formatRegionName(region)})
		for peer := range roundTrips {
			roundTripMs := remoteRoundTripMs
			if peer == site {
				roundTripMs = 0
			} else if peer/sitesPerRegion == region {
				roundTripMs = localRoundTripMs
			}
			roundTrips[site] = append(roundTrips[site], roundTripMs)
		}
	}
	content, err := json.Marshal(map[string]any{"sites": sites, "rtt_ms": roundTrips})
	if err != nil {
		return err
	}
	return os.WriteFile(name, content, 0o600)
}

// isolateRegion keeps sending requests to the gateways of the isolated region.
func (s *scenario) isolateRegion() {
	logins := s.createLogins()
	s.holdFault() // The load runs before the fault, so that the partition interrupts writes.
	s.requireCommand("dev", "partition", formatRegionTarget(isolatedRegion))
	s.recordWindow(window{Name: "region isolated", Fault: faultRegionIsolated, FailedRegion: isolatedRegion},
		func() {
			endTime := time.Now().Add(outageDuration)
			s.probeLoginsInOutage(logins)
			s.sleepFor(time.Until(endTime))
		})
	s.requireCommand("dev", "heal")
	s.waitUntilHealthy()
	s.probeLoginsAfterOutage(logins)
}

// killRegion leaves only 3 sites while restartedSite starts, so no window covers the first
// maxFailoverDuration after that restart.
func (s *scenario) killRegion() {
	killedSites := listRegionSites(killedRegion)
	s.recorder.setDisabledSites(killedSites...)
	s.requireCommand("dev", "kill", formatRegionTarget(killedRegion))
	s.recordWindow(window{Name: "region killed", Fault: faultRegionKilled, FailedRegion: killedRegion},
		func() { s.sleepFor(restartDelay) })

	s.requireCommand("dev", "restart", formatSiteTarget(restartedSite))
	s.sleepFor(maxFailoverDuration)
	s.recordWindow(window{Name: "region killed and site restarted", Fault: faultSiteRestarted, FailedRegion: killedRegion},
		func() { s.sleepFor(outageDuration - restartDelay - maxFailoverDuration) })
	s.restoreCluster()
}

// loseRegion destroys the disks of lostRegion, and follows the runbook for a region that is lost for good.
func (s *scenario) loseRegion() {
	var siteNames []string
	for _, site := range listRegionSites(lostRegion) {
		siteNames = append(siteNames, formatSiteName(site))
	}
	s.recorder.setSiteCount(s.siteCount - sitesPerRegion)
	s.requireCommand("dev", "kill", "--wipe", formatRegionTarget(lostRegion))
	s.recordWindow(window{Name: "region rebuilt", Fault: faultRegionLost, FailedRegion: lostRegion}, func() {
		s.sleepFor(maxFailoverDuration) // Under goalRegion, the removal then starts during a failover.
		s.requireCommand("rebalance", "--lost-site", strings.Join(siteNames, ","))
		s.waitUntilHealthy()
	})
	s.recordWindow(window{Name: "region removed", Fault: faultRegionRemoved}, s.holdFault)
}
