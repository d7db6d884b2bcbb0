package seed

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/etcdimport"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// exportTimeMargin covers a cluster that was restored after the backup, by a wrong clock or several times in a row.
const exportTimeMargin = 24 * time.Hour

// ExportBackup writes the keys and leases of the backup at backupPath as an etcd snapshot to the new file at
// snapshotPath. It extracts the backup to enginePath, which the caller removes.
func ExportBackup(ctx context.Context, backupPath, enginePath, snapshotPath string) (exported Restored, err error) {
	_, err = ReadBackup(backupPath, enginePath, func(engine storage.Engine, store *mvcc.Store) error {
		exported = Restored{BackupRevision: engine.GetRevision(), KeyCount: engine.GetStats().LiveKeyCount}
		exported.Revision = ChooseRestoreRevision(exported.BackupRevision, time.Now().Add(exportTimeMargin))
		leaseTTLs := map[kv.LeaseID]int64{}
		for _, id := range store.ListLeases() {
			leaseTTLs[id] = store.GetLease(&pb.LeaseTimeToLiveRequest{ID: int64(id)}).GrantedTTL
		}
		view := engine.AcquireView()
		defer view.Release()
		return etcdimport.Export(ctx, snapshotPath, view, leaseTTLs, exported.Revision)
	})
	return exported, err
}
