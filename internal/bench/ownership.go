package bench

import (
	"context"
	"errors"
	"fmt"

	"sharevault/client"
	"sharevault/internal/workload"
)

// ownershipSampleSize is the number of first secrets, and of evenly spaced later
// ones, that are read before a load that writes.
const ownershipSampleSize = 1000

// checkOwnership returns an error unless the path of index holds a value of a benchmark.
// A deleted path counts as foreign, because a write would end the retention of its secret.
func (r *runner) checkOwnership(ctx context.Context, index int) error {
	var problem string
	err := r.accessPath(ctx, r.getPath(index), func(ctx context.Context, store Store, path string) error {
		secret, err := store.Get(ctx, path)
		defer clear(secret.Value)
		if errors.Is(err, client.ErrNotFound) {
			problem = "is deleted, lost or not preloaded"
		} else if err != nil {
			return err
		} else if _, err := workload.VerifyValue(path, secret.Value); err != nil {
			problem = "holds a secret that bench did not write"
		}
		return nil
	})
	if problem != "" {
		return fmt.Errorf("%s %s, and is left unchanged; select an unused --prefix", r.getPath(index), problem)
	}
	return err
}

// checkDataSet applies checkOwnership to a sample of the secrets below index count.
// The writes of the load are unconditional, as those of the reference workload are.
func (r *runner) checkDataSet(ctx context.Context, count int) error {
	var indexes []int
	for index := 0; index < count; index++ {
		if indexes = append(indexes, index); index >= ownershipSampleSize {
			index += (count - ownershipSampleSize - 1) / ownershipSampleSize
		}
	}
	return r.visitIndexes(ctx, indexes, r.checkOwnership, func(int) {})
}
