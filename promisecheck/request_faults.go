package main

import (
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// maxMountDelay is the documented time within which a change of the mount reaches all writers.
const maxMountDelay = 5 * time.Second

// applyRequestFaults sends every kind of request to few paths while nodes and sites fail.
func (s *scenario) applyRequestFaults(options runOptions) {
	s.runSteps(step{"start the cluster", func() {
		s.requireCommand("dev", "up", "--sites", strconv.Itoa(s.siteCount))
		s.connectGateways()
	}})
	stopLoad := s.recorder.startRequestLoad(options.rate, options.seed)
	s.runSteps(
		step{"run without a fault", func() { s.sleepFor(2 * pathLifetime) }},
		step{"lose a rack", func() { s.loseRack(); s.restoreCluster() }},
		step{"pause a site", s.pauseSite},
		step{"isolate a site", func() { s.recordIsolation(); s.requireCommand("dev", "heal"); s.waitUntilHealthy() }},
		step{"kill one site, then all", func() {
			s.killFirstSite()
			for site := range siteCount {
				if site != oldNodesSite {
					s.requireCommand("dev", "kill", formatSiteTarget(site))
				}
			}
			s.restoreCluster()
			s.holdFault()
		}},
	)
	stopLoad()
	s.runSteps(
		step{"read every version at once", func() { s.recorder.readEveryVersion(operation{IsAfterLoad: true}) }},
		step{"roll back and restore", func() { s.probeRollback(); s.probeRollbackAfterChanges(); s.probeRestore() }},
		step{"change the mount", s.probeMountSettings},
		step{"read every version again", func() {
			s.sleepFor(settlementDelay)
			s.recorder.readEveryVersion(operation{IsFinal: true})
			s.waitUntilHealthy()
		}},
	)
	s.stopProcesses()
}

// probeMountSettings sets and then clears cas_required of the mount, and puts through each gateway.
func (s *scenario) probeMountSettings() {
	token := s.recorder.gateways.token
	for _, requiresCAS := range []bool{true, false} {
		status := s.requestResourceStatus(0, token, http.MethodPost, "secret/config", settingsChange{RequiresCAS: &requiresCAS})
		s.addProbe(topicMount, "change of the mount", "204", status)
		s.sleepFor(maxMountDelay)
		expectedStatus := "200"
		if requiresCAS {
			expectedStatus = "400 conflict"
		}
		for site := range siteCount {
			path, body := fmt.Sprintf("probes/mount/%t/%d", requiresCAS, site), buildPutBody([]byte{1})
			s.addProbe(topicMount, "put without cas to "+path, expectedStatus, s.requestStatus(site, token, http.MethodPost, path, body))
			body["options"] = map[string]int{"cas": 0}
			s.addProbe(topicMount, "put with cas beside "+path, "200", s.requestStatus(site, token, http.MethodPost, path+"-cas", body))
		}
	}
}
