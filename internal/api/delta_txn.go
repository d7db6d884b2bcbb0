package api

import (
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/status"
)

// maxRunningTxnCount bounds the transactions of one stream whose result is not sent. Flow control holds the others back.
const maxRunningTxnCount = 4096

// maxTxnResponseBytes is the size at which a response takes no more results.
const maxTxnResponseBytes = 256 << 10

// decodedTxnBytes is the memory of a deltapb.Txn besides its command.
const decodedTxnBytes = 96

// Checking a delta takes tens of microseconds, so a stream with more than maxInlineTxnCount running transactions starts
// them on several goroutines, in chunks of txnChunkSize.
const (
	maxInlineTxnCount = 32
	txnChunkSize      = 16
)

var errNotSingleKeyWrite = grpcstatus.Errorf(codes.InvalidArgument,
	"revstore: a transaction of ExecuteTxns must write, and have at most %d single-key comparisons and one single-key operation in each branch, without ignore_value",
	limit.MaxOrdinaryCost-1)

// isSingleKeyWrite reports whether ExecuteTxns accepts request. The response of such a request cannot delay the others
// of its stream for long.
func isSingleKeyWrite(request *pb.TxnRequest) bool {
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		for index, op := range branch {
			if index > 0 || op.GetRequestTxn() != nil {
				return false
			}
		}
	}
	isReadOnly, _ := reads.Classify(request)
	return !isReadOnly && limit.EstimateCost(request) <= limit.MaxOrdinaryCost
}

// newTxnSlots returns the limit on the transactions of all streams whose result is not queued for its client. A result
// of up to mvcc.UnaccountedBytes has no reservation, and its size is unknown until the transaction is applied.
func newTxnSlots(budget membudget.Budget) *admission.FairSemaphore {
	return admission.NewFairSemaphore(int64(countTxnSlots(budget)))
}

func countTxnSlots(budget membudget.Budget) int {
	return max(budget.GetBytes(membudget.ApplyResults)/mvcc.UnaccountedBytes, txnChunkSize)
}

// txnCall is the state of one call of ExecuteTxns. As with an inlineWriter, the usual transaction needs no goroutine.
type txnCall struct {
	*deltaServer
	ctx    context.Context
	stream *grpcserver.Stream
	guard  *accessGuard
	// applied has room for all running transactions.
	applied chan *streamedTxn
	// results carries an encoded ExecuteTxnsResponse from each transaction that has a goroutine.
	results chan mem.BufferSlice
	// starterSlots has an element for each goroutine of startTxns.
	starterSlots chan struct{}
	cancelable   cancelableTxns
}

// streamedTxn is a running transaction of a txnCall.
type streamedTxn struct {
	id uint64
	// ctx ends when the client cancels the transaction. command is nil once the transaction has started.
	ctx       context.Context
	cancel    context.CancelFunc
	command   []byte
	startTime time.Time
	// elapsed is deltapb.Txn.ElapsedMillis. The last proxy applies the deadline to a transaction without a goroutine.
	elapsed  time.Duration
	response any
	err      error
}

// ExecuteTxns ends by itself at a shutdown, after the results of the transactions that it has started.
func (s *deltaServer) ExecuteTxns(stream deltapb.Delta_ExecuteTxnsServer) error {
	ctx := stream.Context()
	call := &txnCall{deltaServer: s, ctx: ctx, applied: make(chan *streamedTxn, min(maxRunningTxnCount, countTxnSlots(s.Memory))), results: make(chan mem.BufferSlice)}
	call.stream, call.guard = grpcserver.GetStream(ctx), getAccessGuard(ctx)
	call.starterSlots = make(chan struct{}, runtime.GOMAXPROCS(0))
	call.cancelable.byID = map[uint64]*streamedTxn{}
	chunks := make(chan []*streamedTxn)
	receiveError := make(chan error, 1)
	// The channel is a parameter, because a shutdown sets the variable to nil.
	go func(result chan<- error) { result <- call.receiveTxnBatches(stream, chunks) }(receiveError)

	// Each running transaction holds one of txnSlots.
	runningCount := 0
	defer func() {
		call.discardResults()
		s.txnSlots.Release(int64(runningCount))
	}()
	var endErr error
	for stopping := s.stopping; endErr == nil || runningCount > 0; {
		nextChunks := chunks
		if runningCount+txnChunkSize > maxRunningTxnCount || endErr != nil {
			nextChunks = nil
		}
		var response mem.BufferSlice
		resultCount := 0
		select {
		case txns := <-nextChunks:
			runningCount += len(txns)
			call.startTxns(txns, runningCount > maxInlineTxnCount)
		case first := <-call.applied:
			response, resultCount = call.takeAppliedResults(first)
		case response = <-call.results:
			resultCount = 1
		case endErr = <-receiveError:
		case <-stopping:
			stopping, receiveError, endErr = nil, nil, status.ErrWriteNotSent
		case <-ctx.Done():
			return ctx.Err()
		}
		if resultCount == 0 {
			continue
		}
		waitingCount, err := call.queueResults(response)
		if err != nil {
			return err
		}
		runningCount -= resultCount + waitingCount
		s.txnSlots.Release(int64(resultCount + waitingCount))
	}
	if errors.Is(endErr, io.EOF) {
		return nil
	}
	return endErr
}

// receiveTxnBatches passes each element of chunks together with one of txnSlots for each of its transactions.
func (c *txnCall) receiveTxnBatches(stream deltapb.Delta_ExecuteTxnsServer, chunks chan<- []*streamedTxn) error {
	var memory limit.Allocation
	defer memory.Release()
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		c.cancelable.cancelTxns(request.CanceledIds)
		sizeBytes := proto.Size(request) + len(request.Txns)*decodedTxnBytes
		if sizeBytes > mvcc.UnaccountedBytes && !c.limiter.TryChargeRequest(&memory, sizeBytes) {
			return status.ErrWriteNotSent // After any other error, a proxy must report an unknown outcome.
		}
		for txns := range slices.Chunk(request.Txns, txnChunkSize) {
			err = c.acquireSlots(int64(len(txns)))
			if err != nil {
				return err
			}
			select {
			case chunks <- c.cancelable.addTxns(c.ctx, txns):
			case <-c.ctx.Done():
				c.txnSlots.Release(int64(len(txns)))
				return c.ctx.Err()
			}
		}
		memory.Release()
	}
}

// acquireSlots returns with slotCount of txnSlots, at a time when the stream can queue results.
func (c *txnCall) acquireSlots(slotCount int64) error {
	connection := grpcserver.GetStream(c.ctx)
	for {
		err := connection.WaitUntilWritable()
		if err == nil {
			err = c.txnSlots.Acquire(c.ctx, slotCount)
		}
		if err != nil || connection.IsWritable() {
			return err
		}
		c.txnSlots.Release(slotCount)
	}
}

// discardResults empties c.applied, which the callbacks of the running transactions retain after the end of the call.
func (c *txnCall) discardResults() {
	for len(c.applied) > 0 {
		<-c.applied
	}
}

// startTxns waits only for a free element of starterSlots if isParallel is set.
func (c *txnCall) startTxns(txns []*streamedTxn, isParallel bool) {
	if !isParallel {
		c.startChunk(txns)
		return
	}
	c.starterSlots <- struct{}{}
	go func() {
		c.startChunk(txns)
		<-c.starterSlots
	}()
}

func (c *txnCall) startChunk(txns []*streamedTxn) {
	for _, txn := range txns {
		c.startTxn(txn)
	}
	if c.Proxy == nil {
		c.Member.FlushProposals()
	}
}

func (c *txnCall) startTxn(txn *streamedTxn) {
	command := txn.command
	txn.command = nil
	checked, err := c.checkTxn(command)
	switch {
	case auth.IsDenial(err) && !c.stream.IsFromProxy(): // A proxy repeats a denied transaction as a unary call.
		go c.runTxn(txn, func(budget *limit.Reservation) (*pb.TxnResponse, error) {
			err := c.confirmDenial(txn.ctx, pb.KV_Txn_FullMethodName, nil, func() (err error) {
				checked, err = c.checkTxn(command)
				return err
			})
			if err != nil {
				return nil, err
			}
			return c.executeCheckedTxn(txn, checked, budget)
		})
	case err != nil:
		txn.err = err
		c.applied <- txn
	case c.canProposeAtOnce() && checked.RequestBytes < c.MaxRequestBytes:
		c.Member.QueueProposal(txn.ctx, checked.Command, func(result mvcc.Result, err error) {
			if c.ctx.Err() == nil {
				txn.response, txn.err = unpackResult(result, err)
				c.applied <- txn
			}
		})
	default:
		go c.runTxn(txn, func(budget *limit.Reservation) (*pb.TxnResponse, error) {
			return c.executeCheckedTxn(txn, checked, budget)
		})
	}
}

func (c *txnCall) executeCheckedTxn(txn *streamedTxn, checked mvcc.CheckedTxn, budget *limit.Reservation) (*pb.TxnResponse, error) {
	ctx := deadline.SetStartTime(txn.ctx, txn.startTime.Add(-txn.elapsed))
	if err := c.admitCall(ctx, pb.KV_Txn_FullMethodName); err != nil {
		return nil, err
	}
	return c.keys.executeWriteTxn(ctx, checked.Command, checked.RequestBytes, 0, budget)
}

func (c *txnCall) checkTxn(command []byte) (checked mvcc.CheckedTxn, err error) {
	err = c.interceptHeaders(pb.KV_Txn_FullMethodName, admission.GetClient(c.ctx), nil)
	if err == nil && !c.Backend.GetStatus().IsServing {
		err = status.ErrWriteNotSent // A goroutine for each refusal would delay the member that is catching up.
	}
	var named auth.Identity
	if err == nil {
		command, named, err = mvcc.RemoveHeader(command)
	}
	if err == nil {
		checked, err = mvcc.CheckTxnCommand(command)
	}
	granted := c.guard.identifyTxn(named)
	switch {
	case err != nil:
	case !isSingleKeyWrite(checked.Request):
		err = errNotSingleKeyWrite
	default:
		err = c.keys.admitWrite(granted, checked.Request)
	}
	if err == nil {
		err = c.Backend.GetStore().CertifyTxn(&checked)
		checked.Command = c.Backend.GetStore().AddHeader(checked.Command, granted.caller)
	}
	return checked, err
}

// takeAppliedResults encodes the results of first and of transactions that wait in c.applied. Those with reads to
// complete share one goroutine instead.
func (c *txnCall) takeAppliedResults(first *streamedTxn) (response mem.BufferSlice, resultCount int) {
	waitingCount, sizeBytes := len(c.applied), 0
	results := make([]*deltapb.TxnResult, 0, 1+waitingCount)
	var incomplete []*streamedTxn
	addTxn := func(txn *streamedTxn) {
		_, isPending := txn.response.(*mvcc.PendingTxn)
		if isPending {
			incomplete = append(incomplete, txn)
			return
		}
		result := c.finishTxn(txn)
		results, sizeBytes = append(results, result), sizeBytes+len(result.Response)
	}
	for addTxn(first); waitingCount > 0 && sizeBytes < maxTxnResponseBytes; waitingCount-- {
		addTxn(<-c.applied)
	}
	if len(incomplete) > 0 {
		go c.completeTxns(incomplete)
	}
	return encodeTxnResults(results...), len(results)
}

// completeTxns discards the results of the later transactions before a wait, since nothing counts their memory.
func (c *txnCall) completeTxns(txns []*streamedTxn) {
	discardIndex := 0
	for index, txn := range txns {
		if c.ctx.Err() != nil {
			return
		}
		txns[index] = nil // Its response is garbage once it is sent.
		pending := txn.response.(*mvcc.PendingTxn)
		c.runTxn(txn, func(budget *limit.Reservation) (*pb.TxnResponse, error) {
			if txn.ctx.Err() != nil {
				return nil, txn.ctx.Err() // Nobody would read the ranges.
			}
			return c.keys.completeTxn(pending, budget, func() {
				for _, next := range txns[max(index+1, discardIndex):] {
					next.response.(*mvcc.PendingTxn).DiscardRanges()
				}
				discardIndex = len(txns)
			})
		})
	}
}

// runTxn sends the result of execute, which may wait, to c.results.
func (c *txnCall) runTxn(txn *streamedTxn, execute func(*limit.Reservation) (*pb.TxnResponse, error)) {
	budget := c.newReservation(c.ctx)
	txn.response, txn.err = execute(budget)
	message := budget.TransferTo(encodeTxnResults(c.finishTxn(txn)))
	select {
	case c.results <- message:
	case <-c.ctx.Done():
		message.Free()
	}
}

func (c *txnCall) finishTxn(txn *streamedTxn) *deltapb.TxnResult {
	c.cancelable.removeTxn(txn)
	result := &deltapb.TxnResult{Id: txn.id}
	response, err := c.finishUnary(pb.KV_Txn_FullMethodName, txn.startTime, txn.response, txn.err)
	if err == nil {
		result.Response, err = proto.Marshal(response.(*pb.TxnResponse))
	}
	if err != nil {
		result.ErrorCode, result.ErrorMessage = uint32(grpcstatus.Code(err)), grpcstatus.Convert(err).Message()
	}
	return result
}

func encodeTxnResults(results ...*deltapb.TxnResult) mem.BufferSlice {
	encoded, _ := proto.Marshal(&deltapb.ExecuteTxnsResponse{Results: results}) // Error messages are valid UTF-8.
	return mem.BufferSlice{mem.SliceBuffer(encoded)}
}

// queueResults queues response, and waitingCount elements of c.results. Each stays a message of its own, because its last
// buffer decides whether it counts as unread. It never waits for the client, which would retain the slots.
func (c *txnCall) queueResults(response mem.BufferSlice) (waitingCount int, err error) {
	connection := grpcserver.GetStream(c.ctx)
	var output grpcserver.Batch
	defer output.Flush()
	for ; ; waitingCount++ {
		err = connection.QueueMessage(&output, response)
		if err != nil {
			return waitingCount, err
		}
		select {
		case response = <-c.results:
		default:
			return waitingCount, nil
		}
	}
}
