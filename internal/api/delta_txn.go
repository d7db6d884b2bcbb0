package api

import (
	"context"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
)

// maxRunningTxnCount bounds the transactions of one stream whose result is not sent. Flow control holds the others back.
const maxRunningTxnCount = 4096

var errNotSingleKeyWrite = grpcstatus.Error(codes.InvalidArgument,
	"revstore: a transaction of ExecuteTxns must write, and have at most one single-key operation in each branch")

// isSingleKeyWrite reports whether ExecuteTxns accepts request. The response of such a request cannot delay the others
// of its stream for long.
func isSingleKeyWrite(request *pb.TxnRequest) bool {
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		for index, op := range branch {
			if index > 0 || op.GetRequestTxn() != nil || len(op.GetRequestRange().GetRangeEnd())+len(op.GetRequestDeleteRange().GetRangeEnd()) > 0 {
				return false
			}
		}
	}
	isReadOnly, _ := classifyTxn(request)
	return !isReadOnly
}

// ExecuteTxns ends by itself at a shutdown, after the results of the transactions that it has started.
func (s *deltaServer) ExecuteTxns(stream deltapb.Delta_ExecuteTxnsServer) error {
	ctx := stream.Context()
	batches, results := make(chan []*deltapb.Txn), make(chan mem.BufferSlice)
	receiveError := make(chan error, 1)
	go func() { receiveError <- receiveTxnBatches(stream, batches) }()

	var unstarted []*deltapb.Txn
	var endErr error
	for runningCount, stopping := 0, s.stopping; endErr == nil || runningCount+len(unstarted) > 0; {
		for ; len(unstarted) > 0 && runningCount < maxRunningTxnCount; unstarted = unstarted[1:] {
			runningCount++
			go s.runTxn(ctx, unstarted[0], results)
		}
		nextBatches := batches
		if len(unstarted) > 0 || endErr != nil {
			nextBatches = nil
		}
		select {
		case unstarted = <-nextBatches:
		case first := <-results:
			response, resultCount := combineResults(first, results)
			runningCount -= resultCount
			err := stream.SendMsg(response)
			if err != nil {
				return err
			}
		case endErr = <-receiveError:
		case <-stopping:
			unstarted, stopping, receiveError, endErr = nil, nil, nil, status.ErrWriteNotSent
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if errors.Is(endErr, io.EOF) {
		return nil
	}
	return endErr
}

func receiveTxnBatches(stream deltapb.Delta_ExecuteTxnsServer, batches chan<- []*deltapb.Txn) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		select {
		case batches <- request.Txns:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

// combineResults appends the waiting results to response. Concatenated messages parse as one.
func combineResults(response mem.BufferSlice, results <-chan mem.BufferSlice) (_ mem.BufferSlice, resultCount int) {
	for resultCount = 1; ; resultCount++ {
		select {
		case next := <-results:
			response = append(response, next...)
		default:
			return response, resultCount
		}
	}
}

// runTxn sends results an encoded ExecuteTxnsResponse with the result of txn.
func (s *deltaServer) runTxn(ctx context.Context, txn *deltapb.Txn, results chan<- mem.BufferSlice) {
	const method = pb.KV_Txn_FullMethodName
	start, budget, result := time.Now(), s.reads.newReservation(ctx), &deltapb.TxnResult{Id: txn.Id}
	response, err := s.executeTxnCommand(ctx, txn.Command, budget)
	if err == nil {
		s.fillHeader(response.Header)
		result.Response, err = proto.Marshal(response)
	}
	if err != nil {
		err = s.convertError(method, err)
		result.ErrorCode, result.ErrorMessage = uint32(grpcstatus.Code(err)), grpcstatus.Convert(err).Message()
	}
	s.metrics.recordCall(method, err, time.Since(start))
	encoded, _ := proto.Marshal(&deltapb.ExecuteTxnsResponse{Results: []*deltapb.TxnResult{result}}) // Error messages are valid UTF-8.
	message := budget.transferTo(mem.BufferSlice{mem.SliceBuffer(encoded)})
	select {
	case results <- message:
	case <-ctx.Done():
		message.Free()
	}
}

func (s *deltaServer) executeTxnCommand(ctx context.Context, received []byte, budget *reservation) (*pb.TxnResponse, error) {
	err := s.admitCall(ctx, pb.KV_Txn_FullMethodName)
	if err != nil {
		return nil, err
	}
	checked, err := mvcc.CheckTxnCommand(received)
	switch {
	case err != nil:
		return nil, err
	case !isSingleKeyWrite(checked.Request):
		return nil, errNotSingleKeyWrite
	case s.keys.exceedsTxnLimits(checked.Request):
		return nil, rpctypes.ErrGRPCTooManyOps
	default:
		return s.keys.executeWriteTxn(ctx, checked.Command, checked.RequestBytes, budget)
	}
}
