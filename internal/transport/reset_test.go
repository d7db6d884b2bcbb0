package transport_test

import (
	"io"
	"net"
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
	sender.SetPeers(map[uint64][]string{2: {"http://" + listener.Addr().String()}})
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, err = io.WriteString(accepted, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
	if err == nil {
		_, err = io.ReadAll(accepted)
	}
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
