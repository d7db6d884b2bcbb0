package transport_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/transport"
)

// After an ordinary close, the kernel would deliver the socket's old proposals when a partition heals.
func TestSilentConnectionIsReset(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender := startMember(t, transport.Config{MemberID: 1, IdleTimeout: 100 * time.Millisecond}, false)
	sender.SetPeers(map[uint64][]string{2: {"http://" + listener.Addr().String()}}, 10)
	require.NoError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(testTimeout)))
	for {
		accepted, err := listener.Accept()
		require.NoError(t, err)
		frames, err := readUpgradedConnection(accepted)
		// Under load, the sender also closes a redundant dial, or one whose upgrade timed out. Neither carries a frame.
		if len(frames) > 0 || errors.Is(err, syscall.ECONNRESET) {
			require.ErrorIs(t, err, syscall.ECONNRESET)
			return
		}
	}
}

// readUpgradedConnection answers the upgrade request, and returns the bytes that follow it until the connection ends.
func readUpgradedConnection(connection net.Conn) (frames []byte, err error) {
	defer connection.Close()
	reader := bufio.NewReader(connection)
	if _, err := http.ReadRequest(reader); err != nil {
		return nil, err
	}
	if _, err := io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\n\r\n"); err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
