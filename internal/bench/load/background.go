package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

const (
	apiServerCount = 3
	// Each API server sends a progress request every 100 ms while a consistent list waits.
	progressRequestInterval = 100 * time.Millisecond / apiServerCount
	firstPodListTime        = 10 * time.Second
	leaseCheckInterval      = 100 * time.Millisecond
)

// startBackgroundTasks starts what a control plane does beside its writes, until Finish.
func (s *Session) startBackgroundTasks() {
	config := &s.config
	if config.ShareIndex == 0 && config.CompactInterval > 0 {
		s.startCompactor()
	}
	if config.ShareCount > 1 {
		offset := failureCheckInterval * time.Duration(config.ShareIndex) / time.Duration(config.ShareCount)
		s.startPeriodicTask(offset, failureCheckInterval, func(context.Context) error { return s.checkOtherShares() })
	}
	if config.hasExpiringKeys() || config.Workload == Trace {
		// It starts now, because the epoch may be more than a TTL away.
		s.startPeriodicTask(s.getElapsed(), leaseCheckInterval, func(context.Context) error { return s.leases.rotateLease() })
	}
	for _, w := range s.watchers {
		if config.isLargeCluster() && w.isAPIServer() && config.ListInterval > 0 {
			s.startPeriodicTask(min(config.ListInterval, firstPodListTime), config.ListInterval, w.listLikeAPIServer)
		}
	}
	if !config.isMixed() {
		return
	}
	var cacheWatchers []*watcher
	for _, w := range s.watchers {
		if w.record.HasPrevious {
			cacheWatchers = append(cacheWatchers, w)
		}
		// The API servers list in turn, the first early enough to be part of a short run.
		if w.isAPIServer() && config.ListInterval > 0 {
			server := config.StreamCount - 1 - w.record.Index
			s.startPeriodicTask(config.ListInterval/30+config.ListInterval*time.Duration(server)/apiServerCount, config.ListInterval, w.listLikeAPIServer)
		}
	}
	if len(cacheWatchers) > 0 {
		s.startPeriodicTask(0, progressRequestInterval*time.Duration(config.ShareCount), func(context.Context) error {
			cacheWatchers[rand.IntN(len(cacheWatchers))].requestProgress()
			return nil
		})
	}
}

// startCompactor compacts to the revision of one interval ago, as kube-apiserver does.
func (s *Session) startCompactor() {
	revision := s.share.StartRevision
	s.startPeriodicTask(s.config.CompactInterval, s.config.CompactInterval, func(ctx context.Context) error {
		request := &pb.CompactionRequest{Revision: revision}
		revision = s.acknowledgedRevision.Load()
		if _, err := s.control.CallRaw(ctx, pb.KV_Compact_FullMethodName, request); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return err
		}
		return nil
	})
}

// startPeriodicTask calls task at firstTime since the epoch and then every interval, skipping the
// times that a slow call has missed.
func (s *Session) startPeriodicTask(firstTime, interval time.Duration, task func(context.Context) error) {
	s.background.Go(func() {
		for next := firstTime; rpc.Sleep(s.backgroundCtx, next-s.getElapsed()) == nil; {
			if err := task(s.backgroundCtx); err != nil && s.backgroundCtx.Err() == nil {
				s.fail(err)
			}
			next += (s.getElapsed() - next).Truncate(interval) + interval
		}
	})
}

// readTotals returns the totals since Open, without the bytes that proxies have received.
func (s *Session) readTotals() result.Totals {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	totals := result.Totals{
		GeneratorCPUMillis:  time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Milliseconds(),
		CompletedWriteCount: s.recorder.completedWriteCount.Load(), ReceivedBytes: s.writerReceivedBytes.Load(),
	}
	for _, w := range s.watchers {
		w.mutex.Lock()
		totals.EventCount += int64(w.record.Digest.EventCount)
		totals.RawEventBytes += w.rawEventBytes
		w.mutex.Unlock()
		totals.ReceivedBytes += w.receivedBytes.Load()
	}
	if s.config.Routes[0].Proxy != nil {
		totals.ReceivedBytes = 0
	}
	return totals
}

// sampleUsage records resource use at the end of every second of the run, and logs the progress.
func (s *Session) sampleUsage() {
	const progressSeconds = int(progressInterval / time.Second)
	for second := 0; rpc.Sleep(s.ctx, time.Duration(second)*time.Second-s.getElapsed()) == nil; second++ {
		s.recorder.recordUsage(time.Duration(second-1)*time.Second, s.readTotals(), s.config.SampleUsage)
		s.sampledSecondCount.Store(int64(second))
		// The latest second is left out, because most of its slow operations have not ended.
		switch step := s.currentStep.Load(); {
		case second == 0 || second%progressSeconds != 0:
		case step == nil:
			s.config.Logger.Info("waiting", "in_flight", s.inFlightCount.Load(), "lagging_streams", s.describeStreamLag())
		case second > step.StartSecond+1:
			recent := s.recorder.summarize(step, max(step.StartSecond, second-1-progressSeconds), second-1)
			s.config.Logger.Info("running", "step", step.Name, "second", second, "target_rate", step.Rate,
				"rate", recent.Write.Count/uint64(recent.DurationSeconds), "write_p99_ms", recent.Write.P99Millis,
				"delivery_p99_ms", recent.Delivery.P99Millis, "lagging_streams", s.describeStreamLag(),
				"errors", recent.ErrorCount, "in_flight", s.inFlightCount.Load(),
				"generator_us_per_write", math.Round(recent.GeneratorCPUMicrosPerWrite))
		}
	}
}
