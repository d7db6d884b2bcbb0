package replica

import (
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// quarantineFaultFS fails the removal of the quarantine directory until isRepaired is set.
type quarantineFaultFS struct {
	vfs.OS
	isRepaired atomic.Bool
}

func (f *quarantineFaultFS) Remove(path string) error {
	if filepath.Base(path) == quarantineName && !f.isRepaired.Load() {
		return syscall.EIO
	}
	return f.OS.Remove(path)
}

// startPurgedReplica returns a member whose engine and log have erased a purge.
func startPurgedReplica(t *testing.T, fileSystem vfs.FS) *Replica {
	r := startReplicaOnFS(t, fileSystem)
	r.supervisor.startup.isServing.Store(true)
	command, err := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a")}}}}})
	require.NoError(t, err)
	_, err = r.Execute(t.Context(), command)
	require.NoError(t, err)
	_, err = r.Execute(t.Context(), mvcc.EncodePurge(&historypb.PurgeRequest{}))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return r.node.EraseLog(r.GetStore().GetPurgeIndex()) && r.machine.getStats().ErasedRevision > 0
	}, time.Minute, time.Millisecond)
	return r
}

func TestPurgeIsNotConfirmedWhileDamagedCopyRemains(t *testing.T) {
	fileSystem := &quarantineFaultFS{}
	r := startPurgedReplica(t, fileSystem)
	r.erasePurgedData()
	require.Zero(t, r.GetUsage().ErasedRevision)
	r.updateProblems(r.getClusterView())
	require.Contains(t, (*r.supervisor.problems.Load())[0], "the damaged copy of the data cannot be removed")

	fileSystem.isRepaired.Store(true)
	r.erasePurgedData()
	require.EqualValues(t, r.GetStore().GetPurgeRevision(), r.GetUsage().ErasedRevision)
}

func TestPurgeIsNoLongerConfirmedDuringSnapshotTransfer(t *testing.T) {
	r := startPurgedReplica(t, vfs.OS{})
	r.erasePurgedData()
	require.Positive(t, r.GetUsage().ErasedRevision)
	require.NoError(t, vfs.OS{}.MakeDirectory(filepath.Join(r.directory.getStagingPath(), "parts")))
	r.erasePurgedData()
	require.Zero(t, r.GetUsage().ErasedRevision)
}
