package rawsocket_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/rawsocket"
)

type socket struct {
	*net.TCPConn
	raw syscall.RawConn
}

func newSocket(t *testing.T, connection net.Conn, err error) socket {
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	raw, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	return socket{connection.(*net.TCPConn), raw}
}

func connectSockets(t *testing.T) (sender, receiver socket) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	sender = newSocket(t, connection, err)
	connection, err = listener.Accept()
	return sender, newSocket(t, connection, err)
}

func TestReaderReturnsWhatWriterAcceptedUntilSocketWasFull(t *testing.T) {
	for _, chunkBytes := range []int{1000, 1 << 20} {
		sender, receiver := connectSockets(t)
		var expected, unwritten []byte
		for writer := rawsocket.NewWriter(sender.raw); len(unwritten) == 0; {
			chunk := bytes.Repeat([]byte{byte(len(expected) / chunkBytes)}, chunkBytes)
			unwritten = writer.TryWrite(chunk)
			expected = append(expected, chunk[:chunkBytes-len(unwritten)]...)
		}
		require.NoError(t, sender.CloseWrite())
		actual, err := io.ReadAll(rawsocket.NewReader(receiver))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	}
}

func TestReaderReportsDeadlineResetAndClose(t *testing.T) {
	sender, receiver := connectSockets(t)
	reader := rawsocket.NewReader(receiver)
	requireReadError := func(expected error) {
		readBytes, err := reader.Read(make([]byte, 1))
		require.ErrorIs(t, err, expected)
		require.Zero(t, readBytes)
	}
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	requireReadError(os.ErrDeadlineExceeded)
	require.NoError(t, receiver.SetReadDeadline(time.Time{}))
	require.NoError(t, sender.SetLinger(0))
	require.NoError(t, sender.Close())
	requireReadError(syscall.ECONNRESET)
	require.NoError(t, receiver.Close())
	requireReadError(net.ErrClosed)
}
