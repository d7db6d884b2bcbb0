package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
)

// sendRestoreWrites sends one message for each write, and leaves the stream open.
func (s *testServer) sendRestoreWrites(t *testing.T, writeCount, valueBytes int) historypb.History_RestoreStreamClient {
	stream, err := historypb.NewHistoryClient(s.connection).RestoreStream(s.ctx)
	require.NoError(t, err)
	action := &historypb.RestoreWrite_Value{Value: make([]byte, valueBytes)}
	for index := 0; index < writeCount && err == nil; index++ {
		err = stream.Send(&historypb.RestoreWrites{SourceRevision: 1, Writes: []*historypb.RestoreWrite{{Key: fmt.Append(nil, index), Action: action}}})
	}
	return stream
}

func TestRestoreStreamPastLimitsWritesNothing(t *testing.T) {
	s := startTestServer(t, api.Config{RequestTimeout: testTimeout})
	for expected, valueBytes := range map[string]int{"in one stream": 1 << 20, "too large": api.DefaultMaxRequestBytes} {
		_, err := s.sendRestoreWrites(t, 40, valueBytes).CloseAndRecv()
		require.ErrorContains(t, err, expected)
	}
	require.EqualValues(t, 1, s.backend.store.GetRevision())
}

func TestPausedRestoreStreamEndsWithoutWriting(t *testing.T) {
	s := startTestServer(t, api.Config{RequestTimeout: 100 * time.Millisecond})
	for range 2 {
		err := s.sendRestoreWrites(t, 1, 1).RecvMsg(&historypb.RestoreResponse{})
		require.Equal(t, codes.DeadlineExceeded, grpcstatus.Code(err))
		require.ErrorContains(t, err, "restore stream did not end")
	}
	require.EqualValues(t, 1, s.backend.store.GetRevision())
}
