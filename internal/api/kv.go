package api

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// kvServer implements pb.KVServer.
type kvServer struct {
	pb.UnimplementedKVServer
	*service
}

// register registers the service with handleRange in place of the generated handler, which could return only a
// decoded response.
func (s *kvServer) register(server *grpc.Server) {
	description := pb.KV_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	index := slices.IndexFunc(description.Methods, func(method grpc.MethodDesc) bool { return method.MethodName == "Range" })
	description.Methods[index].Handler = func(
		_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor,
	) (any, error) {
		request := &pb.RangeRequest{}
		if err := decode(request); err != nil {
			return nil, err
		}
		info := &grpc.UnaryServerInfo{Server: s, FullMethod: pb.KV_Range_FullMethodName}
		return intercept(ctx, request, info, func(ctx context.Context, _ any) (any, error) { return s.handleRange(ctx, request) })
	}
	server.RegisterService(&description, s)
}

func (s *kvServer) handleRange(ctx context.Context, request *pb.RangeRequest) (mem.BufferSlice, error) {
	if err := s.prepareRange(ctx, request); err != nil {
		return nil, err
	}
	var encoder wire.RangeEncoder
	summary, err := s.Backend.GetStore().VisitRange(request, encoder.AddKey)
	if err != nil {
		return nil, err
	}
	s.fillHeader(summary.Header)
	return encoder.Encode(summary)
}

func (s *kvServer) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if err := s.prepareRange(stream.Context(), request); err != nil {
		return err
	}
	var encoder wire.RangeEncoder
	sendChunk := func(summary *pb.RangeResponse) error {
		chunk, err := encoder.EncodeChunk(summary)
		if err != nil {
			return err
		}
		return stream.SendMsg(chunk)
	}
	summary, err := s.Backend.GetStore().StreamRange(request, encoder.AddKey, func() error { return sendChunk(nil) })
	if err != nil {
		return err
	}
	s.fillHeader(summary.Header)
	return sendChunk(summary)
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
	if deltaCommand := s.Backend.GetStore().EncodeDeltaTxn(request); deltaCommand != nil {
		command = deltaCommand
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
