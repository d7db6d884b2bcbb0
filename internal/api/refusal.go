package api

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

// convertRangeStreamError replaces Unavailable for clientv3, which retries Range on its other endpoints but never
// RangeStream. After Unimplemented, kube-apiserver repeats the list with Range, but keeps the keys that it has received.
// So that code, whatever its origin, never follows a chunk.
func convertRangeStreamError(ctx context.Context, err error) error {
	hasSentChunk := grpcserver.GetStream(ctx).HasSentHeaders()
	if hasSentChunk && grpcstatus.Code(err) == codes.Unimplemented {
		return grpcstatus.Error(codes.Unavailable, "revstore: the range is incomplete: "+rpctypes.ErrorDesc(err))
	}
	if hasSentChunk || !rpcmeta.HasKey(ctx, rpctypes.MetadataClientAPIVersionKey) || !isRefusal(err) {
		return err
	}
	return grpcstatus.Errorf(codes.Unimplemented, "%s; use Range, which the client retries", rpctypes.ErrorDesc(err))
}

// isRefusal reports that this server could neither serve nor forward a call, which has had no effect.
func isRefusal(err error) bool {
	return errors.Is(err, errNotServing) || errors.Is(err, errBandwidthLimited) ||
		errors.Is(err, status.ErrWriteNotSent) ||
		errors.Is(err, status.ErrReadStalled) || errors.Is(err, status.ErrRenewalWithoutLeader)
}
