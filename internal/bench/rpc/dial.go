package rpc

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	defaultTimeout     = 15 * time.Second
	dialTimeout        = 5 * time.Second
	maxReadBufferBytes = 128 << 10
)

// GetAddress returns the host:port of an endpoint.
func GetAddress(endpoint string) string {
	return strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(endpoint, "http://"), "https://"), "/")
}

// Dial connects to endpoint, a URL or host:port, and waits for the server's SETTINGS frame.
func Dial(ctx context.Context, endpoint string, options Options) (*Conn, error) {
	options.Timeout = cmp.Or(options.Timeout, defaultTimeout)
	options.WindowBytes = cmp.Or(options.WindowBytes, 4<<20)
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", GetAddress(endpoint))
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", endpoint, err)
	}
	socket, err := newSocket(conn.(*net.TCPConn), cmp.Or(options.ReceivedBytes, new(atomic.Int64)))
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", endpoint, err)
	}
	c := newConn(endpoint, socket, options)
	reader := newFrameReader(c)
	defer context.AfterFunc(ctx, c.Close)()
	if err := c.exchangePrefaces(reader); err != nil {
		socket.release()
		return nil, fmt.Errorf("connect to %s: handshake (check the TLS flags): %w", endpoint, cmp.Or(ctx.Err(), err))
	}
	if options.Poller == nil || !options.Poller.tryStartReader(socket, reader.readFrames) {
		go func() {
			reader.readFrames()
			socket.release()
		}()
	}
	go c.enforceTimeouts()
	return c, nil
}

func newConn(endpoint string, socket *socket, options Options) *Conn {
	c := &Conn{
		endpoint: endpoint, options: options, socket: socket, transport: socket,
		closed: make(chan struct{}), draining: make(chan struct{}),
		streams: map[uint32]*Stream{}, nextStreamID: 1, maxStreamCount: math.MaxUint32,
		sendWindow: initialWindowBytes, streamSendWindow: initialWindowBytes,
	}
	c.headers = headerEncoder{scheme: "http", authority: GetAddress(endpoint), acceptsGzip: options.AcceptsGzip, encoder: hpack.NewEncoder(&c.headers.block)}
	readBufferBytes := max(min(maxReadBufferBytes, options.WindowBytes/4), frameHeaderBytes+maxFrameBytes)
	if options.TLS != nil {
		c.headers.scheme = "https"
		config := options.TLS.Clone()
		config.NextProtos = []string{http2.NextProtoTLS}
		config.ServerName, _, _ = net.SplitHostPort(GetAddress(endpoint))
		c.transport = tls.Client(bufferedConn{socket, bufio.NewReaderSize(socket, readBufferBytes)}, config)
	}
	c.input = bufio.NewReaderSize(c.transport, readBufferBytes)
	c.framer = http2.NewFramer(&c.output, c.input)
	c.framer.SetReuseFrames()
	c.framer.SetMaxReadFrameSize(maxFrameBytes)
	return c
}

// bufferedConn lets one read fetch many TLS records.
type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *Conn) exchangePrefaces(reader *frameReader) error {
	// Framer writes go to c.output and cannot fail.
	c.output.WriteString(http2.ClientPreface)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(c.options.WindowBytes)})
	_ = c.framer.WriteWindowUpdate(0, connWindowBytes-initialWindowBytes)
	if _, err := c.output.WriteTo(c.transport); err != nil { // The first write runs the TLS handshake.
		return err
	}
	return reader.readFrame()
}
