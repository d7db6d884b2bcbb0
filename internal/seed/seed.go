package seed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/etcdimport"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// Restored describes a restored backup.
type Restored struct {
	BackupRevision kv.Revision
	Revision       kv.Revision
	KeyCount       int64
}

// RestoreBackup prepares dataDirectory with the content and history of the backup at path, and makes revision the
// current one. With zero, it chooses one that no client has seen. The content is that as of at, unless at is nil.
func RestoreBackup(path, dataDirectory string, revision kv.Revision, at *time.Time) (restored Restored, err error) {
	if err := checkRequestedRevision(revision); err != nil {
		return restored, err
	}
	err = seedDirectory(dataDirectory, func(enginePath string) (bootstrap.Seed, error) {
		description, err := ReadBackup(path, enginePath, func(manifest backup.Manifest, engine storage.Engine, store *mvcc.Store) (err error) {
			restored.BackupRevision = engine.GetRevision()
			restored.Revision, err = newRevisionClock(manifest, store).chooseRevision(revision, time.Now())
			if err == nil && at != nil {
				restored.BackupRevision, err = findRevision(store, *at)
			}
			if err == nil {
				err = rewindStore(engine, store, restored.BackupRevision, restored.Revision)
			}
			if err != nil {
				return err
			}
			restored.KeyCount = engine.GetStats().LiveKeyCount
			return store.JumpRevision(restored.Revision)
		})
		digest := fmt.Sprintf("backup %.16x with --revision %d", description.Checksum, restored.Revision)
		if at != nil && err == nil {
			digest, err = fmt.Sprintf("%s as of revision %d", digest, restored.BackupRevision), CheckBackupTime(description.Manifest, *at)
		}
		return bootstrap.Seed{Digest: digest, Revision: int64(restored.Revision)}, err
	})
	return restored, err
}

// ReadBackup extracts the backup at path to enginePath, applies its log, and calls use. Afterwards enginePath holds a
// checkpoint of the store.
func ReadBackup(path, enginePath string, use func(backup.Manifest, storage.Engine, *mvcc.Store) error) (backup.Description, error) {
	return readBackupInto(vfs.OS{}, path, enginePath, use)
}

func readBackupInto(
	fileSystem vfs.FS, path, enginePath string, use func(backup.Manifest, storage.Engine, *mvcc.Store) error,
) (backup.Description, error) {
	description, err := backup.Extract(fileSystem, path, enginePath)
	if err != nil {
		return description, err
	}
	return description, updateEngine(fileSystem, enginePath, func(engine storage.Engine) ([]byte, error) {
		store, err := mvcc.Open(engine, description.StoreState, nil)
		if err != nil {
			return nil, err
		}
		defer store.Close()
		if description.LogEntryCount > 0 {
			err = replica.ReplayLog(store, engine.GetMetadata(), backup.NewLogReader(path, description.Checksum), description.LastIndex)
			if err != nil {
				return nil, err
			}
		}
		if store.IsMigrating() {
			return nil, errors.New("the backup was saved before the cutover of a migration, when only etcd had all writes; use a snapshot of etcd, " +
				"or a later backup or another survivor if the cutover has completed since")
		}
		err = use(description.Manifest, engine, store)
		return store.MarshalState(), err
	})
}

// Imported describes an imported snapshot.
type Imported struct {
	etcdimport.Result
	// StartRevision is a lower bound: the cluster starts at the highest one among its founders.
	StartRevision kv.Revision
}

// ImportEtcd prepares dataDirectory with the keys and leases of the etcd snapshot at path, for a cluster that starts at
// or above revision. With zero, it chooses one that no client has seen.
func ImportEtcd(ctx context.Context, path, dataDirectory string, revision kv.Revision, options etcdimport.Options) (result Imported, err error) {
	if err := checkRequestedRevision(revision); err != nil {
		return result, err
	}
	err = seedDirectory(dataDirectory, func(enginePath string) (bootstrap.Seed, error) {
		var staging vfs.Staging
		defer staging.Close()
		err := updateEngine(&staging, enginePath, func(engine storage.Engine) (_ []byte, err error) {
			result.Result, err = etcdimport.Import(ctx, path, engine, options)
			if err == nil {
				result.StartRevision, err = chooseImportRevision(result.Revision, revision, time.Now())
			}
			return mvcc.BuildImportState(result.Revision, 0, result.LeaseTTLs), err
		})
		if err == nil {
			err = staging.Publish(enginePath)
		}
		// The digest differs from that of an import without a start revision, whose founder would not advance its state.
		digest := fmt.Sprintf("etcd snapshot %.16x with a start revision", result.Checksum)
		return bootstrap.Seed{Digest: digest, StartRevision: int64(result.StartRevision)}, err
	})
	return result, err
}

func seedDirectory(path string, writeEngine func(enginePath string) (bootstrap.Seed, error)) error {
	directory, err := bootstrap.OpenDirectory(path)
	if err != nil {
		return err
	}
	err = directory.SeedState(func(replicaPath string) (bootstrap.Seed, error) {
		return writeEngine(replica.GetEnginePath(replicaPath))
	})
	return errors.Join(err, directory.Close())
}

// updateEngine persists a checkpoint with the store state that update returns, and with no consensus state.
func updateEngine(fileSystem vfs.FS, path string, update func(storage.Engine) (storeState []byte, err error)) error {
	engine, err := segment.Open(fileSystem, path)
	if err != nil {
		return err
	}
	storeState, err := update(engine)
	if err == nil {
		err = engine.Checkpoint(replica.Metadata{StoreState: storeState}.Encode())()
	}
	return errors.Join(err, engine.Close())
}
