package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

type reader struct {
	raw syscall.RawConn
	// These are the argument and the results of tryRead.
	buffer    []byte
	readBytes int
	err       error
	tryRead   func(descriptor uintptr) (isDone bool)
}

// NewReader returns a cheaper Read of connection, which obeys its deadline but is not safe for concurrent use.
func NewReader(connection net.Conn) io.Reader {
	r := &reader{raw: GetRawConn(connection)}
	if r.raw == nil {
		return connection
	}
	r.tryRead = func(descriptor uintptr) bool {
		for r.err = syscall.EINTR; errors.Is(r.err, syscall.EINTR); {
			r.readBytes, r.err = readDescriptor(int(descriptor), r.buffer)
		}
		return !errors.Is(r.err, syscall.EAGAIN)
	}
	return r
}

func (r *reader) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	r.buffer = buffer
	err := r.raw.Read(r.tryRead)
	r.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case r.err != nil:
		return 0, os.NewSyscallError("read", r.err)
	case r.readBytes == 0:
		return 0, io.EOF
	default:
		return r.readBytes, nil
	}
}
