package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	hotPathCount    = 4
	warmPathCount   = 1000
	churnPathCount  = 12
	undoPathCount   = 12
	hiddenPathCount = 200
	staticPathCount = 1000
	burstPathCount  = 400
	// undoPercentage is the load of undoDirectory, relative to that of all other directories.
	undoPercentage = 15
)

func formatPath(directory string, index int) string { return fmt.Sprintf("%s/%d", directory, index) }

func listPaths(directory string, count int) []string {
	paths := make([]string, count)
	for index := range paths {
		paths[index] = formatPath(directory, index)
	}
	return paths
}

// A generator draws the operations of the load.
type generator struct {
	random     *rand.Rand
	zipf       *rand.Zipf
	freshCount int
}

func (g *generator) drawKind(kinds ...operationKind) operationKind {
	return kinds[g.random.IntN(len(kinds))]
}

func (g *generator) drawOperation() *operation {
	o := &operation{}
	switch percentile := g.random.IntN(100 + undoPercentage); {
	case percentile >= 100:
		o.Path = formatPath(undoDirectory, g.random.IntN(undoPathCount))
		o.Kind = g.drawKind(
			kindGet, kindGet, kindGet, kindPut, kindDelete, kindDelete, kindUndelete, kindUndelete, kindDestroy)
	case percentile < 25:
		o.Path = formatPath(hotDirectory, g.random.IntN(hotPathCount))
		o.Kind = g.drawKind(kindGet, kindGet, kindGet, kindPut, kindCheckAndSet)
	case percentile < 55:
		o.Path = formatPath(warmDirectory, int(g.zipf.Uint64()))
		o.Kind = g.drawKind(kindGet, kindGet, kindGet, kindPut, kindCheckAndSet)
	case percentile < 70: // Uniform, so that a rewrite meets stripes that await repair.
		o.Path = formatPath(warmDirectory, g.random.IntN(warmPathCount))
		o.Kind = g.drawKind(kindGet, kindPut)
	case percentile < 80:
		o.Path = formatPath(churnDirectory, g.random.IntN(churnPathCount))
		o.Kind = g.drawKind(kindGet, kindGet, kindPut, kindCheckAndSet, kindDelete, kindDelete)
	case percentile < 94:
		o.Path, o.Kind = formatPath(staticDirectory, g.random.IntN(staticPathCount)), kindGet
	case percentile < 98:
		o.Path, o.Kind = formatPath(freshDirectory, g.freshCount), kindPut
		g.freshCount++
	case percentile < 99:
		o.Path, o.Kind = freshDirectory, kindList
	default:
		o.Path, o.Kind = churnDirectory, kindList
	}
	o.UsesCLI = g.random.IntN(40) == 0
	if o.UsesCLI && o.isWrite() && g.random.IntN(2) == 0 {
		o.ShortTimeout = time.Duration(10+g.random.IntN(140)) * time.Millisecond
	}
	return o
}

// startLoad starts an open loop with Poisson arrivals. The returned function ends it, and waits for
// the operations in flight.
func (r *recorder) startLoad(rate float64, seed uint64) (stopLoad func()) {
	random := rand.New(rand.NewPCG(seed, 0))
	source := generator{random: random, zipf: rand.NewZipf(random, 1.01, 1, warmPathCount-1)}
	ctx, cancel := context.WithCancel(r.cluster.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for arrival := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(arrival)) {
			o := source.drawOperation()
			for !r.beginOperation(o) {
				o = source.drawOperation()
			}
			group.Go(func() { r.completeOperation(o) })
			arrival = arrival.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// executeForPaths executes a copy of template for each of paths.
func (r *recorder) executeForPaths(template operation, paths []string) {
	runConcurrently(len(paths), func(index int) { r.executeForPath(template, paths[index]) })
}

func (r *recorder) executeForPath(o operation, path string) {
	o.Path = path
	if r.cluster.ctx.Err() == nil && r.beginOperation(&o) {
		r.completeOperation(&o)
	}
}

// runConcurrently calls task for each index below count, 16 at a time.
func runConcurrently(count int, task func(index int)) {
	var group errgroup.Group
	group.SetLimit(16)
	for index := range count {
		group.Go(func() error {
			task(index)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}
