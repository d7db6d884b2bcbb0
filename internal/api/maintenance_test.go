package api_test

import (
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/api"
)

func TestBackupReportsRemainingBytesWithoutChecksum(t *testing.T) {
	for _, sizeBytes := range []int{1, 1 << 20, 2<<20 - 1, 3<<20 + 5} {
		s := startTestServer(t, api.Config{})
		s.backend.backup = make([]byte, sizeBytes)
		stream, err := pb.NewMaintenanceClient(s.connection).Snapshot(s.ctx, &pb.SnapshotRequest{})
		require.NoError(t, err)
		var responses []*pb.SnapshotResponse
		for response, err := stream.Recv(); !errors.Is(err, io.EOF); response, err = stream.Recv() {
			require.NoError(t, err)
			responses = append(responses, response)
		}
		followingBytes := -sha256.Size
		for _, response := range slices.Backward(responses) {
			require.EqualValues(t, max(0, followingBytes), response.RemainingBytes, "size %d", sizeBytes)
			followingBytes += len(response.Blob)
		}
	}
}
