package leases

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A fault starts with inject, which returns the hosts that can renew no lease until the end of the test.
type fault struct {
	name   string
	inject func(c *cluster, random *rand.Rand) (failed []*host)
}

var faults = []fault{
	{"member is killed", failMember((*host).killProcess)},
	{"member stops", failMember(func(h *host) { go h.stopGracefully() })},
	{"member loses its peers", failMember(func(h *host) { h.stallLinks(h.endpoints, true, true) })},
	{"member cannot send", failMember(func(h *host) { h.stallLinks(h.endpoints, true, false) })},
	{"member cannot receive", failMember(func(h *host) { h.stallLinks(h.endpoints, false, true) })},
	{"member is silent", failMember(func(h *host) { h.stallLinks(h.cluster.listHostNames(), true, true) })},
	{"proxy is killed", failProxy((*host).killProcess)},
	{"proxy stops", failProxy(func(h *host) { go h.stopGracefully() })},
	{"proxy loses its servers", failProxy(func(h *host) { h.stallLinks(h.endpoints, true, true) })},
	{"proxy cannot send", failProxy(func(h *host) { h.stallLinks(h.endpoints, true, false) })},
	{"follower loses its leader", func(c *cluster, random *rand.Rand) []*host {
		leader := c.findLeader()
		leader.stallLinks([]string{selectElement(random, leader.endpoints)}, true, true)
		return nil
	}},
	{"proxy loses one server", func(c *cluster, random *rand.Rand) []*host {
		victim := c.hosts[len(c.members)]
		victim.stallLinks([]string{selectElement(random, victim.endpoints)}, true, random.IntN(2) == 0)
		return nil
	}},
	{"disk stalls", func(c *cluster, random *rand.Rand) []*host {
		c.selectMember(random).syncDelayNanos.Store(int64(time.Hour))
		return nil
	}},
	{"all disks are slow", func(c *cluster, random *rand.Rand) []*host {
		delay := drawDuration(random, 100*time.Millisecond, 600*time.Millisecond)
		for _, member := range c.members {
			member.syncDelayNanos.Store(int64(delay))
		}
		return nil
	}},
	{"member becomes distant", func(c *cluster, random *rand.Rand) []*host {
		c.selectMember(random).delayLinks(drawDuration(random, 50*time.Millisecond, 350*time.Millisecond))
		return nil
	}},
	{"all members become distant", func(c *cluster, random *rand.Rand) []*host {
		delay := drawDuration(random, 50*time.Millisecond, 200*time.Millisecond)
		for _, member := range c.members {
			member.delayLinks(delay)
		}
		return nil
	}},
	{"proxy becomes distant", func(c *cluster, random *rand.Rand) []*host {
		c.selectProxy(random).delayLinks(drawDuration(random, 50*time.Millisecond, 350*time.Millisecond))
		return nil
	}},
	{"proxy has a growing delay", func(c *cluster, random *rand.Rand) []*host {
		victim, maxDelay := c.selectProxy(random), drawDuration(random, 500*time.Millisecond, 1500*time.Millisecond)
		for delay := time.Duration(0); delay < maxDelay; delay += 100 * time.Millisecond {
			time.AfterFunc(2*delay, func() { victim.delayLinks(delay) })
		}
		return nil
	}},
	{"proxy links stall briefly", func(c *cluster, random *rand.Rand) []*host {
		duration := drawDuration(random, 300*time.Millisecond, 1500*time.Millisecond)
		for _, victim := range c.hosts[len(c.members):] {
			victim.stallLinks(victim.endpoints, true, true)
			time.AfterFunc(duration, func() { victim.stallLinks(victim.endpoints, false, false) })
		}
		return nil
	}},
}

func selectElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}

func failMember(inject func(*host)) func(*cluster, *rand.Rand) []*host {
	return func(c *cluster, random *rand.Rand) []*host {
		victim := c.selectMember(random)
		inject(victim)
		return []*host{victim}
	}
}

func failProxy(inject func(*host)) func(*cluster, *rand.Rand) []*host {
	return func(c *cluster, random *rand.Rand) []*host {
		victim := c.selectProxy(random)
		inject(victim)
		return []*host{victim}
	}
}

// findLeader returns nil if no member leads.
func (c *cluster) findLeader() *host {
	for _, member := range c.members {
		if state := member.replica.GetStatus(); state.LeaderID == state.MemberID {
			return member
		}
	}
	return nil
}

// selectMember returns the leader with a probability of one half, whichever member that is.
func (c *cluster) selectMember(random *rand.Rand) *host {
	leaderIndex, offset := slices.Index(c.members, c.findLeader()), 1+random.IntN(len(c.members)-1)
	return c.members[(leaderIndex+random.IntN(2)*offset)%len(c.members)]
}

func (c *cluster) selectProxy(random *rand.Rand) *host {
	return selectElement(random, c.hosts[len(c.members):][:redundantProxyCount])
}

func (c *cluster) listHostNames() (names []string) {
	for _, h := range c.hosts {
		names = append(names, h.name)
	}
	return names
}

func (h *host) stallLinks(others []string, stallsOutbound, stallsInbound bool) {
	for _, other := range others {
		h.cluster.getLink(h.name, other).isStalled.Store(stallsOutbound)
		h.cluster.getLink(other, h.name).isStalled.Store(stallsInbound)
	}
}

// delayLinks adds delay to each direction between h and its endpoints.
func (h *host) delayLinks(delay time.Duration) {
	for _, other := range h.endpoints {
		h.cluster.getLink(h.name, other).addedDelayNanos.Store(int64(delay))
		h.cluster.getLink(other, h.name).addedDelayNanos.Store(int64(delay))
	}
}
