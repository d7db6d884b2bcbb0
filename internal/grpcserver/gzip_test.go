package grpcserver

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
)

func TestMessagesWithEqualBodiesShareOneCompression(t *testing.T) {
	var compressor gzipCompressor
	var bodies []mem.Buffer
	for _, private := range []string{"", "watch 1", "watch 22"} {
		message := mem.BufferSlice{mem.SliceBuffer(private), mem.SliceBuffer(bytes.Repeat([]byte("event"), 50_000))}
		compressed := compressor.compressMessage(message)
		reader, err := gzip.NewReader(bytes.NewReader(compressed.Materialize()))
		require.NoError(t, err)
		reader.Multistream(false)
		decompressed, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, message.Materialize(), decompressed)
		bodies = append(bodies, compressed[1])
		require.Same(t, bodies[0], compressed[1])
	}
	random := make(mem.SliceBuffer, 10_000)
	_, _ = rand.Read(random)
	require.Nil(t, compressor.compressMessage(mem.BufferSlice{random}))
}

func TestLargeMessageIsCompressedInBoundedParts(t *testing.T) {
	var compressor gzipCompressor
	var text, random mem.BufferSlice
	for range 128 {
		part := make([]byte, 16<<10)
		_, _ = rand.Read(part)
		text, random = append(text, mem.SliceBuffer(bytes.Repeat(part, 2))), append(random, mem.SliceBuffer(part))
	}
	compressed := compressor.compressMessage(text)
	for _, part := range compressed {
		require.Less(t, part.Len(), 2*maxPartBytes)
	}
	reader, err := gzip.NewReader(compressed.Reader())
	require.NoError(t, err)
	decompressed, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(text.Materialize(), decompressed))
	require.Nil(t, compressor.compressMessage(append(random, text...)))
}

func TestMessageIsNotCompressedIfItsFirstValueIsCiphertext(t *testing.T) {
	var compressor gzipCompressor
	key, ciphertext := mem.SliceBuffer("/registry/pods/a"), mem.SliceBuffer("k8s:enc:aesgcm:v1:key-1:")
	text := mem.SliceBuffer(bytes.Repeat([]byte("event"), 1000))
	require.Nil(t, compressor.compressMessage(mem.BufferSlice{key, ciphertext, text}))
	require.NotNil(t, compressor.compressMessage(mem.BufferSlice{key, text, ciphertext}))
}

func TestHoldTimeDoublesOnlyIfCongestionReturnsSoon(t *testing.T) {
	var state congestionState
	now := time.Now()
	for _, step := range []struct{ elapsed, expectedHoldTime time.Duration }{
		{0, minHoldTime}, {time.Second, minHoldTime}, {minHoldTime + time.Second, 2 * minHoldTime}, {time.Hour, minHoldTime},
	} {
		now = now.Add(step.elapsed)
		state.recordCongestion(now, 1)
		require.Equal(t, step.expectedHoldTime, state.endTime.Sub(now))
	}
}

func TestCompressionContinuesWhileTheOutputWouldNotFit(t *testing.T) {
	var state congestionState
	now := time.Now()
	state.recordCongestion(now, 1000)
	require.False(t, state.isHolding(now.Add(time.Minute)))
	state.heldBytes = 50_000
	require.True(t, state.isHolding(now.Add(time.Minute)))
	require.False(t, state.isHolding(now.Add(maxHoldTime)))
}
