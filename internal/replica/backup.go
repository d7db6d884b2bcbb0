package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	backupReadIndexTimeout  = 5 * time.Second
	rescueCheckpointTimeout = 2 * time.Second
	checkpointPollInterval  = 10 * time.Millisecond
)

// WriteBackup writes a backup that holds every write acknowledged before the call. If the caller accepts one without a
// quorum, it holds this member's checkpoint and all later log entries, also those that wait for its disk.
func (r *Replica) WriteBackup(ctx context.Context, writer io.Writer, reportSize func(sizeBytes int64)) error {
	isRescue := rpcmeta.IsAllowedWithoutQuorum(ctx)
	createTime := r.config.Clock.ReadWall().UTC()
	hasLostLog := r.hasLostLog.Load() && !r.supervisor.startup.isServing.Load()
	err := r.prepareBackup(ctx, isRescue)
	if err != nil {
		return err
	}
	appliedIndex, publishedRevision := r.node.GetAppliedIndex(), r.node.GetPublishedRevision()
	snapshot, err := r.machine.acquireSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Release()
	metadata, err := decodeMetadata(snapshot.GetMetadata())
	if err != nil {
		return err
	}
	if metadata.ConsensusState == nil {
		return errors.New("this member has no data")
	}
	tail, err := consensus.NewEmptyTail(metadata.ConsensusState)
	if err == nil && isRescue {
		snapshot.DisableRepair() // This may be the last copy.
		// Without an applied index, the log does not continue the checkpoint.
		if appliedIndex > 0 {
			err = tail.ExtendToEnd(r.node.CaptureLog())
		}
		if err == nil && tail.LastIndex < appliedIndex {
			err = fmt.Errorf("the log ends at index %d, below the applied index %d; keep this member running, and repeat the command", tail.LastIndex, appliedIndex)
		}
	}
	if err != nil {
		return err
	}
	manifest := backup.Manifest{
		FormatVersion: backup.CheckpointFormat, CreateTime: createTime, ClusterID: r.config.ClusterID, MemberName: r.config.Name,
		StoreState: metadata.StoreState, LastTerm: tail.LastTerm, LastIndex: tail.LastIndex, LogEntryCount: tail.LastIndex - tail.CheckpointIndex,
	}
	if isRescue {
		manifest.FormatVersion, manifest.EarlierTermEnds = backup.RescueFormat, tail.EarlierTermEnds
		manifest.PublishedRevision = publishedRevision
		// The second condition covers a log that was recreated by an earlier version, which writes no marker.
		manifest.HasLostLog = hasLostLog || r.log.GetHardState().GetCommit() == 0 && !r.node.GetStatus().IsTrusted
	}
	reportSize(backup.ComputeSize(manifest, snapshot))
	err = backup.Write(backupWriter{writer, r.config.Admission}, manifest, tail.ReadChunks, snapshot)
	if isRescue && isDamage(err) {
		return grpcstatus.Error(codes.DataLoss, err.Error())
	}
	return err
}

// backupWriter makes a backup background work.
type backupWriter struct {
	output     io.Writer
	controller *admission.Controller
}

func (w backupWriter) Write(data []byte) (int, error) {
	w.controller.WaitToSend(admission.Backup, len(data))
	return w.output.Write(data)
}

// prepareBackup brings the durable checkpoint up to date.
func (r *Replica) prepareBackup(ctx context.Context, isRescue bool) error {
	if !isRescue {
		readContext, cancel := context.WithTimeout(ctx, backupReadIndexTimeout)
		defer cancel()
		err := r.WaitForReadIndex(readContext)
		if err != nil {
			return err
		}
		return r.waitForCheckpoint(ctx)
	}
	checkpointContext, cancel := context.WithTimeout(ctx, rescueCheckpointTimeout)
	defer cancel()
	// If the disk is full, the previous checkpoint serves, with a longer log tail.
	_ = r.waitForCheckpoint(checkpointContext)
	return ctx.Err()
}

// waitForCheckpoint returns once everything that is applied now is in a durable checkpoint, or the disk is full.
func (r *Replica) waitForCheckpoint(ctx context.Context) error {
	for appliedIndex := r.node.GetAppliedIndex(); !r.node.RequestCheckpoint(appliedIndex); {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-r.node.GetStopChannel():
			return convertError(r.node.GetFailure())
		case <-time.After(checkpointPollInterval):
		}
		if r.fileSystem.isWaiting() {
			return status.ErrReadStalled
		}
	}
	return nil
}

// ReplayLog applies the log of the backup with manifest to store, and returns the number of voters after
// it. The store must be at the checkpoint that engine was opened at. readLog is nil if the backup has no log.
func ReplayLog(
	store *mvcc.Store, engine storage.Engine, readLog backup.LogReader, manifest backup.Manifest,
) (voterCount int, err error) {
	metadata, err := decodeMetadata(engine.GetMetadata())
	if err != nil {
		return 0, err
	}
	decoder, err := consensus.NewTailDecoder(metadata.ConsensusState)
	if err != nil {
		return 0, err
	}
	store.BeginUncommittedLog(decoder.IsProvisional(), kv.Revision(manifest.PublishedRevision))
	if readLog == nil {
		return decoder.CountVoters(), nil
	}
	stateMachine := &machine{store: store, engine: engine}
	err = readLog(func(chunk []byte) error { return decoder.DecodeChunk(chunk, stateMachine.Apply) })
	if err == nil && decoder.GetIndex() != manifest.LastIndex {
		err = fmt.Errorf("%w: its log ends at index %d, expected %d", backup.ErrDamaged, decoder.GetIndex(), manifest.LastIndex)
	}
	return decoder.CountVoters(), err
}
