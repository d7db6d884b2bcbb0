package migration_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestCutoverUnderLoadFailsNoRequest(t *testing.T) {
	f := newFixture(t, 3)
	lease := f.grantLease(600)
	f.commitOperations(f.etcd, clientv3.OpPut("/idle", "old", clientv3.WithLease(lease)))
	follower := f.startCommand("follow")
	f.waitForCopy()
	load := f.startWorkload()
	idleWatch := f.store.Watch(f.ctx, "/idle", clientv3.WithPrevKV(), clientv3.WithCreatedNotify())
	require.True(t, (<-idleWatch).Created)
	_, err := f.store.KeepAliveOnce(f.ctx, lease)
	require.NoError(t, err)

	require.Contains(t, f.runCommand("cutover"), "keys are equal")
	require.Contains(t, f.waitForSuccess(follower), "has taken over")
	require.Empty(t, load.stopAndVerify())
	_, err = f.store.Revoke(f.ctx, lease)
	require.NoError(t, err)
	response := <-idleWatch
	require.Len(t, response.Events, 1, response.Err())
	require.Equal(t, "old", string(response.Events[0].PrevKv.Value))

	require.Contains(t, f.runCommand("cutover"), "is completed")
	f.requireFailure("abort", "is completed")
	f.requireRetiredEtcd()
}

func TestFullCopyWithoutWindowDiscardsWhatEtcdHasCompacted(t *testing.T) {
	f := newFixture(t, 1, "--history-retention=0", "--quota-backend-bytes=4000000")
	follower := f.startCommand("follow")
	f.waitForCopy()
	localCtx := metadata.AppendToOutgoingContext(f.ctx, migrationpb.LocalReadKey, "true")
	for range 2 {
		value := make([]byte, 1_000_000)
		for range 5 {
			_, _ = rand.Read(value) // It never fails.
			f.commitOperations(f.etcd, clientv3.OpPut("/key", string(value)))
		}
		revision := f.commitOperations(f.etcd, clientv3.OpPut("/key", "retained"))
		require.Eventually(t, func() bool {
			alarms, err := f.store.AlarmList(f.ctx)
			return err == nil && len(alarms.Alarms) > 0
		}, clustertest.Timeout, pollInterval)
		f.commitOperations(f.etcd, clientv3.OpPut("/key", "current"))
		_, err := f.etcd.Compact(f.ctx, revision)
		require.NoError(t, err)
		f.waitForCopy()
		_, err = f.store.Get(localCtx, "/key", clientv3.WithRev(revision-3))
		require.ErrorIs(t, err, rpctypes.ErrCompacted)
		response, err := f.store.Get(localCtx, "/key", clientv3.WithRev(revision))
		require.NoError(t, err)
		require.Equal(t, "retained", string(response.Kvs[0].Value))
	}
	f.runCommand("cutover")
	f.waitForSuccess(follower)
}

func TestIdleWatchSurvivesCompactionOfEtcdAndCutover(t *testing.T) {
	for _, flag := range []string{"--history-retention=0", "--hide-compacted-revisions"} {
		t.Run(flag, func(t *testing.T) {
			f := newFixture(t, 1, flag)
			follower := f.startCommand("follow")
			f.waitForCopy()
			idleWatch := f.store.Watch(f.ctx, "/idle", clientv3.WithCreatedNotify())
			require.True(t, (<-idleWatch).Created)
			f.commitOperations(f.etcd, clientv3.OpPut("/key", "1"))
			revision := f.commitOperations(f.etcd, clientv3.OpPut("/key", "2"))
			f.waitForCopy()
			_, err := f.etcd.Compact(f.ctx, revision)
			require.NoError(t, err)
			f.runCommand("cutover")
			f.waitForSuccess(follower)
			f.commitOperations(f.store, clientv3.OpPut("/idle", ""))
			response := <-idleWatch
			require.Len(t, response.Events, 1, response.Err())
		})
	}
}

func TestCopyContinuesAfterEtcdHasCompactedItsEvents(t *testing.T) {
	testOutdatedCopy(t, (*fixture).copyOnce)
}

func TestInterruptedLoadContinuesFromNewerSnapshot(t *testing.T) {
	testOutdatedCopy(t, func(f *fixture) {
		f.commitOperations(f.etcd, clientv3.OpPut("/last", "")) // A load omits the last revision.
		f.storeEndpoints = clustertest.StartProxy(t, f.storeEndpoints, clustertest.ProxyHooks{
			FilterResponse: func(response proto.Message) ([]proto.Message, error) {
				state, _ := response.(*migrationpb.State)
				if state.GetPhase() == migrationpb.Phase_PHASE_LOADING && state.Revision > 1 {
					return nil, errors.New("injected failure")
				}
				return []proto.Message{response}, nil
			},
		})
		f.requireFailure("follow", "injected failure")
		f.storeEndpoints = f.storeCluster.GetEndpoints()[0]
	})
}

func testOutdatedCopy(t *testing.T, startCopy func(*fixture)) {
	f := newFixture(t, 1)
	revokedLease := f.grantLease(600)
	for _, key := range []string{"/deleted", "/recreated", "/updated", "/unchanged"} {
		f.commitOperations(f.etcd, clientv3.OpPut(key, strings.Repeat(key, 100_000)), clientv3.OpPut(key+"/leased", "", clientv3.WithLease(revokedLease)))
	}
	startCopy(f)
	skippedRevision := f.commitOperations(f.store, clientv3.OpDelete("/deleted"), clientv3.OpDelete("/recreated"), clientv3.OpPut("/updated", "1"))
	f.commitOperations(f.store, clientv3.OpPut("/recreated", "2", clientv3.WithLease(f.grantLease(700))), clientv3.OpPut("/updated", "2"))
	f.grantLease(800)
	revoked, err := f.store.Revoke(f.ctx, revokedLease)
	require.NoError(t, err)
	_, err = f.store.Compact(f.ctx, revoked.Header.Revision)
	require.NoError(t, err)

	expected := f.readState(f.etcd)
	require.Contains(t, f.runCommand("cutover"), "Saving a snapshot")
	require.NoError(t, f.etcdCluster.GetMembers()[0].Kill())
	require.Equal(t, expected, f.readState(f.store))
	f.restartMembers(f.storeCluster)
	require.Equal(t, expected, f.readState(f.store))
	_, err = f.store.Get(f.ctx, "/updated", clientv3.WithRev(skippedRevision))
	require.ErrorIs(t, err, rpctypes.ErrCompacted)
}

func (f *fixture) restartMembers(cluster *localcluster.Cluster) {
	for _, member := range cluster.GetMembers() {
		require.NoError(f, member.Kill())
	}
	for _, member := range cluster.GetMembers() {
		require.NoError(f, member.Start())
	}
}

func TestCutoverSurvivesFailureWhileEtcdIsFenced(t *testing.T) {
	for name, finishCutover := range map[string]func(f *fixture, cutover *process, resume func()){
		"ToolKilled": func(f *fixture, cutover *process, resume func()) {
			f.killProcess(cutover)
			resume()
			f.runCommand("cutover")
		},
		"AbortedWhileToolIsPaused": func(f *fixture, cutover *process, resume func()) {
			f.etcdEndpoints = f.etcdCluster.GetEndpoints()[0]
			f.runCommand("abort")
			resume()
			require.Error(f, cutover.Wait())
			require.Contains(f, cutover.output.String(), "has taken over")
			f.commitOperations(f.etcd, clientv3.OpPut("/direct", ""))
			f.runCommand("cutover")
		},
		"StoreKilled": func(f *fixture, cutover *process, resume func()) {
			f.restartMembers(f.storeCluster)
			resume()
			f.waitForSuccess(cutover)
		},
		"EtcdKilled": func(f *fixture, cutover *process, resume func()) {
			f.restartMembers(f.etcdCluster)
			resume()
			f.waitForSuccess(cutover)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.copyOnce()
			load := f.startWorkload()
			cutover, resume := f.pauseAtFence()
			finishCutover(f, cutover, resume)
			load.stopAndVerify()
			f.restartMembers(f.etcdCluster)
			ctx, cancel := context.WithTimeout(f.ctx, 300*pollInterval)
			defer cancel()
			_, err := f.etcd.Put(ctx, "/direct", "")
			require.Error(t, err)
		})
	}
}

func TestCutoverRefusesCopyThatDiffers(t *testing.T) {
	f := newFixture(t, 1)
	f.commitOperations(f.etcd, clientv3.OpPut("/key", "value"))
	f.etcdEndpoints = clustertest.StartProxy(t, f.etcdEndpoints, clustertest.ProxyHooks{
		FilterResponse: func(response proto.Message) ([]proto.Message, error) {
			page, _ := response.(*pb.RangeResponse)
			for _, version := range page.GetKvs() {
				version.Version++
			}
			return []proto.Message{response}, nil
		},
	})
	f.requireFailure("cutover", `the copy differs at revision 2 from key "/key"`)
	f.commitOperations(f.etcd, clientv3.OpPut("/key", "not fenced"))
}

// This is an etcd that was restored from an older snapshot.
func TestCutoverRefusesEtcdBehindItsCopy(t *testing.T) {
	f := newFixture(t, 1)
	f.commitOperations(f.etcd, clientv3.OpPut("/key", "value"))
	f.copyOnce()
	f.etcdEndpoints = clustertest.StartProxy(t, f.etcdEndpoints, clustertest.ProxyHooks{
		FilterResponse: func(response proto.Message) ([]proto.Message, error) {
			page, isPage := response.(*pb.RangeResponse)
			if isPage {
				page.Header.Revision--
			}
			return []proto.Message{response}, nil
		},
	})
	f.requireFailure("cutover", "etcd is at revision 1, below its copy at 2")
}

func TestComparisonShortensPagesThatMemberRefuses(t *testing.T) {
	f := newFixture(t, 1)
	for index := range 10 {
		f.commitOperations(f.etcd, clientv3.OpPut(fmt.Sprint("/key", index), "value"))
	}
	expectedState := f.readState(f.etcd)
	f.storeEndpoints = clustertest.StartProxy(t, f.storeEndpoints, clustertest.ProxyHooks{
		FilterResponse: func(response proto.Message) ([]proto.Message, error) {
			page, _ := response.(*pb.RangeResponse)
			if len(page.GetKvs()) > 3 {
				return nil, status.Error(codes.ResourceExhausted, "the response is too large")
			}
			return []proto.Message{response}, nil
		},
	})
	f.runCommand("cutover")
	require.Equal(t, expectedState, f.readState(f.store))
}

func TestValueAboveMaxRequestBytesEndsMigration(t *testing.T) {
	for _, isInSnapshot := range []bool{true, false} {
		t.Run(fmt.Sprint("isInSnapshot=", isInSnapshot), func(t *testing.T) {
			f := newFixture(t, 1, "--max-request-bytes=65536")
			if !isInSnapshot {
				f.copyOnce()
			}
			f.commitOperations(f.etcd, clientv3.OpPut("/large", strings.Repeat("v", 1<<20)))
			f.commitOperations(f.etcd, clientv3.OpPut("/key", "value"))
			f.requireFailure("follow", "--max-request-bytes")
			f.requireFailure("cutover", "--max-request-bytes")
			f.commitOperations(f.etcd, clientv3.OpPut("/key", "not fenced"))
		})
	}
}

func TestMigrationRefusesWrongClusters(t *testing.T) {
	f := newFixture(t, 1)
	etcdEndpoint, storeEndpoint := f.etcdEndpoints, f.storeEndpoints
	f.requireFailure("abort", "no migration")
	f.etcdEndpoints = storeEndpoint
	f.requireFailure("follow", "the same cluster")
	f.etcdEndpoints, f.storeEndpoints = etcdEndpoint, etcdEndpoint
	f.requireFailure("follow", "it is etcd")

	usedCluster := clustertest.StartCluster(t, localcluster.Config{})
	f.commitOperations(clustertest.NewClient(t, usedCluster), clientv3.OpPut("/key", ""))
	f.storeEndpoints = usedCluster.GetEndpoints()[0]
	f.requireFailure("follow", "no client has written to")

	f.storeEndpoints = storeEndpoint
	f.copyOnce()
	output, err := exec.CommandContext(f.ctx, clustertest.BuildProgram(t, "revctl"),
		"export", filepath.Join(t.TempDir(), "etcd.db"), "--endpoints", storeEndpoint).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "before the cutover")
	f.etcdEndpoints = usedCluster.GetEndpoints()[0]
	f.requireFailure("cutover", "is a copy of cluster")
	f.etcdEndpoints = fmt.Sprintf(" %s, ", strings.TrimPrefix(etcdEndpoint, "http://"))
	f.runCommand("cutover")

	f.storeEndpoints = clustertest.StartCluster(t, localcluster.Config{}).GetEndpoints()[0]
	f.requireFailure("cutover", "was migrated to another cluster")
	f.requireRetiredEtcd()
}

func TestStatusShowsMigrationUntilCutover(t *testing.T) {
	f := newFixture(t, 1)
	readStatus := func() string {
		output, err := exec.CommandContext(f.ctx, clustertest.BuildProgram(t, "revctl"),
			"status", "--endpoints", f.storeEndpoints, "--dial-timeout=1m").CombinedOutput()
		require.NoError(t, err, string(output))
		return string(output)
	}
	require.NotContains(t, readStatus(), "migration")
	copiedRevision := f.commitOperations(f.etcd, clientv3.OpPut("/copied", ""))
	f.copyOnce()
	etcdRevision := f.commitOperations(f.etcd, clientv3.OpPut("/pending", ""))
	require.Contains(t, readStatus(), fmt.Sprintf(`"following": the copy is at revision %d, and etcd is at revision %d.`, copiedRevision, etcdRevision))
	require.NoError(t, f.etcdCluster.GetMembers()[0].Kill())
	require.Contains(t, readStatus(), "etcd does not answer")
	require.NoError(t, f.etcdCluster.GetMembers()[0].Start())
	require.NoError(t, f.etcdCluster.WaitUntilReady(f.ctx))
	f.runCommand("cutover")
	require.NotContains(t, readStatus(), "migration")
}

func TestConcurrentCutoversToTwoClustersCompleteOnlyOne(t *testing.T) {
	f := newFixture(t, 1)
	etcdEndpoint := f.etcdEndpoints
	resumed, resume := context.WithCancel(f.ctx)
	defer resume()
	verified, signalVerified := context.WithCancel(f.ctx)
	defer signalVerified()
	f.etcdEndpoints = clustertest.StartProxy(t, etcdEndpoint, clustertest.ProxyHooks{BeforeCall: func(method string) error {
		if method == pb.Lease_LeaseLeases_FullMethodName {
			signalVerified()
			<-resumed.Done()
		}
		return nil
	}})
	delayedCutover := f.startCommand("cutover")
	<-verified.Done()
	f.etcdEndpoints, f.storeEndpoints = etcdEndpoint, clustertest.StartCluster(t, localcluster.Config{}).GetEndpoints()[0]
	f.killCutoverAt(pb.Cluster_MemberAdd_FullMethodName, 1)
	resume()

	require.Error(t, delayedCutover.Wait())
	require.Contains(t, delayedCutover.output.String(), "was migrated to another cluster")
	state, err := migrationpb.NewMigrationClient(f.store.ActiveConnection()).GetState(f.ctx, &migrationpb.GetStateRequest{})
	require.NoError(t, err)
	require.Equal(t, migrationpb.Phase_PHASE_FOLLOWING, state.Phase)
	alarms, err := f.etcd.AlarmList(f.ctx)
	require.NoError(t, err)
	require.Len(t, alarms.Alarms, 1)
	f.requireFence()
}

func TestStartAndCompletionAreAuditedWithoutValues(t *testing.T) {
	f := newFixture(t, 1)
	f.commitOperations(f.etcd, clientv3.OpPut("/key", "secret"))
	f.runCommand("cutover")
	log, err := os.ReadFile(f.storeCluster.GetMembers()[0].LogPath)
	require.NoError(t, err)
	lines := regexp.MustCompile(`msg=audit method=ApplyStep .*`).FindAllString(string(log), -1)
	require.Len(t, lines, 2)
	require.Contains(t, lines[0], f.etcdEndpoints)
	require.Regexp(t, `revision:2 +phase:PHASE_COMPLETED" code=OK`, lines[1])
	require.NotContains(t, string(log), "secret")
}

func TestProxyAuditsStartOfMigration(t *testing.T) {
	f := newFixture(t, 1)
	proxy := clustertest.AddProxy(t, f.storeCluster, localcluster.ProxyConfig{})
	stream, err := migrationpb.NewMigrationClient(clustertest.NewProxyClient(t, proxy).ActiveConnection()).ApplyStep(f.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&migrationpb.Step{Source: &migrationpb.Source{Endpoints: []byte(f.etcdEndpoints)}}))
	_, _ = stream.CloseAndRecv() // The migration ends the proxy's session, possibly before the response.
	log, err := os.ReadFile(proxy.LogPath)
	require.NoError(t, err)
	require.Regexp(t, `msg=audit method=ApplyStep .*`+regexp.QuoteMeta(f.etcdEndpoints), string(log))
}
