package main

import (
	"errors"
	"os"
)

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

// rollBackDisk kills a node, wipes its disk, and restores the copy from snapshotDisk.
func (c *cluster) rollBackDisk(site, member int) {
	name := formatNodeName(site, member)
	c.requireCommand("dev", "kill", "--wipe", formatNodeTarget(site, member))
	c.requireNoError(os.Rename(c.joinPath("..", "snapshots", name), c.joinPath("data", name)))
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
