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

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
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
	standby := &PeerForwarder{
		Config: Config{ListEndpoints: func() []url.URL { return nil }, Logger: slog.New(slog.DiscardHandler)},
	}
	defer standby.Close()
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(rpcmeta.ForwardedKey, "1"))
	_, err := standby.ForwardUnary(ctx, pb.KV_Put_FullMethodName, &pb.PutRequest{}, false, 1<<20)
	require.ErrorIs(t, err, status.ErrWriteNotSent)
	require.Nil(t, standby.link)
}

func TestCongestedTxnStreamRefusesCommandsUntilBatchIsSent(t *testing.T) {
	stream := &txnStream{maxUnsentBytes: minUnsentBytes, wake: make(chan struct{}, 1), pending: map[uint64]chan<- txnResult{}}
	command := make([]byte, maxBatchBytes)
	addTxn := func() error {
		_, err := stream.addTxn(nil, command, nil)
		return err
	}
	for range minUnsentBytes / len(command) {
		require.NoError(t, addTxn())
	}
	require.ErrorIs(t, addTxn(), rpctypes.ErrGRPCRequestTooManyRequests)
	stream.takeBatch()
	require.NoError(t, addTxn())
}

func TestCanceledTxnIsNeverSentAndSentOnesAreBounded(t *testing.T) {
	stream := &txnStream{maxUnsentBytes: minUnsentBytes, wake: make(chan struct{}, 1), pending: map[uint64]chan<- txnResult{}}
	for range maxSentTxnCount + 2 {
		_, err := stream.addTxn(nil, []byte("command"), make(chan txnResult, 1))
		require.NoError(t, err)
	}
	require.Len(t, stream.takeBatch().Txns, maxSentTxnCount)
	require.False(t, stream.cancelTxn(1))
	require.True(t, stream.cancelTxn(maxSentTxnCount+1))
	batch := stream.takeBatch()
	require.Empty(t, batch.Txns)
	require.Equal(t, []uint64{1}, batch.CanceledIds)

	stream.deliverResults([]*deltapb.TxnResult{{Id: 1}, {Id: 2}})
	batch = stream.takeBatch()
	require.Len(t, batch.Txns, 1)
	require.EqualValues(t, maxSentTxnCount+2, batch.Txns[0].Id)
	require.Zero(t, stream.unsentBytes)
}
