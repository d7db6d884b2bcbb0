// Package stage names the stages of a write on one member, and exports their durations as one histogram family.
package stage

import (
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// MetricName has the label "stage".
	MetricName = "revstore_write_stage_duration_seconds"
	// SampleInterval is the number of writes, or of sends, for each one that is timed.
	SampleInterval = 16
)

// Name is a value of the label "stage".
type Name string

// The stages from Encode to Respond follow each other on the member that has received a write.
const (
	// Encode runs from the decoded request to its command.
	Encode Name = "encode"
	// Admit ends when the command is forwarded to the leader.
	Admit Name = "admit"
	// Sequence ends when the leader's entry with the command arrives.
	Sequence Name = "sequence"
	// Commit ends when the member learns that the entry is committed.
	Commit Name = "commit"
	// Queue ends when the member starts to apply the entry.
	Queue Name = "queue"
	// Apply ends when the entry's run is applied and its events are published.
	Apply Name = "apply"
	// Respond ends when the response is encoded.
	Respond Name = "respond"
	// Watch runs from the publication of the oldest event of a send until its response is encoded.
	Watch Name = "watch"
	// Socket is the time to write a batch of responses and events to the clients' sockets.
	Socket Name = "socket"
	// Log runs from the arrival of an entry until it is durable on this member.
	Log Name = "log"
	// Replicate runs, on the leader, from the append of an entry until a follower acknowledges it.
	Replicate Name = "replicate"
)

// Names lists all stages.
var Names = []Name{Encode, Admit, Sequence, Commit, Queue, Apply, Respond, Watch, Socket, Log, Replicate}

// Histogram holds the durations of one stage.
type Histogram struct{ seconds prometheus.Observer }

// NewHistogram registers the histogram of name. Its native buckets are 9% wide.
func NewHistogram(registerer prometheus.Registerer, name Name) Histogram {
	return Histogram{promauto.With(registerer).NewHistogram(prometheus.HistogramOpts{
		Name: MetricName, Help: "Sampled durations of the stages of a write on this member.",
		ConstLabels: prometheus.Labels{"stage": string(name)},
		Buckets:     prometheus.ExponentialBuckets(0.001/16, 4, 9), NativeHistogramBucketFactor: 1.1,
	})}
}

// RecordDuration adds one sample.
func (h Histogram) RecordDuration(duration time.Duration) { h.seconds.Observe(duration.Seconds()) }

// Sample is the start of a stage, or zero if that is not timed.
type Sample time.Duration

var processStart = time.Now()

// StartSample reads the clock in one of SampleInterval calls.
func StartSample() Sample {
	if rand.N(SampleInterval) > 0 {
		return 0
	}
	return Sample(time.Since(processStart))
}

// FinishSample adds the time since start, if that is timed.
func (h Histogram) FinishSample(start Sample) {
	if start != 0 {
		h.RecordDuration(time.Since(processStart) - time.Duration(start))
	}
}
