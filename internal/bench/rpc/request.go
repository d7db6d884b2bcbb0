package rpc

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"
)

// Message is an encoded request with its length prefix.
type Message []byte

// EncodeMessage panics if request has a string that is not UTF-8, the only cause for which encoding fails.
func EncodeMessage(request proto.Message) Message {
	return BuildMessage(nil, func(buffer []byte) []byte {
		buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, request)
		if err != nil {
			panic(err)
		}
		return buffer
	})
}

// BuildMessage reuses buffer for the message that appendContent encodes.
func BuildMessage(buffer Message, appendContent func([]byte) []byte) Message {
	buffer = appendContent(append(buffer[:0], make([]byte, messagePrefixBytes)...))
	binary.BigEndian.PutUint32(buffer[1:], uint32(len(buffer)-messagePrefixBytes))
	return buffer
}

// GetContent returns the message without its prefix.
func (m Message) GetContent() []byte { return m[messagePrefixBytes:] }

// headerEncoder encodes the request headers of one connection.
type headerEncoder struct {
	scheme, authority string
	acceptsGzip       bool

	encoder *hpack.Encoder // Writes to block.
	block   bytes.Buffer
	// reusableMethod is the unary method for which block is still valid, because it left the dynamic table unchanged.
	reusableMethod string
}

// encodeHeaders returns a block that is valid until the next call.
func (e *headerEncoder) encodeHeaders(method string, requiresLeader bool) []byte {
	if method == e.reusableMethod && !requiresLeader {
		return e.block.Bytes()
	}
	fields := [][2]string{
		{":method", "POST"},
		{":scheme", e.scheme},
		{":path", method},
		{":authority", e.authority},
		{"content-type", "application/grpc"},
		{"te", "trailers"},
	}
	if e.acceptsGzip {
		fields = append(fields, [2]string{"grpc-accept-encoding", "gzip"})
	}
	if requiresLeader {
		fields = append(fields, [2]string{"hasleader", "true"})
	}
	e.block.Reset()
	for _, field := range fields {
		_ = e.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}) // A bytes.Buffer cannot fail.
	}
	e.reusableMethod = ""
	if e.block.Len() == len(fields) && !requiresLeader { // Only an index fits into one byte.
		e.reusableMethod = method
	}
	return e.block.Bytes()
}

func (e *headerEncoder) setTableSize(sizeBytes uint32) {
	e.encoder.SetMaxDynamicTableSize(sizeBytes)
	e.reusableMethod = ""
}
