package mvcc

import (
	"cmp"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// ErrMigrating rejects what only a store that has replaced etcd can do.
var ErrMigrating = status.Error(codes.Unavailable, `revstore: the store is a copy of etcd until "revctl migrate cutover"`)

// Migration is the replicated state of a migration from etcd. See migration.proto.
type Migration struct {
	Phase     migrationpb.Phase
	Epoch     uint32
	ClusterID uint64
	// Endpoints is replaced, never modified, because published copies share it.
	Endpoints []byte
	// OwnerID and CutoverRevision are set from cluster version 3 on.
	OwnerID         uint64
	CutoverRevision kv.Revision
}

// GetMigration returns the applied state of the migration.
func (s *Store) GetMigration() Migration { return s.getSummary().migration }

// IsMigrating reports whether etcd, and not this store, must answer clients.
func (s *Store) IsMigrating() bool { return s.getSummary().migration.Phase.IsForwarding() }

// GetMigrationState returns the phase and epoch together with their revision.
func (s *Store) GetMigrationState() *migrationpb.State { return s.getSummary().newMigrationState() }

func (s *summary) newMigrationState() *migrationpb.State {
	return &migrationpb.State{
		Phase: s.migration.Phase, Epoch: s.migration.Epoch, Revision: int64(s.revision),
		SourceClusterId: s.migration.ClusterID, OwnerId: s.migration.OwnerID, CutoverRevision: int64(s.migration.CutoverRevision),
	}
}

// EncodeMigrationStep returns a command whose response is a *migrationpb.State. It requires cluster version 2.
func EncodeMigrationStep(step *migrationpb.Step) []byte {
	return encodeCommand(kindMigrationStep, step)
}

// isRefusedByMigration omits transactions, which must first be taken from their queue.
func (a *applier) isRefusedByMigration(kind commandKind) bool {
	isRefusedPurge := kind == kindPurge && a.clusterVersion.Has(clusterversion.MigrationRetention)
	return a.migration.Phase.IsForwarding() && (isRefusedPurge || slices.Contains([]commandKind{
		kindCompact, kindLeaseGrant, kindLeaseRevoke, kindLeaseRenew, kindRestore, kindSingleRevisionRestore,
		kindAccessChange,
	}, kind))
}

func (a *applier) applyMigrationStep(step *migrationpb.Step) (any, error) {
	access, err := a.decodeCopiedAccess(slices.Concat(step.Access...))
	switch {
	case err != nil:
	case a.migration.Phase == migrationpb.Phase_PHASE_COMPLETED:
		err = status.Error(codes.Aborted, "revstore: the migration is completed")
	case step.Epoch != a.migration.Epoch:
		err = status.Errorf(codes.Aborted, "revstore: migration step has epoch %d, expected %d", step.Epoch, a.migration.Epoch)
	case step.Source != nil:
		err = a.startEpoch(step.Source)
	default:
		err = a.advanceMigration(step)
	}
	if err != nil {
		return nil, err
	}
	a.replaceAccess(access)
	a.hash = mixHash(a.hash, int64(kindMigrationStep), int64(a.migration.Phase), int64(a.migration.Epoch))
	return a.newMigrationState(), nil
}

func (a *applier) startEpoch(source *migrationpb.Source) error {
	switch isFirst := a.migration.Epoch == 0; {
	case isFirst && (a.revision != kv.InitialRevision || a.leases.CountLeases() > 0):
		return status.Errorf(codes.FailedPrecondition,
			"revstore: the store has revision %d and %d leases, but a migration needs a cluster that no client has written to",
			a.revision, a.leases.CountLeases())
	case isFirst && a.access.NeedsIdentity():
		return status.Error(codes.FailedPrecondition,
			"revstore: the store has users, which those of etcd would replace; disable authentication and delete them")
	case !isFirst && source.ClusterId != a.migration.ClusterID:
		return status.Errorf(codes.FailedPrecondition,
			"revstore: etcd has cluster id %x, but the store is a copy of cluster %x", source.ClusterId, a.migration.ClusterID)
	}
	a.migration = Migration{
		Phase: cmp.Or(a.migration.Phase, migrationpb.Phase_PHASE_LOADING), Epoch: a.migration.Epoch + 1,
		ClusterID: source.ClusterId, Endpoints: source.Endpoints,
	}
	if a.migration.Phase == migrationpb.Phase_PHASE_FENCING {
		a.migration.Phase = migrationpb.Phase_PHASE_FOLLOWING
	}
	if a.clusterVersion.Has(clusterversion.MigrationFencing) {
		a.migration.OwnerID = source.OwnerId
	}
	return nil
}

func (a *applier) canEnterPhase(next migrationpb.Phase) bool {
	current := a.migration.Phase
	switch {
	case !current.IsForwarding():
		return false
	case next == migrationpb.Phase_PHASE_FENCING:
		return a.clusterVersion.Has(clusterversion.MigrationFencing) && current != migrationpb.Phase_PHASE_LOADING
	case next != migrationpb.Phase_PHASE_COMPLETED:
		return next.IsForwarding()
	case a.clusterVersion.Has(clusterversion.MigrationFencing):
		return current == migrationpb.Phase_PHASE_FENCING
	default:
		return current == migrationpb.Phase_PHASE_FOLLOWING
	}
}

func (a *applier) advanceMigration(step *migrationpb.Step) error {
	wasLoading := a.migration.Phase == migrationpb.Phase_PHASE_LOADING
	switch {
	case step.PreviousRevision != int64(a.revision):
		return status.Errorf(codes.Aborted, "revstore: migration step follows revision %d, expected %d", step.PreviousRevision, a.revision)
	case !a.canEnterPhase(step.Phase):
		return status.Errorf(codes.InvalidArgument, "revstore: migration cannot go from %s to %s at cluster version %d; use the revctl of this release",
			a.migration.Phase, step.Phase, a.clusterVersion)
	}
	versions, err := a.checkVersions(step, wasLoading || step.Phase == migrationpb.Phase_PHASE_LOADING)
	if err == nil {
		err = a.copyVersions(versions)
	}
	if err == nil {
		err = a.skipToRevision(kv.Revision(step.Revision))
	}
	if err != nil {
		return err
	}
	for _, update := range step.Leases {
		a.copyLease(kv.LeaseID(update.Id), update.TtlSeconds)
	}
	if wasLoading && step.Phase == migrationpb.Phase_PHASE_FOLLOWING &&
		(a.revision > kv.InitialRevision || !a.clusterVersion.Has(clusterversion.MigrationRetention)) {
		// Earlier revisions lack the versions that were overwritten before etcd's snapshot.
		if a.clusterVersion.Has(clusterversion.CompactRevisionEvents) && step.CompactRevision == step.Revision {
			a.discardBefore(a.revision) // As in etcd, the events at the compact revision stay watchable.
		} else {
			a.window.oldestRevision, a.window.baseRevision = a.revision, a.revision
			a.engine.SetBaseRevision(a.revision, false)
		}
	}
	// etcd still serves idle watches below its compact revision, and they resume there at the cutover.
	if a.clusterVersion.Has(clusterversion.MigrationRetention) &&
		step.CompactRevision > 0 && a.policy.Retention <= 0 && a.isOutOfSpace() {
		// A repeated revision is rejected, and so is a future one, which a later step repeats.
		_, _ = a.applyCompact(&pb.CompactionRequest{Revision: step.CompactRevision})
	}
	if step.Phase == migrationpb.Phase_PHASE_COMPLETED {
		if a.clusterVersion.Has(clusterversion.MigrationFencing) {
			a.migration.CutoverRevision = a.revision
		}
		err = a.revokeOverdueLeases(step.Leases)
		a.restartLeases()
	}
	a.migration.Phase = step.Phase
	return err
}

func (a *applier) revokeOverdueLeases(updates []*migrationpb.Lease) (err error) {
	for _, update := range updates {
		l := a.leases.GetLease(kv.LeaseID(update.Id))
		if err == nil && l != nil && update.TtlSeconds < 0 && a.clusterVersion.Has(clusterversion.CutoverRevocation) {
			a.endRevision()
			err = a.revokeLease(l)
		}
	}
	return err
}

// restartLeases gives every lease its full TTL, as a change of etcd's leader does.
func (a *applier) restartLeases() {
	for _, id := range slices.Sorted(slices.Values(a.leases.ListIDs())) {
		l := a.leases.GetLease(id)
		a.leases.SetTimer(l, a.newLeaseTimer(l.TTLSeconds))
	}
}

// checkVersions decodes the versions of step and charges their space, or rejects the step.
func (a *applier) checkVersions(step *migrationpb.Step, allowsGaps bool) ([]kv.KeyValue, error) {
	versions, newestByKey := make([]kv.KeyValue, len(step.Versions)), make(map[string]*kv.KeyValue, len(step.Versions))
	revision, putBytes := a.revision, int64(0)
	for index, encoded := range step.Versions {
		var decoded mvccpb.KeyValue
		err := proto.Unmarshal(encoded, &decoded)
		if err != nil || len(decoded.Key) == 0 {
			return nil, status.Errorf(codes.InvalidArgument, "revstore: version %d of the migration step is malformed", index)
		}
		version := &versions[index]
		*version = kv.KeyValue{Key: decoded.Key, ModRevision: kv.Revision(decoded.ModRevision), Version: decoded.Version}
		if version.Exists() {
			version.Value, version.CreateRevision, version.Lease = decoded.Value, kv.Revision(decoded.CreateRevision), kv.LeaseID(decoded.Lease)
			putBytes += computePutBytes(version.Key, len(version.Value))
		}
		previous := newestByKey[string(version.Key)]
		if previous == nil {
			stored, err := a.engine.Get(version.Key, a.revision, false)
			if err != nil {
				return nil, err
			}
			previous = &stored
		}
		isInOrder := version.ModRevision > a.revision && version.ModRevision >= revision && (allowsGaps || version.ModRevision <= revision+1)
		if !isInOrder || !canFollowVersion(version, previous, allowsGaps) {
			return nil, status.Errorf(codes.InvalidArgument, "revstore: version %d of %q at revision %d cannot follow its version %d at revision %d",
				version.Version, version.Key, version.ModRevision, previous.Version, revision)
		}
		newestByKey[string(version.Key)], revision = version, version.ModRevision
	}
	switch target := kv.Revision(step.Revision); {
	case target < revision || target > revision && !allowsGaps:
		return nil, status.Errorf(codes.InvalidArgument, "revstore: migration step ends at revision %d, expected %d", target, revision)
	case putBytes > 0 && a.isOutOfSpace():
		return nil, rpctypes.ErrGRPCNoSpace
	}
	return versions, a.putUsage.chargePuts(putBytes)
}

func canFollowVersion(version, previous *kv.KeyValue, allowsGaps bool) bool {
	switch {
	case version.ModRevision == previous.ModRevision:
		return false
	case !version.Exists():
		return previous.Exists()
	case allowsGaps:
		return version.Version > 0 && version.CreateRevision > 0 && version.CreateRevision <= version.ModRevision
	case previous.Exists():
		return version.Version == previous.Version+1 && version.CreateRevision == previous.CreateRevision
	default:
		return version.Version == 1 && version.CreateRevision == version.ModRevision
	}
}

func (a *applier) copyVersions(versions []kv.KeyValue) error {
	keys := make([][]byte, len(versions))
	for index := range versions {
		keys[index] = versions[index].Key
	}
	a.engine.Prefetch(storage.PrefetchQuery{Keys: keys, WithValues: true, PredictPut: func(index int, _ *kv.KeyValue) (_, _ []byte) {
		return versions[index].Value, nil
	}})
	for index := range versions {
		version := &versions[index]
		previous, err := a.engine.Get(version.Key, a.revision, true)
		if err == nil {
			err = a.skipToRevision(version.ModRevision)
		}
		if err != nil {
			return err
		}
		if !a.leases.HasLease(version.Lease) {
			// If etcd never reports a TTL, it has lost the lease and would never expire the key.
			a.copyLease(version.Lease, maxLeaseTTLSeconds)
		}
		value := newPutValue(version.Value)
		err = a.appendEvent(version, &previous, &value)
		if err != nil {
			return err
		}
	}
	return nil
}

// skipToRevision begins revision, unless it is the current one.
func (a *applier) skipToRevision(revision kv.Revision) error {
	if revision == a.revision {
		return nil
	}
	a.endRevision()
	a.revision = revision - 1
	return a.beginRevision(0)
}

// copyLease applies a migrationpb.Lease. The lease has no deadline until the migration is completed.
func (a *applier) copyLease(id kv.LeaseID, ttlSeconds int64) {
	copied := &lease.Lease{Record: lease.Record{ID: id, TTLSeconds: min(ttlSeconds, maxLeaseTTLSeconds)}}
	copied.Deadline = math.MaxInt64
	// Until the cutover, etcd can grant the id again unnoticed.
	copied.ObservedRevision = math.MaxInt64
	replaced := a.leases.GetLease(id)
	if id == 0 || ttlSeconds <= 0 && (replaced == nil || replaced.CountKeys() > 0) {
		return
	}
	if replaced != nil {
		copied.AdoptKeys(replaced)
		a.leases.RemoveLease(replaced)
	}
	if ttlSeconds > 0 {
		a.leases.AddLease(copied)
	}
	a.hashLease(kindMigrationStep, copied)
}
