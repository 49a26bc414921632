// Package bench measures the latency and throughput of a secret store, and
// verifies every answer.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/workload"
)

// Store is the part of [client.Client] that the benchmark uses.
type Store interface {
	Get(ctx context.Context, path string) (client.Secret, error)
	Put(ctx context.Context, path string, value []byte) (client.Metadata, error)
	CheckAndSet(ctx context.Context, path string, value []byte, expectedVersion uint64) (client.Metadata, error)
}

// Endpoint is a client in one site.
type Endpoint struct {
	Store Store
	// Floor is nil when the delays from the endpoint's site are unknown.
	Floor *Floor
}

// DefaultSecretCount is the size of a new data set when Options.SecretCount is 0.
const DefaultSecretCount = 1000

// Options describes one benchmark run.
type Options struct {
	// Prefix is the parent path of the data set.
	Prefix string `json:"prefix"`
	// SecretCount is the number of secrets in use; 0 means all that are preloaded.
	SecretCount int `json:"secrets"`
	// Rate is the open-loop arrival rate per second; 0 selects a closed loop.
	Rate float64 `json:"rate"`
	// Concurrency is the worker count of a closed loop, a preload and a read of all.
	Concurrency  int                `json:"concurrency"`
	ReadWeight   int                `json:"read_weight"`
	WriteWeight  int                `json:"write_weight"`
	ZipfExponent float64            `json:"zipf_exponent"`
	Sizes        workload.SizeRange `json:"sizes"`
	Seed         uint64             `json:"seed"`
	// RetryCount is the number of times that an open loop repeats a failed request. Each attempt is a sample.
	RetryCount int `json:"retries,omitempty"`
	// ReadAll reads each secret once, instead of the preload and the timed load.
	ReadAll bool `json:"read_all"`
	// Shard, if set, makes this run one of several on the same secrets.
	Shard Shard `json:"shard,omitzero"`
	// StartAt, if set, is the start of the measurement, which the warmup precedes.
	StartAt time.Time `json:"start_at,omitzero"`

	// RangeOrderMap, if set, makes a preload and a read of all visit the secrets in
	// the order of its key ranges, and divides the ranges among the shards.
	RangeOrderMap *placement.Map `json:"-"`
	// Warmup is load before Duration that is verified but not measured.
	Warmup time.Duration `json:"-"`
	// Duration is the length of the measured load; 0 only preloads.
	Duration time.Duration `json:"-"`
	// Timeout bounds each request, from its scheduled start.
	Timeout time.Duration `json:"-"`
	// VersionsFile, if set, carries the highest known version of each secret from
	// one run to the next, so that a later run detects a lost write.
	VersionsFile string `json:"-"`
	// SampleFile, if set, is a new file that receives every request, for [Merge].
	SampleFile string `json:"-"`
	// Fault, if set, is injected during the load.
	Fault *Fault `json:"-"`
	// Slowdown, if set, is injected during the load.
	Slowdown *Slowdown `json:"-"`
	// ProgressOutput, if set, receives progress bars.
	ProgressOutput io.Writer `json:"-"`
	// LogOutput, if set, receives a line at each checkpoint of a preload or a read of all.
	LogOutput io.Writer `json:"-"`
}

// Validate returns an error that names the first invalid option.
func (o *Options) Validate() error {
	switch {
	case o.SecretCount < 0:
		return fmt.Errorf("secret count is %d, expected 0 or more", o.SecretCount)
	case !isFiniteNonNegative(o.Rate):
		return fmt.Errorf("rate is %g, expected 0 or more", o.Rate)
	case o.RetryCount < 0 || o.RetryCount > 0 && o.Rate == 0:
		return fmt.Errorf("retry count is %d at rate %g, expected 0, or more with a positive rate", o.RetryCount, o.Rate)
	case o.Concurrency < 1:
		return fmt.Errorf("concurrency is %d, expected 1 or more", o.Concurrency)
	case o.ReadWeight < 0 || o.WriteWeight < 0 || o.ReadWeight+o.WriteWeight <= 0:
		return fmt.Errorf("mix is %d reads to %d writes, expected non-negative weights with a positive sum", o.ReadWeight, o.WriteWeight)
	case !isFiniteNonNegative(o.ZipfExponent):
		return fmt.Errorf("zipf exponent is %g, expected 0 or more", o.ZipfExponent)
	case o.Warmup < 0 || o.Duration < 0 || o.Timeout <= 0:
		return fmt.Errorf("warmup is %v, duration %v and timeout %v; expected none negative and a positive timeout", o.Warmup, o.Duration, o.Timeout)
	case o.Shard.Count > 0 && o.SecretCount == 0:
		return errors.New("a shard needs the secret count of the whole data set")
	case o.Slowdown != nil && (o.Slowdown.After < 0 || o.Slowdown.After >= o.Duration):
		return fmt.Errorf("slowdown is scheduled at %v, expected a time within the duration %v", o.Slowdown.After, o.Duration)
	case (o.Fault != nil || o.Slowdown != nil) && o.ReadAll:
		return errors.New("a fault needs a timed load, not a read of all secrets")
	case o.Fault != nil && (o.Fault.After < 0 || o.Fault.After >= o.Duration):
		return fmt.Errorf("fault is scheduled at %v, expected a time within the duration %v", o.Fault.After, o.Duration)
	}
	if err := client.ValidatePath(o.getManifestPath()); err != nil {
		return fmt.Errorf("prefix: %w", err)
	}
	return o.Sizes.Validate()
}

func isFiniteNonNegative(number float64) bool { return number >= 0 && !math.IsInf(number, 1) }

// getManifestPath returns the path of the secret that holds the preloaded count: all
// secrets of the shard with a lower index exist.
func (o *Options) getManifestPath() string {
	if o.Shard.Count > 0 && o.RangeOrderMap != nil {
		return fmt.Sprintf("%s/preloaded-count-v1-ranges-%d-of-%d", o.Prefix, o.Shard.Index, o.Shard.Count)
	}
	if o.Shard.Count > 0 {
		return fmt.Sprintf("%s/preloaded-count-v1-%d-of-%d", o.Prefix, o.Shard.Index, o.Shard.Count)
	}
	return o.Prefix + "/preloaded-count-v1"
}
