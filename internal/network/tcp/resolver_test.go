package tcp

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

const testHost = "node.sharevault.test."

// mockNameserver answers every A query on loopback.
type mockNameserver struct {
	conn     net.PacketConn
	isSilent atomic.Bool
	delay    atomic.Int64
	// ipAddresses is nil for a name that does not exist.
	ipAddresses atomic.Pointer[[][4]byte]
}

func startNameserver(t *testing.T) *mockNameserver {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	server := &mockNameserver{conn: conn}
	server.ipAddresses.Store(&[][4]byte{{127, 0, 0, 1}})
	go func() {
		for buffer := make([]byte, 1500); ; {
			size, source, err := conn.ReadFrom(buffer)
			if err != nil {
				return
			}
			var query dnsmessage.Message
			if query.Unpack(buffer[:size]) == nil && !server.isSilent.Load() {
				time.AfterFunc(time.Duration(server.delay.Load()), func() { server.sendAnswer(query, source) })
			}
		}
	}()
	return server
}

func (s *mockNameserver) sendAnswer(message dnsmessage.Message, destination net.Addr) {
	message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
	switch question, ipAddresses := message.Questions[0], s.ipAddresses.Load(); {
	case ipAddresses == nil:
		message.RCode = dnsmessage.RCodeNameError
	case question.Type == dnsmessage.TypeA:
		for _, ipAddress := range *ipAddresses {
			message.Answers = append(message.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: ipAddress},
			})
		}
	}
	if packet, err := message.Pack(); err == nil {
		_, _ = s.conn.WriteTo(packet, destination)
	}
}

// dialServer replaces each configured nameserver with s.
func (s *mockNameserver) dialServer(ctx context.Context, _, _ string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "udp", s.conn.LocalAddr().String())
}

// newTestDialer returns a dialer whose primary lookup queries primary, and whose hedged lookups query hedged.
func newTestDialer(primary, hedged *mockNameserver) Dialer {
	return Dialer{ConnectTimeout: time.Second, resolver: &resolver{
		primary: &net.Resolver{PreferGo: true, Dial: primary.dialServer}, dialNameserver: hedged.dialServer,
	}}
}

// dialTestHost connects by name to a new listener on 127.0.0.1.
func dialTestHost(t *testing.T, dialer Dialer) error {
	_, port, err := net.SplitHostPort(startListener(t).Addr().String())
	require.NoError(t, err)
	conn, err := dialer.DialVerified(t.Context(), net.JoinHostPort(testHost, port), acceptServer)
	if err != nil {
		return err
	}
	return conn.Close()
}

func TestSilentFirstNameserverDoesNotStopADial(t *testing.T) {
	silent := startNameserver(t)
	silent.isSilent.Store(true)
	require.NoError(t, dialTestHost(t, newTestDialer(silent, startNameserver(t))))
}

func TestResolutionDoesNotCountAgainstConnectTimeout(t *testing.T) {
	slow := startNameserver(t)
	dialer := newTestDialer(slow, slow)
	slow.delay.Store(int64(dialer.ConnectTimeout + hedgeDelay))
	require.NoError(t, dialTestHost(t, dialer))
}

func TestPreviousAnswerIsUsedOnlyWhileNoNameserverAnswers(t *testing.T) {
	server := startNameserver(t)
	dialer := newTestDialer(server, server)
	require.NoError(t, dialTestHost(t, dialer))

	server.ipAddresses.Store(&[][4]byte{{127, 0, 0, 2}})
	ipAddresses, err := dialer.resolver.resolveHost(t.Context(), testHost)
	require.NoError(t, err)
	require.Equal(t, []string{"127.0.0.2"}, ipAddresses)

	server.ipAddresses.Store(nil)
	_, err = dialer.resolver.resolveHost(t.Context(), testHost)
	require.ErrorContains(t, err, "no such host")

	server.ipAddresses.Store(&[][4]byte{{127, 0, 0, 1}})
	require.NoError(t, dialTestHost(t, dialer))
	server.isSilent.Store(true)
	require.NoError(t, dialTestHost(t, dialer))
}

func TestHedgedLookupsQueryDistinctNameservers(t *testing.T) {
	nameservers := []string{"first", "second", "third"}
	var dialed []string
	source := &resolver{dialNameserver: func(_ context.Context, _, address string) (net.Conn, error) {
		dialed = append(dialed, address)
		return nil, net.ErrClosed
	}}
	var claimedNameservers sync.Map
	for range maxNameserverCount {
		hedged := source.newSingleServerResolver(&claimedNameservers)
		for _, address := range nameservers {
			_, err := hedged.Dial(t.Context(), "udp", address)
			require.Error(t, err)
		}
	}
	require.Equal(t, nameservers, dialed)
}

func TestDialContinuesAfterAnAddressOfAnotherServer(t *testing.T) {
	first := startListener(t)
	_, port, err := net.SplitHostPort(first.Addr().String())
	require.NoError(t, err)
	second, err := Listen(net.JoinHostPort("127.0.0.2", port))
	require.NoError(t, err)
	defer func() { _ = second.Close() }()
	server := startNameserver(t)
	server.ipAddresses.Store(&[][4]byte{{127, 0, 0, 1}, {127, 0, 0, 2}})

	var verified []Conn
	rejectFirst := func(conn Conn) error {
		if verified = append(verified, conn); len(verified) == 1 {
			return errors.New("wrong server")
		}
		return nil
	}
	conn, err := newTestDialer(server, server).DialVerified(t.Context(), net.JoinHostPort(testHost, port), rejectFirst)
	require.NoError(t, err)
	require.Len(t, verified, 2)
	require.NotEqual(t, verified[0].RemoteAddr(), conn.RemoteAddr())
	require.ErrorIs(t, verified[0].Close(), net.ErrClosed)
	require.NoError(t, conn.Close())
}
