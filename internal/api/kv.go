package api

import (
	"cmp"
	"context"
	"path"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
)

// kvServer implements pb.KVServer.
type kvServer struct {
	pb.UnimplementedKVServer
	*service
}

// registerService registers the service, with handlers that can return a large response encoded, together with its
// memory reservation.
func (s *kvServer) registerService(server grpc.ServiceRegistrar) {
	description := pb.KV_ServiceDesc
	replaceHandler(&description, pb.KV_Range_FullMethodName, s.handleRange)
	replaceHandler(&description, pb.KV_Put_FullMethodName, s.handlePut)
	replaceHandler(&description, pb.KV_DeleteRange_FullMethodName, s.handleDeleteRange)
	replaceHandler(&description, pb.KV_Txn_FullMethodName, s.handleTxn)
	server.RegisterService(&description, s)
}

func replaceHandler[Request any](description *grpc.ServiceDesc, fullMethod string, handle func(context.Context, *Request) (any, error)) {
	info := &grpc.UnaryServerInfo{FullMethod: fullMethod}
	handleAny := func(ctx context.Context, request any) (any, error) { return handle(ctx, request.(*Request)) }
	index := slices.IndexFunc(description.Methods, func(method grpc.MethodDesc) bool { return method.MethodName == path.Base(fullMethod) })
	description.Methods = slices.Clone(description.Methods)
	description.Methods[index].Handler = func(
		_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor,
	) (any, error) {
		request := new(Request)
		err := decode(request)
		if err != nil {
			return nil, err
		}
		return intercept(ctx, request, info, handleAny)
	}
}

func (s *kvServer) handlePut(ctx context.Context, request *pb.PutRequest) (any, error) {
	budget := s.newReservation(ctx)
	response, err := s.executeOperation(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}, budget)
	if err != nil {
		return nil, err
	}
	return s.encodeIfReserved(response.GetResponsePut(), budget)
}

func (s *kvServer) handleDeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (any, error) {
	op := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
	budget := s.newReservation(ctx)
	response, err := s.executeOperation(ctx, op, budget)
	if err != nil {
		return nil, err
	}
	return s.encodeIfReserved(response.GetResponseDeleteRange(), budget)
}

func (s *kvServer) handleTxn(ctx context.Context, request *pb.TxnRequest) (any, error) {
	budget := s.newReservation(ctx)
	response, err := s.executeTxn(ctx, request, budget)
	if err != nil {
		return nil, err
	}
	return s.encodeIfReserved(response, budget)
}

func (s *kvServer) executeOperation(
	ctx context.Context, op *pb.RequestOp, budget *limit.Reservation,
) (*pb.ResponseOp, error) {
	response, err := s.executeTxn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{op}}, budget)
	if err != nil {
		return nil, err
	}
	return response.Responses[0], nil
}

// executeTxn leaves budget empty if it fails.
func (s *kvServer) executeTxn(
	ctx context.Context, request *pb.TxnRequest, budget *limit.Reservation,
) (response *pb.TxnResponse, err error) {
	if s.exceedsTxnLimits(request) {
		return nil, rpctypes.ErrGRPCTooManyOps
	}
	if isReadOnly, isSerializable := reads.Classify(request); isReadOnly {
		return s.readTxn(ctx, request, isSerializable, budget)
	}
	if err := s.invalidateHiddenRanges(ctx, request); err != nil {
		return nil, err
	}
	command, err := s.Backend.GetStore().EncodeWriteTxn(request)
	if err == nil {
		command, err = s.addCaller(ctx, command)
	}
	if err != nil {
		return nil, err
	}
	return s.executeWriteTxn(
		ctx, command, proto.Size(request),
		limit.EstimateCost(request)+limit.CountScannedKeys(s.Backend.GetStore(), request), budget,
	)
}

// admitWrite is the pipeline of a transaction that gets no goroutine, and so passes no interceptor. It does not block.
func (s *kvServer) admitWrite(granted grant, request *pb.TxnRequest) error {
	if s.exceedsTxnLimits(request) {
		return rpctypes.ErrGRPCTooManyOps
	}
	return s.checkRequest(granted, KeyAccess, request)
}

func (s *kvServer) exceedsTxnLimits(request *pb.TxnRequest) bool {
	return exceedsOperationLimit(request, s.MaxTxnOps) || exceedsReadLimit(request, s.MaxTxnOps)
}

func (s *kvServer) executeWriteTxn(
	ctx context.Context, command []byte, requestBytes, cost int, budget *limit.Reservation,
) (response *pb.TxnResponse, err error) {
	if requestBytes >= s.MaxRequestBytes {
		return nil, rpctypes.ErrGRPCRequestTooLarge
	}
	var result any
	if cost > limit.MaxOrdinaryCost {
		result, err = s.executeExpensiveCommand(ctx, command, cost)
	} else {
		result, err = s.executeCommand(ctx, command)
	}
	pending, isPending := result.(*mvcc.PendingTxn)
	if !isPending {
		response, _ = result.(*pb.TxnResponse)
		s.recordProxyRevision(response.GetHeader())
		if err == nil && s.Proxy != nil {
			err = budget.ReserveResult(proto.Size(response) + budget.EstimateElementBytes(pb.KV_Txn_FullMethodName, func() []byte {
				encoded, _ := proto.Marshal(response) // The send reports the error.
				return encoded
			}))
		}
		return response, err
	}
	return s.completeTxn(pending, budget, func() {})
}

func (s *kvServer) completeTxn(
	pending *mvcc.PendingTxn, budget *limit.Reservation, prepareWait func(),
) (response *pb.TxnResponse, err error) {
	getHeldBytes := func() int {
		prepareWait()
		return pending.GetSizeBytes() // Ranges between two writes cannot be read again.
	}
	err = budget.CompleteWrite(getHeldBytes, func() (err error) {
		response, err = s.Backend.GetStore().CompleteTxn(pending, budget)
		return err
	})
	return response, err
}

func (s *kvServer) readTxn(
	ctx context.Context, request *pb.TxnRequest, isSerializable bool, budget *limit.Reservation,
) (response *pb.TxnResponse, err error) {
	command, err := mvcc.EncodeTxn(request)
	if err != nil {
		return nil, err
	}
	if err := s.prepareRead(ctx, isSerializable); err != nil {
		return nil, err
	}
	err = budget.RunRead(func() (err error) {
		response, err = s.Backend.GetStore().ReadTxn(command, budget)
		return cmp.Or(err, s.checkBranchVisible(ctx, request, response))
	})
	return response, err
}

func (s *kvServer) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	return executeCommand[pb.CompactionResponse](ctx, s.service, mvcc.EncodeCompact(request))
}
