package simulation

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func (c *cluster) startProxies(proxyCount int) {
	for index := range proxyCount {
		x := &proxy{cluster: c, index: index, disk: memfs.New(c.random.Uint64())}
		c.proxies = append(c.proxies, x)
		x.start()
	}
}

// exerciseProxies starts the clients and the faults of the proxies.
func (c *cluster) exerciseProxies() {
	if len(c.proxies) == 0 {
		return
	}
	c.repeatOnProxies(20*time.Millisecond, (*proxy).sendRandomRequest)
	c.repeatOnProxies(c.drawDuration(200*time.Millisecond, 2*time.Second), (*proxy).injectFault)
}

// repeatOnProxies calls action with a random proxy until the faults end.
func (c *cluster) repeatOnProxies(meanInterval time.Duration, action func(*proxy)) {
	c.scheduleFault(time.Duration(c.random.Int64N(int64(2*meanInterval))), func() {
		action(drawElement(&c.scheduler, c.proxies))
		c.repeatOnProxies(meanInterval, action)
	})
}

func (x *proxy) injectFault() {
	c := x.cluster
	name, duration := drawElement(&c.scheduler, []string{"kill", "wipe", "pause", "partition", "reset", "reset"}), c.drawFaultDuration()
	c.recordEvent("proxy "+name, "%v for %v", x, duration)
	switch name {
	case "kill", "wipe":
		x.kill()
		if name == "wipe" {
			x.disk = memfs.New(c.random.Uint64())
		}
		c.undoAfter(duration, x.start)
	case "pause":
		x.pausedUntil = max(x.pausedUntil, c.now+duration)
	case "partition":
		x.partitionedUntil = max(x.partitionedUntil, c.now+duration)
	case "reset":
		if x.process != nil {
			x.process.endStream()
		}
	}
}

func (x *proxy) sendRandomRequest() {
	c, p := x.cluster, x.process
	if p == nil {
		return
	}
	client := drawElement(&c.scheduler, c.workload.watchers)
	p.schedule(0, func() {
		switch c.random.IntN(5) {
		case 0:
			p.prepareWatch(client, client.exerciseStream)
		case 1:
			p.readHeldKeys(client.prefix, max(1, int64(p.getStore().GetRevision())-c.random.Int64N(20)))
		default:
			p.readCurrent(client.prefix, func() {})
		}
	})
}

// prepareWatch calls sendRequests once the proxy may handle those of client.
func (p *proxyProcess) prepareWatch(client *watcher, sendRequests func(server)) {
	ticket, release := p.cache.Synchronize(newPrefixRange(client.prefix))
	p.runAfter(ticket, func() {
		sendRequests(p)
		release()
	})
}

// readCurrent is a linearizable read. It calls onSuccess if a mirror has answered it.
func (p *proxyProcess) readCurrent(prefix string, onSuccess func()) {
	c := p.cluster
	minRevision := c.history.observedRevision
	p.runAfter(p.cache.RequestBarrier(), func() {
		if c.workload.checkRevision(p, int64(p.getStore().GetRevision()), minRevision) && p.readHeldKeys(prefix, 0) {
			onSuccess()
		}
	})
}

func (p *proxyProcess) readHeldKeys(prefix string, revision int64) (hasRead bool) {
	hasRead = p.cache.HoldsRange(newPrefixRange(prefix), kv.Revision(revision)) && p.cluster.workload.readKeys(p, prefix, revision) != 0
	if hasRead {
		p.cluster.counts["proxy read"]++
	}
	return hasRead
}

// checkProgress requires that, within recoveryTimeout, the proxy answers a linearizable read from a mirror and brings a
// watcher up to date.
func (x *proxy) checkProgress() {
	c := x.cluster
	client, revision, hasRead := drawElement(&c.scheduler, c.workload.watchers), c.history.getRevision(), false
	client.closeStream()
	client.nextRevision = max(1, revision-20)
	isDone := func() bool { return hasRead && client.nextRevision > revision }
	for deadline := c.now + recoveryTimeout; !isDone() && c.violation == nil; c.runUntil(proxyTickInterval, isDone) {
		if c.now >= deadline {
			c.reportViolation("no progress for %v: %v is at revision %d of %d", recoveryTimeout, x, x.process.getStore().GetRevision(), revision)
		}
		x.process.schedule(0, func() {
			x.process.prepareWatch(client, client.resumeStream)
			x.process.readCurrent(client.prefix, func() { hasRead = true })
		})
	}
}
