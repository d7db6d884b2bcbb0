package relay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// A follower of etcd keeps waiting for a silent leader after the next election, so a renewal is repeated with a timeout
// that doubles from minEtcdRenewalTimeout to maxEtcdRenewalTimeout.
const (
	minEtcdRenewalTimeout = time.Second
	maxEtcdRenewalTimeout = 4 * time.Second
)

// etcdNoLeaderTimeout is how long etcd keeps a stream that requires a leader without one. It refuses a new stream at
// once.
const etcdNoLeaderTimeout = 3 * time.Second

// renewalStallTimeout bounds the wait for each response of a call after the first.
const renewalStallTimeout = 500 * time.Millisecond

// expiryCheckPeriod is how long an expired lease suggests a fence. Meanwhile confirmExpiry precedes each call, so that
// further expired leases need no timeout each.
const expiryCheckPeriod = 30 * time.Second

// errUnconfirmedLeaseLoss reports a TTL of 0 that no read barrier has preceded. A deposed leader of etcd answers until
// it steps down, and lacks the leases that its successor has granted.
var errUnconfirmedLeaseLoss = errors.New("etcd has answered a renewal with TTL 0 without a read barrier")

// RenewLeases passes the responses for leaseIDs to deliver, in order. Its calls are half-closed, so none is bound to a
// member of etcd that can go silent, and a cutover can attribute every lasting renewal stream to a direct client.
func (e *Etcd) RenewLeases(
	ctx context.Context, leaseIDs []int64, deliver func(*pb.LeaseKeepAliveResponse) error,
) error {
	ctx, err := e.prepareRawCalls(ctx)
	if err != nil {
		return err
	}
	for needsBarrier := false; len(leaseIDs) > 0; {
		responseCount, err := e.forwardRenewalBatch(ctx, leaseIDs, deliver, needsBarrier)
		if errors.Is(err, errUnconfirmedLeaseLoss) {
			needsBarrier = true
		} else if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		leaseIDs = leaseIDs[responseCount:]
	}
	return nil
}

// forwardRenewalBatch passes the responses of one call to deliver until it ends or stalls. Without an error, there is
// at least one.
func (e *Etcd) forwardRenewalBatch(
	ctx context.Context, leaseIDs []int64, deliver func(*pb.LeaseKeepAliveResponse) error, needsBarrier bool,
) (responseCount int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var requests bytes.Buffer
	for _, id := range leaseIDs {
		request, _ := proto.Marshal(&pb.LeaseKeepAliveRequest{ID: id}) // Neither call can fail.
		_ = grpcserver.WriteRawMessage(&requests, mem.BufferSlice{mem.SliceBuffer(request)})
	}
	call, err := e.renewLease(ctx, leaseIDs[0], requests.Bytes(), needsBarrier)
	if err != nil {
		return 0, err
	}
	if call.stream == nil {
		return 1, deliver(call.response)
	}
	for response := call.response; err == nil && responseCount < len(leaseIDs); responseCount++ {
		if !needsBarrier && response.TTL <= 0 {
			return responseCount, errUnconfirmedLeaseLoss
		}
		if err := deliver(response); err != nil {
			return 0, err
		}
		stallTimer := time.AfterFunc(renewalStallTimeout, cancel)
		response = &pb.LeaseKeepAliveResponse{}
		err = readRawResponse(call.stream, response)
		stallTimer.Stop()
	}
	return responseCount, nil
}

// renewalResult is a call after its first response. stream is nil if that is a result of confirmExpiry.
type renewalResult struct {
	endpoint url.URL
	response *pb.LeaseKeepAliveResponse
	stream   *http.Response
}

// renewLease returns the first call that answers one of the framed requests, and lasts until ctx ends. It starts with
// the member that has answered last.
func (e *Etcd) renewLease(
	ctx context.Context, firstLeaseID int64, requests []byte, needsBarrier bool,
) (renewalResult, error) {
	endpoints := e.shuffleEndpoints()
	if preferred := e.renewalEndpoint.Load(); preferred != nil {
		index := max(0, slices.Index(endpoints, *preferred))
		endpoints[0], endpoints[index] = endpoints[index], endpoints[0]
	}
	if expiryTime := e.expiryTime.Load(); expiryTime != nil && time.Since(*expiryTime) < expiryCheckPeriod {
		if result, err := e.confirmExpiry(ctx, endpoints, firstLeaseID); err == nil && result.response != nil {
			return result, nil
		}
	}
	for timeout, startTime := minEtcdRenewalTimeout, time.Now(); ; {
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		result, err := upstream.HedgeCall(attemptCtx, endpoints, upstream.AttemptInterval, func(
			hedgeCtx context.Context, endpoint url.URL,
		) (renewalResult, error) {
			callCtx, cancelCall := context.WithCancel(ctx)
			defer context.AfterFunc(hedgeCtx, cancelCall)()
			if needsBarrier {
				if err := e.waitForReadIndex(callCtx, endpoint); err != nil {
					return renewalResult{}, err
				}
			}
			return e.sendRenewal(callCtx, endpoint, requests)
		})
		hasTimedOut := errors.Is(attemptCtx.Err(), context.DeadlineExceeded)
		cancel()
		switch _, isStatus := grpcstatus.FromError(err); {
		case err == nil:
			e.renewalEndpoint.Store(&result.endpoint)
			return result, nil
		case hasTimedOut && timeout < maxEtcdRenewalTimeout:
			if result, err = e.confirmExpiry(ctx, endpoints, firstLeaseID); err == nil && result.response != nil {
				return result, nil
			}
			timeout *= 2
		case errors.Is(err, rpctypes.ErrGRPCNoLeader) && time.Since(startTime) < etcdNoLeaderTimeout:
			time.Sleep(upstream.AttemptInterval)
		case isStatus:
			return result, err
		default:
			return result, grpcstatus.Errorf(codes.Unavailable, "revstore: forward the lease renewal to etcd: %v", err)
		}
	}
}

// confirmExpiry has a response only if the lease is past its deadline. etcd answers the renewal of such a lease after
// its revocation, which an alarm prevents.
func (e *Etcd) confirmExpiry(ctx context.Context, endpoints []url.URL, leaseID int64) (renewalResult, error) {
	ctx, cancel := context.WithTimeout(ctx, renewalStallTimeout)
	defer cancel()
	return upstream.HedgeCall(ctx, endpoints, upstream.AttemptInterval, func(ctx context.Context, endpoint url.URL) (result renewalResult, err error) {
		if err = e.waitForReadIndex(ctx, endpoint); err != nil {
			return result, err
		}
		stream, err := e.startUnaryCall(
			ctx, endpoint, pb.Lease_LeaseTimeToLive_FullMethodName, &pb.LeaseTimeToLiveRequest{ID: leaseID},
		)
		if err != nil {
			return result, err
		}
		defer stream.Body.Close()
		var lease pb.LeaseTimeToLiveResponse
		if err = readRawResponse(stream, &lease); err == nil && lease.TTL < 0 {
			e.expiryTime.Store(new(time.Now()))
			result.response = &pb.LeaseKeepAliveResponse{Header: lease.Header, ID: leaseID}
		}
		return result, err
	})
}

func (e *Etcd) startUnaryCall(
	ctx context.Context, endpoint url.URL, method string, request proto.Message,
) (*http.Response, error) {
	encoded, _ := proto.Marshal(request) // It cannot fail.
	return e.relay.startCall(ctx, endpoint, method, func(body *io.PipeWriter) {
		_ = body.CloseWithError(
			grpcserver.WriteRawMessage(body, mem.BufferSlice{mem.SliceBuffer(encoded)}),
		) // It never fails.
	})
}

// waitForReadIndex returns nil once the member at endpoint has applied every lease grant that preceded the call.
func (e *Etcd) waitForReadIndex(ctx context.Context, endpoint url.URL) error {
	stream, err := e.startUnaryCall(
		ctx, endpoint, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte{0}, CountOnly: true},
	)
	if err != nil {
		return err
	}
	defer stream.Body.Close()
	if _, err = io.Copy(io.Discard, stream.Body); err != nil {
		return err
	}
	return grpcserver.DecodeRawStatus(stream)
}

func (e *Etcd) sendRenewal(ctx context.Context, endpoint url.URL, requests []byte) (renewalResult, error) {
	stream, err := e.relay.startCall(ctx, endpoint, pb.Lease_LeaseKeepAlive_FullMethodName, func(body *io.PipeWriter) {
		_, err := body.Write(requests)
		_ = body.CloseWithError(err) // It never fails.
	})
	if err != nil {
		return renewalResult{}, err
	}
	context.AfterFunc(ctx, func() { _ = stream.Body.Close() })
	response := &pb.LeaseKeepAliveResponse{}
	return renewalResult{endpoint, response, stream}, readRawResponse(stream, response)
}

// readRawResponse fails if stream has ended, with any status.
func readRawResponse(stream *http.Response, message proto.Message) error {
	sizeBytes, err := grpcserver.ReadRawPrefix(stream.Body)
	if errors.Is(err, io.EOF) {
		return cmp.Or(grpcserver.DecodeRawStatus(stream), io.ErrUnexpectedEOF)
	}
	if err != nil || sizeBytes > relayPartBytes {
		return cmp.Or(err, io.ErrShortBuffer)
	}
	response := make([]byte, sizeBytes)
	_, err = io.ReadFull(stream.Body, response)
	return cmp.Or(err, proto.Unmarshal(response, message))
}
