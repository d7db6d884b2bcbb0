package mvcc

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// summary is the part of the state that is published to readers with each view.
type summary struct {
	// clusterVersion is also the format version of the encoded state.
	clusterVersion clusterversion.Version
	revision       kv.Revision
	// now is the state machine's clock: the sum of the increases of Batch.Elapsed.
	now      time.Duration
	window   window
	policy   Policy
	putUsage PutUsage
	// alarms is replaced, never modified, because published copies share it.
	alarms        []Alarm
	purgeIndex    uint64
	purgeRevision kv.Revision
	hash          uint64
	// clusterStartUnixNanos is the earliest time at which this cluster is known to have been running, or zero. Below
	// cluster version 3 it is not encoded, so it is derived from the batches since the last Reset.
	clusterStartUnixNanos int64
	// leaseSequence counts the grants and renewals since cluster version 2.
	leaseSequence  int64
	migration      Migration
	revisionOffset kv.Revision
	// These are derived at each publication, and not encoded.
	isNoticeDue, hasOverdueLeases bool
	midpointRevision              kv.Revision
}

// state is the replicated state outside the engine and the lease table.
type state struct {
	summary
	lastElapsed     time.Duration
	commitUnixNanos int64
	access          *auth.State
	// marks is ordered by time.
	marks []timeMark
}

func newState() state {
	return state{access: auth.Initial, summary: summary{
		clusterVersion: clusterversion.V1,
		revision:       kv.InitialRevision,
		window:         window{oldestRevision: kv.InitialRevision, compactRevision: -1},
		policy:         Policy{Retention: DefaultRetention},
	}}
}

// MarshalState returns the state that belongs to the engine's published revision, for Open and Reset.
func (s *Store) MarshalState() []byte { return s.CaptureState()(nil) }

// CaptureState is MarshalState without the encoding, whose duration grows with the number of leases. The returned
// function appends that to buffer, on any goroutine.
func (s *Store) CaptureState() (appendCaptured func(buffer []byte) []byte) {
	captured, leases := s.applier.state, s.leases.CaptureSnapshot()
	captured.marks = slices.Clone(captured.marks)
	return func(buffer []byte) []byte { return appendState(buffer, &captured, leases) }
}

// BuildImportState returns the state for an engine into which keys were imported up to revision. It has no history:
// revision is the oldest readable one, and watches start after it. leaseTTLs gives each lease's TTL in seconds.
func BuildImportState(revision kv.Revision, commitUnixNanos int64, leaseTTLs map[kv.LeaseID]int64) []byte {
	return BuildImportStateWithAccess(revision, commitUnixNanos, leaseTTLs, nil)
}

// BuildImportStateWithAccess adds etcd's users and roles, unless access is nil. The state then has cluster version 5.
func BuildImportStateWithAccess(
	revision kv.Revision, commitUnixNanos int64, leaseTTLs map[kv.LeaseID]int64, access *accesspb.State,
) []byte {
	imported := newState()
	if access != nil {
		imported.clusterVersion = clusterversion.Version(clusterversion.AccessControl)
		imported.access = auth.Initial.ReplaceWith(access)
	}
	imported.revision, imported.commitUnixNanos = revision, commitUnixNanos
	imported.window.oldestRevision, imported.window.baseRevision = revision, revision
	var leases []lease.Record
	for _, id := range slices.Sorted(maps.Keys(leaseTTLs)) {
		ttlSeconds := leaseTTLs[id]
		leases = append(leases, lease.Record{ID: id, TTLSeconds: ttlSeconds, Timer: lease.StartTimer(ttlSeconds, 0)})
	}
	return appendState(nil, &imported, lease.NewSnapshot(leases))
}

func appendState(buffer []byte, s *state, leases lease.Snapshot) []byte {
	buffer = append(buffer, byte(s.clusterVersion))
	if s.clusterVersion.Has(clusterversion.ProtobufState) {
		return appendProtobufState(buffer, s, leases)
	}
	return appendPositionalState(buffer, s, leases)
}

func unmarshalState(data []byte) (state, []lease.Record, error) {
	s := newState()
	if len(data) == 0 {
		return s, nil, nil
	}
	s.clusterVersion = clusterversion.Version(data[0])
	if s.clusterVersion < clusterversion.V1 || s.clusterVersion > clusterversion.Max {
		return s, nil, fmt.Errorf("state has format version %d, expected 1 to %d: %w",
			data[0], clusterversion.Max, storage.ErrUnknownFormat)
	}
	decode := decodePositionalState
	if s.clusterVersion.Has(clusterversion.ProtobufState) {
		decode = decodeProtobufState
	}
	leases, err := decode(data[1:], &s)
	if err != nil {
		return s, nil, err
	}
	if revisions := []kv.Revision{0, s.window.baseRevision, s.window.oldestRevision, s.revision}; !slices.IsSorted(revisions) {
		return s, nil, fmt.Errorf("state has unordered base, oldest and current revisions %d: %w", revisions[1:], storage.ErrCorrupt)
	}
	return s, leases, nil
}
