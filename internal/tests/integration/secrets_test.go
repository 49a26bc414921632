package integration

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

const (
	smallSecretSize = 256
	// clientConcurrency is the number of operations that a test runs at once.
	clientConcurrency = 8
)

// secretSet holds the expected value of each path. A deleted path has a nil value.
type secretSet map[string][]byte

var valueStream = seedtest.NewStream("values")

func generateValue(size int) []byte {
	value := make([]byte, size)
	_, _ = valueStream.Read(value)
	return value
}

func generateSecrets(prefix string, count, size int) secretSet {
	secrets := secretSet{}
	for index := range count {
		secrets[fmt.Sprintf("%s/%04d", prefix, index)] = generateValue(size)
	}
	return secrets
}

func (s secretSet) listPaths() []string { return slices.Sorted(maps.Keys(s)) }

// generateNextVersions returns a set that deletes every third path of s and rewrites the others.
func (s secretSet) generateNextVersions() secretSet {
	next := secretSet{}
	for index, path := range s.listPaths() {
		if next[path] = nil; index%3 != 0 {
			next[path] = generateValue(smallSecretSize)
		}
	}
	return next
}

func (c *cluster) runForSecrets(secrets secretSet, operation func(ctx context.Context, path string, value []byte) error) {
	c.t.Helper()
	group, groupContext := errgroup.WithContext(c.t.Context())
	group.SetLimit(clientConcurrency)
	for path, value := range secrets {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(groupContext, waitTimeout)
			defer cancel()
			if err := operation(ctx, path, value); err != nil {
				return fmt.Errorf("path %s: %w", path, err)
			}
			return nil
		})
	}
	require.NoError(c.t, group.Wait())
}

// repeatWhileUnavailable repeats a write that was refused, which has no effect. A
// failure detector on an overloaded machine can cause that without any fault.
func repeatWhileUnavailable(ctx context.Context, write func() error) error {
	for {
		if err := write(); !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
			return err
		}
		time.Sleep(pollInterval)
	}
}

// writeSecrets puts or destroys each path of secrets.
func (c *cluster) writeSecrets(vault *client.Client, secrets secretSet) {
	c.t.Helper()
	c.runForSecrets(secrets, func(ctx context.Context, path string, value []byte) error {
		return repeatWhileUnavailable(ctx, func() (err error) {
			if value == nil {
				return vault.Destroy(ctx, path)
			}
			_, err = vault.Put(ctx, path, value)
			return err
		})
	})
}

// uniformEnvironment reports every node as available, prompt and equally near. A writer then sends
// each item to its home first, and asks voters in position order, whatever the machine's load.
type uniformEnvironment struct{ register.Environment }

func (uniformEnvironment) GetPeerState(placement.NodeID) register.PeerState {
	return register.PeerState{IsAvailable: true}
}

// GetQueueingDelay returns the upper limit of a coordinator's estimate.
func (uniformEnvironment) GetQueueingDelay() time.Duration { return time.Second }

// putWithoutEstimates puts secrets through the coordinator of c.client, in a uniformEnvironment.
func (c *cluster) putWithoutEstimates(secrets secretSet) {
	c.t.Helper()
	writer, ring := embedded.GetCoordinator(c.client), c.loadWriterKeys()
	c.runForSecrets(secrets, func(ctx context.Context, path string, value []byte) error {
		attemptPut := func(command register.Command) (register.WriterResult, error) {
			command.WriteID = sharing.WriteID(generateValue(len(command.WriteID)))
			split, err := sharing.SplitSecret(seedtest.GetStream(c.t), path, command.WriteID, ring.SealValue(path, command.WriteID, value))
			if err != nil {
				return register.WriterResult{}, err
			}
			return writer.Write(ctx, path, func(environment register.Environment, clusterMap *placement.Map) *register.Writer {
				return register.NewWriter(uniformEnvironment{environment}, clusterMap, path, command, split, false)
			}), nil
		}
		return repeatWhileUnavailable(ctx, func() error {
			switch result, err := writer.RetryWrite(ctx, register.Command{Kind: register.CommandPut}, attemptPut); {
			case err != nil || result.Status == register.StatusApplied:
				return err
			case result.Status == register.StatusUnavailable:
				return client.ErrUnavailable
			default:
				return fmt.Errorf("the put has status %d", result.Status)
			}
		})
	})
}

// writeToHomes puts secrets so that their items are all on their homes. It rewrites
// those for which a slow machine made the writer use a spare or a handoff group,
// because a used spare cannot take another slot in a later repair.
func (c *cluster) writeToHomes(secrets secretSet) {
	c.t.Helper()
	c.writeSecrets(c.client, secrets)
	remaining := maps.Clone(secrets)
	waitUntil(c.t, "all items are written to their homes", func() error {
		values := c.readValues(remaining)
		maps.DeleteFunc(remaining, func(path string, _ []byte) bool { return values[path].Locations == c.getHomeLocations(path) })
		if len(remaining) == 0 {
			return nil
		}
		// A client avoids a node that was late until many of its replies in a row are prompt.
		c.putWithoutEstimates(remaining)
		return fmt.Errorf("%d writes used a spare or a handoff group", len(remaining))
	})
}

// createSecrets writes new secrets whose items are all on their homes.
func (c *cluster) createSecrets(prefix string, count, size int) secretSet {
	c.t.Helper()
	secrets := generateSecrets(prefix, count, size)
	c.writeToHomes(secrets)
	return secrets
}

// verifySecrets reads each path once, and requires the expected value.
func (c *cluster) verifySecrets(vault *client.Client, secrets secretSet) {
	c.t.Helper()
	c.runForSecrets(secrets, func(ctx context.Context, path string, expected []byte) error {
		secret, err := vault.Get(ctx, path)
		switch _, isDeleted := errors.AsType[*client.DeletedError](err); {
		case expected == nil && isDeleted:
			return nil
		case err == nil && !bytes.Equal(secret.Value, expected):
			return fmt.Errorf("version %d differs from the last acknowledged write", secret.Version)
		default:
			return err
		}
	})
}

// verifyRefusal requires that vault returns no value for path.
func (c *cluster) verifyRefusal(vault *client.Client, path string) {
	c.t.Helper()
	secret, err := vault.Get(c.t.Context(), path)
	if !errors.Is(err, client.ErrUnavailable) || secret.Value != nil {
		c.t.Fatalf("Get(%q) returned version %d and error %v, expected ErrUnavailable", path, secret.Version, err)
	}
}
