package segment_test

import (
	"bytes"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestPointReadRetainsOnlySmallVersions(t *testing.T) {
	for name, test := range map[string]struct {
		keyBytes, valueBytes int
		isRetained           bool
	}{
		"small version": {100, 2000, true},
		"large value":   {100, 1 << 20, false},
		"large key":     {1 << 20, 100, false},
	} {
		t.Run(name, func(t *testing.T) {
			store := newTestStore(t, memfs.New(1), "/data")
			key, revision := bytes.Repeat([]byte("k"), test.keyBytes), store.GetRevision()+1
			require.NoError(t, store.BeginRevision(kv.RevisionHeader{Revision: revision}))
			require.NoError(t, store.Append(&kv.Event{Current: kv.KeyValue{
				Key: key, Value: make([]byte, test.valueBytes), CreateRevision: revision, ModRevision: revision, Version: 1,
			}}))
			require.NoError(t, store.Publish())

			view := store.AcquireView()
			defer view.Release()
			version, err := view.Get(key, revision, true)
			require.NoError(t, err)
			value := weak.Make(&version.Value[0])
			runtime.GC()
			require.Equal(t, test.isRetained, value.Value() != nil)
		})
	}
}
