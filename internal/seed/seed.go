package seed

import (
	"cmp"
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

// Target describes the member that is prepared.
type Target struct {
	DataDirectory string
	// Revision is the first one of the new cluster, and a lower bound for an import. With zero, one is chosen that no
	// client has seen.
	Revision kv.Revision
	// VoterCount is the least number of members that may found the cluster. Zero means the voters of the source.
	VoterCount int
}

// Restored describes a restored backup.
type Restored struct {
	BackupRevision kv.Revision
	Revision       kv.Revision
	KeyCount       int64
	// VoterCount is the resolved Target.VoterCount.
	VoterCount int
	// SubstitutedKeyCount counts the keys that got a new lease, because the id of theirs may have been granted again.
	SubstitutedKeyCount int
}

// Content is an extracted backup whose log has been applied.
type Content struct {
	backup.Description
	Engine     storage.Engine
	Store      *mvcc.Store
	VoterCount int
}

// RestoreBackup prepares target with the content and history of source. The content is that as of at, unless
// at is nil.
func RestoreBackup(
	ctx context.Context, source backup.Source, target Target, at *time.Time,
) (restored Restored, err error) {
	err = seedDirectory(target, func(fileSystem vfs.FS, enginePath string) (seed bootstrap.Seed, err error) {
		err = readBackupInto(ctx, fileSystem, source, enginePath, func(content Content) (err error) {
			restored, err = prepareStore(content, target, at)
			seed = bootstrap.Seed{Revision: int64(restored.Revision), MinVoterCount: restored.VoterCount}
			seed.Digest = fmt.Sprintf("backup %.16x with --revision %d", content.Checksum, restored.Revision)
			if content.PublishedRevision != 0 {
				// An earlier release ignores that field, and can prepare another state from the same file.
				seed.Digest += fmt.Sprintf(" published up to revision %d", content.PublishedRevision)
			}
			if at != nil {
				// It differs from that of an earlier release, which numbers the writes of the rewind differently.
				seed.Digest += fmt.Sprintf(" as of its revision %d", restored.BackupRevision)
			}
			return err
		})
		return seed, err
	})
	return restored, err
}

// prepareStore turns content into the initial state of a new cluster.
func prepareStore(content Content, target Target, at *time.Time) (restored Restored, err error) {
	store := content.Store
	restored = Restored{BackupRevision: store.GetRevision(), VoterCount: cmp.Or(target.VoterCount, content.VoterCount)}
	restored.Revision, err = newRevisionClock(content.Manifest, store).chooseRevision(target.Revision, time.Now())
	if err == nil && at != nil {
		err = CheckBackupTime(content.Manifest, *at)
	}
	if err == nil && at != nil {
		restored.BackupRevision, err = findRevision(store, *at)
	}
	if err == nil {
		restored.SubstitutedKeyCount, err = rewindStore(
			content.Engine,
			store,
			restored.BackupRevision,
			restored.Revision,
		)
	}
	if err != nil {
		return restored, err
	}
	restored.KeyCount = content.Engine.GetStats().LiveKeyCount
	return restored, store.JumpRevision(restored.Revision)
}

// ReadBackup extracts source to unnamed files in workDirectory, applies its log or changes, and calls use.
func ReadBackup(ctx context.Context, source backup.Source, workDirectory string, use func(Content) error) error {
	var staging vfs.Staging
	defer staging.Close()
	return readBackupInto(ctx, &staging, source, workDirectory, use)
}

// readBackupInto is ReadBackup that leaves a checkpoint of the store at enginePath.
func readBackupInto(
	ctx context.Context, fileSystem vfs.FS, source backup.Source, enginePath string, use func(Content) error,
) error {
	description, err := backup.Extract(ctx, fileSystem, source, enginePath)
	if err != nil {
		return err
	}
	return updateEngine(fileSystem, enginePath, func(engine storage.Engine) ([]byte, error) {
		if err := source.AppendChanges(ctx, engine, &description); err != nil {
			return nil, err
		}
		store, err := mvcc.Open(engine, description.StoreState, nil)
		if err != nil {
			return nil, err
		}
		defer store.Close()
		var readLog backup.LogReader
		if description.LogEntryCount > 0 {
			readLog = backup.NewLogReader(ctx, source, description.Checksum)
		}
		voterCount, err := replica.ReplayLog(store, engine, readLog, description.Manifest)
		if err != nil {
			return nil, err
		}
		if store.IsMigrating() {
			return nil, errors.New(
				"the backup was saved before the cutover of a migration, when only etcd had all writes; " +
					"use a snapshot of etcd, or a later backup or another survivor if the cutover has completed since",
			)
		}
		voterCount = cmp.Or(description.VoterCount, voterCount)
		err = use(Content{Description: description, Engine: engine, Store: store, VoterCount: voterCount})
		return store.MarshalState(), err
	})
}

// Imported describes an imported snapshot.
type Imported struct {
	etcdimport.Result
	// StartRevision is a lower bound: the cluster starts at the highest one among its founders.
	StartRevision kv.Revision
}

// ImportEtcd prepares target with the keys and leases of the etcd snapshot at path. The result has the resolved
// Target.VoterCount.
func ImportEtcd(
	ctx context.Context,
	path string,
	target Target,
	options etcdimport.Options,
) (result Imported, err error) {
	err = seedDirectory(target, func(fileSystem vfs.FS, enginePath string) (bootstrap.Seed, error) {
		err := updateEngine(fileSystem, enginePath, func(engine storage.Engine) (_ []byte, err error) {
			result.Result, err = etcdimport.Import(ctx, path, engine, options)
			if err == nil {
				result.StartRevision, err = chooseImportRevision(result.Revision, target.Revision, time.Now())
			}
			return mvcc.BuildImportStateWithAccess(result.Revision, 0, result.LeaseTTLs, result.Access), err
		})
		// The digest differs from that of an import without a start revision, whose founder would not advance its
		// state.
		digest := fmt.Sprintf("etcd snapshot %.16x with a start revision", result.Checksum)
		result.VoterCount = cmp.Or(target.VoterCount, result.VoterCount)
		return bootstrap.Seed{
			Digest:        digest,
			StartRevision: int64(result.StartRevision),
			MinVoterCount: result.VoterCount,
		}, err
	})
	return result, err
}

// seedDirectory names the files of writeEngine only once it has succeeded.
func seedDirectory(
	target Target,
	writeEngine func(fileSystem vfs.FS, enginePath string) (bootstrap.Seed, error),
) error {
	if err := checkRequestedRevision(target.Revision); err != nil {
		return err
	}
	directory, err := bootstrap.OpenDirectory(target.DataDirectory)
	if err != nil {
		return err
	}
	err = directory.SeedState(func(replicaPath string) (bootstrap.Seed, error) {
		var staging vfs.Staging
		defer staging.Close()
		enginePath := replica.GetEnginePath(replicaPath)
		seed, err := writeEngine(&staging, enginePath)
		if err == nil {
			err = staging.Publish(enginePath)
		}
		return seed, err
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
