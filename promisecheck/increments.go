package main

import (
	"fmt"
	"slices"
	"strings"
)

func (s *scenario) getBackupKeyFile() string { return s.joinPath("..", "chain.key") }

// exportBackup appends an increment to the chain, or starts the chain with a full backup.
func (s *scenario) exportBackup() {
	directory := s.joinPath("..", "chain", fmt.Sprint(len(s.backupDirectories))) + "/"
	var sinceFlags []string
	if count := len(s.backupDirectories); count > 0 {
		sinceFlags = []string{"--since", s.backupDirectories[count-1]}
	} else {
		s.backupRecipient = strings.TrimSpace(string(s.requireCommand("backup-key", s.getBackupKeyFile())))
	}
	s.requireCommand(append([]string{"export", directory, "--recipient", s.backupRecipient}, sinceFlags...)...)
	s.backupDirectories = append(s.backupDirectories, directory)
}

// restoreBackups imports the chain into a second cluster, and reads every path from that.
func (s *scenario) restoreBackups() {
	restored := *s.cluster
	restored.directory = s.joinPath("..", "restored")
	defer restored.stopProcesses()
	restored.requireCommand("dev", "up", "--sites", "4")
	command := []string{"import", "--identity", s.getBackupKeyFile()}
	result := restored.runCommand(nil, slices.Concat(command, s.backupDirectories[:1], s.backupDirectories[2:])...)
	s.addProbe(topicIncrements, "import of a chain without its second link", 1, result.exitCode)
	result = restored.runCommand(nil, "get", formatPath(staticDirectory, 0))
	s.addProbe(topicIncrements, "get after that import", 9, result.exitCode)
	restored.requireCommand(slices.Concat(command, s.backupDirectories)...)

	gateways, err := newGatewayClient(string(restored.requireCommand("dev", "env")))
	if err != nil {
		s.abort(err)
		return
	}
	paths := s.recorder.listWrittenPaths()
	reads := make([]operation, len(paths))
	runConcurrently(len(paths), func(index int) {
		reads[index] = operation{Kind: kindGet, Path: paths[index]}
		gateways.executeOperation(&reads[index])
	})
	s.record.RestoredReads = reads
}

// checkIncrements compares the restored cluster with the final reads, which precede the last increment.
func checkIncrements(r *record, v *verdict) {
	finalReads, valueCount, deletedCount := indexFinalReads(r), 0, 0
	for _, read := range r.RestoredReads {
		finalRead := finalReads[read.Path]
		switch {
		case !read.isAnswered() || read.Outcome != finalRead.Outcome || read.ValueID != finalRead.ValueID:
			v.addViolation("the restored cluster gives %v after %v", read, finalRead)
		case read.hasReturnedValue():
			valueCount++
		case finalRead.Version > 0:
			deletedCount++
		}
	}
	if len(r.RestoredReads) != len(finalReads) {
		v.addViolation("%d of %d paths were read from the restored cluster", len(r.RestoredReads), len(finalReads))
	}
	v.addEvidence(valueCount, "restored secrets")
	v.addEvidence(deletedCount, "deleted secrets omitted")
	checkProbes(topicIncrements)(r, v)
}
