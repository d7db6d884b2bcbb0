package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

func TestAlternatingDictionariesAreIndexedOnce(t *testing.T) {
	var cache dictionaryIndexCache
	viewDictionary := &record.Dictionary{Values: []byte("samples of the first log file")}
	viewIndex := cache.getIndex(viewDictionary)
	for _, values := range []string{"samples of the second log file", "samples of the third log file"} {
		writerDictionary := &record.Dictionary{Values: []byte(values)}
		writerIndex := cache.getIndex(writerDictionary)
		require.NotSame(t, viewIndex, writerIndex)
		for range 2 {
			require.Same(t, viewIndex, cache.getIndex(viewDictionary))
			require.Same(t, writerIndex, cache.getIndex(writerDictionary))
		}
		viewDictionary, viewIndex = writerDictionary, writerIndex
	}
}
