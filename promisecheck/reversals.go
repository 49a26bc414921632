package main

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

const (
	savedValueID, overwrittenValueID, laterValueID = 1, 2, 3
	// racedPathCount paths are purged or destroyed while a rollback or a restore changes them.
	racedPathCount = 300
)

// requireRequests sends requests for path in order, and aborts unless each succeeds.
func (s *scenario) requireRequests(path string, requests ...request) {
	for _, q := range requests {
		q.Path = path
		if s.recorder.gateways.executeRequest(&q); q.Outcome != outcomeSuccess {
			s.abort(fmt.Errorf("expected a success: %v", q))
		}
	}
}

func newRequest(kind operationKind, versions ...int) request {
	return request{operation: operation{Kind: kind}, Versions: versions}
}

func newPutRequest(valueID int) request {
	return request{operation: operation{Kind: kindPut}, Content: document{PutID: valueID}}
}

// describePath returns the value and the label of path, or the outcome of each read that fails.
func (s *scenario) describePath(path string) string {
	read, metadata := newRequest(kindGet), newRequest(kindGetMetadata)
	read.Path, metadata.Path = path, path
	s.recorder.gateways.executeRequest(&read)
	s.recorder.gateways.executeRequest(&metadata)
	if !read.isAnswered() || !metadata.isAnswered() {
		return fmt.Sprint(read.Outcome, " and ", metadata.Outcome)
	}
	return formatPathDescription(read.Content.PutID, metadata.Settings.Labels.First)
}

// formatPathDescription takes the valueID 0 for a path without a readable secret.
func formatPathDescription(valueID int, label string) string {
	return fmt.Sprintf("value %d, label %q", valueID, label)
}

// raceWithErasure runs the command with arguments while it purges or destroys each path of directory,
// which has the versions 1 and 2. In either order, no path may have a secret afterwards.
func (s *scenario) raceWithErasure(topic probeTopic, directory string, arguments ...string) {
	paths := listPaths(directory, racedPathCount)
	var command sync.WaitGroup
	command.Go(func() {
		exitCode := s.runCommand(nil, arguments...).exitCode
		s.addProbe(topic, "the command ran, and did not crash", true, exitCode >= 0 && exitCode != 2)
	})
	runConcurrently(len(paths), func(index int) {
		s.requireRequests(paths[index], []request{newRequest(kindPurge), newRequest(kindDestroy, 1, 2, 3)}[index%2])
	})
	command.Wait()
	for _, path := range paths {
		s.addProbe(topic, "concurrently erased "+path, formatPathDescription(0, ""), s.describePath(path))
	}
}

func (s *scenario) putRacedPaths(directory string, valueID int) {
	runConcurrently(racedPathCount, func(index int) { s.requireRequests(formatPath(directory, index), newPutRequest(valueID)) })
}

// probeRollbackAfterChanges requires that a rollback undoes no destroy, purge or put that follows an earlier run.
func (s *scenario) probeRollbackAfterChanges() {
	const directory, racedDirectory = "probes/reverted", "probes/reverted-race"
	testCases := []struct {
		name            string
		changes         []request
		expectedValueID int
	}{
		{"overwritten", []request{newPutRequest(overwrittenValueID)}, savedValueID},
		{"deleted", []request{newRequest(kindDelete)}, savedValueID},
		{"destroyed", []request{newPutRequest(overwrittenValueID), newRequest(kindDestroy, 1)}, overwrittenValueID},
		{"purged", []request{newRequest(kindPurge)}, 0},
	}
	for _, testCase := range testCases {
		s.requireRequests(directory+"/"+testCase.name, newPutRequest(savedValueID))
	}
	s.putRacedPaths(racedDirectory, savedValueID)
	command := []string{"rollback", "--to-time", time.Now().Format(time.RFC3339Nano), "--prefix"}
	s.putRacedPaths(racedDirectory, overwrittenValueID)
	s.requireRequests(directory+"/created", newPutRequest(laterValueID))
	for _, testCase := range testCases {
		s.requireRequests(directory+"/"+testCase.name, testCase.changes...)
	}

	exitCode := s.runCommand(nil, append(command, directory)...).exitCode
	s.addProbe(topicRollback, "a rollback to a destroyed version fails", true, exitCode > 0)
	for _, testCase := range testCases {
		path := directory + "/" + testCase.name
		s.addProbe(topicRollback, path, formatPathDescription(testCase.expectedValueID, ""), s.describePath(path))
	}
	for _, name := range []string{"overwritten", "deleted"} {
		s.requireRequests(directory+"/"+name, newPutRequest(laterValueID))
	}
	s.runCommand(nil, append(command, directory)...)
	for _, name := range []string{"overwritten", "deleted", "created"} {
		path := directory + "/" + name
		s.addProbe(topicRollback, path+" after a put and a second run", formatPathDescription(laterValueID, ""), s.describePath(path))
	}
	s.raceWithErasure(topicRollback, racedDirectory, append(command, racedDirectory)...)
}

// probeRestore restores a backup in place, from a file and from a directory. Only --restore-destroyed may
// undo a destroy or a purge.
func (s *scenario) probeRestore() {
	const label = "saved"
	keyFile := s.joinPath("..", "restore.key")
	recipient := strings.TrimSpace(string(s.requireCommand("backup-key", keyFile)))
	labelRequest := request{operation: operation{Kind: kindPutMetadata}, Change: settingsChange{Labels: &labelSet{First: label}}}
	testCases := []struct {
		name                      string
		earlyChanges, lateChanges []request // Before and after the export.
		expected                  string
	}{
		{"unchanged", nil, nil, formatPathDescription(savedValueID, label)},
		{"overwritten", nil, []request{newPutRequest(overwrittenValueID)}, formatPathDescription(savedValueID, label)},
		{"deleted", nil, []request{newRequest(kindDelete)}, formatPathDescription(savedValueID, label)},
		{"destroyed", nil, []request{newRequest(kindDestroy, 1)}, formatPathDescription(0, label)},
		{
			"rotated", nil, []request{newPutRequest(overwrittenValueID), newRequest(kindDestroy, 1)},
			formatPathDescription(overwrittenValueID, label),
		},
		{"purged", nil, []request{newRequest(kindPurge)}, formatPathDescription(0, "")},
		{"deleted-and-purged", []request{newRequest(kindDelete)}, []request{newRequest(kindPurge)}, formatPathDescription(0, "")},
	}
	for index, suffix := range []string{".age", "/"} {
		directory := formatPath("probes/restored", index)
		racedDirectory, backup := directory+"-race", s.joinPath("..", "restore")+suffix
		for _, testCase := range testCases {
			s.requireRequests(directory+"/"+testCase.name, newPutRequest(savedValueID), labelRequest)
			s.requireRequests(directory+"/"+testCase.name, testCase.earlyChanges...)
		}
		s.putRacedPaths(racedDirectory, savedValueID)
		s.requireCommand("export", backup, "--recipient", recipient)
		s.putRacedPaths(racedDirectory, overwrittenValueID)
		for _, testCase := range testCases {
			s.requireRequests(directory+"/"+testCase.name, testCase.lateChanges...)
		}

		command := []string{"import", backup, "--identity", keyFile, "--overwrite", "--restore-deleted", "--select"}
		for range 2 {
			s.addProbe(topicRestore, "exit code for "+directory, 3, s.runCommand(nil, append(command, directory)...).exitCode)
			for _, testCase := range testCases {
				path := directory + "/" + testCase.name
				s.addProbe(topicRestore, path, testCase.expected, s.describePath(path))
			}
		}
		s.requireCommand(append(command, directory, "--restore-destroyed")...)
		s.addProbe(topicRestore, directory+"/purged after --restore-destroyed",
			formatPathDescription(savedValueID, label), s.describePath(directory+"/purged"))
		s.raceWithErasure(topicRestore, racedDirectory, append(command, racedDirectory)...)
	}
}
