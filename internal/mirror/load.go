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

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// A failed load is repeated after retryDelay, or after spaceRetryDelay if the range did not fit.
	retryDelay      = time.Second
	spaceRetryDelay = 10 * time.Minute
	// activationTimeout bounds the last read of a load, during which no watcher receives events.
	activationTimeout = 500 * time.Millisecond
)

var (
	errNoSpace     = errors.New("the range exceeds the memory or disk budget")
	errInterrupted = errors.New("a purge or a large revision interrupted the load")
)

// LoadRange retires the mirrors that have lost their watchers, and loads one watched range that needs a mirror, if there
// is one. A range whose load has failed still has all its events delivered.
func (c *Cache) LoadRange(ctx context.Context) (hasWorked bool, err error) {
	pending := c.planLoads()
	c.metrics.pendingLoads.Set(float64(len(pending)))
	if len(pending) == 0 {
		return false, nil
	}
	keys, startTime := pending[0], c.config.Clock.ReadMonotonic()
	err = c.loadMirror(ctx, keys)
	now := c.config.Clock.ReadMonotonic()
	if err == nil {
		c.config.Logger.Debug("loaded a range", "range", formatRange(keys), "duration", now-startTime)
		return true, nil
	}
	c.metrics.failedLoads.Inc()
	c.retryTimes[newRangeKey(keys)] = now + retryDelay
	if errors.Is(err, errNoSpace) || vfs.IsDiskFull(err) {
		c.retryTimes[newRangeKey(keys)] = now + spaceRetryDelay
	}
	return true, fmt.Errorf("load range %s: %w", formatRange(keys), err)
}

func (c *Cache) planLoads() []kv.Range {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	demanded, now := c.expireDemands(), c.config.Clock.ReadMonotonic()
	c.retireMirrors(func(m *mirror) bool { return !demanded.ContainsRange(m.keys) })
	maps.DeleteFunc(c.retryTimes, func(_ rangeKey, retryTime time.Duration) bool { return retryTime <= now })
	set := c.mirrors.Load()
	if len(set.mirrors) >= deltapb.MaxRangeCount || c.config.MaxDiskBytes == 0 {
		return nil
	}
	return slices.DeleteFunc(demanded, func(keys kv.Range) bool {
		holder := set.findMirror(keys.Start)
		return keys.IsSingleKey() || c.retryTimes[newRangeKey(keys)] != 0 || holder != nil && holder.keys.IsEqual(keys) && !holder.isOutgrown()
	})
}

// loadMirror reads keys at a revision, then their changes since, and activates the copy once it is current.
func (c *Cache) loadMirror(ctx context.Context, keys kv.Range) error {
	// The ticket also completes the retirement of every mirror that overlaps keys without being part of them.
	ticket, release := c.requests.pinRanges([]kv.Range{keys}, c.config.Clock.ReadMonotonic()-idleTimeout)
	defer release()
	err := c.WaitForTicket(ctx, ticket)
	if err != nil {
		return err
	}
	purgeRevision := c.GetStore().GetBoundaries().PurgeRevision
	request := wire.NewRangeRequest(keys)
	request.Revision, request.Serializable, request.CountOnly = int64(c.GetStore().GetRevision()), true, true
	summary, err := c.config.Source.ScanRange(ctx, request, nil)
	if err != nil {
		return err
	}
	loaded, err := c.openMirror(keys, summary.Count)
	if err != nil {
		return err
	}
	l := &load{cache: c, mirror: loaded, revision: kv.Revision(request.Revision), purgeRevision: purgeRevision}
	request.CountOnly = false
	err = l.copyKeys(ctx, request)
	if err == nil {
		err = l.approachCurrentRevision(ctx)
	}
	if err == nil {
		err = l.activateMirror(ctx)
	}
	if err != nil {
		return errors.Join(err, loaded.removeFiles(c.config.FS))
	}
	return nil
}

func (c *Cache) openMirror(keys kv.Range, keyCount int64) (*mirror, error) {
	kept, replaced := c.measureUsage(keys)
	if !c.isWithinBudget(kept.addUsage(usage{memoryBytes: keyCount * indexBytesPerKey})) {
		return nil, errNoSpace
	}
	c.loadCount++
	opened := &mirror{
		keys: keys, directory: filepath.Join(c.config.Directory, strconv.Itoa(c.loadCount)),
		options: chooseOptions(keyCount, replaced.diskBytes),
	}
	engine, err := opened.options.Open(c.config.FS, opened.directory)
	opened.engine, _ = engine.(*segment.Engine)
	return opened, err
}

// load is a mirror that is not active yet.
type load struct {
	cache *Cache
	*mirror
	// revision is the one up to which the mirror has every event. purgeRevision is the cache's at the start.
	revision, purgeRevision kv.Revision
}

func (l *load) copyKeys(ctx context.Context, request *pb.RangeRequest) error {
	_, err := l.cache.config.Source.ScanRange(ctx, request, func(versions []*mvccpb.KeyValue) error {
		for _, version := range versions {
			l.keyBytes.Add(int64(len(version.Key)))
			err := l.engine.LoadVersion(wire.ConvertKeyValue(version))
			if err != nil {
				return err
			}
		}
		return l.finishStep()
	})
	if err != nil {
		return err
	}
	l.baseRevision.Store(int64(l.revision))
	return l.engine.FinishLoad(l.revision)
}

// finishStep writes what was appended, and checks that the load may continue.
func (l *load) finishStep() error {
	err := l.engine.Publish()
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = l.engine.Maintain()
	}
	kept, _ := l.cache.measureUsage(l.keys)
	switch {
	case err != nil:
		return err
	case l.cache.GetStore().GetBoundaries().PurgeRevision != l.purgeRevision:
		return errInterrupted
	case !l.cache.isWithinBudget(kept.addUsage(l.measureUsage())):
		return errNoSpace
	default:
		return nil
	}
}

// approachCurrentRevision reads the changes that the previous read has missed, for as long as they get fewer.
func (l *load) approachCurrentRevision(ctx context.Context) error {
	for {
		revisionCount := l.cache.GetStore().GetRevision() - l.revision
		err := l.copyEvents(ctx, l.revision+revisionCount)
		if err == nil {
			err = l.finishStep()
		}
		if err != nil || l.cache.GetStore().GetRevision()-l.revision >= revisionCount {
			return err
		}
	}
}

func (l *load) copyEvents(ctx context.Context, maxRevision kv.Revision) error {
	keys := kv.RangeSet{l.keys}
	request := newPageRequest(wire.Selection{Keys: keys, HeldKeys: keys}, l.revision+1, maxRevision)
	l.revision = maxRevision
	return l.cache.readEvents(ctx, request, func(received *wire.DeltaEvent) (bool, error) {
		_, err := l.appendEvent(received)
		return err == nil, err
	})
}

// activateMirror suspends the subscription, reads the last changes, and replaces the mirrors within its range.
func (l *load) activateMirror(ctx context.Context) error {
	c := l.cache
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	if c.eventRevision != c.revision || !c.isContiguous || c.boundaries.PurgeRevision != l.purgeRevision {
		return errInterrupted
	}
	ctx, cancel := context.WithTimeout(ctx, activationTimeout)
	defer cancel()
	err := errors.Join(l.copyEvents(ctx, c.revision), l.engine.Publish())
	if err != nil {
		return err
	}
	l.nextBase = revisionMark{c.revision, c.config.Clock.ReadMonotonic()}
	c.replaceMirrors(func(m *mirror) bool { return l.keys.ContainsRange(m.keys) }, l.mirror)
	return nil
}
