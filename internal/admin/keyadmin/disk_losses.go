package keyadmin

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/retirement"
)

const (
	// A group that loses massRetirementCount disks within massRetirementInterval may have lost records,
	// so that the cluster no longer knows a write which only retired disks can recover.
	massRetirementCount    = 5
	massRetirementInterval = register.Timestamp(24 * time.Hour / time.Microsecond)
	// maxObservationDelay bounds the time from the creation of a disk until its running group dates the
	// retirement of its predecessor. It includes the differences between their clocks.
	maxObservationDelay = register.Timestamp(10 * time.Minute / time.Microsecond)
	// maxObserverSpread bounds the difference between the times that two members give one retirement.
	maxObserverSpread = register.Timestamp(2 * time.Second / time.Microsecond)

	lossHistoryFile          = "disk-losses.json"
	lossHistoryFormatVersion = 1
)

// lossHistory holds the losses of disks that the surveys from one cluster directory have seen. The nodes
// report only the latest loss of each member, and forget it with their own disks.
//
// Invariant: a loss is never removed or moved, and one that no survey has dated spans all times at which it
// can have happened. Each disk stands for the loss of a predecessor, unless [RecordFirstDisks] has seen it.
// So no later event ends the protection of a key, and a missing file only widens it.
type lossHistory struct {
	FormatVersion int           `json:"format_version"`
	Groups        []groupLosses `json:"groups"`
}

type groupLosses struct {
	Members [placement.GroupSize]surveyedDisk `json:"members"`
	Losses  []diskLoss                        `json:"losses,omitempty"`
	// RolledBackAt is the latest time at which the group has noticed a replacement that was long complete.
	RolledBackAt register.Timestamp `json:"rolled_back_at,omitempty"`
}

// surveyedDisk is the disk that a member had in the last survey.
type surveyedDisk struct {
	Incarnation placement.Incarnation `json:"incarnation"`
	CreatedAt   register.Timestamp    `json:"created_at"`
	RetiredAt   register.Timestamp    `json:"retired_at"`
	// ServedAt is the time of the last survey in which the member was not dead.
	ServedAt register.Timestamp `json:"served_at"`
}

// diskLoss stands for one or more disks that Member has lost from Earliest to Latest.
type diskLoss struct {
	Member placement.MemberIndex `json:"member"`
	// Incarnation is the highest that has ended, or zero if a machine has only lost its disk.
	Incarnation placement.Incarnation `json:"incarnation,omitempty"`
	Earliest    register.Timestamp    `json:"earliest"`
	Latest      register.Timestamp    `json:"latest"`
	// ServedAt is the last survey in which Incarnation served, or zero. A group without an epoch dates a death by
	// the replacement, so the machine may have been dead since that survey.
	ServedAt register.Timestamp `json:"served_at,omitempty"`
}

// updateLossHistory adds table to the history in the cluster directory, and returns the result.
func updateLossHistory(directory string, table retirement.Table) (*lossHistory, error) {
	return changeLossHistory(directory, func(history *lossHistory) {
		history.addTable(table, register.Timestamp(time.Now().UnixMicro()))
	})
}

func changeLossHistory(directory string, change func(*lossHistory)) (*lossHistory, error) {
	file := filepath.Join(directory, provision.KeyDirectory, lossHistoryFile)
	history := &lossHistory{FormatVersion: lossHistoryFormatVersion}
	return history, provision.RunLocked(directory, func() error {
		content, err := atomicfile.Read(file)
		if err == nil {
			err = json.Unmarshal(content, history)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("read %s: %w", file, err)
		}
		if history.FormatVersion != lossHistoryFormatVersion {
			return fmt.Errorf("%s has format_version %d, expected %d", file, history.FormatVersion, lossHistoryFormatVersion)
		}
		change(history)
		if content, err = json.Marshal(history); err != nil {
			return err
		}
		return atomicfile.WriteOrReplace(file, content)
	})
}

func (h *lossHistory) addTable(table retirement.Table, now register.Timestamp) {
	h.Groups = append(h.Groups, make([]groupLosses, max(len(table)-len(h.Groups), 0))...)
	for group := range table {
		for member := range placement.AllMembers.All() {
			if state := &table[group][member]; state.Incarnation != 0 && state.RetiredAt != 0 {
				h.Groups[group].addState(member, state, now)
			}
		}
	}
}

func (g *groupLosses) addState(member placement.MemberIndex, state *retirement.MemberState, now register.Timestamp) {
	disk := &g.Members[member]
	// The state dates the end of the previous incarnation, unless it has the time of a present absence.
	datedIncarnation := state.Incarnation - 1
	if state.IsDead {
		datedIncarnation = state.Incarnation
	}
	firstIncarnation := max(disk.Incarnation, 1)
	if datedIncarnation > firstIncarnation {
		g.Losses = append(g.Losses, diskLoss{
			Member: member, Incarnation: datedIncarnation - 1, Earliest: min(disk.ServedAt, state.RetiredAt), Latest: state.RetiredAt,
		})
	}
	disk.Incarnation = max(disk.Incarnation, state.Incarnation)
	if state.IsDead {
		return
	}
	latest, allowance := diskLoss{Member: member, Earliest: state.RetiredAt, Latest: state.RetiredAt}, maxObservationDelay
	switch {
	case state.Incarnation > firstIncarnation:
		latest.Incarnation, latest.ServedAt = datedIncarnation, disk.ServedAt
		g.Losses = append(g.Losses, latest)
	case state.DiskCreatedAt == 0:
		return
	case disk.CreatedAt != state.DiskCreatedAt:
		g.Losses = append(g.Losses, latest)
	default:
		allowance = max(disk.RetiredAt, disk.CreatedAt) - disk.CreatedAt + maxObserverSpread
	}
	// A retired disk can hold a write that its group has forgotten only if the group has returned to snapshots
	// from before the retirement. Its members then notice the successor again, and date the retirement anew.
	if state.DiskCreatedAt != 0 && state.RetiredAt > state.DiskCreatedAt+allowance {
		g.RolledBackAt = max(g.RolledBackAt, state.RetiredAt)
	}
	disk.CreatedAt, disk.RetiredAt, disk.ServedAt = state.DiskCreatedAt, state.RetiredAt, now
}

// getEarliestEnd returns the earliest time at which incarnation of member can have ended, or zero.
func (g *groupLosses) getEarliestEnd(member placement.MemberIndex, incarnation placement.Incarnation) register.Timestamp {
	for _, loss := range g.Losses {
		if loss.Member == member && loss.Incarnation >= incarnation {
			return min(loss.Earliest, cmp.Or(loss.ServedAt, loss.Earliest))
		}
	}
	return 0
}

// hasMassRetirementSince reports whether massRetirementCount members may have lost their disks in one
// massRetirementInterval that does not end before instant.
func (g *groupLosses) hasMassRetirementSince(instant register.Timestamp) bool {
	for _, first := range g.Losses {
		start, end := first.Latest, first.Latest+massRetirementInterval
		if end < instant {
			continue
		}
		var members placement.MemberSet
		for _, loss := range g.Losses {
			if loss.Earliest <= end && loss.Latest >= start {
				members = members.Add(loss.Member)
			}
		}
		if members.Count() >= massRetirementCount {
			return true
		}
	}
	return false
}
