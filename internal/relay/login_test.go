package relay

import (
	"context"
	"log/slog"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// slowAuthServer needs several silence timeouts for a login.
type slowAuthServer struct {
	pb.UnimplementedAuthServer
	loginCount atomic.Int64
}

func (s *slowAuthServer) Authenticate(context.Context, *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	s.loginCount.Add(1)
	time.Sleep(5 * time.Second)
	return &pb.AuthenticateResponse{Token: "token"}, nil
}

func TestSlowLoginOpensSessionAndServesTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logins, listener, server := &slowAuthServer{}, bufconn.Listen(1<<20), grpc.NewServer()
		deltapb.RegisterDeltaServer(server, &fakeMember{})
		pb.RegisterAuthServer(server, logins)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() {
			server.Stop()
			time.Sleep(time.Minute) // The remaining goroutines wait for timers.
		})
		link := NewForwarder(upstream.Config{
			ListEndpoints: func() []url.URL { return []url.URL{{Host: "member"}} }, ClusterID: 1,
			Logger: slog.New(slog.DiscardHandler), Login: upstream.Login{User: "proxy"},
			Dial: func(ctx context.Context, _ url.URL) (net.Conn, error) { return listener.DialContext(ctx) },
		})
		go func() { _ = link.Run(t.Context()) }()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range 2 {
			session, err := link.WaitForSession(ctx)
			require.NoError(t, err)
			require.NoError(t, session.Connection.Close())
			<-session.Context.Done()
		}
		require.EqualValues(t, 1, logins.loginCount.Load())
	})
}
