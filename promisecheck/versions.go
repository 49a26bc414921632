package main

import (
	"net/http"
	"time"
)

const (
	// defaultMaxVersions includes the latest version. A path may keep one older version against a retry loop.
	defaultMaxVersions = 3
	// probedVersionCount replaced versions of each path are read, of which the last three are outside the limit.
	probedVersionCount = defaultMaxVersions + 2
)

// readReplacedVersions reads the versions below each final read of the directories that get no delete.
func (s *scenario) readReplacedVersions() {
	var reads []operation
	for _, latest := range s.recorder.operations {
		if !latest.IsFinal || !latest.isInDirectory(hotDirectory) && !latest.isInDirectory(warmDirectory) {
			continue
		}
		for version := max(latest.Version-probedVersionCount, 1); version < latest.Version; version++ {
			reads = append(reads, operation{
				Kind: kindGet, Path: latest.Path, Site: len(reads) % s.siteCount, RequestedVersion: version,
			})
		}
	}
	runConcurrently(len(reads), func(index int) { s.recorder.gateways.executeOperation(&reads[index]) })
	s.record.VersionReads = reads
}

// probeDestruction requires that an overwrite keeps a version, and that the CLI's destroy erases it.
func (s *scenario) probeDestruction() {
	const path = "probes/destroyed"
	readFirstVersion := func() string {
		return s.requestStatus(0, s.recorder.gateways.token, http.MethodGet, path+"?version=1", nil)
	}
	for valueID := range 2 {
		s.runCommand(encodeValue(path, valueID), "put", path)
	}
	s.addProbe(topicVersions, "get of a replaced version", "200", readFirstVersion())
	s.requireCommand("destroy", path)
	s.addProbe(topicVersions, "get of a replaced version after a destroy", "404 not-found", readFirstVersion())
}

// probeRollback overwrites one secret and deletes another, and rolls both back twice.
func (s *scenario) probeRollback() {
	const directory, goodValueID, badValueID = "probes/rollback", 1, 2
	paths := listPaths(directory, 2)
	for _, path := range paths {
		s.runCommand(encodeValue(path, goodValueID), "put", path)
	}
	goodTime := time.Now().Format(time.RFC3339Nano)
	s.runCommand(encodeValue(paths[0], badValueID), "put", paths[0])
	s.requireCommand("delete", paths[1])
	for range 2 {
		s.requireCommand("rollback", "--prefix", directory, "--to-time", goodTime)
		for index, expectedVersion := range []int{3, 1} {
			read := operation{Kind: kindGet, Path: paths[index]}
			s.recorder.gateways.executeOperation(&read)
			s.addProbe(topicRollback, "value and version of "+read.Path,
				[]int{goodValueID, expectedVersion}, []int{read.ValueID, read.Version})
		}
	}
}

// checkRetainedVersions requires each replaced version to have the value of the put that created it.
func checkRetainedVersions(r *record, v *verdict) {
	puts, finalReads := indexPutsByValue(r), indexFinalReads(r)
	retainedCount, evictedCount, excessCounts := 0, 0, map[string]int{}
	for _, read := range r.VersionReads {
		put := puts[read.ValueID]
		isWithinLimit := read.RequestedVersion > finalReads[read.Path].Version-defaultMaxVersions
		mayHaveCreated := put.Path == read.Path && read.Version == read.RequestedVersion &&
			(put.isUndecidedWrite() || put.isAcknowledgedPut() && put.Version == read.Version)
		switch {
		case read.Outcome == outcomeNotFound && !isWithinLimit:
			evictedCount++
		case !read.hasReturnedValue() || !mayHaveCreated:
			v.addViolation("no put explains the result for version %d: %v", read.RequestedVersion, read)
		case isWithinLimit:
			retainedCount++
		default:
			if excessCounts[read.Path]++; excessCounts[read.Path] > 1 {
				v.addViolation("a second version outside the last %d is kept: %v", defaultMaxVersions, read)
			}
		}
	}
	v.addEvidence(retainedCount, "replaced versions compared")
	v.addEvidence(evictedCount, "evicted versions not found")
	checkProbes(topicVersions)(r, v)
}
