package archive_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/objectstore"
	"github.com/voskar-cloud/revstore/internal/revctl"
	"github.com/voskar-cloud/revstore/internal/seed"
)

const pollInterval = 20 * time.Millisecond

// fixture is a cluster and its archive.
type fixture struct {
	*testing.T
	ctx     context.Context
	cluster *localcluster.Cluster
	client  *client.Client
	// endpoints are those of revctl.
	endpoints []string
	archive.Archive
	location, identityPath, recipient string
}

func newFixture(t *testing.T, config localcluster.Config, location string) *fixture {
	f := &fixture{T: t, ctx: clustertest.NewContext(t), location: location}
	f.useCluster(clustertest.StartCluster(t, config))
	f.identityPath, f.recipient = generateKey(t)
	var err error
	f.Store, err = objectstore.Open(location, nil)
	require.NoError(t, err)
	f.Identities, err = encryption.LoadIdentities(f.identityPath)
	require.NoError(t, err)
	return f
}

func (f *fixture) useCluster(cluster *localcluster.Cluster) {
	f.cluster, f.client = cluster, client.Wrap(clustertest.NewClient(f, cluster))
	f.endpoints = cluster.GetEndpoints()
}

func generateKey(t *testing.T) (identityPath, recipient string) {
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	identityPath = filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(identityPath, []byte(identity.String()), 0o600))
	return identityPath, identity.Recipient().String()
}

func (f *fixture) runRevctl(expectedExitCode int, arguments ...string) (stdout, stderr string) {
	f.Helper()
	var output, notes bytes.Buffer
	arguments = append([]string{"--endpoints=" + strings.Join(f.endpoints, ","), "--dial-timeout=1m"}, arguments...)
	require.Equal(f, expectedExitCode, revctl.Run(f.ctx, arguments, nil, &output, &notes), "%s%s", &output, &notes)
	return output.String(), notes.String()
}

func (f *fixture) requireRevctlError(expectedText string, arguments ...string) {
	f.Helper()
	_, stderr := f.runRevctl(1, arguments...)
	require.Contains(f, stderr, expectedText)
}

// startArchiver returns a function that kills the process. flags override the defaults.
func (f *fixture) startArchiver(flags ...string) (killArchiver func()) {
	command := exec.CommandContext(f.ctx, clustertest.BuildProgram(f, "revctl"), append([]string{
		"archive", "run", "--to", f.location, "--encrypt-to", f.recipient, "--interval=20ms",
		"--endpoints", strings.Join(f.endpoints, ","), "--dial-timeout=1m",
	}, flags...)...)
	var output bytes.Buffer
	command.Stderr = &output
	require.NoError(f, command.Start())
	killArchiver = sync.OnceFunc(func() {
		_ = command.Process.Kill() // The exit code shows whether it had ended.
		_ = command.Wait()
	})
	f.Cleanup(func() {
		killArchiver()
		if f.Failed() || command.ProcessState.Exited() {
			f.Errorf("the archiver ended with %s:\n%s", command.ProcessState, &output)
		}
	})
	return killArchiver
}

func (f *fixture) waitForStatus(isExpected func(archive.Status) bool) (status archive.Status) {
	f.Helper()
	for {
		var err error
		if status, err = f.GetStatus(f.ctx); err == nil && isExpected(status) {
			return status
		}
		require.NoError(f, f.ctx.Err(), "the last status was %+v: %v", status.Newest, err)
		time.Sleep(pollInterval)
	}
}

// putAndWait returns once a new write of value is archived.
func (f *fixture) putAndWait(value string) archive.Status {
	f.Helper()
	response, err := f.client.Put(f.ctx, "/marker", value)
	require.NoError(f, err)
	return f.waitForStatus(func(status archive.Status) bool {
		return status.Newest.ClusterID == response.Header.ClusterId &&
			status.Newest.Revision >= response.Header.Revision
	})
}

// startLoad writes until stopLoad. Its transactions and restores keep /pair/a equal to /pair/b.
func (f *fixture) startLoad() (stopLoad func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	writer, random, done := f.client, rand.New(rand.NewPCG(1, 2)), make(chan struct{})
	padding := fmt.Sprint(random.Perm(300))
	go func() {
		defer close(done)
		var (
			lease        clientv3.LeaseID
			pairRevision int64
		)
		// A failed request changes only what the cluster holds, with which the archive is compared.
		for index := 0; ctx.Err() == nil; index++ {
			key, value := fmt.Sprint("/key/", random.IntN(12)), fmt.Sprint(index, padding)
			switch random.IntN(16) {
			case 0:
				_, _ = writer.Delete(ctx, key)
			case 1:
				_, _ = writer.Put(ctx, key, "")
			case 2:
				_, _ = writer.Revoke(ctx, lease)
				if granted, err := writer.Grant(ctx, 3600); err == nil {
					lease = granted.ID
				}
			case 3:
				_, _ = writer.Put(ctx, "/leased"+key, value, clientv3.WithLease(lease))
			case 4, 5:
				response, err := writer.Txn(
					ctx,
				).Then(
					clientv3.OpPut("/pair/a", value),
					clientv3.OpPut("/pair/b", value),
				).Commit()
				if err == nil && pairRevision == 0 {
					pairRevision = response.Header.Revision
				}
			case 6:
				_, _ = writer.Restore(ctx, client.SelectPrefix("/pair/"), pairRevision, client.RestoreOptions{})
			default:
				_, _ = writer.Put(ctx, key, value)
			}
		}
	}()
	stopLoad = func() {
		cancel()
		<-done
	}
	f.Cleanup(stopLoad)
	return stopLoad
}

var allKeys = []byte{0}

// requirePoint checks that a point has the keys and the history that the cluster had at its revision.
func (f *fixture) requirePoint(sequence int64) {
	f.Helper()
	point, err := f.SelectPoint(f.ctx, sequence, nil)
	require.NoError(f, err)
	require.NoError(f, seed.ReadBackup(f.ctx, point, f.TempDir(), func(content seed.Content) error {
		require.EqualValues(f, point.Revision, content.Store.GetRevision())
		keys := &pb.RangeRequest{Key: allKeys, RangeEnd: allKeys, Revision: point.Revision}
		expected, err := pb.NewKVClient(f.client.ActiveConnection()).Range(f.ctx, keys, acceptAnySize)
		require.NoError(f, err)
		actual, err := content.Store.Range(keys)
		require.NoError(f, err)
		require.True(
			f,
			slices.EqualFunc(expected.Kvs, actual.Kvs, isEqualMessage),
			"the keys of point %d differ",
			sequence,
		)

		pair, err := content.Store.Range(&pb.RangeRequest{Key: []byte("/pair/"), RangeEnd: []byte("/pair0")})
		require.NoError(f, err)
		require.True(f, pair.Count == 0 || pair.Count == 2 && bytes.Equal(pair.Kvs[0].Value, pair.Kvs[1].Value))

		query := &historypb.ListVersionsRequest{
			Key:         allKeys,
			RangeEnd:    allKeys,
			MaxRevision: point.Revision,
			Limit:       500,
		}
		expectedHistory, err := historypb.NewHistoryClient(f.client.ActiveConnection()).ListVersions(f.ctx, query)
		require.NoError(f, err)
		history, err := content.Store.ListVersions(query, mvcc.NewUnsharedBudget())
		require.NoError(f, err)
		require.EqualExportedValues(f, expectedHistory.Versions, history.Versions)
		return nil
	}))
}

// restoreCluster replaces f.cluster by one of memberCount members, with the commands that an operator would run.
func (f *fixture) restoreCluster(memberCount int, flags ...string) (restoredRevision int64) {
	cluster := clustertest.NewCluster(f, localcluster.Config{MemberCount: memberCount})
	arguments := append(
		[]string{"snapshot", "restore", "--archive", f.location, "--identity", f.identityPath},
		flags...)
	members := cluster.GetMembers()
	stdout, _ := f.runRevctl(0, append(arguments, "--data-dir", members[0].DataDirectory)...)
	_, err := fmt.Sscanf(stdout[strings.Index(stdout, "as of"):], "as of revision %d", &restoredRevision)
	require.NoError(f, err)
	_, command, _ := strings.Cut(stdout, "\n  revctl ")
	for _, member := range members[1:] {
		script := clustertest.BuildProgram(f, "revctl") + " " + strings.Replace(command, "DIR", member.DataDirectory, 1)
		output, err := exec.CommandContext(f.ctx, "sh", "-c", script).CombinedOutput()
		require.NoError(f, err, "%s", output)
	}
	for _, member := range members {
		require.NoError(f, member.Start())
	}
	require.NoError(f, cluster.WaitUntilReady(f.ctx))
	f.useCluster(cluster)
	return restoredRevision
}

func (f *fixture) getMarker() string {
	response, err := f.client.Get(f.ctx, "/marker")
	require.NoError(f, err)
	return string(response.Kvs[0].Value)
}

// verifyArchive requires that "archive verify" succeeds, with a restore.
func (f *fixture) verifyArchive() {
	f.Helper()
	stdout, _ := f.runRevctl(0, "archive", "verify", f.location, "--identity", f.identityPath, "-o", "json")
	var record struct {
		IsRestored bool `json:"is_restored"`
	}
	require.NoError(f, json.Unmarshal([]byte(stdout), &record))
	require.True(f, record.IsRestored)
}

var acceptAnySize = grpc.MaxCallRecvMsgSize(math.MaxInt32)

func isEqualMessage[Message proto.Message](a, b Message) bool { return proto.Equal(a, b) }
