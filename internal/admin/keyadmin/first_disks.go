package keyadmin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/retirement"
)

const firstSurveyRetryDelay = 100 * time.Millisecond

// RecordFirstDisks records that the present disks have no predecessors. The caller has just found every node
// empty. It does nothing if the cluster directory is absent or has seen an earlier life of the cluster.
func RecordFirstDisks(ctx context.Context, options RetiredKeyOptions) error {
	ownMap, err := config.LoadMapWithAdditions(filepath.Join(options.Directory, provision.MapFile))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(ownMap.Salt, options.Map.Salt) {
		return nil
	}
	if err != nil {
		return err
	}
	if retiredKeys, _ := os.ReadDir(filepath.Join(options.Directory, provision.KeyDirectory, "retired")); len(retiredKeys) > 0 {
		return nil
	}
	table, err := fetchAllDisks(ctx, options)
	if err != nil {
		return err
	}
	_, err = changeLossHistory(options.Directory, func(history *lossHistory) {
		if len(history.Groups) > 0 {
			return
		}
		history.addTable(table, register.Timestamp(time.Now().UnixMicro()))
		for group := range history.Groups {
			losses := &history.Groups[group].Losses
			*losses = slices.DeleteFunc(*losses, func(loss diskLoss) bool { return loss.Incarnation == 0 })
		}
	})
	return err
}

// fetchAllDisks waits until each group has observed the disks of all its members.
func fetchAllDisks(ctx context.Context, options RetiredKeyOptions) (retirement.Table, error) {
	for {
		table, unknownCount := new(retirement.Survey).FetchTable(ctx, options.Call, options.Map), 0
		for node := range options.Map.AllNodes() {
			if state := &table[node.Group][node.Member]; state.DiskCreatedAt == 0 || state.RetiredAt == 0 {
				unknownCount++
			}
		}
		if unknownCount == 0 {
			return table, nil
		}
		if err := timing.SleepFor(ctx, firstSurveyRetryDelay); err != nil {
			return nil, fmt.Errorf("the disks of %d nodes are unknown: %w", unknownCount, err)
		}
	}
}
