package rpc

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

type decompressor struct {
	input  bytes.Reader
	reader gzip.Reader
	output bytes.Buffer
}

var decompressorPool = sync.Pool{New: func() any { return new(decompressor) }}

// isCompressed reports whether data starts with the prefix of a compressed message.
func isCompressed(data []byte) bool { return len(data) > 0 && data[0] != 0 }

// decodeMessage passes the content of a length-prefixed message to handle, which must not retain it.
func decodeMessage(message []byte, handle func(content []byte)) error {
	if !isCompressed(message) {
		handle(message[messagePrefixBytes:])
		return nil
	}
	d := decompressorPool.Get().(*decompressor)
	defer decompressorPool.Put(d)
	d.input.Reset(message[messagePrefixBytes:])
	d.output.Reset()
	err := d.reader.Reset(&d.input)
	if err == nil {
		_, err = d.reader.WriteTo(&d.output)
	}
	if err != nil {
		return status.Errorf(codes.Internal, "decompress response: %v", err)
	}
	handle(d.output.Bytes())
	return nil
}
