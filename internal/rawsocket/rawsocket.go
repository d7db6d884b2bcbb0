// Package rawsocket has the operations on a socket's descriptor that net.Conn lacks.
package rawsocket

import "syscall"

// Writer writes without blocking or allocating. It is not safe for concurrent use.
type Writer struct {
	raw syscall.RawConn
	// unwritten is the argument and the result of writeDescriptor.
	unwritten       []byte
	writeDescriptor func(descriptor uintptr) bool
}

// NewWriter returns a writer that accepts nothing if raw is nil.
func NewWriter(raw syscall.RawConn) *Writer {
	w := &Writer{raw: raw}
	w.writeDescriptor = func(descriptor uintptr) bool {
		writtenBytes, _ := syscall.Write(int(descriptor), w.unwritten)
		w.unwritten = w.unwritten[max(0, writtenBytes):]
		return true
	}
	return w
}

// TryWrite returns the part of data that needs a blocking write, which also reports any error.
func (w *Writer) TryWrite(data []byte) (unwritten []byte) {
	w.unwritten = data
	if w.raw != nil {
		_ = w.raw.Write(w.writeDescriptor)
	}
	unwritten, w.unwritten = w.unwritten, nil
	return unwritten
}
