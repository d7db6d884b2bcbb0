package transport_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/transport"
)

// blockWriter blocks the write from sender to receiver, which must be member 2, with a message that exceeds the socket
// buffers. The returned function receives the messages that this took, which unblocks the write.
func blockWriter(t *testing.T, sender, receiver *member) (unblock func()) {
	fillerCount := cap(receiver.messages) + 1
	for range fillerCount {
		require.True(t, sender.Send(2, []byte("filler")))
	}
	// The queue accepts a message above its bound only while it is empty, and another only after that one has left it.
	sendWhenConnected(t, sender, 2, make([]byte, transport.MaxMessageBytes))
	sendWhenConnected(t, sender, 2, []byte{0})
	return func() {
		for range fillerCount + 2 {
			receiveValue(t, receiver.messages)
		}
	}
}

func getAllocatedBytes() int {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.TotalAlloc)
}

func TestBurstIsBoundedAndArrivesInOrder(t *testing.T) {
	const queueBytes, frameHeaderBytes, maxMessageBytes = 8 << 20, 4, 256 << 10
	first, second := startPair(t, transport.Config{QueueBytes: queueBytes}, false)
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	// The second round shows that the first one's bytes no longer count.
	for range 2 {
		var burst [][]byte
		freeBytes := queueBytes - (frameHeaderBytes + 1) // The last message of blockWriter stays queued.
		for freeBytes > 2*maxMessageBytes {
			message := make([]byte, 1+random.IntN(maxMessageBytes))
			_, _ = source.Read(message)
			burst, freeBytes = append(burst, message), freeBytes-frameHeaderBytes-len(message)
		}
		unblock := blockWriter(t, first, second)

		startBytes := getAllocatedBytes()
		for _, message := range burst {
			require.True(t, first.Send(2, message))
		}
		// One growing buffer would allocate and copy about five times the burst.
		require.Less(t, getAllocatedBytes()-startBytes, 3*queueBytes)
		require.False(t, first.Send(2, make([]byte, freeBytes+1)))
		burst = append(burst, make([]byte, freeBytes-frameHeaderBytes))
		require.True(t, first.Send(2, burst[len(burst)-1]))
		require.False(t, first.Send(2, []byte{0}))

		unblock()
		for index, expected := range burst {
			require.True(t, bytes.Equal(expected, receiveValue(t, second.messages)), "message %d", index)
		}
	}
}
