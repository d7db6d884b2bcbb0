package grpcserver

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// runWithForwarder passes test the streams that have a handler.
func runWithForwarder(t *testing.T, isFromMember bool, test func(*testing.T, *frameClient, <-chan *Stream)) {
	synctest.Test(t, func(t *testing.T) {
		s, streams := newTestServer(t), make(chan *Stream, 2*membudget.MinBudget.GetMaxCallCount())
		s.config.Memory = membudget.MinBudget
		s.handleStream = func(stream *Stream) error {
			streams <- stream
			return waitForCancellation(stream)
		}
		clientEnd, serverEnd := net.Pipe()
		socket := NewSocket(serverEnd)
		socket.IsFromMember = isFromMember
		s.startConnection(socket)
		test(t, newFrameClient(t, clientEnd), streams)
	})
}

func TestOnlyAMembersForwardedClientsHaveTheirOwnQuotas(t *testing.T) {
	limitCount := membudget.MinBudget.GetMaxCallCount()
	for isFromMember, expectedCount := range map[bool]int{false: limitCount, true: limitCount + guaranteedHandlerCount} {
		runWithForwarder(t, isFromMember, func(t *testing.T, client *frameClient, streams <-chan *Stream) {
			for _, forwardedID := range []string{"1", "2"} {
				for range limitCount {
					client.startCall(streamMethod, rpcmeta.ForwardedKey, forwardedID)
				}
			}
			synctest.Wait()
			require.Equal(t, expectedCount, len(streams))
		})
	}
}

func TestDisconnectingAForwardedClientKeepsTheOthers(t *testing.T) {
	runWithForwarder(t, true, func(t *testing.T, client *frameClient, streams <-chan *Stream) {
		startStream := func(forwardedID string) *Stream {
			client.startCall(streamMethod, rpcmeta.ForwardedKey, forwardedID)
			return <-streams
		}
		stalled, sameClient, otherClient := startStream("1"), startStream("1"), startStream("2")
		stalled.DisconnectClient()
		require.Error(t, stalled.Err())
		require.Error(t, sameClient.Err())
		require.NoError(t, otherClient.Err())
	})
}

func TestOnlyAConnectionWithMuchInputIsPaced(t *testing.T) {
	runWithPipe(t, func(t *testing.T, s *testServer, client *frameClient) {
		paceCount := 0
		s.config.PaceReader = func() { paceCount++ }
		for expectedCount, requestBytes := range []int{0, pacingBytes / 8} {
			for range 8 {
				client.sendRequest(inlineMethod, requestBytes)
			}
			synctest.Wait()
			require.Equal(t, expectedCount, paceCount)
		}
	})
}

func TestMessageStaysChargedUntilItsHandlerReceivesAgain(t *testing.T) {
	const messageBytes = 10_000
	runWithForwarder(t, false, func(t *testing.T, client *frameClient, streams <-chan *Stream) {
		client.sendRequest(streamMethod, messageBytes)
		stream := <-streams
		require.NoError(t, stream.RecvMsg(new(mem.BufferSlice)))
		require.EqualValues(t, messageBytes+messageOverheadBytes, stream.connection.server.inputBytes.Load())
		require.ErrorIs(t, stream.RecvMsg(new(mem.BufferSlice)), io.EOF)
		require.Zero(t, stream.connection.server.inputBytes.Load())
	})
}

func TestDisconnectingACallOfASharedConnectionKeepsTheOthers(t *testing.T) {
	runWithForwarder(t, false, func(t *testing.T, client *frameClient, streams <-chan *Stream) {
		startStream := func() *Stream {
			client.startCall(streamMethod, rpcmeta.SharedConnectionKey, "true")
			return <-streams
		}
		stalled, other := startStream(), startStream()
		stalled.DisconnectClient()
		synctest.Wait()
		require.Error(t, stalled.Err())
		require.NoError(t, other.Err())
	})
}
