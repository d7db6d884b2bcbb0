package simulation

import (
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/mirror/mirrortest"
)

const (
	silenceTimeout    = time.Second
	barrierRetryDelay = 50 * time.Millisecond
)

// deltaStream is one subscription of a proxy.
type deltaStream struct {
	client *proxyProcess
	server server
	// subscriber is nil once the server's side has ended.
	subscriber         *mirrortest.Subscriber
	isPollScheduled    bool
	toServer, toClient []func()
	receiveTime        time.Duration
	leaderlessDuration time.Duration
}

// replaceFailedStream subscribes on a member or an earlier proxy, unless the stream works.
func (p *proxyProcess) replaceFailedStream() {
	c := p.cluster
	if p.stream != nil && c.now-p.stream.receiveTime < silenceTimeout && (p.stream.server.isAlive() || c.drawPercent(50)) {
		p.replaceLeaderlessStream()
		return
	}
	p.endStream()
	var next server
	m := drawElement(&c.scheduler, c.listCurrentMembers())
	if p.index > 0 && c.drawPercent(60) && c.proxies[p.index-1].process != nil {
		next = c.proxies[p.index-1].process
	} else if m.process != nil {
		next = m.process
	}
	if next != nil && next.isServing() && c.now >= p.partitionedUntil {
		p.subscribe(next, false)
	}
}

// replaceLeaderlessStream moves to a member that has a leader, as upstream.FailoverClient does. A member that has
// missed its removal never gets one.
func (p *proxyProcess) replaceLeaderlessStream() {
	current, isMember := p.stream.server.(*process)
	if !isMember || current.replica.GetStatus().LeaderID != 0 {
		p.stream.leaderlessDuration = 0
		return
	}
	p.stream.leaderlessDuration += proxyTickInterval
	if p.stream.leaderlessDuration < silenceTimeout {
		return
	}
	next := drawElement(&p.cluster.scheduler, p.cluster.listCurrentMembers()).getServingProcess()
	if next != nil && next.replica.GetStatus().LeaderID != 0 && p.cluster.now >= p.partitionedUntil {
		p.endStream()
		p.subscribe(next, false)
	}
}

func (p *proxyProcess) subscribe(upstream server, isCompacted bool) {
	p.cluster.recordEvent("proxy subscription", "%v on %v", p, upstream)
	p.stream = &deltaStream{client: p, server: upstream, subscriber: upstream.newSubscriber(), receiveTime: p.cluster.now}
	p.stream.sendRequest(p.cache.StartSubscription(isCompacted))
	upstream.schedule(deltapb.HeartbeatInterval, p.stream.sendHeartbeats)
}

func (p *proxyProcess) endStream() {
	if p.stream != nil {
		p.stream.closeServerSide()
		p.cache.EndSubscription()
		p.stream = nil
	}
}

func (p *proxyProcess) newSubscriber() *mirrortest.Subscriber {
	return mirrortest.NewProxySubscriber(p.cache)
}

func (p *process) newSubscriber() *mirrortest.Subscriber {
	return mirrortest.NewMemberSubscriber(p.getStore(), p.getHub(), func() func() bool {
		isConfirmed := false
		var requestBarrier func()
		requestBarrier = func() {
			p.replica.GetConsensus().RequestReadBarrier(nil, func(err error) {
				isConfirmed = err == nil
				if !isConfirmed {
					p.schedule(barrierRetryDelay, requestBarrier)
				}
			})
		}
		requestBarrier()
		return func() bool { return isConfirmed }
	})
}

func (s *deltaStream) closeServerSide() {
	if s.subscriber != nil {
		s.subscriber.Close()
		s.subscriber = nil
	}
}

// sendMessage keeps the order of queue. A partition delays the message, as TCP does.
func (s *deltaStream) sendMessage(queue *[]func(), receiver server, deliver func()) {
	c := s.client.cluster
	*queue = append(*queue, deliver)
	receiver.schedule(max(0, s.client.partitionedUntil-c.now)+c.drawDuration(c.networkLatency/2, 8*c.networkLatency), func() {
		deliverFirst := (*queue)[0]
		*queue = (*queue)[1:]
		if s.client.isAlive() && s.client.stream == s {
			deliverFirst()
		}
	})
}

func (s *deltaStream) sendRequest(request *deltapb.SubscribeRequest) {
	if request == nil {
		return
	}
	s.sendMessage(&s.toServer, s.server, func() {
		if s.subscriber != nil && s.subscriber.AddRequest(request) != nil {
			s.client.cluster.reportViolation("%v sent an invalid request", s.client)
		}
	})
}

func (s *deltaStream) sendHeartbeats() {
	if s.subscriber != nil {
		s.server.schedule(deltapb.HeartbeatInterval, s.sendHeartbeats)
		s.pollSubscriber(true)
	}
}

func (s *deltaStream) schedulePoll() {
	if !s.isPollScheduled {
		s.isPollScheduled = true
		s.server.schedule(s.client.cluster.drawDuration(10*time.Microsecond, 20*time.Millisecond), func() {
			s.isPollScheduled = false
			s.pollSubscriber(false)
		})
	}
}

func (s *deltaStream) pollSubscriber(isHeartbeatDue bool) {
	if s.subscriber == nil || !s.server.isServing() {
		s.closeServerSide()
		return
	}
	response, hasMore, err := s.subscriber.Poll(isHeartbeatDue)
	if err != nil {
		s.closeServerSide()
		isCompacted := errors.Is(checkUpstreamError(s.server, err), rpctypes.ErrGRPCCompacted)
		s.sendMessage(&s.toClient, s.client, func() {
			s.client.endStream()
			if isCompacted {
				s.client.subscribe(s.server, true)
			}
		})
		return
	}
	if response != nil {
		s.sendMessage(&s.toClient, s.client, func() { s.receiveResponse(response) })
	}
	if hasMore {
		s.schedulePoll()
	}
}

func (s *deltaStream) receiveResponse(response *deltapb.SubscribeResponse) {
	s.receiveTime = s.client.cluster.now
	err := s.client.cache.ApplyResponse(s.client.cache.PrepareResponse(response))
	if err != nil {
		s.client.checkReadError(err)
	}
}
