package api

import (
	"context"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/protofield"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
)

// maxHeaderEndOffset bounds the offset at which the header of an encoded response ends.
const maxHeaderEndOffset = 64

// etcdRetryCount is the reads.Order.RetryCount for etcd. A member that is cut off would answer no linearizable read.
const etcdRetryCount = 7

var errNotCopied = grpcstatus.Error(codes.Unavailable, "revstore: request timed out, because etcd answered it during the cutover")

// forwardToEtcdInOrder is forwardInOrder for etcd. It returns only a response that checkEtcdResponse accepts.
func (s *service) forwardToEtcdInOrder(ctx context.Context, method string, request any) (any, error) {
	order := reads.Order{Mark: s.ReturnedRevisions, KnownRevision: math.MaxInt64, RetryCount: etcdRetryCount}
	return runUnaryInOrder(order, request, func(request any) (mem.BufferSlice, error) {
		response, err := s.forwardUnary(ctx, s.Etcd, method, request)
		if err == nil {
			err = s.checkEtcdResponse(ctx, method, request, response)
		}
		if err != nil {
			response.Free()
			return nil, err
		}
		return response, nil
	})
}

// checkEtcdResponse returns nil once the store has what response reveals, or every later cutover must copy it. It does not
// rely on the fence, which others can remove. request is nil for a stream. Each error leaves a write's outcome unknown.
func (s *service) checkEtcdResponse(ctx context.Context, method string, request any, response mem.BufferSlice) error {
	header, store := decodeResponseHeader(method, response), s.Backend.GetStore()
	if err := s.checkEtcdCluster(header); err != nil {
		return err
	}
	lease := decodeLeaseChange(request, response)
	isCopied := func(state *migrationpb.State) bool {
		if state.Phase.IsForwarding() {
			return lease == nil && header.Revision <= state.Revision // Only the cutover copies leases.
		}
		return header.Revision <= state.CutoverRevision &&
			(lease == nil || store.GetLease(&pb.LeaseTimeToLiveRequest{ID: lease.Id}).GrantedTTL == lease.TtlSeconds)
	}
	isApproved := lease == nil && header.Revision <= s.etcdRevisions.approved.GetRevision()
	if isApproved || isCopied(store.GetMigrationState()) {
		return nil
	}
	observedRevision := max(
		header.Revision, s.etcdRevisions.observed.GetRevision(),
	) // It must be loaded before the barrier.
	if method == pb.Watch_Watch_FullMethodName {
		s.refreshEtcdRevision(ctx) // The next barrier then covers the responses that wait behind this one.
	}
	// A cutover reads etcd's last state after it has committed PHASE_FENCING. So if an earlier phase is current after this
	// barrier, that read follows response and includes observedRevision.
	err := s.Backend.WaitForReadIndex(ctx)
	for deadline := time.Now().Add(s.RequestTimeout); err == nil && ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(admissionPollInterval) {
		switch state := store.GetMigrationState(); {
		case state.Phase == migrationpb.Phase_PHASE_LOADING, state.Phase == migrationpb.Phase_PHASE_FOLLOWING:
			s.etcdRevisions.approved.RecordRevision(observedRevision)
			return nil
		case isCopied(state):
			return nil
		case state.Phase == migrationpb.Phase_PHASE_COMPLETED:
			return errNotCopied
		}
	}
	return rpctypes.ErrGRPCTimeout
}

func (s *service) checkEtcdCluster(header *pb.ResponseHeader) error {
	clusterID, expectedID := header.GetClusterId(), s.Backend.GetStore().GetMigration().ClusterID
	if clusterID == 0 || clusterID == expectedID {
		return nil
	}
	return grpcstatus.Errorf(codes.Unavailable, "revstore: an address of --from belongs to cluster %x, expected %x; "+
		`run "revctl migrate follow" without it`, clusterID, expectedID)
}

// decodeResponseHeader returns an empty header if response has none. etcd encodes the header first, as field 1.
func decodeResponseHeader(method string, response mem.BufferSlice) *pb.ResponseHeader {
	prefix := make([]byte, maxHeaderEndOffset)
	reader := protofield.Reader{Remaining: prefix[:response.CopyTo(prefix)]}
	if method == pb.KV_RangeStream_FullMethodName && len(reader.Remaining) > 0 {
		// The only field is a RangeResponse, after a tag of one byte and a length.
		_, lengthBytes := protowire.ConsumeVarint(reader.Remaining[1:])
		reader.Remaining = reader.Remaining[1+lengthBytes:]
	}
	header := &pb.ResponseHeader{}
	if reader.ReadField() && reader.Number == 1 {
		_ = proto.Unmarshal(reader.Bytes, header) // The client reports a malformed response.
	}
	return header
}

// decodeLeaseChange returns the lease that request has granted or revoked, or nil for another request.
func decodeLeaseChange(request any, response mem.BufferSlice) *migrationpb.Lease {
	switch request := request.(type) {
	case *pb.LeaseGrantRequest:
		var granted pb.LeaseGrantResponse
		_ = proto.Unmarshal(response.Materialize(), &granted) // The client reports a malformed response.
		return &migrationpb.Lease{Id: granted.ID, TtlSeconds: granted.TTL}
	case *pb.LeaseRevokeRequest:
		return &migrationpb.Lease{Id: request.ID}
	default:
		return nil
	}
}
