package bootstrap_test

import (
	"context"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// directEnvironment answers polls by calling the agents of members, so that no result depends on a timeout.
type directEnvironment struct {
	bootstrap.System
	members []*testMember
}

func (directEnvironment) Sleep(context.Context, time.Duration) error { return nil }

func (e directEnvironment) FetchReports(_ context.Context, peers []bootstrap.Peer, _ time.Duration) iter.Seq[bootstrap.Response] {
	return func(yield func(bootstrap.Response) bool) {
		for _, peer := range peers {
			index := slices.IndexFunc(e.members, func(m *testMember) bool { return slices.Equal(m.config.Self.URLs, peer.URLs) })
			body, err := e.members[index].agent.Load().EncodeReport()
			if !yield(bootstrap.Response{Peer: peer, Body: body, Err: err}) {
				return
			}
		}
	}
}

func TestUnreadableIdentityIsRepairedOnlyWhileOtherMajorityServes(t *testing.T) {
	members := newMembers(t, 3)
	identities, failed := establishAll(t, members...), members[0]
	failed.config.Environment = directEnvironment{members: members}
	require.NoError(t, os.MkdirAll(failed.directory.ReplicaPath, 0o700))
	markerPath := filepath.Join(failed.directory.ReplicaPath, "repair-needed")
	establishIdentity := func() (*bootstrap.Identity, error) {
		directory, err := bootstrap.LoadDirectory(unreadableIdentityFS{}, failed.path)
		require.NoError(t, err)
		return bootstrap.NewAgent(directory, failed.config).EstablishIdentity(t.Context())
	}
	_, err := establishIdentity()
	require.ErrorIs(t, err, syscall.EIO)
	require.NoFileExists(t, markerPath)

	for _, member := range members[1:] {
		running := &testReplica{applied: identities[0].Members, appliedIndex: 5, isConfirmed: true, leaderID: identities[1].MemberID}
		require.NoError(t, member.agent.Load().RecordStart(running))
	}
	identity, err := establishIdentity()
	require.NoError(t, err)
	require.Equal(t, identities[0].MemberID, identity.MemberID)
	require.FileExists(t, markerPath)
}

type unreadableIdentityFS struct{ vfs.OS }

func (f unreadableIdentityFS) Open(path string) (vfs.File, error) {
	if filepath.Base(path) == "identity" {
		return nil, syscall.EIO
	}
	return f.OS.Open(path)
}

func TestReadErrorIsRepairedOnlyWhileOtherMajorityServes(t *testing.T) {
	const noLeader = -1
	for name, test := range map[string]struct {
		// leaderIndexes has the leader that each member reports. Member 0 then gets the read error.
		leaderIndexes    []int
		isLastLearner    bool
		isRepairExpected bool
	}{
		"two of three":       {leaderIndexes: []int{1, 1, 1}, isRepairExpected: true},
		"three of five":      {leaderIndexes: []int{1, 1, 1, 1, noLeader}, isRepairExpected: true},
		"only voter":         {leaderIndexes: []int{0}},
		"one of two":         {leaderIndexes: []int{1, 1}},
		"one of three":       {leaderIndexes: []int{1, 1, noLeader}},
		"led by this member": {leaderIndexes: []int{0, 0, 0}},
		"different leaders":  {leaderIndexes: []int{1, 1, 2}},
		"voter and learner":  {leaderIndexes: []int{1, 1, 1}, isLastLearner: true},
	} {
		t.Run(name, func(t *testing.T) {
			members := newMembers(t, len(test.leaderIndexes))
			identities := establishAll(t, members...)
			failed := members[0]
			failed.config.Environment = directEnvironment{members: members}
			require.NoError(t, failed.restart())
			_, err := failed.establishIdentity(t, time.Minute)
			require.NoError(t, err)
			var listed []*pb.Member
			for index, member := range members {
				isLearner := test.isLastLearner && index == len(members)-1
				listed = append(listed, &pb.Member{ID: identities[index].MemberID, PeerURLs: member.config.Self.URLs, IsLearner: isLearner})
			}
			for index, leaderIndex := range test.leaderIndexes {
				running := &testReplica{applied: listed, appliedIndex: 5, isConfirmed: true}
				if leaderIndex != noLeader {
					running.leaderID = identities[leaderIndex].MemberID
				}
				require.NoError(t, members[index].agent.Load().RecordStart(running))
			}
			require.NoError(t, os.MkdirAll(failed.directory.ReplicaPath, 0o700))
			_, err = failed.agent.Load().RecordStop(t.Context(), false)
			require.NoError(t, err)

			require.ErrorIs(t, failed.agent.Load().HandleReadError(t.Context(), vfs.ErrUnreadable), replica.ErrReopen)
			if markerPath := filepath.Join(failed.directory.ReplicaPath, "repair-needed"); test.isRepairExpected {
				require.FileExists(t, markerPath)
			} else {
				require.NoFileExists(t, markerPath)
			}
		})
	}
}
