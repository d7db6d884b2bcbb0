package delta_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/delta"
)

func newRandomBytes(random *rand.ChaCha8, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = random.Read(data)
	return data
}

func TestEditedRandomDataHasSmallDelta(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var encoder delta.Encoder
	for range 2000 {
		base := newRandomBytes(source, 1024+random.IntN(16<<10))
		target := slices.Clone(base)
		for range 3 {
			start, editedBytes := random.IntN(len(target)), random.IntN(len(base)/12)
			target = slices.Replace(target, start, min(start+editedBytes, len(target)), newRandomBytes(source, editedBytes+1)...)
		}
		require.Less(t, len(encoder.Encode(nil, base, target)), len(target)/2)

		target = newRandomBytes(source, len(base))
		actual := make([]byte, len(target))
		require.NoError(t, delta.Apply(actual, base, encoder.Encode(nil, base, target)))
		require.Equal(t, target, actual)
	}
}

func BenchmarkEncodeUnrelated(b *testing.B) {
	source := rand.NewChaCha8([32]byte{})
	base, target := newRandomBytes(source, 10700), newRandomBytes(source, 10700)
	var encoder delta.Encoder
	var output []byte
	for b.Loop() {
		output = encoder.Encode(output[:0], base, target)
	}
}
