package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Each site has one group, whose index equals the site's.
const (
	repairSite      = 0 // Loses a rack and is split. Its repaired shares must serve the later reads.
	oldNodesSite    = 1 // Two of its nodes are rolled back.
	replacedSite    = 2
	isolatedSite    = 3
	rolledBackSite  = 4
	renewalSite     = 3 // Loses more nodes in turn than it has spares.
	degradedSite    = 4 // Starts no repair onto spares during a run.
	deathCount      = 4
	oldNodeCount    = 2 // Local repair restores any 2 items of a stripe, but not any 3.
	lostRack        = "rack:0/3"
	lostRackIndex   = 3
	minActiveCount  = 7
	faultDuration   = 4 * time.Second
	splitRoundCount = 3
	// repairBytesPerSecond makes a repair in repairSite last long enough to be interrupted.
	repairBytesPerSecond = 150_000
)

func (s *scenario) holdFault() { s.sleepFor(faultDuration) }

func (s *scenario) waitForMemberCount(site, count int, label statusLabel) {
	s.waitForStatus(fmt.Sprintf("group %d has %d members", site, count), label, func(sample statusSample) bool {
		return len(sample.Groups[site].Members) == count
	})
}

func (s *scenario) snapshotDisks() {
	for member := range oldNodeCount {
		s.snapshotDisk(oldNodesSite, member)
	}
	for member := range memberCount {
		s.snapshotDisk(rolledBackSite, member)
	}
	s.waitUntilHealthy()
}

func (s *scenario) loseRack() {
	s.recordWindow(window{Name: "rack wiped and repaired", Fault: faultRackLost}, func() {
		s.recordDiskLoss(repairSite, []int{lostRackIndex}, "dev", "kill", "--wipe", lostRack)
		s.waitForStatus("the rack is repaired onto spares", labelRackRepaired, func(sample statusSample) bool {
			return sample.IsHealthy && len(sample.Groups[repairSite].Members) == memberCount-1
		})
	})
}

// splitGroup starts the lost rack with an empty disk. While its items are rebuilt, it repeatedly
// isolates members until 8 remain, or in the first round 6, and merges the group again.
func (s *scenario) splitGroup() {
	isolateMembers := func(members ...int) {
		for _, member := range members {
			s.requireCommand("dev", "partition", formatNodeTarget(repairSite, member))
		}
	}
	isRepairing := func(sample statusSample) bool {
		group := sample.Groups[repairSite]
		return len(group.Members) == memberCount && group.IsServing && (group.AwaitingCount > 0 || sample.IsHealthy)
	}
	s.recordWindow(window{Name: "group split in mid-repair", Fault: faultGroupSplit}, func() {
		s.requireCommand("dev", "restart", lostRack)
		s.waitForStatus("the empty node is being repaired", "", isRepairing)
		for round := range splitRoundCount {
			isolateMembers(4+2*round, 5+2*round)
			s.waitForMemberCount(repairSite, memberCount-2, "")
			if round == 0 {
				isolateMembers(0, 1)
				s.waitForMemberCount(repairSite, minActiveCount-1, "")
				s.waitForMemberCount(repairSite, minActiveCount-1, labelMinority)
				s.holdFault()
				s.waitForMemberCount(repairSite, minActiveCount-1, labelMinority)
			}
			s.requireCommand("dev", "heal")
			s.waitForStatus("the group has merged", labelMerged, isRepairing)
		}
		s.waitUntilHealthy()
	})
}

// exhaustSpares wipes members one at a time. Each returns empty once its items are on spares.
func (s *scenario) exhaustSpares() {
	s.recordWindow(window{Name: "members of one group wiped in turn", Fault: faultDeaths}, func() {
		for member := range deathCount {
			s.wipeDisk(renewalSite, member)
			s.waitForStatus("every stripe is whole and has a spare", labelRenewed, func(sample statusSample) bool {
				group := sample.Groups[renewalSite]
				return sample.IsHealthy && len(group.Members) == memberCount-1 && group.SpareMargin > 0
			})
			s.requireCommand("dev", "restart", formatNodeTarget(renewalSite, member))
			s.waitForMemberCount(renewalSite, memberCount, "")
			s.waitUntilHealthy()
		}
	})
}

func (s *scenario) slowNodes() {
	s.recordWindow(window{Name: "one slow node in each group", Fault: faultSlowNodes}, func() {
		limits := [siteCount]string{"--cpu=5", "--pause=300ms", "--iops=20", "--cpu=25", "--pause=100ms"}
		for site, limit := range limits {
			s.requireCommand("dev", "slow", formatNodeTarget(site, site), limit)
		}
		s.holdFault()
	})
	s.requireCommand("dev", "heal")
	s.recorder.setDisabledSites(replacedSite)
	s.recordWindow(window{Name: "one slow site", Fault: faultSlowNodes}, func() {
		s.requireCommand("dev", "slow", formatSiteTarget(replacedSite), "--pause=200ms")
		s.holdFault()
	})
	s.restoreCluster()
}

// interruptCollector waits until the restarted collector has audited the time of its outage.
func (s *scenario) interruptCollector() {
	s.recordWindow(window{Name: "collector killed", Fault: faultNoCollector}, func() {
		s.requireCommand("dev", "kill", "collector")
		s.holdFault()
	})
	s.requireCommand("dev", "restart", "collector")
	s.waitForCollector(labelAudited)
}

func (s *scenario) waitForCollector(label statusLabel) {
	startTime := time.Now()
	s.waitForStatus("the collector has audited the present", label, func(sample statusSample) bool {
		return len(sample.Collectors) == 1 && sample.Collectors[0].AuditedUntil.After(startTime)
	})
}

func (s *scenario) damageDisks() {
	s.recordWindow(window{Name: "two disks rolled back and one corrupted", Fault: faultBadDisks}, func() {
		for member := range oldNodeCount {
			s.wipeDisk(oldNodesSite, member)
			s.restoreDisk(oldNodesSite, member)
		}
		s.corruptDisk(isolatedSite, 0)
		s.restoreCluster()
		s.gapEndedAt = time.Now().Add(maxLogDelay)
	})
}

func (s *scenario) pauseSite() {
	s.recorder.setDisabledSites(replacedSite)
	s.requireCommand("dev", "pause", formatSiteTarget(replacedSite))
	s.recordWindow(window{Name: "site paused", Fault: faultSiteDown}, s.holdFault)
	s.restoreCluster()
}

// recordIsolation keeps sending requests to the gateway of the isolated site, and leaves it isolated.
func (s *scenario) recordIsolation() {
	s.requireCommand("dev", "partition", formatSiteTarget(isolatedSite))
	s.waitForMemberCount(isolatedSite, 0, "")
	s.recordWindow(window{Name: "site isolated", Fault: faultSiteIsolated, IsolatedSite: isolatedSite}, s.holdFault)
}

func (s *scenario) isolateSite() {
	probeRevocation := s.createProbedToken()
	s.recordIsolation()
	probeRevocation(func() { s.requireCommand("dev", "heal") })
	s.waitUntilHealthy()
}

func (s *scenario) killFirstSite() {
	s.recorder.setDisabledSites(oldNodesSite)
	s.requireCommand("dev", "kill", formatSiteTarget(oldNodesSite))
	s.recordWindow(window{Name: "site killed", Fault: faultSiteDown}, s.holdFault)
}

func (s *scenario) killSites() {
	s.killFirstSite()
	s.recorder.setDisabledSites(oldNodesSite, isolatedSite)
	s.requireCommand("dev", "kill", formatSiteTarget(isolatedSite))
	s.recordWindow(window{Name: "two sites killed", Fault: faultTwoSitesDown}, func() {
		s.recorder.executeForPaths(operation{Kind: kindGet}, listPaths(staticDirectory, staticPathCount))
		s.holdFault()
	})
	s.recordWindow(window{Name: "two sites and one home killed, and one paused", Fault: faultDeadHomes}, func() {
		s.requireCommand("dev", "kill", formatNodeTarget(degradedSite, 0))
		s.requireCommand("dev", "pause", formatNodeTarget(degradedSite, 1))
		// The scan of the new epoch may still rebuild items on live homes.
		s.waitForStatus("the group has scanned its keys", "", func(sample statusSample) bool {
			group := sample.Groups[degradedSite]
			return len(group.Members) == memberCount-2 && group.IsScanComplete
		})
		s.holdFault()
		s.waitForMemberCount(degradedSite, memberCount-2, labelDeadHomes)
		s.recorder.executeForPaths(operation{Kind: kindGet}, listPaths(staticDirectory, staticPathCount))
		s.waitForMemberCount(degradedSite, memberCount-2, labelDeadHomes)
	})
	s.restoreCluster()
}

// crashCluster kills every process under load. Four sites must wait for the fifth, and serve once the
// operator has run the command that the status names. The fifth then returns with the disks from the start of the run.
func (s *scenario) crashCluster() {
	var burst sync.WaitGroup
	burst.Go(func() {
		s.recorder.executeForPaths(operation{Kind: kindPut}, listPaths(burstDirectory, burstPathCount))
	})
	for site := range siteCount {
		s.requireCommand("dev", "kill", formatSiteTarget(site))
	}
	burst.Wait()
	s.recoverFromSites(false)
	for member := range memberCount {
		// The kill has shipped the whole log, but nothing shows that these nodes stay off until their restart.
		s.requireCommand("dev", "kill", "--wipe", formatNodeTarget(rolledBackSite, member))
		s.restoreDisk(rolledBackSite, member)
	}
	s.recorder.setDisabledSites(rolledBackSite)
	for site := range rolledBackSite {
		s.requireCommand("dev", "restart", formatSiteTarget(site))
	}
	remedy := fmt.Sprint("node force-recovery --without-group ", rolledBackSite)
	s.waitForStatus("4 groups wait for the fifth", "", func(sample statusSample) bool {
		return !slices.ContainsFunc(sample.Groups[:rolledBackSite], func(group groupStatus) bool {
			return group.IsServing || !strings.Contains(group.Problem, "`sharevault "+remedy+"`")
		})
	})
	s.requireCommand(append(strings.Fields(remedy), "--accept-data-loss")...)
	s.waitForStatus("4 groups serve", "", func(sample statusSample) bool {
		servingCount := 0
		for _, group := range sample.Groups {
			if group.IsServing {
				servingCount++
			}
		}
		return servingCount == siteCount-1
	})
	s.requireCommand("dev", "up")
	s.waitForMemberCount(rolledBackSite, memberCount, "")
	restartedAt := time.Now()
	s.recorder.setDisabledSites()
	s.recorder.executeForPaths(operation{Kind: kindGet}, s.recorder.listWrittenPaths())
	s.probeAuditSinceDiskLoss("exit code for the stop of the rolled-back site", 1)
	s.gapEndedAt = restartedAt.Add(maxLogDelay)
	s.requireCommand("rebuild")
	s.waitUntilHealthy()
}

func (s *scenario) replaceSite() {
	s.recorder.setDisabledSites(replacedSite)
	var members []int
	for member := range memberCount {
		members = append(members, member)
	}
	s.recordDiskLoss(replacedSite, members, "dev", "replace", formatSiteTarget(replacedSite))
	s.recordWindow(window{Name: "site replaced and rebuilt", Fault: faultSiteDown}, func() {
		s.waitForMemberCount(replacedSite, memberCount, "")
		s.gapEndedAt = time.Now().Add(maxLogDelay)
		s.requireCommand("rebuild")
		s.waitUntilHealthy()
	})
	s.restoreCluster()
}

func (s *scenario) maintainCluster() {
	s.recordWindow(window{Name: "drained nodes restarted", Fault: faultMaintenance}, func() {
		for site := range siteCount {
			s.requireCommand("node", "drain", formatNodeName(site, site))
			s.requireCommand("dev", "restart", formatNodeTarget(site, site))
		}
		s.waitUntilHealthy()
	})
	s.recordWindow(window{Name: "shares refreshed", Fault: faultMaintenance}, func() {
		s.requireCommand(append([]string{"refresh", "--rate", "300"}, listPaths(staticDirectory, staticPathCount)...)...)
	})
	s.recordWindow(window{Name: "group added", Fault: faultMaintenance}, func() {
		s.requireCommand("dev", "add-group", "--site", strconv.Itoa(oldNodesSite))
		s.requireCommand("rebalance")
	})
}
