package catchup

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

const (
	// A source gets more requests while they wait less than maxQueueingDelay longer than its fastest one, and otherwise fewer.
	maxQueueingDelay = 50 * time.Millisecond
	// A request is repeated after timeoutFactor times the usual latency, or minTimeout. That doubles with each attempt.
	minTimeout      = 200 * time.Millisecond
	timeoutFactor   = 4
	maxTimeoutShift = 5
	// latencyWeight is the number of answers that the usual latency averages.
	latencyWeight = 8
	// A source gets no request for exclusionDuration after it has failed one.
	exclusionDuration = 2 * time.Second
	// With minFollowerCount sources among the followers, the leader's link is left to the current ones.
	minFollowerCount = 2
	// maxRateCredit is the unused time that is kept. It covers the gaps between the calls of SendRequests.
	maxRateCredit = 20 * time.Millisecond
)

// Range names the entries after PreviousIndex, up to and including Last. Logs that share Last share all of them.
type Range struct {
	PreviousIndex uint64            `json:"previousIndex"`
	Last          logentry.Position `json:"last"`
}

// queuedAppend is an append of the leader that waits for its entries, or for those of an earlier one.
type queuedAppend struct {
	Range
	message *raftpb.Message
	// sourceID was asked for the entries at requestTime. It is zero while no request is pending.
	sourceID     uint64
	requestTime  time.Duration
	attemptCount int
}

func (a *queuedAppend) hasEntries() bool { return len(a.message.GetEntries()) > 0 }

type source struct {
	pendingCount, maxPendingCount int
	minLatency, exclusionEndTime  time.Duration
}

// Puller is the follower's side of a Stream whose appends only name their entries. It requests those from several
// members, because one connection may not even carry the new writes, and returns the appends in the leader's order.
type Puller struct {
	maxPendingCount int
	queue           []*queuedAppend
	sources         map[uint64]*source
	// latency and answerBytes are moving averages.
	latency     time.Duration
	answerBytes int
	// nextRequestTime is when the earlier requests will have been answered at the permitted rate.
	nextRequestTime time.Duration
}

// NewPuller returns a Puller that has at most maxPendingCount requests pending at each source.
func NewPuller(maxPendingCount int) *Puller {
	return &Puller{maxPendingCount: maxPendingCount, sources: map[uint64]*source{}}
}

// GetQueuedCount returns the number of appends that wait.
func (p *Puller) GetQueuedCount() int { return len(p.queue) }

// GetLastIndex returns the index at which the queue ends, or zero if it is empty.
func (p *Puller) GetLastIndex() uint64 {
	if len(p.queue) == 0 {
		return 0
	}
	return p.queue[len(p.queue)-1].Last.Index
}

// AddAppend queues message, whose entries end at last, unless the queue covers them. It requests them if message has none.
func (p *Puller) AddAppend(message *raftpb.Message, last logentry.Position) {
	if last.Index > p.GetLastIndex() {
		p.queue = append(p.queue, &queuedAppend{Range: Range{message.GetIndex(), last}, message: message})
	}
}

// TakeAppend removes and returns the first append if it has its entries, and otherwise returns nil.
func (p *Puller) TakeAppend() *raftpb.Message {
	if len(p.queue) == 0 || !p.queue[0].hasEntries() {
		return nil
	}
	message := p.queue[0].message
	p.queue[0], p.queue = nil, p.queue[1:]
	return message
}

// HandleEntries takes the answer of member sourceID to a request after previousIndex. Without entries, that member
// lacks them, and isMissing is true if they are still awaited from it.
func (p *Puller) HandleEntries(now time.Duration, sourceID, previousIndex uint64, entries []*raftpb.Entry) (isMissing bool) {
	position := slices.IndexFunc(p.queue, func(queued *queuedAppend) bool {
		return queued.PreviousIndex == previousIndex && !queued.hasEntries() && (len(entries) == 0 || queued.matchesEntries(entries))
	})
	if position < 0 {
		return false
	}
	queued := p.queue[position]
	switch isAwaited := queued.sourceID == sourceID; {
	case len(entries) == 0 && isAwaited:
		p.failRequest(now, queued)
		return true
	case len(entries) == 0:
		return false
	case isAwaited:
		p.recordLatency(p.sources[sourceID], now-queued.requestTime)
	}
	queued.message.Entries = entries
	p.answerBytes += (proto.Size(queued.message) - p.answerBytes) / latencyWeight
	p.endRequest(queued)
	return false
}

func (r Range) matchesEntries(entries []*raftpb.Entry) bool {
	for offset, entry := range entries {
		if entry.GetIndex() != r.PreviousIndex+1+uint64(offset) {
			return false
		}
	}
	return logentry.GetPosition(entries[len(entries)-1]) == r.Last
}

func (p *Puller) recordLatency(sender *source, latency time.Duration) {
	p.latency += (latency - p.latency) / latencyWeight
	sender.minLatency = min(cmp.Or(sender.minLatency, latency), latency)
	if latency-sender.minLatency < maxQueueingDelay {
		sender.maxPendingCount = min(sender.maxPendingCount+1, p.maxPendingCount)
	} else {
		sender.maxPendingCount = max(sender.maxPendingCount-1, 1)
	}
}

func (p *Puller) endRequest(queued *queuedAppend) {
	if queued.sourceID != 0 {
		p.sources[queued.sourceID].pendingCount--
		queued.sourceID = 0
	}
}

func (p *Puller) failRequest(now time.Duration, queued *queuedAppend) {
	failed := p.sources[queued.sourceID]
	failed.maxPendingCount, failed.exclusionEndTime = 1, now+exclusionDuration
	p.endRequest(queued)
}

// SendRequests repeats the requests that are overdue, and sends new ones while a source has room and bytesPerSecond
// permits.
func (p *Puller) SendRequests(
	now time.Duration, bytesPerSecond float64, followerIDs []uint64, leaderID uint64, send func(sourceID uint64, requested Range),
) {
	timeout := max(minTimeout, timeoutFactor*p.latency)
	for _, queued := range p.queue {
		if queued.sourceID != 0 && now-queued.requestTime >= timeout<<min(queued.attemptCount-1, maxTimeoutShift) {
			p.failRequest(now, queued)
		}
	}
	ids := slices.DeleteFunc(slices.Clone(followerIDs), func(id uint64) bool { return now < p.getSource(id).exclusionEndTime })
	if len(ids) < minFollowerCount {
		ids = append(ids, leaderID)
	}
	for _, queued := range p.queue {
		if queued.sourceID != 0 || queued.hasEntries() {
			continue
		}
		id := slices.MaxFunc(ids, func(a, b uint64) int { return cmp.Compare(p.countFreeSlots(a), p.countFreeSlots(b)) })
		if p.countFreeSlots(id) <= 0 || now < p.nextRequestTime {
			return
		}
		p.nextRequestTime = max(p.nextRequestTime, now-maxRateCredit) + time.Duration(float64(p.answerBytes)/bytesPerSecond*float64(time.Second))
		p.sources[id].pendingCount++
		queued.sourceID, queued.requestTime, queued.attemptCount = id, now, queued.attemptCount+1
		send(id, queued.Range)
	}
}

func (p *Puller) getSource(id uint64) *source {
	if p.sources[id] == nil {
		p.sources[id] = &source{maxPendingCount: 1}
	}
	return p.sources[id]
}

func (p *Puller) countFreeSlots(id uint64) int {
	found := p.getSource(id)
	return found.maxPendingCount - found.pendingCount
}
