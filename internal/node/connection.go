package node

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
)

const (
	// handshakeTimeout bounds the TLS handshake together with the arrival of the first bytes.
	handshakeTimeout = 20 * time.Second
	// http2Prefix starts the HTTP/2 client preface, and no HTTP/1 request.
	http2Prefix = "PRI"
	// tlsHandshakeRecordType is the first byte of a TLS connection, and of no HTTP request.
	tlsHandshakeRecordType = 22
)

// classifyConnection completes the TLS handshake, if any, and reports whether the connection is for the gRPC server.
// That takes all HTTP/2 connections of a client listener, and passes requests such as those of curl on.
func (r *connectionRouter) classifyConnection(accepted net.Conn) (connection net.Conn, isGRPC bool, err error) {
	socket := grpcserver.NewSocket(accepted)
	socket.IsFromMember = r.grpcPrefix == forwardingPrefix
	connection, isGRPC = socket, r.grpcPrefix != ""
	err = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	isEncrypted := r.certificates != nil
	if err == nil && r.acceptsPlaintext {
		isEncrypted, err = startsWithTLSHandshake(accepted.(syscall.Conn))
	}
	if err == nil && isEncrypted {
		tlsConnection := tls.Server(connection, &tls.Config{GetConfigForClient: r.getTLSConfig})
		connection, err = tlsConnection, tlsConnection.Handshake()
		if err == nil {
			r.certificates.trackConnection(tlsConnection)
		}
	}
	if err != nil {
		return nil, false, err
	}
	if isGRPC {
		prefix := make([]byte, len(r.grpcPrefix))
		_, err = io.ReadFull(connection, prefix)
		if err != nil {
			return nil, false, err
		}
		isGRPC = string(prefix) == r.grpcPrefix
		if isGRPC && socket.IsFromMember {
			prefix = nil
		}
		connection = &prefixedConnection{Conn: connection, prefix: prefix}
	}
	return connection, isGRPC, connection.SetDeadline(time.Time{})
}

// startsWithTLSHandshake waits for the first byte, and leaves it in the socket.
func startsWithTLSHandshake(accepted syscall.Conn) (bool, error) {
	socket, err := accepted.SyscallConn()
	if err != nil {
		return false, err
	}
	var firstByte [1]byte
	err = socket.Read(func(descriptor uintptr) bool {
		// The next read repeats any other error.
		_, _, peekErr := syscall.Recvfrom(int(descriptor), firstByte[:], syscall.MSG_PEEK)
		return !errors.Is(peekErr, syscall.EAGAIN)
	})
	return firstByte[0] == tlsHandshakeRecordType, err
}

func (r *connectionRouter) getTLSConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	config := r.certificates.getServerConfig(hello.Context(), hello.Conn.RemoteAddr())
	switch {
	case r.grpcPrefix != http2Prefix:
	case r.grpcInstance.Load() == nil:
		// Until there is a gRPC server, only net/http answers /livez.
		config.NextProtos = []string{"http/1.1", "h2"}
	default:
		config.NextProtos = []string{"h2", "http/1.1"}
	}
	return config, nil
}

// prefixedConnection returns the bytes that were already read from Conn before reading further.
type prefixedConnection struct {
	net.Conn
	prefix []byte
}

// NetConn lets the gRPC server find its Socket.
func (c *prefixedConnection) NetConn() net.Conn { return c.Conn }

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
