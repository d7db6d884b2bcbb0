package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/bench/target"
)

const (
	pollInterval = 20 * time.Millisecond
	// waitTimeout bounds the wait for streams and other shares; what is missing after it is lost.
	waitTimeout = 5 * time.Minute
	// minProcessorCount leaves the runtime a processor for responses while a sender sleeps in a system call.
	minProcessorCount = 4
	// singleShareStartDelay separates the first step from the creation of the streams.
	singleShareStartDelay = time.Second
)

var (
	errClosed      = errors.New("session is closed")
	errWaitTimeout = fmt.Errorf("timeout after %s", waitTimeout)
)

// Session is one share of a run.
type Session struct {
	config   Config
	keyspace dataset.Keyspace
	workload workload
	poller   *rpc.Poller // Reads the writers and the timed streams.
	// resumedPoller reads the streams after a suspension. In poller, their history would delay the responses to writes.
	resumedPoller *rpc.Poller
	writers       []caller    // One for each resource, or one for all.
	batcher       rpc.Batcher // Of the writers, in the heartbeats workload.
	control       *rpc.Pool   // Preload, lists, leases, compaction and barriers, which must not delay timed responses.
	leases        leasePool
	watchers      []*watcher
	openTime      time.Time
	epoch         atomic.Int64 // Start of second 0, in nanoseconds after openTime.

	ctx            context.Context // Its cause is the first failure.
	fail           context.CancelCauseFunc
	tasks          sync.WaitGroup // End with ctx.
	backgroundCtx  context.Context
	stopBackground context.CancelFunc
	background     sync.WaitGroup // End with backgroundCtx.
	failureReport  sync.Once

	recorder             recorder
	checkpoints          checkpointTable
	pendingCreates       pendingCreates
	currentStep          atomic.Pointer[result.StepRecord]
	nextSuspension       atomic.Pointer[suspension]
	nextStepSecond       int
	sampledSecondCount   atomic.Int64
	inFlightCount        atomic.Int64
	reconnectCount       atomic.Int64
	writerReceivedBytes  atomic.Int64
	acknowledgedRevision atomic.Int64

	mutex           sync.Mutex // Guards latestRevisions, share.Written and share.ListedStates.
	latestRevisions []int64    // Per resource, of the latest write whose exact revision is known.
	share           *result.Share
}

// Open connects, preloads this share's objects, waits for the other shares and opens the streams.
func Open(ctx context.Context, config Config) (*Session, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if config.IsControlPlane() {
		config.countAPIServerClients()
	}
	if len(config.Routes) == 0 {
		config.Routes = []target.Route{target.NewDirectRoute(config.Endpoints, nil, config.TLS)}
	}
	if runtime.GOMAXPROCS(0) < minProcessorCount {
		runtime.GOMAXPROCS(minProcessorCount)
	}
	s := &Session{config: config, openTime: time.Now(), keyspace: config.getKeyspace(), latestRevisions: make([]int64, config.ResourceCount)}
	s.share = &result.Share{
		Version: result.FormatVersion, Settings: config.Settings, Index: config.ShareIndex,
		Written: make([]result.Digest, config.ResourceCount),
	}
	s.share.Settings.UsesTLS = config.TLS != nil
	if config.StartTime.IsZero() {
		s.share.Settings.StartTime = time.Now()
	}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	s.backgroundCtx, s.stopBackground = context.WithCancel(s.ctx)
	s.nextSuspension.Store(newSuspension())
	s.leases.session, s.leases.ttl = s, config.LeaseTTL
	err := s.prepareData()
	if err == nil {
		err = s.startRun()
	}
	if err != nil {
		s.fail(err)
		s.Close()
		return nil, context.Cause(s.ctx)
	}
	return s, nil
}

func (s *Session) prepareData() (err error) {
	config := &s.config
	s.control, err = s.newControlPool(s.ctx)
	if err == nil {
		err = s.checkRunIsNew()
	}
	if err != nil {
		return err
	}
	if config.IsControlPlane() {
		s.workload = newControlPlaneWorkload(s)
	} else if config.Workload != Trace {
		s.workload = newStormWorkload(s)
	} else if s.workload, err = newTraceWorkload(s); err != nil {
		return err
	} else {
		s.leases.ttl = MaxDuration // The trace itself has the deletes that its leases caused.
	}
	if config.ShareIndex == 0 {
		err := s.executeForEachResource(clearedPhase, func(resource int) *pb.RequestOp {
			return newDeleteOperation(s.keyspace.GetTransientRange(resource))
		})
		if err != nil {
			return err
		}
	}
	return s.workload.preload()
}

func (s *Session) startRun() (err error) {
	config := &s.config
	last, err := s.waitForShares(loadedPhase, nil, config.getReadyTimeout())
	if err != nil {
		return err
	}
	s.share.StartRevision = last.CreateRevision
	s.acknowledgedRevision.Store(s.share.StartRevision)
	if s.poller, err = rpc.NewPoller(s.ctx, config.countPollLoops()); err != nil {
		return err
	}
	s.resumedPoller, err = rpc.NewPoller(s.ctx, config.countPollLoops())
	if err != nil {
		return err
	}
	err = s.openClients()
	if err == nil {
		err = s.chooseEpoch()
	}
	if err == nil && (config.hasExpiringKeys() || config.Workload == Trace) {
		err = s.leases.rotateLease()
	}
	if err != nil {
		return err
	}
	s.tasks.Go(s.sampleUsage)
	s.startBackgroundTasks()
	return nil
}

func (s *Session) chooseEpoch() error {
	switch delay := time.Until(s.config.StartTime); {
	case s.config.StartTime.IsZero() && s.config.ShareCount > 1:
		return s.agreeOnStartTime()
	case s.config.StartTime.IsZero():
		s.setEpochAfter(singleShareStartDelay)
	case delay < 0:
		return fmt.Errorf("the shares were ready %s after the start time; choose a later one, or use --run-id", -delay.Round(time.Millisecond))
	default:
		s.setEpochAfter(delay)
	}
	return nil
}

func (s *Session) setEpochAfter(delay time.Duration) {
	s.epoch.Store(int64(time.Since(s.openTime) + delay))
}

// getElapsed reads the monotonic clock, so that a clock step during the run changes no latency.
func (s *Session) getElapsed() time.Duration {
	return time.Since(s.openTime) - time.Duration(s.epoch.Load())
}

// GetKeyspace returns the names of the run's keys.
func (s *Session) GetKeyspace() dataset.Keyspace { return s.keyspace }

// CountRevisions returns the number of revisions from the start of the run to the latest acknowledged write.
func (s *Session) CountRevisions() int64 {
	return s.acknowledgedRevision.Load() - s.share.StartRevision
}

// startTask runs task in the background; its error fails the session.
func (s *Session) startTask(task func() error) {
	s.tasks.Go(func() {
		if err := task(); err != nil {
			s.fail(err)
		}
	})
}

func (s *Session) recordApplied(key []byte, digest result.Digest, revision int64, isRevisionExact bool) {
	resource, _ := s.keyspace.ParseKey(key)
	result.StoreMax(&s.acknowledgedRevision, revision)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.share.Written[resource].Add(digest)
	if isRevisionExact {
		s.latestRevisions[resource] = max(s.latestRevisions[resource], revision)
	}
}

// getLatestRevision returns a revision that every stream on resource must reach.
func (s *Session) getLatestRevision(resource int) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if resource == dataset.AllResources {
		return slices.Max(s.latestRevisions)
	}
	return s.latestRevisions[resource]
}

// waitUntil polls isDone. It fails if ctx ends, the session fails or waitTimeout passes.
func (s *Session) waitUntil(ctx context.Context, description string, isDone func() bool) error {
	for deadline := time.Now().Add(waitTimeout); !isDone(); {
		if err := rpc.Sleep(ctx, pollInterval); err != nil || s.ctx.Err() != nil {
			return cmp.Or(context.Cause(s.ctx), err)
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("wait until %s: %w", description, errWaitTimeout)
		}
	}
	return context.Cause(s.ctx)
}

// waitForWatchers returns when each watcher has satisfied isDone once.
func (s *Session) waitForWatchers(ctx context.Context, condition string, watchers []*watcher, isDone func(*watcher) bool) error {
	watchers = slices.Clone(watchers)
	err := s.waitUntil(ctx, "all streams "+condition, func() bool {
		watchers = slices.DeleteFunc(watchers, isDone)
		return len(watchers) == 0
	})
	if errors.Is(err, errWaitTimeout) {
		return fmt.Errorf("%w: %d have not, such as stream %d at revision %d of %d", err,
			len(watchers), watchers[0].record.Index, watchers[0].getPosition().revision, s.acknowledgedRevision.Load())
	}
	return err
}

// Finish waits until every stream has received the writes of all shares, and returns the record.
// It closes the session.
func (s *Session) Finish() (*result.Share, error) {
	defer s.Close()
	s.stopBackground()
	s.background.Wait()
	if err := s.waitForOperations(); err != nil {
		return nil, err
	}
	err := s.resolvePendingCreates()
	if err != nil {
		return nil, err
	}
	if s.config.hasExpiringKeys() {
		if err := s.leases.revokeAll(); err != nil {
			return nil, err
		}
	}
	_, err = s.waitForShares(donePhase, nil, waitTimeout)
	if err == nil && s.config.isLargeCluster() {
		err = s.verifyEventsExpired()
	}
	if err != nil {
		return nil, err
	}
	if s.config.ShareIndex == 0 {
		err := s.executeForEachResource(failedPhase, func(resource int) *pb.RequestOp { return newPutOperation(s.keyspace.GetEndKey(resource), nil, 0) })
		if err != nil {
			return nil, err
		}
	}
	if err := s.waitForWatchers(s.ctx, "have received the end key", s.watchers, func(w *watcher) bool { return w.getPosition().hasEnded }); err != nil {
		return nil, err
	}
	s.Close()
	if err := context.Cause(s.ctx); !errors.Is(err, errClosed) {
		return nil, err
	}
	for _, w := range s.watchers {
		s.share.Streams = append(s.share.Streams, w.record)
	}
	s.share.ReconnectCount = s.reconnectCount.Load()
	s.share.Timeline = s.recorder.getSeconds(0, s.nextStepSecond)
	return s.share, nil
}

// Close stops all activity. It may be called more than once.
func (s *Session) Close() {
	s.fail(errClosed)
	s.background.Wait()
	s.tasks.Wait()
	s.failureReport.Do(s.reportFailure)
}
