package load

import (
	"context"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/client"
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

// openWriters gives each route the same number of connections. It returns the clients that streams may share.
func (s *Session) openWriters() (sharedClients []*client.Client, err error) {
	config, routeCount := &s.config, len(s.config.Routes)
	connCount := max(1, (config.countOwned(config.ConnectionCount)+routeCount-1)/routeCount) * routeCount
	if config.Client == StockClient {
		pool, err := s.newStockPool(connCount)
		s.writers = pool
		if err != nil || !slices.Equal(config.Routes[0].WriteEndpoints, config.Routes[0].WatchEndpoints) {
			return nil, err
		}
		return pool.clients, nil
	}
	var endpoints []string
	for _, route := range config.Routes {
		endpoints = append(endpoints, route.WriteEndpoints...)
	}
	s.writers, err = s.newPool(s.ctx, endpoints, connCount, rpc.Options{
		TLS: config.Routes[0].WriteTLS, Poller: s.poller, AcceptsGzip: config.AcceptsGzip, ReceivedBytes: &s.writerReceivedBytes,
	})
	return nil, err
}

// openStreams returns when this share's streams are created and its proxies have loaded their ranges.
func (s *Session) openStreams(sharedClients []*client.Client) (err error) {
	config, startTime := &s.config, time.Now()
	for index := range config.StreamCount {
		if config.getStreamShare(index) != config.ShareIndex {
			continue
		}
		w := s.newWorkloadWatcher(index, config.getRoute(len(s.watchers)))
		if len(sharedClients) > 0 {
			w.sharedClient = sharedClients[len(s.watchers)%len(sharedClients)]
		}
		if w.isAPIServer() {
			endpoints := w.route.WatchEndpoints
			if w.route.Proxy == nil { // etcd's learners refuse default reads.
				endpoints = w.route.WriteEndpoints
			}
			w.lists, err = s.newPool(s.ctx, endpoints, len(endpoints), rpc.Options{TLS: w.route.WatchTLS, AcceptsGzip: config.AcceptsGzip})
			if err != nil {
				return err
			}
		}
		s.watchers = append(s.watchers, w)
		s.startTask(func() error { return w.run(s.ctx) })
	}
	err = s.waitForWatchers(s.ctx, "are created", s.watchers, func(w *watcher) bool { return w.isCreated.Load() })
	if err != nil {
		return err
	}
	return s.waitForProxies(startTime)
}
