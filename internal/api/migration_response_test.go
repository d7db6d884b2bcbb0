package api_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const fakeEtcdRevision = 1 << 40

// fakeEtcd answers a unary call with the next element of headers, and sends a watch response for each element of revisions.
type fakeEtcd struct {
	headers   chan *pb.ResponseHeader
	revisions chan int64
}

func (fakeEtcd) RenewLeases(context.Context, []int64, func(*pb.LeaseKeepAliveResponse) error) error {
	return errors.ErrUnsupported
}

func (fakeEtcd) ProbeEndpoints(context.Context, []byte, uint64) error { return nil }

func (e fakeEtcd) ForwardUnary(ctx context.Context, _ string, _ any, _ bool, _ int) (mem.BufferSlice, error) {
	select {
	case header := <-e.headers:
		return wire.Codec{}.Marshal(&pb.RangeResponse{Header: header})
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (e fakeEtcd) ForwardStream(_ string, client grpc.ServerStream) error {
	for revision := range e.revisions {
		response, err := wire.Codec{}.Marshal(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: revision}})
		if err == nil {
			err = client.SendMsg(response)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// forwardedWatch is a watch on a member whose copy stays at revision 1.
type forwardedWatch struct {
	*testServer
	etcd   fakeEtcd
	stream pb.Watch_WatchClient
}

func startForwardedWatch(t *testing.T) forwardedWatch {
	etcd := fakeEtcd{make(chan *pb.ResponseHeader), make(chan int64, 1)}
	t.Cleanup(func() { close(etcd.revisions) })
	s := startTestServer(t, api.Config{Etcd: etcd, RequestTimeout: time.Second})
	s.startMigration(t)
	_, err := s.backend.Execute(s.ctx, mvcc.EncodeClusterVersion(clusterversion.V3))
	require.NoError(t, err)
	stream, err := pb.NewWatchClient(s.connection).Watch(s.ctx)
	require.NoError(t, err)
	watch := forwardedWatch{s, etcd, stream}
	require.NoError(t, watch.enterPhase(migrationpb.Phase_PHASE_FOLLOWING))
	return watch
}

func (w forwardedWatch) enterPhase(phase migrationpb.Phase) error {
	result, err := w.backend.Execute(w.ctx, mvcc.EncodeMigrationStep(&migrationpb.Step{Epoch: 1, PreviousRevision: 1, Revision: 1, Phase: phase}))
	return errors.Join(err, result.Err)
}

// deliverRevision returns once the client has received a response with revision, or the stream has failed.
func (w forwardedWatch) deliverRevision(revision int64) (usedBarrier bool, err error) {
	w.backend.catchUp.Store(new(func() {}))
	w.etcd.revisions <- revision
	_, err = w.stream.Recv()
	return w.backend.catchUp.Swap(nil) == nil, err
}

// answerRevisionRead answers the member's read of etcd's revision, if one is in flight.
func (w forwardedWatch) answerRevisionRead(clusterID uint64) (wasAnswered bool) {
	select {
	case w.etcd.headers <- &pb.ResponseHeader{ClusterId: clusterID, Revision: fakeEtcdRevision}:
		return true
	case <-time.After(time.Millisecond):
		return false
	}
}

func TestOneBarrierCoversBacklogOfForwardedWatch(t *testing.T) {
	watch := startForwardedWatch(t)
	for revision, usedBarrier := int64(2), true; usedBarrier; revision++ {
		var err error
		usedBarrier, err = watch.deliverRevision(revision)
		require.NoError(t, err, "each response up to revision %d has used its own barrier", revision)
		watch.answerRevisionRead(watch.backend.GetStatus().ClusterID)
	}
	require.NoError(t, watch.enterPhase(migrationpb.Phase_PHASE_FENCING))
	usedBarrier, err := watch.deliverRevision(fakeEtcdRevision)
	require.NoError(t, err)
	require.False(t, usedBarrier)
	_, err = watch.deliverRevision(fakeEtcdRevision + 1)
	require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
}

func TestResponsesOfOneRevisionShareBarrierWhileEtcdAnswersNoRead(t *testing.T) {
	watch := startForwardedWatch(t)
	for _, expectsBarrier := range []bool{true, false} {
		usedBarrier, err := watch.deliverRevision(2)
		require.NoError(t, err)
		require.Equal(t, expectsBarrier, usedBarrier)
	}
}

func TestRevisionOfOtherEtcdIsNotApproved(t *testing.T) {
	watch := startForwardedWatch(t)
	// A read starts only after the previous one has been processed, so a barrier follows the first answer.
	for revision, answerCount := int64(2), 0; answerCount < 3; revision++ {
		usedBarrier, err := watch.deliverRevision(revision)
		require.NoError(t, err)
		require.True(t, usedBarrier)
		if watch.answerRevisionRead(watch.backend.GetStatus().ClusterID + 1) {
			answerCount++
		}
	}
}

// The member may apply PHASE_FENCING only after it has checked a response, while etcd already has a later revision.
func TestRevisionThatIsReadDuringBarrierIsNotApproved(t *testing.T) {
	watch := startForwardedWatch(t)
	watch.backend.catchUp.Store(new(func() {
		watch.answerRevisionRead(watch.backend.GetStatus().ClusterID)
		time.Sleep(50 * time.Millisecond) // The member records the answer. The expected result does not depend on it.
	}))
	watch.etcd.revisions <- 2
	require.NoError(t, receiveFirstMessage(watch.stream, nil))
	require.NoError(t, watch.enterPhase(migrationpb.Phase_PHASE_FENCING))
	_, err := watch.deliverRevision(3)
	require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
}
