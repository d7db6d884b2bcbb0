package simulation

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// maxCommitTimeError is the distance by which the product lets a leader's clock lead the majority's.
const maxCommitTimeError = 250 * time.Millisecond

// version is a comparable version of a key. Its version number is zero for a deletion.
type version struct {
	key, value                          string
	createRevision, modRevision, number int64
	leaseID                             int64
}

func (v version) String() string { return fmt.Sprintf("%s=%.12s@%d", v.key, v.value, v.modRevision) }

func importVersion(v *mvccpb.KeyValue) version {
	return version{string(v.GetKey()), string(v.GetValue()), v.GetCreateRevision(), v.GetModRevision(), v.GetVersion(), v.GetLease()}
}

// change is one revision.
type change struct {
	header kv.RevisionHeader
	events []version
	// previousRevision is lower than the revision before this one only at a jump.
	previousRevision int64
	// earliestTime is a time before which the revision did not exist.
	earliestTime time.Duration
	// restore is nil unless a restore wrote the revision.
	restore *appliedRestore
}

// history is the reference against which every member and every answer is checked.
type history struct {
	continuation
	cluster  *cluster
	changes  []change             // indexed by revision
	versions map[string][]version // by key, oldest first
	keys     []string             // sorted
	writes   map[string]*write    // by value, which is unique
	leases   map[int64]*lease
	// unappliedRestoreCounts counts the proposed restores that were neither applied nor refused, by source revision.
	unappliedRestoreCounts map[int64]int
	// observedRevision is the highest revision that any client has been told.
	observedRevision int64
	// alarmRevisions lists the revisions that were the oldest one during a NOSPACE alarm.
	alarmRevisions []int64
}

// write is a client's attempt to store a value.
type write struct {
	startTime time.Duration
	revision  int64 // at which it was applied, or zero
	isRefused bool
}

// lease has the expiry time, if any, and the time before which its client was promised that it would not expire.
type lease struct{ expiryTime, promisedTime time.Duration }

func newHistory(c *cluster) history {
	return history{
		cluster: c, changes: make([]change, kv.InitialRevision+1),
		versions: map[string][]version{}, writes: map[string]*write{}, leases: map[int64]*lease{},
		unappliedRestoreCounts: map[int64]int{},
	}
}

func (h *history) getRevision() int64 { return int64(len(h.changes) - 1) }

// getVersion returns the zero value if key was not live at revision.
func (h *history) getVersion(key string, revision int64) version {
	versions := h.versions[key]
	if count := sort.Search(len(versions), func(i int) bool { return versions[i].modRevision > revision }); count > 0 && versions[count-1].number > 0 {
		return versions[count-1]
	}
	return version{}
}

func (h *history) listVersions(revision int64) (versions []version) {
	for _, key := range h.keys {
		if current := h.getVersion(key, revision); current.number > 0 {
			versions = append(versions, current)
		}
	}
	return versions
}

// recordChange checks a revision that member id has applied. No revision that any member has applied, and so none that a
// client has seen, may be assigned again.
func (h *history) recordChange(id uint64, applied change) {
	c, revision := h.cluster, int64(applied.header.Revision)
	if h.tryRecordSupersededChange(applied) {
		return
	}
	if revision <= h.getRevision() {
		if expected := h.changes[revision]; applied.header != expected.header || !slices.Equal(applied.events, expected.events) {
			c.reportViolation("revision %d changed: member %d applied %v at %d, another %v at %d", revision, id,
				applied.events, applied.header.CommitUnixNanos, expected.events, expected.header.CommitUnixNanos)
		}
		return
	}
	if h.laterChanges != nil && revision > h.getRevision()+1 {
		h.recordLaterChange(id, applied)
		return
	}
	previous := h.changes[h.getRevision()]
	if revision != h.getRevision()+1 || len(applied.events) == 0 {
		c.reportViolation("member %d applied revision %d with %d events after revision %d", id, revision, len(applied.events), h.getRevision())
	}
	latestTime := wallClockEpoch.Add(c.now + maxCommitTimeError).UnixNano()
	if commitTime := applied.header.CommitUnixNanos; commitTime < previous.header.CommitUnixNanos || commitTime > latestTime {
		c.reportViolation("revision %d has commit time %d, expected %d to %d", revision, commitTime, previous.header.CommitUnixNanos, latestTime)
	}
	applied.restore = h.recordRestore(applied)
	applied.earliestTime = max(applied.earliestTime, previous.earliestTime)
	for _, event := range applied.events {
		requestTime := h.recordEvent(event, applied.restore != nil)
		applied.earliestTime = max(applied.earliestTime, requestTime)
		backdating := wallClockEpoch.Add(requestTime).Sub(time.Unix(0, applied.header.CommitUnixNanos))
		if requestTime > 0 && backdating > 0 && len(c.faults.wrongClockIDs) == 0 {
			c.reportViolation("revision %d is dated %v before its request", revision, backdating)
		}
	}
	if uncertainty := clock.DecodeUncertainty(applied.header.CommitUnixNanos); uncertainty > 0 && len(c.faults.wrongClockIDs) == 0 {
		c.reportViolation("the time of revision %d has an uncertainty of %v, although all clocks are right", revision, uncertainty)
	}
	h.changes = append(h.changes, applied)
}

// recordEvent returns a time before which the event was not requested.
func (h *history) recordEvent(event version, isRestored bool) time.Duration {
	previous := h.getVersion(event.key, event.modRevision)
	if index, isKnown := slices.BinarySearch(h.keys, event.key); !isKnown {
		h.keys = slices.Insert(h.keys, index, event.key)
	}
	h.versions[event.key] = append(h.versions[event.key], event)
	if event.number == 0 {
		if strings.HasPrefix(event.key, leasedKeyPrefix) {
			h.cluster.counts["lease expiry"]++
			h.leases[previous.leaseID].expiryTime = h.cluster.now
			h.checkLease(previous.leaseID)
		}
		return 0
	}
	if isRestored && event.number == previous.number+1 {
		return 0
	}
	source := h.writes[event.value]
	if source == nil || source.revision != 0 || source.isRefused || event.number != previous.number+1 {
		h.cluster.reportViolation("write %v was applied twice or although it was refused: %+v", event, source)
		return 0
	}
	source.revision = event.modRevision
	return source.startTime
}

func (h *history) checkLease(id int64) {
	if l := h.leases[id]; l.expiryTime != 0 && l.expiryTime < l.promisedTime {
		h.cluster.reportViolation("lease %d expired at %v, before %v", id, l.expiryTime, l.promisedTime)
	}
}

// checkCompacted checks that the state at revision may have been discarded.
func (h *history) checkCompacted(revision int64) {
	c := h.cluster
	c.counts["compacted answer"]++
	if revision > c.workload.purgeRevision && (revision >= h.getRevision() || c.now-h.changes[revision+1].earliestTime < c.retention) {
		c.reportViolation("revision %d was discarded within the retention of %v", revision, c.retention)
	}
}

// checkCompactedWatch checks that the events of revision may have been discarded. Those of the oldest revision during a
// NOSPACE alarm last only as long as the state before them.
func (h *history) checkCompactedWatch(revision, oldestWatchRevision int64) {
	if h.isAfterJump(oldestWatchRevision) {
		h.cluster.counts["watch that a jump has ended"]++
		return
	}
	for _, m := range h.cluster.members {
		if m.process != nil {
			h.observeOldestRevision(m.process)
		}
	}
	if oldestWatchRevision == revision+1 && slices.Contains(h.alarmRevisions, revision) {
		revision--
	}
	h.checkCompacted(revision)
}

func (h *history) observeOldestRevision(p *process) {
	h.recordIfOutOfSpace(p, p.replica.GetStore().GetBoundaries().OldestRevision)
}

func (h *history) recordIfOutOfSpace(p *process, revision kv.Revision) {
	isNoSpace := func(alarm mvcc.Alarm) bool { return alarm.Type == pb.AlarmType_NOSPACE }
	if slices.ContainsFunc(p.replica.GetStore().GetAlarms(), isNoSpace) && !slices.Contains(h.alarmRevisions, int64(revision)) {
		h.alarmRevisions = append(h.alarmRevisions, int64(revision))
	}
}

// observedEngine reports each revision that a member applies.
type observedEngine struct {
	storage.Engine
	process *process
	changes []change
}

func (e *observedEngine) BeginRevision(header kv.RevisionHeader) error {
	e.changes = append(e.changes, change{header: header, previousRevision: int64(e.GetRevision())})
	return e.Engine.BeginRevision(header)
}

func (e *observedEngine) Append(event *kv.Event) error {
	v, current := &event.Current, &e.changes[len(e.changes)-1]
	value := v.Value
	if event.OmitsValues() {
		value = e.expandDelta(event)
	}
	current.events = append(current.events,
		version{string(v.Key), string(value), int64(v.CreateRevision), int64(v.ModRevision), v.Version, int64(v.Lease)})
	return e.Engine.Append(event)
}

// SetBaseRevision observes a move of the window in an apply step that goes on to clear the alarm.
func (e *observedEngine) SetBaseRevision(revision kv.Revision, erase bool) {
	if e.process.replica != nil {
		e.process.member.cluster.history.recordIfOutOfSpace(e.process, revision)
	}
	e.Engine.SetBaseRevision(revision, erase)
}

// expandDelta returns the value of event. Its base is the reference's, or is not published yet.
func (e *observedEngine) expandDelta(event *kv.Event) []byte {
	c, key := e.process.member.cluster, string(event.Current.Key)
	base := c.history.getVersion(key, int64(event.Previous.ModRevision))
	for _, unpublished := range e.changes {
		for _, written := range unpublished.events {
			if written.key == key {
				base = written
			}
		}
	}
	valueBytes, err := delta.GetTargetSize(event.Delta, math.MaxInt32)
	value := make([]byte, valueBytes)
	if err != nil || delta.Apply(value, []byte(base.value), event.Delta) != nil {
		c.reportViolation("member %d stored a delta that does not apply to %v", e.process.member.id, base)
	}
	return value
}

// Publish also gives applying a duration, during which the member receives messages and writes its log.
func (e *observedEngine) Publish() error {
	m := e.process.member
	m.cluster.history.observeOldestRevision(e.process)
	for _, applied := range e.changes {
		if m.isLost && !m.cluster.history.isAfterJump(int64(applied.header.Revision)) {
			// It replays entries that may have been given up, and must not serve them.
			continue
		}
		// At version 1, history ages from the proposal.
		if e.process.replica.GetStore().GetClusterVersion().Has(clusterversion.CommitNotices) {
			applied.earliestTime = m.cluster.now
		}
		m.cluster.history.recordChange(m.id, applied)
		if int64(applied.header.Revision) == m.cluster.history.jumpRevision {
			e.process.hasUncheckedJump = true
		}
	}
	e.changes = nil
	_, isSuperseded := m.cluster.history.supersededChanges[int64(e.GetRevision())]
	if !isSuperseded && !m.isLost && m.cluster.history.isInsideRestore(int64(e.GetRevision())) {
		m.cluster.reportViolation("member %d published revision %d, at which a restore is incomplete", m.id, e.GetRevision())
	}
	m.cluster.suspendWorker(m, max(0, m.applyStalledUntil-m.cluster.now)+m.cluster.drawDuration(10*time.Microsecond, m.cluster.diskLatency))
	return e.Engine.Publish()
}
