package cpucache_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/voskar-cloud/revstore/internal/cpucache"
)

// The storage engine prefetches mapped files outside its fault handler.
func TestPrefetchDoesNotFaultOnInaccessibleMemory(t *testing.T) {
	inaccessible, err := unix.Mmap(-1, 0, 1<<16, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(inaccessible)) }()
	require.NotPanics(t, func() {
		for _, data := range [][]byte{nil, inaccessible[:0], inaccessible[63:65], inaccessible} {
			cpucache.PrefetchSlice(data)
			cpucache.PrefetchBytes(data, 100)
		}
		cpucache.PrefetchValue((*[200]byte)(inaccessible))
	})
}
