package integration

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func TestKeyRemovalAwaitsAnUndecidedPut(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	executable, err := buildExecutable()
	require.NoError(t, err)
	configFile := c.getFile("client.toml")
	require.NoError(t, config.Save(configFile, c.createClientConfig(identity.RoleClient, "")))
	commitWrites := c.startLateWrites(secretSet{"late": {1}})
	_, oldID := c.activateNewWriterKey()
	removeKey := func() error {
		return (&binary{t: t, executable: executable, directory: c.directory}).checkCommand("keys", "writer", "remove", oldID.String(), "--config", configFile)
	}
	require.ErrorContains(t, removeKey(), "no newer key is declared")
	c.declareWriterKey(writerKeyFileName)
	waitUntil(t, "the key is removed", removeKey)
	commitWrites()
	reader := c.openClient("")
	waitUntil(t, "the read is answered", func() error {
		if _, err = reader.Get(t.Context(), "late"); client.IsTransient(err) {
			return err
		}
		return nil
	})
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestPutWhoseKeyIsRetiredDuringItsStoresUsesTheNewKey(t *testing.T) {
	// A capture puts every node behind a proxy.
	runCluster(t, clusterOptions{capture: new(capture)}, func(t *testing.T, c *cluster) {
		stored, rotated, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		signalStore, signalRotation := sync.OnceFunc(func() { close(stored) }), sync.OnceFunc(func() { close(rotated) })
		defer signalRotation()
		c.interceptReplies(func(e *exchange) {
			var store register.StoreRequest
			if e.getType() != protocol.TypeStore || codec.Decode(e.request.Body, &store) != nil || store.Path != "late" {
				e.deliverReply()
				return
			}
			signalStore()
			go func() {
				<-rotated
				e.deliverReply()
			}()
		})
		go func() {
			defer signalStore()
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			result <- repeatWhileUnavailable(ctx, func() error {
				_, err := c.client.Put(ctx, "late", []byte{1})
				return err
			})
		}()
		<-stored
		ring, _ := c.activateNewWriterKey()
		c.declareWriterKey(writerKeyFileName)
		// Otherwise the writer reads the declared key once its previous read has expired.
		waitUntil(t, "the writer reads the declared key", func() error {
			_, err := embedded.ExtendClient(c.client).ConfirmWriterKey(t.Context())
			return err
		})
		signalRotation()
		require.NoError(t, <-result)
		require.Equal(t, map[string]int{ring.GetActiveID().String(): 1}, c.scanWriterKeys(c.client, nil).ValueCounts)
	})
}

func TestPutsDoNotWaitForTheDeclaredKey(t *testing.T) {
	const replyDelay = 200 * time.Millisecond
	runCluster(t, clusterOptions{capture: new(capture)}, func(t *testing.T, c *cluster) {
		c.declareWriterKey(writerKeyFileName)
		c.writeSecrets(c.client, secretSet{"first": {1}})
		c.interceptReplies(func(e *exchange) {
			if e.getType() == protocol.TypeSignedSet {
				time.AfterFunc(replyDelay, e.deliverReply)
			} else {
				e.deliverReply()
			}
		})
		for _, idleSeconds := range []int{1, 1, 1, 1, 1, 1, 10} {
			time.Sleep(time.Duration(idleSeconds) * time.Second)
			startTime := time.Now()
			_, err := c.client.Put(t.Context(), "path", []byte{1})
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), replyDelay)
		}
	})
}
