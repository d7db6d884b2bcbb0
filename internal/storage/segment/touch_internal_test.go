package segment

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// buildChains returns the content of a log file with one delta chain of each length, and the chains' newest addresses.
func buildChains(lengths ...int) (content []byte, heads []record.Address) {
	for _, length := range lengths {
		var previous record.Record
		for depth := range length {
			current := record.Record{Address: record.FirstAddress + record.Address(len(content)), Payload: make([]byte, 100*depth)}
			if depth > 0 {
				current.Kind, current.Encoding = record.Update, record.FromPrevious
				current.LinkTo(&previous)
			}
			content, previous = current.AppendTo(content), current
		}
		heads = append(heads, previous.Address)
	}
	return content, heads
}

func newSetWithLog(content []byte) *fileSet {
	file := newLogFile(record.FirstAddress, emptyDictionary)
	file.content.Store(&content)
	file.end.Add(uint64(len(content)))
	return &fileSet{files: []*dataFile{file}}
}

func TestTouchRecordsFollowsChainsOnlyForValues(t *testing.T) {
	content, heads := buildChains(1, 14, 14)
	require.Equal(t, 3, newSetWithLog(content).touchRecords(heads, false))
	addresses := slices.Clone(heads)
	require.Equal(t, 29, newSetWithLog(content).touchRecords(addresses, true))
	require.Equal(t, heads, addresses)
}

// FuzzTouchRecords covers damaged files, whose records touchRecords parses before their checksums are verified.
func FuzzTouchRecords(f *testing.F) {
	content, heads := buildChains(2, 3)
	f.Add(content, uint64(heads[0]), uint64(heads[1]))
	f.Add(content[:len(content)-150], uint64(0), uint64(heads[1]))
	f.Fuzz(func(t *testing.T, content []byte, first, second uint64) {
		recordCount := newSetWithLog(content).touchRecords([]record.Address{record.Address(first), record.Address(second)}, true)
		require.LessOrEqual(t, recordCount, 2*(maxDeltaDepth+1))
	})
}
