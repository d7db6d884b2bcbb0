package limit

import (
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
)

// CompressAndTransfer compresses message, and calls TransferTo.
func (r *Reservation) CompressAndTransfer(message mem.BufferSlice) any {
	message, isCompressed := grpcserver.GetStream(r.ctx).CompressMessage(message)
	return MarkMessage(r.TransferTo(message), isCompressed)
}

// MarkMessage returns what a stream must send for a result of grpcserver.Stream.CompressMessage.
func MarkMessage(message mem.BufferSlice, isCompressed bool) any {
	if isCompressed {
		return grpcserver.Compressed(message)
	}
	return message
}

// TransferTo moves the memory of r to message. Freeing the result releases it, except in the gateway.
func (r *Reservation) TransferTo(message mem.BufferSlice) mem.BufferSlice {
	if r.gateway == nil { // The gateway decodes message, so it needs the overhead of each key too.
		r.memory.shrinkTo(message.Len())
	}
	if r.memory.pool == nil {
		return message
	}
	if r.gateway != nil {
		grpcserver.GetStream(r.ctx).MarkReserved()
		r.gateway.HoldMemory(&r.memory)
		return message
	}
	return append(message, r.limiter.StartDelivery(grpcserver.GetStream(r.ctx), &r.memory))
}
