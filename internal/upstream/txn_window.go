package upstream

import (
	"cmp"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/api/deltapb"
)

const (
	// maxSentTxnCount bounds the transactions that wait for their result. Further ones stay in the queue, from which a
	// cancellation can still remove them, instead of moving into the flow control window.
	maxSentTxnCount = 1024
	// On a long path, that bound rises to the number of results in latencyFactor times the least latency, up to
	// maxDistantTxnCount, which a server runs at once. The current latency would also raise it for an overloaded server.
	latencyFactor      = 4
	maxDistantTxnCount = 4096
	rateInterval       = 250 * time.Millisecond
)

// sendWindow sizes the bound on sent transactions. It is not safe for concurrent use.
type sendWindow struct {
	// resultCount results have arrived since intervalStartTime. resultsPerSecond is that of the interval before.
	intervalStartTime time.Time
	resultCount       int
	resultsPerSecond  float64
	// sampledID is zero, or a transaction that was sent at sampleTime and has no result yet.
	sampledID  uint64
	sampleTime time.Time
	minLatency time.Duration
}

func (w *sendWindow) getMaxCount(now time.Time) int {
	w.advanceInterval(now)
	return min(max(maxSentTxnCount, int(w.resultsPerSecond*latencyFactor*w.minLatency.Seconds())), maxDistantTxnCount)
}

func (w *sendWindow) recordSend(id uint64, now time.Time) {
	if w.sampledID == 0 {
		w.sampledID, w.sampleTime = id, now
	}
}

func (w *sendWindow) recordResults(results []*deltapb.TxnResult, now time.Time) {
	w.advanceInterval(now)
	w.resultCount += len(results)
	if slices.ContainsFunc(results, func(result *deltapb.TxnResult) bool { return result.Id == w.sampledID }) {
		latency := now.Sub(w.sampleTime)
		w.sampledID, w.minLatency = 0, min(cmp.Or(w.minLatency, latency), latency)
	}
}

func (w *sendWindow) advanceInterval(now time.Time) {
	if elapsed := now.Sub(w.intervalStartTime); elapsed >= rateInterval {
		w.intervalStartTime, w.resultCount, w.resultsPerSecond = now, 0, float64(w.resultCount)/elapsed.Seconds()
	}
}
