package integration

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/rollback"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/gateway"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// pathContent is the value or the custom metadata of a path. Both parts are decimal numbers.
type pathContent struct {
	Value uint64 `json:"base,string"`
	Patch uint64 `json:"patch,string"`
}

// pathRecorder records the operations on one path.
type pathRecorder struct {
	t          *testing.T
	path       string
	clock      atomic.Int64
	mutex      sync.Mutex
	operations []history.PathOperation
}

// pathWorker is one client of a path. It is also the store of its rollbacks, whose steps it records.
type pathWorker struct {
	*client.Client
	*pathRecorder
	handler       http.Handler
	sourceVersion uint64
}

// recordOperation orders by a counter, because virtual time can stand still between operations.
func (r *pathRecorder) recordOperation(operation history.PathOperation, run func(*history.PathOperation) error) error {
	operation.CalledAt = time.Duration(r.clock.Add(1))
	err := run(&operation)
	operation.ReturnedAt = time.Duration(r.clock.Add(1))
	deleted, isDeleted := errors.AsType[*client.DeletedError](err)
	switch {
	case isDeleted && deleted.Kind != client.DeletionPurged:
		operation.Outcome, operation.Version = history.Deleted, deleted.Version
	case errors.Is(err, client.ErrNotFound):
		operation.Outcome = history.Absent
	case errors.Is(err, client.ErrConflict):
		operation.Outcome = history.Conflict
	default:
		operation.Outcome, _ = classifyResult(0, err)
		assert.NotEmpty(r.t, operation.Outcome, "%s of %s: %v", operation.Kind, r.path, err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
	return err
}

func newPathOperation(kind history.Kind, targetVersion, value uint64) history.PathOperation {
	return history.PathOperation{Operation: history.Operation{Kind: kind, TargetVersion: targetVersion, Value: value}}
}

// encodePathContent ends with the whitespace by which the HTTP API recognizes an object.
func encodePathContent(value uint64) []byte { return fmt.Appendf(nil, `{"base":"%d"}`+" \t\n", value) }

func (w *pathWorker) decodeContent(operation *history.PathOperation, encoding []byte) {
	var content pathContent
	assert.NoError(w.t, json.Unmarshal(encoding, &content))
	operation.Value, operation.PatchValue = content.Value, content.Patch
}

// sendRequest returns the error of the library that corresponds to the response.
func (w *pathWorker) sendRequest(method, endpoint, body string) error {
	request := httptest.NewRequest(method, "/v1/secret/"+endpoint+"/"+w.path, strings.NewReader(body))
	request.Header.Set("X-Vault-Token", "token")
	response := httptest.NewRecorder()
	w.handler.ServeHTTP(response, request)
	if response.Code < http.StatusMultipleChoices {
		return nil
	}
	return cmp.Or(map[int]error{
		http.StatusBadRequest: client.ErrConflict, http.StatusNotFound: client.ErrNotFound,
		http.StatusServiceUnavailable: client.ErrUnavailable, http.StatusNotImplemented: client.ErrIndeterminate,
	}[response.Code], errors.New(response.Body.String()))
}

// runOperation records an operation that takes one call. A patch sets the PatchValue of operation to its Value.
func (w *pathWorker) runOperation(operation history.PathOperation) error {
	ctx, value := w.t.Context(), operation.Value
	return w.recordOperation(operation, func(o *history.PathOperation) error {
		switch o.Kind {
		case history.Get:
			secret, err := w.GetVersion(ctx, w.path, o.TargetVersion)
			if o.Version, o.RevisionNumber = secret.Version, &secret.Revision.Number; err == nil {
				w.decodeContent(o, secret.Value)
			}
			return err
		case history.GetSettings:
			current, err := w.GetHistory(ctx, w.path)
			labels, _ := json.Marshal(current.Settings.CustomMetadata.GetEntries()) // A map of strings has an encoding.
			w.decodeContent(o, labels)
			o.RequiresCAS, o.RevisionNumber = current.Settings.RequiresCAS, &current.Revision.Number
			if errors.Is(err, client.ErrNotFound) {
				return client.ErrNotFound
			}
			return err
		case history.Put:
			metadata, err := w.Put(ctx, w.path, encodePathContent(value))
			o.Version = metadata.Version
			return err
		case history.CheckAndSet:
			o.ExpectedVersion, o.TargetVersion = 2*o.TargetVersion, 0
			return w.sendRequest(http.MethodPost, "data",
				fmt.Sprintf(`{"options":{"cas":%d},"data":%s}`, o.ExpectedVersion, encodePathContent(value)))
		case history.Patch:
			o.PatchValue = value
			return w.sendRequest(http.MethodPatch, "data", fmt.Sprintf(`{"data":{"patch":"%d"}}`, value))
		case history.PatchSettings:
			o.PatchValue = value
			return w.sendRequest(http.MethodPatch, "metadata", fmt.Sprintf(`{"custom_metadata":{"patch":"%d"}}`, value))
		case history.Configure:
			labels, err := client.NewCustomMetadata(map[string]string{"base": strconv.FormatUint(value, 10)})
			o.RequiresCAS = o.TargetVersion != 0
			change := client.SettingsChange{CustomMetadata: &labels, RequiresCAS: &o.RequiresCAS}
			return cmp.Or(err, w.UpdateSettings(ctx, w.path, change))
		default:
			return w.applyAction(ctx, o)
		}
	})
}

func (w *pathWorker) applyAction(ctx context.Context, operation *history.PathOperation) (err error) {
	action := map[history.Kind]client.Action{
		history.Delete: client.ActionDelete, history.Undelete: client.ActionUndelete,
		history.Destroy: client.ActionDestroy, history.Purge: client.ActionPurge,
	}[operation.Kind]
	if operation.TargetVersion == 0 || action == client.ActionPurge {
		_, err = w.ApplyAction(ctx, w.path, action, 0)
	} else {
		_, err = w.ApplyToVersions(ctx, w.path, action, []uint64{operation.TargetVersion})
	}
	return err
}

// restoreFirstVersion takes the steps of a restore from a backup of version 1.
func (w *pathWorker) restoreFirstVersion() {
	current, err := w.GetHistory(w.t.Context(), w.path)
	if err != nil || current.DestroyedVersion > 0 {
		return
	}
	operation := newPathOperation(history.Restore, 1, 1)
	operation.RevisionNumber = &current.Revision.Number
	_ = w.recordOperation(operation, func(o *history.PathOperation) error {
		metadata, err := w.PutIf(w.t.Context(), w.path, encodePathContent(1), client.RequireRevision(current.Revision))
		o.Version = metadata.Version
		return err
	})
}

// ScanPaths is empty, because the prefix of the rollback is the path.
func (*pathWorker) ScanPaths(context.Context, client.ScanOptions) (client.ScanPage, error) {
	return client.ScanPage{}, nil
}

func (w *pathWorker) GetRestorableVersion(ctx context.Context, path string, version uint64) (client.Secret, error) {
	w.sourceVersion = version
	return w.Client.GetRestorableVersion(ctx, path, version)
}

func (w *pathWorker) PutForRollback(
	ctx context.Context, path string, value []byte, change client.RollbackChange,
) (metadata client.Metadata, err error) {
	operation := newPathOperation(history.CopyVersion, w.sourceVersion, 0)
	operation.RevisionNumber = &change.Revision.Number
	w.decodeContent(&operation, value)
	err = w.recordOperation(operation, func(o *history.PathOperation) error {
		metadata, err = w.Client.PutForRollback(ctx, path, value, change)
		o.Version = metadata.Version
		return err
	})
	return metadata, err
}

func (w *pathWorker) ApplyForRollback(
	ctx context.Context, path string, action client.Action, change client.RollbackChange,
) (metadata client.Metadata, err error) {
	operation := newPathOperation(history.Undelete, 0, 0)
	if operation.RevisionNumber = &change.Revision.Number; action == client.ActionDelete {
		operation.Kind = history.Delete
	}
	err = w.recordOperation(operation, func(*history.PathOperation) error {
		metadata, err = w.Client.ApplyForRollback(ctx, path, action, change)
		return err
	})
	return metadata, err
}

// runRandomOperation puts at most one version. The history judges the errors.
func (w *pathWorker) runRandomOperation(random *rand.Rand, targetTime time.Time) {
	const rewrite history.Kind = "rewrite"
	kinds := []history.Kind{
		history.Get, history.GetSettings, history.Put, history.CheckAndSet, history.Delete, history.Undelete,
		history.Destroy, history.Purge, history.Configure, history.Configure, history.Patch, history.Patch,
		history.PatchSettings, history.PatchSettings, history.CopyVersion, history.CopyVersion, history.Restore, rewrite,
	}
	switch kind := kinds[random.IntN(len(kinds))]; kind {
	case history.CopyVersion:
		options := rollback.Options{Prefix: w.path, TargetTime: targetTime, DeletesCreated: true}
		_, _ = rollback.Run(w.t.Context(), w, options, bulk.Options{})
	case history.Restore:
		w.restoreFirstVersion()
	case rewrite: // No other operation may observe it.
		_, _ = w.RewriteValue(w.t.Context(), w.path, 0, func(client.KeyUsage) (bool, error) { return true, nil })
	default:
		_ = w.runOperation(newPathOperation(kind, random.Uint64N(2), 3+random.Uint64N(1<<32)))
	}
}

func TestEveryKindOfChangeIsLinearizable(t *testing.T) {
	// With the 2 initial puts, a path gets at most history.MaxPathVersionCount versions.
	const pathCount, workerCount, operationCount = 120, 4, 2
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		c.setMaxVersions(history.MaxPathVersionCount)
		tokens := gatewaytest.Tokens{"token": {Name: "test", Rights: access.GetFullRights()}}
		var paths [pathCount][workerCount]pathWorker
		for site := range workerCount {
			vault := c.openSiteClient(site)
			handler := gateway.NewHandler(gateway.NewSettlingStore(t.Context(), vault), tokens, &gatewaytest.Log{}, pathCount)
			for index := range paths {
				recorder := cmp.Or(paths[index][0].pathRecorder, &pathRecorder{t: t, path: fmt.Sprint("path/", index)})
				paths[index][site] = pathWorker{Client: vault, pathRecorder: recorder, handler: handler}
			}
		}
		// A third of the paths is overwritten after the target time, a third is deleted, and a third is created.
		for index := range paths {
			if index%3 != 2 {
				require.NoError(t, paths[index][0].runOperation(newPathOperation(history.Put, 0, 1)))
			}
		}
		options, _ := newRollbackOptions()
		random := rand.New(seedtest.GetStream(t))
		for index := range paths {
			workers := &paths[index]
			kind := []history.Kind{history.Put, history.Delete, history.Put}[index%3]
			waitUntil(t, "the path is damaged", func() error {
				if err := workers[0].runOperation(newPathOperation(kind, 0, 2)); errors.Is(err, client.ErrUnavailable) {
					return err
				}
				return nil
			})
			var tasks sync.WaitGroup
			for site := range workers {
				random := rand.New(rand.NewPCG(random.Uint64(), 0))
				tasks.Go(func() {
					for range operationCount {
						workers[site].runRandomOperation(random, options.TargetTime)
					}
				})
			}
			if index == pathCount/2 {
				c.killNodes(listSiteNodes(workerCount)...)
			}
			tasks.Wait()
		}
		successCounts := map[history.Kind]int{}
		for index := range paths {
			worker := &paths[index][0]
			_ = worker.runOperation(newPathOperation(history.GetSettings, 0, 0))
			for version := range uint64(5) {
				_ = worker.runOperation(newPathOperation(history.Get, version, 0))
			}
			require.Equal(t, history.Linearizable, history.CheckPathHistory(worker.operations, waitTimeout),
				"%s: %v", worker.path, worker.operations)
			for _, operation := range worker.operations {
				if operation.Outcome == history.Succeeded {
					successCounts[operation.Kind]++
				}
			}
		}
		require.Len(t, successCounts, 13, "each kind must succeed: %v", successCounts)
		require.Greater(t, successCounts[history.Get], pathCount)
	})
}
