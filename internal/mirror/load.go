package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// A failed load is repeated after retryDelay, or after spaceRetryDelay if the range exceeded a budget. While the disk
	// is full, the delay doubles up to maxDiskFullRetryDelay.
	retryDelay            = time.Second
	spaceRetryDelay       = 10 * time.Minute
	maxDiskFullRetryDelay = 30 * time.Second
	// listPendingLoads delays events for a few microseconds per range. So it is repeated only after planDelayPerRange for
	// each range beyond maxRetainedRangeCount.
	planDelayPerRange = 100 * time.Microsecond
)

var (
	errNoSpace = errors.New("the range exceeds the memory or disk budget")
	// ErrInterrupted reports a load that is repeated soon.
	ErrInterrupted = errors.New("a purge, too many changes or the copies that it replaces interrupted the load")
)

// Load builds one mirror.
type Load struct {
	// Run waits only for the Source and for Ticket, which also completes the retirement of every
	// mirror that overlaps the range without being part of it.
	Ticket       Ticket
	releaseRange func()

	cache *Cache
	*mirror
	// revision is the one up to which the mirror has every event. purgeRevision is the cache's at the start.
	revision, purgeRevision kv.Revision
}

// PlanLoad retires the mirrors that have lost their watchers. It returns the load of a watched range that needs a mirror,
// which the caller must run before the next call, or nil.
func (c *Cache) PlanLoad() *Load {
	if c.config.Clock.ReadMonotonic() >= c.nextPlanTime {
		c.pendingLoads = c.listPendingLoads()
	}
	for len(c.pendingLoads) > 0 && !c.mirrors.Load().acceptsMirror(c.pendingLoads[0]) {
		c.pendingLoads = c.pendingLoads[1:]
	}
	pending := c.pendingLoads
	c.metrics.pendingLoads.Set(float64(len(pending)))
	if len(pending) == 0 {
		return nil
	}
	c.loadCount, c.pendingLoads = c.loadCount+1, pending[1:]
	l := &Load{cache: c, mirror: &mirror{keys: pending[0], directory: filepath.Join(c.config.Directory, strconv.Itoa(c.loadCount))}}
	l.Ticket, l.releaseRange = c.requests.pinRanges(pending[:1], c.config.Clock.ReadMonotonic()-idleTimeout)
	return l
}

// Run returns once the mirror is active. A range whose load has failed still has all its events delivered.
func (l *Load) Run(ctx context.Context) error {
	defer l.releaseRange()
	c := l.cache
	startTime := c.config.Clock.ReadMonotonic()
	err := l.buildMirror(ctx)
	c.loadedBytes.Store(0)
	now := c.config.Clock.ReadMonotonic()
	if err == nil {
		c.diskFullRetryDelay = 0
		c.config.Logger.Debug("loaded a range", "range", formatRange(l.keys), "duration", now-startTime)
		return nil
	}
	c.metrics.failedLoads.Inc()
	c.retryTimes[newRangeKey(l.keys)] = now + retryDelay
	if errors.Is(err, errNoSpace) {
		c.retryTimes[newRangeKey(l.keys)] = now + spaceRetryDelay
	} else if vfs.IsDiskFull(err) {
		c.diskFullRetryDelay = min(max(2*c.diskFullRetryDelay, retryDelay), maxDiskFullRetryDelay)
		c.retryTimes[newRangeKey(l.keys)] = now + c.diskFullRetryDelay
	}
	return fmt.Errorf("load range %s: %w", formatRange(l.keys), err)
}

func (c *Cache) listPendingLoads() []kv.Range {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	demanded, rangeCount := c.expireDemands()
	now := c.config.Clock.ReadMonotonic()
	c.nextPlanTime = now + time.Duration(rangeCount-maxRetainedRangeCount)*planDelayPerRange
	c.retireMirrors(func(m *mirror) bool { return !demanded.ContainsRange(m.keys) })
	maps.DeleteFunc(c.retryTimes, func(_ rangeKey, retryTime time.Duration) bool { return retryTime <= now })
	set := c.mirrors.Load()
	if c.config.MaxDiskBytes == 0 {
		return nil
	}
	return slices.DeleteFunc(demanded, func(keys kv.Range) bool { return c.retryTimes[newRangeKey(keys)] != 0 || !set.acceptsMirror(keys) })
}

// buildMirror reads the keys at a revision, then their changes since, and activates the copy once it is current.
func (l *Load) buildMirror(ctx context.Context) error {
	c := l.cache
	err := c.WaitForTicket(ctx, l.Ticket)
	if err != nil {
		return err
	}
	l.purgeRevision, l.revision = c.GetStore().GetPurgeRevision(), c.GetStore().GetRevision()
	if l.revision < l.purgeRevision {
		// A server that is behind would return the purged values.
		return ErrInterrupted
	}
	request := wire.NewRangeRequest(l.keys)
	request.Revision, request.Serializable, request.CountOnly = int64(l.revision), true, true
	summary, err := c.config.Source.ScanRange(ctx, request, nil)
	if err == nil {
		err = l.openEngine(summary.Count)
	}
	if err != nil {
		return err
	}
	request.CountOnly = false
	err = l.copyKeys(ctx, request)
	if err == nil {
		err = l.catchUp(ctx)
	}
	if err != nil {
		return errors.Join(err, l.removeFiles(c.config.FS))
	}
	return nil
}

func (l *Load) openEngine(keyCount int64) error {
	c := l.cache
	kept, replaced := c.measureUsage(l.keys)
	if !c.isWithinBudget(kept.addUsage(usage{memoryBytes: keyCount * indexBytesPerKey})) {
		return errNoSpace
	}
	l.fileBytes.Store(c.chooseFileBytes(keyCount, replaced.diskBytes))
	engine, err := newEngineOptions(l.fileBytes.Load()).Open(c.config.FS, l.directory)
	if err != nil {
		return errors.Join(err, c.config.FS.Remove(l.directory))
	}
	l.engine = engine.(*segment.Engine)
	return nil
}

func (l *Load) copyKeys(ctx context.Context, request *pb.RangeRequest) error {
	loader := l.engine.StartLoad()
	_, err := l.cache.config.Source.ScanRange(ctx, request, func(versions []*mvccpb.KeyValue) error {
		converted := make([]kv.KeyValue, len(versions))
		for index, version := range versions {
			converted[index] = wire.ConvertKeyValue(version)
		}
		err := loader.AddVersions(converted)
		if err != nil {
			return err
		}
		return l.finishStep()
	})
	if err != nil {
		return err
	}
	l.baseRevision.Store(int64(l.revision))
	return loader.FinishLoad(l.revision)
}

// finishStep writes what was appended, and checks that the load may continue.
func (l *Load) finishStep() error {
	err := l.engine.Publish()
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = l.engine.Maintain()
	}
	kept, replaced := l.cache.measureUsage(l.keys)
	loaded := l.measureUsage()
	l.cache.loadedBytes.Store(loaded.diskBytes)
	switch {
	case err != nil:
		return err
	case l.cache.GetStore().GetBoundaries().PurgeRevision != l.purgeRevision:
		return ErrInterrupted
	case !l.cache.hasRoomForLoad(kept, loaded):
		return errNoSpace
	case !l.cache.isWithinBudget(kept.addUsage(replaced).addUsage(loaded)):
		// The next attempt has the space of the mirrors that this one would replace.
		l.cache.applyMutex.Lock()
		defer l.cache.applyMutex.Unlock()
		l.cache.retireMirrors(func(m *mirror) bool { return l.keys.ContainsRange(m.keys) })
		return ErrInterrupted
	default:
		return nil
	}
}
