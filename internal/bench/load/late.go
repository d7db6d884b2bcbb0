package load

import (
	"cmp"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
)

// pendingCreates holds the attempts of creates that may still be applied. The comparison of an update or a delete never
// holds again once one attempt is applied, but that of a create does whenever its key has been deleted.
type pendingCreates struct {
	mutex sync.Mutex
	keys  map[*object]*pendingKey
}

type pendingKey struct {
	key []byte
	// deleteRevision is at most the revision of the key's latest delete.
	deleteRevision int64
	attemptCounts  map[createContent]int
}

type createContent struct {
	checksum uint64
	lease    int64
}

// addAttempts takes over the unknown attempts of w. Those of a key that its lease deletes fail for the lack of the lease.
func (p *pendingCreates) addAttempts(w *write) {
	if w.unknownAttemptCount == 0 || w.object.version > 0 || w.isExpired {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.keys == nil {
		p.keys = map[*object]*pendingKey{}
	}
	if p.keys[w.object] == nil {
		p.keys[w.object] = &pendingKey{key: w.key, attemptCounts: map[createContent]int{}}
	}
	p.keys[w.object].attemptCounts[createContent{w.checksum, w.lease}] += w.unknownAttemptCount
}

func (p *pendingCreates) recordDelete(deleted *object, minRevision int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pending := p.keys[deleted]
	if pending != nil {
		pending.deleteRevision = minRevision
	}
}

// takeAttempt reports whether a pending attempt on the absent object produces actual, and removes that attempt.
func (p *pendingCreates) takeAttempt(absent *object, actual objectVersion) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pending := p.keys[absent]
	if pending == nil || actual.createRevision <= pending.deleteRevision {
		return false
	}
	for content, count := range pending.attemptCounts {
		if count > 0 && actual == (objectVersion{}).getSuccessor(actual.createRevision, content.checksum, content.lease) {
			pending.attemptCounts[content]--
			return true
		}
	}
	return false
}

// adoptLateCreate handles actual, which differs from the acknowledged version of key. Only a pending create explains that.
func (s *Session) adoptLateCreate(acquired *object, key []byte, actual objectVersion) error {
	if acquired.version > 0 || !s.pendingCreates.takeAttempt(acquired, actual) {
		return result.NewWrongAnswer("key %q is %+v, but %+v was acknowledged", key, actual, acquired.objectVersion)
	}
	s.config.Logger.Info("a create with an unknown outcome was applied after a delete", "key", key, "revision", actual.createRevision)
	acquired.objectVersion = actual
	s.recordApplied(key, result.Digest{EventCount: 1, Content: actual.hash}, actual.createRevision, true)
	return nil
}

// resolvePendingCreates creates each absent key that has pending attempts, so that none of them is applied later.
// No operation may be in flight.
func (s *Session) resolvePendingCreates() error {
	var group errgroup.Group
	group.SetLimit(preloadWorkerCount)
	for idle, pending := range s.pendingCreates.keys {
		if idle.version == 0 {
			group.Go(func() error { return s.resolveDeletedKey(idle, pending.key) })
		}
	}
	return group.Wait()
}

// resolveDeletedKey adds one more pending create of key, and adopts whichever has been applied.
func (s *Session) resolveDeletedKey(deleted *object, key []byte) error {
	value, checksum := dataset.AppendTrailer(nil, key, 1, dataset.Trailer{ScheduledTime: s.getElapsed(), Share: uint16(s.config.ShareIndex)})
	s.pendingCreates.addAttempts(&write{object: deleted, key: key, checksum: checksum, unknownAttemptCount: 1})
	var current pb.RangeResponse
	_, err := s.control.CallRaw(s.ctx, pb.KV_Txn_FullMethodName, newCompareAndSwap(key, 0, newPutOperation(key, value, 0)))
	err = cmp.Or(err, s.control.Call(s.ctx, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}, &current))
	if err != nil {
		return err
	}
	actual, err := parseVersion(key, current.Kvs)
	if err != nil {
		return err
	}
	return s.adoptLateCreate(deleted, key, actual)
}
