package seed

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/etcdimport"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// ExportBackup writes the keys and leases of the backup at backupPath as an etcd snapshot to the new file at
// snapshotPath. It extracts the backup to enginePath, which the caller removes.
func ExportBackup(ctx context.Context, backupPath, enginePath, snapshotPath string) (exported Restored, err error) {
	_, err = ReadBackup(backupPath, enginePath, func(manifest backup.Manifest, engine storage.Engine, store *mvcc.Store) (err error) {
		exported = Restored{BackupRevision: engine.GetRevision(), KeyCount: engine.GetStats().LiveKeyCount}
		exported.Revision, err = newRevisionClock(manifest, store).chooseRevision(0, time.Now())
		if err != nil {
			return err
		}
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
