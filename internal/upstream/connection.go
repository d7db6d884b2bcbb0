package upstream

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// monitoredConnection fails after silenceTimeout. It times bytes and not heartbeats, because on a slow link a
// heartbeat waits behind the other streams' data.
type monitoredConnection struct {
	net.Conn
	recordReceive func(byteCount int)
	// isServerStopping extends the timeout to drainTimeout. Such a server completes its calls, but sends no heartbeats.
	isServerStopping *atomic.Bool
}

func newMonitoredConnection(connection net.Conn, recordReceive func(byteCount int), isServerStopping *atomic.Bool) *monitoredConnection {
	return &monitoredConnection{connection, recordReceive, isServerStopping}
}

// Read waits twice, because a deadline that passes during a pause of this process fails a read although data has arrived.
func (c *monitoredConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.readWithTimeout(buffer, silenceTimeout/2)
	if byteCount == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		byteCount, err = c.readWithTimeout(buffer, silenceTimeout/2)
	}
	if byteCount == 0 && errors.Is(err, os.ErrDeadlineExceeded) && c.isServerStopping.Load() {
		return c.readWithTimeout(buffer, drainTimeout-silenceTimeout)
	}
	return byteCount, err
}

func (c *monitoredConnection) readWithTimeout(buffer []byte, timeout time.Duration) (int, error) {
	err := c.SetReadDeadline(time.Now().Add(timeout))
	if err != nil {
		return 0, err
	}
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.recordReceive(byteCount)
	}
	return byteCount, err
}

// discardUnsentOnClose keeps the kernel from delivering writes after a partition, long after their callers have gone.
func discardUnsentOnClose(connection net.Conn) error {
	switch connection := connection.(type) {
	case *tls.Conn:
		return discardUnsentOnClose(connection.NetConn())
	case *net.TCPConn:
		return connection.SetLinger(0)
	default:
		return nil
	}
}
