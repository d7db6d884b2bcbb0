package node

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// handshakeTimeout bounds the TLS handshake together with the arrival of the first bytes.
	handshakeTimeout = 20 * time.Second
	// http2Prefix starts the HTTP/2 client preface, and no HTTP/1 request.
	http2Prefix = "PRI"
)

// classifyConnection completes the TLS handshake if certificates is not nil, and reports whether the connection is
// for gRPC's own HTTP/2 transport, which is faster than net/http's.
//
// gRPC clients offer only h2 in ALPN. A client that also offers http/1.1 goes to net/http, which serves both
// protocols and passes any gRPC request on.
func classifyConnection(connection net.Conn, certificates *tlsReloader, servesGRPC bool) (net.Conn, bool, error) {
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, false, err
	}
	isGRPC := servesGRPC
	if certificates != nil {
		tlsConnection := tls.Server(connection, &tls.Config{
			GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				isGRPC = isGRPC && !slices.Contains(hello.SupportedProtos, "http/1.1")
				config := certificates.getServerConfig(hello.Context(), hello.Conn.RemoteAddr())
				if servesGRPC {
					config.NextProtos = []string{"h2", "http/1.1"}
				}
				return config, nil
			},
		})
		if err := tlsConnection.Handshake(); err != nil {
			return nil, false, err
		}
		connection = tlsConnection
	}
	if isGRPC {
		prefix := make([]byte, len(http2Prefix))
		if _, err := io.ReadFull(connection, prefix); err != nil {
			return nil, false, err
		}
		isGRPC = string(prefix) == http2Prefix
		connection = &prefixedConnection{Conn: connection, prefix: prefix}
	}
	return connection, isGRPC, connection.SetDeadline(time.Time{})
}

// prefixedConnection returns the bytes that were already read from Conn before reading further.
type prefixedConnection struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.prefix)
	c.prefix = c.prefix[byteCount:]
	return byteCount, nil
}

// connectionQueue is a net.Listener of connections that were accepted elsewhere.
type connectionQueue struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newConnectionQueue() *connectionQueue {
	return &connectionQueue{connections: make(chan net.Conn), closed: make(chan struct{})}
}

// push hands connection to Accept, or closes it if the queue is closed.
func (q *connectionQueue) push(connection net.Conn) {
	select {
	case q.connections <- connection:
	case <-q.closed:
		_ = connection.Close()
	}
}

func (q *connectionQueue) Accept() (net.Conn, error) {
	select {
	case connection := <-q.connections:
		return connection, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *connectionQueue) Close() error {
	q.closeOnce.Do(func() { close(q.closed) })
	return nil
}

func (*connectionQueue) Addr() net.Addr { return &net.TCPAddr{} }
