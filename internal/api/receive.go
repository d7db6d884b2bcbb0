package api

import (
	"context"
	"encoding/binary"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// messageHeaderBytes holds the compression flag and the length of a gRPC message.
const messageHeaderBytes = 5

// messageReader is the part of gRPC's transport stream that tells the length of a request before its content arrives.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

// decodeRequest receives the request of a unary call, and returns the memory that it holds. It replaces gRPC's decode
// function, which would let any number of large requests arrive together.
//
// A request that does not fit is refused: during a wait, gRPC would buffer it all the same.
func (s *service) decodeRequest(ctx context.Context, request any) (memory allocation, err error) {
	stream := grpc.ServerTransportStreamFromContext(ctx).(messageReader)
	var header [messageHeaderBytes]byte
	err = stream.ReadMessageHeader(header[:])
	sizeBytes, maxBytes := int(binary.BigEndian.Uint32(header[1:])), s.MaxRequestBytes+receiveMarginBytes
	var data mem.BufferSlice
	switch {
	case err != nil:
	case sizeBytes > maxBytes:
		err = grpcstatus.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", sizeBytes, maxBytes)
	case header[0] != 0:
		err = grpcstatus.Error(codes.Unimplemented, "revstore: compressed requests are not supported")
	case sizeBytes <= mvcc.UnaccountedBytes:
		data, err = stream.Read(sizeBytes)
	case memory.tryGrow(s.requestMemory, min(sizeBytes, s.requestMemory.maxMessageBytes)):
		upload := s.stalls.startDelivery(ctx, &memory)
		data, err = upload.readMessage(stream, sizeBytes)
		memory = upload.takeMemory()
	default:
		s.requestMemory.refusalCount.Add(1)
		err = rpctypes.ErrGRPCRequestTooManyRequests
	}
	defer data.Free()
	if err == nil {
		err = wire.Codec{}.Unmarshal(data, request)
	}
	if err == nil {
		return memory, nil
	}
	memory.shrinkTo(0)
	_, isStatus := grpcstatus.FromError(err)
	if !isStatus {
		err = grpcstatus.Errorf(codes.Internal, "revstore: receive request: %v", err)
	}
	return memory, err
}

func (d *delivery) readMessage(stream messageReader, sizeBytes int) (data mem.BufferSlice, err error) {
	for ; sizeBytes > 0 && err == nil; sizeBytes -= progressStepBytes {
		var part mem.BufferSlice
		part, err = stream.Read(min(sizeBytes, progressStepBytes))
		data = append(data, part...)
		d.hasProgress.Store(true)
	}
	return data, err
}
