package mvcc_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

// XXH3 is part of the state hash, of commands and of the delta stream, so no version of the library may change it.
// The lengths cover each of its code paths, and several blocks of its vectorized loop.
func TestXXH3MatchesFixedVectors(t *testing.T) {
	require.Equal(t, uint64(0x2d06800538d394c2), xxh3.Hash(nil))

	input := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(input) // It cannot fail.
	hashes := binary.LittleEndian.AppendUint64(nil, xxh3.Hash(input))
	for length := range 4200 {
		hash := xxh3.Hash(input[:length])
		hashes = binary.LittleEndian.AppendUint64(hashes, hash)
		hashes = binary.LittleEndian.AppendUint64(hashes, xxh3.HashSeed(input[:length], hash))
	}
	require.Equal(t, "45d6ed19280a004df283988ac90fb3ffebd7bde4dcd9b720eaece749025bc9b9", fmt.Sprintf("%x", sha256.Sum256(hashes)))
}
