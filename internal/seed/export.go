package seed

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/etcdimport"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// ExportBackup writes the keys and leases of source as an etcd snapshot to the empty file at
// snapshotPath. It extracts the backup to unnamed files in workDirectory.
func ExportBackup(
	ctx context.Context, source backup.Source, workDirectory, snapshotPath string,
) (exported Restored, err error) {
	exportStore := func(content Content) (err error) {
		engine, store := content.Engine, content.Store
		exported = Restored{BackupRevision: engine.GetRevision(), KeyCount: engine.GetStats().LiveKeyCount}
		exported.Revision, err = newRevisionClock(content.Manifest, store).chooseRevision(0, time.Now())
		if err != nil {
			return err
		}
		leaseTTLs := map[kv.LeaseID]int64{}
		for _, id := range store.ListLeases() {
			leaseTTLs[id] = store.GetLease(&pb.LeaseTimeToLiveRequest{ID: int64(id)}).GrantedTTL
		}
		view := engine.AcquireView()
		defer view.Release()
		return etcdimport.Export(ctx, snapshotPath, view, leaseTTLs, store.GetAccess().GetMessage(), exported.Revision)
	}
	err = ReadBackup(ctx, source, workDirectory, exportStore)
	return exported, err
}
