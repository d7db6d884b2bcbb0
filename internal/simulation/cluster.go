package simulation

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// recoveryTimeout bounds the time from the end of the faults until every member serves.
const recoveryTimeout = 20 * time.Second

// windowCounts gives some seeds an admission window that a few clients fill, so that writes wait and are refused.
var windowCounts = [...]int{0, 0, 0, 0, 1, 2, 4}

// proxySeedInterval separates the seeds that have proxies.
const proxySeedInterval = 3

// prioritySeedInterval separates the seeds whose members have different leader priorities.
const prioritySeedInterval = 4

// disasterSeedInterval separates the seeds that call runDisaster in place of the independent faults.
const disasterSeedInterval = 5

// lossSeedInterval separates the seeds that call runLoss in place of the independent faults.
const lossSeedInterval = 13

// noSnapshotsSeedInterval separates the seeds whose members assume that no disk returns to a snapshot.
const noSnapshotsSeedInterval = 11

// errOutsideFaultModel ends a run, without a verdict, in which a member had to drop its data at the wrong moment.
var errOutsideFaultModel = errors.New("more than a minority has lost data")

// Result summarizes a run.
type Result struct {
	// Counts tells how often each fault, operation and notable event occurred.
	Counts map[string]int
	// Digest covers the time and size of every message. Equal seeds give equal digests.
	Digest   uint64
	Duration time.Duration
}

// Run simulates one seed and returns the first violation. If trace is not nil, it receives the faults and the
// members' logs.
func Run(seed uint64, trace io.Writer) (Result, error) {
	c := newCluster(seed, trace)
	c.largeBacklogBytes = []int64{0, 64, 0, 512, 4096}[seed%5]
	c.windowCount = windowCounts[seed%uint64(len(windowCounts))]
	c.assumesNoSnapshots = seed%noSnapshotsSeedInterval == noSnapshotsSeedInterval-1
	c.hasPriorities = seed%prioritySeedInterval == 1
	err := c.runScenario(func() {
		if seed%lossSeedInterval == lossSeedInterval-1 {
			c.foundCluster(drawElement(&c.scheduler, []int{3, 3, 3, 4, 5}))
			c.workload.checkProgress(c.listCurrentMembers, recoveryTimeout)
			c.runLoss()
			return
		}
		voterCount := drawElement(&c.scheduler, []int{1, 2, 3, 3, 3, 4, 5, 5, 5, 5, 5, 5})
		isDisaster := seed%disasterSeedInterval == disasterSeedInterval-1
		switch choice := c.random.IntN(100); {
		case isDisaster:
			c.foundCluster(drawElement(&c.scheduler, []int{1, 1, 2, 3, 3, 3, 3, 4, 5}))
			c.growCluster(0)
		case choice < 15:
			c.foundCluster(min(voterCount, drawElement(&c.scheduler, []int{1, 1, 2})))
			c.growCluster(voterCount)
		case choice < 35:
			c.foundCluster(voterCount)
			c.disruptFounding()
		default:
			c.foundCluster(voterCount)
			c.runUntil(recoveryTimeout, c.isFounded)
		}
		if seed%proxySeedInterval == 0 {
			c.startProxies(1 + c.random.IntN(3))
		}
		if isDisaster {
			c.runDisaster()
			return
		}
		c.runRandomFaults()
		if c.drawPercent(30) {
			c.checkProgressWithoutOneMember()
		} else if c.drawPercent(15) && c.isFounded() && c.countStableVoters() >= 3 && len(c.members) == c.founderCount {
			c.loseMember(drawElement(&c.scheduler, c.listCurrentMembers()))
		}
	})
	return Result{Counts: c.counts, Digest: c.network.digest, Duration: c.now}, err
}

// settings are drawn once for each run.
type settings struct {
	networkLatency, diskLatency time.Duration
	retention                   time.Duration
	retainedLogBytes            int64
	logSegmentBytes             int64
	windowCount                 int
	// minSharedBytes is that field of consensus.Config.
	minSharedBytes int
	// largeBacklogBytes is another. Scripted scenarios keep its default.
	largeBacklogBytes int64
	// assumesNoSnapshots sets that option on all members, and leaves out the faults that it excludes.
	assumesNoSnapshots bool
	hasPriorities      bool
}

type cluster struct {
	scheduler
	settings
	trace     io.Writer
	counts    map[string]int
	violation error

	members  []*member // members[i] has id i+1
	proxies  []*proxy
	network  network
	history  history
	workload workload
	faults   faultState
	// The first founderCount members found the cluster. clusterID is zero until one of them has done so.
	founderCount int
	clusterID    uint64
	// membership is the newest one that any member has applied, and the last of memberships. Those are of epoch.
	membership  membership.Membership
	memberships []membership.Membership
	epoch       uint64
	leaders     map[uint64]*process // by term
	// hasOperator lets checkProgress follow the members' advice.
	hasOperator bool
	// runningWorker is the coroutine that is executing, or nil.
	runningWorker *worker
}

func newCluster(seed uint64, trace io.Writer) *cluster {
	c := &cluster{trace: trace, counts: map[string]int{}, leaders: map[uint64]*process{}}
	c.random = rand.New(rand.NewPCG(seed, 0))
	c.settings = settings{
		networkLatency:   c.drawDuration(50*time.Microsecond, 10*time.Millisecond),
		diskLatency:      c.drawDuration(100*time.Microsecond, 10*time.Millisecond),
		retention:        c.drawDuration(500*time.Millisecond, 16*time.Second),
		retainedLogBytes: 256 << c.random.IntN(10),
		logSegmentBytes:  4 << 10,
		minSharedBytes:   []int{0, 0, 1, 0, 0, 100}[seed%6],
	}
	c.network = network{
		cluster: c, blockCounts: map[link]int{}, discardCounts: map[link]int{}, arrivalTimes: map[link]time.Duration{},
	}
	c.history, c.workload = newHistory(c), workload{cluster: c}
	return c
}

// runScenario runs scenario, ends its faults, and checks that the cluster recovers.
func (c *cluster) runScenario(scenario func()) (err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			c.reportViolation("panic: %v\n%s", recovered, debug.Stack())
		}
		for _, m := range c.members {
			m.kill()
		}
		for _, x := range c.proxies {
			x.kill()
		}
		if err = c.violation; errors.Is(err, errOutsideFaultModel) {
			c.counts["run outside the fault model"]++
			err = nil
		} else if errors.Is(err, errRescueAdvised) {
			err = nil
		}
	}()
	scenario()
	c.endFaults()
	c.hasOperator = true
	c.workload.checkProgress(c.listSurvivors, recoveryTimeout)
	for _, x := range c.proxies {
		x.checkProgress()
	}
	return nil
}

func (c *cluster) foundCluster(memberCount int) {
	c.founderCount = memberCount
	for range memberCount {
		m := c.addMember()
		c.membership.Members = append(c.membership.Members, membership.Member{ID: m.raftID, PeerURLs: m.listPeerURLs()})
	}
	for _, m := range c.members {
		m.extendInitialCluster()
		m.start()
	}
	c.recordEvent("found cluster", "%d members, %+v", memberCount, c.settings)
}

// runUntil runs events until isDone, which may be nil, returns true, and reports whether it did within timeout.
func (c *cluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := c.now + timeout; c.violation == nil; {
		if isDone != nil && isDone() {
			return true
		}
		if !c.runNextEvent(deadline) {
			break
		}
	}
	return false
}

func (c *cluster) runFor(duration time.Duration) { c.runUntil(duration, nil) }

func (c *cluster) reportViolation(format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf("at %v: %w", c.now, fmt.Errorf(format, arguments...))
		c.recordEvent("violation", "%v", c.violation)
	}
}

func (c *cluster) recordEvent(name, format string, arguments ...any) {
	c.counts[name]++
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%11.6f %s: %s\n", c.now.Seconds(), name, fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) getMember(raftID uint64) *member {
	return c.members[slices.IndexFunc(c.members, func(m *member) bool { return m.raftID == raftID })]
}

// findHost returns the newest member at address.
func (c *cluster) findHost(address uint64) (host *member) {
	for _, m := range c.members {
		if m.address == address {
			host = m
		}
	}
	return host
}

func (c *cluster) isMember(m *member) bool {
	_, isListed := c.membership.FindMember(m.raftID)
	return isListed
}

// listCurrentMembers returns the members that have been added and not removed.
func (c *cluster) listCurrentMembers() (members []*member) {
	for _, listed := range c.membership.Members {
		members = append(members, c.getMember(listed.ID))
	}
	return members
}

// findLeader returns the leader of the highest term that had one, or nil.
func (c *cluster) findLeader() *member {
	if len(c.leaders) == 0 {
		return nil
	}
	return c.getMember(c.leaders[slices.Max(slices.Collect(maps.Keys(c.leaders)))].raftID)
}

// observeStatus runs whenever a member has published a new status.
func (c *cluster) observeStatus(m *member, status *consensus.Status) {
	if status.LeaderID == m.process.raftID {
		switch other := c.leaders[status.Term]; {
		case other == nil:
			c.leaders[status.Term] = m.process
			c.recordEvent("election", "member %d leads term %d", m.id, status.Term)
		case other.raftID != status.LeaderID:
			c.reportViolation("members %d and %d both lead term %d", other.member.id, m.id, status.Term)
		case other != m.process:
			c.reportViolation("two processes of member %d lead term %d", m.id, status.Term)
		}
	}
	if status.Verdict.ShedsClients && !m.shedsClients {
		c.recordEvent("shedding", "member %d, for %v", m.id, status.Verdict.Cause)
	}
	m.shedsClients = status.Verdict.ShedsClients
	if status.AppliedEpoch > c.epoch || status.AppliedEpoch == c.epoch && status.Membership.Index > c.membership.Index {
		if status.AppliedEpoch > c.epoch {
			c.epoch, c.memberships = status.AppliedEpoch, nil
		}
		previousVoterCount := len(c.membership.ListVoterIDs())
		c.adoptMembership(status.Membership)
		for _, other := range c.members {
			other.maxVoterCount = max(other.maxVoterCount, previousVoterCount)
		}
	}
	if status.IsTrusted && status.Membership.Index == c.membership.Index {
		m.maxVoterCount = 0
	}
	m.isSuperseded = m.isSuperseded && status.IsTrusted
	if status.IsTrusted && !m.isSuperseded && m.hasLostData && m.process.raftID == m.raftID {
		m.hasLostData, m.isRestored, m.knowsOfLoss = false, false, false
		c.recordEvent("recovery from data loss", "member %d", m.id)
	}
}
