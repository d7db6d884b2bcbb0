package api

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/buildinfo"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// EtcdVersion is the release whose API is implemented. kube-apiserver and kubeadm enable features by it.
	EtcdVersion        = "3.7.4"
	etcdClusterVersion = "3.7.0"

	// maxBackupCount bounds the concurrent backups. Each holds several chunks, and removed storage files with their descriptors.
	maxBackupCount   = 3
	backupChunkBytes = 1 << 20
	// etcdctl accepts a backup only if its size without the checksum is a multiple of backupAlignmentBytes.
	backupAlignmentBytes = 512
)

// maintenanceServer implements pb.MaintenanceServer, except Downgrade.
type maintenanceServer struct {
	pb.UnimplementedMaintenanceServer
	*service
	// backups has an element for each backup in progress.
	backups chan struct{}
}

func (s *maintenanceServer) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	err := s.waitUntilCaughtUp(ctx)
	if err != nil {
		return nil, err
	}
	s.waitForForwardedReads(ctx)
	if stream := grpcserver.FindStream(ctx); stream != nil {
		_ = stream.SetHeader(
			metadata.Pairs(rpcmeta.BuildKey, buildinfo.GetVersion()),
		) // It fails only for an ended call.
	}
	member, usage, store := s.Backend.GetStatus(), s.Member.GetUsage(), s.Backend.GetStore()
	var problems []string
	if member.LeaderID == 0 {
		problems = append(problems, rpctypes.ErrNoLeader.Error())
	}
	for _, alarm := range store.GetAlarms() {
		problems = append(problems, fmt.Sprintf("memberID:%d alarm:%s", alarm.MemberID, alarm.Type))
	}
	// etcd's tools take any error for a failure, and a slow member works.
	if rpcmeta.IsAllowedWithoutQuorum(ctx) {
		problems = append(problems, describeSlowness(member)...)
	}
	return &pb.StatusResponse{
		Header:           s.newHeader(),
		Version:          EtcdVersion,
		StorageVersion:   etcdClusterVersion,
		DbSize:           usage.StorageBytes,
		DbSizeInUse:      usage.StorageBytes,
		DbSizeQuota:      s.Member.GetQuotaBytes(),
		Leader:           member.LeaderID,
		RaftIndex:        member.CommitIndex,
		RaftAppliedIndex: member.AppliedIndex,
		RaftTerm:         member.Term,
		IsLearner:        member.IsLearner,
		Errors:           append(problems, member.Problems...),
		DowngradeInfo:    &pb.DowngradeInfo{},
	}, nil
}

// waitUntilCaughtUp keeps Status from reporting less than this member did before its restart.
func (s *maintenanceServer) waitUntilCaughtUp(ctx context.Context) error {
	deadline := time.Now().Add(s.RequestTimeout)
	for s.Backend.GetStatus().IsStarting && !rpcmeta.IsAllowedWithoutQuorum(ctx) && ctx.Err() == nil {
		if time.Now().After(deadline) {
			return errNotServing
		}
		time.Sleep(admissionPollInterval)
	}
	return ctx.Err()
}

func (s *maintenanceServer) Alarm(ctx context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if request.Action == pb.AlarmRequest_DEACTIVATE && request.Alarm == pb.AlarmType_NOSPACE {
		err := s.waitForSpace(ctx)
		if err != nil {
			return nil, err
		}
	}
	if request.Action != pb.AlarmRequest_GET {
		return executeCommand[pb.AlarmResponse](ctx, s.service, mvcc.EncodeAlarm(request))
	}
	if err := s.prepareRead(ctx, false); err != nil {
		return nil, err
	}
	response := &pb.AlarmResponse{Header: s.newHeader()}
	for _, alarm := range s.Backend.GetStore().GetAlarms() {
		if request.Alarm == pb.AlarmType_NONE || request.Alarm == alarm.Type {
			response.Alarms = append(response.Alarms, &pb.AlarmMember{MemberID: alarm.MemberID, Alarm: alarm.Type})
		}
	}
	return response, nil
}

// Defragment only waits: storage returns the space of expired history by itself.
func (s *maintenanceServer) Defragment(ctx context.Context, _ *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	return &pb.DefragmentResponse{Header: s.newHeader()}, s.waitForSpace(ctx)
}

func (s *maintenanceServer) HashKV(ctx context.Context, request *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	s.waitForForwardedReads(ctx)
	err := s.checkVisible(ctx, request.Revision)
	if err != nil {
		return nil, err
	}
	response, _, err := readWithBudget(ctx, s.service, func(budget *limit.Reservation) (*pb.HashKVResponse, error) {
		return s.Backend.GetStore().HashKeys(request.Revision, budget)
	})
	return response, err
}

func (s *maintenanceServer) Hash(ctx context.Context, _ *pb.HashRequest) (*pb.HashResponse, error) {
	response, err := s.HashKV(ctx, &pb.HashKVRequest{})
	return &pb.HashResponse{Header: response.GetHeader(), Hash: response.GetHash()}, err
}

func (s *maintenanceServer) MoveLeader(ctx context.Context, request *pb.MoveLeaderRequest) (*pb.MoveLeaderResponse, error) {
	if member := s.Backend.GetStatus(); member.LeaderID != member.MemberID {
		return nil, rpctypes.ErrGRPCNotLeader
	}
	err := s.runWithTimeout(ctx, func(ctx context.Context) error { return s.Member.MoveLeader(ctx, request.TargetID) })
	return &pb.MoveLeaderResponse{Header: s.newHeader()}, err
}

// Snapshot streams a backup, its padding and, as a message of its own, the SHA-256 of both.
func (s *maintenanceServer) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	// A survivor may only have missed the cutover, which is then in its unapplied log or in another's.
	if s.Backend.GetStore().IsMigrating() && !rpcmeta.IsAllowedWithoutQuorum(stream.Context()) {
		return grpcstatus.Error(codes.FailedPrecondition, "revstore: before the cutover of a migration, only etcd has all writes: save a snapshot of etcd")
	}
	select {
	case s.backups <- struct{}{}:
		defer func() { <-s.backups }()
	case <-stream.Context().Done():
		return stream.Context().Err()
	case <-time.After(s.RequestTimeout):
		return grpcstatus.Errorf(codes.ResourceExhausted, "revstore: %d backups of this member are in progress: retry later", maxBackupCount)
	}
	sender := &backupSender{server: s, stream: stream, header: s.fillHeader(s.newHeader()), checksum: sha256.New()}
	err := s.Member.WriteBackup(stream.Context(), sender, sender.setSize)
	if errors.Is(err, status.ErrReadStalled) && s.Forwarder != nil { // That error precedes the first byte.
		return keepRefusal(err, s.forwardStream(pb.Maintenance_Snapshot_FullMethodName, &replayedSnapshotStream{ServerStream: stream}))
	}
	if err != nil {
		_ = sender.flushChunk() // A rescue ranks a damaged member by its manifest.
		return err
	}
	return sender.finishBackup()
}

// replayedSnapshotStream repeats the request of a Snapshot call, which has no fields, after the handler has received it.
type replayedSnapshotStream struct {
	grpc.ServerStream
	isReplayed bool
}

func (s *replayedSnapshotStream) RecvMsg(any) error {
	if s.isReplayed {
		return io.EOF
	}
	s.isReplayed = true
	return nil
}

// backupSender is an io.Writer onto a Snapshot stream.
type backupSender struct {
	server   *maintenanceServer
	stream   pb.Maintenance_SnapshotServer
	header   *pb.ResponseHeader
	checksum hash.Hash
	// chunk is sent once the next byte arrives, so that only finishBackup sends the last one.
	chunk []byte
	// remainingBytes covers chunk and what follows it, without the checksum. It is too low in a rescue.
	remainingBytes int64
}

func getPaddingBytes(sizeBytes int64) int64 { return -sizeBytes & (backupAlignmentBytes - 1) }

func (b *backupSender) setSize(sizeBytes int64) {
	b.remainingBytes = sizeBytes + getPaddingBytes(sizeBytes)
}

func (b *backupSender) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) {
		if len(b.chunk) == backupChunkBytes {
			if err := b.flushChunk(); err != nil {
				return writtenBytes, err
			}
		}
		partBytes := min(len(data)-writtenBytes, backupChunkBytes-len(b.chunk))
		b.chunk = append(b.chunk, data[writtenBytes:][:partBytes]...)
		writtenBytes += partBytes
	}
	return writtenBytes, nil
}

// flushChunk never reports zero remaining bytes, at which some clients take the backup for complete.
func (b *backupSender) flushChunk() error {
	chunk := b.chunk
	if len(chunk) == 0 {
		return nil
	}
	b.chunk, b.remainingBytes = chunk[:0], b.remainingBytes-int64(len(chunk))
	return b.sendChunk(chunk, max(1, b.remainingBytes))
}

func (b *backupSender) finishBackup() error {
	err := b.sendChunk(append(b.chunk, make([]byte, getPaddingBytes(int64(len(b.chunk))))...), 0)
	if err != nil {
		return err
	}
	return b.sendChunk(b.checksum.Sum(nil), 0)
}

// sendChunk has timeouts, because a file of the backup that storage removes returns its space only when the backup ends.
// After a timeout, the end of the stream interrupts Send.
func (b *backupSender) sendChunk(chunk []byte, remainingBytes int64) error {
	b.checksum.Write(chunk)
	response := &pb.SnapshotResponse{
		Header: b.header, RemainingBytes: uint64(remainingBytes), Blob: chunk, Version: etcdClusterVersion,
	}
	sendError := make(chan error, 1)
	go func() { sendError <- b.stream.Send(response) }()
	sendTimeout := time.After(b.server.BackupSendTimeout)
	for {
		select {
		case err := <-sendError:
			return err
		case <-sendTimeout:
			return grpcstatus.Errorf(codes.DeadlineExceeded, "revstore: the client accepted no message of the backup for %s", b.server.BackupSendTimeout)
		case <-time.After(b.server.StallTimeout):
			if b.server.Member.GetUsage().NeedsObsoleteSpace {
				return grpcstatus.Errorf(codes.ResourceExhausted,
					"revstore: the client accepted no message of the backup for %s, and the member needs the disk space of its files", b.server.StallTimeout)
			}
		}
	}
}
