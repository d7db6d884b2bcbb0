package simulation

import (
	"fmt"
	"time"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mirror/mirrortest"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/watch"
)

// server is what reads, watchers and proxies use of the process of a member or of a proxy.
type server interface {
	fmt.Stringer
	clock.Clock
	isAlive() bool
	isServing() bool
	schedule(delay time.Duration, action func())
	getStore() *mvcc.Store
	getHub() *watch.Hub
	newSubscriber() *mirrortest.Subscriber
	// checkReadError reports a violation unless a fault explains err.
	checkReadError(err error)
}

func (p *process) String() string        { return fmt.Sprint("member ", p.member.id) }
func (p *process) isServing() bool       { return p.member.getServingProcess() == p }
func (p *process) getStore() *mvcc.Store { return p.replica.GetStore() }
func (p *process) getHub() *watch.Hub    { return p.replica.GetHub() }

// newAdmissionController returns a controller that never sleeps. Its delays reach the simulation through ScheduleRead.
func (c *cluster) newAdmissionController(source clock.Clock) *admission.Controller {
	return admission.NewController(admission.Config{Clock: source, Sleep: func(time.Duration) {}, WindowCount: c.windowCount})
}

func (c *cluster) drawWatchConfig(s server) watch.Config {
	return watch.Config{
		RecentBytes: 512 << c.random.IntN(8), TurnBytes: 128 << c.random.IntN(6),
		Admission:    c.newAdmissionController(s),
		ScheduleRead: func(delay time.Duration, read func()) { s.schedule(delay+c.drawWakeDelay(), read) },
	}
}

func (c *cluster) pollWokenClients(s server) {
	for _, w := range c.workload.watchers {
		if w.server == s {
			w.pollIfWoken()
		}
	}
	for _, x := range c.proxies {
		if x.process == nil {
			continue
		}
		stream := x.process.stream
		if stream != nil && stream.server == s && stream.subscriber != nil && stream.subscriber.IsPollDue() {
			stream.schedulePoll()
		}
	}
}

func newPrefixRange(prefix string) kv.Range {
	return kv.Range{Start: []byte(max(prefix, "\x00")), End: []byte(prefix + "\xff")}
}
