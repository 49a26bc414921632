package audit

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// DeclaredLoss is the period of an operator's statement that a node has lost a part of its log. The times are in
// Unix microseconds.
type DeclaredLoss struct {
	// Since is zero if no statement names the earliest time that the loss can concern.
	Since, DeclaredAt uint64
}

// NodeHistory is what statements and saved states add to the logs of the nodes.
type NodeHistory struct {
	Losses map[placement.NodeID][]DeclaredLoss
	// RemovalTimes holds a time at which each group was already removed, in Unix microseconds.
	RemovalTimes map[placement.GroupID]uint64
}

// ReadNodeHistory reads the statements and the saved states among files. With an error, the result is incomplete.
func ReadNodeHistory(files []string, authorities *x509.CertPool) (result NodeHistory, err error) {
	result = NodeHistory{Losses: map[placement.NodeID][]DeclaredLoss{}, RemovalTimes: map[placement.GroupID]uint64{}}
	statements := map[party][]*statement{}
	for _, file := range files {
		if filepath.Ext(file) != statementExtension {
			continue
		}
		var declared *statement
		content, fileErr := readStatementFile(file)
		if fileErr == nil {
			declared, fileErr = parseStatement(content, authorities)
		}
		if fileErr == nil {
			statements[declared.subject] = append(statements[declared.subject], declared)
		} else if !errors.Is(fileErr, fs.ErrNotExist) {
			err = errors.Join(err, fmt.Errorf("statement %s: %w", file, fileErr))
		}
	}
	for subject, all := range statements {
		for _, declared := range all {
			if declared.isLoss && subject.isNode() {
				result.addLoss(subject.Node, declared.findDeclaredStart(all), declared.unixMicroseconds)
			}
		}
	}
	// The states come last, because a collector prunes a statement only once its state has the loss.
	for _, file := range files {
		if directory := filepath.Dir(file); filepath.Base(file) == previewLockFile && HasState(directory) {
			err = errors.Join(err, result.addState(directory))
		}
	}
	return result, err
}

func (h *NodeHistory) addLoss(node placement.NodeID, since, declaredAt uint64) {
	h.Losses[node] = append(h.Losses[node], DeclaredLoss{Since: since, DeclaredAt: declaredAt})
}

func (h *NodeHistory) addState(directory string) error {
	state, err := openState(directory, true)
	if err != nil {
		return err
	}
	var saved progress
	if _, err := loadProgress(state.database, &saved); err != nil {
		return errors.Join(fmt.Errorf("read the audit state in %s: %w", directory, err), state.Close())
	}
	for group, known := range saved.History.Groups {
		if known.RemovedAt != 0 {
			h.RemovalTimes[group] = min(cmp.Or(h.RemovalTimes[group], never), known.RemovedAt)
		}
	}
	for subject, retired := range saved.Retirements {
		for _, lost := range retired.Losses {
			h.addLoss(subject.Node, max(lost.From, 1), lost.Until)
		}
	}
	return state.Close()
}
