// Package gateway serves secrets through the Vault KV version 2 HTTP API.
// It embeds a client, so it sees plaintext and belongs on the custodian's hosts.
package gateway

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"

	"sharevault/client"
)

// DefaultMaxInFlightCount is the default limit on concurrent secret operations.
const DefaultMaxInFlightCount = 2048

// Store is the part of [client.Client] that the gateway uses. Each method
// applies its own timeout, and retains no value after it returns.
type Store interface {
	Get(ctx context.Context, path string) (client.Secret, error)
	Put(ctx context.Context, path string, value []byte) (client.Metadata, error)
	CheckAndSet(ctx context.Context, path string, value []byte, expectedVersion uint64) (client.Metadata, error)
	Delete(ctx context.Context, path string) error
}

// Handler is the [http.Handler] of the API.
type Handler struct {
	store            Store
	tokens           TokenSet
	maxInFlightCount int64
	inFlightCount    atomic.Int64
}

// NewHandler returns a handler that accepts tokens, and refuses at once while
// maxInFlightCount secret operations are running.
func NewHandler(store Store, tokens TokenSet, maxInFlightCount int) *Handler {
	return &Handler{store: store, tokens: tokens, maxInFlightCount: int64(maxInFlightCount)}
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := h.routeRequest(writer, request); err != nil {
		writeError(writer, classifyError(err, request.Method != http.MethodGet))
	}
}

func (h *Handler) routeRequest(writer http.ResponseWriter, request *http.Request) error {
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		if status := getPublicStatus(request.URL.Path); status != nil {
			writeBody(writer, http.StatusOK, appendJSON(nil, status))
			return nil
		}
	}
	if !h.tokens.containsToken(getRequestToken(request)) {
		return errDenied
	}
	// Ignoring either header would return plaintext, or another tenant's path.
	for _, name := range [...]string{"X-Vault-Wrap-Ttl", "X-Vault-Namespace"} {
		if request.Header.Get(name) != "" {
			return &responseError{http.StatusBadRequest, classUnsupported, "unsupported header " + name}
		}
	}
	mountPath, isSecret := strings.CutPrefix(request.URL.Path, "/v1/secret/")
	if !isSecret {
		return serveSystem(writer, request)
	}
	endpoint, path, _ := strings.Cut(mountPath, "/")
	serve := findOperation(endpoint, request.Method)
	if serve == nil {
		return newUnsupportedError(request)
	}
	if isListRequest(request) {
		return &responseError{http.StatusMethodNotAllowed, classUnsupported, "unsupported operation: sharevault does not list paths"}
	}
	if err := client.ValidatePath(path); err != nil {
		return err
	}
	defer h.inFlightCount.Add(-1)
	if h.inFlightCount.Add(1) > h.maxInFlightCount {
		return errOverloaded
	}
	return serve(h, writer, request, path)
}

type operation func(h *Handler, writer http.ResponseWriter, request *http.Request, path string) error

func findOperation(endpoint, method string) operation {
	if endpoint == "metadata" && method == http.MethodGet {
		return (*Handler).serveMetadata
	}
	if endpoint != "data" {
		return nil
	}
	switch method {
	case http.MethodGet:
		return (*Handler).serveGet
	case http.MethodPost, http.MethodPut:
		return (*Handler).servePut
	case http.MethodPatch:
		return (*Handler).servePatch
	case http.MethodDelete:
		return (*Handler).serveDelete
	default:
		return nil
	}
}
