package load

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/bench/result"
)

const (
	// MaxDuration is the longest run.
	MaxDuration       = 24 * time.Hour
	maxErrorKindCount = 100
	progressInterval  = 5 * time.Second
)

// recorder collects the timeline, at 13 KB per second of the run.
type recorder struct {
	seconds             [MaxDuration / time.Second]atomic.Pointer[result.SecondRecord]
	lastWriteTime       atomic.Int64 // Of the latest acknowledgement, or the start of the load after a pause.
	completedWriteCount atomic.Int64

	mutex        sync.Mutex // Guards the records' fields other than histograms.
	totalsBefore result.Totals
}

func (r *recorder) getSecond(at time.Duration) *result.SecondRecord {
	slot := &r.seconds[min(max(int(at/time.Second), 0), len(r.seconds)-1)]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, new(result.SecondRecord))
	}
	return slot.Load()
}

func (r *recorder) getSeconds(startSecond, endSecond int) (records []*result.SecondRecord) {
	for second := startSecond; second < endSecond; second++ {
		records = append(records, r.getSecond(time.Duration(second)*time.Second))
	}
	return records
}

func (r *recorder) recordWrite(at schedule, endTime time.Duration) {
	r.getSecond(at.time).Write.Record(endTime-at.time, 1)
	r.completedWriteCount.Add(1)
	if stall := endTime - time.Duration(result.StoreMax(&r.lastWriteTime, int64(endTime))); stall >= time.Millisecond {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		at.step.StallMillis = max(at.step.StallMillis, stall.Milliseconds())
	}
}

// recordError counts an operation as failed. It must be called at most once per operation.
func (r *recorder) recordError(at schedule, endpoint string, err error) {
	r.recordFailedAttempt(at.step, endpoint, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getSecond(at.time).ErrorCount++
}

func (r *recorder) recordFailedAttempt(step *result.StepRecord, endpoint string, err error) {
	message := status.Convert(err).Message()
	if strings.HasPrefix(message, "connection lost") {
		message = "connection lost" // The rest names an ephemeral port.
	}
	if endpoint != "" {
		message = endpoint + ": " + message
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if step.Errors[message] == 0 && len(step.Errors) >= maxErrorKindCount {
		message = "other errors"
	}
	step.Errors[message]++
}

// recordUsage attributes the resource use since its previous call to the second that contains at.
func (r *recorder) recordUsage(at time.Duration, totals result.Totals, sampleUsage func() result.Usage) {
	var usage result.Usage
	if sampleUsage != nil {
		usage = sampleUsage()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if at >= 0 {
		second := r.getSecond(at)
		second.Usage, second.Totals = usage, totals
		second.AddMultiple(r.totalsBefore, -1)
		for _, proxy := range usage.Proxies {
			second.ReceivedBytes += proxy.ReceivedBytes
		}
	}
	r.totalsBefore = totals
}

func (r *recorder) setMeasurements(step *result.StepRecord, measurements Measurements) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	step.Measurements = measurements
}

// summarize returns the figures so far for some seconds of step.
func (r *recorder) summarize(step *result.StepRecord, startSecond, endSecond int) result.Step {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return result.SummarizeStep(step, r.getSeconds(startSecond, endSecond))
}
