package grpcserver

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"github.com/voskar-cloud/revstore/internal/rawsocket"
)

var errUnreadRecords = errors.New("too many TLS control records are unsent")

// Socket is the layer below TLS that lets a Server write without blocking, which crypto/tls cannot do. Until a Server
// has the connection, it passes everything through. The TLS handshake must be complete by then.
type Socket struct {
	net.Conn
	// IsFromMember, if set before a Server has the connection, gives each value of ForwardedKey its own quotas.
	IsFromMember bool
	// IsFromGateway does the same for GatewayClientKey.
	IsFromGateway bool
	// raw is nil if Conn has no descriptor.
	raw syscall.RawConn
	// encrypter is the TLS connection above this one, once a Server has it.
	encrypter *tls.Conn
	// certificateName is the result of GetCertificateName for encrypter.
	certificateName string
	// reader buffers the input once a Server reads it. Above TLS, a buffer would hold one record, often one request.
	reader io.Reader
	input  inputCounters
	writer *rawsocket.Writer

	// mutex guards the fields below, because TLS also writes during a read, to answer a key update.
	mutex sync.Mutex
	// records receives the output of encrypter during encryptOutput, and controlRecords at other times.
	records        *outputBuffer
	controlRecords []byte
}

// NewSocket wraps a connection. Any wrapper around the result must have the method NetConn, as tls.Conn has.
func NewSocket(accepted net.Conn) *Socket {
	s := &Socket{Conn: accepted}
	system, hasDescriptor := accepted.(syscall.Conn)
	if hasDescriptor {
		s.raw, _ = system.SyscallConn() // After an error, reads fail too.
	}
	s.writer = rawsocket.NewWriter(s.raw)
	return s
}

// adoptSocket returns the Socket below accepted, or a new one around it. Reads from outermost pass through socket.
func adoptSocket(accepted net.Conn) (outermost net.Conn, socket *Socket) {
	var encrypter *tls.Conn
	for layer := accepted; ; {
		switch current := layer.(type) {
		case *Socket:
			current.setEncrypter(encrypter)
			return accepted, current
		case *tls.Conn:
			encrypter, layer = current, current.NetConn()
		case interface{ NetConn() net.Conn }:
			layer = current.NetConn()
		default:
			socket = NewSocket(accepted)
			return socket, socket
		}
	}
}

// Read implements net.Conn.
func (s *Socket) Read(buffer []byte) (int, error) {
	if s.reader != nil {
		return s.reader.Read(buffer)
	}
	return s.readNetwork(buffer)
}

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (int, error) {
	if s.encrypter == nil {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.records != nil:
		s.records.data = append(s.records.data, data...)
	case len(s.controlRecords) < writeBytes:
		s.controlRecords = append(s.controlRecords, data...)
	default:
		return 0, errUnreadRecords
	}
	return len(data), nil
}

// encryptOutput consumes frames, and returns the bytes for the network.
func (s *Socket) encryptOutput(frames *outputBuffer) (*outputBuffer, error) {
	if s.encrypter == nil {
		return frames, nil
	}
	defer frames.recycleBuffer()
	newBuffer := newOutputBuffer
	if frames.isBulk() {
		newBuffer = newBulkBuffer
	}
	records := newBuffer()
	s.mutex.Lock()
	records.data = append(records.data, s.controlRecords...)
	s.records, s.controlRecords = records, nil
	s.mutex.Unlock()
	_, err := s.encrypter.Write(frames.data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records = nil
	return records, err
}
