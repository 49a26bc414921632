package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	shareCount     = 16
	shareThreshold = 8
	subsetCount    = 25
)

var heldSharesPattern = regexp.MustCompile(`the disks hold (\d+) of write (\w+)`)

// A manifestEntry is one line of `sharevault recover --all`.
type manifestEntry struct {
	Path, Status, File, Error string
	WriteID                   string `json:"write_id"`
	valueID                   int    // 0 unless the path was recovered.
}

func (s *scenario) runRecover(dataDirectories []string, flags ...string) commandResult {
	command := []string{"recover", "--key", s.joinPath("keys"), "--writer-keys", s.joinPath("keys", "writer.keys")}
	return s.runCommand(nil, slices.Concat(command, flags, dataDirectories)...)
}

// recoverAll returns an entry for each path on the disks.
func (s *scenario) recoverAll(dataDirectories []string, flags ...string) (entries []manifestEntry) {
	outputDirectory := s.joinPath("..", fmt.Sprintf("recovered-%x", rand.Uint64()))
	result := s.runRecover(dataDirectories, append(flags, "--all", "--output", outputDirectory)...)
	if len(result.stdout) == 0 {
		s.abort(fmt.Errorf("sharevault recover printed no manifest for %d data directories: %s", len(dataDirectories), result.stderr))
	}
	for line := range bytes.Lines(result.stdout) {
		var entry manifestEntry
		s.requireNoError(json.Unmarshal(line, &entry))
		if entry.Status == "recovered" {
			value, err := os.ReadFile(filepath.Join(outputDirectory, entry.File))
			s.requireNoError(err)
			entry.valueID = identifyValue(entry.Path, value)
		}
		entries = append(entries, entry)
	}
	s.requireNoError(os.RemoveAll(outputDirectory))
	return entries
}

// recoverFromSites records what each site, and each pair of sites, recovers. No node may be running.
func (s *scenario) recoverFromSites(isFinal bool) {
	stopTime := s.recorder.getElapsedTime()
	var group sync.WaitGroup
	for first := range s.siteCount {
		for second := first; second < s.siteCount; second++ {
			secrets := map[string]recoveredSecret{}
			s.record.Recoveries = append(s.record.Recoveries, recovery{isFinal, stopTime, slices.Compact([]int{first, second}), secrets})
			group.Go(func() {
				for _, entry := range s.recoverAll(s.findFiles(fmt.Sprintf("data/node-[%d%d]-*", first, second))) {
					if entry.valueID != 0 {
						secrets[entry.Path] = recoveredSecret{entry.valueID, entry.WriteID}
					}
				}
			})
		}
	}
	group.Wait()
}

// inspectDisks records what the disks of the stopped cluster recover.
func (s *scenario) inspectDisks(seed uint64) {
	s.recoverFromSites(true)
	s.countShares()
	s.probeAnyEightShares(seed)
}

// countShares fills record.ShareCounts from the errors of a recovery from each single node.
func (s *scenario) countShares() {
	dataDirectories := s.findFiles("data/node-*")
	manifests := make([][]manifestEntry, len(dataDirectories))
	runConcurrently(len(manifests), func(index int) { manifests[index] = s.recoverAll(dataDirectories[index : index+1]) })
	s.record.ShareCounts = map[string]map[string]int{}
	for index, manifest := range manifests {
		for _, entry := range manifest {
			match := heldSharesPattern.FindStringSubmatch(entry.Error)
			if match == nil || match[1] == "0" {
				continue
			}
			if s.record.ShareCounts[entry.Path] == nil {
				s.record.ShareCounts[entry.Path] = map[string]int{}
			}
			s.record.ShareCounts[entry.Path][filepath.Base(dataDirectories[index])], _ = strconv.Atoi(match[1])
		}
	}
}

// probeAnyEightShares recovers static secrets from random sets of 8 share holders, and of 7.
func (s *scenario) probeAnyEightShares(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	for _, path := range listPaths(staticDirectory, subsetCount) {
		var holders []string
		for _, node := range slices.Sorted(maps.Keys(s.record.ShareCounts[path])) {
			holders = append(holders, s.joinPath("data", node))
		}
		if len(holders) != shareCount {
			continue // With a redundant copy on a spare, 8 holders can have 7 distinct shares.
		}
		random.Shuffle(shareCount, func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
		for _, count := range []int{shareThreshold - 1, shareThreshold} {
			isRecovered := identifyValue(path, s.runRecover(holders[:count], "--path", path).stdout) != corruptValueID
			s.addProbe(topicAnyEight, fmt.Sprintf("%v recover %s", holders[:count], path), count == shareThreshold, isRecovered)
		}
	}
}

// readDecompressed returns the content of the file name, which is compressed if it ends in ".gz".
func readDecompressed(name string) ([]byte, error) {
	content, err := os.ReadFile(name)
	if err != nil || filepath.Ext(name) != ".gz" {
		return content, err
	}
	reader, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

// probePlaintext searches the files of the cluster. Only access logs may name paths.
func (s *scenario) probePlaintext() {
	for _, directory := range []string{"data", "message-logs", "logs", "run"} {
		patterns := []string{valueMarker, s.recorder.gateways.token, rootDirectory + "/"}
		var matchingFiles []string
		s.requireNoError(filepath.WalkDir(s.joinPath(directory), func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := readDecompressed(name)
			for _, pattern := range patterns {
				isAllowed := pattern == rootDirectory+"/" && filepath.Ext(strings.TrimSuffix(name, ".gz")) == ".jsonl"
				if !isAllowed && bytes.Contains(content, []byte(pattern)) {
					matchingFiles = append(matchingFiles, name)
				}
			}
			return err
		}))
		s.addProbe(topicPlaintext, "files with a secret, token or path in "+directory, "[]", matchingFiles)
	}
}

func (s *scenario) recordAudit(report *auditReport) {
	result := s.runCommand(nil, "audit", "--json")
	if err := json.Unmarshal(result.stdout, report); err != nil {
		s.abort(fmt.Errorf("sharevault audit printed no report: %s", result.stderr))
	}
}

// probeAuditSinceDiskLoss audits the time since s.gapEndedAt.
func (s *scenario) probeAuditSinceDiskLoss(name string, expectedExitCode int, flags ...string) {
	arguments := []string{"audit", "--since", s.gapEndedAt.Format(time.RFC3339Nano)}
	result := s.runCommand(nil, append(arguments, flags...)...)
	if result.exitCode != expectedExitCode {
		name += fmt.Sprintf(" (%s)", result.stderr)
	}
	s.addProbe(topicAudit, name, expectedExitCode, result.exitCode)
}

// auditLogs records the audit, and probes that it proves the time after the replacement of a
// site, unless one log segment is missing.
func (s *scenario) auditLogs() {
	s.recordAudit(&s.record.Audit)
	segments := s.findFiles("data/" + formatNodeName(repairSite, 0) + "/message-log/*.msglog")
	if len(segments) == 0 {
		s.abort(fmt.Errorf("%s has no log", formatNodeName(repairSite, 0)))
		return
	}
	s.probeAuditSinceDiskLoss("exit code with all logs", 0, "--stopped")
	segment, movedSegment := segments[len(segments)-1], s.joinPath("..", "moved-segment")
	s.requireNoError(os.Rename(segment, movedSegment))
	s.probeAuditSinceDiskLoss("exit code without one segment", 1, "--stopped")
	s.requireNoError(os.Rename(movedSegment, segment))
}
