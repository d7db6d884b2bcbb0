package proxy

import (
	"context"
	"errors"
	"runtime"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/mirror"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

const (
	// resubscribeDelay separates the subscriptions on one session, so that a recurring error is no busy loop.
	resubscribeDelay = 100 * time.Millisecond
	// After maxDenialCount denied subscriptions in a row, the proxy refuses its clients.
	maxDenialCount            = 3
	untrustedResubscribeDelay = time.Second
)

var errRetirementOverdue = errors.New("the stream is too far behind to confirm that a copy is dropped")

// runSubscriptions keeps the cache subscribed until ctx ends.
func (p *Proxy) runSubscriptions(ctx context.Context) error {
	for isCompacted := false; ; {
		session, err := p.WaitForSession(ctx)
		if err != nil {
			return err
		}
		err = p.runSubscription(session, isCompacted)
		isCompacted = errors.Is(err, rpctypes.ErrGRPCCompacted)
		if errors.Is(err, upstream.ErrResubscribe) {
			continue
		}
		delay := resubscribeDelay
		if _, isRefused := errors.AsType[upstream.RefusedLoginError](err); isRefused || errors.Is(err, auth.ErrUntrustedProxy) {
			if p.denialCount++; p.denialCount < maxDenialCount {
				continue // The next subscription has a new token.
			}
			delay = untrustedResubscribeDelay
			p.WithholdAccess()
		}
		select {
		case <-session.Context.Done():
		case <-time.After(delay):
			p.config.Logger.Warn("restarting the delta stream", "cause", err)
			session.RecordSubscriptionError(err)
		}
	}
}

func (p *Proxy) runSubscription(session *upstream.Session, isCompacted bool) error {
	ctx, cancel := context.WithCancel(session.Context)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	stream, err := p.OpenSubscription(ctx, session)
	if err != nil {
		return err
	}
	first := p.StartSubscription(isCompacted)
	defer p.EndSubscription()
	// The sender is in the group, because it must not take a request that belongs to the next subscription.
	group.Go(func() error {
		p.sendRequests(stream, first)
		return nil
	})
	startPipeline(group, min(runtime.GOMAXPROCS(0), mirror.MaxPreparedCount), stream.Recv, p)
	return group.Wait()
}

// ApplyResponse also ends a subscription that is too far behind to confirm a retirement.
func (p *Proxy) ApplyResponse(response *mirror.PreparedResponse) error {
	p.denialCount = 0
	err := p.Cache.ApplyResponse(response)
	if err == nil && p.IsRetirementOverdue() {
		return errRetirementOverdue
	}
	return err
}

// sendRequests returns when the stream has ended. Its receiver gets the cause.
func (p *Proxy) sendRequests(stream deltapb.Delta_SubscribeClient, request *deltapb.SubscribeRequest) {
	for request == nil || stream.Send(request) == nil {
		select {
		case <-p.GetRequestChannel():
			request = p.TakeRequest()
		case <-stream.Context().Done():
			return
		}
	}
}
