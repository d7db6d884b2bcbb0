package grpcserver

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

var errHeadersSent = status.Error(codes.Internal, "grpc: the response headers were already sent")

// SetHeader implements grpc.ServerStream.
func (s *Stream) SetHeader(pairs metadata.MD) error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.hasSentHeaders || s.isFinished {
		return errHeadersSent
	}
	s.header = metadata.Join(s.header, pairs)
	return nil
}

// HasSentHeaders reports whether the response headers, which precede the first message, are queued for the client.
func (s *Stream) HasSentHeaders() bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.hasSentHeaders
}

// SendHeader implements grpc.ServerStream.
func (s *Stream) SendHeader(pairs metadata.MD) error {
	err := s.SetHeader(pairs)
	s.connection.mutex.Lock()
	defer s.connection.flushAndUnlock()
	s.appendResponseHeaders()
	return err
}

// SetTrailer implements grpc.ServerStream.
func (s *Stream) SetTrailer(pairs metadata.MD) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.trailer = metadata.Join(s.trailer, pairs)
}

func (s *Stream) appendResponseHeaders() {
	if !s.hasSentHeaders && !s.isFinished {
		s.encodeResponseHeaders()
		s.appendHeaderBlock(false)
	}
}

func (s *Stream) encodeResponseHeaders() {
	c := s.connection
	s.hasSentHeaders = true
	c.encodeField(":status", "200")
	c.encodeField("content-type", grpcContentType)
	if s.sendsGzip {
		c.encodeField("grpc-encoding", gzipEncoding)
	}
	c.encodeMetadata(s.header)
}

// appendTrailers appends the last frames of the stream.
func (s *Stream) appendTrailers() {
	c := s.connection
	if s.httpRequest != nil {
		if s.result != nil {
			// Without a status in trailers, only a reset tells the client that the body is incomplete.
			_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeInternal)
			return
		}
		_ = c.framer.WriteData(s.id, true, nil)
	} else {
		if !s.hasSentHeaders {
			s.encodeResponseHeaders()
		}
		c.encodeStatus(s.result)
		c.encodeMetadata(s.trailer)
		s.appendHeaderBlock(true)
	}
	if !s.isInputEnded {
		_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeNo)
	}
}

func (c *connection) encodeStatus(err error) {
	result, isStatus := status.FromError(err)
	if !isStatus {
		result = status.FromContextError(err)
	}
	c.encodeField("grpc-status", strconv.Itoa(int(result.Code())))
	if err == nil {
		return
	}
	c.encodeField("grpc-message", escapeMessage(result.Message()))
	if len(result.Details()) == 0 {
		return
	}
	details, err := proto.Marshal(result.Proto())
	if err == nil { // Otherwise the message is not valid UTF-8.
		c.encodeField("grpc-status-details-bin", base64.RawStdEncoding.EncodeToString(details))
	}
}

// escapeMessage applies gRPC's percent-encoding. HTTP/2 also forbids a space at either end of a value.
func escapeMessage(message string) string {
	escaped := make([]byte, 0, len(message))
	for index, character := range []byte(message) {
		isOuterSpace := character == ' ' && (index == 0 || index == len(message)-1)
		if character < ' ' || character > '~' || character == '%' || isOuterSpace {
			escaped = fmt.Appendf(escaped, "%%%02X", character)
		} else {
			escaped = append(escaped, character)
		}
	}
	return string(escaped)
}

func (c *connection) encodeMetadata(pairs map[string][]string) {
	for name, values := range pairs {
		for _, value := range values {
			if strings.HasSuffix(name, binarySuffix) {
				value = base64.RawStdEncoding.EncodeToString([]byte(value))
			}
			c.encodeField(strings.ToLower(name), value)
		}
	}
}

func (c *connection) encodeField(name, value string) {
	_ = c.headerEncoder.WriteField(hpack.HeaderField{Name: name, Value: value}) // It writes to memory.
}

// appendHeaderBlock moves the encoded fields to the output.
func (s *Stream) appendHeaderBlock(endsStream bool) {
	c := s.connection
	fragment := c.headerBlock.Next(maxFrameBytes)
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: s.id, BlockFragment: fragment, EndStream: endsStream, EndHeaders: c.headerBlock.Len() == 0,
	})
	for c.headerBlock.Len() > 0 {
		fragment = c.headerBlock.Next(maxFrameBytes)
		_ = c.framer.WriteContinuation(s.id, c.headerBlock.Len() == 0, fragment)
	}
	c.pings.hasResponded = true
}
