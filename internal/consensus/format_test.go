package consensus

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"
)

func TestEntryRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var commands [][]byte
		var records []record
		for _, pattern := range rapid.SliceOf(rapid.SliceOfN(rapid.Byte(), 1, 20)).Draw(t, "patterns") {
			commands = append(commands, bytes.Repeat(pattern, rapid.IntRange(1, 100).Draw(t, "repeatCount")))
			records = append(records, newCommandRecord(commands[len(commands)-1]))
		}
		expectedStamp := stamp{rapid.Int64().Draw(t, "unixNanos"), time.Duration(rapid.Int64().Draw(t, "uptime"))}
		actualStamp, decoded, err := decodeEntry(&raftpb.Entry{Data: encodeEntryData(expectedStamp, records)})
		require.NoError(t, err)
		require.Equal(t, expectedStamp, actualStamp)
		require.Len(t, decoded, len(commands))
		for index := range decoded {
			command, err := decoded[index].decodeCommand()
			require.NoError(t, err)
			require.Equal(t, commands[index], command)
		}
	})
}

func TestProposerWindowAcceptsEachSequenceAtMostOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window proposerWindow
		accepted := map[uint64]bool{}
		var highestMinSequence uint64
		for _, sequence := range rapid.SliceOf(rapid.Uint64Range(1, 30)).Draw(t, "sequences") {
			minSequence := rapid.Uint64Range(1, sequence).Draw(t, "minSequence")
			highestMinSequence = max(highestMinSequence, minSequence)
			require.Equal(t, !accepted[sequence] && sequence >= highestMinSequence, window.accept(sequence, minSequence))
			accepted[sequence] = true
		}
	})
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(encodeEntryData(stamp{1, 2}, []record{newCommandRecord(make([]byte, 1000))}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if entryStamp, records, err := decodeEntry(&raftpb.Entry{Data: data}); err == nil && len(data) > 0 {
			require.Equal(t, data, encodeEntryData(entryStamp, records))
		}
	})
}

func FuzzDecodeMessage(f *testing.F) {
	for kind := messageRaft; kind <= messageGossip; kind++ {
		f.Add(append([]byte{byte(kind)}, make([]byte, 24)...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeMessage(data); err == nil {
			require.Equal(t, messageKind(data[0]), decoded.kind)
			require.Equal(t, decoded.kind == messageRaft, decoded.raft != nil)
		}
	})
}

// Watchers keep recent events and count only their size. An event must not keep the other commands of its entry alive.
func TestDecodedCommandSharesNoMemoryWithEntry(t *testing.T) {
	data := encodeEntryData(stamp{}, []record{newCommandRecord([]byte("command"))})
	_, records, err := decodeEntry(&raftpb.Entry{Data: data})
	require.NoError(t, err)
	command, err := records[0].decodeCommand()
	require.NoError(t, err)
	clear(data)
	require.Equal(t, "command", string(command))
}
