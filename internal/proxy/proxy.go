// Package proxy joins a relay.Forwarder and a mirror.Cache into the backend of a server that is no member.
//
// A proxy has no durable state and acknowledges nothing itself, so it can be killed or wiped at any time. It answers a
// linearizable read only after a barrier that a member has confirmed with a majority.
package proxy

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mirror"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// backgroundInterval separates the steps of loading and of maintenance while they have no work.
const backgroundInterval = 100 * time.Millisecond

// Proxy implements api.Backend and api.Proxy.
type Proxy struct {
	*relay.Forwarder
	*mirror.Cache
	config mirror.Config
	source *loadSource
	// denialCount belongs to runSubscriptions.
	denialCount int
}

// Open returns a proxy that works while Run runs. It sets Source and StartReadAhead of cacheConfig.
func Open(linkConfig upstream.Config, cacheConfig mirror.Config) (*Proxy, error) {
	link := relay.NewForwarder(linkConfig)
	source := &loadSource{Forwarder: link, maxBufferedBytes: cacheConfig.Memory.GetBytes(membudget.ReplayedEvents)}
	cacheConfig.Source, cacheConfig.StartReadAhead = source, func(read func()) { go read() }
	cache, err := mirror.Open(cacheConfig)
	if err != nil {
		return nil, err
	}
	return &Proxy{Forwarder: link, Cache: cache, config: cacheConfig, source: source}, nil
}

// Run returns upstream.ErrClusterReplaced or the error of ctx, after removing the proxy's files.
func (p *Proxy) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.Forwarder.Run(ctx) })
	group.Go(func() error { return p.runSubscriptions(ctx) })
	group.Go(func() error { return p.repeatStep(ctx, func() (bool, error) { return p.loadRange(ctx) }) })
	group.Go(func() error { return p.repeatStep(ctx, p.Maintain) })
	return errors.Join(group.Wait(), p.Close())
}

func (p *Proxy) loadRange(ctx context.Context) (hasMore bool, err error) {
	load := p.PlanLoad()
	if load == nil {
		p.source.stopReaders()
		return false, nil
	}
	return true, load.Run(rpcmeta.AllowHistory(ctx))
}

// repeatStep logs the errors of step, which cost bandwidth and no answer.
func (p *Proxy) repeatStep(ctx context.Context, step func() (hasMore bool, err error)) error {
	ticker := time.NewTicker(backgroundInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		hasMore, err := step()
		if err != nil && ctx.Err() == nil {
			p.config.Logger.Warn("serving a range without a local copy", "cause", err)
		}
		if !hasMore {
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

// Execute has a member execute a transaction command.
func (p *Proxy) Execute(ctx context.Context, command []byte) (mvcc.Result, error) {
	encoded, err := p.ExecuteTxn(ctx, command)
	if err != nil {
		return mvcc.Result{}, err
	}
	response := &pb.TxnResponse{}
	return mvcc.Result{Response: response}, proto.Unmarshal(encoded, response)
}

// WaitForReadIndex returns once the store reflects every write that was acknowledged before the call.
func (p *Proxy) WaitForReadIndex(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, deadline.GetTimeout(ctx), rpctypes.ErrGRPCTimeout)
	defer cancel()
	return p.WaitForBarrier(ctx)
}

// WaitForBarrier implements api.Proxy. Each new subscription repeats the request.
func (p *Proxy) WaitForBarrier(ctx context.Context) error {
	return p.WaitForTicket(ctx, p.RequestBarrier())
}

// HasBacklog implements api.Proxy. An upstream proxy with a backlog answers no new subscription, so only its heartbeats
// show that backlog.
func (p *Proxy) HasBacklog() bool {
	return p.MayBeIntermediate(p.GetStore().GetRevision()) || p.IsServerIntermediate()
}

// Synchronize implements api.Proxy.
func (p *Proxy) Synchronize(ctx context.Context, ranges []kv.Range) (release func(), err error) {
	ticket, release := p.Cache.Synchronize(ranges...)
	err = p.WaitForTicket(ctx, ticket)
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}
