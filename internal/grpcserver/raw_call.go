package grpcserver

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// NewRawCall returns the HTTP/2 request of a call with the outgoing metadata of ctx, and the writer of its messages.
// gRPC's client receives each response whole, whatever its window. The caller of a raw call can read it in parts.
func NewRawCall(ctx context.Context, host, method string) (*http.Request, *io.PipeWriter) {
	header := http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}
	pairs, _ := metadata.FromOutgoingContext(ctx)
	for name, values := range pairs {
		// Binary metadata would need base64, and no server reads any.
		if !strings.HasPrefix(name, ":") && !strings.HasPrefix(name, "grpc-") && !strings.HasSuffix(name, "-bin") && name != "content-type" {
			header[http.CanonicalHeaderKey(name)] = values
		}
	}
	body, bodyWriter := io.Pipe()
	// The transport notices the end of ctx only once its read of body has returned.
	context.AfterFunc(ctx, func() { _ = bodyWriter.CloseWithError(ctx.Err()) })
	request := &http.Request{Method: http.MethodPost, URL: &url.URL{Scheme: "http", Host: host, Path: method}, Header: header, Body: body}
	return request.WithContext(ctx), bodyWriter
}

// WriteRawMessage writes message with its prefix, and frees it.
func WriteRawMessage(writer io.Writer, message mem.BufferSlice) error {
	defer message.Free()
	prefix := binary.BigEndian.AppendUint32([]byte{0}, uint32(message.Len()))
	_, err := writer.Write(append(prefix, message.Materialize()...))
	return err
}

// ReadRawPrefix returns the size of the next message of body, or io.EOF if body ends before it.
func ReadRawPrefix(body io.Reader) (sizeBytes int, err error) {
	var prefix [messagePrefixBytes]byte
	_, err = io.ReadFull(body, prefix[:])
	return int(binary.BigEndian.Uint32(prefix[1:])), err
}

// DecodeRawStatus returns the result of a call whose body has ended. A call without messages can have it in its headers.
func DecodeRawStatus(response *http.Response) error {
	fields := response.Trailer
	if fields.Get("Grpc-Status") == "" {
		fields = response.Header
	}
	code, err := strconv.ParseUint(fields.Get("Grpc-Status"), 10, 32)
	if err != nil {
		return status.Errorf(codes.Unavailable, "revstore: the upstream server has answered %q without a gRPC status", response.Status)
	}
	message, _ := url.PathUnescape(fields.Get("Grpc-Message")) // The code suffices without it.
	return status.Error(codes.Code(code), message)
}
