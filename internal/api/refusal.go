package api

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

const refusalRetryInterval = 100 * time.Millisecond

// convertRangeStreamError replaces Unavailable for clientv3, which retries Range on its other endpoints but never
// RangeStream. After Unimplemented, kube-apiserver repeats the list with Range.
func convertRangeStreamError(ctx context.Context, err error) error {
	isClientV3 := rpcmeta.HasKey(ctx, rpctypes.MetadataClientAPIVersionKey)
	if !isClientV3 || !isRefusal(err) {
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

// holdRefusal repeats call, an outgoing one of the gateway, until it is not refused or timeout has passed. etcd leaves
// such calls unanswered, and JSON clients such as Patroni select another endpoint only after their own timeout.
func holdRefusal(ctx context.Context, timeout time.Duration, call func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(refusalRetryInterval) {
		err := call()
		isRefused := isRefusal(err) || errors.Is(err, rpctypes.ErrGRPCNoLeader)
		if !isRefused || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
		if pairs, _ := metadata.FromOutgoingContext(ctx); len(pairs.Get(rpctypes.MetadataRequireLeaderKey)) > 0 {
			return err
		}
	}
}
