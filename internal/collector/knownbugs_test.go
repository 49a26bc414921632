package collector

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/knownbugtest"
	"sharevault/internal/msglog"
)

func TestFullCollectorRefusesTheLateLog(t *testing.T) {
	const totalBytes = 8 << 10
	f := newFixture(t, 0)
	copies := &storage{directory: t.TempDir(), senders: map[string]*senderLog{}}
	copies.space.getSpace = func(string) (int64, int64, error) {
		return totalBytes - measureSegments(copies.directory), totalBytes, nil
	}
	sendSegment := func(sender identity.Peer, name, content string) error {
		segment, _ := msglog.ParseSegmentName(name)
		_, err := copies.appendFrames(sender, segment, 0, []byte(content))
		return err
	}
	late := f.listSegments(f.createOldSegment(testClient, 10))[0]
	lateContent, err := os.ReadFile(late.File)
	for require.NoError(t, err); err == nil; {
		name, content := f.createSegment(testNode, t.TempDir())
		err = sendSegment(testNode, name, content)
	}
	require.ErrorContains(t, err, "reserved")

	err = sendSegment(testClient, late.GetName(), string(lateContent))
	knownbugtest.ExpectSymptom(t, "late-log-fills-collector-permanently",
		err != nil && strings.Contains(err.Error(), "reserved for its audit"),
		"after later logs have filled the disk, the upload of the earliest log returns %v", err)
}

func TestWipedCollectorLacksRetainedSegments(t *testing.T) {
	f, directory := newFixture(t, 2), t.TempDir()
	wiped, dead := f.collectors[0], f.collectors[1]
	dead.stopServer()
	name, _ := f.createSegment(testClient, directory)
	first := f.openLog(testClient, directory)
	f.appendItems(first, 1)
	f.waitForItems(wiped, 4)
	require.NoError(t, first.Close())

	wiped.stopServer()
	wiped.directory = t.TempDir()
	f.startCollector(wiped, identity.RoleCollector)
	second := f.openLog(testClient, directory)
	f.appendItems(second, 1)
	hasSegment := func(expectedName string) bool {
		return slices.ContainsFunc(f.listSegments(wiped.directory), func(segment msglog.Segment) bool {
			return segment.GetName() == expectedName
		})
	}
	f.waitUntil("the second chain is shipped", func() bool {
		return hasSegment(msglog.Segment{Chain: second.GetChain()}.GetName())
	})
	require.FileExists(t, filepath.Join(directory, name))
	knownbugtest.ExpectSymptom(t, "wiped-collector-lacks-retained-segments", !hasSegment(name),
		"the collector has a later chain; it has the retained segment %s: %t", name, hasSegment(name))
}
