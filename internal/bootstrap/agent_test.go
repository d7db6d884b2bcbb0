package bootstrap_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// testMember is a peer URL and a data directory, with an agent that can be replaced as a restart would.
type testMember struct {
	path      string
	config    bootstrap.Config
	directory *bootstrap.Directory
	agent     atomic.Pointer[bootstrap.Agent]
}

type testReplica struct {
	applied, pending          []*pb.Member
	appliedTerm, appliedIndex uint64
	isConfirmed               bool
	leaderID                  uint64
}

func (r *testReplica) GetServingLeaderID() uint64 { return r.leaderID }

func (r *testReplica) ListMemberVersions() (applied, pending []*pb.Member, position logentry.Position) {
	return r.applied, r.pending, logentry.Position{Term: r.appliedTerm, Index: r.appliedIndex}
}

func (r *testReplica) IsMemberIDConfirmed() bool { return r.isConfirmed }

func newMembers(t *testing.T, memberCount int) []*testMember {
	members, peers := make([]*testMember, memberCount), make([]bootstrap.Peer, memberCount)
	for i := range members {
		member := &testMember{path: t.TempDir()}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			member.agent.Load().ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		peers[i] = bootstrap.Peer{Name: fmt.Sprint("node", i), URLs: []string{server.URL}}
		member.config = bootstrap.Config{
			Self: peers[i], Peers: peers, Token: bootstrap.DefaultToken,
			MemberFileDirectories: []string{t.TempDir()}, MemberFileFS: vfs.OS{},
			Environment: bootstrap.System{Client: server.Client()}, Logger: slog.New(slog.DiscardHandler),
		}
		members[i] = member
	}
	for _, member := range members {
		require.NoError(t, member.restart())
	}
	return members
}

func (m *testMember) restart() (err error) {
	if m.directory != nil {
		_ = m.directory.Close()
	}
	if m.directory, err = bootstrap.OpenDirectory(m.path); err == nil {
		m.agent.Store(bootstrap.NewAgent(m.directory, m.config))
	}
	return err
}

func (m *testMember) eraseDirectory(t *testing.T) {
	require.NoError(t, os.RemoveAll(m.path))
	require.NoError(t, m.restart())
}

func (m *testMember) establishIdentity(t *testing.T, timeout time.Duration) (*bootstrap.Identity, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return m.agent.Load().EstablishIdentity(ctx)
}

func (m *testMember) findConflict(t *testing.T, contactURLs ...string) *bootstrap.Conflict {
	conflict, _ := m.agent.Load().FindConflict(t.Context(), contactURLs)
	return conflict
}

func establishAll(t *testing.T, members ...*testMember) []*bootstrap.Identity {
	identities := make([]*bootstrap.Identity, len(members))
	var group errgroup.Group
	for i, member := range members {
		group.Go(func() (err error) {
			identities[i], err = member.establishIdentity(t, time.Minute)
			return err
		})
	}
	require.NoError(t, group.Wait())
	return identities
}

func TestFoundersAgreeOnRandomClusterID(t *testing.T) {
	members := newMembers(t, 5)
	identities := establishAll(t, members...)
	memberIDs := map[uint64]bool{}
	for _, identity := range identities {
		require.Equal(t, identities[0].Cluster, identity.Cluster)
		require.True(t, identity.IsFounder)
		memberIDs[identity.MemberID] = true
	}
	require.Len(t, memberIDs, 5)

	for _, member := range members {
		member.eraseDirectory(t)
	}
	require.NotEqual(t, identities[0].Cluster.ID, establishAll(t, members...)[0].Cluster.ID)
}

func TestCrashesAndWipesDuringFoundingYieldOneCluster(t *testing.T) {
	for seed := range uint64(20) {
		members := newMembers(t, 3)
		clusterIDs := make([]uint64, len(members))
		var group errgroup.Group
		for i, member := range members {
			random := rand.New(rand.NewPCG(seed, uint64(i)))
			group.Go(func() error {
				for timeout := time.Millisecond; ; timeout += timeout / 2 {
					identity, err := member.establishIdentity(t, timeout+time.Duration(random.Int64N(int64(timeout))))
					if err == nil {
						clusterIDs[i] = identity.Cluster.ID
						return nil
					} else if timeout > time.Minute {
						return err
					}
					if i == 0 && timeout < 50*time.Millisecond {
						_ = os.RemoveAll(member.path)
					}
					if err := member.restart(); err != nil {
						return err
					}
				}
			})
		}
		require.NoError(t, group.Wait(), "seed %d", seed)
		require.Equal(t, []uint64{clusterIDs[0], clusterIDs[0], clusterIDs[0]}, clusterIDs, "seed %d", seed)
	}
}

func TestWipedMembersKeepTheirIDsButAreNotFounders(t *testing.T) {
	members := newMembers(t, 3)
	original := establishAll(t, members...)
	members[0].eraseDirectory(t)
	members[1].eraseDirectory(t)
	for i, identity := range establishAll(t, members[:2]...) {
		require.Equal(t, original[i].Cluster, identity.Cluster)
		require.Equal(t, original[i].MemberID, identity.MemberID)
		require.False(t, identity.IsFounder)
	}
}

func TestFounderStatusEndsWithFirstStart(t *testing.T) {
	member := newMembers(t, 1)[0]
	require.True(t, establishAll(t, member)[0].IsFounder)
	require.NoError(t, member.restart())
	require.True(t, establishAll(t, member)[0].IsFounder)
	require.NoError(t, member.agent.Load().RecordStart(&testReplica{appliedIndex: 1}))
	require.NoError(t, member.restart())
	require.False(t, establishAll(t, member)[0].IsFounder)
}

func TestCopyFromFirstPhaseIsNotFounderOnceMemberHasRun(t *testing.T) {
	members := newMembers(t, 2)
	_, err := members[0].establishIdentity(t, 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	identityPath := filepath.Join(members[0].path, "identity")
	firstPhaseContent, err := os.ReadFile(identityPath)
	require.NoError(t, err)
	identity := establishAll(t, members...)[0]
	published := &pb.Member{ID: identity.MemberID, PeerURLs: members[0].config.Self.URLs, ClientURLs: []string{"published"}}
	require.NoError(t, members[1].agent.Load().RecordStart(&testReplica{applied: []*pb.Member{published}, appliedIndex: 9}))

	require.NoError(t, os.WriteFile(identityPath, firstPhaseContent, 0o600))
	require.NoError(t, members[0].restart())
	require.False(t, establishAll(t, members[0])[0].IsFounder)
}

func TestDamagedIdentityNeverFoundsCluster(t *testing.T) {
	members := newMembers(t, 2)
	original := establishAll(t, members...)
	damageIdentity := func(member *testMember) {
		require.NoError(t, os.MkdirAll(member.directory.ReplicaPath, 0o700))
		require.NoError(t, os.Truncate(filepath.Join(member.path, "identity"), 40))
		require.NoError(t, member.restart())
	}
	damageIdentity(members[0])
	require.Equal(t, original[0].MemberID, establishAll(t, members[0])[0].MemberID)
	require.FileExists(t, filepath.Join(members[0].directory.ReplicaPath, "repair-needed"))

	members[0].config.Peers = members[0].config.Peers[:1]
	damageIdentity(members[0])
	_, err := members[0].establishIdentity(t, time.Minute)
	require.ErrorContains(t, err, "identity file is missing or damaged")
	require.DirExists(t, members[0].directory.ReplicaPath)
}

func TestDifferentTokensFoundNothing(t *testing.T) {
	t.Parallel()
	members := newMembers(t, 2)
	var log bytes.Buffer
	members[0].config.Token, members[0].config.Logger = "other", slog.New(slog.NewTextHandler(&log, nil))
	require.NoError(t, members[0].restart())
	_, err := members[1].establishIdentity(t, 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = members[0].establishIdentity(t, 3*time.Second)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Contains(t, log.String(), "its --initial-cluster-token is")
}

func seedMember(member *testMember, digest string) error {
	return member.directory.SeedState(func(path string) (bootstrap.Seed, error) {
		return bootstrap.Seed{Digest: digest}, os.Mkdir(path, 0o700)
	})
}

func TestSeededMemberDoesNotJoinEarlierCluster(t *testing.T) {
	t.Parallel()
	members := newMembers(t, 2)
	establishAll(t, members...)
	members[0].eraseDirectory(t)
	require.NoError(t, seedMember(members[0], "backup"))
	_, err := members[0].establishIdentity(t, time.Minute)
	require.ErrorContains(t, err, "was restored or imported for a new cluster")
	require.DirExists(t, members[0].directory.ReplicaPath)
}

func TestOnlyEqualSeedsFoundCluster(t *testing.T) {
	t.Parallel()
	members := newMembers(t, 2)
	require.NoError(t, seedMember(members[0], "backup"))
	require.ErrorContains(t, seedMember(members[0], "backup"), "is not empty")
	var group errgroup.Group
	for _, member := range members {
		group.Go(func() error {
			if _, err := member.establishIdentity(t, time.Second); err == nil {
				return fmt.Errorf("%s founded a cluster with unequal seeds", member.config.Self.Name)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())

	members[1].eraseDirectory(t)
	require.NoError(t, seedMember(members[1], "backup"))
	establishAll(t, members...)
	require.DirExists(t, members[0].directory.ReplicaPath)
}

func TestUnlistedMemberIsRejected(t *testing.T) {
	t.Parallel()
	members := newMembers(t, 2)
	members[0].config.Peers = members[0].config.Peers[:1]
	require.NoError(t, members[0].restart())
	founders := establishAll(t, members[0])[0].Members
	require.NoError(t, members[0].agent.Load().RecordStart(&testReplica{applied: founders, appliedIndex: 1}))
	_, err := members[1].establishIdentity(t, time.Minute)
	require.ErrorContains(t, err, "has no member with peer URL")
}

func TestOnlyMajorityCanClaimMember(t *testing.T) {
	members := newMembers(t, 3)
	establishAll(t, members...)
	oldPath := members[0].path
	for _, member := range members {
		member.path = t.TempDir()
		require.NoError(t, member.restart())
	}
	establishAll(t, members...)

	members[0].path = oldPath
	require.NoError(t, members[0].restart())
	require.NotNil(t, members[0].findConflict(t))

	members[2].eraseDirectory(t)
	require.Nil(t, members[0].findConflict(t))
	_, _ = members[0].establishIdentity(t, time.Minute)
	require.Nil(t, members[1].findConflict(t))
}

func TestSingleContactCanClaimOnlyMinorityOfItsCluster(t *testing.T) {
	members, claimant := newMembers(t, 2), newMembers(t, 1)[0]
	founders := establishAll(t, members...)[0].Members
	establishAll(t, claimant)
	voter, learner := &pb.Member{}, &pb.Member{IsLearner: true}
	for index, test := range []struct {
		listed     []*pb.Member
		isConflict bool
	}{
		{[]*pb.Member{founders[0], founders[1], voter, voter, voter}, true},
		{[]*pb.Member{founders[0], founders[1], voter, voter, learner}, false},
		{[]*pb.Member{founders[0], {Name: "other", PeerURLs: founders[1].PeerURLs}, voter, voter, voter}, false},
	} {
		require.NoError(t, claimant.agent.Load().RecordStart(&testReplica{applied: test.listed, appliedIndex: 1}))
		require.Equal(t, test.isConflict, members[0].findConflict(t, claimant.config.Self.URLs...) != nil, "case %d", index)
	}
}

func TestForeignDirectoriesAreRefusedUntouched(t *testing.T) {
	payload := `{"version":4,"nonce":7}`
	for _, test := range []struct{ fileName, content, expectedError string }{
		{"member", "", "etcd's data"},
		{"identity", fmt.Sprintf("%s\n%x\n", payload, sha256.Sum256([]byte(payload))), "format version is 4"},
	} {
		path := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(path, test.fileName), []byte(test.content), 0o600))
		_, err := bootstrap.OpenDirectory(path)
		require.ErrorContains(t, err, test.expectedError)
		entries, err := os.ReadDir(path)
		require.NoError(t, err)
		require.Len(t, entries, 1)
	}
}

func TestStrayFileIsRefusedOnlyBesideNamesThatAStartReplaces(t *testing.T) {
	for _, name := range []string{"identity", "replica"} {
		path := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(path, "notes.txt"), nil, 0o600))
		directory, err := bootstrap.OpenDirectory(path)
		require.NoError(t, err)
		require.NoError(t, directory.Close())
		require.NoError(t, os.WriteFile(filepath.Join(path, name), []byte("foreign"), 0o600))
		_, err = bootstrap.OpenDirectory(path)
		require.ErrorContains(t, err, `it contains "notes.txt"`)
	}
}

func TestSoleVoterWithDamagedIdentityKeepsItsData(t *testing.T) {
	t.Parallel()
	members := newMembers(t, 2)
	listed := establishAll(t, members...)[1].Members
	listed[1].IsLearner = true
	require.NoError(t, members[1].agent.Load().RecordStart(&testReplica{applied: listed, appliedIndex: 9}))
	voter := members[0]
	require.NoError(t, os.MkdirAll(filepath.Join(voter.directory.ReplicaPath, "log"), 0o700))
	require.NoError(t, os.Truncate(filepath.Join(voter.path, "identity"), 40))
	require.NoError(t, voter.restart())
	_, err := voter.establishIdentity(t, time.Minute)
	require.ErrorContains(t, err, "has no other voter")
	require.DirExists(t, filepath.Join(voter.directory.ReplicaPath, "log"))
	require.NoFileExists(t, filepath.Join(voter.directory.ReplicaPath, "repair-needed"))
}
