package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/url"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// These and rpctypes.ErrCompacted are the values of CacheUpdate.LoadCause.
var (
	// ErrNotLoaded is the cause of the first load.
	ErrNotLoaded = errors.New("the cache was not loaded")
	// ErrCacheMismatch reports an event that does not follow from the cached version, such as by its checksum.
	ErrCacheMismatch = errors.New("the delta stream does not match the cache")
	// ErrClusterReplaced reports that most endpoints belong to a new cluster, whose revisions are unrelated to the old.
	ErrClusterReplaced = upstream.ErrClusterReplaced
)

var (
	// ErrCacheClosed reports the use of a Cache after Close.
	ErrCacheClosed = errors.New("the cache is closed")
	// ErrNotCached reports a read of keys outside CacheConfig.Keys.
	ErrNotCached = errors.New("the keys are outside the cached range")
)

// CacheConfig configures a Cache. Endpoints and Keys are required.
type CacheConfig struct {
	// Endpoints are members or proxies of one cluster, each as host:port or as an http or https URL.
	Endpoints []string
	TLS       *tls.Config
	// Username and Password identify the cache in place of its certificate.
	Username, Password string
	Keys               Keys
	// Updates receives every change of the cache, and is closed by Close. While a send blocks, the cache stops, and
	// its backlog stays on the server.
	Updates chan<- CacheUpdate
	// Logger receives changes of the server, and failures that the cache retries.
	Logger *slog.Logger
	// Registerer receives the revstore_upstream metrics. Each cache needs its own, or one with a distinct label.
	Registerer prometheus.Registerer
}

// CacheUpdate is the difference between two states of a Cache.
type CacheUpdate struct {
	// Revision is that of the state after Events.
	Revision int64
	// Events are whole revisions in order, with PrevKv. There are none if only other keys have changed.
	Events []*clientv3.Event
	// LoadCause, if set, is the reason for which the cache has listed its range. Events then has one event for each key
	// that differs from the previous state, in key order, and omits the versions in between.
	LoadCause error
}

// Cache is a copy of a range of keys in memory, which follows the delta stream (docs/formats/delta-stream.md). It has
// its own connection, and moves to another endpoint about a second after its server falls silent or loses its leader.
//
// The versions that it returns and delivers are shared and must not be modified. It is safe for concurrent use.
type Cache struct {
	keys     kv.Range
	store    cacheStore
	barriers barrierState
	// lifetime ends with Close, and stopped is closed when the follower has then returned.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	stopped     chan struct{}
}

// OpenCache returns once the range is loaded. ctx limits only that wait. The caller must call Close.
func OpenCache(ctx context.Context, config CacheConfig) (*Cache, error) {
	endpoints, err := parseEndpoints(config.Endpoints, config.TLS != nil)
	if err != nil {
		return nil, err
	}
	if len(config.Keys.Key) == 0 && len(config.Keys.RangeEnd) == 0 {
		return nil, errors.New("CacheConfig.Keys is empty")
	}
	cache := &Cache{keys: config.Keys.parseRange(), stopped: make(chan struct{})}
	cache.barriers.changed = make(chan struct{})
	cache.lifetime, cache.endLifetime = context.WithCancelCause(context.Background())
	follower := &cacheFollower{Cache: cache, updates: config.Updates, loadCause: ErrNotLoaded, loaded: make(chan struct{})}
	follower.linkConfig = upstream.Config{
		ListEndpoints: func() []url.URL { return endpoints },
		GetTLSConfig:  func() *tls.Config { return config.TLS },
		Login:         upstream.Login{User: config.Username, Password: config.Password},
		IsLeaf:        true,
		Logger:        cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
	}
	link := follower.createLink()
	if config.Registerer != nil {
		err = config.Registerer.Register(follower)
		if err != nil {
			return nil, fmt.Errorf("register cache metrics: %w", err)
		}
		follower.registerer = config.Registerer
	}
	go follower.followClusters(link)
	select {
	case <-follower.loaded:
		follower.wasReturned = true
		return cache, nil
	case <-ctx.Done():
		err = errors.Join(context.Cause(ctx), link.GetConnectError())
		cache.Close()
		return nil, fmt.Errorf("load cache from %v: %w", config.Endpoints, errors.Join(err, follower.lastError))
	}
}

func parseEndpoints(endpoints []string, usesTLS bool) ([]url.URL, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("CacheConfig.Endpoints is empty")
	}
	var urls []url.URL
	for index, text := range upstream.AddDefaultSchemes(endpoints, usesTLS) {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Port() == "" {
			return nil, fmt.Errorf("endpoint is %q, expected host:port, http://host:port or https://host:port", endpoints[index])
		}
		urls = append(urls, *parsed)
	}
	return urls, nil
}

func (k Keys) parseRange() kv.Range { return kv.ParseRange([]byte(k.Key), []byte(k.RangeEnd)) }

// Get returns the version of key at the cache's revision, or nil if it has none.
func (c *Cache) Get(key string) (version *mvccpb.KeyValue, revision int64, err error) {
	if !c.keys.Contains([]byte(key)) {
		return nil, 0, fmt.Errorf("read %q: %w", key, ErrNotCached)
	}
	if c.lifetime.Err() != nil {
		return nil, 0, ErrCacheClosed
	}
	version, revision = c.store.getVersion(key)
	return version, revision, nil
}

// List returns the versions of keys at the cache's revision, in key order.
func (c *Cache) List(keys Keys) (versions []*mvccpb.KeyValue, revision int64, err error) {
	listed := keys.parseRange()
	if !listed.IsEmpty() && !c.keys.ContainsRange(listed) {
		return nil, 0, fmt.Errorf("read [%q, %q): %w", listed.Start, listed.End, ErrNotCached)
	}
	if c.lifetime.Err() != nil {
		return nil, 0, ErrCacheClosed
	}
	versions, revision = c.store.listVersions(listed)
	return versions, revision, nil
}

// WaitForBarrier returns once the cache reflects every write that was acknowledged before the call, which makes the
// next Get or List linearizable. Meanwhile the cache queues the updates that the application has not received, so
// their receiver may call it too.
func (c *Cache) WaitForBarrier(ctx context.Context) error {
	barrierID := c.barriers.requestBarrier()
	for {
		ids, changed := c.barriers.getIDs()
		if ids.completedID >= barrierID {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-c.lifetime.Done():
			return ErrCacheClosed
		}
	}
}

// Close disconnects the cache and closes CacheConfig.Updates.
func (c *Cache) Close() {
	c.endLifetime(ErrCacheClosed)
	<-c.stopped
}
