package grpcserver

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/mem"
)

// openHTTPRequest starts the Server's HTTPHandler. ALPN does not tell a gRPC client from one such as curl.
func (s *Stream) openHTTPRequest(frame *http2.MetaHeadersFrame) error {
	c := s.connection
	target, err := url.ParseRequestURI(frame.PseudoValue("path"))
	if err != nil || frame.Truncated || frame.PseudoValue("method") == "" {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	}
	if s.chargeFields(frame.Fields) != nil {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeRefusedStream}
	}
	s.httpRequest = &http.Request{
		Method: frame.PseudoValue("method"), URL: target, RequestURI: frame.PseudoValue("path"), Host: frame.PseudoValue("authority"),
		Proto: "HTTP/2.0", ProtoMajor: 2, Header: http.Header{}, Body: http.NoBody, RemoteAddr: c.accepted.RemoteAddr().String(), TLS: s.GetTLSState(),
	}
	if !s.isInputEnded {
		s.httpRequest.Body, s.httpRequest.ContentLength = io.NopCloser(&bodyReader{stream: s}), -1
	}
	for _, field := range frame.RegularFields() {
		s.httpRequest.Header.Add(field.Name, field.Value)
	}
	if s.tryCountHandler(&s.client.httpRequests) {
		s.startStreamHandler()
		return nil
	}
	// After REFUSED_STREAM, a client would repeat the request on this connection until its deadline.
	s.hasSentHeaders = true
	c.encodeField(":status", strconv.Itoa(http.StatusTooManyRequests))
	s.appendHeaderBlock(false)
	s.finishCall(nil)
	return nil
}

// serveHTTP takes the mutex.
func (s *Stream) serveHTTP() {
	c, writer := s.connection, &responseWriter{stream: s, header: http.Header{}}
	c.server.HTTPHandler.ServeHTTP(writer, s.httpRequest.WithContext(s.Context()))
	writer.WriteHeader(http.StatusOK)
	s.Respond(nil, nil, nil)
}

func (s *Stream) queueBodyPart(data []byte) error {
	err := s.chargeInput(len(data) + messageOverheadBytes)
	if err == nil {
		s.received = append(s.received, incomingMessage{data: bytes.Clone(data)})
	}
	return err
}

// bodyReader reads the parts that queueBodyPart has added.
type bodyReader struct {
	stream *Stream
	unread incomingMessage
}

func (r *bodyReader) Read(buffer []byte) (byteCount int, err error) {
	if len(r.unread.data) == 0 {
		r.unread, err = r.stream.takeMessage()
	}
	byteCount = copy(buffer, r.unread.data)
	r.unread.data = r.unread.data[byteCount:]
	return byteCount, err
}

// responseWriter implements http.ResponseWriter.
type responseWriter struct {
	stream *Stream
	header http.Header
}

func (w *responseWriter) Header() http.Header { return w.header }

// Flush implements http.Flusher. Write buffers nothing.
func (w *responseWriter) Flush() { w.WriteHeader(http.StatusOK) }

func (w *responseWriter) WriteHeader(statusCode int) {
	s, c := w.stream, w.stream.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.hasSentHeaders || s.isFinished {
		return
	}
	s.hasSentHeaders = true
	c.encodeField(":status", strconv.Itoa(statusCode))
	// RFC 9113, section 8.2.2, makes a response with one of these malformed.
	for _, name := range []string{"Connection", "Keep-Alive", "Proxy-Connection", "Transfer-Encoding", "Upgrade"} {
		w.header.Del(name)
	}
	c.encodeMetadata(w.header)
	s.appendHeaderBlock(false)
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if w.stream.httpRequest.Method == http.MethodHead {
		return len(data), nil
	}
	err := w.stream.ContinueMessage(mem.BufferSlice{mem.SliceBuffer(bytes.Clone(data))})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}
