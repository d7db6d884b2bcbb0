package delta_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/delta"
)

func generateBytes(seed byte, count int) []byte {
	data := make([]byte, count)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// encodeAndVerify checks the round trip with both kinds of index, and returns the delta of the sparse one.
func encodeAndVerify(t require.TestingT, encoder *delta.Encoder, base, target []byte) (encoded []byte) {
	var dictionary delta.Dictionary
	dictionary.Reset(base)
	for _, encoded = range [][]byte{encoder.EncodeWithDictionary(nil, &dictionary, target), encoder.Encode(nil, base, target)} {
		decoded := make([]byte, len(target))
		require.NoError(t, delta.Apply(decoded, base, encoded))
		require.True(t, bytes.Equal(target, decoded), "decoded target differs")
	}
	return encoded
}

func TestEncodedSize(t *testing.T) {
	base, inserted := generateBytes(1, 4000), generateBytes(2, 20)
	for name, test := range map[string]struct {
		base, target []byte
		maxBytes     int
	}{
		"empty":          {base, nil, 0},
		"identical":      {base, base, 4},
		"replacement":    {base, slices.Concat(base[:1000], inserted, base[1020:]), 30},
		"insertion":      {base, slices.Concat(base[:1001], inserted, base[1001:]), 32},
		"removal":        {base, slices.Concat(base[:1001], base[2002:]), 12},
		"swap":           {base, slices.Concat(base[2001:], base[:2001]), 12},
		"repetition":     {nil, bytes.Repeat(inserted, 10_000), 30},
		"incompressible": {base, generateBytes(3, 1<<20), 1<<20 + 64},
	} {
		t.Run(name, func(t *testing.T) {
			require.LessOrEqual(t, len(encodeAndVerify(t, new(delta.Encoder), test.base, test.target)), test.maxBytes)
		})
	}
}

// The encoder prefers the base bytes at the same position, where only the first words of the target are.
func TestLongMatchReplacesShortOnes(t *testing.T) {
	target := generateBytes(1, 400)
	base := slices.Concat(target[:12], generateBytes(2, 4), target[16:28], generateBytes(3, 4), target)
	encoded := encodeAndVerify(t, new(delta.Encoder), base, target)
	require.LessOrEqual(t, len(encoded), 5, "expected one instruction")
}

func TestZeroDictionaryIsEmpty(t *testing.T) {
	var encoder delta.Encoder
	target := bytes.Repeat(generateBytes(1, 40), 3)
	require.Equal(t, encoder.Encode(nil, nil, target), encoder.EncodeWithDictionary(nil, new(delta.Dictionary), target))
}

func TestEncodingIsIndependentOfEarlierCalls(t *testing.T) {
	var reused delta.Encoder
	rapid.Check(t, func(t *rapid.T) {
		words := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 40), 1, 8).Draw(t, "words")
		text := rapid.Map(rapid.SliceOf(rapid.SampledFrom(words)), func(parts [][]byte) []byte { return slices.Concat(parts...) })
		base, target := text.Draw(t, "base"), text.Draw(t, "target")
		require.Equal(t, encodeAndVerify(t, new(delta.Encoder), base, target), encodeAndVerify(t, &reused, base, target))
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte("the quick brown fox jumps"), []byte("the quick red fox jumps, fox jumps"))
	f.Add([]byte("short"), make([]byte, 40))
	f.Fuzz(func(t *testing.T, base, target []byte) { encodeAndVerify(t, new(delta.Encoder), base, target) })
}

// FuzzApply checks that a delta is refused or defines every byte of the target, and that no delta makes PrefetchSources
// panic.
func FuzzApply(f *testing.F) {
	base := generateBytes(1, 100)
	target := slices.Concat(base[50:], make([]byte, 30), base[:50])
	f.Add(base, encodeAndVerify(f, new(delta.Encoder), base, target), uint16(len(target)))
	f.Add(base, []byte{0xff, 0x80}, uint16(20))
	f.Fuzz(func(t *testing.T, base, encoded []byte, targetBytes uint16) {
		first, second := make([]byte, targetBytes), bytes.Repeat([]byte{0xff}, int(targetBytes))
		delta.PrefetchSources(base, encoded)
		if err := delta.Apply(first, base, encoded); err != nil {
			require.ErrorIs(t, err, delta.ErrInvalid)
			return
		}
		require.NoError(t, delta.Apply(second, base, encoded))
		require.Equal(t, first, second)
	})
}
