package index_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/storagetest"
)

func formatOrderedKey(number int) []byte { return fmt.Appendf(nil, "%06d", number) }

// newDeletedTree returns a tree whose keys were created at revision 2 and deleted at deleteRevision.
func newDeletedTree(keyCount int, deleteRevision kv.Revision) *index.Tree {
	tree := index.NewTree()
	for position := range keyCount {
		tree.SetHead(formatOrderedKey(position), index.Head{Address: 1, Revision: 2, IsLive: true})
		tree.SetHead(formatOrderedKey(position), index.Head{Address: 2, Revision: deleteRevision})
	}
	return tree
}

func TestConcurrentListsEachResolveAKeyAtMostTwice(t *testing.T) {
	const pageSize = 100
	for name, test := range map[string]struct{ keyCount, listCount, revisionCount int }{
		"one list":        {5000, 1, 1},
		"twelve lists":    {5000, 12, 12},
		"many keys":       {50_000, 12, 12},
		"many lists":      {5000, 500, 500},
		"shared revision": {5000, 30, 1},
	} {
		t.Run(name, func(t *testing.T) {
			tree, resolvedCount := newDeletedTree(test.keyCount, 1000), 0
			resolver := resolverFunc(func(index.Head) (bool, error) {
				resolvedCount++
				return true, nil
			})
			for step := range test.keyCount/pageSize + test.listCount {
				for list := range test.listCount {
					// Lists start in groups of ten, one page apart.
					start := (step - list/10) * pageSize
					if start < 0 || start >= test.keyCount {
						continue
					}
					revision := kv.Revision(2 + list%test.revisionCount)
					count, err := tree.Freeze().Count(kv.Range{Start: formatOrderedKey(start)}, revision, resolver)
					require.NoError(t, err)
					require.EqualValues(t, test.keyCount-start, count)
				}
			}
			require.LessOrEqual(t, resolvedCount, 2*test.keyCount*test.listCount)
		})
	}
}

func TestPastCountsHaveBoundedMemory(t *testing.T) {
	const revisionCount = 3000
	snapshot := newDeletedTree(500, revisionCount+2).Freeze()
	resolver := resolverFunc(func(index.Head) (bool, error) { return true, nil })
	initialHeapBytes := storagetest.MeasureHeapBytes()
	for revision := range kv.Revision(revisionCount) {
		_, err := snapshot.Count(kv.Range{Start: make([]byte, 10<<10)}, 2+revision, resolver)
		require.NoError(t, err)
	}
	require.Less(t, storagetest.MeasureHeapBytes()-initialHeapBytes, int64(5<<20))
	require.Zero(t, snapshot.GetLiveCount())
}
