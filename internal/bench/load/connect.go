package load

import (
	"context"
	"time"

	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

// caller sends the measured requests. rpc.Pool.StartCall documents the contract.
type caller interface {
	StartCall(method string, request rpc.Message, handleEnd func(endpoint string, response []byte, err error)) error
}

func (s *Session) newPool(ctx context.Context, endpoints []string, connCount int, options rpc.Options) (*rpc.Pool, error) {
	config := &s.config
	options.Timeout = config.RequestTimeout
	return rpc.NewPool(ctx, endpoints, config.ShareIndex+config.ShareIndex/config.ResourceCount, connCount, options)
}

func (s *Session) newControlPool(ctx context.Context) (*rpc.Pool, error) {
	config := &s.config
	return s.newPool(ctx, config.Endpoints, max(1, 2*len(config.Endpoints)/config.ShareCount), rpc.Options{TLS: config.TLS})
}

// getWriters returns the connections that carry the requests for key.
func (s *Session) getWriters(key []byte) caller {
	resource, _ := s.keyspace.ParseKey(key)
	return s.writers[resource%len(s.writers)]
}

// openWriters deals connCount connections to the routes.
func (s *Session) openWriters(connCount int) (caller, error) {
	config := &s.config
	if config.Client == StockClient {
		return s.newClientv3Pool(connCount)
	}
	var endpoints []string
	for _, route := range config.Routes {
		endpoints = append(endpoints, route.WriteEndpoints...)
	}
	options := rpc.Options{
		TLS: config.Routes[0].WriteTLS, Poller: s.poller, AcceptsGzip: config.AcceptsGzip,
		ReceivedBytes: &s.writerReceivedBytes, Timeout: config.RequestTimeout,
	}
	if config.Workload == Heartbeats {
		options.Batcher = &s.batcher
	}
	if config.IsControlPlane() {
		return rpc.NewPool(s.ctx, endpoints, config.ShareIndex, connCount, options)
	}
	return s.newPool(s.ctx, endpoints, connCount, options)
}

// openClients returns when this share's streams are created and its proxies have loaded their ranges.
func (s *Session) openClients() error {
	open, startTime := s.openStormClients, time.Now()
	if s.config.IsControlPlane() {
		open = s.openAPIServers
	}
	err := open()
	if err == nil {
		err = s.waitForWatchers(s.ctx, "are created", s.watchers, func(w *watcher) bool { return w.isCreated.Load() })
	}
	if err != nil {
		return err
	}
	return s.waitForProxies(startTime)
}

// openStormClients gives each route the same number of writers. The owners of the last streams also list everything.
func (s *Session) openStormClients() error {
	config, routeCount := &s.config, len(s.config.Routes)
	writers, err := s.openWriters(max(1, (config.countOwned(config.ConnectionCount)+routeCount-1)/routeCount) * routeCount)
	s.writers = []caller{writers}
	for index := 0; index < config.StreamCount && err == nil; index++ {
		if config.getStreamShare(index) == config.ShareIndex {
			w := s.newWorkloadWatcher(index, config.getRoute(len(s.watchers)))
			w.shareClient(writers, len(s.watchers))
			err = s.startWatcher(w, index >= config.StreamCount-apiServerCount)
		}
	}
	return err
}

// shareClient makes a stream of StockClient use the client of writers with the given index.
func (w *watcher) shareClient(writers caller, index int) {
	if pool, isStock := writers.(*clientv3Pool); isStock && w.session.config.sharesEndpoints() {
		w.sharedClient = pool.clients[index%len(pool.clients)]
	}
}

func (s *Session) startWatcher(w *watcher, hasLists bool) (err error) {
	switch endpoints := w.route.WatchEndpoints; {
	case !hasLists:
	case w.sharedPool != nil:
		w.lists = w.sharedPool
	default:
		if w.route.Proxy == nil { // etcd's learners refuse linearizable reads.
			endpoints = w.route.WriteEndpoints
		}
		options := rpc.Options{TLS: w.route.WatchTLS, AcceptsGzip: s.config.AcceptsGzip}
		w.lists, err = s.newPool(s.ctx, endpoints, len(endpoints), options)
		if err != nil {
			return err
		}
	}
	s.watchers = append(s.watchers, w)
	s.startTask(func() error { return w.run(s.ctx) })
	return nil
}
