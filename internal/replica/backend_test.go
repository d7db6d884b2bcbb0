package replica

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

type emptyNetwork struct{}

func (emptyNetwork) Send(uint64, []byte, ...[]byte) bool  { return false }
func (emptyNetwork) DiscardQueues()                       {}
func (emptyNetwork) Flush()                               {}
func (emptyNetwork) SetPeers(map[uint64][]string, uint64) {}

// startUnsupervisedReplica returns the only member of a cluster. It proposes no commands by itself.
func startUnsupervisedReplica(t *testing.T) *Replica { return startReplicaOnFS(t, vfs.OS{}) }

func startReplicaOnFS(t *testing.T, fileSystem vfs.FS) *Replica {
	r, err := Open(Config{
		ClusterID: 1, MemberID: 1, Members: []*pb.Member{{ID: 1}}, IsFounder: true,
		Directory: t.TempDir(), FS: fileSystem, Clock: clock.System{}, OpenEngine: segment.NewOptions(membudget.Ample).Open, Network: emptyNetwork{},
		Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(),
	})
	require.NoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { _ = r.node.Run() })
	t.Cleanup(func() {
		r.node.Stop(consensus.ErrStopped)
		running.Wait()
		require.NoError(t, r.Close())
	})
	require.Eventually(t, func() bool { return r.WaitForReadIndex(t.Context()) == nil }, time.Minute, time.Millisecond)
	return r
}

func TestRefusedPutIsNotRepeatedForACallerThatHasLeft(t *testing.T) {
	r := startUnsupervisedReplica(t)
	_, err := r.Execute(t.Context(), mvcc.EncodePutLimit(1))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The queue first reads the limit after the refusal.
	r.putRetries.getLimitBytes = func() int64 {
		cancel()
		_, _ = r.Execute(t.Context(), mvcc.EncodePutLimit(1<<20))
		return r.GetStore().GetPutUsage().LimitBytes
	}
	command, err := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a")}}}}})
	require.NoError(t, err)
	result := make(chan error, 1)
	r.QueueProposal(ctx, command, func(_ mvcc.Result, err error) { result <- err })
	r.FlushProposals()
	require.ErrorIs(t, <-result, context.Canceled)
	require.Equal(t, kv.InitialRevision, r.GetStore().GetRevision())
}

func TestStalledMemberLetsOthersWriteUnderAlarm(t *testing.T) {
	r := startUnsupervisedReplica(t)
	_, err := r.Execute(t.Context(), mvcc.EncodeAlarm(&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}))
	require.NoError(t, err)
	r.fileSystem.waitingCount.Add(1)
	_, err = r.Execute(t.Context(), mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 1}))
	require.ErrorIs(t, err, status.ErrWriteNotSent)
}
