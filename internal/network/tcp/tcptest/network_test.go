package tcptest

import (
	"io"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/network/tcp"
)

const testAddress = "127.16.0.1:1"

// The transport takes a round trip of 0 for one that is yet to be measured.
func TestEveryByteArrivesInOrderAndAfterADelay(t *testing.T) {
	const byteCount = 200
	synctest.Test(t, func(t *testing.T) {
		StartNetwork(t, netip.MustParsePrefix("127.16.0.0/24"))
		_, err := tcp.Dialer{}.DialVerified(t.Context(), testAddress, acceptServer)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		listener, err := tcp.ListenStream(testAddress)
		require.NoError(t, err)
		defer listener.Close()
		dialed, err := tcp.Dialer{}.DialVerified(t.Context(), testAddress, acceptServer)
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)

		startTime := time.Now()
		go func() {
			defer dialed.Close()
			// Each write is at the instant at which the previous one arrives.
			for index := range byte(byteCount) {
				_, _ = dialed.Write([]byte{index}) // The reader detects a failure.
				time.Sleep(DeliveryInterval)
			}
		}()
		buffer := make([]byte, 1)
		for index := range byte(byteCount) {
			_, err := accepted.Read(buffer)
			require.NoError(t, err)
			require.Equal(t, index, buffer[0])
			require.Equal(t, time.Duration(index+1)*DeliveryInterval, time.Since(startTime))
		}
		_, err = accepted.Read(buffer)
		require.ErrorIs(t, err, io.EOF)
	})
}

func acceptServer(tcp.Conn) error { return nil }
