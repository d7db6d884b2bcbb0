package index_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
	"github.com/voskar-cloud/revstore/internal/storage/storagetest"
)

const randomKeyCount = 100_000

// writeRandomKeys creates or deletes the same keys on every call.
func writeRandomKeys(tree *index.Tree, firstRevision kv.Revision, isLive bool) {
	random := rand.New(rand.NewPCG(1, 2))
	for revision := firstRevision; revision < firstRevision+randomKeyCount; revision++ {
		key := binary.BigEndian.AppendUint64(nil, random.Uint64())
		tree.SetHead(key, index.Head{Address: record.Address(revision) * 2000, Revision: revision, IsLive: isLive})
	}
}

func TestTombstonesAreSmallerThanLiveKeys(t *testing.T) {
	tree := index.NewTree()
	writeRandomKeys(tree, 2, true)
	initialHeapBytes := storagetest.MeasureHeapBytes()
	writeRandomKeys(tree, 2+randomKeyCount, false)
	require.GreaterOrEqual(t, (initialHeapBytes-storagetest.MeasureHeapBytes())/randomKeyCount, int64(14))
	require.Zero(t, tree.GetLiveCount())
}

func TestMemoryBytesFollowHeap(t *testing.T) {
	initialHeapBytes, tree := storagetest.MeasureHeapBytes(), index.NewTree()
	for round, isLive := range []bool{true, false, true, false} {
		writeRandomKeys(tree, kv.Revision(2+round*randomKeyCount), isLive)
		require.InEpsilon(t, storagetest.MeasureHeapBytes()-initialHeapBytes, tree.Freeze().GetMemoryBytes(), 0.15)
	}
	tree.PruneTombstones(2+4*randomKeyCount, randomKeyCount)
	require.Equal(t, index.NewTree().GetMemoryBytes(), tree.GetMemoryBytes())
}

func TestScanDoesNotRetainVisitedLeaves(t *testing.T) {
	tree := index.NewTree()
	writeRandomKeys(tree, 2, true)
	initialHeapBytes, visitedCount := storagetest.MeasureHeapBytes(), 0
	tree.Freeze().Scan(kv.Range{}, 0, func([]byte, index.Head) bool {
		if visitedCount++; visitedCount == randomKeyCount {
			writeRandomKeys(tree, 2+randomKeyCount, false)
			tree.PruneTombstones(2+2*randomKeyCount, randomKeyCount)
			require.GreaterOrEqual(t, (initialHeapBytes-storagetest.MeasureHeapBytes())/randomKeyCount, int64(30))
		}
		return true
	})
	require.Equal(t, randomKeyCount, visitedCount)
}
