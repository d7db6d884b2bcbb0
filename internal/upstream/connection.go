package upstream

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/wire"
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

// countedConnection adds what it reads to receivedBytes.
type countedConnection struct {
	net.Conn
	receivedBytes prometheus.Counter
}

func (c countedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(float64(byteCount))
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

// newConnection takes the dialer among options.
func (c *Config) newConnection(endpoint url.URL, tokens *TokenSource, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	transportCredentials := insecure.NewCredentials()
	if endpoint.Scheme == "https" && c.Dial == nil {
		transportCredentials = NewReloadingCredentials(c.GetTLSConfig)
	}
	return grpc.NewClient("passthrough:///"+endpoint.Host, append(append(c.buildIdentityOptions(tokens), options...),
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithPerRPCCredentials(deadline.OutgoingMetadata{}),
		grpc.WithStaticStreamWindowSize(StreamWindowBytes),
		grpc.WithStaticConnWindowSize(ConnectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32), grpc.ForceCodecV2(wire.Codec{})),
	)...)
}

// DialEndpoint calls Dial, or without that opens a TCP connection.
func (c *Config) DialEndpoint(ctx context.Context, endpoint url.URL) (net.Conn, error) {
	if c.Dial != nil {
		return c.Dial(ctx, endpoint)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", endpoint.Host)
}

func (c *Config) dialWithoutLinger(ctx context.Context, endpoint url.URL, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection, err := c.DialEndpoint(ctx, endpoint)
	if err != nil {
		return nil, err
	}
	err = discardUnsentOnClose(connection)
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// NewReloadingCredentials returns credentials that use the result of getConfig at the time of each handshake.
func NewReloadingCredentials(getConfig func() *tls.Config) credentials.TransportCredentials {
	return reloadingCredentials{credentials.NewTLS(getConfig()), getConfig}
}

type reloadingCredentials struct {
	credentials.TransportCredentials
	getConfig func() *tls.Config
}

func (c reloadingCredentials) ClientHandshake(
	ctx context.Context, authority string, connection net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(c.getConfig()).ClientHandshake(ctx, authority, connection)
}

func (c reloadingCredentials) Clone() credentials.TransportCredentials { return c }
