package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	exitConflict    = 3
	exitUnavailable = 4
	exitDenied      = 6
	// retirementDelay exceeds the 10 s after which the second lister of a key reports a due write.
	retirementDelay = 12 * time.Second
	// deadDirectory is beside the cluster directory, and keeps the data directories of replaced machines.
	deadDirectory = "dead"
)

func (s *scenario) getProvisionerConfig(site int) string {
	return s.joinPath("..", "provisioners", formatSiteName(site)+".toml")
}

func (s *scenario) issueProvisioners() {
	for site := range s.siteCount {
		s.requireCommand("certificate", "issue", formatSiteName(site), "--provisioner", formatSiteName(site),
			"--output-directory", filepath.Dir(s.getProvisionerConfig(site)))
	}
}

// listDueNodes returns the names of the nodes that the provisioner of site may replace.
func (s *scenario) listDueNodes(site int) (names []string) {
	result := s.runCommand(nil, "node", "list", "--unreachable-for", "1s", "--json",
		"--config", s.getProvisionerConfig(site))
	if result.exitCode == exitUnavailable && len(result.stdout) == 0 {
		return nil
	}
	var nodes []struct{ Name string }
	s.requireNoError(json.Unmarshal(result.stdout, &nodes))
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

// joinNode asks the provisioner of site for a token for node, and redeems it in bundleDirectory.
// It returns the token, and the exit code of the last command that ran.
func (s *scenario) joinNode(site int, node, replacementID, bundleDirectory string) (token []byte, exitCode int) {
	result := s.runCommand(nil, "node", "replace", node, "--id", replacementID, "--powered-off",
		"--config", s.getProvisionerConfig(site))
	if result.exitCode != 0 {
		return nil, result.exitCode
	}
	return result.stdout, s.runCommand(result.stdout, "node", "join", "--bundle", bundleDirectory).exitCode
}

func (s *scenario) probeRefusedJoins() {
	probeJoin := func(name string, site, expectedExitCode int) {
		_, exitCode := s.joinNode(site, formatNodeName(isolatedSite, 0), "refused", s.joinPath("..", "refused"))
		s.addProbe(topicJoins, name, expectedExitCode, exitCode)
	}
	probeJoin("join of a running node", isolatedSite, exitConflict)
	probeJoin("join by the provisioner of another site", repairSite, exitDenied)
	s.recorder.setDisabledSites(isolatedSite)
	s.requireCommand("dev", "kill", formatSiteTarget(isolatedSite))
	s.holdFault()
	s.addProbe(topicJoins, "due nodes in the outage of their site", "[]", s.listDueNodes(isolatedSite))
	probeJoin("join in the outage of the site", isolatedSite, exitUnavailable)
	s.restoreCluster()
}

// replaceDeadNodes kills one member of each group in each round, and keeps its disk. A round takes at most 4
// holders from a write, and ends when no write has 3 retired holders, so no write ever has more than 6.
func (s *scenario) replaceDeadNodes() {
	s.requireNoError(os.Mkdir(s.joinPath("..", deadDirectory), 0o700))
	s.recordWindow(window{Name: "nodes replaced by joins", Fault: faultJoins}, func() {
		for member := range deathRoundCount {
			for site := range s.siteCount {
				node := formatNodeName(site, member)
				s.requireCommand("dev", "kill", formatNodeTarget(site, member))
				s.requireNoError(os.Rename(s.joinPath("data", node), s.joinPath("..", deadDirectory, node)))
			}
			s.exportBackup()
			for site := range s.siteCount {
				s.replaceDeadNode(site, member)
			}
			s.waitForRefreshes()
		}
	})
}

func (s *scenario) replaceDeadNode(site, member int) {
	node := formatNodeName(site, member)
	s.waitUntil(node+" is due", func() bool { return slices.Equal(s.listDueNodes(site), []string{node}) })
	token, exitCode := []byte(nil), exitUnavailable
	s.waitUntil(node+" has joined", func() bool {
		token, exitCode = s.joinNode(site, node, "death", s.directory)
		return exitCode != exitUnavailable
	})
	s.addProbe(topicJoins, "join of "+node, 0, exitCode)
	result := s.runCommand(token, "node", "join", "--bundle", s.joinPath("..", "second-"+node))
	s.addProbe(topicJoins, "second machine with the token of "+node, exitConflict, result.exitCode)
	s.requireCommand("dev", "restart", formatNodeTarget(site, member))
}

// waitForRefreshes waits until the cluster is whole and no write has been due for retirementDelay.
func (s *scenario) waitForRefreshes() {
	lastDueTime := s.recorder.getElapsedTime()
	s.waitForStatus("no write is due for a refresh", "", func(sample statusSample) bool {
		isIncomplete := func(group groupStatus) bool { return len(group.Members) < memberCount }
		if !sample.IsHealthy || sample.OverexposedCount > 0 || slices.ContainsFunc(sample.Groups, isIncomplete) {
			lastDueTime = s.recorder.getElapsedTime()
		}
		return s.recorder.getElapsedTime()-lastDueTime > retirementDelay
	})
}

// countDeadShares fills record.DeadShares with the latest write of each path on each replaced disk.
func (s *scenario) countDeadShares() {
	s.record.DeadShares = map[string]map[string]int{}
	for _, directory := range s.findFiles(fmt.Sprintf("../%s/node-*", deadDirectory)) {
		for _, entry := range s.recoverAll([]string{directory}, "--key", s.joinPath("keys", "retired")) {
			if match := heldSharesPattern.FindStringSubmatch(entry.Error); match != nil && match[1] != "0" {
				if s.record.DeadShares[entry.Path] == nil {
					s.record.DeadShares[entry.Path] = map[string]int{}
				}
				s.record.DeadShares[entry.Path][match[2]]++
			}
		}
	}
}

func checkJoins(r *record, v *verdict) {
	checkProbes(topicJoins)(r, v)
	checkAvailability(faultJoins)(r, v)
	for _, claim := range r.EarlyAudit.Claims {
		if !r.EarlyAudit.hasStatus(claim.Name, "proved", "reconstructed") {
			v.addViolation("the claim %s has the status %s after the joins", claim.Name, claim.Status)
		}
	}
	v.addEvidence(len(r.EarlyAudit.Claims), "claims")
}

// checkDeadDisks needs a static secret of which the dead disks hold shareThreshold shares over all its writes.
func checkDeadDisks(r *record, v *verdict) {
	protectedCount, maxShareCount := 0, 0
	for path, counts := range r.DeadShares {
		totalCount := 0
		for writeID, count := range counts {
			totalCount, maxShareCount = totalCount+count, max(maxShareCount, count)
			if count >= shareThreshold {
				v.addViolation("%d dead disks hold a share of the write %s of %s", count, writeID, path)
			}
		}
		if totalCount >= shareThreshold && filepath.Dir(path) == staticDirectory {
			protectedCount++
		}
	}
	v.addEvidence(protectedCount, "unchanged secrets with 8 or more dead share holders")
	v.addEvidence(maxShareCount, "shares of one write at most")
}
