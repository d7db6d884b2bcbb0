package lz_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/lz"
)

func generateRandomBytes(seed byte, count int) []byte {
	data := make([]byte, count)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func requireRoundTrip(t require.TestingT, input []byte) (blockBytes int) {
	const prefix = "prefix"
	block := lz.AppendBlock([]byte(prefix), input)[len(prefix):]
	output, err := lz.AppendDecoded([]byte(prefix), block)
	require.NoError(t, err)
	require.True(t, bytes.Equal(append([]byte(prefix), input...), output))
	return len(block)
}

func TestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var input []byte
		for range rapid.IntRange(0, 30).Draw(t, "partCount") {
			// Parts with the same seed share a prefix; a repeated part overlaps its own source.
			part := generateRandomBytes(rapid.ByteMax(3).Draw(t, "seed"), rapid.IntRange(0, 40_000).Draw(t, "partBytes"))
			input = append(input, bytes.Repeat(part, rapid.IntRange(1, 1+2000/(len(part)+1)).Draw(t, "repeatCount"))...)
		}
		requireRoundTrip(t, input)
	})
}

func TestCompressedSizes(t *testing.T) {
	const size = 10_000
	random := generateRandomBytes(1, size)
	require.Less(t, requireRoundTrip(t, random), size*104/100)
	require.Less(t, requireRoundTrip(t, slices.Concat(random, random)), size*115/100)
	require.Less(t, requireRoundTrip(t, make([]byte, size)), size*3/100)
}

func TestDocumentedLayout(t *testing.T) {
	// Three literals, then two bytes from a distance of three.
	valid := []byte{5, 0, 0, 0, 3, 0, 0, 0, 'a', 'b', 'c', 3, 0x81, 1, 0}
	output, err := lz.AppendDecoded(nil, valid)
	require.NoError(t, err)
	require.Equal(t, "abcab", string(output))

	replaceByte := func(index int, value byte) []byte { return slices.Replace(slices.Clone(valid), index, index+1, value) }
	for name, block := range map[string][]byte{
		"short header":          valid[:7],
		"partial token":         append(slices.Clone(valid), 0),
		"size above the tokens": replaceByte(0, 6),
		"size below the tokens": replaceByte(0, 4),
		"size above the limit":  replaceByte(3, 1),
		"literals past the end": replaceByte(4, 8),
		"copy before the start": replaceByte(13, 2),
		"overlapping copy":      replaceByte(13, 0),
	} {
		_, err := lz.AppendDecoded(nil, block)
		require.ErrorIs(t, err, lz.ErrCorrupt, name)
	}
}

// FuzzBlock treats its input both as data and as a block.
func FuzzBlock(f *testing.F) {
	f.Add(lz.AppendBlock(nil, bytes.Repeat(generateRandomBytes(1, 20), 20)))
	f.Fuzz(func(t *testing.T, input []byte) {
		requireRoundTrip(t, input)
		output, err := lz.AppendDecoded(nil, input)
		if err != nil {
			require.ErrorIs(t, err, lz.ErrCorrupt)
			return
		}
		// The decoder copies excess bytes, which must never reach the result.
		reused, err := lz.AppendDecoded(bytes.Repeat([]byte{0xff}, len(output))[:0], input)
		require.NoError(t, err)
		require.True(t, bytes.Equal(output, reused))
	})
}
