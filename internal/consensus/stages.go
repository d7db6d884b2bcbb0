package consensus

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
	"github.com/voskar-cloud/revstore/internal/stage"
)

// timedEntryCount is the number of the latest entries whose times are known. Older ones yield no samples.
const timedEntryCount = 1024

// entryTimes holds when this member has received the entry with index, and has learned of its commit.
type entryTimes struct {
	index                   uint64
	arrivalTime, commitTime time.Duration
}

// stageTimer measures the stages of writes that a Node can see. Node.mutex guards it.
type stageTimer struct {
	entries                                               [timedEntryCount]entryTimes
	admit, sequence, commit, queue, apply, log, replicate stage.Histogram
}

func newStageTimer(registerer prometheus.Registerer) *stageTimer {
	create := func(name stage.Name) stage.Histogram { return stage.NewHistogram(registerer, name) }
	return &stageTimer{
		admit: create(stage.Admit), sequence: create(stage.Sequence), commit: create(stage.Commit),
		queue: create(stage.Queue), apply: create(stage.Apply), log: create(stage.Log), replicate: create(stage.Replicate),
	}
}

func (t *stageTimer) findEntry(index uint64) *entryTimes {
	if times := &t.entries[index%timedEntryCount]; times.index == index && index > 0 {
		return times
	}
	return nil
}

func (t *stageTimer) recordArrival(now time.Duration, index uint64) {
	t.entries[index%timedEntryCount] = entryTimes{index: index, arrivalTime: now}
}

func (t *stageTimer) recordCommit(now time.Duration, index uint64) {
	if times := t.findEntry(index); times != nil {
		times.commitTime = now
	}
}

// recordSinceArrival adds the age of the entry with index to histogram.
func (t *stageTimer) recordSinceArrival(histogram stage.Histogram, now time.Duration, index uint64) {
	if times := t.findEntry(index); times != nil {
		histogram.RecordDuration(now - times.arrivalTime)
	}
}

// timeAcknowledgement records the replication of the last entry that response acknowledges, if any.
func (n *Node) timeAcknowledgement(response *raftpb.Message) {
	if stages := n.metrics.stages; response.GetType() == raftpb.MsgAppResp && !response.GetReject() {
		stages.recordSinceArrival(stages.replicate, n.now, response.GetIndex())
	}
}

// recordResults samples the completed proposals of a run that was applied from startTime to now.
func (t *stageTimer) recordResults(startTime, now time.Duration, results []proposal.Result) {
	for index := range results {
		result := &results[index]
		if result.Sequence%stage.SampleInterval != 1 || result.Callback == nil {
			continue
		}
		if times := t.findEntry(result.EntryIndex); times != nil {
			// A proposal can be resent after its entry has arrived.
			sentTime := min(result.SentTime, times.arrivalTime)
			t.admit.RecordDuration(sentTime - result.QueueTime)
			t.sequence.RecordDuration(times.arrivalTime - sentTime)
			t.commit.RecordDuration(times.commitTime - times.arrivalTime)
			t.queue.RecordDuration(startTime - times.commitTime)
			t.apply.RecordDuration(now - startTime)
		}
	}
}
