package upstream

import (
	"io"
	"net"
	"net/url"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// descheduledConnection delays its first read, as a process without a processor would.
type descheduledConnection struct {
	net.Conn
	delay time.Duration
}

func (c *descheduledConnection) Read(buffer []byte) (int, error) {
	time.Sleep(c.delay)
	c.delay = 0
	return c.Conn.Read(buffer)
}

func TestPauseOfTheReaderIsNotSilenceOfTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		connection := newMonitoredConnection(&descheduledConnection{clientEnd, 2 * silenceTimeout}, func(int) {}, new(atomic.Bool))
		go func() { _, _ = serverEnd.Write([]byte{0}) }()
		_, err := connection.Read(make([]byte, 1))
		require.NoError(t, err)

		startTime := time.Now()
		_, err = connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, silenceTimeout, time.Since(startTime))
	})
}

// Only a reset discards what the socket has not delivered.
func TestConnectionIsResetAtItsClose(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := NewFailoverClient(Config{}).dialServer(
		t.Context(), &Session{Endpoint: url.URL{Host: listener.Addr().String()}},
	)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, connection.Close())
	_, err = io.ReadAll(accepted)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
