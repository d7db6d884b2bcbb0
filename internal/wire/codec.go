package wire

import (
	"fmt"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	protobuf "google.golang.org/protobuf/proto"
)

const maxPooledBytes = 1 << 20

// messageBuffers replaces gRPC's pool, in which every message above 32 KiB retains at least 1 MiB.
var messageBuffers = mem.NewTieredBufferPool(listBufferSizes()...)

// listBufferSizes returns four sizes for each power of two, because the memory budget counts a message's length.
func listBufferSizes() (sizes []int) {
	for baseBytes := 1 << 10; baseBytes < maxPooledBytes; baseBytes *= 2 {
		sizes = append(sizes, baseBytes*5/4, baseBytes*6/4, baseBytes*7/4, baseBytes*2)
	}
	return sizes
}

var protobufCodec = encoding.GetCodecV2(proto.Name)

// Codec is a gRPC codec that passes encoded messages through and handles every other message as protobuf.
type Codec struct{}

// Marshal returns a mem.BufferSlice unchanged, which transfers its references to gRPC.
func (Codec) Marshal(message any) (mem.BufferSlice, error) {
	if buffers, isEncoded := message.(mem.BufferSlice); isEncoded {
		return buffers, nil
	}
	decoded, isProtobuf := message.(protobuf.Message)
	if !isProtobuf {
		return nil, fmt.Errorf("message has type %T, expected a protobuf message", message)
	}
	sizeBytes, options := protobuf.Size(decoded), protobuf.MarshalOptions{UseCachedSize: true}
	if mem.IsBelowBufferPoolingThreshold(sizeBytes) || sizeBytes > maxPooledBytes {
		encoded, err := options.Marshal(decoded)
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	buffer := messageBuffers.Get(sizeBytes)
	_, err := options.MarshalAppend((*buffer)[:0], decoded)
	return mem.BufferSlice{mem.NewBuffer(buffer, messageBuffers)}, err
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
