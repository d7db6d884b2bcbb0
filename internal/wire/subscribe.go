package wire

import (
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
)

const fieldSubscribeEvents = 1 // Of deltapb.SubscribeResponse.

// EncodeSubscribeResponse returns response for Codec, and removes its events. The result refers to the larger ones, so
// that the subscribers of an event do not each allocate a copy before their memory is counted.
func EncodeSubscribeResponse(response *deltapb.SubscribeResponse) (buffers mem.BufferSlice) {
	var copied []byte
	for _, event := range response.Events {
		copied = appendLength(copied, fieldSubscribeEvents, len(event))
		if len(event) < minSharedValueBytes {
			copied = append(copied, event...)
		} else {
			buffers, copied = append(buffers, mem.SliceBuffer(copied), mem.SliceBuffer(event)), nil
		}
	}
	response.Events = nil
	copied, _ = proto.MarshalOptions{}.MarshalAppend(copied, response) // It has no field that can fail to encode.
	return append(buffers, mem.SliceBuffer(copied))
}
