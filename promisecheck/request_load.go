package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"
)

const (
	requestDirectory = rootDirectory + "/requests"
	// The load uses requestPathCount paths at a time, each for pathLifetime. That bounds the search, and no
	// version is replaced after the minute from which a put would keep it beyond the version limit.
	requestPathCount = 8
	pathLifetime     = 10 * time.Second
	// concurrentRequestCount requests for one path start within maxStartOffset, in different sites.
	concurrentRequestCount = 3
	maxStartOffset         = 10 * time.Millisecond
	// initialPatchID is in each put, so that a patch replaces a member and appends none.
	initialPatchID = -2
)

var requestKinds = []operationKind{
	kindGet, kindGet, kindGet, kindGetMetadata, kindGetMetadata, kindGetMetadata, kindPut, kindPut, kindPut, kindPut,
	kindPatch, kindPatch, kindDelete, kindUndelete, kindDestroy, kindPurge, kindPutMetadata, kindPatchMetadata,
}

// drawRequest returns a request with the unique requestID, whose versions are near latestVersion.
func drawRequest(random *rand.Rand, path string, requestID, latestVersion int) *request {
	q := &request{operation: operation{Kind: requestKinds[random.IntN(len(requestKinds))], Path: path}}
	drawVersion := func() int { return max(latestVersion+1-random.IntN(maxDrawnVersions+1), 1) }
	isSecondChoice := random.IntN(2) == 0
	switch q.Kind {
	case kindGet:
		if isSecondChoice {
			q.RequestedVersion = drawVersion()
		}
	case kindPut, kindPatch:
		if q.HasCondition = random.IntN(3) == 0; q.HasCondition && random.IntN(4) > 0 {
			q.ExpectedVersion = latestVersion
		}
		switch {
		case q.Kind == kindPut:
			q.Content = document{requestID, initialPatchID, initialPatchID}
		case isSecondChoice:
			q.Content.SecondPatchID = requestID
		default:
			q.Content.FirstPatchID = requestID
		}
	case kindDelete, kindUndelete, kindDestroy, kindPurge:
		q.UsesCLI = random.IntN(10) == 0
		if canOmitVersions := q.UsesCLI || q.Kind == kindDelete; q.Kind != kindPurge && (isSecondChoice || !canOmitVersions) {
			q.Versions = []int{drawVersion(), drawVersion()}[random.IntN(2):]
		}
	case kindPutMetadata, kindPatchMetadata:
		if q.Change.Labels = (&labelSet{First: strconv.Itoa(requestID)}); isSecondChoice {
			q.Change.Labels = &labelSet{Second: strconv.Itoa(requestID)}
		}
		if random.IntN(2) == 0 {
			q.Change.RequiresCAS = new(random.IntN(2) == 0)
		}
		if random.IntN(2) == 0 {
			q.Change.MaxVersions = new(random.IntN(maxDrawnVersions + 1))
		}
	}
	return q
}

// startRequestLoad is startLoad for requests.
func (r *recorder) startRequestLoad(rate float64, seed uint64) (stopLoad func()) {
	random := rand.New(rand.NewPCG(seed, 0))
	ctx, cancel := context.WithCancel(r.cluster.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		requestID := 0
		for arrival := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(arrival)) {
			firstIndex := int(r.getElapsedTime()/pathLifetime) * requestPathCount
			path := formatPath(requestDirectory, firstIndex+random.IntN(requestPathCount))
			for range concurrentRequestCount {
				requestID++
				q := drawRequest(random, path, requestID, r.getLatestVersion(path))
				startOffset := time.Duration(random.Int64N(int64(maxStartOffset)))
				group.Go(func() { time.Sleep(startOffset); r.executeRequest(q) })
			}
			arrival = arrival.Add(time.Duration(random.ExpFloat64() * concurrentRequestCount / rate * float64(time.Second)))
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (r *recorder) getLatestVersion(path string) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.latestVersions[path]
}

// executeRequest executes and records q, unless it would exceed maxInFlightPerPath.
func (r *recorder) executeRequest(q *request) {
	expectedVersion := q.ExpectedVersion
	if !r.beginOperation(&q.operation) {
		return
	}
	if q.ExpectedVersion = expectedVersion; q.UsesCLI {
		r.cluster.executeRequest(q)
	} else {
		r.gateways.executeRequest(q)
	}
	r.endOperation(&q.operation, func() { r.requests = append(r.requests, *q) })
}

// readEveryVersion reads the metadata of each path, and each version that it can retain or has last evicted.
func (r *recorder) readEveryVersion(template operation) {
	paths := r.listWrittenPaths()
	runConcurrently(len(paths), func(index int) {
		read := template
		read.Kind, read.Path = kindGetMetadata, paths[index]
		r.executeRequest(&request{operation: read})
		latestVersion := r.getLatestVersion(read.Path)
		for version := max(latestVersion-maxDrawnVersions, 0); version <= latestVersion; version++ {
			read.Kind, read.RequestedVersion = kindGet, version
			r.executeRequest(&request{operation: read})
		}
	})
}

func (q request) String() string {
	return fmt.Sprintf("%v (requested version %d, versions %v, content %v)",
		q.operation, q.RequestedVersion, q.Versions, q.Content)
}
