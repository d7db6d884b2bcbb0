package logentry

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"
)

func TestEntryRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var commands [][]byte
		var records []Record
		for _, pattern := range rapid.SliceOf(rapid.SliceOfN(rapid.Byte(), 1, 20)).Draw(t, "patterns") {
			commands = append(commands, bytes.Repeat(pattern, rapid.IntRange(1, 100).Draw(t, "repeatCount")))
			records = append(records, NewCommandRecord(commands[len(commands)-1]))
		}
		expectedStamp := Stamp{rapid.Int64().Draw(t, "unixNanos"), time.Duration(rapid.Int64().Draw(t, "uptime"))}
		actualStamp, decoded, err := DecodeEntry(&raftpb.Entry{Data: EncodeData(expectedStamp, records)})
		require.NoError(t, err)
		require.Equal(t, expectedStamp, actualStamp)
		require.Len(t, decoded, len(commands))
		actual, err := DecodeCommands(decoded)
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(commands, actual, bytes.Equal))
		require.Equal(t, len(bytes.Join(commands, nil)), SumCommandBytes(decoded))
	})
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(EncodeData(Stamp{1, 2}, []Record{NewCommandRecord(make([]byte, 1000))}))
	f.Fuzz(func(t *testing.T, data []byte) {
		entryStamp, records, err := DecodeEntry(&raftpb.Entry{Data: data})
		if err == nil && len(data) > 0 {
			require.Equal(t, data, EncodeData(entryStamp, records))
		}
	})
}

// Watchers keep recent events and count only their size. An event must not keep the other commands of its entry alive.
