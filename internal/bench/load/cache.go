package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
)

const (
	receivedBytesMetric = "revstore_upstream_received_bytes_total"
	byteCountInterval   = 100 * time.Millisecond
)

// watchedCache is a client.Cache that lasts as long as the session. During a suspension its updates are not received.
type watchedCache struct {
	updates chan client.CacheUpdate
	metrics *prometheus.Registry
	// countedBytes is the part of receivedBytesMetric that the watcher has counted.
	countedBytes int64
}

func (w *watcher) openCache() error {
	ctx := w.session.ctx
	w.cache = &watchedCache{updates: make(chan client.CacheUpdate), metrics: prometheus.NewRegistry()}
	key, rangeEnd := w.session.keyspace.GetRange(w.record.Resource)
	cache, err := client.OpenCache(ctx, client.CacheConfig{
		Endpoints: w.route.WatchEndpoints, TLS: w.route.WatchTLS, Keys: client.Keys{Key: string(key), RangeEnd: string(rangeEnd)},
		Updates: w.cache.updates, Registerer: w.cache.metrics,
	})
	if err == nil {
		context.AfterFunc(ctx, cache.Close)
	}
	return err
}

// followCache follows the stream through the public client's cache until ctx ends.
func (w *watcher) followCache(ctx context.Context) (err error) {
	if w.cache == nil {
		err = w.openCache()
	}
	ticker := time.NewTicker(byteCountInterval)
	defer ticker.Stop()
	for err == nil && ctx.Err() == nil {
		select {
		case update := <-w.cache.updates:
			err = w.handleCacheUpdate(update)
		case <-ticker.C:
			err = w.countCacheBytes()
		case <-ctx.Done():
		}
	}
	return err
}

func (w *watcher) handleCacheUpdate(update client.CacheUpdate) error {
	if errors.Is(update.LoadCause, client.ErrNotLoaded) {
		w.isCreated.Store(true)
		return nil
	}
	if update.LoadCause != nil {
		return fmt.Errorf("the cache was reloaded at revision %d: %w", update.Revision, update.LoadCause)
	}
	if !w.record.HasPrevious {
		for _, event := range update.Events {
			event.PrevKv = nil
		}
	}
	return w.handleClientResponse(&clientv3.WatchResponse{Header: &pb.ResponseHeader{Revision: update.Revision}, Events: update.Events})
}

func (w *watcher) countCacheBytes() error {
	families, err := w.cache.metrics.Gather()
	for _, family := range families {
		if family.GetName() == receivedBytesMetric {
			totalBytes := int64(family.Metric[0].GetCounter().GetValue())
			w.receivedBytes.Add(totalBytes - w.cache.countedBytes)
			w.cache.countedBytes = totalBytes
		}
	}
	return err
}
