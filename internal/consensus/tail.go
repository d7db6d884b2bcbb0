package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// tailChunkBytes bounds a chunk of a LogTail, unless the chunk is a single entry.
const tailChunkBytes = 1 << 20

// ErrTailChanged reports that entries of a LogTail were truncated or replaced before they were read.
var ErrTailChanged = errors.New("the log changed while it was read")

// LogTail is the part of a log after a checkpoint, whether committed or not. A member learns that an entry is committed
// only after it may have been acknowledged, so the recovery from a lost majority needs all of them.
type LogTail struct {
	// CheckpointIndex is the index before the first entry. LastTerm and LastIndex are the position of the last entry, or
	// of the checkpoint if the tail is empty.
	CheckpointIndex, LastTerm, LastIndex uint64
	// EarlierTermEnds maps each term before LastTerm, from that of the checkpoint on, to the index of its last entry.
	EarlierTermEnds map[uint64]uint64

	log LogReader
}

// NewEmptyTail returns the tail that ends at the checkpoint with encodedState.
func NewEmptyTail(encodedState []byte) (*LogTail, error) {
	state, err := decodeState(encodedState)
	return &LogTail{CheckpointIndex: state.Index, LastTerm: state.Term, LastIndex: state.Index}, err
}

// ExtendToEnd moves the end of an empty tail to the current end of log, which may be written concurrently.
func (t *LogTail) ExtendToEnd(log LogReader) error {
	lastIndex, _ := log.LastIndex()
	lastTerm, lastErr := log.Term(lastIndex)
	checkpointTerm, err := log.Term(t.CheckpointIndex)
	if lastErr != nil || errors.Is(err, raft.ErrCompacted) {
		return ErrTailChanged
	}
	// As in alignLog, a checkpoint supersedes a log that ends before it or that has another entry at its index.
	isContinued := err == nil && checkpointTerm == t.LastTerm && lastIndex > t.CheckpointIndex
	if !isContinued {
		return nil
	}
	termEnds := map[uint64]uint64{}
	for index := t.CheckpointIndex; index <= lastIndex; index++ {
		term, err := log.Term(index)
		if err != nil {
			return ErrTailChanged
		}
		termEnds[term] = index
	}
	if termEnds[lastTerm] != lastIndex {
		return ErrTailChanged
	}
	delete(termEnds, lastTerm)
	t.LastTerm, t.LastIndex, t.EarlierTermEnds, t.log = lastTerm, lastIndex, termEnds, log
	return nil
}

// ReadChunks passes all entries to visitChunk, in order and encoded for a TailDecoder.
func (t *LogTail) ReadChunks(visitChunk func(chunk []byte) error) error {
	for nextIndex := t.CheckpointIndex + 1; nextIndex <= t.LastIndex; {
		entries, readErr := t.log.Entries(nextIndex, t.LastIndex+1, tailChunkBytes)
		// Logs that share an entry share all earlier ones.
		lastTerm, err := t.log.Term(t.LastIndex)
		if err != nil || lastTerm != t.LastTerm || errors.Is(readErr, raft.ErrCompacted) {
			return ErrTailChanged
		}
		if readErr != nil {
			return readErr
		}
		chunk, err := proto.Marshal(&raftpb.Message{Entries: entries})
		if err != nil {
			return err
		}
		err = visitChunk(chunk)
		if err != nil {
			return err
		}
		nextIndex += uint64(len(entries))
	}
	return nil
}

// TailDecoder turns the chunks of a LogTail into the batches that a member would apply if all entries were committed.
type TailDecoder struct{ state State }

// NewTailDecoder returns a decoder for the entries after the checkpoint with encodedState.
func NewTailDecoder(encodedState []byte) (*TailDecoder, error) {
	state, err := decodeState(encodedState)
	return &TailDecoder{state: state}, err
}

// GetIndex returns the index of the last decoded entry.
func (d *TailDecoder) GetIndex() uint64 { return d.state.Index }

// IsProvisional returns that field for the Batch of the last decoded entry. DecodeChunk leaves it unset.
func (d *TailDecoder) IsProvisional() bool { return d.state.isProvisional() }

// CountVoters returns the number of voters after the last decoded entry.
func (d *TailDecoder) CountVoters() int { return len(d.state.Membership.ListVoterIDs()) }

// DecodeChunk calls applyBatches once for each entry of the next chunk.
func (d *TailDecoder) DecodeChunk(chunk []byte, applyBatches func([]Batch) ([]any, error)) error {
	var message raftpb.Message
	err := proto.Unmarshal(chunk, &message)
	if err != nil {
		return fmt.Errorf("decode the entries after index %d: %w", d.state.Index, err)
	}
	for _, entry := range message.GetEntries() {
		if entry.GetIndex() != d.state.Index+1 {
			return fmt.Errorf("decode entry: index is %d, expected %d", entry.GetIndex(), d.state.Index+1)
		}
		outcome := applyOutcome{state: d.state}
		// Proposer ids are odd, so no batch is local.
		err = outcome.addEntry(entry, nil, 0)
		for index := range outcome.batches {
			outcome.batches[index].IsProvisional = false // No client reads the store, and the jump may never follow.
		}
		if err == nil {
			_, err = applyBatches(outcome.batches)
		}
		if err != nil {
			return fmt.Errorf("replay entry %d: %w", entry.GetIndex(), err)
		}
		d.state = outcome.state
	}
	return nil
}
