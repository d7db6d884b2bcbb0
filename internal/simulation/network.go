package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/snapshot"
	"github.com/voskar-cloud/revstore/internal/transport"
)

// maxMessagesPerSecond is several times what the workload needs on one link. It catches retries without a delay.
const maxMessagesPerSecond = 1000

const oldMessageCount = 64

var errUnreachable = errors.New("peer is unreachable")

// link is one direction between two members.
type link struct{ from, to uint64 }

type network struct {
	cluster      *cluster
	blockCounts  map[link]int           // the number of partitions that cut each link
	arrivalTimes map[link]time.Duration // no message that keeps its order arrives earlier
	// While unreliablePercent is set, that share of the messages is lost, another duplicated, and another delayed.
	unreliablePercent int
	// replaysMessages makes each new process receive duplicates of messages to its predecessors.
	replaysMessages bool
	// interceptors let a scenario withhold a message, by returning true. It is sent if and when they call send.
	interceptors []func(message []byte, send func()) bool
	// messageCounts covers the second that ends at countEndTime.
	messageCounts map[link]int
	countEndTime  time.Duration
	digest        uint64
}

// SetPeers implements consensus.Network.
func (p *process) SetPeers(peerURLs map[uint64][]string) { p.peerURLs = peerURLs }

// Send implements consensus.Network. As with the real transport, one of the two members must know the other.
func (p *process) Send(to uint64, message []byte) bool {
	c := p.member.cluster
	n, target := &c.network, c.getMember(to).process
	if !p.isAlive() || p.peerURLs[to] == nil && (target == nil || target.peerURLs[p.member.id] == nil) {
		return false
	}
	route := link{p.member.id, to}
	n.recordMessage(route, len(message))
	if target == nil || n.blockCounts[route] > 0 {
		// The transport may or may not have noticed yet.
		return c.drawPercent(50)
	}
	message = slices.Clone(message)
	deliver := func(receiver transport.Handler) { receiver.Receive(route.from, [][]byte{slices.Clone(message)}) }
	for _, intercept := range n.interceptors {
		if intercept(message, func() { n.sendInOrder(route, deliver) }) {
			return true
		}
	}
	if n.replaysMessages {
		c.getMember(to).oldMessages[(len(message)+int(route.from)*17)%oldMessageCount] = deliver
	}
	if n.unreliablePercent == 0 || c.drawPercent(100-2*n.unreliablePercent) {
		n.sendInOrder(route, deliver)
	} else if c.drawPercent(50) {
		return true
	}
	for n.unreliablePercent > 0 && c.drawPercent(n.unreliablePercent) {
		n.sendAfter(route, c.drawDuration(c.networkLatency, 3*time.Second), deliver)
	}
	return true
}

func (n *network) recordMessage(route link, sizeBytes int) {
	c := n.cluster
	n.digest = (n.digest^uint64(c.now)^uint64(sizeBytes))*0x9e3779b97f4a7c15 + route.to
	if c.now >= n.countEndTime {
		n.messageCounts, n.countEndTime = map[link]int{}, c.now+time.Second
	}
	if n.messageCounts[route]++; n.messageCounts[route] > maxMessagesPerSecond {
		c.reportViolation("member %d sent member %d more than %d messages in a second", route.from, route.to, maxMessagesPerSecond)
	}
}

func (n *network) sendInOrder(route link, deliver func(transport.Handler)) {
	c := n.cluster
	n.arrivalTimes[route] = max(n.arrivalTimes[route], c.now+c.drawDuration(c.networkLatency/2, 2*c.networkLatency))
	n.sendAfter(route, n.arrivalTimes[route]-c.now, deliver)
}

// sendAfter delivers to whichever process runs on arrival, so a message can outlive its sender and its receiver.
func (n *network) sendAfter(route link, delay time.Duration, deliver func(transport.Handler)) {
	n.cluster.schedule(delay, func() {
		if target := n.cluster.getMember(route.to).process; target != nil && n.blockCounts[route] == 0 {
			target.schedule(0, func() { deliver(target.replica) })
		}
	})
}

func (n *network) closeConnections(m *member) {
	for _, peer := range n.cluster.members {
		if peer != m {
			n.sendInOrder(link{m.id, peer.id}, func(receiver transport.Handler) { receiver.HandleDisconnect(m.id) })
		}
	}
}

// stallLinks holds back what senders send to receivers for duration, as TCP does during a short partition.
func (n *network) stallLinks(senders, receivers []*member, duration time.Duration) {
	for _, from := range senders {
		for _, to := range receivers {
			route := link{from.id, to.id}
			n.arrivalTimes[route] = max(n.arrivalTimes[route], n.cluster.now+duration)
		}
	}
}

// openConnections lets the messages of the new process p overtake those of its predecessors.
func (n *network) openConnections(p *process) {
	m := p.member
	for _, deliver := range m.oldMessages {
		if deliver != nil && n.cluster.drawPercent(50) {
			p.schedule(n.cluster.drawDuration(time.Millisecond, time.Second), func() { deliver(p.replica) })
		}
	}
	for _, peer := range n.cluster.members {
		delete(n.arrivalTimes, link{m.id, peer.id})
		delete(n.arrivalTimes, link{peer.id, m.id})
	}
}

// blockLinks drops what senders send to receivers, until the returned function is called.
func (n *network) blockLinks(senders, receivers []*member) (unblock func()) {
	addCount := func(count int) {
		for _, from := range senders {
			for _, to := range receivers {
				n.blockCounts[link{from.id, to.id}] += count
			}
		}
	}
	addCount(1)
	return func() { addCount(-1) }
}

// remoteSource reads a snapshot through the simulated network.
type remoteSource struct {
	snapshot.Session
	receiver, sender *process
}

func (p *process) getSnapshotSource(id uint64) snapshot.Source {
	return &remoteSource{receiver: p, sender: p.member.cluster.getMember(id).process}
}

func (s *remoteSource) completeRoundTrip() error {
	m := s.receiver.member
	c := m.cluster
	c.suspendWorker(m, c.drawDuration(c.networkLatency, 4*c.networkLatency))
	if s.sender == nil || !s.sender.isAlive() || !s.receiver.isAlive() || c.now < s.sender.member.pausedUntil ||
		c.network.blockCounts[link{m.id, s.sender.member.id}]+c.network.blockCounts[link{s.sender.member.id, m.id}] > 0 {
		return errUnreachable
	}
	return nil
}

func (s *remoteSource) OpenSession(ctx context.Context, minIndex uint64) (_ snapshot.Session, err error) {
	if err = s.completeRoundTrip(); err == nil {
		s.Session, err = snapshot.NewLocalSource(s.sender.replica).OpenSession(ctx, minIndex)
	}
	if err == nil {
		s.receiver.member.cluster.recordEvent("snapshot transfer", "from member %d to member %d", s.sender.member.id, s.receiver.member.id)
	}
	return s, err
}

func (s *remoteSource) ReadFile(ctx context.Context, file snapshot.File, offset int64, consume func([]byte) error) error {
	if err := s.completeRoundTrip(); err != nil {
		return err
	}
	return s.Session.ReadFile(ctx, file, offset, consume)
}
