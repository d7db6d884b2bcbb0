package upstream

import (
	"crypto/tls"
	"log/slog"
	"net/url"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/status"
)

func TestWriteToUnreachableEtcdIsReportedAsNotSent(t *testing.T) {
	endpoint := "unix://" + filepath.Join(t.TempDir(), "absent")
	etcd := &Etcd{GetEndpoints: func() []byte { return []byte(endpoint) }, GetTLSConfig: func() *tls.Config { return nil }}
	defer etcd.Close()
	_, err := etcd.ForwardUnary(t.Context(), pb.KV_Put_FullMethodName, &pb.PutRequest{}, false, 1<<20)
	require.ErrorIs(t, err, status.ErrWriteNotSent)
}

func TestStandbyDoesNotConnectForCallThatWasAlreadyForwarded(t *testing.T) {
	standby := &Standby{Config: Config{ListEndpoints: func() []url.URL { return nil }, Logger: slog.New(slog.DiscardHandler)}}
	defer standby.Close()
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(grpcserver.ForwardedKey, "1"))
	_, err := standby.ForwardUnary(ctx, pb.KV_Put_FullMethodName, &pb.PutRequest{}, false, 1<<20)
	require.ErrorIs(t, err, status.ErrWriteNotSent)
	require.Nil(t, standby.link)
}

func TestCongestedTxnStreamRefusesCommandsUntilBatchIsSent(t *testing.T) {
	stream := &txnStream{wake: make(chan struct{}, 1), pending: map[uint64]chan<- txnResult{}}
	command := make([]byte, maxBatchBytes)
	for range maxUnsentBytes / len(command) {
		require.NoError(t, stream.addTxn(nil, command, nil))
	}
	require.ErrorIs(t, stream.addTxn(nil, command, nil), rpctypes.ErrGRPCRequestTooManyRequests)
	stream.takeBatch()
	require.NoError(t, stream.addTxn(nil, command, nil))
}
