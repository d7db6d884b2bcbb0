package upstream

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

func TestReconnectDelayDoesNotGrow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		connection, err := grpc.NewClient("passthrough:///member", append(BuildReconnectOptions(nil, transport.TLSInfo{}, nil),
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
				dialCount.Add(1)
				return nil, errors.New("connection refused")
			}))...)
		require.NoError(t, err)
		defer connection.Close()
		connection.Connect()
		time.Sleep(5 * time.Minute)
		dialCount.Store(0)
		time.Sleep(5 * time.Second)
		require.GreaterOrEqual(t, dialCount.Load(), int64(4))
	})
}
