// Package tokentest opens registries on the in-memory cluster of [signedsettest]. Only tests import it.
package tokentest

import (
	"context"
	"sync"
	"testing"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset/signedsettest"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// The identities of an operator, and of a gateway with all rights.
var (
	Operator = identity.Peer{Role: identity.RoleOperator, Name: "operator"}
	Gateway  = identity.Peer{Role: identity.RoleClient, Name: "gateway", Rights: access.GetFullRights()}
)

// Store implements [token.Store] for a cluster without the table of an earlier release.
type Store struct{ Options signedset.Options }

// OpenSignedSet returns an empty replica.
func (s Store) OpenSignedSet() *signedset.Replica { return signedset.NewReplica(s.Options) }

// PlanWriterKeyEntry returns an entry without a key.
func (Store) PlanWriterKeyEntry(context.Context) (signedset.Content, error) {
	return signedset.Content{Key: signedset.Key{Kind: signedset.KindWriterKey}}, nil
}

// Get finds no secret.
func (Store) Get(context.Context, string) (client.Secret, error) {
	return client.Secret{}, client.ErrNotFound
}

// EraseTokenTable has nothing to erase.
func (Store) EraseTokenTable(context.Context) error { return nil }

// Cluster adds registries to a [signedsettest.Cluster].
type Cluster struct {
	*signedsettest.Cluster
	tasks sync.WaitGroup
}

// StartCluster starts siteCounts[index] sites in each region.
func StartCluster(t testing.TB, siteCounts ...int) *Cluster {
	c := &Cluster{Cluster: signedsettest.StartCluster(t, signedsettest.CreateMap(0, siteCounts...))}
	t.Cleanup(c.tasks.Wait)
	return c
}

// OpenRegistry returns the registry of a process in site.
func (c *Cluster) OpenRegistry(credentials *identity.Credentials, site int) token.Registry {
	return token.Registry{Store: Store{c.CreateOptions(credentials, site)}, Credentials: credentials}
}

// StartTask runs task, which must end with the context of the test.
func (c *Cluster) StartTask(task func()) { c.tasks.Go(task) }
