package replica

import (
	"context"
	"io"
	"time"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	backupReadIndexTimeout = 5 * time.Second
	checkpointPollInterval = 10 * time.Millisecond
)

// WriteBackup writes a backup that holds every write acknowledged before the call. If the caller accepts one without a
// quorum, it holds what this member has applied.
func (r *Replica) WriteBackup(ctx context.Context, writer io.Writer) error {
	if !status.IsAllowedWithoutQuorum(ctx) {
		readContext, cancel := context.WithTimeout(ctx, backupReadIndexTimeout)
		defer cancel()
		if err := r.WaitForReadIndex(readContext); err != nil {
			return err
		}
	}
	createTime := r.config.Clock.ReadWall().UTC()
	for appliedIndex := r.node.GetAppliedIndex(); !r.node.RequestCheckpoint(appliedIndex); {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-r.node.GetStopChannel():
			return convertError(r.node.GetFailure())
		case <-time.After(checkpointPollInterval):
		}
	}
	snapshot, err := r.machine.acquireSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Release()
	metadata, err := decodeMetadata(snapshot.GetMetadata())
	if err != nil {
		return err
	}
	return backup.Write(writer, backup.Manifest{
		CreateTime: createTime, ClusterID: r.config.ClusterID, MemberName: r.config.Name, StoreState: metadata.StoreState,
	}, snapshot)
}
