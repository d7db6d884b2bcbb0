package api

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/stage"
)

// inlineWriter proposes the usual Txn or Put without a goroutine of its own, and answers it from the dispatcher. It
// leaves a call that could wait or be refused before its encoding to the ordinary handler.
type inlineWriter struct {
	*interceptor
	keys       *kvServer
	dispatcher *dispatcher
}

func (w *inlineWriter) registerHandlers(server *grpcserver.Server) {
	server.SetInlineHandler(pb.KV_Txn_FullMethodName, func(stream *grpcserver.Stream, encoded []byte) bool {
		request := new(pb.TxnRequest)
		return w.canProposeAtOnce() && proto.Unmarshal(encoded, request) == nil &&
			w.tryPropose(stream, pb.KV_Txn_FullMethodName, request, len(encoded))
	})
	server.SetInlineHandler(pb.KV_Put_FullMethodName, func(stream *grpcserver.Stream, encoded []byte) bool {
		put := new(pb.PutRequest)
		request := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
		return w.canProposeAtOnce() && proto.Unmarshal(encoded, put) == nil &&
			w.tryPropose(stream, pb.KV_Put_FullMethodName, request, proto.Size(request))
	})
}

// canProposeAtOnce reports whether this is a member whose state admits every write.
func (s *service) canProposeAtOnce() bool {
	member := s.Backend.GetStatus()
	return s.Proxy == nil && member.IsServing && !member.IsStalled && member.LeaderID != 0 && !s.Backend.GetStore().IsMigrating()
}

func (w *inlineWriter) tryPropose(stream *grpcserver.Stream, method string, request *pb.TxnRequest, requestBytes int) bool {
	isReadOnly, _ := reads.Classify(request)
	needsLeader := stream.HasMetadata(rpctypes.MetadataRequireLeaderKey)
	if isReadOnly || needsLeader || stream.HasMetadata(rpcmeta.ElapsedKey) || requestBytes >= w.MaxRequestBytes ||
		limit.EstimateCost(request) > limit.MaxOrdinaryCost || len(listPastRanges(request)) > 0 {
		return false
	}
	granted := w.identifyCaller(stream, true)
	if w.keys.admitWrite(granted, request) != nil {
		return false // The ordinary handler reports the error.
	}
	stream.DeferWork(&inlineWrite{
		writer: w, stream: stream, method: method, request: request, access: granted.access, caller: granted.caller,
		startTime: time.Now(), stageStart: stage.StartSample(),
	})
	return true
}

// inlineWrite is a proposed call.
type inlineWrite struct {
	writer    *inlineWriter
	stream    *grpcserver.Stream
	method    string
	request   *pb.TxnRequest // nil once it is encoded.
	access    *auth.State    // It has identified caller.
	caller    auth.Identity
	startTime time.Time
	// stageStart is the start of the encoding, and later of the response.
	stageStart stage.Sample
	response   any
	err        error
}

// RunWork implements grpcserver.DeferredWork. It may read the old value from disk.
func (w *inlineWrite) RunWork() {
	store := w.writer.Backend.GetStore()
	command, err := store.EncodeWriteTxn(w.request)
	w.request = nil
	w.writer.dispatcher.encodeStage.FinishSample(w.stageStart)
	if err != nil {
		w.handleResult(mvcc.Result{}, err)
		return
	}
	w.writer.Member.QueueProposal(w.stream, store.AddHeader(command, w.caller), w.handleResult)
}

func (w *inlineWrite) handleResult(result mvcc.Result, err error) {
	w.response, w.err = unpackResult(result, err)
	w.stageStart = stage.StartSample()
	w.writer.dispatcher.addTask(w)
}

func (w *inlineWrite) runTask(batch *grpcserver.Batch) {
	switch response := w.response.(type) {
	case *mvcc.PendingTxn:
		go w.completeReads(response)
	case *pb.TxnResponse:
		w.sendResponse(batch, w.selectResponse(response), w.writer.convertOutdatedDenial(w.stream, w.access, w.err))
	default:
		w.sendResponse(batch, nil, w.writer.convertOutdatedDenial(w.stream, w.access, w.err))
	}
}

// completeReads can wait for memory and for storage.
func (w *inlineWrite) completeReads(pending *mvcc.PendingTxn) {
	budget := w.writer.newReservation(w.stream.Context())
	completed, err := w.writer.keys.completeTxn(pending, budget, func() {})
	var response any
	if err == nil {
		response, err = w.writer.encodeIfReserved(w.selectResponse(completed), budget)
	}
	w.sendResponse(nil, response, err)
}

func (w *inlineWrite) selectResponse(response *pb.TxnResponse) any {
	if w.method == pb.KV_Put_FullMethodName && w.err == nil {
		return response.Responses[0].GetResponsePut()
	}
	return response
}

func (w *inlineWrite) sendResponse(batch *grpcserver.Batch, response any, err error) {
	response, err = w.writer.finishUnary(w.method, w.startTime, response, err)
	w.stream.Respond(batch, response, err)
	w.writer.dispatcher.respondStage.FinishSample(w.stageStart)
}
