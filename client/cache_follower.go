package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/upstream"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// cacheFollower is the state of the goroutine that writes a Cache.
type cacheFollower struct {
	*Cache
	linkConfig upstream.Config
	updates    chan<- CacheUpdate
	// wasReturned is set if OpenCache has succeeded. Otherwise its caller still owns updates.
	wasReturned bool
	// undelivered has more than one update only after a barrier.
	undelivered []CacheUpdate
	// loadCause is set while the range must be listed. loaded is closed after the first list.
	loadCause error
	loaded    chan struct{}
	lastError error
	restores  restoreTracker
	// withheldBarrier has the revision and the barrier id of a response that is not shown yet, or is nil.
	withheldBarrier *deltapb.SubscribeResponse
	// linkMetrics are those of the current link.
	linkMetrics atomic.Pointer[prometheus.Registry]
	registerer  prometheus.Registerer
}

// Describe implements prometheus.Collector.
func (f *cacheFollower) Describe(descriptions chan<- *prometheus.Desc) {
	f.linkMetrics.Load().Describe(descriptions)
}

// Collect implements prometheus.Collector.
func (f *cacheFollower) Collect(metrics chan<- prometheus.Metric) {
	f.linkMetrics.Load().Collect(metrics)
}

func (f *cacheFollower) createLink() *upstream.FailoverClient {
	f.linkMetrics.Store(prometheus.NewRegistry())
	f.linkConfig.Registerer = f.linkMetrics.Load()
	return upstream.NewFailoverClient(f.linkConfig)
}

// followClusters returns when the cache is closed.
func (f *cacheFollower) followClusters(link *upstream.FailoverClient) {
	for f.lifetime.Err() == nil {
		group, ctx := errgroup.WithContext(f.lifetime)
		group.Go(func() error { return link.Run(ctx) })
		f.followCluster(ctx, link)
		err := group.Wait()
		if !errors.Is(f.loadCause, ErrNotLoaded) {
			f.loadCause = err
		}
		link = f.createLink()
	}
	if f.registerer != nil {
		f.registerer.Unregister(f)
	}
	if f.updates != nil && f.wasReturned {
		close(f.updates)
	}
	close(f.stopped)
}

func (f *cacheFollower) followCluster(ctx context.Context, link *upstream.FailoverClient) {
	for ctx.Err() == nil {
		runStep := f.runSubscription
		if f.loadCause != nil {
			runStep = f.loadRange
		}
		err := rpctypes.Error(runStep(ctx, link))
		if f.loadCause == nil && (errors.Is(err, rpctypes.ErrCompacted) || errors.Is(err, ErrCacheMismatch)) {
			f.loadCause = err
		}
		if err != nil && ctx.Err() == nil {
			f.lastError = err
			f.linkConfig.Logger.Warn("retrying the cache's list or subscription", "cause", err)
			time.Sleep(readRetryDelay)
		}
	}
}

func (f *cacheFollower) loadRange(ctx context.Context, link *upstream.FailoverClient) error {
	var versions []*mvccpb.KeyValue
	scanner := reads.Scanner{FailoverClient: link}
	summary, err := scanner.ScanRange(ctx, wire.NewRangeRequest(f.keys), func(chunk []*mvccpb.KeyValue) error {
		// A version that the cache keeps must not retain its whole chunk.
		for _, version := range chunk {
			versions = append(versions, proto.CloneOf(version))
		}
		return nil
	})
	if err != nil {
		return err
	}
	replaced := f.store.replaceVersions(versions, summary.Header.Revision)
	if f.updates != nil {
		events := diffVersions(replaced, versions, summary.Header.Revision)
		f.undelivered = append(f.undelivered, CacheUpdate{Revision: summary.Header.Revision, Events: events, LoadCause: f.loadCause})
	}
	if errors.Is(f.loadCause, ErrNotLoaded) {
		close(f.loaded)
	}
	f.loadCause = nil
	return nil
}

func (f *cacheFollower) runSubscription(ctx context.Context, link *upstream.FailoverClient) (err error) {
	session, err := link.WaitForSession(ctx)
	if err != nil {
		return err
	}
	defer func() { session.RecordSubscriptionError(err) }()
	ctx, cancel := context.WithCancel(session.Context)
	defer cancel()
	stream, err := session.Subscribe(ctx)
	if err != nil {
		return err
	}
	f.restores, f.withheldBarrier = restoreTracker{history: &Client{history: session.History}}, nil
	keys := kv.NewRangeSet(f.keys)
	go f.sendRequests(stream, &deltapb.SubscribeRequest{
		StartRevision: f.store.startSubscription(), Selection: wire.EncodeSelection(wire.Selection{Keys: keys, HeldKeys: keys}),
	})
	for err == nil {
		err = f.deliverUpdates(ctx)
		if err == nil {
			err = f.receiveResponse(stream)
		}
	}
	return err
}

// sendRequests returns when the stream has ended. Its receiver gets the cause.
func (c *Cache) sendRequests(stream deltapb.Delta_SubscribeClient, request *deltapb.SubscribeRequest) {
	for stream.Send(request) == nil {
		ids, changed := c.barriers.getIDs()
		for ; ids.requestedID == max(ids.completedID, request.BarrierId); ids, changed = c.barriers.getIDs() {
			select {
			case <-changed:
			case <-stream.Context().Done():
				return
			}
		}
		request = &deltapb.SubscribeRequest{BarrierId: ids.requestedID}
	}
}

func (f *cacheFollower) receiveResponse(stream deltapb.Delta_SubscribeClient) error {
	response, err := stream.Recv()
	if err != nil {
		return err
	}
	revision, err := f.restores.selectRevision(stream.Context(), response, f.store.revision)
	if err != nil {
		return err
	}
	update, err := f.store.applyResponse(response, revision)
	if err != nil {
		return err
	}
	if f.updates != nil && update.Revision != 0 {
		f.undelivered = append(f.undelivered, update)
	}
	f.completeShownBarriers(response)
	return nil
}

func (f *cacheFollower) completeShownBarriers(response *deltapb.SubscribeResponse) {
	if f.withheldBarrier != nil && f.store.revision >= f.withheldBarrier.Revision {
		f.barriers.completeBarriers(f.withheldBarrier.BarrierId)
		f.withheldBarrier = nil
	}
	if f.store.revision >= response.Revision {
		f.barriers.completeBarriers(response.BarrierId)
	} else if f.withheldBarrier == nil {
		f.withheldBarrier = &deltapb.SubscribeResponse{Revision: response.Revision, BarrierId: response.BarrierId}
	}
}

// deliverUpdates waits for the application, unless a barrier needs further responses.
func (f *cacheFollower) deliverUpdates(ctx context.Context) error {
	for len(f.undelivered) > 0 {
		select {
		case f.updates <- f.undelivered[0]:
		default:
			ids, changed := f.barriers.getIDs()
			if ids.completedID < ids.requestedID {
				return nil
			}
			select {
			case f.updates <- f.undelivered[0]:
			case <-changed:
				continue
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		f.undelivered[0] = CacheUpdate{}
		f.undelivered = f.undelivered[1:]
	}
	return nil
}
