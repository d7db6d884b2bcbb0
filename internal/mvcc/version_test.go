package mvcc_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestClusterVersionSelectsStateFormatAndNeverDecreases(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, clusterversion.V1, f.GetClusterVersion())
	require.EqualValues(t, 1, f.MarshalState()[0])
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V2))
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V1))
	require.EqualValues(t, 2, f.MarshalState()[0])
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	require.Equal(t, clusterversion.V2, f.GetClusterVersion())
	_, err := f.Apply([]mvcc.Batch{{Commands: [][]byte{mvcc.EncodeClusterVersion(clusterversion.Max + 1)}}})
	require.ErrorContains(t, err, "this build supports at most")
}

func TestHidingOfCompactedRevisionsNeedsVersion2AndIsPersisted(t *testing.T) {
	f := newFixture(t)
	revision := f.putKeys("key", 3, "value", 0)
	f.execute(mvcc.EncodeCompact(&pb.CompactionRequest{Revision: revision}))
	command := mvcc.EncodePolicy(mvcc.Policy{Retention: mvcc.DefaultRetention, HidesCompacted: true})
	f.execute(command)
	require.Zero(t, f.GetOldestVisibleRevision())
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V2))
	f.execute(command)
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	require.EqualValues(t, revision, f.GetOldestVisibleRevision())
	require.EqualValues(t, 1, f.GetOldestRevision())
}

// The digests are those of the release that introduced version 2. The state includes the hash.
func TestVersion2KeepsRulesAndStateOfItsRelease(t *testing.T) {
	for name, test := range map[string]struct {
		run            func(f *fixture)
		expectedDigest string
	}{
		"revision above the clock": {func(f *fixture) {
			require.NoError(t, f.JumpRevision(1<<52))
			f.write(newPut("key", "value"))
		}, "ec0943230ba0432d"},
		"space alarm": {func(f *fixture) {
			f.write(newPut("key", "value"))
			f.execute(f.BuildCommitNotice())
			f.execute(mvcc.EncodeAlarm(&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}))
			f.advanceTime(2 * mvcc.DefaultRetention)
		}, "35c31d7f81d93898"},
		"export fence": {func(f *fixture) {
			fence := mvcc.NewExportFence(0)
			f.execute(mvcc.EncodeAlarm(&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: fence.MemberID, Alarm: fence.Type}))
			f.applyBatch(encodeOperations(t, newPut("key", "value")))
		}, "90379314ade296a7"},
		"compaction during a migration": {func(f *fixture) {
			f.startMigration()
			step := newStep(followingPhase, 10)
			step.CompactRevision = 10
			f.execute(mvcc.EncodeMigrationStep(step))
		}, "e0827c1fce11a1ac"},
	} {
		f := newFixture(t)
		f.execute(mvcc.EncodeClusterVersion(clusterversion.V2))
		test.run(f)
		assert.Equal(t, test.expectedDigest, fmt.Sprintf("%.8x", sha256.Sum256(f.MarshalState())), name)
	}
}

func TestRevisionOffsetIsPersistedFromVersion3(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.JumpRevision(kv.Revision(startTime.UnixMicro()+1000)))
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	require.EqualValues(t, 1000, f.GetRevisionOffset())
}
