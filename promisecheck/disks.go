package main

import (
	"errors"
	"fmt"
	"os"
	"time"
)

// maxLogDelay is the time within which a record is in a block, whose time the audit takes for the record's.
const maxLogDelay = time.Second

// corruptionStride is the distance between the bytes that corruptDisk inverts.
const corruptionStride = 100_000

// snapshotDisk copies the data directory of a node while it is paused.
func (c *cluster) snapshotDisk(site, member int) {
	name := formatNodeName(site, member)
	snapshot := c.joinPath("..", "snapshots", name)
	c.requireCommand("dev", "pause", formatNodeTarget(site, member))
	c.requireNoError(os.CopyFS(snapshot, os.DirFS(c.joinPath("data", name))))
	c.requireCommand("dev", "resume", formatNodeTarget(site, member))
}

// recordDiskLoss records that the command with arguments destroys the disks of members in site.
func (s *scenario) recordDiskLoss(site int, members []int, arguments ...string) {
	startTime := time.Now()
	s.requireCommand(arguments...)
	for _, member := range members {
		loss := diskLoss{fmt.Sprintf("node %d/%d", site, member), startTime, time.Now()}
		s.record.DiskLosses = append(s.record.DiskLosses, loss)
	}
}

func (s *scenario) wipeDisk(site, member int) {
	s.recordDiskLoss(site, []int{member}, "dev", "kill", "--wipe", formatNodeTarget(site, member))
}

// restoreDisk gives a wiped node the copy from snapshotDisk.
func (s *scenario) restoreDisk(site, member int) {
	name := formatNodeName(site, member)
	s.requireNoError(os.Rename(s.joinPath("..", "snapshots", name), s.joinPath("data", name)))
}

// corruptDisk kills a node, and inverts nonzero bytes throughout the segments of its store.
func (c *cluster) corruptDisk(site, member int) {
	c.requireCommand("dev", "kill", formatNodeTarget(site, member))
	segments := c.findFiles("data/" + formatNodeName(site, member) + "/segment-*.log")
	if len(segments) == 0 {
		c.abort(errors.New("no segment to corrupt in " + formatNodeName(site, member)))
	}
	for _, name := range segments {
		content, err := os.ReadFile(name)
		for offset := corruptionStride; offset < len(content); offset += corruptionStride {
			if content[offset] != 0 {
				content[offset] ^= 0xff
			}
		}
		c.requireNoError(errors.Join(err, os.WriteFile(name, content, 0o600)))
	}
}
