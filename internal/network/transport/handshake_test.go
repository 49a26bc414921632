package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func rejectRequests(t *testing.T) func(*Request) {
	return func(*Request) { t.Error("handler received a request") }
}

func requireErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected %q", err, expected)
	}
}

// dialTLS opens a connection that has no session. modifyConfig may be nil.
func (f *fixture) dialTLS(modifyConfig func(*tls.Config)) (*tls.Conn, error) {
	config := newClientTLSConfig(f.issueCredentials(clientPeer).GetSnapshot())
	if modifyConfig != nil {
		modifyConfig(config)
	}
	conn, err := tls.Dial("tcp", f.getAddress(testNode), config)
	if err == nil {
		f.Cleanup(func() { _ = conn.Close() })
		err = conn.SetDeadline(time.Now().Add(testTimeout))
	}
	return conn, err
}

func requireClosedByServer(t *testing.T, conn *tls.Conn, data []byte) {
	t.Helper()
	_, _ = conn.Write(data) // The server may have closed the connection already.
	if size, err := conn.Read(make([]byte, 1)); size != 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read = %d, %v, expected a closed connection", size, err)
	}
}

func TestHandshakeUsesHybridKeyExchange(t *testing.T) {
	f := newFixture(t)
	f.startServer(rejectRequests(t))
	conn, err := f.dialTLS(nil)
	require.NoError(t, err)
	if state := conn.ConnectionState(); state.Version != tls.VersionTLS13 || state.CurveID != tls.X25519MLKEM768 {
		t.Errorf("version is %#x and key exchange is %s", state.Version, state.CurveID)
	}
	if _, err := f.dialTLS(func(config *tls.Config) { config.CurvePreferences = []tls.CurveID{tls.X25519} }); err == nil {
		t.Error("server accepted a classical key exchange")
	}
}

func TestDialerRejectsUnexpectedServer(t *testing.T) {
	f := newFixture(t)
	f.startServerAs(f.issueNodeCredentials(placement.NodeID{Group: 3, Member: 5}, 1), rejectRequests(t))
	requireErrorContains(t, callEcho(t, f.startPool(PoolOptions{})), "is node 3/5 incarnation 1, expected node 3/4")
	f.startServerAs(f.issueCredentials(clientPeer), rejectRequests(t))
	requireErrorContains(t, callEcho(t, f.startPool(PoolOptions{})), "incompatible key usage")
	f.startServerAs(newFixture(t).issueNodeCredentials(testNode, 1), rejectRequests(t))
	requireErrorContains(t, callEcho(t, f.startPool(PoolOptions{})), "unknown authority")
}

func TestDialerRejectsSupersededIncarnation(t *testing.T) {
	f := newFixture(t)
	predecessor := f.startServer(handleTestRequest)
	pool := f.startPool(PoolOptions{})
	outstanding := startCall(pool, typeIgnore, PriorityClient, nil)
	require.NoError(t, callEcho(t, pool))

	successor := f.startServerAs(f.issueNodeCredentials(testNode, 2), handleTestRequest)
	require.NoError(t, receiveValue(t, startCall(pool, typeEcho, PriorityBackground, nil)))
	const expectedError = "server has incarnation 1, expected at least 2"
	requireErrorContains(t, receiveValue(t, outstanding), expectedError)
	waitUntilReachabilityIs(t, pool, true)

	f.address.Store(new(predecessor.GetAddress()))
	successor.Close()
	waitUntil(t, "the redial rejects the predecessor", func() bool {
		err := callEcho(t, pool)
		if err == nil {
			t.Fatal("the predecessor answered a call")
		}
		return strings.Contains(err.Error(), expectedError)
	})
}

func TestServerRejectsInvalidHandshake(t *testing.T) {
	f := newFixture(t)
	f.startServer(rejectRequests(t))
	foreignCertificate := newFixture(t).issueCredentials(clientPeer).GetTLSCertificate()
	for name, modifyConfig := range map[string]func(*tls.Config){
		"no certificate":    func(config *tls.Config) { config.Certificates = nil },
		"foreign authority": func(config *tls.Config) { config.Certificates[0] = foreignCertificate },
		"no protocol":       func(config *tls.Config) { config.NextProtos = nil },
		"other protocol":    func(config *tls.Config) { config.NextProtos = []string{"sharevault/1"} },
		"TLS 1.2":           func(config *tls.Config) { config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
	} {
		t.Run(name, func(t *testing.T) {
			if conn, err := f.dialTLS(modifyConfig); err == nil {
				requireClosedByServer(t, conn, appendFrame(appendFrame(nil, frame{kind: kindRequest}), frame{kind: kindPing}))
			}
		})
	}
}

func TestServerClosesConnectionOnInvalidHeader(t *testing.T) {
	f := newFixture(t)
	f.startServer(rejectRequests(t))
	oversized := appendFrame(nil, frame{kind: kindRequest})
	binary.BigEndian.PutUint32(oversized, MaxClientBodySize+1)
	for name, data := range map[string][]byte{
		"oversized body":   oversized,
		"unknown kind":     appendFrame(nil, frame{kind: kindRevoked + 1}),
		"unknown priority": appendFrame(nil, frame{kind: kindRequest, priority: PriorityBackground + 1}),
		"reply":            appendFrame(nil, frame{kind: kindReply}),
		"ping with body":   appendFrame(nil, frame{kind: kindPing, body: []byte{1}}),
	} {
		t.Run(name, func(t *testing.T) {
			conn, err := f.dialTLS(nil)
			require.NoError(t, err)
			requireClosedByServer(t, conn, data)
		})
	}
}

func TestServerClosesConnectionOnOversizedRequestOfAnOperator(t *testing.T) {
	f := newFixture(t)
	f.startServer(rejectRequests(t))
	certificate := f.issueCredentials(identity.Peer{Role: identity.RoleOperator}).GetTLSCertificate()
	conn, err := f.dialTLS(func(config *tls.Config) { config.Certificates[0] = certificate })
	require.NoError(t, err)
	oversized := appendFrame(nil, frame{kind: kindRequest})
	binary.BigEndian.PutUint32(oversized, MaxBodySize+1)
	requireClosedByServer(t, conn, oversized)
}

func TestServerLimitsConnectionCount(t *testing.T) {
	f := newFixture(t)
	server, err := Listen("127.0.0.1:0", f.issueNodeCredentials(testNode, 1), handleTestRequest, ServerOptions{maxConnectionCount: 1})
	require.NoError(t, err)
	defer server.Close()
	f.address.Store(new(server.GetAddress()))
	first, second := f.startPool(PoolOptions{}), f.startPool(PoolOptions{})
	require.NoError(t, callEcho(t, first))
	require.ErrorIs(t, callEcho(t, second), ErrUnreachable)
	first.Close()
	waitUntilReachabilityIs(t, second, true)
	require.NoError(t, callEcho(t, second))
}

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(nil, frame{kind: kindRequest, messageType: 5, priority: PriorityClient, callID: 9, body: []byte("body")}))
	f.Add(appendFrame(nil, frame{kind: kindPing}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bytes.NewReader(data)
		decoded, err := readFrame(reader, new([headerSize]byte), MaxBodySize)
		if err != nil {
			return
		}
		rest, _ := io.ReadAll(reader)
		if encoded := append(appendFrame(nil, decoded), rest...); !bytes.Equal(encoded, data) {
			t.Errorf("frame encodes to %x, expected %x", encoded, data)
		}
	})
}
