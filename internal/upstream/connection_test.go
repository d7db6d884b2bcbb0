package upstream

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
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
		connection := newMonitoredConnection(&descheduledConnection{clientEnd, 2 * silenceTimeout}, prometheus.NewCounter(prometheus.CounterOpts{}))
		go func() { _, _ = serverEnd.Write([]byte{0}) }()
		_, err := connection.Read(make([]byte, 1))
		require.NoError(t, err)

		startTime := time.Now()
		_, err = connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, silenceTimeout, time.Since(startTime))
	})
}
