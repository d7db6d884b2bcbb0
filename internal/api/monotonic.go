package api

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	headerFieldNumber          = 1
	restoreRevisionFieldNumber = 1
	maxDecodeBufferBytes       = 4 << 10
)

// forwardInOrder is forwardUnary, except that the revisions of this server's reads never go back. A serializable read
// that an upstream server answers from an older state than this server has shown is repeated as a linearizable read.
func (s *service) forwardInOrder(ctx context.Context, method string, request any) (any, error) {
	isRead, isSerializable := classifyRead(request)
	minRevision := s.forwardedRevision.Load()
	if s.Proxy == nil {
		minRevision = max(minRevision, int64(s.Backend.GetStore().GetRevision()))
	}
	response, err := s.forwardUnary(ctx, method, request)
	rangeRequest, _ := request.(*pb.RangeRequest)
	if isSerializable && errors.Is(err, rpctypes.ErrGRPCFutureRev) &&
		rangeRequest.GetRevision() <= max(minRevision, int64(s.Backend.GetStore().GetRevision())) {
		return s.forwardInOrder(ctx, method, copyAsLinearizableRead(request))
	}
	encoded, isEncoded := response.(mem.BufferSlice)
	if err != nil || !isEncoded {
		return response, err
	}
	if !isRead {
		switch request.(type) {
		case *pb.PutRequest, *pb.DeleteRangeRequest, *pb.TxnRequest, *pb.LeaseRevokeRequest, *historypb.RestoreRequest:
			s.recordForwardedRevision(decodeRevision(encoded))
		}
		return response, nil
	}
	revision := decodeRevision(encoded)
	if isSerializable && revision < minRevision {
		encoded.Free()
		return s.forwardInOrder(ctx, method, copyAsLinearizableRead(request))
	}
	if revision < minRevision {
		// A linearizable read is older only if the cluster behind a proxy was replaced.
		s.forwardedRevision.CompareAndSwap(minRevision, revision)
	}
	s.recordForwardedRevision(revision)
	return response, nil
}

func (s *service) recordForwardedRevision(revision int64) { storeMax(&s.forwardedRevision, revision) }

// recordProxyRevision records the revision of a proxy's batched write, or of a read from its store. The next upstream
// server may not have applied that revision.
func (s *service) recordProxyRevision(header *pb.ResponseHeader) {
	if s.Proxy != nil {
		s.recordForwardedRevision(header.GetRevision())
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

// storeMax raises target to value, unless it is higher already.
func storeMax(target *atomic.Int64, value int64) {
	for known := target.Load(); known < value && !target.CompareAndSwap(known, value); {
		known = target.Load()
	}
}

// getReadOrder makes the Forwarder do for a RangeStream what forwardInOrder does for unary reads.
func (s *service) getReadOrder() status.ReadOrder {
	minRevision := max(s.forwardedRevision.Load(), int64(s.Backend.GetStore().GetRevision()))
	return status.ReadOrder{MinRevision: minRevision, RecordRevision: s.recordForwardedRevision}
}

func classifyRead(request any) (isRead, isSerializable bool) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return true, request.Serializable
	case *pb.TxnRequest:
		return classifyTxn(request)
	default:
		return false, false
	}
}

// copyAsLinearizableRead takes a RangeRequest, or a TxnRequest that classifyRead reports as serializable.
func copyAsLinearizableRead(request any) any {
	copied := proto.Clone(request.(proto.Message))
	rangeRequest, _ := copied.(*pb.RangeRequest)
	if txn, isTxn := copied.(*pb.TxnRequest); isTxn {
		rangeRequest = slices.Concat(txn.Success, txn.Failure)[0].GetRequestRange()
	}
	rangeRequest.Serializable = false
	return copied
}

// decodeRevision returns the revision of an encoded RestoreResponse or response of the etcd API, or zero if it has none. The
// header can follow the keys, which are skipped without a copy of the whole response.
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
