package upstream

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/url"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
)

// A follower of etcd keeps waiting for a silent leader after the next election, so a renewal is repeated with a timeout
// that doubles from minEtcdRenewalTimeout to maxEtcdRenewalTimeout.
const (
	minEtcdRenewalTimeout = time.Second
	maxEtcdRenewalTimeout = 4 * time.Second
)

// forwardRenewals sends each renewal of client in a call of its own. No stream is then bound to a member of etcd that can
// go silent, and a cutover can attribute every long-lived renewal stream of etcd to a direct client.
func (e *Etcd) forwardRenewals(client grpc.ServerStream) error {
	ctx, cancel := context.WithCancelCause(passMetadata(client.Context()))
	defer cancel(nil)
	var receiveErr error
	requests := make(chan []byte)
	go func() {
		defer close(requests)
		receiveErr = copyMessages(func(message any) error {
			encoded := message.(mem.BufferSlice)
			defer encoded.Free()
			select {
			case requests <- encoded.Materialize():
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}, client.RecvMsg)
	}()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case request, isOpen := <-requests:
			if !isOpen && errors.Is(receiveErr, io.EOF) {
				return nil
			} else if !isOpen {
				return cmp.Or(context.Cause(ctx), receiveErr)
			}
			response, err := e.renewLease(ctx, request)
			if err == nil {
				err = client.SendMsg(mem.BufferSlice{mem.SliceBuffer(response)})
			}
			if err != nil {
				return cmp.Or(context.Cause(ctx), err)
			}
		}
	}
}

type renewalResult struct {
	endpoint url.URL
	response []byte
}

// renewLease returns the first response to the encoded request. It starts with the member that has answered last.
func (e *Etcd) renewLease(ctx context.Context, request []byte) ([]byte, error) {
	endpoints := e.shuffleEndpoints()
	if preferred := e.renewalEndpoint.Load(); preferred != nil {
		index := max(0, slices.Index(endpoints, *preferred))
		endpoints[0], endpoints[index] = endpoints[index], endpoints[0]
	}
	for timeout := minEtcdRenewalTimeout; ; timeout *= 2 {
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		result, err := hedgeCall(attemptCtx, endpoints, func(ctx context.Context, endpoint url.URL) (renewalResult, error) {
			response, err := e.sendRenewal(ctx, endpoint, request)
			return renewalResult{endpoint, response}, err
		})
		hasTimedOut := errors.Is(attemptCtx.Err(), context.DeadlineExceeded)
		cancel()
		switch _, isStatus := grpcstatus.FromError(err); {
		case err == nil:
			e.renewalEndpoint.Store(&result.endpoint)
			return result.response, nil
		case hasTimedOut && timeout < maxEtcdRenewalTimeout:
		case isStatus:
			return nil, err
		default:
			return nil, grpcstatus.Errorf(codes.Unavailable, "revstore: forward the lease renewal to etcd: %v", err)
		}
	}
}

func (e *Etcd) sendRenewal(ctx context.Context, endpoint url.URL, request []byte) ([]byte, error) {
	response, err := e.relay.startCall(ctx, endpoint, pb.Lease_LeaseKeepAlive_FullMethodName, func(body *io.PipeWriter) {
		_ = body.CloseWithError(grpcserver.WriteRawMessage(body, mem.BufferSlice{mem.SliceBuffer(request)})) // It never fails.
	})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	_, prefixErr := grpcserver.ReadRawPrefix(response.Body)
	message, err := io.ReadAll(io.LimitReader(response.Body, relayPartBytes))
	if errors.Is(prefixErr, io.EOF) {
		return nil, cmp.Or(grpcserver.DecodeRawStatus(response), io.ErrUnexpectedEOF)
	}
	return message, cmp.Or(prefixErr, err, grpcserver.DecodeRawStatus(response))
}
