package upstream

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// A batch ends with the command that reaches maxBatchBytes. txnFramingBytes bounds the other bytes of a deltapb.Txn.
	maxBatchBytes   = 256 << 10
	txnFramingBytes = 24
	// minUnsentBytes is the lowest limit on the commands that wait for a congested connection.
	minUnsentBytes = 4 << 20
	// A full queue has a reserve of its limit divided by reserveDivisor. That is for the clients whose part of the
	// queue is below the limit divided by guaranteedShareDivisor.
	guaranteedShareDivisor = 64
	reserveDivisor         = 4
	// Results that add up to more than largeResultBytes can delay those behind them on the stream.
	largeResultBytes = 16 << 10
)

// txnStream sends the transactions of one session. Those that arrive during a send form the next batch.
type txnStream struct {
	maxUnsentBytes int

	mutex sync.Mutex
	// wake is nil until the first transaction.
	wake   chan struct{}
	lastID uint64
	// unsent is in ascending order of ids.
	unsent      []unsentTxn
	unsentBytes int
	// clientBytes has each client's part of unsentBytes, unless that is zero.
	clientBytes map[*admission.Client]int
	// canceledIDs are sent transactions whose cancellation is not sent yet.
	canceledIDs []uint64
	// pending has the sent and the unsent transactions. It is nil after the stream has ended.
	pending map[uint64]chan<- txnResult
	// largeResultTime is when resultBytes last exceeded largeResultBytes, and was reset.
	largeResultTime time.Time
	resultBytes     int
	window          sendWindow
}

type unsentTxn struct {
	*deltapb.Txn
	client    *admission.Client
	startTime time.Time
}

type txnResult struct {
	response []byte
	err      error
}

// ExecuteTxn sends a command of deltapb.Txn, and returns the serialized TxnResponse. If ctx ends first, it withdraws the
// command from its queue, or from that of the server.
func (l *FailoverClient) ExecuteTxn(callerCtx context.Context, command []byte) (response []byte, err error) {
	ctx, cancel := context.WithTimeoutCause(callerCtx, deadline.GetTimeout(callerCtx), rpctypes.ErrGRPCTimeout)
	defer cancel()
	results, startTime := make(chan txnResult, 1), deadline.GetStartTime(callerCtx)
	err = l.RunCall(ctx, false, func(session *Session) error {
		id, err := session.txns.addTxn(session, admission.GetClient(callerCtx), command, startTime, results)
		if err != nil {
			return err
		}
		result, hasResult := receiveResult(ctx, results)
		// The server applies the same timeout, but its result can wait behind large ones.
		for !hasResult && callerCtx.Err() == nil && session.mayBeBehindLargeResults(id, startTime) {
			waitCtx, cancel := context.WithTimeout(callerCtx, deltapb.HeartbeatInterval)
			result, hasResult = receiveResult(waitCtx, results)
			cancel()
		}
		if hasResult {
			if errors.Is(result.err, auth.ErrUntrustedProxy) {
				return status.ErrWriteNotSent // The token of the stream is outdated, and the next session gets another.
			}
			response = result.response
			return result.err
		}
		err = cmp.Or(context.Cause(callerCtx), context.Cause(ctx))
		if session.txns.cancelTxn(id) && errors.Is(err, rpctypes.ErrGRPCTimeout) {
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
		return err
	})
	return response, err
}

func receiveResult(ctx context.Context, results <-chan txnResult) (result txnResult, hasResult bool) {
	select {
	case result = <-results:
		return result, true
	case <-ctx.Done():
		return result, false
	}
}

// mayBeBehindLargeResults reports whether the transaction id was sent, and large results have arrived within
// status.RequestTimeout. Those that a proxy receives are not visible here, so one with a leader gets until maxLinkDelay
// after startTime, unless it has stopped answering requests.
func (s *Session) mayBeBehindLargeResults(id uint64, startTime time.Time) bool {
	txns, state := &s.txns, s.state.Load()
	mayProxyWait := state.GetHopCount() > 0 && state.GetLeaderId() != 0 && time.Since(startTime) < maxLinkDelay && s.liveness.lateProbeCount.Load() == 0
	txns.mutex.Lock()
	defer txns.mutex.Unlock()
	return (len(txns.unsent) == 0 || id < txns.unsent[0].Id) &&
		(mayProxyWait || time.Since(txns.largeResultTime) < status.RequestTimeout)
}

func (s *txnStream) addTxn(
	session *Session, client *admission.Client, command []byte, startTime time.Time, results chan<- txnResult,
) (id uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.wake == nil:
		s.wake, s.pending = make(chan struct{}, 1), map[uint64]chan<- txnResult{}
		go s.runStream(session)
	case s.pending == nil:
		return 0, status.ErrWriteNotSent
	case s.unsentBytes >= s.maxUnsentBytes && s.clientBytes[client] >= s.maxUnsentBytes/guaranteedShareDivisor,
		s.unsentBytes >= s.maxUnsentBytes+s.maxUnsentBytes/reserveDivisor:
		return 0, rpctypes.ErrGRPCRequestTooManyRequests
	}
	s.lastID++
	s.unsent = append(s.unsent, unsentTxn{&deltapb.Txn{Id: s.lastID, Command: command}, client, startTime})
	s.addUnsentBytes(client, len(command))
	s.pending[s.lastID] = results
	s.wakeSender()
	return s.lastID, nil
}

// addUnsentBytes requires s.mutex.
func (s *txnStream) addUnsentBytes(client *admission.Client, sizeBytes int) {
	if s.clientBytes == nil {
		s.clientBytes = map[*admission.Client]int{}
	}
	s.unsentBytes += sizeBytes
	if s.clientBytes[client] += sizeBytes; s.clientBytes[client] == 0 {
		delete(s.clientBytes, client)
	}
}

// cancelTxn leaves a sent transaction pending, so that it counts toward maxSentTxnCount until its result arrives.
func (s *txnStream) cancelTxn(id uint64) (wasUnsent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, wasUnsent := slices.BinarySearchFunc(s.unsent, id, func(txn unsentTxn, id uint64) int {
		return cmp.Compare(txn.Id, id)
	})
	_, isPending := s.pending[id]
	if wasUnsent {
		s.addUnsentBytes(s.unsent[index].client, -len(s.unsent[index].Command))
		s.unsent = slices.Delete(s.unsent, index, index+1)
		delete(s.pending, id)
	} else if isPending {
		s.canceledIDs = append(s.canceledIDs, id)
		s.wakeSender()
	}
	return wasUnsent
}

// wakeSender requires s.mutex, and a stream that has not ended.
func (s *txnStream) wakeSender() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// runStream outlives its session until the connection is closed, so that a stopping server can send the last results.
func (s *txnStream) runStream(session *Session) {
	stream, err := session.ExecuteTxns(context.WithoutCancel(session.Context))
	if err == nil {
		context.AfterFunc(session.Context, s.returnUnsent)
		go s.sendBatches(stream)
	}
	for err == nil {
		var response *deltapb.ExecuteTxnsResponse
		response, err = stream.Recv()
		s.deliverResults(response.GetResults())
	}
	session.endSession(err)
	s.failPending(ConvertError(session.Context, err))
}

func (s *txnStream) sendBatches(stream deltapb.Delta_ExecuteTxnsClient) {
	for range s.wake {
		for batch := s.takeBatch(); len(batch.Txns)+len(batch.CanceledIds) > 0; batch = s.takeBatch() {
			if stream.Send(batch) != nil {
				return
			}
		}
	}
}

func (s *txnStream) takeBatch() *deltapb.ExecuteTxnsRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	txnCount, sizeBytes := 0, 0
	now := time.Now()
	maxCount := min(len(s.unsent), s.window.getMaxCount(now)-(len(s.pending)-len(s.unsent)))
	for ; txnCount < maxCount && sizeBytes+txnCount*txnFramingBytes < maxBatchBytes; txnCount++ {
		sizeBytes += len(s.unsent[txnCount].Command)
	}
	batch := &deltapb.ExecuteTxnsRequest{Txns: make([]*deltapb.Txn, txnCount), CanceledIds: s.canceledIDs}
	for index, txn := range s.unsent[:txnCount] {
		batch.Txns[index], txn.ElapsedMillis = txn.Txn, deadline.GetElapsedMillis(txn.startTime)
		s.addUnsentBytes(txn.client, -len(txn.Command))
	}
	if txnCount > 0 {
		s.window.recordSend(batch.Txns[0].Id, now)
	}
	s.canceledIDs, s.unsent = nil, slices.Delete(s.unsent, 0, txnCount)
	return batch
}

func (s *txnStream) deliverResults(results []*deltapb.TxnResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.window.recordResults(results, time.Now())
	for _, result := range results {
		s.resultBytes += len(result.Response)
		if s.resultBytes > largeResultBytes {
			s.largeResultTime, s.resultBytes = time.Now(), 0
		}
		s.finishTxn(result.Id, txnResult{result.Response, grpcstatus.Error(codes.Code(result.ErrorCode), result.ErrorMessage)})
	}
	if len(s.unsent) > 0 {
		s.wakeSender()
	}
}

// returnUnsent lets the queued transactions move to the next session, instead of waiting for the results of a slow server.
func (s *txnStream) returnUnsent() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failUnsent()
}

// failUnsent requires s.mutex.
func (s *txnStream) failUnsent() {
	for _, txn := range s.unsent {
		s.finishTxn(txn.Id, txnResult{err: status.ErrWriteNotSent})
	}
	s.unsent, s.unsentBytes, s.clientBytes = nil, 0, nil
}

func (s *txnStream) failPending(streamErr error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failUnsent()
	if !errors.Is(streamErr, status.ErrWriteNotSent) {
		streamErr = rpctypes.ErrGRPCTimeoutDueToConnectionLost
	}
	for id := range s.pending {
		s.finishTxn(id, txnResult{err: streamErr})
	}
	close(s.wake)
	s.pending = nil
}

// finishTxn requires s.mutex.
func (s *txnStream) finishTxn(id uint64, result txnResult) {
	results, isPending := s.pending[id]
	if isPending {
		delete(s.pending, id)
		results <- result
	}
}
