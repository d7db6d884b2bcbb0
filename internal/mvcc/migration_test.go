package mvcc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	loadingPhase   = migrationpb.Phase_PHASE_LOADING
	followingPhase = migrationpb.Phase_PHASE_FOLLOWING
	completedPhase = migrationpb.Phase_PHASE_COMPLETED
)

func encodeCopiedVersion(key string, createRevision, modRevision, version, lease int64) []byte {
	encoded, _ := proto.Marshal(&mvccpb.KeyValue{
		Key: []byte(key), Value: []byte("value"), CreateRevision: createRevision, ModRevision: modRevision, Version: version, Lease: lease,
	})
	return encoded
}

// newStep continues startMigration.
func newStep(phase migrationpb.Phase, revision int64, versions ...[]byte) *migrationpb.Step {
	return &migrationpb.Step{Epoch: 1, PreviousRevision: 10, Phase: phase, Revision: revision, Versions: versions}
}

// startMigration leaves the store following at revision 10. Its key "a" has lease 7.
func (f *fixture) startMigration() {
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V2))
	f.execute(mvcc.EncodeMigrationStep(&migrationpb.Step{Source: &migrationpb.Source{ClusterId: 1 << 63, Endpoints: []byte("http://etcd")}}))
	step := newStep(followingPhase, 10, encodeCopiedVersion("a", 3, 5, 2, 7))
	step.PreviousRevision, step.Leases = 1, []*migrationpb.Lease{{Id: 7, TtlSeconds: 5}, {Id: 8, TtlSeconds: 600}, {Id: 9, TtlSeconds: 5}}
	f.execute(mvcc.EncodeMigrationStep(step))
}

func TestMigratingStoreAppliesNoClientWriteAndExpiresNoLease(t *testing.T) {
	f := newFixture(t)
	f.startMigration()
	migration := f.GetMigration()
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	require.Equal(t, migration, f.GetMigration())
	for _, command := range [][]byte{
		encodeOperations(t, newPut("b", "1")), encodeOperations(t, newDelete("a", "")), mvcc.EncodeCompact(&pb.CompactionRequest{Revision: 10}),
		mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 1, TTL: 5}), mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 7}),
		mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: 7}),
	} {
		f.requireRejected(command, mvcc.ErrMigrating)
	}
	f.advanceTime(time.Minute)

	completion := newStep(completedPhase, 10)
	completion.Leases = []*migrationpb.Lease{{Id: 7}, {Id: 9}}
	results := f.applyBatch(encodeOperations(t, newPut("b", "1")), mvcc.EncodeMigrationStep(completion), encodeOperations(t, newPut("c", "2")))
	require.ErrorIs(t, results[0].Err, mvcc.ErrMigrating)
	f.execute(f.BuildCommitNotice())
	f.advanceTime(4 * time.Second)
	require.Equal(t, []string{"a=value", "c=2"}, f.readAll(0))
	require.Equal(t, []kv.LeaseID{7, 8}, f.ListLeases())
	f.advanceTime(time.Second)
	require.Equal(t, []string{"c=2"}, f.readAll(12))
}

func TestRejectedMigrationStepChangesNothing(t *testing.T) {
	creation := encodeCopiedVersion("b", 11, 11, 1, 1)
	for expectedCode, steps := range map[codes.Code]map[string]*migrationpb.Step{
		codes.Aborted: {
			"earlier epoch":    {PreviousRevision: 10, Revision: 10, Phase: completedPhase},
			"earlier revision": {Epoch: 1, PreviousRevision: 9, Revision: 10, Phase: completedPhase},
		},
		codes.FailedPrecondition: {"other cluster": {Epoch: 1, Source: &migrationpb.Source{ClusterId: 2}}},
		codes.InvalidArgument: {
			"no phase":              newStep(0, 10),
			"lower revision":        newStep(loadingPhase, 9),
			"empty revision":        newStep(followingPhase, 12, creation),
			"skipped revision":      newStep(followingPhase, 13, creation, encodeCopiedVersion("a", 3, 13, 3, 0)),
			"continued revision":    newStep(loadingPhase, 10, encodeCopiedVersion("b", 10, 10, 1, 0)),
			"skipped version":       newStep(followingPhase, 12, creation, encodeCopiedVersion("a", 3, 12, 4, 0)),
			"missed creation":       newStep(followingPhase, 12, creation, encodeCopiedVersion("c", 3, 12, 2, 0)),
			"absent key deleted":    newStep(loadingPhase, 12, creation, encodeCopiedVersion("c", 0, 12, 0, 0)),
			"key twice in revision": newStep(loadingPhase, 11, creation, creation),
			"malformed version":     newStep(loadingPhase, 11, creation, []byte{0xff}),
		},
	} {
		for name, step := range steps {
			f := newFixture(t)
			f.startMigration()
			state := f.MarshalState()
			require.Equal(t, expectedCode, status.Code(f.applyBatch(mvcc.EncodeMigrationStep(step))[0].Err), name)
			require.Equal(t, state, f.MarshalState(), name)
		}
	}
}

// FuzzMigrationStep checks that no step stops a member, and that both engines reach the same state.
func FuzzMigrationStep(fuzzer *testing.F) {
	for _, phase := range []migrationpb.Phase{loadingPhase, followingPhase, completedPhase} {
		fuzzer.Add(mvcc.EncodeMigrationStep(newStep(phase, 14, encodeCopiedVersion("a", 3, 11, 3, 2), encodeCopiedVersion("a", 0, 12, 0, 0),
			encodeCopiedVersion("a", 13, 13, 1, 8), encodeCopiedVersion("a", 13, 14, 2, 0), encodeCopiedVersion("b", 14, 14, 1, 0)))[1:])
	}
	fuzzer.Fuzz(func(t *testing.T, payload []byte) {
		step := &migrationpb.Step{}
		if proto.Unmarshal(payload, step) != nil {
			return
		}
		engine, err := segment.Open(vfs.OS{}, t.TempDir())
		require.NoError(t, err)
		defer engine.Close()
		expected, actual := newFixture(t), newFixtureOn(t, engine)
		for _, f := range []*fixture{expected, actual} {
			defer f.Close()
			f.startMigration()
			f.applyBatch(mvcc.EncodeMigrationStep(step))
			require.NoError(t, f.Reset(f.engine, f.MarshalState()))
		}
		require.Equal(t, expected.MarshalState(), actual.MarshalState())
		require.Equal(t, expected.readAll(0), actual.readAll(0))
	})
}

func TestCompletionRequiresFencingPhaseFromClusterVersion3(t *testing.T) {
	const fencingPhase = migrationpb.Phase_PHASE_FENCING
	f := newFixture(t)
	applyStep := func(epoch uint32, phase migrationpb.Phase, source *migrationpb.Source) codes.Code {
		step := newStep(phase, 10)
		step.Epoch, step.Source = epoch, source
		return status.Code(f.applyBatch(mvcc.EncodeMigrationStep(step))[0].Err)
	}
	source := &migrationpb.Source{ClusterId: 1 << 63, Endpoints: []byte("http://etcd"), OwnerId: 1 << 63}
	f.startMigration()
	require.Equal(t, codes.InvalidArgument, applyStep(1, fencingPhase, nil))
	require.Equal(t, codes.OK, applyStep(1, 0, source))
	require.Zero(t, f.GetMigration().OwnerID)

	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
	require.Equal(t, codes.OK, applyStep(2, fencingPhase, nil))
	require.Equal(t, codes.OK, applyStep(2, 0, source))
	require.Equal(t, codes.InvalidArgument, applyStep(3, completedPhase, nil))
	require.Equal(t, codes.OK, applyStep(3, fencingPhase, nil))
	require.Equal(t, codes.OK, applyStep(3, completedPhase, nil))
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	require.Equal(t, mvcc.Migration{
		Phase: completedPhase, Epoch: 3, ClusterID: source.ClusterId, Endpoints: source.Endpoints, OwnerID: source.OwnerId, CutoverRevision: 10,
	}, f.GetMigration())
}

func TestLoadKeepsEventsOfCompactRevisionFromClusterVersion4(t *testing.T) {
	for version, expectedRevision := range map[clusterversion.Version]kv.Revision{clusterversion.V3: 11, clusterversion.V4: 10} {
		f := newFixture(t)
		f.execute(mvcc.EncodeClusterVersion(version))
		f.execute(mvcc.EncodeMigrationStep(&migrationpb.Step{Source: &migrationpb.Source{ClusterId: 1}}))
		step := newStep(followingPhase, 10, encodeCopiedVersion("a", 3, 10, 2, 0))
		step.PreviousRevision, step.CompactRevision = 1, 10
		f.execute(mvcc.EncodeMigrationStep(step))
		require.EqualValues(t, 10, f.GetBoundaries().OldestRevision)
		require.Equal(t, expectedRevision, f.GetBoundaries().OldestWatchRevision)
	}
}
