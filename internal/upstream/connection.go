package upstream

import (
	"errors"
	"net"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// monitoredConnection fails after silenceTimeout. It times bytes and not heartbeats, because on a slow link a
// heartbeat waits behind the other streams' data.
type monitoredConnection struct {
	net.Conn
	receivedBytes prometheus.Counter
}

func newMonitoredConnection(connection net.Conn, receivedBytes prometheus.Counter) *monitoredConnection {
	return &monitoredConnection{connection, receivedBytes}
}

// Read waits twice, because a deadline that passes during a pause of this process fails a read although data has arrived.
func (c *monitoredConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.readWithTimeout(buffer, silenceTimeout/2)
	if byteCount == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		return c.readWithTimeout(buffer, silenceTimeout/2)
	}
	return byteCount, err
}

func (c *monitoredConnection) readWithTimeout(buffer []byte, timeout time.Duration) (int, error) {
	err := c.SetReadDeadline(time.Now().Add(timeout))
	if err != nil {
		return 0, err
	}
	byteCount, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(float64(byteCount))
	return byteCount, err
}
