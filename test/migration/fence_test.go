package migration_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// startBlockingProxy returns the address of a proxy for endpoint. Its first call of method closes blocked and waits for resume.
func (f *fixture) startBlockingProxy(endpoint, method string) (address string, blocked <-chan struct{}, resume func()) {
	resumed, resume := context.WithCancel(f.ctx)
	blockedCtx, signalBlocked := context.WithCancel(f.ctx)
	address = clustertest.StartProxy(f, endpoint, clustertest.ProxyHooks{BeforeCall: func(calledMethod string) error {
		if calledMethod == method && blockedCtx.Err() == nil {
			signalBlocked()
			<-resumed.Done()
		}
		return nil
	}})
	return address, blockedCtx.Done(), resume
}

func (f *fixture) disarmAlarms() {
	_, err := f.etcd.AlarmDisarm(f.ctx, &clientv3.AlarmMember{})
	require.NoError(f, err)
}

func (f *fixture) raiseAlarm(memberID uint64, alarmType pb.AlarmType) {
	_, err := pb.NewMaintenanceClient(f.etcd.ActiveConnection()).Alarm(f.ctx,
		&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: memberID, Alarm: alarmType})
	require.NoError(f, err)
}

func TestCutoverFailsAndLosesNoWriteIfFenceIsDisarmed(t *testing.T) {
	f := newFixture(t, 1)
	f.copyOnce()
	load := f.startWorkload()
	cutover, resume := f.pauseAtFence()
	f.disarmAlarms()
	resume()
	require.Error(t, cutover.Wait())
	require.Contains(t, cutover.output.String(), "etcd remains the store")
	load.waitForWrites()
	f.runCommand("cutover")
	load.stopAndVerify()
}

// On etcd 3.5, the first NOSPACE alarm disables a CORRUPT alarm, which stays in the list.
func TestCutoverSucceedsOnlyIfFenceSurvivesNoSpaceAlarm(t *testing.T) {
	f := newFixture(t, 1)
	cutover, resume := f.pauseAtFence()
	f.raiseAlarm(1, pb.AlarmType_NOSPACE)
	resume()
	if cutover.Wait() == nil {
		f.requireRetiredEtcd()
	} else {
		require.Contains(t, cutover.output.String(), "etcd remains the store")
	}
}

func TestWriteThatEtcdAppliesAfterCutoverIsNotAcknowledged(t *testing.T) {
	for method, write := range map[string]func(*fixture, clientv3.LeaseID) error{
		pb.KV_Put_FullMethodName: func(f *fixture, _ clientv3.LeaseID) error {
			_, err := f.store.Put(f.ctx, "/late", "")
			return err
		},
		pb.Lease_LeaseGrant_FullMethodName: func(f *fixture, _ clientv3.LeaseID) error {
			_, err := pb.NewLeaseClient(f.store.ActiveConnection()).LeaseGrant(f.ctx, &pb.LeaseGrantRequest{TTL: 600})
			return err
		},
		pb.Lease_LeaseRevoke_FullMethodName: func(f *fixture, lease clientv3.LeaseID) error {
			_, err := pb.NewLeaseClient(f.store.ActiveConnection()).LeaseRevoke(f.ctx, &pb.LeaseRevokeRequest{ID: int64(lease)})
			return err
		},
	} {
		t.Run(method, func(t *testing.T) {
			f := newFixture(t, 1)
			lease := f.grantLease(600)
			address, blocked, resume := f.startBlockingProxy(f.etcdEndpoints, method)
			f.etcdEndpoints = address
			f.copyOnce()
			writeErr := make(chan error, 1)
			go func() { writeErr <- write(f, lease) }()
			<-blocked
			f.killCutoverAt(pb.Cluster_MemberAdd_FullMethodName, 1)
			f.disarmAlarms()
			resume()
			require.ErrorContains(t, <-writeErr, "request timed out")
			f.requireFailure("cutover", "stop etcd")
		})
	}
}

func TestRepeatedCutoverReportsRevisionsThatOnlyEtcdHas(t *testing.T) {
	f := newFixture(t, 1)
	f.killCutoverAt(pb.Cluster_MemberAdd_FullMethodName, 1)
	f.disarmAlarms()
	f.commitOperations(f.etcd, clientv3.OpPut("/direct", ""))
	f.requireFailure("cutover", "revisions 2 to 2")
}

func TestFenceThatArrivesAfterAbortIsRemoved(t *testing.T) {
	f := newFixture(t, 1)
	f.copyOnce()
	f.runCommand("abort")
	member, err := f.store.Status(f.ctx, f.storeEndpoints)
	require.NoError(t, err)
	f.raiseAlarm(migrationpb.EncodeFenceID(member.Header.ClusterId, 1), pb.AlarmType_CORRUPT)
	f.commitOperations(f.store, clientv3.OpPut("/key", ""))
}

func TestAbortEndsCutoverThatHasNotStartedItsEpoch(t *testing.T) {
	f := newFixture(t, 1)
	f.copyOnce()
	address, blocked, resume := f.startBlockingProxy(f.etcdEndpoints, pb.KV_Range_FullMethodName)
	f.etcdEndpoints = address
	cutover := f.startCommand("cutover")
	<-blocked
	f.runCommand("abort")
	resume()
	require.Error(t, cutover.Wait())
	require.Contains(t, cutover.output.String(), "has taken over")
	f.commitOperations(f.etcd, clientv3.OpPut("/direct", ""))
}

func TestFollowWhoseStepsFailedDoesNotEndLaterCutover(t *testing.T) {
	f := newFixture(t, 1)
	storeEndpoint := f.storeEndpoints
	var failsSteps atomic.Bool
	var failedStepCount atomic.Int64
	resumed, resumeFollower := context.WithCancel(f.ctx)
	defer resumeFollower()
	f.storeEndpoints = clustertest.StartProxy(t, storeEndpoint, clustertest.ProxyHooks{BeforeCall: func(method string) error {
		// The first failure ends the session, and the second is that of the next epoch's start.
		if failedStepCount.Load() >= 2 {
			<-resumed.Done()
		} else if method == migrationpb.Migration_ApplyStep_FullMethodName && failsSteps.Load() {
			failedStepCount.Add(1)
			return status.Error(codes.Unavailable, "injected failure")
		}
		return nil
	}})
	follower := f.startCommand("follow")
	f.waitForCopy()
	failsSteps.Store(true)
	require.Eventually(t, func() bool { return failedStepCount.Load() >= 2 }, clustertest.Timeout, pollInterval)
	f.storeEndpoints = storeEndpoint
	cutover, resumeCutover := f.pauseAtFence()
	resumeFollower()
	require.Contains(t, f.waitForSuccess(follower), "has taken over")
	resumeCutover()
	f.waitForSuccess(cutover)
}

func TestCommandsAvoidMemberWithoutMajority(t *testing.T) {
	f := newFixture(t, 1)
	f.storeEndpoints = clustertest.StartProxy(t, f.storeEndpoints, clustertest.ProxyHooks{BeforeCall: func(method string) error {
		if method != pb.Maintenance_Status_FullMethodName {
			return status.Error(codes.Unavailable, "injected partition")
		}
		return nil
	}}) + "," + f.storeEndpoints
	f.copyOnce()
	f.runCommand("abort")
	f.runCommand("cutover")
}

func TestCutoverCopiesLeaseThatIsGrantedAgain(t *testing.T) {
	f := newFixture(t, 1)
	grantLease := func(ttlSeconds int64) {
		_, err := pb.NewLeaseClient(f.etcd.ActiveConnection()).LeaseGrant(f.ctx, &pb.LeaseGrantRequest{ID: 1, TTL: ttlSeconds})
		require.NoError(t, err)
	}
	grantLease(600)
	hasReadLease := false
	blocked, signalBlocked := context.WithCancel(f.ctx)
	defer signalBlocked()
	resumed, resume := context.WithCancel(f.ctx)
	defer resume()
	f.etcdEndpoints = clustertest.StartProxy(t, f.etcdEndpoints, clustertest.ProxyHooks{
		FilterResponse: func(response proto.Message) ([]proto.Message, error) {
			if _, isLease := response.(*pb.LeaseTimeToLiveResponse); isLease && !hasReadLease {
				hasReadLease = true
				signalBlocked()
				<-resumed.Done()
			}
			return []proto.Message{response}, nil
		},
	})
	cutover := f.startCommand("cutover")
	<-blocked.Done()
	_, err := f.etcd.Revoke(f.ctx, 1)
	require.NoError(t, err)
	grantLease(700)
	expectedState := f.readState(f.etcd)
	resume()
	f.waitForSuccess(cutover)
	require.Equal(t, expectedState, f.readState(f.store))
}

func TestReadsRevealNoRevisionThatCutoverCanOmit(t *testing.T) {
	f := newFixture(t, 1)
	cutover, resume := f.pauseAtFence()
	f.killProcess(cutover)
	resume()
	f.disarmAlarms()
	f.commitOperations(f.etcd, clientv3.OpPut("/direct", ""))
	reads, request := pb.NewKVClient(f.store.ActiveConnection()), &pb.RangeRequest{Key: []byte("/direct")}
	var readers sync.WaitGroup
	readers.Go(func() {
		_, err := reads.Range(f.ctx, request)
		assert.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
	})
	readers.Go(func() {
		stream, err := reads.RangeStream(f.ctx, request)
		for err == nil {
			_, err = stream.Recv()
		}
		if status.Code(err) != codes.Unimplemented { // etcd has this method from 3.7 on.
			assert.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
		}
	})
	defer readers.Wait()
	watch, err := pb.NewWatchClient(f.store.ActiveConnection()).Watch(f.ctx)
	require.NoError(t, err)
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: request.Key}}}))
	_, err = watch.Recv()
	require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
}
