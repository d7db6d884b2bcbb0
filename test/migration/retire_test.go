package migration_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// killCutoverAt kills a cutover when it calls method of etcd for the callCount-th time. That call has no effect.
func (f *fixture) killCutoverAt(method string, callCount int64) {
	var count atomic.Int64
	reached, killed := make(chan struct{}), make(chan struct{})
	defer close(killed)
	proxied := *f
	proxied.etcdEndpoints = clustertest.StartProxy(f, f.etcdCluster.GetEndpoints()[0], clustertest.ProxyHooks{
		BeforeCall: func(calledMethod string) error {
			if calledMethod != method || count.Add(1) != callCount {
				return nil
			}
			close(reached)
			<-killed
			return errors.New("injected failure")
		},
	})
	cutover := proxied.startCommand("cutover")
	select {
	case <-reached:
	case <-f.ctx.Done():
	}
	f.killProcess(cutover)
}

// requireRetiredEtcd checks that one of the two members of etcd has never started, that the other keeps its fence, and
// that a write fails.
func (f *fixture) requireRetiredEtcd() {
	require.Eventually(f, func() bool {
		members, err := f.etcd.MemberList(f.ctx, clientv3.WithSerializable())
		return err == nil && len(members.Members) == 2 && (members.Members[0].Name == "" || members.Members[1].Name == "")
	}, clustertest.Timeout, pollInterval)
	require.Eventually(f, func() bool {
		status, err := pb.NewMaintenanceClient(f.etcd.ActiveConnection()).Status(f.ctx, &pb.StatusRequest{})
		return err == nil && strings.Contains(strings.Join(status.Errors, " "), pb.AlarmType_CORRUPT.String())
	}, clustertest.Timeout, pollInterval)
	request := &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}
	_, err := pb.NewKVClient(f.etcd.ActiveConnection()).DeleteRange(clientv3.WithRequireLeader(f.ctx), request)
	require.Error(f, err)
}

func TestEtcdConfirmsNoRenewalAfterCutover(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"Completed":             func(f *fixture) { f.runCommand("cutover") },
		"MinorityDown":          func(f *fixture) { require.NoError(f, f.etcdCluster.GetMembers()[2].Kill()) },
		"KilledAtFirstRemoval":  func(f *fixture) { f.killCutoverAt(pb.Cluster_MemberRemove_FullMethodName, 1) },
		"KilledAtSecondRemoval": func(f *fixture) { f.killCutoverAt(pb.Cluster_MemberRemove_FullMethodName, 2) },
		"KilledAtAddition":      func(f *fixture) { f.killCutoverAt(pb.Cluster_MemberAdd_FullMethodName, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			lease := f.grantLease(600)
			prepare(f)
			f.runCommand("cutover")
			ctx, cancel := context.WithTimeout(f.ctx, 100*pollInterval)
			defer cancel()
			_, err := f.etcd.KeepAliveOnce(ctx, lease)
			require.Error(t, err)
			f.requireRetiredEtcd()
			_, err = f.store.KeepAliveOnce(f.ctx, lease)
			require.NoError(t, err)
		})
	}
}

func TestEtcdConfirmsNoRenewalBeforeCutoverReturns(t *testing.T) {
	f := newFixture(t, 1)
	lease := f.grantLease(600)
	f.commitOperations(f.etcd, clientv3.OpPut("/lock", "", clientv3.WithLease(lease)))
	f.killCutoverAt(pb.Cluster_MemberAdd_FullMethodName, 1)
	f.requireFence()
	_, err := f.store.Revoke(f.ctx, lease)
	require.NoError(t, err)
	require.NotContains(t, f.readState(f.store), "/lock")
	_, err = f.etcd.KeepAliveOnce(f.ctx, lease)
	require.NoError(t, err, "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: until it is retired, a fenced etcd renews a lease that has ended on the store")
}

func TestRepeatedCutoverSkipsRemovedMembers(t *testing.T) {
	f := newFixture(t, 3)
	f.runCommand("cutover")
	endpoints := f.etcdCluster.GetEndpoints()
	for index := range 2 {
		f.etcdEndpoints = strings.Join(slices.Concat(endpoints[index:], endpoints[:index]), ",")
		require.NotContains(t, f.runCommand("cutover"), "Retrying after an error: etcd")
	}
}

func TestOverdueLeaseEndsAfterCutover(t *testing.T) {
	f := newFixture(t, 1)
	f.copyOnce()
	lease := f.grantLease(3)
	f.commitOperations(f.etcd, clientv3.OpPut("/lock", "", clientv3.WithLease(lease)))
	cutover, resume := f.pauseAtFence()
	require.Eventually(t, func() bool {
		response, err := f.etcd.TimeToLive(f.ctx, lease)
		return err == nil && response.TTL < 0
	}, clustertest.Timeout, pollInterval)
	resume()
	f.waitForSuccess(cutover)
	require.Eventually(t, func() bool {
		response, err := f.store.Get(f.ctx, "/lock")
		return err == nil && response.Count == 0
	}, clustertest.Timeout, pollInterval)
}

func TestCutoverEndsQuorumThroughOneAddressWhileAMemberIsDown(t *testing.T) {
	f := newFixture(t, 3)
	stopped := f.etcdCluster.GetMembers()[2]
	stoppedStatus, err := stopped.GetStatus(f.ctx)
	require.NoError(t, err)
	require.NoError(t, stopped.Kill())
	// The order of the list is that of the member ids, and so differs between runs.
	f.etcdEndpoints = f.startEditingProxy(func(response proto.Message) {
		if list, isList := response.(*pb.MemberListResponse); isList {
			index := slices.IndexFunc(list.Members, func(m *pb.Member) bool { return m.ID == stoppedStatus.Header.MemberId })
			if index >= 0 {
				list.Members[0], list.Members[index] = list.Members[index], list.Members[0]
			}
		}
	})
	f.runCommand("cutover")
	f.requireRetiredEtcd()
}

func TestCutoverFailsIfEtcdKeepsItsQuorum(t *testing.T) {
	f := newFixture(t, 1)
	f.killCutoverAt(pb.Cluster_MemberAdd_FullMethodName, 1)
	endpoints := f.etcdEndpoints
	f.etcdEndpoints = clustertest.StartProxy(f, endpoints, clustertest.ProxyHooks{BeforeCall: func(method string) error {
		if method == pb.Cluster_MemberAdd_FullMethodName {
			return rpctypes.ErrGRPCUnhealthy
		}
		return nil
	}})
	f.requireFailure("cutover", "etcd may still confirm renewals; stop etcd", "--command-timeout=3s")
	f.etcdEndpoints = endpoints
	f.runCommand("cutover")
	f.requireRetiredEtcd()
}

func TestSourceWithAuthenticationIsRefusedWithoutLogin(t *testing.T) {
	f := newFixture(t, 1)
	_, userErr := f.etcd.UserAdd(f.ctx, "root", "password")
	_, roleErr := f.etcd.UserGrantRole(f.ctx, "root", "root")
	_, err := f.etcd.AuthEnable(f.ctx)
	require.NoError(t, errors.Join(userErr, roleErr, err))
	f.requireFailure("follow", "pass --user")
	f.requireFailure("cutover", "pass --user")
	require.EqualValues(t, 2, f.commitOperations(f.store, clientv3.OpPut("/not-migrating", "")))
}

func TestKilledLoadLeavesNoFile(t *testing.T) {
	f := newFixture(t, 1)
	address, blocked, resume := f.startBlockingProxy(f.etcdEndpoints, pb.Maintenance_Snapshot_FullMethodName)
	defer resume()
	f.etcdEndpoints = address
	workDirectory := t.TempDir()
	follower := f.startCommand("follow", "--work-dir", workDirectory)
	<-blocked
	f.killProcess(follower)
	entries, err := os.ReadDir(workDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
