package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

// identityKeys includes the metadata with which etcd ignores the name of a certificate.
var identityKeys = []string{
	rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger, rpcmeta.CallerKey, rpcmeta.LinkKey,
	"grpcgateway-accept", "grpcgateway-authorization",
}

// passCaller is passMetadata for another revstore server, which checks the permissions of the call's original client.
func passCaller(ctx context.Context) context.Context {
	var pairs []string
	if stream := grpcserver.FindStream(ctx); stream != nil {
		for _, value := range stream.EncodeCredentials() {
			pairs = append(pairs, rpcmeta.CallerKey, value)
		}
	}
	return metadata.AppendToOutgoingContext(passMetadata(ctx), pairs...)
}

// passMetadata passes the metadata of an incoming call on, except for what identifies its caller.
func passMetadata(ctx context.Context) context.Context {
	pairs, _ := metadata.FromIncomingContext(ctx)
	for _, key := range identityKeys {
		pairs.Delete(key)
	}
	return metadata.NewOutgoingContext(ctx, pairs)
}

func (l *FailoverClient) newOutgoingContext(ctx context.Context) context.Context {
	if l.marksCalls {
		clientID := fmt.Sprint(admission.GetClient(ctx).ID)
		return metadata.AppendToOutgoingContext(passCaller(ctx), rpcmeta.ForwardedKey, clientID)
	}
	return metadata.AppendToOutgoingContext(passCaller(ctx), rpcmeta.SharedConnectionKey, "true")
}

// ForwardUnary repeats an incoming call on the current session, and returns the encoded response. If that exceeds
// maxResponseBytes, it fails with a status.ResponseSizeError without receiving it.
func (l *FailoverClient) ForwardUnary(
	ctx context.Context, method string, request any, isIdempotent bool, maxResponseBytes int,
) (response mem.BufferSlice, err error) {
	if !l.marksCalls { // Otherwise each client has its own quota on the server.
		err = l.acquireCallSlot(ctx)
		if err != nil {
			return nil, err
		}
		defer l.callSlots.Release(1)
	}
	ctx = l.newOutgoingContext(ctx)
	err = l.runUnaryCall(ctx, request, isIdempotent, func(ctx context.Context, session *Session) error {
		return session.connection.Invoke(ctx, method, request, &response, grpc.MaxCallRecvMsgSize(maxResponseBytes))
	})
	return response, convertSizeError(err, maxResponseBytes)
}

// needsQuorum reports whether a member waits for a read barrier before it answers request, which writes nothing.
func needsQuorum(request any) bool {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return !request.GetSerializable()
	case *pb.TxnRequest:
		ops := slices.Concat(request.Success, request.Failure)
		return len(ops) == 0 || slices.ContainsFunc(ops, func(op *pb.RequestOp) bool { return needsQuorum(op.GetRequestRange()) })
	case *pb.MemberListRequest:
		return request.Linearizable
	case *pb.StatusRequest, *pb.HashKVRequest, *pb.AuthenticateRequest:
		return false
	default:
		return true
	}
}

// acquireCallSlot refuses a call that has waited for txnTimeout, or for retryPeriod if the link reaches no leader. Each
// group of calls would otherwise add the time that it takes to fail to the wait of all later ones.
func (l *FailoverClient) acquireCallSlot(ctx context.Context) error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeoutCause(ctx, txnTimeout, rpctypes.ErrGRPCRequestTooManyRequests)
	defer cancel()
	if l.callSlots.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	if l.IsQueuedCallExpired(startTime) {
		l.callSlots.Release(1)
		return status.ErrWriteNotSent
	}
	return nil
}

// IsQueuedCallExpired reports whether a call that has waited since startTime must fail without an attempt. That
// requires an outage of retryPeriod or a timeout on a stalled session, so that a change of the server or a slow barrier
// does not fail the whole queue.
func (l *FailoverClient) IsQueuedCallExpired(startTime time.Time) bool {
	if time.Since(startTime) < retryPeriod {
		return false
	}
	session := l.current.Load().session
	return time.Duration(readMonotonicNanos()-l.leaderTime.Load()) >= retryPeriod ||
		session.isOpen() && session.liveness.isStalled.Load() && session.liveness.hasTimedOut.Load()
}

func convertSizeError(err error, maxResponseBytes int) error {
	if grpcstatus.Code(err) != codes.ResourceExhausted {
		return err
	}
	// gRPC reveals the size of a message only in these texts.
	message := grpcstatus.Convert(err).Message()
	if message == fmt.Sprint("grpc: received message after decompression larger than max ", maxResponseBytes) {
		return status.ResponseSizeError{SizeBytes: maxResponseBytes + 1, IsLowerBound: true}
	}
	var sizeBytes, limitBytes int
	_, _ = fmt.Sscanf(message, "grpc: received message larger than max (%d vs. %d)", &sizeBytes, &limitBytes)
	if limitBytes == maxResponseBytes {
		return status.ResponseSizeError{SizeBytes: sizeBytes}
	}
	return err
}

// ForwardRangeStream answers an incoming call of RangeStream, which clientv3 would not repeat, with ScanRange.
func (l *FailoverClient) ForwardRangeStream(
	request *pb.RangeRequest, order status.ReadOrder, client pb.KV_RangeStreamServer,
) error {
	// The last keys share their message with the summary, as they do on a member.
	var unsent []*mvccpb.KeyValue
	summary, err := l.scanRangeInOrder(l.newOutgoingContext(client.Context()), request, order, func(versions []*mvccpb.KeyValue) error {
		versions, unsent = unsent, versions
		if versions == nil {
			return nil
		}
		return client.Send(&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: versions}})
	})
	if err != nil {
		return err
	}
	summary.Kvs = unsent
	return client.Send(&pb.RangeStreamResponse{RangeResponse: summary})
}

// ForwardStream repeats an incoming streaming call on the current session, without decoding its messages.
func (l *FailoverClient) ForwardStream(method string, client grpc.ServerStream) error {
	ctx := l.newOutgoingContext(client.Context())
	session, err := l.acquireSession(ctx)
	if err != nil {
		return err
	}
	session.callCount.Add(1)
	defer session.callCount.Add(-1)
	return relayStream(ctx, session.connection, method, client)
}

func relayStream(ctx context.Context, connection *grpc.ClientConn, method string, client grpc.ServerStream) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	server, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err == nil {
		go func() {
			err := copyMessages(server.SendMsg, client.RecvMsg)
			if errors.Is(err, io.EOF) {
				_ = server.CloseSend() // It never fails.
			} else {
				cancel(err)
			}
		}()
		err = copyMessages(client.SendMsg, server.RecvMsg)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return cmp.Or(context.Cause(ctx), convertError(ctx, err))
}

func copyMessages(send, receive func(any) error) (err error) {
	for err == nil {
		var message mem.BufferSlice
		err = receive(&message)
		if err == nil {
			err = send(message)
		}
	}
	return err
}
