package integration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/failover"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// sendRegister acts as a worker whose message reaches only nodes.
func (c *failoverCluster) sendRegister(content suspension.Register, nodes []placement.NodeID) {
	surveyor := failover.Surveyor{Pool: c.getCoordinator().GetCaller(), Runtime: timing.System}
	surveyor.SurveyNodes(c.t.Context(), c.clusterMap, slices.Values(nodes), &suspension.Request{Register: content}, nil)
}

func TestInterruptedChangeOfTheGoalPermitsNoStaleRead(t *testing.T) {
	runFailoverCluster(t, placement.GoalRegion, func(t *testing.T, c *failoverCluster) {
		secrets := c.selectPairSecrets(c.createSecrets("accounts", 8, smallSecretSize), 0, 1)
		previous, siteMap := c.surveyNodes().GetWitnessed(), c.clusterMap.CreateSuccessor()
		require.NoError(t, siteMap.SetSurvivalGoal(placement.GoalSite))
		first, isNeeded := previous.State.PlanTerm(siteMap, &suspension.Observation{AreAllGroupsUp: true})
		require.True(t, isNeeded)
		first.SetTerm(previous.Promise + 1)

		t.Log("all nodes promise the term, and its first state reaches only the region that is cut off")
		c.sendRegister(suspension.Register{Promise: first.Term, State: previous.State}, c.listNodes())
		c.isolateSites(0, 1)
		c.sendRegister(suspension.Register{Promise: first.Term, State: first}, listSitesNodes(0, 1))
		c.waitForState(suspension.PhaseActive, 0, 1)
		c.writeSecrets(c.regionClients[1], secrets.generateNextVersions())
		c.runForSecrets(secrets, func(ctx context.Context, path string, _ []byte) error {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			if _, err := c.regionClients[0].Get(ctx, path); !errors.Is(err, client.ErrUnavailable) {
				return fmt.Errorf("a read in the isolated region returned %w, expected ErrUnavailable", err)
			}
			return nil
		})
	})
}

// A new client, like each CLI command, knows neither the pair nor that the suspended sites are silent.
func TestNewClientDeletesDuringAFailover(t *testing.T) {
	runFailoverCluster(t, placement.GoalRegion, func(t *testing.T, c *failoverCluster) {
		secrets := c.selectPairSecrets(c.createSecrets("accounts", 12, smallSecretSize), 0, 1)
		c.isolateSites(0, 1)
		c.waitForState(suspension.PhaseActive, 0, 1)
		for _, path := range secrets.listPaths() {
			require.NoError(t, c.openSiteClient(3).Delete(t.Context(), path), path)
		}
	})
}
