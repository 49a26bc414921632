package gateway

import (
	"context"
	"net/http"
	"time"
)

// healthPath is the route that a load balancer polls.
const healthPath = "/v1/sys/health"

// Drainer moves clients away from a gateway before it stops listening.
type Drainer struct {
	signal        context.Context
	readinessPath string
}

// NewDrainer returns a drainer that begins when signal ends, and a context that
// ends drainTime later. readinessPath is a second route that fails during the drain.
func NewDrainer(signal context.Context, drainTime time.Duration, readinessPath string) (Drainer, context.Context) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(signal))
	context.AfterFunc(signal, func() { time.AfterFunc(drainTime, cancel) })
	return Drainer{signal, readinessPath}, ctx
}

// IsDraining reports whether the drain has begun. It is false for the zero value.
func (d Drainer) IsDraining() bool { return d.signal != nil && d.signal.Err() != nil }

// WrapHandler returns handler, except that during the drain the health check fails
// and each connection ends after its response.
func (d Drainer) WrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if d.IsDraining() {
			writer.Header().Set("Connection", "close")
			if request.URL.Path == healthPath || request.URL.Path == d.readinessPath {
				http.Error(writer, `{"errors":["the gateway is draining"]}`, http.StatusServiceUnavailable)
				return
			}
		}
		handler.ServeHTTP(writer, request)
	})
}
