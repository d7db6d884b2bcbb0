package segment

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChunkAllocatorReturnsDisjointBuffersFromFewChunks(t *testing.T) {
	const taskCount = 100
	source := &arena{buffer: make([]byte, 4*maxChunkBytes)} // The later chunks exceed it.
	allocator := chunkAllocator{source: source}
	var buffers [][]byte
	chunkCount, totalBytes := 0, 0
	for index := range taskCount {
		sizeBytes := 1000 + index*317%2000
		if index == taskCount/2 {
			sizeBytes = maxChunkBytes + 1
		}
		previousBytes := source.usedBytes.Load()
		allocator.remainingTaskCount = taskCount - index
		buffer := allocator.allocateBytes(sizeBytes)
		require.Len(t, buffer, sizeBytes)
		require.Equal(t, sizeBytes, cap(buffer))
		copy(buffer, bytes.Repeat([]byte{byte(index)}, sizeBytes))
		buffers, totalBytes = append(buffers, buffer), totalBytes+sizeBytes
		if source.usedBytes.Load() != previousBytes {
			chunkCount++
		}
	}
	for index, buffer := range buffers {
		require.Equal(t, bytes.Repeat([]byte{byte(index)}, len(buffer)), buffer)
	}
	require.Less(t, chunkCount, taskCount/5)
	require.Less(t, int(source.usedBytes.Load()), totalBytes*5/4)
}
