package main

import (
	"encoding/json"
	"strconv"
	"sync"
	"time"
)

const (
	// tokenRateLimit is in requests per second, at each gateway.
	tokenRateLimit   = 5
	limitedPathCount = 400
	// surgePathCount is twice the operations that a gateway keeps in flight.
	surgePathCount = 4096
	// overloadEndDelay exceeds the second for which a gateway remembers its last refusal.
	overloadEndDelay = 2 * time.Second
)

func (s *scenario) exceedRateLimit() {
	var created struct{ Token string }
	output := s.requireCommand("token", "create", "limited", "--allow", "write:"+limitedDirectory,
		"--rate-limit", strconv.Itoa(tokenRateLimit), "--json")
	s.requireNoError(json.Unmarshal(output, &created))
	s.recorder.executeForPaths(operation{Kind: kindPut, Token: created.Token},
		listPaths(limitedDirectory, limitedPathCount))
}

// overloadGateway starts surgePathCount puts at once in site 0.
func (s *scenario) overloadGateway() {
	var surge sync.WaitGroup
	for _, path := range listPaths(surgeDirectory, surgePathCount) {
		surge.Go(func() { s.recorder.executeForPath(operation{Kind: kindPut, HasFixedSite: true}, path) })
	}
	surge.Wait()
	s.sleepFor(overloadEndDelay)
	s.recordWindow(window{Name: "overload ended", Fault: faultAfterOverload}, s.holdFault)
}

// checkRateLimits requires each gateway to admit the burst, and no more than the rate beyond it.
func checkRateLimits(r *record, v *verdict) {
	putsBySite := map[int][]operation{}
	for _, o := range r.Operations {
		if o.Kind == kindPut && o.isInDirectory(limitedDirectory) {
			putsBySite[o.Site] = append(putsBySite[o.Site], o)
		}
	}
	limitedCount := 0
	for site, puts := range putsBySite {
		start, end, admittedCount := puts[0].Start, puts[0].End, 0
		for _, o := range puts {
			start, end = min(start, o.Start), max(end, o.End)
			if o.Status == statusRateLimited {
				limitedCount++
			} else {
				admittedCount++
			}
		}
		if admittedCount < tokenRateLimit || float64(admittedCount) > tokenRateLimit*(1+(end-start).Seconds()) {
			v.addViolation("site %d admitted %d requests in %v at a limit of %d",
				site, admittedCount, end-start, tokenRateLimit)
		}
	}
	v.addEvidence(len(putsBySite), "gateways")
	v.addEvidence(limitedCount, "requests refused")
}

func checkOverload(r *record, v *verdict) {
	finalReads, refusedCount, acknowledgedCount := indexFinalReads(r), 0, 0
	for _, o := range r.Operations {
		isSurgePut := o.Kind == kindPut && o.isInDirectory(surgeDirectory)
		switch {
		case o.Status == statusOverloaded && o.RetryAfter != "1":
			v.addViolation("Retry-After is %q for %v", o.RetryAfter, o)
		case isSurgePut && o.Status == statusOverloaded:
			refusedCount++
			if finalReads[o.Path].Outcome != outcomeNotFound {
				v.addViolation("%v follows %v", finalReads[o.Path], o)
			}
		case isSurgePut && o.isAcknowledgedPut():
			acknowledgedCount++
		}
	}
	v.addEvidence(refusedCount, "puts of the surge refused as overloaded")
	v.addEvidence(acknowledgedCount, "acknowledged")
	checkAvailability(faultAfterOverload)(r, v)
}
