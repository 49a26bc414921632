package gateway

import (
	"context"
	"errors"
	"net/http"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

// newVersionState converts the result of a read. A deleted version is not an error, unless it is purged.
func newVersionState(secret client.Secret, err error) (versionState, error) {
	if deleted, isDeleted := errors.AsType[*client.DeletedError](err); isDeleted && deleted.Kind != client.DeletionPurged {
		state := versionState{Metadata: deleted.Metadata}
		state.setDeletion(deleted.DeletedAt, deleted.Kind)
		return state, nil
	}
	return versionState{Metadata: secret.Metadata}, err
}

// readVersion returns the latest version instead of version if the token lacks the history right.
func (e *exchange) readVersion(version uint64) (client.Secret, error) {
	if version != 0 && e.token.Rights.Allows(access.History, e.path) {
		return e.store.GetVersion(e.request.Context(), e.path, version)
	}
	return e.store.Get(e.request.Context(), e.path)
}

func (e *exchange) serveGet() error {
	version, err := e.query.parseVersion()
	if err != nil {
		return err
	}
	secret, err := e.readVersion(version)
	value := secret.Value
	defer clear(value)
	state, err := newVersionState(secret, err)
	switch {
	case err != nil:
		return err
	case version > state.Version:
		return client.ErrNotFound
	case version != 0 && version < state.Version:
		return e.authorizeRequest(access.History)
	}
	status, class := http.StatusOK, errorClass("")
	if state.isDeleted {
		status, class = http.StatusNotFound, classNotFound
	}
	e.record.Version = state.Version
	labels := formatCustomMetadata(state.CustomMetadata)
	e.writeWrapped(status, class, strictBase64.EncodedLen(len(value))+len(labels), func(body []byte) []byte {
		body = append(body, `{"data":`...)
		if state.isDeleted {
			body = append(body, "null"...)
		} else {
			body = appendData(body, value)
		}
		return append(state.appendWithLabels(append(body, `,"metadata":`...), labels), '}')
	})
	return nil
}

func (e *exchange) servePut() error {
	body, err := e.readWriteRequest()
	if err != nil {
		return err
	}
	value, err := convertData(body.data)
	if err != nil {
		return err
	}
	defer clear(value)
	metadata, err := e.storeValue(e.request.Context(), value, body)
	if err != nil {
		return err
	}
	e.writeVersion(metadata)
	return nil
}

// convertData is [ConvertObject] with an HTTP error. It zeroes data.
func convertData(data []byte) ([]byte, error) {
	defer clear(data)
	value, err := ConvertObject(data)
	if err != nil {
		return nil, newInvalidError("%v", err)
	}
	return value, nil
}

func (e *exchange) storeValue(ctx context.Context, value []byte, body writeRequest) (client.Metadata, error) {
	if !body.hasExpectedVersion {
		return e.store.Put(ctx, e.path, value)
	}
	for version := body.expectedVersion; ; {
		metadata, err := e.store.PutIf(ctx, e.path, value, client.Condition{Version: version, State: client.StatePurgedAsUnwritten})
		conflict, isConflict := errors.AsType[*client.ConflictError](err)
		if !isConflict || !body.allowsCreation {
			return metadata, err
		}
		// Versions only rise, so a path leaves the two accepted ones after at most 3 changes.
		if version = conflict.CurrentVersion; version != 0 && version != body.expectedVersion {
			return metadata, err
		}
	}
}
