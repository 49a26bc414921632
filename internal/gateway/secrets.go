package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"sharevault/client"
)

// maxPatchAttemptCount bounds the read-modify-write rounds of a contended patch.
const maxPatchAttemptCount = 8

// readLatest returns the latest version of path. A deleted version is not an error.
func (h *Handler) readLatest(ctx context.Context, path string) (versionState, []byte, error) {
	secret, err := h.store.Get(ctx, path)
	if deleted, isDeleted := errors.AsType[*client.DeletedError](err); isDeleted && deleted.Version > 0 {
		return versionState{Metadata: deleted.Metadata, isDeleted: true, deletedAt: deleted.DeletedAt}, nil, nil
	}
	return versionState{Metadata: secret.Metadata}, secret.Value, err
}

func (e *exchange) serveGet() error {
	version, err := parseVersionParameter(e.request)
	if err != nil {
		return err
	}
	state, value, err := e.readLatest(e.request.Context(), e.path)
	defer clear(value)
	switch {
	case err != nil:
		return err
	case version > state.Version:
		return client.ErrNotFound
	case version != 0 && version < state.Version:
		return &responseError{http.StatusBadRequest, classUnsupported,
			fmt.Sprintf("version %d is not retained: sharevault keeps only the latest version, %d", version, state.Version)}
	}
	status, class := http.StatusOK, errorClass("")
	if state.isDeleted {
		status, class = http.StatusNotFound, classNotFound
	}
	e.record.Version = state.Version
	e.writeWrapped(status, class, strictBase64.EncodedLen(len(value)), func(body []byte) []byte {
		body = append(body, `{"data":`...)
		if state.isDeleted {
			body = append(body, "null"...)
		} else {
			body = appendData(body, value)
		}
		return append(state.appendMetadata(append(body, `,"metadata":`...)), '}')
	})
	return nil
}

func (e *exchange) serveMetadata() error {
	state, value, err := e.readLatest(e.request.Context(), e.path)
	clear(value)
	if err != nil {
		return err
	}
	createdTime := state.CreatedAt.UTC().Format(time.RFC3339Nano)
	e.writeWrappedObject(object{
		"current_version": state.Version, "oldest_version": state.Version, "max_versions": 1,
		"cas_required": false, "delete_version_after": "0s", "custom_metadata": nil,
		"created_time": createdTime, "updated_time": createdTime,
		"versions": object{strconv.FormatUint(state.Version, 10): object{
			"created_time": createdTime, "deletion_time": state.formatDeletionTime(), "destroyed": false,
		}},
	})
	return nil
}

// getWriteContext outlives a disconnect of the caller: a write abandoned between
// its two rounds would delay reads of its path until nodes resolve it.
func getWriteContext(request *http.Request) context.Context {
	return context.WithoutCancel(request.Context())
}

func (e *exchange) servePut() error {
	body, err := readWriteRequest(e.writer, e.request)
	if err != nil {
		return err
	}
	metadata, err := e.storeData(getWriteContext(e.request), e.path, body)
	if err != nil {
		return err
	}
	e.writeVersion(metadata)
	return nil
}

func (h *Handler) storeData(ctx context.Context, path string, body writeRequest) (client.Metadata, error) {
	value, err := ConvertObject(body.data)
	clear(body.data)
	if err != nil {
		return client.Metadata{}, newInvalidError("%v", err)
	}
	defer clear(value)
	if body.requiresSecret {
		return h.store.Replace(ctx, path, value, body.expectedVersion)
	}
	if body.hasExpectedVersion {
		return h.store.CheckAndSet(ctx, path, value, body.expectedVersion)
	}
	return h.store.Put(ctx, path, value)
}

func (e *exchange) servePatch() error {
	patch, err := readWriteRequest(e.writer, e.request)
	if err != nil {
		return err
	}
	defer clear(patch.data)
	if patch.data, err = compactObject(patch.data); err != nil {
		return newInvalidError("%v", err)
	}
	defer clear(patch.data)
	for range maxPatchAttemptCount {
		metadata, err := e.applyPatch(getWriteContext(e.request), e.path, patch)
		if errors.Is(err, client.ErrConflict) && !patch.hasExpectedVersion {
			continue
		}
		if err == nil {
			e.writeVersion(metadata)
		}
		return err
	}
	return fmt.Errorf("%w: patch conflicted with concurrent writes %d times", client.ErrUnavailable, maxPatchAttemptCount)
}

// applyPatch makes one read-modify-write attempt.
func (h *Handler) applyPatch(ctx context.Context, path string, patch writeRequest) (client.Metadata, error) {
	secret, err := h.store.Get(ctx, path)
	if err != nil {
		return client.Metadata{}, classifyError(err, false)
	}
	defer clear(secret.Value)
	if patch.hasExpectedVersion && patch.expectedVersion != secret.Version {
		return client.Metadata{}, &client.ConflictError{ExpectedVersion: patch.expectedVersion, CurrentVersion: secret.Version}
	}
	target := appendData(nil, secret.Value)
	defer clear(target)
	data, err := applyMergePatch(target, patch.data)
	if err != nil {
		return client.Metadata{}, newInvalidError("%v", err)
	}
	return h.storeData(ctx, path, writeRequest{data: data, requiresSecret: true, expectedVersion: secret.Version})
}

func (e *exchange) serveDelete() error {
	if err := e.store.Delete(getWriteContext(e.request), e.path); err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	e.writeResponse(http.StatusNoContent, "", nil)
	return nil
}
