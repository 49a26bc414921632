package main

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// maxInFlightPerPath limits the concurrent operations of one site on one path, which bounds the
// linearizability search when the cluster stalls.
const maxInFlightPerPath = 3

// A recorder executes operations and keeps their history. It is safe for concurrent use.
type recorder struct {
	cluster   *cluster
	gateways  *gatewayClient
	startTime time.Time

	mutex          sync.Mutex
	operations     []operation
	requests       []request
	inFlight       map[*operation]bool
	latestVersions map[string]int // Has each path that was sent a write.
	disabledSites  []int
	requestCount   int
}

func (r *recorder) getElapsedTime() time.Duration { return time.Since(r.startTime) }

// setDisabledSites routes later operations around sites, as a load balancer would.
func (r *recorder) setDisabledSites(sites ...int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.disabledSites = sites
}

// setSiteCount stops using the sites from index count on, for good.
func (r *recorder) setSiteCount(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cluster.siteCount = count
}

// beginOperation assigns o its site, value, condition and start time. It returns false, and o must
// not be executed, if o would exceed maxInFlightPerPath.
func (r *recorder) beginOperation(o *operation) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for {
		r.requestCount++
		if o.HasFixedSite {
			break
		}
		if o.Site = r.requestCount % r.cluster.siteCount; !slices.Contains(r.disabledSites, o.Site) {
			break
		}
	}
	concurrentCount := 0
	for other := range r.inFlight {
		if other.Path == o.Path && other.Site == o.Site {
			concurrentCount++
		}
	}
	if concurrentCount >= maxInFlightPerPath {
		return false
	}
	if o.isWrite() {
		o.ExpectedVersion = r.latestVersions[o.Path]
		r.latestVersions[o.Path] = o.ExpectedVersion
	}
	if o.hasValueToWrite() {
		o.ValueID = r.requestCount
	}
	o.Version, o.Start = unknownVersion, r.getElapsedTime()
	r.inFlight[o] = true
	return true
}

// completeOperation executes an operation that beginOperation has accepted, and records it.
func (r *recorder) completeOperation(o *operation) {
	if o.UsesCLI {
		r.cluster.executeOperation(o)
	} else {
		r.gateways.executeOperation(o)
	}
	r.endOperation(o, func() { r.operations = append(r.operations, *o) })
}

// endOperation assigns o its end time, and calls appendResult under the mutex.
func (r *recorder) endOperation(o *operation, appendResult func()) {
	o.End = r.getElapsedTime()

	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.inFlight, o)
	if o.Version > r.latestVersions[o.Path] {
		r.latestVersions[o.Path] = o.Version
	}
	appendResult()
}

func (r *recorder) hasInFlightOperation(w window) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for o := range r.inFlight {
		if w.containsOperation(operation{Start: o.Start}) {
			return true
		}
	}
	return false
}

func (r *recorder) listWrittenPaths() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.latestVersions))
}
