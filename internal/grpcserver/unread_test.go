package grpcserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/membudget"
)

const unreadMessageBytes = 256 << 10

func startEndlessStreams(client *frameClient, count int) {
	for range count {
		client.startCall(streamMethod)
	}
	synctest.Wait()
}

// runWithSmallBudget is runWithPipe for a server whose streams send without end.
func runWithSmallBudget(t *testing.T, test func(*testing.T, *testServer, *frameClient), settings ...http2.Setting) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestServer(t)
		s.config.Memory = membudget.MinBudget
		s.handleStream = func(stream *Stream) (err error) {
			for err == nil {
				err = stream.SendMsg(wrapBytes(make([]byte, unreadMessageBytes)))
			}
			return err
		}
		test(t, s, newFrameClient(t, s.connectPipe(), settings...))
	})
}

func TestUnreadStreamsEndOnlyAboveTheirShare(t *testing.T) {
	runWithSmallBudget(t, func(t *testing.T, s *testServer, client *frameClient) {
		startEndlessStreams(client, 2)
		time.Sleep(3 * s.config.StallTimeout)
		require.Zero(t, s.getCounter("unread_calls"))

		startEndlessStreams(client, 100)
		time.Sleep(2 * s.config.StallTimeout)
		require.Less(t, int(s.unreadBytes.Load()), membudget.MinBudget.GetBytes(membudget.UnreadMessages))
		require.Contains(t, client.readStatus(), "14 grpc: the client has stopped reading")
	})
}

func TestUnreadMessagesPauseOnlyTheirOwnConnection(t *testing.T) {
	runWithSmallBudget(t, func(t *testing.T, s *testServer, client *frameClient) {
		s.handleStream = func(stream *Stream) (err error) {
			for err == nil {
				stream.WaitForMemory()
				err = stream.SendMsg(wrapBytes(make([]byte, unreadMessageBytes)))
			}
			return err
		}
		limitBytes := maxUnreadShareCount * membudget.MinBudget.GetBytes(membudget.UnreadMessages)
		for range limitBytes / unreadMessageBytes {
			startEndlessStreams(client, 1)
		}
		pausedBytes := int(s.unreadBytes.Load())
		require.InDelta(t, limitBytes, pausedBytes, unreadMessageBytes)

		startEndlessStreams(newFrameClient(t, s.connectPipe()), 1)
		require.Greater(t, int(s.unreadBytes.Load()), pausedBytes)
		time.Sleep(10 * s.config.StallTimeout)
		require.Positive(t, s.getCounter("memory_wait_seconds"))
	})
}

func TestStreamsOfSlowConnectionAreNotAborted(t *testing.T) {
	runWithSmallBudget(t, func(t *testing.T, s *testServer, client *frameClient) {
		startEndlessStreams(client, 100)
		for range 200 {
			require.NoError(t, client.WriteWindowUpdate(0, readUntil[*http2.DataFrame](client).Length))
			time.Sleep(s.config.StallTimeout / 100)
		}
		require.Zero(t, s.getCounter("unread_calls"))
	}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
}

func TestCallsWithGoroutinesAreLimitedByBudget(t *testing.T) {
	for method, expectedStatus := range map[string]string{unaryMethod: "8 overloaded", streamMethod: "14 grpc: the server's memory budget"} {
		runWithSmallBudget(t, func(t *testing.T, s *testServer, client *frameClient) {
			s.handleStream = waitForCancellation
			s.handleUnary = func(ctx context.Context, _ mem.BufferSlice) (any, error) {
				return nil, waitForCancellation(GetStream(ctx))
			}
			for range membudget.MinBudget.GetMaxCallCount() + 1 {
				client.sendRequest(method, 0)
			}
			require.Contains(t, client.readStatus(), expectedStatus)

			other := newFrameClient(t, s.connectPipe())
			require.NoError(t, other.WriteData(other.startCall(method, "grpc-timeout", "1S"), true, encodeZeroMessage(0)))
			require.Equal(t, "4 context deadline exceeded", other.readStatus())
		})
	}
}

func TestReservedMethodHasStreamsBeyondTheLimit(t *testing.T) {
	runWithSmallBudget(t, func(t *testing.T, s *testServer, client *frameClient) {
		s.handleStream = waitForCancellation
		startEndlessStreams(client, membudget.MinBudget.GetMaxCallCount())
		s.config.ReservedMethod = streamMethod
		startEndlessStreams(client, guaranteedHandlerCount+1)
		require.Contains(t, client.readStatus(), "14 grpc: the server's memory budget")
		require.EqualValues(t, membudget.MinBudget.GetMaxCallCount()+guaranteedHandlerCount, s.streamCount.Load())
	})
}
