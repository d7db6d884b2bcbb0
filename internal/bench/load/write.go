package load

import (
	"errors"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

// schedule places an operation in the run.
type schedule struct {
	step *result.StepRecord
	time time.Duration // Since the session's epoch.
}

// write is a compare-and-swap of an acquired object, which it releases when its outcome is known.
type write struct {
	schedule
	object    *object
	key       []byte
	value     []byte // The workload appends the body, and startWrite the trailer.
	lease     int64
	isDelete  bool
	isExpired bool   // The key will be deleted by its lease before the run ends.
	onApplied func() // Optional.

	session        *Session
	request        rpc.Message
	checksum       uint64
	revisionBefore int64 // The highest acknowledged revision when the write began.
	isRetry        bool  // The write is counted as failed.
	// unknownAttemptCount is the number of attempts of request that may have been applied, or may still be.
	unknownAttemptCount int
}

// writePool recycles value buffers and request messages. Fresh memory costs page faults, which
// dominated the cost of a write.
var writePool = sync.Pool{New: func() any { return new(write) }}

func newPut(at schedule, object *object, key []byte) *write {
	w := writePool.Get().(*write)
	*w = write{schedule: at, object: object, key: key, request: w.request, value: w.value[:0]}
	return w
}

func newDelete(at schedule, object *object, key []byte) *write {
	w := newPut(at, object, key)
	w.isDelete = true
	return w
}

func (s *Session) startWrite(w *write) {
	w.session = s
	s.inFlightCount.Add(1)
	w.sendFirstAttempt()
}

func (w *write) sendFirstAttempt() {
	s := w.session
	if w.isDelete {
		w.request = rpc.EncodeMessage(newCompareAndSwap(w.key, w.object.modRevision, newDeleteOperation(w.key, nil)))
	} else {
		trailer := dataset.Trailer{ScheduledTime: w.time, Share: uint16(s.config.ShareIndex), PreviousHash: w.object.hash}
		w.value, w.checksum = dataset.AppendTrailer(w.value, w.key, w.object.version+1, trailer)
		w.request = rpc.BuildMessage(w.request, func(buffer []byte) []byte {
			return appendGuardedPut(buffer, w.key, w.value, w.object.modRevision, w.lease)
		})
	}
	w.revisionBefore, w.unknownAttemptCount = s.acknowledgedRevision.Load(), 0
	w.sendRequest()
}

func (w *write) sendRequest() {
	if err := w.session.getWriters(w.key).StartCall(pb.KV_Txn_FullMethodName, w.request, w.handleEnd); err != nil {
		w.handleError("", err)
	}
}

func (w *write) finishWrite() {
	w.object.release()
	w.session.inFlightCount.Add(-1)
	writePool.Put(w)
}

func (w *write) handleEnd(endpoint string, encoded []byte, err error) {
	if err != nil {
		w.handleError(endpoint, err)
		return
	}
	s, endTime := w.session, w.session.getElapsed()
	isApplied, err := w.applyResponse(encoded)
	if err != nil {
		s.fail(fmt.Errorf("write to %s: %w", endpoint, err))
		return
	}
	if !isApplied { // The create becomes an update.
		w.value = dataset.TrimTrailer(w.value)
		go w.sendFirstAttempt()
		return
	}
	s.recorder.recordWrite(w.schedule, endTime)
	if w.onApplied != nil {
		w.onApplied()
	}
	w.finishWrite()
}

// handleError repeats a write whose outcome is unknown. The first definite answer says which revision it received.
func (w *write) handleError(endpoint string, err error) {
	s := w.session
	if !rpc.IsRefused(err) && !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		w.unknownAttemptCount++
	}
	if w.isRetry {
		s.recorder.recordFailedAttempt(w.step, endpoint, err)
	} else {
		s.recorder.recordError(w.schedule, endpoint, err)
		if w.unknownAttemptCount == 0 {
			w.finishWrite() // If the server applied it nevertheless, the digests will differ.
			return
		}
	}
	if waitTime := s.getElapsed() - w.time; !rpc.IsTransient(err) || waitTime > rpc.RetryTimeout {
		s.fail(fmt.Errorf("write of key %q has no outcome after %s: %w", w.key, waitTime, err))
	} else if s.ctx.Err() == nil {
		w.isRetry = true
		// The delay grows with the age of the write, so that retries do not prolong an overload.
		time.AfterFunc(min(max(rpc.RetryDelay, waitTime/8), time.Second), w.sendRequest)
	}
}

// applyResponse verifies and records the answer. It reports false if a late create has made the comparison fail.
func (w *write) applyResponse(encoded []byte) (isApplied bool, err error) {
	revision, isAppliedPut := decodePutResponse(encoded)
	if isAppliedPut && !w.isDelete {
		return true, w.recordApplied(revision, true)
	}
	response := new(pb.TxnResponse)
	err = proto.Unmarshal(encoded, response)
	if err != nil {
		return false, err
	}
	if !response.Succeeded {
		return w.applyConflict(response)
	}
	operation := getOnlyResponse(response)
	if w.isDelete && operation.GetResponseDeleteRange().GetDeleted() != 1 || !w.isDelete && operation.GetResponsePut() == nil {
		return false, result.NewWrongAnswer("Txn on key %q succeeded with the responses %q", w.key, response.Responses)
	}
	return true, w.recordApplied(response.Header.GetRevision(), true)
}

// applyConflict is applyResponse for a failed comparison.
func (w *write) applyConflict(response *pb.TxnResponse) (isApplied bool, err error) {
	actual, err := parseVersion(w.key, getOnlyResponse(response).GetResponseRange().GetKvs())
	switch {
	case err != nil:
		return false, err
	case w.unknownAttemptCount > 0 && !w.isDelete && actual == w.object.getSuccessor(actual.modRevision, w.checksum, w.lease):
		w.unknownAttemptCount--
		return true, w.recordApplied(actual.modRevision, true)
	case w.unknownAttemptCount > 0 && w.isDelete:
		err = w.recordApplied(response.Header.GetRevision(), false)
		if err != nil || actual.version == 0 {
			return true, err
		}
	default:
		w.session.pendingCreates.addAttempts(w)
	}
	return w.isDelete, w.session.adoptLateCreate(w.object, w.key, actual)
}

// recordApplied records the write at revision. For a delete that an earlier attempt applied, that is an upper bound.
func (w *write) recordApplied(revision int64, isRevisionExact bool) error {
	s := w.session
	if revision <= w.revisionBefore {
		return result.NewWrongAnswer("write of key %q got revision %d after revision %d was acknowledged", w.key, revision, w.revisionBefore)
	}
	if w.isDelete {
		minRevision := w.revisionBefore + 1
		if isRevisionExact {
			minRevision = revision
		}
		s.pendingCreates.recordDelete(w.object, minRevision)
		s.recordApplied(w.key, getDeleteDigest(w.key, w.object.hash), revision, isRevisionExact)
		w.object.objectVersion = objectVersion{}
		return nil
	}
	s.pendingCreates.addAttempts(w)
	w.object.objectVersion = w.object.getSuccessor(revision, w.checksum, w.lease)
	digest := result.Digest{EventCount: 1, Content: w.object.hash}
	if w.isExpired {
		digest.Add(getDeleteDigest(w.key, w.object.hash))
	}
	s.recordApplied(w.key, digest, revision, true)
	return nil
}
