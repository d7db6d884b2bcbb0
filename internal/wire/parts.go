package wire

import (
	"context"
	"encoding/binary"
	"iter"
	"math"
	"reflect"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// EventParts supplies the encoded events of a response that is too large to hold in memory.
type EventParts struct {
	SizeBytes int
	// AllowFragment permits sending each part as a fragment. Otherwise all parts must form one message.
	AllowFragment bool
	// ReadPart returns the next whole events, and may wait for storage. Its results add up to exactly SizeBytes.
	ReadPart func() ([]byte, error)
}

// ReadFragments yields one fragment for each of r.Parts, and ends after an error. It consumes the parts.
func (r *WatchResponse) ReadFragments() iter.Seq2[*WatchResponse, error] {
	return func(yield func(*WatchResponse, error) bool) {
		for remainingBytes := r.Parts.SizeBytes; remainingBytes > 0; {
			part, err := r.Parts.ReadPart()
			if err != nil {
				yield(nil, err)
				return
			}
			remainingBytes -= len(part)
			events := mem.BufferSlice{mem.SliceBuffer(part)}
			if !yield(&WatchResponse{Revision: r.Revision, WatchID: r.WatchID, Fragment: remainingBytes > 0, Events: events}, nil) {
				return
			}
		}
	}
}

// LoadParts moves the events of r.Parts, if it is set, into r.Events.
func (r *WatchResponse) LoadParts() error {
	if r.Parts == nil {
		return nil
	}
	for fragment, err := range r.ReadFragments() {
		if err != nil {
			return err
		}
		r.Events = append(r.Events, fragment.Events...)
	}
	r.Parts = nil
	return nil
}

// MessageWriter sends one uncompressed gRPC message in several writes, each of which waits for flow control.
//
// SendMsg accepts only whole messages. This calls the method below it, Write of the transport's stream, by reflection,
// because the type of its options is internal to gRPC. See journal/watch-catch-up.md.
type MessageWriter struct {
	write reflect.Value
	// header precedes the first write.
	header []byte
}

// NewMessageWriter starts a message of sizeBytes on the server stream of ctx. The caller must write exactly that many
// bytes before another message, or end the stream.
func NewMessageWriter(ctx context.Context, sizeBytes int) (*MessageWriter, error) {
	if sizeBytes > math.MaxInt32 {
		return nil, status.Errorf(codes.ResourceExhausted, "response has %d bytes, the limit is %d", sizeBytes, math.MaxInt32)
	}
	const uncompressedFlag = 0
	return &MessageWriter{
		write:  reflect.ValueOf(grpc.ServerTransportStreamFromContext(ctx)).MethodByName("Write"),
		header: binary.BigEndian.AppendUint32([]byte{uncompressedFlag}, uint32(sizeBytes)),
	}, nil
}

// WriteBuffers appends buffers to the message, and frees them.
func (w *MessageWriter) WriteBuffers(buffers mem.BufferSlice) error {
	defer buffers.Free()
	options := reflect.New(w.write.Type().In(2).Elem())
	results := w.write.Call([]reflect.Value{reflect.ValueOf(w.header), reflect.ValueOf(buffers), options})
	w.header = nil
	if results[0].IsNil() {
		return nil
	}
	return status.Errorf(codes.Unavailable, "write response: %v", results[0].Interface())
}
