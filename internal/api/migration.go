package api

import (
	"bytes"
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	cutoverPollInterval = 50 * time.Millisecond
	// fencedRetryInterval separates the attempts of a write on a fenced etcd, which succeed if the cutover is aborted.
	fencedRetryInterval = 500 * time.Millisecond
)

var (
	errCutOver = grpcstatus.Error(codes.Unavailable, "revstore: the migration is completed, and etcd no longer serves this stream")
	errFenced  = grpcstatus.Error(codes.Unavailable,
		`revstore: nothing was written, because a cutover is in progress or etcd has a CORRUPT alarm; if "revctl migrate cutover" has failed, repeat or abort it`)
)

// linearizableReadSuffix clears the field serializable, number 7, of an encoded RangeRequest: the last value of a field
// counts.
var linearizableReadSuffix = mem.SliceBuffer{7 << 3, 0}

// EtcdForwarder repeats calls on the source of a migration. See relay.Etcd.
type EtcdForwarder interface {
	CallForwarder
	RenewLeases(ctx context.Context, leaseIDs []int64, deliver func(*pb.LeaseKeepAliveResponse) error) error
	ProbeEndpoints(ctx context.Context, endpoints []byte, expectedClusterID uint64) error
}

// migrationServer implements migrationpb.MigrationServer.
type migrationServer struct {
	migrationpb.UnimplementedMigrationServer
	*service
}

func (s *migrationServer) GetState(ctx context.Context, _ *migrationpb.GetStateRequest) (*migrationpb.State, error) {
	err := s.prepareRead(ctx, false)
	return s.Backend.GetStore().GetMigrationState(), err
}

func (s *migrationServer) ApplyStep(stream migrationpb.Migration_ApplyStepServer) error {
	step, maxBytes := &migrationpb.Step{}, min(migrationpb.MaxStepBytes, s.limiter.GetMaxRequestBytes())
	checkSize := func(_, _ *migrationpb.Step, totalBytes int) error {
		if totalBytes > maxBytes {
			return grpcstatus.Errorf(codes.InvalidArgument, "revstore: migration step exceeds %d MiB", maxBytes>>20)
		}
		return nil
	}
	return serveMergedRequest(s.service, stream, "migration", step, checkSize, func() (any, error) {
		// GetState, which precedes every step, has waited until this member had applied the cluster version.
		if len(step.Access) > 0 && !s.Backend.GetStore().GetClusterVersion().Has(clusterversion.AccessControl) {
			return nil, mvcc.ErrUsersUnavailable
		}
		if err := s.checkSourceEndpoints(stream.Context(), step.Source); err != nil {
			return nil, err
		}
		return executeCommand[migrationpb.State](stream.Context(), s.service, mvcc.EncodeMigrationStep(step))
	})
}

// checkSourceEndpoints fails if source, which may be nil, would replace addresses of etcd that this member reaches with
// addresses that it does not. If it reaches neither, an abort must still be able to remove the fence.
func (s *service) checkSourceEndpoints(ctx context.Context, source *migrationpb.Source) error {
	store := s.Backend.GetStore()
	currentEndpoints := store.GetMigration().Endpoints
	if source == nil || !store.IsMigrating() || bytes.Equal(source.Endpoints, currentEndpoints) {
		return nil
	}
	probeTimeout := s.RequestTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		probeTimeout = min(probeTimeout, time.Until(deadline)/4) // Two probes leave half of the time for the step.
	}
	probeEndpoints := func(endpoints []byte) error {
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		return s.Etcd.ProbeEndpoints(probeCtx, endpoints, source.ClusterId)
	}
	err := probeEndpoints(source.Endpoints)
	if err == nil || probeEndpoints(currentEndpoints) != nil {
		return ctx.Err()
	}
	return grpcstatus.Errorf(codes.FailedPrecondition, "revstore: this member cannot connect to --from %s, and keeps %s; repeat the command with addresses that it reaches: %s",
		source.Endpoints, currentEndpoints, grpcstatus.Convert(err).Message())
}

// isServedByEtcd reports whether a migration is in progress and the call belongs to etcd's KV, Watch or Lease service.
func (s *service) isServedByEtcd(ctx context.Context, method string) bool {
	return s.Backend.GetStore().IsMigrating() && methodPolicies[method].onMigration.needsEtcd(ctx)
}

// needsEtcd reports whether etcd must answer the call of ctx during a migration.
func (r migrationRoute) needsEtcd(ctx context.Context) bool {
	return r == sendToEtcd && !rpcmeta.HasKey(ctx, migrationpb.LocalReadKey)
}

// isRefusedByMigration admits the subscription with which another member monitors its connection for forwarded calls.
func (s *service) isRefusedByMigration(ctx context.Context, method string) bool {
	return s.Backend.GetStore().IsMigrating() && methodPolicies[method].onMigration == refuseCall &&
		(method != deltapb.Delta_Subscribe_FullMethodName || !grpcserver.GetStream(ctx).IsFromMember())
}

// migrationGuard detects that a call has read a copy of etcd, because its member applied the start of a migration late.
type migrationGuard struct {
	store        *mvcc.Store
	wasCompleted bool
}

// newMigrationGuard must precede the call's first read of store.
func newMigrationGuard(store *mvcc.Store) migrationGuard {
	return migrationGuard{store, store.GetMigration().Phase == migrationpb.Phase_PHASE_COMPLETED}
}

// checkReads fails if an earlier read of the call may have seen a migration in progress.
func (g migrationGuard) checkReads() error {
	if g.wasCompleted || g.store.GetMigration().Epoch == 0 {
		return nil
	}
	return mvcc.ErrMigrating
}

// confirmMigration returns errCutOver if the migration was completed before the call. A fenced etcd still answers
// reads and lease renewals, so a member that has not applied the cutover must not rely on its own state.
func (s *service) confirmMigration(ctx context.Context) error {
	err := s.Backend.WaitForReadIndex(ctx)
	switch {
	case !s.Backend.GetStore().IsMigrating():
		return errCutOver
	case err != nil && ctx.Err() == nil:
		return status.ErrWriteNotSent
	default:
		return err
	}
}

func (s *service) isFencing() bool {
	return s.Backend.GetStore().GetMigration().Phase == migrationpb.Phase_PHASE_FENCING
}

// removeEarlierFences removes the alarms that etcd has applied after the end of their epoch, which can never complete.
// After a failure, the next attempt of a write repeats it.
func (s *service) removeEarlierFences(ctx context.Context) {
	if s.isFencing() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, s.RequestTimeout)
	defer cancel()
	sendAlarmRequest := func(action pb.AlarmRequest_AlarmAction, memberID uint64) []*pb.AlarmMember {
		request, response := &pb.AlarmRequest{Action: action, MemberID: memberID, Alarm: pb.AlarmType_CORRUPT}, &pb.AlarmResponse{}
		encoded, _ := s.Etcd.ForwardUnary(ctx, pb.Maintenance_Alarm_FullMethodName, request, true, mvcc.UnaccountedBytes)
		defer encoded.Free()
		_ = proto.Unmarshal(encoded.Materialize(), response)
		return response.Alarms
	}
	currentEpoch := s.Backend.GetStore().GetMigration().Epoch
	for _, alarm := range sendAlarmRequest(pb.AlarmRequest_GET, 0) {
		epoch, isFence := migrationpb.DecodeFenceID(s.Backend.GetStatus().ClusterID, alarm.MemberID)
		if isFence && epoch < currentEpoch {
			sendAlarmRequest(pb.AlarmRequest_DEACTIVATE, alarm.MemberID)
		}
	}
}

// waitForCutover returns once this member has applied the cutover, or ctx has ended.
func (s *service) waitForCutover(ctx context.Context) {
	for s.Backend.GetStore().IsMigrating() && ctx.Err() == nil {
		time.Sleep(cutoverPollInterval)
	}
}

// guardedStream sends nothing that was read from a copy of etcd. Watch and Subscribe bypass it, and have guards of their own.
type guardedStream struct {
	grpc.ServerStream
	guard migrationGuard
}

func (s guardedStream) SendMsg(message any) error {
	err := s.guard.checkReads()
	if err != nil {
		encoded, _ := message.(mem.BufferSlice)
		encoded.Free()
		return err
	}
	return s.ServerStream.SendMsg(message)
}

// migratingStream passes only those requests to etcd that were sent before the cutover, and only those responses to the
// client that the cutover includes.
type migratingStream struct {
	grpc.ServerStream
	ctx     context.Context
	service *service
	method  string
}

func (s migratingStream) Context() context.Context { return s.ctx }

func (s migratingStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	if err != nil {
		return err
	}
	if s.method == pb.KV_RangeStream_FullMethodName {
		request := message.(*mem.BufferSlice)
		*request = append(*request, linearizableReadSuffix) // The revision follows the keys, too late for a repetition.
	}
	return s.service.confirmMigration(s.ctx)
}

func (s migratingStream) SendMsg(message any) error {
	response, isWhole := message.(mem.BufferSlice)
	if !isWhole {
		response = message.(grpcserver.FirstPart).Buffers // It has the header.
	}
	err := s.service.checkEtcdResponse(s.ctx, s.method, nil, response)
	if err != nil {
		response.Free()
		return err
	}
	if s.method == pb.KV_RangeStream_FullMethodName {
		s.service.ReturnedRevisions.RecordRevision(decodeResponseHeader(s.method, response).Revision)
	}
	return s.ServerStream.SendMsg(message)
}
