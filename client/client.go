package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

var (
	// ErrConflict reports that a restore wrote nothing, because a guarded key had changed.
	ErrConflict = errors.New("concurrent change")
	// ErrUnsupported reports a server without the History service, such as etcd.
	ErrUnsupported = errors.New("the server has no History service")
	// ErrUndecodable ends a watch of a BatchWatcher that repeatedly received a response that it could not decode.
	ErrUndecodable = errors.New("undecodable watch response")
)

const (
	maxResponseBytes = 1<<31 - 1
	maxReadAttempts  = 100
	readRetryDelay   = 50 * time.Millisecond
)

// Client is a connection to a revstore cluster.
type Client struct {
	*clientv3.Client
	// RequestTimeout limits each History request, such as one page of ListVersions. Zero means that only the
	// caller's context limits it. Set it before the first request.
	RequestTimeout time.Duration

	history historypb.HistoryClient
}

// New connects to the cluster that config describes. The caller must call Close.
func New(config clientv3.Config) (*Client, error) {
	etcdClient, err := clientv3.New(config)
	if err != nil {
		return nil, fmt.Errorf("connect to %v: %w", config.Endpoints, err)
	}
	return Wrap(etcdClient), nil
}

// Wrap adds the History service to an existing client, and shares its connection.
func Wrap(etcdClient *clientv3.Client) *Client {
	return WrapHistory(etcdClient, historypb.NewHistoryClient(etcdClient.ActiveConnection()))
}

// WrapHistory is Wrap with another implementation of the History service.
func WrapHistory(etcdClient *clientv3.Client, history historypb.HistoryClient) *Client {
	return &Client{Client: etcdClient, history: history}
}

// LimitContext returns a context that also ends after RequestTimeout, for use with the methods of clientv3.
func (c *Client) LimitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.RequestTimeout <= 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.RequestTimeout)
}

// WithHistory returns a context in which clientv3's Get, Watch and read-only Txn reach every retained revision, also
// what Compact hides: Kubernetes Secrets and, with --hide-compacted-revisions, all keys.
func WithHistory(ctx context.Context) context.Context { return rpcmeta.AllowHistory(ctx) }

type unaryMethod[Request, Response any] func(context.Context, Request, ...grpc.CallOption) (Response, error)

// sendRequest calls method, at most maxAttempts times while the error is Unavailable.
func sendRequest[Request, Response any](
	ctx context.Context, c *Client, method unaryMethod[Request, Response], request Request, maxAttempts int,
) (Response, error) {
	ctx, cancel := c.LimitContext(ctx)
	defer cancel()
	for attempt := 1; ; attempt++ {
		response, err := method(ctx, request, grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(maxResponseBytes))
		if status.Code(err) != codes.Unavailable || attempt == maxAttempts {
			return response, convertError(ctx, err)
		}
		select {
		case <-ctx.Done():
			return response, convertError(ctx, err)
		case <-time.After(readRetryDelay):
		}
	}
}

func convertError(ctx context.Context, err error) error {
	switch status.Code(err) {
	case codes.Aborted:
		return fmt.Errorf("%w: %s", ErrConflict, status.Convert(err).Message())
	case codes.Unimplemented:
		return ErrUnsupported
	case codes.OK:
		return nil
	}
	for _, detail := range status.Convert(err).Details() {
		gap, isGap := detail.(*historypb.HistoryGap)
		if isGap {
			return &HistoryGapError{Gap: gap}
		}
	}
	// rpctypes.Error converts only the errors that etcd defines. The others keep their gRPC status.
	var etcdError rpctypes.EtcdError
	if errors.As(rpctypes.Error(err), &etcdError) {
		return etcdError
	}
	return clientv3.ContextError(ctx, err)
}
