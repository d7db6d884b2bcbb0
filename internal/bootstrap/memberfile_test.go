package bootstrap_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// foundAndGrow makes member the founder of a cluster of one, and logs the addition of a member that never answers.
func foundAndGrow(t *testing.T, member *testMember) *testReplica {
	replica := &testReplica{applied: establishAll(t, member)[0].Members, appliedIndex: 5}
	require.NoError(t, member.agent.Load().RecordStart(replica))
	replica.pending = []*pb.Member{replica.applied[0], {ID: 7, PeerURLs: []string{member.config.Self.URLs[0] + "/absent"}}}
	// The new member needs this report to join, so the file must exist by then.
	_, err := member.agent.Load().EncodeReport()
	require.NoError(t, err)
	return replica
}

func findMemberFile(t *testing.T, member *testMember) string {
	paths, err := filepath.Glob(filepath.Join(member.config.MemberFileDirectories[0], "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

func readGauge(t *testing.T, member *testMember, name string) float64 {
	registry := prometheus.NewRegistry()
	member.agent.Load().RegisterMetrics(registry)
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	require.FailNow(t, "missing metric", name)
	return 0
}

func TestMemberFileDecidesWhetherWipedMemberFounds(t *testing.T) {
	for name, test := range map[string]struct {
		change               func(*testReplica)
		isRestored, canFound bool
	}{
		"pending addition": {},
		"restored backup":  {isRestored: true, canFound: true},
		"cluster of one again": {canFound: true, change: func(replica *testReplica) {
			replica.pending, replica.appliedIndex = nil, 9
		}},
		"addition given up by a later epoch": {canFound: true, change: func(replica *testReplica) {
			replica.pending, replica.appliedTerm, replica.appliedIndex = nil, 1<<32, 2
		}},
		"replay of an earlier list": {change: func(replica *testReplica) {
			replica.pending, replica.appliedIndex = nil, 2
		}},
	} {
		t.Run(name, func(t *testing.T) {
			member := newMembers(t, 1)[0]
			replica := foundAndGrow(t, member)
			if test.change != nil {
				test.change(replica)
				require.NoError(t, member.restart())
				establishAll(t, member)
				require.NoError(t, member.agent.Load().RecordStart(replica))
			}
			member.eraseDirectory(t)
			if test.isRestored {
				require.NoError(t, seedMember(member, "backup"))
			}
			// A sole founder does not wait, so the timeout cannot interrupt it.
			_, err := member.establishIdentity(t, time.Millisecond)
			require.Equal(t, test.canFound, err == nil, "error: %v", err)
		})
	}
}

func TestDamagedMemberFilePreventsFounding(t *testing.T) {
	member := newMembers(t, 1)[0]
	foundAndGrow(t, member)
	require.NoError(t, os.Truncate(findMemberFile(t, member), 10))
	member.eraseDirectory(t)
	_, err := member.establishIdentity(t, time.Millisecond)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestRunningMemberRestoresDeletedMemberFile(t *testing.T) {
	member := newMembers(t, 1)[0]
	foundAndGrow(t, member)
	path := findMemberFile(t, member)
	require.NoError(t, os.Remove(path))
	require.True(t, member.agent.Load().CheckIdentity(t.Context()))
	require.FileExists(t, path)
}

func TestMemberFileUsesFirstWritableDirectory(t *testing.T) {
	member, parent := newMembers(t, 1)[0], t.TempDir()
	member.config.MemberFileDirectories = []string{filepath.Join(parent, "first"), filepath.Join(parent, "second")}
	require.NoError(t, member.restart())
	foundAndGrow(t, member)
	require.Equal(t, 1.0, readGauge(t, member, "revstore_member_file_failing"))

	require.NoError(t, os.Mkdir(member.config.MemberFileDirectories[1], 0o700))
	require.True(t, member.agent.Load().CheckIdentity(t.Context()))
	require.Zero(t, readGauge(t, member, "revstore_member_file_failing"))
	member.eraseDirectory(t)
	_, err := member.establishIdentity(t, time.Millisecond)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
