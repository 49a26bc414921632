package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/testbed/workload"
)

type outcome uint8

const (
	outcomeSucceeded outcome = iota
	outcomeRefused
	outcomeIndeterminate
	outcomeWrong
	// outcomeExisting is the conflict of a creation, which is never measured.
	outcomeExisting
)

type request struct {
	endpoint Endpoint
	index    int
	// valueSize is 0 for a read.
	valueSize int
	// isCreation makes a write conflict unless the path has erasedVersion, or 0 if it was never written.
	isCreation    bool
	erasedVersion uint64
}

func (r request) isWrite() bool { return r.valueSize > 0 }

func (r request) writeValue(ctx context.Context, path string, value []byte) (client.Metadata, error) {
	if r.isCreation {
		return r.endpoint.Store.CheckAndSet(ctx, path, value, r.erasedVersion)
	}
	return r.endpoint.Store.Put(ctx, path, value)
}

func (r *runner) getPath(index int) string { return r.options.Prefix + "/" + strconv.Itoa(index) }

func (r *runner) drawRequest(random *rand.Rand, keys *workload.Zipf) request {
	drawn := request{endpoint: r.endpoints[random.IntN(len(r.endpoints))], index: keys.DrawIndex(random)}
	if random.IntN(r.options.ReadWeight+r.options.WriteWeight) < r.options.WriteWeight {
		drawn.valueSize = r.options.Sizes.DrawSize(random)
	}
	return drawn
}

// executeRequest sends and verifies one request. The end of the load does not
// cancel it, so that slow requests are not dropped from the statistics.
func (r *runner) executeRequest(ctx context.Context, request request, scheduledAt time.Time) sample {
	ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), scheduledAt.Add(r.options.Timeout))
	defer cancel()
	path := r.getPath(request.index)
	result := sample{isWrite: request.isWrite(), startDelay: time.Since(scheduledAt), index: uint32(request.index)}
	var completedAt time.Time
	var err error
	if request.isWrite() {
		completedAt, result.outcome, err = r.executeWrite(ctx, request, path, &result)
	} else {
		completedAt, result.outcome, err = r.executeRead(ctx, request, path, &result)
	}
	result.latency = completedAt.Sub(scheduledAt)
	result.floor, result.groups = request.endpoint.Floor.getLatency(path, request.isWrite())
	if err != nil {
		result.isOverloaded, result.isUnsent = errors.Is(err, client.ErrOverloaded), errors.Is(err, errUnsent)
		if shed, isShed := errors.AsType[shedError](err); isShed {
			result.shedTime = shed.responseTime
		}
		result.failureTime, result.latency = result.latency, max(result.latency, r.options.Timeout)
		r.failures.addFailure(result.outcome, fmt.Sprintf("%s: %v", path, err))
	}
	return result
}

// executeRead sets the version and the value of answer.
func (r *runner) executeRead(ctx context.Context, request request, path string, answer *sample) (time.Time, outcome, error) {
	knownVersion := r.verifier.getKnownVersion(request.index)
	secret, err := request.endpoint.Store.Get(ctx, path)
	completedAt := time.Now()
	switch {
	case err == nil:
		answer.version = secret.Version
		answer.value, err = r.verifier.verifyRead(request.index, path, knownVersion, secret)
	case !errors.Is(err, client.ErrNotFound) && !errors.Is(err, errMalformedValue):
		return completedAt, outcomeRefused, err
	}
	// Every secret in use is preloaded and never deleted, so "not found" is wrong.
	if err != nil {
		return completedAt, outcomeWrong, err
	}
	return completedAt, outcomeSucceeded, nil
}

// executeWrite sets the version and the value of answer.
func (r *runner) executeWrite(ctx context.Context, request request, path string, answer *sample) (time.Time, outcome, error) {
	id := workload.ValueID{Run: r.runID, Sequence: r.writeCount.Add(1)}
	knownVersion := r.verifier.getKnownVersion(request.index)
	metadata, err := request.writeValue(ctx, path, workload.EncodeValue(path, id, request.valueSize))
	completedAt := time.Now()
	if request.isCreation && errors.Is(err, client.ErrConflict) {
		return completedAt, outcomeExisting, nil
	}
	answer.value, answer.version = id, metadata.Version
	var violation error
	result := outcomeIndeterminate
	switch {
	case err == nil:
		result, violation = outcomeSucceeded, r.verifier.verifyWrite(request.index, knownVersion, id, metadata.Version)
	case errors.Is(err, client.ErrUnavailable):
		result, violation = outcomeRefused, r.verifier.verifyRefusal(request.index, id)
	}
	if violation != nil {
		return completedAt, outcomeWrong, violation
	}
	return completedAt, result, err
}
