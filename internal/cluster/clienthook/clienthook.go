// Package clienthook carries the internal operations of the public client to package embedded, so that
// the public API names no internal type. Package client sets the variables when it is initialized.
package clienthook

import (
	"context"
	"io"

	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/cluster/listing"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// Internals holds the operations of a client that only the commands of this module use.
type Internals interface {
	// GetCoordinator lets background tasks share the client's connections and message log.
	GetCoordinator() *coordinator.Coordinator
	// GetLimiter lets a server admit a request before it prepares the operation.
	GetLimiter() *admission.Limiter
	// OpenSignedSet returns an empty replica of the tokens that shares the client's connections.
	OpenSignedSet() *signedset.Replica
	// RunLister calls list, and again whenever the cluster map changes. It needs the right to read all paths.
	RunLister(ctx context.Context, list func(context.Context, *listing.Lister) error) error
	// EraseTokenTable destroys the token table of an earlier release.
	EraseTokenTable(ctx context.Context) error
	// PlanWriterKeyEntry returns the entry against which all writers are to check their rings. For an
	// operator it declares the active key, unless the ring is outdated. For a client it copies what the
	// token table of an earlier release shows.
	PlanWriterKeyEntry(ctx context.Context) (signedset.Content, error)
	// ConfirmWriterKey returns the declared writer key, or nil, once every later check of a writer finds it
	// or a later one. It needs the rights to read and write all paths.
	ConfirmWriterKey(ctx context.Context) (*writerkey.Reference, error)
}

// In both functions, the [io.Closer] is a *client.Client.
var (
	OpenConfig   func(settings *config.Client) (io.Closer, error)
	GetInternals func(vault io.Closer) Internals
)
