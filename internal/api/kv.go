package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// kvServer implements pb.KVServer.
type kvServer struct {
	pb.UnimplementedKVServer
	*service
}

func (s *kvServer) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	if err := s.prepareRange(ctx, request); err != nil {
		return nil, err
	}
	return s.Backend.GetStore().Range(request)
}

func (s *kvServer) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if err := s.prepareRange(stream.Context(), request); err != nil {
		return err
	}
	return s.Backend.GetStore().StreamRange(request, func(chunk *pb.RangeResponse) error {
		s.fillHeader(chunk.Header)
		return stream.Send(&pb.RangeStreamResponse{RangeResponse: chunk})
	})
}

func (s *kvServer) prepareRange(ctx context.Context, request *pb.RangeRequest) error {
	if err := mvcc.ValidateRange(request); err != nil {
		return err
	}
	return s.prepareRead(ctx, request.Serializable)
}

func (s *kvServer) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	response, err := s.executeOperation(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}})
	return response.GetResponsePut(), err
}

func (s *kvServer) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	op := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
	response, err := s.executeOperation(ctx, op)
	return response.GetResponseDeleteRange(), err
}

func (s *kvServer) executeOperation(ctx context.Context, op *pb.RequestOp) (*pb.ResponseOp, error) {
	response, err := s.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{op}})
	if err != nil {
		return nil, err
	}
	return response.Responses[0], nil
}

func (s *kvServer) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if exceedsOperationLimit(request, s.MaxTxnOps) {
		return nil, rpctypes.ErrGRPCTooManyOps
	}
	command, err := mvcc.EncodeTxn(request)
	if err != nil {
		return nil, err
	}
	if isReadOnly, isSerializable := classifyTxn(request); isReadOnly {
		if err := s.prepareRead(ctx, isSerializable); err != nil {
			return nil, err
		}
		return s.Backend.GetStore().ReadTxn(command)
	}
	if len(command) > s.MaxRequestBytes {
		return nil, rpctypes.ErrGRPCRequestTooLarge
	}
	return executeCommand[pb.TxnResponse](ctx, s.service, command)
}

// exceedsOperationLimit applies etcd's rule: a nested transaction gets what its parent's longest list leaves.
func exceedsOperationLimit(request *pb.TxnRequest, limit int) bool {
	limit -= max(len(request.Compare), len(request.Success), len(request.Failure))
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		for _, op := range branch {
			if nested := op.GetRequestTxn(); nested != nil && exceedsOperationLimit(nested, limit) {
				return true
			}
		}
	}
	return limit < 0
}

// classifyTxn reports whether every operation is a range, and whether every one is a serializable range.
func classifyTxn(request *pb.TxnRequest) (isReadOnly, isSerializable bool) {
	isSerializable = true
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		for _, op := range branch {
			if op.GetRequestRange() == nil {
				return false, false
			}
			isSerializable = isSerializable && op.GetRequestRange().Serializable
		}
	}
	return true, isSerializable
}

func (s *kvServer) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	return executeCommand[pb.CompactionResponse](ctx, s.service, mvcc.EncodeCompact(request))
}
