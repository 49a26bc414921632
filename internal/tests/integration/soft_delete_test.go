package integration

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/gateway"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func (c *cluster) applyAction(vault *client.Client, action client.Action, secrets secretSet) {
	c.t.Helper()
	c.runForSecrets(secrets, func(ctx context.Context, path string, _ []byte) error {
		return repeatWhileUnavailable(ctx, func() error {
			_, err := vault.ApplyAction(ctx, path, action, 0)
			return err
		})
	})
}

func (c *cluster) checkDeletionKind(secrets secretSet, expected client.DeletionKind) error {
	for path := range secrets {
		_, err := c.client.Get(c.t.Context(), path)
		if deleted, isDeleted := errors.AsType[*client.DeletedError](err); !isDeleted || deleted.Kind != expected {
			return fmt.Errorf("path %s: error is %w, expected deletion kind %d", path, err, expected)
		}
	}
	return nil
}

func TestSoftDeletedSecretIsRepairedAndRestored(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 40, smallSecretSize)
		c.applyAction(c.client, client.ActionDelete, secrets)
		require.NoError(t, c.checkDeletionKind(secrets, client.DeletionSoft))
		page, err := c.client.List(t.Context(), client.ListOptions{Prefix: "accounts"})
		require.NoError(t, err)
		require.Empty(t, page.Paths)

		c.destroyNodes(failedRack)
		c.waitUntilRebuilt(secrets)
		c.applyAction(c.client, client.ActionUndelete, secrets)
		page, err = c.client.List(t.Context(), client.ListOptions{Prefix: "accounts"})
		require.NoError(t, err)
		require.Equal(t, secrets.listPaths(), page.Paths)
		// With two sites gone, most reads need the rebuilt shares.
		c.killNodes(append(listSiteNodes(1), listSiteNodes(2)...)...)
		c.verifySecrets(c.client, secrets)
	})
}

func TestDestroyAndExpiryEraseTheItems(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		retained, destroyed := c.createSecrets("retained", 4, smallSecretSize), c.createSecrets("destroyed", 4, smallSecretSize)
		expired := c.createSecrets("expired", 4, smallSecretSize)
		settings := c.createClientConfig(identity.RoleClient, "")
		settings.DeleteRetentionSeconds = 1
		shortRetentionClient, err := embedded.OpenConfig(settings)
		require.NoError(t, err)
		defer shortRetentionClient.Close()

		c.applyAction(c.client, client.ActionDelete, retained)
		c.applyAction(c.client, client.ActionDelete, destroyed)
		c.applyAction(c.client, client.ActionDestroy, destroyed)
		c.applyAction(shortRetentionClient, client.ActionDelete, expired)
		waitUntil(t, "the deletions expire", func() error { return c.checkDeletionKind(expired, client.DeletionErased) })
		c.waitUntilSettled(retained)
		for _, path := range append(destroyed.listPaths(), expired.listPaths()...) {
			require.ErrorIs(t, c.client.Undelete(t.Context(), path), client.ErrNotFound)
		}
		c.applyAction(c.client, client.ActionUndelete, retained)
		c.verifySecrets(c.client, retained)
	})
}

func TestConcurrentPatchesThroughSeveralGateways(t *testing.T) {
	const gatewayCount, clientCount, patchCount = 3, 9, 8
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		tokens := gatewaytest.Tokens{"token": {Name: "test", Rights: access.GetFullRights()}}
		var handlers []http.Handler
		for site := range gatewayCount {
			store := gateway.NewSettlingStore(t.Context(), c.openSiteClient(site))
			handlers = append(handlers, gateway.NewHandler(store, tokens, &gatewaytest.Log{}, clientCount))
		}
		sendRequest := func(index int, method, body string) string {
			request, response := httptest.NewRequest(method, "/v1/secret/data/a", strings.NewReader(body)), httptest.NewRecorder()
			request.Header.Set("X-Vault-Token", "token")
			handlers[index%gatewayCount].ServeHTTP(response, request)
			assert.Equal(t, http.StatusOK, response.Code, response.Body.String())
			return response.Body.String()
		}
		sendRequest(0, http.MethodPut, `{"data":{}}`)
		var clients sync.WaitGroup
		for index := range clientCount {
			clients.Go(func() {
				for number := range patchCount {
					sendRequest(index, http.MethodPatch, fmt.Sprintf(`{"data":{"%d-%d":"set"}}`, index, number))
				}
			})
		}
		clients.Wait()
		require.Equal(t, clientCount*patchCount, strings.Count(sendRequest(0, http.MethodGet, ""), `"set"`))
	})
}
