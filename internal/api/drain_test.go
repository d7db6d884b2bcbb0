package api_test

import (
	"crypto/sha256"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/status"
)

func TestForwardedBackupOutlastsRefusedWrite(t *testing.T) {
	member := startTestServer(t, api.Config{})
	member.backend.backup = make([]byte, 64<<20)
	link := startLinkToAny(t, member)
	forwarding := startTestServer(t, api.Config{Forwarder: link})
	forwarding.setServing(false)
	response, err := forwarding.client.SnapshotWithVersion(forwarding.ctx)
	require.NoError(t, err)

	member.backend.isDiskFull.Store(true)
	_, err = link.ForwardUnary(member.ctx, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("a")}, false, 1<<20)
	require.ErrorIs(t, err, status.ErrWriteNotSent)
	time.Sleep(2500 * time.Millisecond) // The connection of a failed session is closed after 2 s.
	sizeBytes, err := io.Copy(io.Discard, response.Snapshot)
	require.NoError(t, err)
	require.EqualValues(t, len(member.backend.backup)+sha256.Size, sizeBytes)
}
