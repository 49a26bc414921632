package integration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// farthestSite is outside the nearest write quorum of a [farthestSiteEnvironment].
const farthestSite = 3

// farthestSiteEnvironment loses every notice, as a writer that dies at its acknowledgement.
type farthestSiteEnvironment struct{ register.Environment }

func (farthestSiteEnvironment) GetPeerState(node placement.NodeID) register.PeerState {
	if node.Group == farthestSite {
		return register.PeerState{IsAvailable: true, RoundTripTime: 200 * time.Millisecond}
	}
	return register.PeerState{IsAvailable: true, RoundTripTime: time.Millisecond}
}

func (farthestSiteEnvironment) GetTolerance() time.Duration { return time.Second }

func (farthestSiteEnvironment) Notify(placement.NodeID, protocol.Request) {}

// writeWithoutFarthestSite puts or destroys secrets, so that exactly 24 voters have each commit.
func (c *cluster) writeWithoutFarthestSite(secrets secretSet) {
	c.t.Helper()
	writer := c.getCoordinator()
	wrap := func(base register.Environment) register.Environment { return farthestSiteEnvironment{base} }
	c.runForSecrets(secrets, func(ctx context.Context, path string, value []byte) error {
		var result register.WriterResult
		if value != nil {
			result = c.runWriter(ctx, path, value, time.Now(), wrap)
		} else {
			birth := newBallot().Time
			command := register.Command{
				Kind: register.CommandDelete, Deletion: register.DeletionDestroyed, Birth: birth, IssuedAt: birth,
			}
			copy(command.WriteID[:], generateValue(len(command.WriteID)))
			result = writer.Write(ctx, path, func(base register.Environment, current *placement.Map) *register.Writer {
				return register.NewWriter(wrap(base), current, path, command, nil, false)
			})
		}
		if result.Status != register.StatusApplied {
			return fmt.Errorf("the write has status %d", result.Status)
		}
		return nil
	})
}

func TestFarthestSiteAndAnyOtherReturnAnUnannouncedWrite(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("far", 6, smallSecretSize)
		c.waitUntilSettled(secrets)
		secrets = secrets.generateNextVersions()
		secrets["far/new"] = generateValue(smallSecretSize)
		c.writeWithoutFarthestSite(secrets)
		values, farthest := c.readValues(secrets), listSiteNodes(farthestSite)
		require.Error(t, c.readDisks(farthest...).checkRecords(c.clusterMap, values), "the site has every commit")
		// The reads also need shares that the farthest site computes before it knows their commit.
		c.cutPower(nil, slices.Concat(listSiteNodes(0), listSiteNodes(1), farthest[:2])...)
		c.verifySecrets(c.openClient(""), secrets)
		c.verifyListing(c.openClient(""), "far", secrets)

		c.startNodes(farthest[:2]...)
		waitUntil(t, "the farthest site has the commits, and has erased the previous items", func() error {
			disks := c.readDisks(farthest...)
			return errors.Join(disks.checkRecords(c.clusterMap, values), disks.checkNoOtherWrites(values))
		})
	})
}
