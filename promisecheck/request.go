package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// The kinds that only a [request] has.
const (
	kindPatch         operationKind = "patch"
	kindPurge         operationKind = "purge"
	kindGetMetadata   operationKind = "get-metadata"
	kindPutMetadata   operationKind = "put-metadata"
	kindPatchMetadata operationKind = "patch-metadata"
)

// A request is an operation on a path whose retained versions and settings are checked too.
type request struct {
	operation
	HasCondition bool  // A put or patch sends ExpectedVersion as `cas`.
	Versions     []int // Those that a delete, undelete or destroy lists. Only the CLI can omit them in the last two.
	// Content is the secret that was sent or returned. A patch sends only its nonzero members.
	Content document
	Change  settingsChange
	// Settings and Statuses are the result of kindGetMetadata. Statuses omits erased versions.
	Settings pathSettings
	Statuses map[int]versionStatus
}

// A document is a KV object whose members hold the IDs of the requests that wrote them. Their names are
// in descending order, which a patch must keep.
type document struct {
	PutID         int `json:"z,omitempty"`
	FirstPatchID  int `json:"y,omitempty"`
	SecondPatchID int `json:"x,omitempty"`
}

// labelSet is custom metadata.
type labelSet struct {
	First  string `json:"first,omitempty"`
	Second string `json:"second,omitempty"`
}

type pathSettings struct {
	MaxVersions int      `json:"max_versions"`
	RequiresCAS bool     `json:"cas_required"`
	Labels      labelSet `json:"custom_metadata"`
}

// A settingsChange keeps each setting that is nil.
type settingsChange struct {
	MaxVersions *int      `json:"max_versions,omitempty"`
	RequiresCAS *bool     `json:"cas_required,omitempty"`
	Labels      *labelSet `json:"custom_metadata,omitempty"`
}

type versionStatus string

const (
	versionErased   versionStatus = "" // Also evicted, or not yet written.
	versionReadable versionStatus = "readable"
	versionDeleted  versionStatus = "deleted"
)

// executeRequest sends q and stores its result in q.
func (g *gatewayClient) executeRequest(q *request) {
	method, resource, body := http.MethodGet, "data/", any(nil)
	query := ""
	switch q.Kind {
	case kindGet:
		query = "?version=" + strconv.Itoa(q.RequestedVersion)
	case kindPut, kindPatch:
		fields := map[string]any{"data": q.Content}
		if q.HasCondition {
			fields["options"] = map[string]int{"cas": q.ExpectedVersion}
		}
		if method, body = http.MethodPost, fields; q.Kind == kindPatch {
			method = http.MethodPatch
		}
	case kindDelete, kindUndelete, kindDestroy:
		if method = http.MethodDelete; q.Versions != nil {
			method, resource, body = http.MethodPost, string(q.Kind)+"/", map[string][]int{"versions": q.Versions}
		}
	case kindPurge:
		method, resource = http.MethodDelete, "metadata/"
	case kindGetMetadata:
		resource = "metadata/"
	case kindPutMetadata:
		method, resource, body = http.MethodPost, "metadata/", q.Change
	case kindPatchMetadata:
		method, resource, body = http.MethodPatch, "metadata/", q.Change
	}
	response, isReceived := g.sendOperation(&q.operation, method, resource+q.Path+query, body)
	if !isReceived {
		return
	}
	if err := decodeRequestResponse(q, response); err != nil {
		q.Outcome, q.Message = outcomeUndocumented, err.Error()
	}
}

func decodeRequestResponse(q *request, response gatewayResponse) error {
	type versionFields struct {
		Version      int
		DeletionTime string `json:"deletion_time"`
		IsDestroyed  bool   `json:"destroyed"`
	}
	var body struct {
		Errors []string
		Data   struct {
			pathSettings
			Version        int
			CurrentVersion int `json:"current_version"`
			Versions       map[int]versionFields
			Data           json.RawMessage
			Metadata       versionFields
		}
	}
	if response.statusCode != http.StatusNoContent {
		if err := json.Unmarshal(response.body, &body); err != nil {
			return fmt.Errorf("status %s: %w", response.formatStatus(), err)
		}
	}
	q.Outcome, q.Message = outcomeByStatus[response.formatStatus()], strings.Join(body.Errors, "; ")
	switch {
	case q.Outcome == "":
		return fmt.Errorf("status %s: %s", response.formatStatus(), q.Message)
	case q.Outcome != outcomeSuccess:
	case q.Kind == kindPut || q.Kind == kindPatch:
		q.Version = body.Data.Version
	case q.Kind == kindGet:
		q.Version, q.Content = body.Data.Metadata.Version, decodeDocument(body.Data.Data)
	case q.Kind == kindGetMetadata:
		q.Version, q.Settings, q.Statuses = body.Data.CurrentVersion, body.Data.pathSettings, map[int]versionStatus{}
		for version, fields := range body.Data.Versions {
			switch {
			case fields.IsDestroyed:
			case fields.DeletionTime != "":
				q.Statuses[version] = versionDeleted
			default:
				q.Statuses[version] = versionReadable
			}
		}
	}
	return nil
}

// decodeDocument returns a document with corruptValueID unless text is exactly the encoding of a document.
func decodeDocument(text []byte) (content document) {
	err := json.Unmarshal(text, &content)
	if encoded, _ := json.Marshal(content); err != nil || !bytes.Equal(encoded, text) { // Integers always encode.
		return document{PutID: corruptValueID}
	}
	return content
}

// executeRequest runs q, which is a deletion of any kind, as a command of a client in q.Site.
func (c *cluster) executeRequest(q *request) {
	arguments := []string{string(q.Kind), q.Path}
	if q.Kind == kindPurge {
		arguments = []string{"destroy", q.Path, "--metadata"}
	}
	for _, version := range q.Versions {
		arguments = append(arguments, "--versions", strconv.Itoa(version))
	}
	c.runOperation(&q.operation, nil, arguments)
}
