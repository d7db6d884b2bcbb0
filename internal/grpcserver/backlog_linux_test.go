package grpcserver

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnreadCallsAreEstimatedFromTheSizeOfEarlierOnes(t *testing.T) {
	const callBytes = 500
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	server := NewServer(Config{})
	c := newConnection(server, accepted)
	defer c.closeConnection()
	server.connections[c] = struct{}{}

	_, err = client.Write(make([]byte, 12*callBytes))
	require.NoError(t, err)
	_, err = io.ReadFull(c.accepted, make([]byte, 2*callBytes))
	require.NoError(t, err)
	c.socket.input.callCount.Store(2)
	require.Eventually(t, func() bool { return server.EstimateUnreadCalls() == 10 }, time.Minute, time.Millisecond)
	require.NoError(t, c.socket.Close())
	require.Zero(t, server.EstimateUnreadCalls())
}
