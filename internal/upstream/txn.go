package upstream

import (
	"context"
	"errors"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// A batch ends with the command that reaches maxBatchBytes. txnFramingBytes bounds the other bytes of a deltapb.Txn.
	maxBatchBytes   = 256 << 10
	txnFramingBytes = 24
	// maxUnsentBytes bounds the commands that wait for a congested connection.
	maxUnsentBytes = 4 << 20
)

// txnStream sends the transactions of one session. Those that arrive during a send form the next batch.
type txnStream struct {
	mutex sync.Mutex
	// wake is nil until the first transaction.
	wake        chan struct{}
	lastID      uint64
	unsent      []*deltapb.Txn
	unsentBytes int
	// pending has the sent and the unsent transactions. It is nil after the stream has ended.
	pending map[uint64]chan<- txnResult
}

type txnResult struct {
	response []byte
	err      error
}

// ExecuteTxn sends a command of deltapb.Txn, and returns the serialized TxnResponse.
func (l *Link) ExecuteTxn(ctx context.Context, command []byte) (response []byte, err error) {
	results := make(chan txnResult, 1)
	err = l.runCall(ctx, false, func(session *Session) error {
		err := session.txns.addTxn(session, command, results)
		if err != nil {
			return err
		}
		select {
		case result := <-results:
			response = result.response
			return result.err
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return response, err
}

func (s *txnStream) addTxn(session *Session, command []byte, results chan<- txnResult) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.wake == nil:
		s.wake, s.pending = make(chan struct{}, 1), map[uint64]chan<- txnResult{}
		go s.runStream(session)
	case s.pending == nil:
		return status.ErrWriteNotSent
	case s.unsentBytes >= maxUnsentBytes:
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	s.lastID++
	s.unsent, s.unsentBytes = append(s.unsent, &deltapb.Txn{Id: s.lastID, Command: command}), s.unsentBytes+len(command)
	s.pending[s.lastID] = results
	select {
	case s.wake <- struct{}{}:
	default:
	}
	return nil
}

// runStream outlives its session until the connection is closed, so that a stopping server can send the last results.
func (s *txnStream) runStream(session *Session) {
	stream, err := session.ExecuteTxns(context.WithoutCancel(session.Context))
	if err == nil {
		go s.sendBatches(stream)
	}
	for err == nil {
		var response *deltapb.ExecuteTxnsResponse
		response, err = stream.Recv()
		s.deliverResults(response.GetResults())
	}
	session.endSession(err)
	s.failPending(convertError(session.Context, err))
}

func (s *txnStream) sendBatches(stream deltapb.Delta_ExecuteTxnsClient) {
	for range s.wake {
		for batch := s.takeBatch(); len(batch) > 0; batch = s.takeBatch() {
			if stream.Send(&deltapb.ExecuteTxnsRequest{Txns: batch}) != nil {
				return
			}
		}
	}
}

func (s *txnStream) takeBatch() []*deltapb.Txn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	txnCount, sizeBytes := 0, 0
	for ; txnCount < len(s.unsent) && sizeBytes+txnCount*txnFramingBytes < maxBatchBytes; txnCount++ {
		sizeBytes += len(s.unsent[txnCount].Command)
	}
	batch := slices.Clone(s.unsent[:txnCount])
	s.unsent, s.unsentBytes = slices.Delete(s.unsent, 0, txnCount), s.unsentBytes-sizeBytes
	return batch
}

func (s *txnStream) deliverResults(results []*deltapb.TxnResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, result := range results {
		s.finishTxn(result.Id, txnResult{result.Response, grpcstatus.Error(codes.Code(result.ErrorCode), result.ErrorMessage)})
	}
}

func (s *txnStream) failPending(streamErr error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, txn := range s.unsent {
		s.finishTxn(txn.Id, txnResult{err: status.ErrWriteNotSent})
	}
	if !errors.Is(streamErr, status.ErrWriteNotSent) {
		streamErr = rpctypes.ErrGRPCTimeoutDueToConnectionLost
	}
	for id := range s.pending {
		s.finishTxn(id, txnResult{err: streamErr})
	}
	close(s.wake)
	s.unsent, s.pending = nil, nil
}

// finishTxn requires s.mutex.
func (s *txnStream) finishTxn(id uint64, result txnResult) {
	results, isPending := s.pending[id]
	if isPending {
		delete(s.pending, id)
		results <- result
	}
}
