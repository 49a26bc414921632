package keyadmin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/retirement"
)

const lostRecordsAdvice = "so the disk may hold a write whose records the cluster has lost; " +
	"once no secret is missing, pass --accept-data-loss"

// retiredKeyPattern matches the names under which package provision retires a node key.
var retiredKeyPattern = regexp.MustCompile(`^(.+)\.(incarnation|bundle)-([0-9]{1,9})\.nodekey$`)

// RetiredKey is the result for one file of keys/retired.
type RetiredKey struct {
	File        string `json:"file"`
	IsDestroyed bool   `json:"is_destroyed"`
	// Reason says why the key is kept.
	Reason string `json:"reason,omitempty"`
	node   placement.NodeID
}

// RetiredKeyOptions control [DestroyRetiredKeys].
type RetiredKeyOptions struct {
	// Directory is the cluster directory.
	Directory string
	Map       *placement.Map
	Call      retirement.CallFunc
	// IsUnattended also keeps the keys of recent retirements, whose writes are rarely all refreshed.
	IsUnattended bool
	// AcceptsDataLoss also destroys the keys of groups that are removed, rolled back or have lost many disks. Their
	// disks may be the last to hold a write of which the cluster has lost the records.
	AcceptsDataLoss bool
}

// DestroyRetiredKeys overwrites and removes each retired node key whose disk holds no item of a current write.
// It destroys nothing unless every group of the cluster has answered.
func DestroyRetiredKeys(ctx context.Context, options RetiredKeyOptions) (keys []RetiredKey, err error) {
	directory := filepath.Join(options.Directory, provision.KeyDirectory, "retired")
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0 {
		return nil, nil
	}
	ownMap, mapErr := config.LoadMapWithAdditions(filepath.Join(options.Directory, provision.MapFile))
	if err := errors.Join(err, mapErr); err != nil {
		return nil, err
	}
	clusterMap := options.Map
	if !bytes.Equal(ownMap.Salt, clusterMap.Salt) {
		return nil, fmt.Errorf("%s belongs to another cluster than the configuration", options.Directory)
	}
	var survey retirement.Survey
	check := keyCheck{RetiredKeyOptions: options, table: survey.FetchTable(ctx, options.Call, clusterMap)}
	if check.history, err = updateLossHistory(options.Directory, check.table); err != nil {
		return nil, err
	}
	var candidates []placement.NodeID
	for _, entry := range entries {
		key := RetiredKey{File: filepath.Join(directory, entry.Name())}
		if key.node, key.Reason = check.findObstacle(entry); key.Reason == "" {
			candidates = append(candidates, key.node)
		}
		keys = append(keys, key)
	}
	if len(candidates) == 0 {
		return keys, nil
	}
	holders, err := survey.FindRetiredHolders(ctx, options.Call, clusterMap, check.table, candidates)
	if err != nil {
		return nil, err
	}
	return keys, provision.RunLocked(options.Directory, func() error {
		for index := range keys {
			switch key := &keys[index]; {
			case key.Reason != "":
			case slices.Contains(holders, key.node):
				key.Reason = fmt.Sprintf("a retired disk of node %v may hold items of current writes", key.node)
			default:
				if err := destroyFile(key.File); err != nil {
					return err
				}
				key.IsDestroyed = true
			}
		}
		return atomicfile.SyncDirectory(directory)
	})
}

// keyCheck decides whether the table accounts for the disk of a retired key.
type keyCheck struct {
	RetiredKeyOptions
	table   retirement.Table
	history *lossHistory
}

// findObstacle returns the node of entry, or the reason to keep it whatever writes remain.
func (k keyCheck) findObstacle(entry fs.DirEntry) (node placement.NodeID, reason string) {
	match := retiredKeyPattern.FindStringSubmatch(entry.Name())
	info, err := entry.Info()
	if match == nil || err != nil || !info.Mode().IsRegular() {
		return node, "it is not a node key that a replacement has retired"
	}
	nodes := slices.Collect(k.Map.AllNodesWithRemoved())
	index := slices.IndexFunc(
		nodes,
		func(id placement.NodeID) bool { return provision.GetNodeName(k.Map, id) == match[1] },
	)
	if index < 0 {
		return node, "the cluster map has no node " + match[1]
	}
	node = nodes[index]
	state, losses := &k.table.GetGroup(node.Group)[node.Member], &k.history.Groups[node.Group]
	number, _ := strconv.Atoi(match[3]) // The pattern admits only digits.
	// A bundle's key may be that of a running node, unless the node's disk is newer than the file.
	hasSuccessor := match[2] == "incarnation" && int(state.Incarnation) > number ||
		match[2] == "bundle" && int64(state.DiskCreatedAt) > info.ModTime().UnixMicro()
	retiredAt := min(register.Timestamp(info.ModTime().UnixMicro()), state.RetiredAt)
	if match[2] == "incarnation" {
		// A group that has lost all its disks dates the retirement too late, but the file was renamed at that time.
		retiredAt = min(losses.getEarliestEnd(node.Member, placement.Incarnation(number)), getChangeTime(info))
	}
	switch {
	case k.Map.IsRemoved(node.Group) && !k.AcceptsDataLoss:
		return node, fmt.Sprintf("group %d is removed, %s", node.Group, lostRecordsAdvice)
	case k.Map.IsRemoved(node.Group):
		return node, ""
	case !hasSuccessor:
		return node, fmt.Sprintf("group %d reports no later machine for node %v", node.Group, node)
	case k.IsUnattended && state.ExpiredAt != state.RetiredAt:
		return node, fmt.Sprintf("node %v has retired a disk in the last %v", node, retirement.MaxRetirementAge)
	case !k.AcceptsDataLoss && losses.hasMassRetirementSince(retiredAt):
		return node, fmt.Sprintf("%d or more members of group %d may have lost their disks within a day, at that time or since, %s",
			massRetirementCount, node.Group, lostRecordsAdvice)
	case !k.AcceptsDataLoss && losses.RolledBackAt != 0 && losses.RolledBackAt >= retiredAt:
		return node, fmt.Sprintf("group %d may have returned to snapshots since, %s", node.Group, lostRecordsAdvice)
	}
	return node, ""
}

func getChangeTime(info fs.FileInfo) register.Timestamp {
	if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus {
		return register.Timestamp(time.Unix(status.Ctim.Unix()).UnixMicro())
	}
	return 0
}

// destroyFile succeeds if another process has removed file. A copy-on-write file system or an SSD may
// retain the overwritten block.
func destroyFile(file string) error {
	opened, err := os.OpenFile(file, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	info, err := opened.Stat()
	if err == nil {
		_, err = opened.Write(make([]byte, info.Size()))
	}
	if err := errors.Join(err, opened.Sync(), opened.Close()); err != nil {
		return fmt.Errorf("overwrite %s: %w", file, err)
	}
	return os.Remove(file)
}
