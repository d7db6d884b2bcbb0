package wire

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

var protobufCodec = encoding.GetCodecV2(proto.Name)

// Codec is a gRPC codec that passes encoded messages through and handles every other message as protobuf.
type Codec struct{}

// Marshal returns a mem.BufferSlice unchanged, which transfers its references to gRPC.
func (Codec) Marshal(message any) (mem.BufferSlice, error) {
	if buffers, isEncoded := message.(mem.BufferSlice); isEncoded {
		return buffers, nil
	}
	return protobufCodec.Marshal(message)
}

// Unmarshal gives a *mem.BufferSlice the encoded message, with a reference to each buffer.
func (Codec) Unmarshal(data mem.BufferSlice, message any) error {
	buffers, isEncoded := message.(*mem.BufferSlice)
	if isEncoded {
		data.Ref()
		*buffers = data
		return nil
	}
	return protobufCodec.Unmarshal(data, message)
}

// Name implements encoding.CodecV2.
func (Codec) Name() string { return proto.Name }
