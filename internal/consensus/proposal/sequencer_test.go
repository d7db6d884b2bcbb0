package proposal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

func TestUrgentRecordsOvertakeButDoNotStarveOthers(t *testing.T) {
	const backlogCount = 30_000
	sequencer := NewSequencer(func(command []byte) bool { return string(command) == "renewal" })
	var sequence uint64
	forwardCommands := func(command string, count int) {
		for range count {
			sequence++
			sequencer.AcceptForward(Forward{Records: []logentry.Record{{Sequence: sequence, Kind: logentry.KindCommand, Payload: []byte(command)}}})
		}
	}
	countNextEntry := func() map[string]int {
		counts := map[string]int{}
		sequencer.PackEntry(func(records []logentry.Record) bool {
			for _, packed := range records {
				counts[string(packed.Payload)]++
			}
			return true
		})
		return counts
	}
	forwardCommands("put key", backlogCount)
	forwardCommands("renewal", 1)
	require.Equal(t, 1, countNextEntry()["renewal"])

	forwardCommands("renewal", backlogCount)
	counts := countNextEntry()
	require.InEpsilon(t, counts["renewal"], counts["put key"], 0.01)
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

func TestEntryIsBoundedAfterDecompression(t *testing.T) {
	sequencer, record := NewSequencer(nil), logentry.NewCommandRecord(make([]byte, 1<<20))
	for range 100 {
		record.Sequence++
		sequencer.AcceptForward(Forward{Records: []logentry.Record{record}})
	}
	var commandBytes int
	sequencer.PackEntry(func(records []logentry.Record) bool { commandBytes = logentry.SumCommandBytes(records); return true })
	require.Equal(t, 4<<20, commandBytes)
}

func TestSlowCommitsDelayAnEntryOnlyUntilThePipelineIsFull(t *testing.T) {
	sequencer := NewSequencer(func([]byte) bool { return false })
	require.False(t, sequencer.IsEntryDue(0, 0, time.Second))
	record := logentry.NewCommandRecord([]byte("command"))
	record.ProposerID, record.Sequence = 1, 1
	sequencer.AcceptForward(Forward{MinSequence: 1, Records: []logentry.Record{record}})
	require.True(t, sequencer.IsEntryDue(batchingEntryCount-1, 0, 0))
	require.False(t, sequencer.IsEntryDue(batchingEntryCount, 0, maxBatchingDelay/2))
	require.True(t, sequencer.IsEntryDue(maxUncommittedEntryCount-1, 0, maxBatchingDelay))
	require.False(t, sequencer.IsEntryDue(batchingEntryCount, spreadEntryCount*2*maxBatchingDelay, maxBatchingDelay))
	require.True(t, sequencer.IsEntryDue(batchingEntryCount, spreadEntryCount*2*maxBatchingDelay, 2*maxBatchingDelay))
	require.True(t, sequencer.IsEntryDue(batchingEntryCount, time.Second, maxSpreadDelay))
	require.False(t, sequencer.IsEntryDue(maxUncommittedEntryCount, 0, time.Second))
}

func TestSmallRecordsOvertakeLargeOnesWithoutStarvingThem(t *testing.T) {
	sequencer, sequence := NewSequencer(func([]byte) bool { return false }), uint64(0)
	forwardRecords := func(payloadBytes, count int) {
		for range count {
			sequence++
			record := logentry.Record{Sequence: sequence, Kind: logentry.KindCommand, Payload: make([]byte, payloadBytes)}
			sequencer.AcceptForward(Forward{Records: []logentry.Record{record}})
		}
	}
	measureNextEntry := func() map[int]int {
		totalBytes := map[int]int{}
		sequencer.PackEntry(func(records []logentry.Record) bool {
			for _, packed := range records {
				totalBytes[len(packed.Payload)] += len(packed.Payload)
			}
			return true
		})
		return totalBytes
	}
	forwardRecords(10000, 100)
	forwardRecords(700, 1)
	require.Equal(t, 700, measureNextEntry()[700])
	forwardRecords(700, 1000)
	totalBytes := measureNextEntry()
	require.InEpsilon(t, totalBytes[700], totalBytes[10000], 0.1)
}
