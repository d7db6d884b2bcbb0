package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// maxForwardedCallCount is half of the lowest limit of a server on unary calls. The server counts a proxy as one
// client, so a flood that reached that limit would make it refuse the calls of the proxy's other clients.
const maxForwardedCallCount = 512

// minBulkResponseBytes is the limit on a response from which its read takes upstream.FailoverClient.GetBulkLink.
const minBulkResponseBytes = 1 << 20

// Forwarder repeats incoming calls on the current session of a FailoverClient.
type Forwarder struct {
	reads.Scanner
	config upstream.Config
	// marksCalls adds rpcmeta.ForwardedKey to the calls.
	marksCalls bool
	// callSlots lets the clients take turns in forwarding unary calls.
	callSlots *admission.FairSemaphore
}

// NewForwarder returns a Forwarder that connects while Run runs.
func NewForwarder(config upstream.Config) *Forwarder {
	return &Forwarder{
		Scanner: reads.Scanner{FailoverClient: upstream.NewFailoverClient(config)}, config: config,
		callSlots: admission.NewFairSemaphore(maxForwardedCallCount),
	}
}

// identityKeys includes the metadata with which etcd ignores the name of a certificate.
var identityKeys = []string{
	rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger, rpcmeta.CallerKey, rpcmeta.LinkKey,
	"grpcgateway-accept", "grpcgateway-authorization", rpctypes.MetadataClientAPIVersionKey,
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

// passMetadata passes the metadata of an incoming call on, except for what identifies its caller. That includes the
// version of clientv3, for which a server would turn a refused RangeStream into an error that ends the failover.
func passMetadata(ctx context.Context) context.Context {
	pairs, _ := metadata.FromIncomingContext(ctx)
	for _, key := range identityKeys {
		pairs.Delete(key)
	}
	return metadata.NewOutgoingContext(ctx, pairs)
}

func (f *Forwarder) newOutgoingContext(ctx context.Context) context.Context {
	if rpcmeta.IsOwnCall(ctx) {
		return metadata.NewOutgoingContext(ctx, nil)
	}
	key, clientID := rpcmeta.SharedConnectionKey, uint64(0)
	if f.marksCalls {
		key = rpcmeta.ForwardedKey
	}
	if client := admission.GetClient(ctx); client != nil {
		clientID = client.ID
	}
	return metadata.AppendToOutgoingContext(passCaller(ctx), key, fmt.Sprint(clientID))
}

// ForwardUnary repeats an incoming call on the current session, and returns the encoded response. If that exceeds
// maxResponseBytes, it fails with a status.ResponseSizeError without receiving it.
func (f *Forwarder) ForwardUnary(
	ctx context.Context, method string, request any, isIdempotent bool, maxResponseBytes int,
) (response mem.BufferSlice, err error) {
	ctx = deadline.StartCall(ctx, time.Now())
	if !f.marksCalls { // Otherwise each client has its own quota on the server.
		err = f.acquireCallSlot(ctx)
		if err != nil {
			return nil, err
		}
		defer f.callSlots.Release(1)
	}
	ctx = f.newOutgoingContext(ctx)
	link := f.FailoverClient
	if isIdempotent && maxResponseBytes >= minBulkResponseBytes {
		link = f.GetBulkLink()
	}
	err = link.RunRequest(ctx, request, isIdempotent, func(session *upstream.Session) error {
		return session.Connection.Invoke(ctx, method, request, &response, grpc.MaxCallRecvMsgSize(maxResponseBytes))
	})
	err = convertSizeError(err, maxResponseBytes)
	if _, isOversized := errors.AsType[status.ResponseSizeError](err); isIdempotent && (err == nil || isOversized) {
		// The caller repeats an oversized or stale read, and the transfer must not count toward its next barrier.
		deadline.RestartCall(ctx)
	}
	return response, err
}

// acquireCallSlot refuses a call that has waited almost until its deadline, or that IsQueuedCallExpired reports. Each
// group of calls would otherwise add the time that it takes to fail to the wait of all later ones.
func (f *Forwarder) acquireCallSlot(ctx context.Context) error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeoutCause(ctx, deadline.GetQueueTimeout(ctx), rpctypes.ErrGRPCRequestTooManyRequests)
	defer cancel()
	if f.callSlots.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	if f.IsQueuedCallExpired(startTime) {
		f.callSlots.Release(1)
		return status.ErrWriteNotSent
	}
	return nil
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
func (f *Forwarder) ForwardRangeStream(
	request *pb.RangeRequest, order reads.Order, client pb.KV_RangeStreamServer,
) error {
	// The last keys share their message with the summary, as they do on a member.
	var unsent []*mvccpb.KeyValue
	summary, err := reads.Scanner{FailoverClient: f.GetBulkLink()}.ScanRangeInOrder(f.newOutgoingContext(client.Context()), request, order, func(
		versions []*mvccpb.KeyValue,
	) error {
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
func (f *Forwarder) ForwardStream(method string, client grpc.ServerStream) error {
	ctx := f.newOutgoingContext(client.Context())
	return f.RunStream(
		ctx, func(session *upstream.Session) error { return relayStream(ctx, session.Connection, method, client) },
	)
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
	return cmp.Or(context.Cause(ctx), upstream.ConvertError(ctx, err))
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
