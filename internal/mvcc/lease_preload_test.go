package mvcc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

type preloadRecorder struct {
	storage.Engine
	keys []string
}

func (r *preloadRecorder) PreloadKeys(keys [][]byte) {
	for _, key := range keys {
		r.keys = append(r.keys, string(key))
	}
}

func TestKeysArePreloadedOnceShortlyBeforeTheirLeaseExpires(t *testing.T) {
	engine := &preloadRecorder{Engine: memory.New()}
	f := newFixtureOn(t, engine)
	for index, key := range []string{"d", "a", "e", "b", "c"} {
		f.grantLease(int64(index+1), int64(10+key[0]-'a'))
		f.write(newLeasedPut(key, "", int64(index+1)))
	}
	f.advanceTime(8500 * time.Millisecond)
	require.Empty(t, engine.keys)
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		engine.keys = nil
		for range 4 {
			f.advanceTime(250 * time.Millisecond)
		}
		require.Equal(t, []string{key}, engine.keys)
		require.Contains(t, f.readAll(0), key+"=")
	}
}

func TestPreloadOfLargeLeaseIsBounded(t *testing.T) {
	const keyCount = 10_000
	engine := &preloadRecorder{Engine: memory.New()}
	f := newFixtureOn(t, engine)
	f.grantLease(1, 10)
	f.putKeys("key", keyCount, "", 1)
	f.advanceTime(9500 * time.Millisecond)
	require.NotEmpty(t, engine.keys)
	require.Less(t, len(engine.keys), keyCount/2)
}
