package login

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"

	"github.com/wayward-custody/sharevault/client"
)

const (
	// A login fetches a key set that is older than keyRefreshAge, or lacks its key. It does so at most once in
	// minFetchInterval, because anyone can send an unknown key.
	keyRefreshAge    = 5 * time.Minute
	minFetchInterval = 10 * time.Second
	// maxKeyAge bounds the use of a key that the issuer may have withdrawn, while no fetch succeeds.
	maxKeyAge     = time.Hour
	fetchTimeout  = 5 * time.Second
	maxKeySetSize = 1 << 20
)

var errKeysUnavailable = fmt.Errorf("%w: the gateway cannot fetch the key set of the role; its log has the cause",
	client.ErrUnavailable)

var errKeysOutdated = fmt.Errorf("%w: no cached key of the role has signed the JWT, and the gateway fetches the "+
	"key set at most once in %v", client.ErrUnavailable, minFetchInterval)

type keySourceID struct{ url, authorities string }

// remoteKeys caches the key sets that roles name by URL.
type remoteKeys struct {
	logger *slog.Logger
	// sources maps each keySourceID to its *keySource.
	sources sync.Map
	// transport is nil except in tests.
	transport http.RoundTripper
}

type keySource struct {
	keySourceID
	cache   *remoteKeys
	fetches singleflight.Group
	state   atomic.Pointer[keyState]
}

type keyState struct {
	keys []jose.JSONWebKey
	// fetchedAt is the start of the last successful fetch, and attemptedAt the end of the last one.
	fetchedAt, attemptedAt time.Time
	hasFailed              bool
}

func (r *remoteKeys) getSource(role *Role) *keySource {
	created := &keySource{keySourceID: keySourceID{role.KeySetURL, string(role.Authorities)}, cache: r}
	created.state.Store(new(keyState))
	source, _ := r.sources.LoadOrStore(created.keySourceID, created)
	return source.(*keySource)
}

// findKey denies a signer only by a key set that was fetched after startedAt.
func (s *keySource) findKey(ctx context.Context, startedAt time.Time, isSigner func(jose.JSONWebKey) bool) error {
	cached := s.state.Load()
	if time.Since(cached.fetchedAt) < keyRefreshAge && slices.ContainsFunc(cached.keys, isSigner) {
		return nil
	}
	select {
	case <-s.fetches.DoChan("", func() (any, error) { return nil, s.refreshKeys(context.WithoutCancel(ctx)) }):
	case <-ctx.Done():
		return errKeysUnavailable
	}
	switch state := s.state.Load(); {
	case time.Since(state.fetchedAt) < maxKeyAge && slices.ContainsFunc(state.keys, isSigner):
		return nil
	case state.hasFailed:
		return errKeysUnavailable
	case state.fetchedAt.Before(startedAt):
		return errKeysOutdated
	default:
		return errUnknownSigner
	}
}

func (s *keySource) refreshKeys(ctx context.Context) error {
	state, startedAt := *s.state.Load(), time.Now()
	if startedAt.Sub(state.attemptedAt) < minFetchInterval {
		return nil
	}
	keys, err := s.fetchKeys(ctx)
	if state.attemptedAt, state.hasFailed = time.Now(), err != nil; state.hasFailed {
		s.cache.logger.Warn("cannot fetch the key set of a role", "url", s.url, "error", err)
	} else {
		state.keys, state.fetchedAt = keys, startedAt
	}
	s.state.Store(&state)
	return err
}

func (s *keySource) fetchKeys(ctx context.Context) ([]jose.JSONWebKey, error) {
	content, err := fetchDocument(ctx, s.getTransport(), s.url, nil, maxKeySetSize)
	if err != nil {
		return nil, err
	}
	// A set without a usable key is the issuer's answer too: it withdraws the cached keys.
	keys, err := decodeKeySet(content)
	return selectSignatureKeys(keys), err
}

func (s *keySource) getTransport() http.RoundTripper {
	if s.cache.transport != nil {
		return s.cache.transport
	}
	settings := &tls.Config{MinVersion: tls.VersionTLS12}
	if s.authorities != "" {
		settings.RootCAs = x509.NewCertPool()
		settings.RootCAs.AppendCertsFromPEM([]byte(s.authorities))
	}
	return newFetchTransport(settings)
}
