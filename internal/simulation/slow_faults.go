package simulation

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	throttlePeriod        = 100 * time.Millisecond
	retransmissionTimeout = 200 * time.Millisecond
	// partInterval separates the reads of a message that is still arriving.
	partInterval = 50 * time.Millisecond
	// These are specified in docs/formats/consensus.md.
	raftKind, partialAppendKind, pulledEntriesKind, headerBytes = 1, 6, 9, 9
)

// linkCondition slows a link without losing a message. Its zero value has no effect.
type linkCondition struct {
	delay          time.Duration
	bytesPerSecond int
	// stallPercent of the messages wait for retransmissionTimeout.
	stallPercent int
}

// decodeRaftMessage returns nil for a message of another kind.
func decodeRaftMessage(encoded []byte) *raftpb.Message {
	message := new(raftpb.Message)
	if encoded[0] != raftKind || proto.Unmarshal(encoded[headerBytes:], message) != nil {
		return nil
	}
	return message
}

// applyConditions delays message, which is about to be sent on route, and those behind it. Only appends take bandwidth:
// other messages are negligible beside a real workload, but would exceed the simulated one.
func (n *network) applyConditions(route link, message []byte) {
	c := n.cluster
	sender, receiver := c.findHost(route.from), c.findHost(route.to)
	condition := cmp.Or(sender.link, receiver.link)
	if condition == (linkCondition{}) {
		return
	}
	startTime := c.now + condition.delay
	if c.drawPercent(condition.stallPercent) {
		startTime += retransmissionTimeout
	}
	startTime = max(startTime, n.arrivalTimes[route])
	n.arrivalTimes[route] = startTime
	isAppend := message[0] == partialAppendKind || message[0] == pulledEntriesKind || decodeRaftMessage(message).GetType() == raftpb.MsgApp
	if condition.bytesPerSecond == 0 || !isAppend {
		return
	}
	n.arrivalTimes[route] += time.Duration(len(message)) * time.Second / time.Duration(condition.bytesPerSecond)
	for partTime := startTime + partInterval; partTime < n.arrivalTimes[route]; partTime += partInterval {
		n.sendAfter(route, partTime-c.now, func(target *process) {
			if receiver.link != (linkCondition{}) || sender.link != (linkCondition{}) {
				target.replica.HandlePartialMessage(sender.raftID)
			}
		})
	}
}

// degradeLinks applies condition to the links of m for duration, or until restore is called.
func (c *cluster) degradeLinks(m *member, condition linkCondition, duration time.Duration) (restore func()) {
	m.link = condition
	c.recordEvent("slow links", "member %d has %+v for %v", m.id, condition, duration)
	return c.undoAfter(duration, func() {
		m.link = linkCondition{}
		if condition.bytesPerSecond == 0 {
			return
		}
		// The backlog would still arrive at the low rate.
		for _, peer := range c.members {
			c.network.discardMessages(link{m.address, peer.address})
			c.network.discardMessages(link{peer.address, m.address})
		}
	})
}

// throttleMember lets m run for runPercent of each period, for duration or until restore is called.
func (c *cluster) throttleMember(m *member, runPercent int, duration time.Duration) (restore func()) {
	isRestored := false
	var pauseMember func()
	pauseMember = func() {
		if !isRestored {
			m.pausedUntil = max(m.pausedUntil, c.now+throttlePeriod*time.Duration(100-runPercent)/100)
			c.schedule(throttlePeriod, pauseMember)
		}
	}
	pauseMember()
	c.recordEvent("throttle", "member %d runs %d%% of the time for %v", m.id, runPercent, duration)
	return c.undoAfter(duration, func() { isRestored = true })
}

// slowDownMember lasts long enough for the other members to react.
func (c *cluster) slowDownMember(m *member) {
	duration := time.Second + c.drawFaultDuration()
	switch c.random.IntN(4) {
	case 0:
		c.throttleMember(m, 10+c.random.IntN(41), duration)
	case 1:
		c.degradeLinks(m, linkCondition{delay: c.drawDuration(10*time.Millisecond, 150*time.Millisecond)}, duration)
	case 2:
		c.degradeLinks(m, linkCondition{bytesPerSecond: 1000 << c.random.IntN(4)}, duration)
	default:
		c.degradeLinks(m, linkCondition{stallPercent: 5 + c.random.IntN(30)}, duration)
	}
}
