package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	maxRevocationDelay = 30 * time.Second
	expiringPath       = "probes/expiring"
	// retentionSeconds ends during the faults.
	retentionSeconds = 60
)

func (s *scenario) addProbe(topic probeTopic, name string, expected, actual any) {
	s.record.Probes = append(s.record.Probes, probe{topic, name, fmt.Sprint(expected), fmt.Sprint(actual)})
}

// requestStatus is requestResourceStatus for the secret at path.
func (s *scenario) requestStatus(site int, token, method, path string, body any) string {
	return s.requestResourceStatus(site, token, method, "secret/data/"+path, body)
}

// requestResourceStatus returns the HTTP status and error class of one request, or its transport error.
func (s *scenario) requestResourceStatus(site int, token, method, resource string, body any) string {
	response, err := s.recorder.gateways.sendRequest(site, token, method, resource, body)
	if err != nil {
		return err.Error()
	}
	return response.formatStatus()
}

func (s *scenario) probeInput() {
	const path = "probes/input"
	putValue := func(path string, size int) string {
		return s.requestStatus(0, s.recorder.gateways.token, http.MethodPost, path, buildPutBody(make([]byte, size)))
	}
	s.addProbe(topicInput, "CLI put of 0 B", 1, s.runCommand(nil, "put", path).exitCode)
	s.addProbe(topicInput, "CLI put above 64 KiB", 1, s.runCommand(make([]byte, maxValueSize+1), "put", path).exitCode)
	s.addProbe(topicInput, "HTTP put above 64 KiB is invalid", true, strings.HasSuffix(putValue(path, maxValueSize+1), " invalid"))
	s.addProbe(topicInput, "HTTP put to a path of 513 B", "400 invalid", putValue(strings.Repeat("p", 513), 1))
	s.addProbe(topicInput, "CLI get after the invalid puts", 9, s.runCommand(nil, "get", path).exitCode)
	s.addProbe(topicInput, "HTTP put of 1 B", "200", putValue(path, 1))
}

// probeBackup exports secrets and deletes them. A truncated backup must restore none of them, and
// the whole one all.
func (s *scenario) probeBackup() {
	const directory = "probes/backup"
	paths := listPaths(directory, 3)
	countRestored := func() (count int) {
		for _, path := range paths {
			if identifyValue(path, s.runCommand(nil, "get", path).stdout) != corruptValueID {
				count++
			}
		}
		return count
	}
	for index, path := range paths {
		s.runCommand(encodeValue(path, index), "put", path)
	}
	key, backup, truncated := s.joinPath("..", "backup.key"), s.joinPath("..", "backup.age"), s.joinPath("..", "truncated.age")
	recipient := strings.TrimSpace(string(s.requireCommand("backup-key", key)))
	s.requireCommand("export", backup, "--prefix", directory, "--recipient", recipient)
	for _, path := range paths {
		s.requireCommand("delete", path)
	}
	content, err := os.ReadFile(backup)
	s.requireNoError(err)
	s.requireNoError(os.WriteFile(truncated, content[:max(len(content)-1, 0)], 0o600))
	s.runCommand(nil, "import", truncated, "--identity", key, "--restore-deleted")
	s.addProbe(topicBackup, "secrets restored from a truncated backup", 0, countRestored())
	s.runCommand(nil, "import", backup, "--identity", key)
	s.addProbe(topicBackup, "deleted secrets restored without --restore-deleted", 0, countRestored())
	s.requireCommand("import", backup, "--identity", key, "--restore-deleted")
	s.addProbe(topicBackup, "secrets restored from the whole backup", len(paths), countRestored())
}

func (s *scenario) probeDeletionState(name string, isDestroyed bool) {
	read := operation{Kind: kindGet, Path: expiringPath}
	s.recorder.gateways.executeOperation(&read)
	s.addProbe(topicExpiry, name, true, read.IsDestroyed != nil && *read.IsDestroyed == isDestroyed)
}

func (s *scenario) deleteExpiringSecret() {
	configFile := s.joinPath("retention.toml")
	setting := fmt.Sprint("delete_retention_seconds = ", retentionSeconds)
	s.copyConfiguration(s.joinPath("client.toml"), configFile, setting)
	s.runCommand(encodeValue(expiringPath, 1), "put", expiringPath)
	s.requireCommand("delete", expiringPath, "--config", configFile)
	s.probeDeletionState("the secret is restorable within its retention time", false)
}

func (s *scenario) probeExpiry() {
	s.probeDeletionState("the secret is destroyed after its retention time", true)
	result := s.runCommand(nil, "undelete", expiringPath)
	s.addProbe(topicExpiry, "CLI undelete after the retention time", 9, result.exitCode)
}

// probeLocalSegments requires that each node keeps at most its open segment and the one before.
func (s *scenario) probeLocalSegments() {
	s.waitForCollector("")
	for _, directory := range s.findFiles("data/node-*") {
		node := filepath.Base(directory)
		segments := s.findFiles("data/" + node + "/message-log/*.msglog")
		name := fmt.Sprintf("%s keeps at most 2 segments, and has %d", node, len(segments))
		s.addProbe(topicShipping, name, true, len(segments) <= 2)
	}
}

// createProbedToken creates a token and probes its rights. The returned function revokes it, calls
// endFault, and probes that every gateway denies it within maxRevocationDelay.
func (s *scenario) createProbedToken() (probeRevocation func(endFault func())) {
	var created struct{ Token, Accessor string }
	output := s.requireCommand("token", "create", "probe", "--allow", "read:"+staticDirectory, "--json")
	s.requireNoError(json.Unmarshal(output, &created))
	path := formatPath(staticDirectory, 0)
	for site := range siteCount {
		s.addProbe(topicTokens, "get with a new token", "200", s.requestStatus(site, created.Token, http.MethodGet, path, nil))
	}
	for name, status := range map[string]string{
		"get without a token":      s.requestStatus(0, "", http.MethodGet, path, nil),
		"get outside the prefix":   s.requestStatus(0, created.Token, http.MethodGet, formatPath(hotDirectory, 0), nil),
		"delete without the right": s.requestStatus(0, created.Token, http.MethodDelete, path, nil),
	} {
		s.addProbe(topicTokens, name, "403 denied", status)
	}
	return func(endFault func()) {
		s.requireCommand("token", "revoke", created.Accessor)
		deadline := time.Now().Add(maxRevocationDelay)
		endFault()
		for site := range siteCount {
			isAcceptedLate := false
			s.waitUntil("the revoked token is denied", func() bool {
				isLate := time.Now().After(deadline)
				status := s.requestStatus(site, created.Token, http.MethodGet, path, nil)
				isAcceptedLate = isLate && status == "200"
				return isAcceptedLate || status == "403 denied"
			})
			s.addProbe(topicTokens, "a token is accepted 30 s after its revocation", false, isAcceptedLate)
		}
	}
}

func (s *scenario) probeCertificate() {
	s.requireCommand("certificate", "issue", "probe", "--allow", "read:"+staticDirectory, "--output-directory", s.joinPath(".."))
	runAsClient := func(arguments ...string) int {
		return s.runCommand(nil, append(arguments, "--config", s.joinPath("..", "probe.toml"))...).exitCode
	}
	path := formatPath(staticDirectory, 0)
	s.addProbe(topicCertificates, "get with the right", 0, runAsClient("get", path))
	s.addProbe(topicCertificates, "get outside the prefix", 6, runAsClient("get", formatPath(hotDirectory, 0)))
	s.addProbe(topicCertificates, "delete without the right", 6, runAsClient("delete", path))
	s.requireCommand("certificate", "revoke", s.joinPath("..", "probe.pem"))
	s.addProbe(topicCertificates, "get after the revocation", 6, runAsClient("get", path))
}
