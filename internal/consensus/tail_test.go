package consensus

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

// newCommandEntry returns an entry whose command repeats the entry's index commandBytes times.
func newCommandEntry(term, index uint64, commandBytes int) *raftpb.Entry {
	command := logentry.Record{ProposerID: 1, Kind: logentry.KindCommand, Payload: bytes.Repeat([]byte{byte(index)}, commandBytes)}
	return &raftpb.Entry{Term: &term, Index: &index, Data: logentry.EncodeData(logentry.Stamp{}, []logentry.Record{command})}
}

// openTailLog returns a log with the entries 3 to 6 of term 2, of which two fit into a chunk.
func openTailLog(t *testing.T) *wal.Log {
	log, err := wal.Open(vfs.OS{}, t.TempDir(), wal.Options{Clock: clock.System{}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	require.NoError(t, log.Reset(2, 2))
	for index := uint64(3); index <= 6; index++ {
		require.NoError(t, log.Append(nil, []*raftpb.Entry{newCommandEntry(2, index, tailChunkBytes/3)}))
	}
	return log
}

func TestTailHoldsEveryEntryThatContinuesCheckpoint(t *testing.T) {
	log := openTailLog(t)
	for name, test := range map[string]struct {
		checkpoint, expectedLast logentry.Position
		expectedIndexes          []byte
	}{
		"at the start of the log": {logentry.Position{Term: 2, Index: 2}, logentry.Position{Term: 2, Index: 6}, []byte{3, 4, 5, 6}},
		"inside the log":          {logentry.Position{Term: 2, Index: 3}, logentry.Position{Term: 2, Index: 6}, []byte{4, 5, 6}},
		"at the end of the log":   {logentry.Position{Term: 2, Index: 6}, logentry.Position{Term: 2, Index: 6}, nil},
		"after the log":           {logentry.Position{Term: 2, Index: 7}, logentry.Position{Term: 2, Index: 7}, nil},
		"conflicts with the log":  {logentry.Position{Term: 3, Index: 4}, logentry.Position{Term: 3, Index: 4}, nil},
	} {
		state := State{Term: test.checkpoint.Term, Index: test.checkpoint.Index}.encode()
		tail, err := NewEmptyTail(state)
		require.NoError(t, err)
		require.NoError(t, tail.ExtendToEnd(log), name)
		require.Equal(t, test.expectedLast, logentry.Position{Term: tail.LastTerm, Index: tail.LastIndex}, name)

		decoder, err := NewTailDecoder(state)
		require.NoError(t, err)
		var indexes []byte
		require.NoError(t, tail.ReadChunks(func(chunk []byte) error {
			require.LessOrEqual(t, len(chunk), tailChunkBytes)
			return decoder.DecodeChunk(chunk, func(batches []Batch) ([]any, error) {
				indexes = append(indexes, batches[0].Commands[0][0])
				return nil, nil
			})
		}), name)
		require.Equal(t, test.expectedIndexes, indexes, name)
	}
}

func TestTailFailsIfLogChanges(t *testing.T) {
	for name, changeLog := range map[string]func(*wal.Log) error{
		"shortened": func(log *wal.Log) error { return log.Append(nil, []*raftpb.Entry{newCommandEntry(3, 5, 1)}) },
		"replaced":  func(log *wal.Log) error { return log.Append(nil, []*raftpb.Entry{newCommandEntry(3, 6, 1)}) },
		"truncated": func(log *wal.Log) error { return log.Reset(6, 2) },
	} {
		log, tail := openTailLog(t), &LogTail{CheckpointIndex: 2, LastTerm: 2, LastIndex: 2}
		require.NoError(t, tail.ExtendToEnd(log))
		require.ErrorIs(t, tail.ReadChunks(func([]byte) error { return changeLog(log) }), ErrTailChanged, name)
	}
	require.ErrorIs(t, (&LogTail{CheckpointIndex: 1, LastTerm: 1, LastIndex: 1}).ExtendToEnd(openTailLog(t)), ErrTailChanged)
}

func FuzzDecodeTailChunk(f *testing.F) {
	for index := range uint64(3) {
		chunk, err := proto.Marshal(&raftpb.Message{Entries: []*raftpb.Entry{newCommandEntry(1, index+1, 8)}})
		require.NoError(f, err)
		f.Add(chunk)
	}
	f.Fuzz(func(t *testing.T, chunk []byte) {
		decoder, err := NewTailDecoder(EncodeFoundingState([]membership.Member{{ID: 1}}))
		require.NoError(t, err)
		expectedIndex := decoder.GetIndex()
		_ = decoder.DecodeChunk(chunk, func([]Batch) ([]any, error) { expectedIndex++; return nil, nil })
		require.Equal(t, expectedIndex, decoder.GetIndex())
	})
}

func TestTailListsEndsOfEarlierTerms(t *testing.T) {
	log := openTailLog(t)
	require.NoError(t, log.Append(nil, []*raftpb.Entry{newCommandEntry(4, 7, 1), newCommandEntry(4, 8, 1), newCommandEntry(5, 9, 1)}))
	tail, err := NewEmptyTail(State{Term: 2, Index: 6}.encode())
	require.NoError(t, err)
	require.NoError(t, tail.ExtendToEnd(log))
	require.Equal(t, map[uint64]uint64{2: 6, 4: 8}, tail.EarlierTermEnds)
}

func TestTailHoldsEntriesThatWaitForDisk(t *testing.T) {
	log, state := openTailLog(t), State{Term: 2, Index: 3}.encode()
	tail, err := NewEmptyTail(state)
	require.NoError(t, err)
	require.NoError(t, tail.ExtendToEnd(newUnsyncedLog(log, []logWrite{
		{entries: []*raftpb.Entry{newCommandEntry(2, 7, 1)}},
		{entries: []*raftpb.Entry{newCommandEntry(3, 6, 1), newCommandEntry(3, 7, 1), newCommandEntry(3, 8, 1)}},
		{},
		{entries: []*raftpb.Entry{newCommandEntry(4, 8, 1)}},
	})))
	require.Equal(t, map[uint64]uint64{2: 5, 3: 7}, tail.EarlierTermEnds)
	decoder, err := NewTailDecoder(state)
	require.NoError(t, err)
	require.NoError(t, tail.ReadChunks(func(chunk []byte) error {
		return decoder.DecodeChunk(chunk, func([]Batch) ([]any, error) { return nil, nil })
	}))
	require.Equal(t, logentry.Position{Term: 4, Index: 8}, logentry.Position{Term: decoder.state.Term, Index: decoder.GetIndex()})

	require.NoError(t, log.Append(nil, []*raftpb.Entry{newCommandEntry(5, 5, 1)}))
	require.ErrorIs(t, tail.ReadChunks(func([]byte) error { return nil }), ErrTailChanged)
}
