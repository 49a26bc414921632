package main

import (
	"os"
	"strconv"
)

const (
	// lostMemberCount empty disks leave about a sixth of a group's stripes with 3 items, which decode nothing.
	lostMemberCount = 4
	// deathRoundCount deaths in each group take 8 share holders from some secrets.
	deathRoundCount = 3
)

// applyUnattendedFaults runs only the commands of automation: joins and scheduled backups.
func (s *scenario) applyUnattendedFaults(options runOptions) {
	s.runSteps(step{"start the cluster and store secrets", func() {
		s.requireCommand("dev", "up", "--sites", strconv.Itoa(s.siteCount))
		s.storeSecrets()
		s.issueProvisioners()
		s.requireNoError(os.Remove(s.joinPath("keys", "ca.key")))
	}})
	stopLoad := s.recorder.startLoad(options.rate, options.seed)
	s.runSteps(
		step{"probe input limits, rollback and refused joins", func() {
			s.probeInput()
			s.probeRollback()
			s.probeRefusedJoins()
		}},
		step{"take a full backup", s.exportBackup},
		step{"replace dead nodes by joins", s.replaceDeadNodes},
		step{"audit the joins", func() { s.waitForCollector(""); s.recordAudit(&s.record.EarlyAudit) }},
		step{"lose 4 disks of one group", s.loseStripes},
		step{"exceed a rate limit", s.exceedRateLimit},
		step{"overload a gateway", s.overloadGateway},
	)
	stopLoad()
	s.runSteps(step{"read every path at once", s.readAfterLoad}, step{"read every path again", func() {
		s.recorder.executeForPaths(operation{Kind: kindUndelete}, listPaths(hiddenDirectory, hiddenPathCount))
		s.readEveryPath()
		s.probeDestruction()
		s.exportBackup()
		s.waitUntilHealthy()
	}})
	s.stopProcesses()
	s.runSteps(
		step{"recover from the disks", func() { s.inspectDisks(options.seed); s.countDeadShares() }},
		step{"restore the backups into a new cluster", s.restoreBackups},
	)
}

// loseStripes restarts lostMemberCount members of one group with empty disks, and runs no `rebuild`.
func (s *scenario) loseStripes() {
	for member := range lostMemberCount {
		s.requireCommand("dev", "pause", formatNodeTarget(replacedSite, member))
	}
	s.recordWindow(window{Name: "4 disks of one group lost", Fault: faultLostStripes}, func() {
		for member := range lostMemberCount {
			s.wipeDisk(replacedSite, member)
		}
		s.requireCommand("dev", "up")
		s.waitForStatus("the gateways have rebuilt the stripes", labelRebuilt, func(sample statusSample) bool {
			return sample.IsHealthy && len(sample.Groups[replacedSite].Members) == memberCount
		})
		s.exportBackup()
	})
}

func checkAutomaticRebuild(r *record, v *verdict) {
	rebuiltCount := 0
	for _, sample := range r.Statuses {
		if sample.Label == labelRebuilt {
			rebuiltCount = sample.AutomaticRebuildCount
		}
		if sample.DigestMismatches != 0 {
			v.addViolation("a status has %d digest mismatches", sample.DigestMismatches)
		}
	}
	v.addEvidence(rebuiltCount, "items rebuilt from other sites")
	checkAvailability(faultLostStripes)(r, v)
}
