package accesslog

import (
	"encoding/json"
	"strconv"
	"time"
)

// usualLineSize bounds the lines that are encoded without an allocation.
const usualLineSize = 512

// Record is one line of the log.
type Record struct {
	Time time.Time `json:"time"`
	// Request is equal in the two records of a read, write or delete.
	Request       string `json:"request"`
	RemoteAddress string `json:"remote_address,omitempty"`
	// Command, User and Certificate identify the source of a record of a [Client].
	Command     string `json:"command,omitempty"`
	User        string `json:"user,omitempty"`
	Certificate string `json:"certificate,omitempty"`
	// Gateway is the name in the gateway's certificate. Only the record of a start has it.
	Gateway string `json:"gateway,omitempty"`
	// Accessor and TokenName are empty if the token is unknown.
	Accessor  string `json:"accessor,omitempty"`
	TokenName string `json:"token_name,omitempty"`
	// Subject is the identity that a login has proved.
	Subject   string `json:"subject,omitempty"`
	Operation string `json:"operation"`
	Path      string `json:"path,omitempty"`
	Outcome   string `json:"outcome"`
	Status    int    `json:"status,omitempty"`
	Version   uint64 `json:"version,omitempty"`
	// OmittedCount is the number of earlier requests, without a known token or refused by overload, that a
	// rate limit kept out of the log.
	OmittedCount int64 `json:"omitted_count,omitempty"`
}

// appendLine appends the output of [json.Marshal] and a line feed. It avoids reflection, because
// each request has a record.
func (r *Record) appendLine(line []byte) []byte {
	line = append(r.Time.AppendFormat(append(line, `{"time":"`...), time.RFC3339Nano), '"')
	line = appendString(line, `,"request":`, r.Request)
	line = appendOptionalString(line, `,"remote_address":`, r.RemoteAddress)
	line = appendOptionalString(line, `,"command":`, r.Command)
	line = appendOptionalString(line, `,"user":`, r.User)
	line = appendOptionalString(line, `,"certificate":`, r.Certificate)
	line = appendOptionalString(line, `,"gateway":`, r.Gateway)
	line = appendOptionalString(line, `,"accessor":`, r.Accessor)
	line = appendOptionalString(line, `,"token_name":`, r.TokenName)
	line = appendOptionalString(line, `,"subject":`, r.Subject)
	line = appendString(line, `,"operation":`, r.Operation)
	line = appendOptionalString(line, `,"path":`, r.Path)
	line = appendString(line, `,"outcome":`, r.Outcome)
	if r.Status != 0 {
		line = strconv.AppendInt(append(line, `,"status":`...), int64(r.Status), 10)
	}
	if r.Version != 0 {
		line = strconv.AppendUint(append(line, `,"version":`...), r.Version, 10)
	}
	if r.OmittedCount != 0 {
		line = strconv.AppendInt(append(line, `,"omitted_count":`...), r.OmittedCount, 10)
	}
	return append(line, "}\n"...)
}

func appendOptionalString(line []byte, prefix, value string) []byte {
	if value == "" {
		return line
	}
	return appendString(line, prefix, value)
}

func appendString(line []byte, prefix, value string) []byte {
	line = append(line, prefix...)
	for index := range len(value) {
		if c := value[index]; c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(value) // Every string has an encoding.
			return append(line, quoted...)
		}
	}
	return append(append(append(line, '"'), value...), '"')
}
