package api

import (
	"bufio"
	"context"
	"encoding/binary"
	"net"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
)

const (
	headerFieldNumber          = 1
	restoreRevisionFieldNumber = 1
	maxDecodeBufferBytes       = 4 << 10
)

// forwardInOrder is forwardUnary, except that the revisions of this server's reads never go back.
func (s *service) forwardInOrder(ctx context.Context, method string, request any) (any, error) {
	order := s.getReadOrder()
	if s.Proxy != nil { // A proxy records the revisions that it returns from its store.
		order.MinRevision, order.KnownRevision = 0, order.MinRevision
	}
	return runUnaryInOrder(order, request, func(request any) (mem.BufferSlice, error) {
		return s.forwardUnary(ctx, s.Forwarder, method, request)
	})
}

func runUnaryInOrder(order reads.Order, request any, forward func(any) (mem.BufferSlice, error)) (any, error) {
	var response mem.BufferSlice
	err := reads.RunInOrder(order, request, func(request any) (revision int64, err error) {
		response.Free()
		response, err = forward(request)
		switch request.(type) {
		case *pb.RangeRequest, *pb.PutRequest, *pb.DeleteRangeRequest, *pb.TxnRequest, *pb.LeaseRevokeRequest,
			*historypb.RestoreRequest:
			revision = decodeRevision(response)
		}
		return revision, err
	})
	return response, err
}

// recordProxyRevision records the revision of a proxy's batched write, or of a read from its store. The next upstream
// server may not have applied that revision.
func (s *service) recordProxyRevision(header *pb.ResponseHeader) {
	if s.Proxy != nil {
		s.ReturnedRevisions.RecordRevision(header.GetRevision())
	}
}

// forwardedRestoreStream passes the revision of an encoded RestoreResponse to recordRevision before it sends it.
type forwardedRestoreStream struct {
	grpc.ServerStream
	recordRevision func(int64)
}

func (s forwardedRestoreStream) SendMsg(message any) error {
	if encoded, isEncoded := message.(mem.BufferSlice); isEncoded {
		s.recordRevision(decodeRevision(encoded))
	}
	return s.ServerStream.SendMsg(message)
}

func (s *service) getReadOrder() reads.Order {
	return reads.Order{Mark: s.ReturnedRevisions, MinRevision: int64(s.Backend.GetStore().GetRevision())}
}

// decodeRevision returns the revision of an encoded RestoreResponse or response of the etcd API, or zero if it has
// none. The header can follow the keys, which are skipped without a copy of the whole response.
func decodeRevision(response mem.BufferSlice) int64 {
	buffers := make(net.Buffers, len(response))
	for index, buffer := range response {
		buffers[index] = buffer.ReadOnlyData()
	}
	reader := bufio.NewReaderSize(&buffers, min(response.Len(), maxDecodeBufferBytes))
	for {
		tag, err := binary.ReadUvarint(reader)
		number, wireType := protowire.DecodeTag(tag)
		if err != nil {
			return 0
		}
		if number == headerFieldNumber && wireType == protowire.BytesType {
			var header pb.ResponseHeader
			_ = protodelim.UnmarshalFrom(reader, &header) // A failure leaves the revision at zero.
			return header.Revision
		}
		// Every other field is a varint, or has one as its length. The next tag repeats any error.
		value, _ := binary.ReadUvarint(reader)
		if number == restoreRevisionFieldNumber {
			return int64(value)
		}
		if wireType == protowire.BytesType {
			_, _ = reader.Discard(int(value))
		}
	}
}
