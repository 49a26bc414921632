package gateway

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

// object is a JSON object of a response outside the data path. Data responses
// are appended directly, without reflection.
type object map[string]any

// maxWrapperSize bounds the bytes of a data response other than the secret.
const maxWrapperSize = 512

var (
	contentTypeJSON = []string{"application/json"}
	cacheControl    = []string{"no-store"}
	bufferPool      = sync.Pool{New: func() any { return new([]byte) }}
)

func writeBody(writer http.ResponseWriter, status int, body []byte) {
	header := writer.Header()
	header["Content-Type"] = contentTypeJSON
	header["Cache-Control"] = cacheControl
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	writer.WriteHeader(status)
	// A write error means that the caller disconnected, so no one can receive it.
	_, _ = writer.Write(body)
}

// writeWrapped writes Vault's response wrapper around the output of appendContent.
// contentSize bounds the part of that output that holds a secret.
func (e *exchange) writeWrapped(status int, class errorClass, contentSize int, appendContent func([]byte) []byte) {
	buffer := bufferPool.Get().(*[]byte)
	// Growing later would leave a copy of the secret in the previous array.
	body := slices.Grow((*buffer)[:0], contentSize+maxWrapperSize)
	body = append(body, `{"request_id":"`...)
	body = append(body, e.record.Request...)
	body = append(body, `","lease_id":"","renewable":false,"lease_duration":0,"data":`...)
	body = appendContent(body)
	body = append(body, `,"wrap_info":null,"warnings":null,"auth":null}`+"\n"...)
	e.writeResponse(status, class, body)
	clear(body)
	*buffer = body
	bufferPool.Put(buffer)
}

// writeVersion answers a write that stored the version in metadata.
func (e *exchange) writeVersion(metadata client.Metadata) {
	e.record.Version = metadata.Version
	if !e.token.Rights.Allows(access.Read, e.path) {
		metadata.CustomMetadata = client.CustomMetadata{}
	}
	e.writeWrapped(http.StatusOK, "", 0, versionState{Metadata: metadata}.appendMetadata)
}

func (e *exchange) writeWrappedObject(content object) {
	e.writeWrapped(http.StatusOK, "", 0, func(body []byte) []byte { return appendJSON(body, content) })
}

func appendJSON(output []byte, content object) []byte {
	text, err := json.Marshal(content)
	if err != nil {
		panic("gateway: response has a value without a JSON encoding: " + err.Error())
	}
	return append(output, text...)
}

// appendRequestID appends a random identifier in UUID layout.
func appendRequestID(output []byte) []byte {
	var id [16]byte
	binary.LittleEndian.PutUint64(id[:], rand.Uint64())
	binary.LittleEndian.PutUint64(id[8:], rand.Uint64())
	for _, field := range [...][]byte{id[:4], id[4:6], id[6:8], id[8:10]} {
		output = append(hex.AppendEncode(output, field), '-')
	}
	return hex.AppendEncode(output, id[10:])
}

// versionState is one version of a path.
type versionState struct {
	client.Metadata
	// isDeleted is true if the version is unreadable, and isDestroyed if that is irreversible.
	isDeleted, isDestroyed bool
	deletedAt              time.Time
}

// setDeletion shows kind as Vault does, where the destruction of a readable version sets no deletion time.
func (s *versionState) setDeletion(deletedAt time.Time, kind client.DeletionKind) {
	s.isDeleted, s.isDestroyed = true, kind != client.DeletionSoft
	if kind != client.DeletionDestroyed {
		s.deletedAt = deletedAt
	}
}

func (s versionState) formatDeletionTime() string {
	if s.deletedAt.IsZero() {
		return ""
	}
	return formatTime(s.deletedAt)
}

func formatCustomMetadata(metadata client.CustomMetadata) string {
	if metadata == (client.CustomMetadata{}) {
		return "null"
	}
	text, _ := json.Marshal(metadata.GetEntries()) // Strings always have an encoding.
	return string(text)
}

func (s versionState) appendMetadata(output []byte) []byte {
	return s.appendWithLabels(output, formatCustomMetadata(s.CustomMetadata))
}

// appendWithLabels is appendMetadata for custom metadata that is already formatted.
func (s versionState) appendWithLabels(output []byte, labels string) []byte {
	output = append(output, `{"created_time":"`...)
	output = s.CreatedAt.UTC().AppendFormat(output, time.RFC3339Nano)
	output = append(append(output, `","custom_metadata":`...), labels...)
	output = append(output, `,"deletion_time":"`...)
	output = append(output, s.formatDeletionTime()...)
	output = append(output, `","destroyed":`...)
	output = strconv.AppendBool(output, s.isDestroyed)
	output = append(output, `,"version":`...)
	output = strconv.AppendUint(output, s.Version, 10)
	return append(output, '}')
}
