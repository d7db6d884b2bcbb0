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
	isRetry        bool  // An earlier attempt has an unknown outcome.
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
	if w.isDelete {
		w.request = rpc.EncodeMessage(newCompareAndSwap(w.key, w.object.modRevision, newDeleteOperation(w.key, nil)))
	} else {
		trailer := dataset.Trailer{ScheduledTime: w.time, Share: uint16(s.config.ShareIndex), PreviousHash: w.object.hash}
		w.value, w.checksum = dataset.AppendTrailer(w.value, w.key, w.object.version+1, trailer)
		w.request = rpc.BuildMessage(w.request, func(buffer []byte) []byte {
			return appendGuardedPut(buffer, w.key, w.value, w.object.modRevision, w.lease)
		})
	}
	w.session, w.revisionBefore = s, s.acknowledgedRevision.Load()
	s.inFlightCount.Add(1)
	w.sendRequest()
}

func (w *write) sendRequest() {
	if err := w.session.writers.StartCall(pb.KV_Txn_FullMethodName, w.request, w.handleEnd); err != nil {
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
	err = w.applyResponse(encoded)
	if err != nil {
		s.fail(fmt.Errorf("write to %s: %w", endpoint, err))
		return
	}
	s.recorder.recordWrite(w.schedule, endTime)
	if w.onApplied != nil {
		w.onApplied()
	}
	w.finishWrite()
}

// handleError repeats a write whose outcome is unknown. The compare lets at most one attempt
// apply, and the first definite answer says which revision it received.
func (w *write) handleError(endpoint string, err error) {
	s := w.session
	if w.isRetry {
		s.recorder.recordFailedAttempt(w.step, endpoint, err)
	} else {
		s.recorder.recordError(w.schedule, endpoint, err)
		if rpc.IsRefused(err) || errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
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

func (w *write) applyResponse(encoded []byte) error {
	revision, hasSucceeded := decodePutResponse(encoded)
	if w.isDelete || !hasSucceeded {
		response := new(pb.TxnResponse)
		err := proto.Unmarshal(encoded, response)
		if err == nil {
			revision, err = w.getAppliedRevision(response)
		}
		if err != nil {
			return err
		}
		hasSucceeded = response.Succeeded
	}
	if revision <= w.revisionBefore {
		return result.NewWrongAnswer("write of key %q got revision %d after revision %d was acknowledged", w.key, revision, w.revisionBefore)
	}
	if w.isDelete {
		// After a retry, revision may be later than the delete's, which no stream would then reach.
		w.session.recordApplied(w.key, getDeleteDigest(w.key, w.object.hash), revision, hasSucceeded)
		w.object.objectVersion = objectVersion{}
		return nil
	}
	w.object.objectVersion = w.object.getSuccessor(revision, w.checksum, w.lease)
	digest := result.Digest{EventCount: 1, Content: w.object.hash}
	if w.isExpired {
		digest.Add(getDeleteDigest(w.key, w.object.hash))
	}
	w.session.recordApplied(w.key, digest, revision, true)
	return nil
}

// getAppliedRevision verifies response and returns the revision of the write. For a delete that an
// earlier attempt applied, it returns an upper bound.
func (w *write) getAppliedRevision(response *pb.TxnResponse) (int64, error) {
	operation := getOnlyResponse(response)
	if response.Succeeded {
		if w.isDelete && operation.GetResponseDeleteRange().GetDeleted() != 1 || !w.isDelete && operation.GetResponsePut() == nil {
			return 0, result.NewWrongAnswer("Txn on key %q succeeded with the responses %q", w.key, response.Responses)
		}
		return response.Header.GetRevision(), nil
	}
	actual, err := parseVersion(w.key, operation.GetResponseRange().GetKvs())
	switch {
	case err != nil:
		return 0, err
	case w.isRetry && w.isDelete && actual.version == 0:
		return response.Header.GetRevision(), nil
	case w.isRetry && !w.isDelete && actual == w.object.getSuccessor(actual.modRevision, w.checksum, w.lease):
		return actual.modRevision, nil
	}
	return 0, result.NewWrongAnswer("Txn on key %q failed: the key is %+v, but %+v was acknowledged", w.key, actual, w.object.objectVersion)
}
