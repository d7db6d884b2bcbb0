package grpcserver

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/mem"
)

func TestLargeResponseUsesBulkWrites(t *testing.T) {
	runWithPipe(t, func(t *testing.T, s *testServer, client *frameClient) {
		const bulkWriteCount = 8
		s.handleUnary = func(context.Context, mem.BufferSlice) (any, error) {
			return wrapBytes(make([]byte, bulkWriteCount*bulkWriteBytes)), nil
		}
		require.NoError(t, client.WriteWindowUpdate(0, 1<<29))
		require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 29}))
		synctest.Wait()
		initialWriteCount := s.getCounter("socket_writes")
		client.sendRequest(unaryMethod, 1)
		require.Contains(t, client.readStatus(), "0")
		require.InDelta(t, bulkWriteCount, s.getCounter("socket_writes")-initialWriteCount, 2)
	})
}
