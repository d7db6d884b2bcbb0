package mirror

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/semaphore"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/watch"
)

// Source reads from the upstream server. See upstream.FailoverClient.
type Source interface {
	ReadEvents(ctx context.Context, request *deltapb.ReadEventsRequest) (*deltapb.ReadEventsResponse, error)
	ScanRange(ctx context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error) (*pb.RangeResponse, error)
}

// Config configures a Cache. StartReadAhead, MinFileBytes and Registerer are optional.
type Config struct {
	Source Source
	// StartReadAhead runs read, which calls the Source, on another goroutine.
	StartReadAhead func(read func())
	FS             vfs.FS
	Clock          clock.Clock
	// Directory belongs to the cache, which removes it at Open and Close.
	Directory    string
	MaxDiskBytes int64
	// MinFileBytes is the file size of the smallest mirrors.
	MinFileBytes int64
	Memory       membudget.Budget
	Watch        watch.Config
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Cache holds the state of one proxy for one cluster.
type Cache struct {
	config   Config
	hub      *watch.Hub
	follower mvcc.Follower
	requests requestState
	scans    suspendedScans
	pages    sharedPages
	metrics  metrics
	// copyScanSlots bounds the scans of mirrors, which use processors while those of the Source mostly wait.
	copyScanSlots *semaphore.Weighted
	// mirrors is replaced under applyMutex.
	mirrors atomic.Pointer[mirrorSet]
	// memberRevision is the last received revision that is known to have been current on a member.
	memberRevision atomic.Int64
	// loadedBytes is the size of the files of the running load.
	loadedBytes atomic.Int64

	// applyMutex guards the fields below, follower, and the writers of the mirrors. It is taken before requests.mutex.
	applyMutex sync.Mutex
	// revision is the published one. eventRevision is that of the last event, and above revision while that is unpublished.
	revision, eventRevision kv.Revision
	boundaries              mvcc.Boundaries
	// minConsistentRevision is that of the last deltapb.ServerState.
	minConsistentRevision kv.Revision
	// accessSequence is that of the last state that adoptAccess has adopted. pendingAccess is nil, or waits for that.
	accessSequence uint64
	pendingAccess  *auth.State
	// isContiguous is false until the first response of a subscription that does not start after revision.
	isContiguous bool
	// endTime is the monotonic time at which the last subscription with a response ended, or nil while it lasts.
	endTime *time.Duration
	// isSubscribed is set from StartSubscription until EndSubscription.
	isSubscribed bool
	// changedMirrors have unpublished events. droppedMirrors wait for Maintain to remove their files.
	changedMirrors, droppedMirrors []*mirror
	// tail is nil unless a load is collecting events, and has all of them.
	tail *eventTail

	// evictionMark is the next argument of Hub.EvictEventsUpTo. Only Maintain uses it.
	evictionMark revisionMark
	// Only PlanLoad and its result use these. retryTimes holds the monotonic time before which a failed load is not repeated.
	loadCount          int
	retryTimes         map[rangeKey]time.Duration
	diskFullRetryDelay time.Duration
	// pendingLoads is the rest of the last result of listPendingLoads, which is used until the monotonic nextPlanTime.
	pendingLoads []kv.Range
	nextPlanTime time.Duration
}

// Open returns an empty cache. Its store and hub are usable after a Synchronize.
func Open(config Config) (*Cache, error) {
	config.FS = volatileFS{config.FS}
	err := config.FS.Remove(config.Directory)
	if err != nil {
		return nil, err
	}
	copyScanSlots := semaphore.NewWeighted(int64(cmp.Or(config.Watch.ReplayConcurrency, watch.GetDefaultReplayConcurrency())))
	config.Watch.RemoteReadCount = config.Memory.GetBytes(membudget.ReplayedEvents) / sourceScanBytes
	c := &Cache{config: config, hub: watch.NewHub(config.Watch), copyScanSlots: copyScanSlots, retryTimes: map[rangeKey]time.Duration{}}
	c.requests = requestState{demands: map[rangeKey]*demand{}, wake: make(chan struct{}, 1), progress: make(chan struct{})}
	c.scans.scans = map[scanKey]*historyScan{}
	c.pages = sharedPages{
		Source: config.Source, clock: config.Clock, maxBytes: config.Memory.GetBytes(membudget.ReplayedEvents),
		pages: map[string]func() (*deltapb.ReadEventsResponse, error){},
	}
	c.mirrors.Store(&mirrorSet{})
	c.follower = mvcc.NewFollower(watchedObserver{c.hub, c}, config.Memory)
	c.hub.SetSource(c.follower.Store)
	c.registerMetrics()
	return c, nil
}

// GetStore returns the store that answers reads of held keys.
func (c *Cache) GetStore() *mvcc.Store { return c.follower.Store }

// GetHub returns the hub that serves the watchers.
func (c *Cache) GetHub() *watch.Hub { return c.hub }

// Close removes all files. No other method may be running, apart from reads.
func (c *Cache) Close() error {
	c.applyMutex.Lock()
	c.dropMirrors(isAnyMirror)
	c.applyMutex.Unlock()
	return errors.Join(c.removeDroppedMirrors(), c.config.FS.Remove(c.config.Directory))
}

// watchedObserver tells the hub whether a revision without a change has no watched event, or was missed.
type watchedObserver struct {
	*watch.Hub
	cache *Cache
}

func (o watchedObserver) Publish(changes []kv.Change, revision, oldestWatchRevision kv.Revision) {
	if o.cache.isContiguous {
		o.PublishWatched(changes, revision, oldestWatchRevision)
	} else {
		o.Hub.Publish(changes, revision, oldestWatchRevision)
	}
}
