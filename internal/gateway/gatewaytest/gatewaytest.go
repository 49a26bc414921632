// Package gatewaytest provides in-memory substitutes for a gateway's token
// verifier and access log. Only tests import it.
package gatewaytest

import (
	"context"
	"sync"

	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

// Tokens maps the text of each accepted token to its record.
type Tokens map[string]token.Record

// VerifyToken returns the record of text.
func (t Tokens) VerifyToken(_ context.Context, text string) (token.Record, error) {
	record, isKnown := t[text]
	if !isKnown {
		return record, token.ErrUnknown
	}
	return record, nil
}

// Log collects records. Access its fields only while no request runs.
type Log struct {
	Records []accesslog.Record
	// Err, if set, fails every append.
	Err   error
	mutex sync.Mutex
}

// StartAppend adds a copy of record to Records.
func (l *Log) StartAppend(record *accesslog.Record) accesslog.Receipt {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.Err == nil {
		l.Records = append(l.Records, *record)
	}
	return accesslog.Result{Err: l.Err}
}

// DeferAppend is [Log.StartAppend].
func (l *Log) DeferAppend(record *accesslog.Record) { l.StartAppend(record) }
