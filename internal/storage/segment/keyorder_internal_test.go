package segment

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

// After a large revision, each watcher of a narrow range within it reads the part of the log that has no key order.
func TestKeyOrdersCoverActiveFileUpToItsLastMark(t *testing.T) {
	engine, err := Open(memfs.New(1), "/data")
	require.NoError(t, err)
	defer engine.Close()
	require.NoError(t, engine.BeginRevision(kv.RevisionHeader{Revision: 2}))
	for index := range 10_000 {
		version := kv.KeyValue{Key: fmt.Append(nil, "/watched/", index), CreateRevision: 2, ModRevision: 2, Version: 1}
		require.NoError(t, engine.Append(&kv.Event{Current: version}))
	}
	require.NoError(t, engine.Publish())
	published := engine.AcquireView().(*view)
	defer published.Release()

	file := published.files.getActiveFile()
	address, orderCount := file.start, 0
	for order := published.findKeyOrder(file, address); order != nil; order = published.findKeyOrder(file, address) {
		address, orderCount = order.end, orderCount+1
	}
	marks := file.getMarks()
	require.Equal(t, marks[len(marks)-1].address, address)
	require.Less(t, orderCount, len(marks)/2)
}
