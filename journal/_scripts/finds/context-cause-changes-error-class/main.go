// Command batch reads and writes batches of secrets under errgroup.WithContext, and checks each reported result.
//
// Usage: batch CLIENT_CONFIG. With CONTROL=1 the context is canceled without a cause.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/client"
)

const batchSize = 8

// runBatch returns the error of each operation. The first error cancels the others.
func runBatch(operation func(ctx context.Context, index int) error) (results [batchSize]error) {
	group, ctx := errgroup.WithContext(context.Background())
	if os.Getenv("CONTROL") == "1" {
		plainContext, cancel := context.WithCancel(context.Background())
		defer cancel()
		context.AfterFunc(ctx, cancel)
		ctx = plainContext
	}
	group.SetLimit(2)
	for index := range batchSize {
		group.Go(func() error {
			results[index] = operation(ctx, index)
			return results[index]
		})
	}
	_ = group.Wait() // results holds each error.
	return results
}

func requireSuccess(err error) {
	if err != nil {
		fmt.Println("expected: a complete set-up; actual:", err)
		os.Exit(2)
	}
}

// countFalseAbsences reads a batch whose first path was never written, and whose other paths have a secret.
func countFalseAbsences(vault *client.Client) (count int) {
	for index := 1; index < batchSize; index++ {
		_, err := vault.Put(context.Background(), fmt.Sprint("read/", index), []byte("secret"))
		requireSuccess(err)
	}
	results := runBatch(func(ctx context.Context, index int) error {
		_, err := vault.Get(ctx, fmt.Sprint("read/", index))
		return err
	})
	for index := 1; index < batchSize; index++ {
		if errors.Is(results[index], client.ErrNotFound) {
			fmt.Printf("read/%d exists, but errors.Is(err, ErrNotFound): %v\n", index, results[index])
			count++
		}
	}
	return count
}

// countLostPuts raises the timeout of a batch's puts in steps, so that some end indeterminate, and settles those.
func countLostPuts(vault *client.Client) (lostCount, settledCount int) {
	for round := 0; settledCount < 20; round++ {
		if round == 3000 {
			requireSuccess(fmt.Errorf("%d puts were indeterminate, expected 20", settledCount))
		}
		getPath := func(index int) string { return fmt.Sprint("write/", round, "/", index) }
		results := runBatch(func(ctx context.Context, index int) error {
			ctx, cancel := context.WithTimeout(ctx, time.Duration(1+round%60)*time.Millisecond)
			defer cancel()
			_, err := vault.Put(ctx, getPath(index), []byte("secret"))
			return err
		})
		for index, err := range results {
			if !errors.Is(err, client.ErrIndeterminate) {
				continue
			}
			metadata, settleErr := vault.SettleWrite(context.Background(), err)
			if settleErr != nil {
				continue
			}
			settledCount++
			if _, readErr := vault.Get(context.Background(), getPath(index)); errors.Is(readErr, client.ErrNotFound) {
				fmt.Printf("%s: SettleWrite returned version %d and nil, but Get finds nothing. Put: %v\n",
					getPath(index), metadata.Version, err)
				lostCount++
			}
		}
	}
	return lostCount, settledCount
}

func main() {
	vault, err := client.Open(os.Args[1])
	requireSuccess(err)
	vault.Connect(context.Background())
	absenceCount := countFalseAbsences(vault)
	lostCount, settledCount := countLostPuts(vault)
	requireSuccess(vault.Close())
	fmt.Printf("expected: 0 and 0; actual: %d of %d existing secrets are ErrNotFound, and %d of %d puts that "+
		"SettleWrite confirmed do not exist\n", absenceCount, batchSize-1, lostCount, settledCount)
	if absenceCount+lostCount > 0 {
		os.Exit(1)
	}
}
