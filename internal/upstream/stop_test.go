package upstream

import (
	"context"
	"net"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/status"
)

// channelListener accepts its elements.
type channelListener chan net.Conn

func (channelListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l channelListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error {
	close(l)
	return nil
}

func TestCallOutlastsSilenceOnlyOfStoppingServer(t *testing.T) {
	const slowPutDuration = (silenceTimeout + drainTimeout) / 2
	for name, test := range map[string]struct {
		heartbeatError                error
		putDuration, expectedDuration time.Duration
		expectedCode                  codes.Code
	}{
		"stopping server answers":   {rpctypes.ErrGRPCStopped, slowPutDuration, slowPutDuration, codes.OK},
		"stopping server is silent": {rpctypes.ErrGRPCStopped, time.Hour, drainTimeout, codes.Unavailable},
		"other server is silent":    {status.ErrWriteNotSent, slowPutDuration, silenceTimeout, codes.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clientEnd, serverEnd := net.Pipe()
				listener := make(channelListener, 1)
				listener <- serverEnd
				server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
					if method, _ := grpc.MethodFromServerStream(stream); method == deltapb.Delta_Subscribe_FullMethodName {
						_ = stream.SendMsg(&deltapb.SubscribeResponse{}) // openSession reports a failure.
						return test.heartbeatError
					}
					select {
					case <-time.After(test.putDuration):
					case <-stream.Context().Done():
					}
					return stream.SendMsg(&pb.PutResponse{})
				}))
				go func() { _ = server.Serve(listener) }()
				defer server.Stop()
				link := NewFailoverClient(
					Config{Dial: func(context.Context, url.URL) (net.Conn, error) { return clientEnd, nil }},
				)
				session, err := link.openSession(t.Context(), url.URL{Host: "member"})
				require.NoError(t, err)
				startTime := time.Now()
				_, err = pb.NewKVClient(session.Connection).Put(t.Context(), &pb.PutRequest{})
				require.Equal(t, test.expectedCode, grpcstatus.Code(ConvertError(t.Context(), err)), "error: %v", err)
				require.Equal(t, test.expectedDuration, time.Since(startTime))
			})
		})
	}
}
