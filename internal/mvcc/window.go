package mvcc

import (
	"cmp"
	"fmt"
	"sort"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	// DefaultRetention applies until a policy is set.
	DefaultRetention = time.Hour
	// marksPerWindow bounds the number of time marks. History outlives the window by at most the interval between
	// two of them: one second by default.
	marksPerWindow = 3600
)

// Policy holds the settings that all members must share.
type Policy struct {
	// Retention is the length of the window. With zero there is none, and Compact discards history.
	Retention time.Duration
	// QuotaBytes is the storage size above which a member raises the NOSPACE alarm. Zero means no quota.
	QuotaBytes int64
	// HidesCompacted makes the etcd API refuse the revisions below the last Compact. It requires cluster version 2.
	HidesCompacted bool
}

// GetOldestVisibleRevision returns the revision below which Policy.HidesCompacted hides history, or zero.
func (s *Store) GetOldestVisibleRevision() kv.Revision {
	return s.getSummary().getOldestVisibleRevision()
}

func (s *summary) getOldestVisibleRevision() kv.Revision {
	if !s.policy.HidesCompacted {
		return 0
	}
	return max(0, s.window.compactRevision)
}

// window holds the boundaries of the retained history. None of them decreases.
type window struct {
	// oldestRevision is the oldest readable revision.
	oldestRevision kv.Revision
	// baseRevision is the engine's. It is oldestRevision - 1, which keeps the predecessors of the events at
	// oldestRevision, or oldestRevision after a purge, an import or a NOSPACE alarm.
	baseRevision kv.Revision
	// compactRevision is the argument of the last successful Compact, or -1.
	compactRevision kv.Revision
	// jumpRevision is the target of the last JumpRevision, or zero.
	jumpRevision kv.Revision
	// confirmedRevision is the newest revision that the log proves to have been committed. It is zero before cluster
	// version 5.
	confirmedRevision kv.Revision
	// withdrawnRanges are stored, but not readable. The slice is replaced, never modified, because views share it.
	withdrawnRanges []revisionRange
	// erasureIndex is the result of GetErasureIndex. It is not encoded.
	erasureIndex uint64
	// hasStopped reports that the window has stopped since that erasure. No erasure for that reason precedes
	// nextIdleErasureTime. Neither is encoded.
	hasStopped          bool
	nextIdleErasureTime time.Duration
}

func (w *window) getOldestWatchRevision() kv.Revision { return max(w.baseRevision, w.jumpRevision) + 1 }

// windowlessView omits the predecessors of the events at the compact revision, as etcd does. Kubernetes' conformance
// suite expects a watch from that revision to fail, and it fails for that reason.
type windowlessView struct {
	*sharedView
}

func (v windowlessView) ScanEvents(query storage.EventQuery, visit func(*kv.RevisionHeader, *kv.Event) bool) error {
	return v.sharedView.ScanEvents(query, func(header *kv.RevisionHeader, event *kv.Event) bool {
		if header.Revision <= v.window.compactRevision {
			event = &kv.Event{Current: event.Current, Delta: event.Delta}
		}
		return visit(header, event)
	})
}

// timeMark records that revision was committed by time.
type timeMark struct {
	time     time.Duration
	revision kv.Revision
}

// GetMidpointRevision returns the newest retained revision that is older than half of Policy.Retention, or zero.
func (s *Store) GetMidpointRevision() kv.Revision { return s.getSummary().midpointRevision }

func (a *applier) findMidpointRevision() kv.Revision {
	olderCount := sort.Search(len(a.marks), func(index int) bool { return a.now-a.marks[index].time < a.policy.Retention/2 })
	switch {
	case olderCount > 0:
		return a.marks[olderCount-1].revision
	case a.policy.Retention > 0 && a.window.oldestRevision > kv.InitialRevision:
		return a.window.oldestRevision
	default:
		return 0
	}
}

// advanceWindow drops the history that has left the window. It runs after each batch.
func (a *applier) advanceWindow() {
	if a.policy.Retention <= 0 {
		a.marks = nil
		a.discardBefore(a.window.compactRevision)
		return
	}
	// No revision older than a mark's has been current since the mark's time.
	for len(a.marks) > 0 && a.now-a.marks[0].time >= a.policy.Retention {
		a.discardBefore(a.marks[0].revision)
		a.marks = a.marks[1:]
	}
	if !a.clusterVersion.Has(clusterversion.CommitNotices) {
		a.addMarkIfDue(a.revision)
	}
}

// discardPredecessors is the rule of cluster version 2 that eraseExpiredHistory replaces. It gives up the events at the
// oldest revision whenever puts are refused.
func (a *applier) discardPredecessors() {
	revision := a.window.oldestRevision
	if !a.isOutOfSpace() || revision <= max(a.window.baseRevision, kv.InitialRevision) {
		return
	}
	a.window.baseRevision = revision
	a.engine.SetBaseRevision(revision, revision == a.revision || a.policy.Retention <= 0)
	a.hash = mixHash(a.hash, int64(kindAlarm), int64(revision))
}

func (a *applier) isMarkDue(revision kv.Revision) bool {
	if len(a.marks) == 0 {
		return a.policy.Retention > 0 && revision > a.window.oldestRevision
	}
	last := a.marks[len(a.marks)-1]
	return revision > last.revision && a.now-last.time >= a.policy.Retention/marksPerWindow
}

func (a *applier) addMarkIfDue(revision kv.Revision) {
	if a.isMarkDue(revision) {
		a.marks = append(a.marks, timeMark{a.now, revision})
	}
}

// discardBefore tells the engine at once, not at the end of Apply: the base revision affects the bytes that the engine
// writes, and a snapshot transfer skips only the files that are identical on both members.
func (a *applier) discardBefore(revision kv.Revision) {
	if revision > a.window.oldestRevision {
		a.window.oldestRevision, a.window.baseRevision = revision, revision-1
		a.engine.SetBaseRevision(a.window.baseRevision, false)
		a.hash = mixHash(a.hash, int64(kindCompact), int64(revision))
	}
}

func (a *applier) applyCompact(request *pb.CompactionRequest) (any, error) {
	switch revision := kv.Revision(request.Revision); {
	case revision <= a.window.compactRevision:
		return nil, rpctypes.ErrGRPCCompacted
	case revision > a.revision:
		return nil, rpctypes.ErrGRPCFutureRev
	default:
		a.window.compactRevision = revision
	}
	if a.policy.Retention <= 0 {
		a.discardBefore(a.window.compactRevision)
	}
	return &pb.CompactionResponse{Header: a.getReader().newHeader()}, nil
}

func (a *applier) applyPolicy(payload []byte) error {
	policy, err := a.decodePolicy(payload)
	if err != nil {
		return fmt.Errorf("decode policy: %w", err)
	}
	policy.HidesCompacted = policy.HidesCompacted && a.clusterVersion.Has(clusterversion.HiddenCompaction)
	a.policy = policy
	a.engine.SetQuota(policy.QuotaBytes)
	a.hash = mixHash(a.hash, int64(kindPolicy), int64(policy.Retention), policy.QuotaBytes)
	if policy.HidesCompacted {
		a.hash = mixHash(a.hash, int64(kindPolicy), policyHidesCompactedField)
	}
	return nil
}

func (a *applier) applyPurge(request *historypb.PurgeRequest) (any, error) {
	if request.Revision < 0 {
		return nil, rpctypes.ErrGRPCCompacted
	}
	revision, err := a.getReader().resolveRevision(request.Revision)
	if err != nil {
		return nil, err
	}
	a.window.oldestRevision, a.window.baseRevision = revision, revision
	a.engine.SetBaseRevision(revision, true)
	a.purgeRevision, a.purgeIndex = revision, a.batch.Index
	a.hash = mixHash(a.hash, int64(kindPurge), int64(revision))
	return &historypb.PurgeResponse{OldestRevision: int64(revision)}, nil
}

// JumpRevision prepares a store that was restored from a backup for a new cluster. It makes revision the current
// one, without events. Earlier history stays readable. Reads at the skipped revisions and watches that start at or
// before revision get the compacted error, because clients may have seen those revisions with other content.
func (s *Store) JumpRevision(revision kv.Revision) error {
	a := &s.applier
	if revision <= a.revision {
		return fmt.Errorf("jump to revision %d: store is already at revision %d", revision, a.revision)
	}
	committedRevision := max(cmp.Or(a.lastCommittedRevision, a.revision), a.getConfirmedRevision())
	if err := a.beginJump(revision, committedRevision); err != nil {
		return fmt.Errorf("jump to revision %d: %w", revision, err)
	}
	a.lastCommittedRevision = 0
	a.confirmRevision(revision)
	// Member ids, log indexes and the free space of the earlier cluster mean nothing in the new one.
	a.alarms, a.purgeIndex, a.putUsage = nil, 0, PutUsage{}
	a.clusterStartUnixNanos = 0
	_, err := s.Apply(nil)
	return err
}

// AdvanceCommitTime dates the next revisions of a store that is being restored: offset after its last commit.
// A time in their batches would count as one at which the new cluster was running.
func (s *Store) AdvanceCommitTime(offset time.Duration) {
	s.applier.commitUnixNanos += int64(offset)
}
