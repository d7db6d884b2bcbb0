package relay

import (
	"crypto/tls"
	"log/slog"
	"net/url"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

func TestCallsThatWaitForSlotsFailInTimeWithoutServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, startTime := NewForwarder(upstream.Config{}), time.Now()
		var calls errgroup.Group
		for range 10 * maxForwardedCallCount {
			calls.Go(func() error {
				_, err := link.ForwardUnary(t.Context(), pb.KV_Range_FullMethodName, &pb.RangeRequest{}, true, 1<<20)
				return err
			})
		}
		require.Error(t, calls.Wait())
		require.LessOrEqual(t, time.Since(startTime), status.RequestTimeout)
	})
}

func TestWriteToUnreachableEtcdIsReportedAsNotSent(t *testing.T) {
	endpoint := "unix://" + filepath.Join(t.TempDir(), "absent")
	etcd := &Etcd{
		GetEndpoints: func() []byte { return []byte(endpoint) }, GetTLSConfig: func() *tls.Config { return nil },
	}
	defer etcd.Close()
	_, err := etcd.ForwardUnary(t.Context(), pb.KV_Put_FullMethodName, &pb.PutRequest{}, false, 1<<20)
	require.ErrorIs(t, err, status.ErrWriteNotSent)
}

func TestPeerForwarderDoesNotConnectForCallThatWasAlreadyForwarded(t *testing.T) {
	standby := &PeerForwarder{
		Config: upstream.Config{ListEndpoints: func() []url.URL { return nil }, Logger: slog.New(slog.DiscardHandler)},
	}
	defer standby.Close()
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(rpcmeta.ForwardedKey, "1"))
	_, err := standby.ForwardUnary(ctx, pb.KV_Put_FullMethodName, &pb.PutRequest{}, false, 1<<20)
	require.ErrorIs(t, err, status.ErrWriteNotSent)
	require.Nil(t, standby.link)
}
