package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/snapshot"
)

// maxMessagesPerSecond is several times what the workload needs on one link. It catches retries without a delay.
const maxMessagesPerSecond = 1000

const oldMessageCount = 64

var errUnreachable = errors.New("peer is unreachable")

// link is one direction between two addresses.
type link struct{ from, to uint64 }

type network struct {
	cluster       *cluster
	blockCounts   map[link]int           // the number of partitions that cut each link
	arrivalTimes  map[link]time.Duration // no message that keeps its order arrives earlier
	discardCounts map[link]int           // the calls of discardMessages
	// While unreliablePercent is set, that share of the messages is lost, another duplicated, and another delayed.
	unreliablePercent int
	// replaysMessages makes each new process receive duplicates of messages to its predecessors.
	replaysMessages bool
	// emptiesProbes removes the entries from the appends to lost members, as a leader does whose log cache lacks them.
	emptiesProbes bool
	// interceptors let a scenario withhold a message, by returning true. It is sent if and when they call send.
	interceptors []func(message []byte, send func()) bool
	// messageCounts covers the second that ends at countEndTime.
	messageCounts map[link]int
	countEndTime  time.Duration
	digest        uint64
}

// SetPeers implements consensus.Network.
func (p *process) SetPeers(peerURLs map[uint64][]string, _ uint64) { p.peerURLs = peerURLs }

// Flush implements consensus.Network. Send has already scheduled the delivery.
func (*process) Flush() {}

// DiscardQueues implements consensus.Network.
func (p *process) DiscardQueues() {
	c := p.member.cluster
	for _, peer := range c.members {
		c.network.discardMessages(link{p.member.address, peer.address})
	}
	c.network.closeConnections(p.member)
}

// discardMessages drops the messages of Send that are in transit on route.
func (n *network) discardMessages(route link) {
	delete(n.arrivalTimes, route)
	n.discardCounts[route]++
}

// Send implements consensus.Network. As with the real transport, one of the two members must know the other.
func (p *process) Send(to uint64, prefix []byte, payloads ...[]byte) bool {
	c, message := p.member.cluster, slices.Concat(prefix, slices.Concat(payloads...))
	route := link{p.member.address, c.getMember(to).address}
	n, target := &c.network, c.findProcess(to)
	if !p.isAlive() || p.peerURLs[to] == nil && (target == nil || target.peerURLs[p.raftID] == nil) {
		return false
	}
	n.recordMessage(route, len(message))
	if target == nil || n.blockCounts[route] > 0 {
		// The transport may or may not have noticed yet.
		return c.drawPercent(50)
	}
	if n.emptiesProbes && target.member.isLost {
		message = removeProbeEntries(message, target.lastStatus.CommitIndex)
	}
	if message[0] == pulledEntriesKind {
		c.counts["answer with pulled entries"]++
	}
	n.applyConditions(route, message)
	from, discardCount := p.raftID, n.discardCounts[route]
	deliver := func(receiver *process) {
		if receiver.raftID == to && n.discardCounts[route] == discardCount {
			readBuffer := slices.Clone(message)
			receiver.replica.Receive(from, [][]byte{readBuffer})
			clear(readBuffer) // The transport reuses it.
		}
	}
	for _, intercept := range n.interceptors {
		if intercept(message, func() { n.sendInOrder(route, deliver) }) {
			return true
		}
	}
	if n.replaysMessages {
		target.member.oldMessages[(len(message)+int(route.from)*17)%oldMessageCount] = deliver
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

// removeProbeEntries changes only an append that its receiver answers with commitIndex in any case.
func removeProbeEntries(encoded []byte, commitIndex uint64) []byte {
	message := decodeRaftMessage(encoded)
	if message == nil || message.GetIndex() >= commitIndex {
		return encoded
	}
	message.Entries = nil
	emptied, err := proto.MarshalOptions{}.MarshalAppend(encoded[:headerBytes], message)
	if err != nil {
		panic(err)
	}
	return emptied
}

// findProcess returns the process that accepts connections for raftID, or nil.
func (c *cluster) findProcess(raftID uint64) *process {
	p := c.findHost(c.getMember(raftID).address).process
	if p == nil || p.raftID != raftID {
		return nil
	}
	return p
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

func (n *network) sendInOrder(route link, deliver func(*process)) {
	c := n.cluster
	n.arrivalTimes[route] = max(n.arrivalTimes[route], c.now+c.drawDuration(c.networkLatency/2, 2*c.networkLatency))
	n.sendAfter(route, n.arrivalTimes[route]-c.now, deliver)
}

// sendAfter delivers to whichever process runs on arrival, so a message can outlive its sender and its receiver.
func (n *network) sendAfter(route link, delay time.Duration, deliver func(*process)) {
	n.cluster.schedule(delay, func() {
		target := n.cluster.findHost(route.to).process
		if target != nil && n.blockCounts[route] == 0 {
			target.schedule(0, func() { deliver(target) })
		}
	})
}

// sendOnNewConnection delivers independently of other messages, unless the link is blocked or unreliable.
func (n *network) sendOnNewConnection(route link, sizeBytes int, deliver func()) {
	c := n.cluster
	n.recordMessage(route, sizeBytes)
	if n.blockCounts[route] == 0 && !c.drawPercent(n.unreliablePercent) {
		c.schedule(max(0, n.arrivalTimes[route]-c.now)+c.drawDuration(c.networkLatency/2, 2*c.networkLatency), deliver)
	}
}

func (n *network) closeConnections(m *member) {
	from := m.raftID
	if m.process != nil {
		from = m.process.raftID
	}
	for _, peer := range n.cluster.members {
		if peer.address != m.address {
			n.sendInOrder(link{m.address, peer.address}, func(receiver *process) { receiver.replica.HandleDisconnect(from) })
		}
	}
}

// stallLinks holds back what senders send to receivers for duration, as TCP does during a short partition.
func (n *network) stallLinks(senders, receivers []*member, duration time.Duration) {
	for _, from := range senders {
		for _, to := range receivers {
			route := link{from.address, to.address}
			n.arrivalTimes[route] = max(n.arrivalTimes[route], n.cluster.now+duration)
		}
	}
}

// replayOldMessages sends the new process p some of the messages to its predecessors.
func (n *network) replayOldMessages(p *process) {
	for _, deliver := range p.member.oldMessages {
		if deliver != nil && n.cluster.drawPercent(50) {
			p.schedule(n.cluster.drawDuration(time.Millisecond, time.Second), func() { deliver(p) })
		}
	}
}

// endStalls lets the messages of a new process of m overtake those of its predecessors.
func (n *network) endStalls(m *member) {
	for _, peer := range n.cluster.members {
		delete(n.arrivalTimes, link{m.address, peer.address})
		delete(n.arrivalTimes, link{peer.address, m.address})
	}
}

// blockLinks drops what senders send to receivers, until the returned function is called.
func (n *network) blockLinks(senders, receivers []*member) (unblock func()) {
	addCount := func(count int) {
		for _, from := range senders {
			for _, to := range receivers {
				n.blockCounts[link{from.address, to.address}] += count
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
	return &remoteSource{receiver: p, sender: p.member.cluster.findProcess(id)}
}

func (s *remoteSource) completeRoundTrip() error {
	m := s.receiver.member
	c := m.cluster
	c.suspendWorker(m, c.drawDuration(c.networkLatency, 4*c.networkLatency))
	if s.sender == nil || !s.sender.isAlive() || !s.receiver.isAlive() || c.now < s.sender.member.pausedUntil ||
		c.network.blockCounts[link{m.address, s.sender.member.address}]+c.network.blockCounts[link{s.sender.member.address, m.address}] > 0 {
		return errUnreachable
	}
	return nil
}

func (s *remoteSource) OpenSession(ctx context.Context, minIndex uint64) (_ snapshot.Session, err error) {
	if err = s.completeRoundTrip(); err == nil {
		s.Session, err = snapshot.NewLocalSource(s.sender.replica).OpenSession(ctx, minIndex)
	}
	if err == nil {
		s.receiver.member.transferCount++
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
