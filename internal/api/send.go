package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// compressResponse returns what stream must send for response, which it consumes.
func compressResponse(stream *grpcserver.Stream, response any) any {
	message, err := wire.Codec{}.Marshal(response)
	if err != nil {
		return response // The send reports err.
	}
	return markMessage(stream.CompressMessage(message))
}

// compressAndTransfer is compressResponse and transferTo.
func (r *reservation) compressAndTransfer(message mem.BufferSlice) any {
	message, isCompressed := grpcserver.GetStream(r.ctx).CompressMessage(message)
	return markMessage(r.transferTo(message), isCompressed)
}

func markMessage(message mem.BufferSlice, isCompressed bool) any {
	if isCompressed {
		return grpcserver.Compressed(message)
	}
	return message
}

// transferTo moves the memory of r to message. Freeing the result releases it, except in the gateway.
func (r *reservation) transferTo(message mem.BufferSlice) mem.BufferSlice {
	if r.gateway == nil { // The gateway decodes message, so it needs the overhead of each key too.
		r.memory.shrinkTo(message.Len())
	}
	if r.memory.pool == nil {
		return message
	}
	if r.gateway != nil {
		grpcserver.GetStream(r.ctx).MarkReserved()
		r.gateway.holdMemory(r.limiter.stalls, &r.memory)
		return message
	}
	return append(message, r.limiter.stalls.startDelivery(grpcserver.GetStream(r.ctx), &r.memory))
}

// encodeIfReserved returns response, or its encoding if that has to carry the memory of budget.
func (s *service) encodeIfReserved(response any, budget *reservation) (any, error) {
	if budget.memory.pool == nil {
		return response, nil
	}
	defer budget.releaseMemory()
	message, hasHeader := response.(interface{ GetHeader() *pb.ResponseHeader })
	if hasHeader {
		s.fillHeader(message.GetHeader())
	}
	encoded, err := wire.Codec{}.Marshal(response)
	if err != nil {
		return nil, err
	}
	return budget.transferTo(encoded), nil
}
