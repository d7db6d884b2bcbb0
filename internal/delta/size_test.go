package delta_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/delta"
)

// FuzzGetTargetSize checks that Apply accepts a delta with no other size than the reported one.
func FuzzGetTargetSize(f *testing.F) {
	const maxBytes = 300
	base := generateBytes(1, 100)
	f.Add(encodeAndVerify(f, new(delta.Encoder), base, slices.Concat(base[50:], make([]byte, 30), base[:50], []byte("end"))))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x1f})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		sizeBytes, err := delta.GetTargetSize(encoded, maxBytes)
		require.True(t, sizeBytes >= 0 && sizeBytes <= maxBytes, "size is %d", sizeBytes)
		target := make([]byte, maxBytes)
		for targetBytes := range maxBytes + 1 {
			if delta.Apply(target[:targetBytes], base, encoded) == nil {
				require.NoError(t, err)
				require.Equal(t, targetBytes, sizeBytes)
			}
		}
	})
}
