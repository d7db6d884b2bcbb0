package simulation

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// lockConflicts lists, for a worker, the workers that can hold one of its mutexes while they are suspended. It starts
// only when they are idle, because blocking on a mutex would block the whole simulation.
var lockConflicts = map[string][]string{
	"apply":           {"maintenance"},
	"maintenance":     {"apply"},
	"log maintenance": {"append", "apply"},
}

// suspendableWorkers take simulated time. The other workers run each step in an instant.
var suspendableWorkers = []string{"append", "side write", "apply", "fetch", "log read", "maintenance", "identity"}

// process is one run of a member's agent and replica. It is their clock and network.
type process struct {
	// isAwaitingRepair reports that the process has no replica, and advises a rescue in its log.
	isAwaitingRepair bool
	member           *member
	fileSystem       vfs.FS
	agent            *bootstrap.Agent
	// task is the agent's coroutine before and after the life of the replica.
	task *worker
	// raftID differs from the member's if the agent has adopted that of a predecessor.
	raftID  uint64
	replica *replica.Replica
	// cancelCheck interrupts the worker that checks the identity.
	cancelCheck context.CancelFunc
	startTime   time.Duration
	workers     []*worker
	peerURLs    map[uint64][]string
	lastStatus  *consensus.Status
	// hasUncheckedJump is set from applying the first jump until the store has published it.
	hasUncheckedJump bool
}

// worker stands in for one goroutine of the replica.
type worker struct {
	consensus.Worker
	process   *process
	conflicts []*worker
	// isDue requests a step. isActive is set from the scheduling of a step until its end.
	isDue, isActive bool
	// timerCount counts the results of GetDelay, of which only the last is valid.
	timerCount int

	// These are nil unless the worker is suspendable. The coroutine yields a delay, or stepFinished.
	resume  func() (time.Duration, bool)
	stop    func()
	suspend func(time.Duration) bool
}

const stepFinished = -1

// ReadWall implements clock.Clock.
func (p *process) ReadWall() time.Time { return p.member.ReadWall() }

// ReadMonotonic implements clock.Clock.
func (p *process) ReadMonotonic() time.Duration { return p.member.cluster.now - p.startTime }

// isAlive is false from the instant of a crash, while the current call into the replica is still returning.
func (p *process) isAlive() bool { return p.member.startedProcess == p && !p.member.disk.HasCrashed() }

// schedule runs action on the process after delay, or when a pause ends. It is dropped if the process has ended.
func (p *process) schedule(delay time.Duration, action func()) {
	m := p.member
	m.cluster.schedule(delay, func() {
		switch {
		case m.startedProcess != p:
		case m.cluster.now < m.pausedUntil:
			p.schedule(m.pausedUntil-m.cluster.now+m.cluster.drawWakeDelay(), action)
		default:
			action()
			p.observeEffects()
		}
	})
}

func (s *scheduler) drawWakeDelay() time.Duration {
	return s.drawDuration(5*time.Microsecond, time.Millisecond)
}

// observeEffects runs after every call into the replica.
func (p *process) observeEffects() {
	m := p.member
	if m.startedProcess != p {
		return
	}
	if m.disk.HasCrashed() {
		m.finishCrash()
		return
	}
	if m.process == nil {
		return
	}
	p.observeDurablePosition()
	m.cluster.history.checkSupersededChangesAreHidden(p)
	if h := &m.cluster.history; p.hasUncheckedJump && h.isAfterJump(int64(p.getStore().GetRevision())) {
		p.hasUncheckedJump = false
		h.checkJump(p)
	}
	status := p.replica.GetConsensus().GetStatus()
	if status != p.lastStatus {
		if last := p.lastStatus; last != nil && (status.Term != last.Term || status.LeaderID != last.LeaderID ||
			status.IsTrusted != last.IsTrusted || status.Membership.Index != last.Membership.Index) {
			m.cluster.observeTransition(m)
		}
		p.lastStatus = status
		if m.cluster.observeStatus(m, status); status.IsStopped {
			p.schedule(0, p.exitWhenIdle)
		}
	}
	for _, w := range p.workers {
		w.startIfDue()
	}
	m.cluster.pollWokenClients(p)
}

// exitWhenIdle waits for the workers of a stopped node, as Replica.Run does.
func (p *process) exitWhenIdle() {
	p.cancelCheck()
	if slices.ContainsFunc(p.workers, func(w *worker) bool { return w.isActive }) {
		p.schedule(time.Millisecond, p.exitWhenIdle)
		return
	}
	p.closeReplica(p.replica.HandleFailure(p.replica.GetConsensus().GetFailure()))
}

func (p *process) startWorkers() {
	supervisor := consensus.Worker{Name: "supervisor", Period: replica.TickInterval, Step: func() bool { p.replica.Tick(); return false }}
	ctx, cancel := context.WithCancel(context.Background())
	p.cancelCheck = cancel
	identity := consensus.Worker{Name: "identity", Period: bootstrap.CheckInterval, Step: func() bool { p.checkIdentity(ctx); return false }}
	for _, definition := range append(p.replica.GetConsensus().ListWorkers(context.Background()), supervisor, identity) {
		// Only a leader has reads of the log, and only a slow disk side writes. Each wakes its worker.
		w := &worker{Worker: definition, process: p, isDue: definition.Name != "log read" && definition.Name != "side write"}
		p.workers = append(p.workers, w)
		if slices.Contains(suspendableWorkers, w.Name) {
			w.resume, w.stop = iter.Pull(w.runCoroutine)
		}
		if w.Period > 0 {
			p.schedule(time.Duration(p.member.cluster.random.Int64N(int64(w.Period))), w.handlePeriod)
		}
	}
	for _, w := range p.workers {
		for _, other := range p.workers {
			if slices.Contains(lockConflicts[w.Name], other.Name) {
				w.conflicts = append(w.conflicts, other)
			}
		}
	}
	p.observeEffects()
}

// runTask runs action as a coroutine, and then finish outside it, where it may end the process.
func (p *process) runTask(action, finish func()) {
	w := &worker{process: p}
	w.Step = func() bool {
		action()
		p.schedule(0, func() {
			w.stop()
			finish()
		})
		return false
	}
	w.resume, w.stop = iter.Pull(w.runCoroutine)
	p.task = w
	p.schedule(0, w.continueStep)
}

// stopWorkers lets the suspended steps return. Their file operations fail, and their messages are dropped.
func (p *process) stopWorkers() {
	if p.task != nil {
		p.task.stop()
	}
	for _, w := range p.workers {
		if w.stop != nil {
			w.stop()
		}
	}
}

func (w *worker) runCoroutine(suspend func(time.Duration) bool) {
	w.suspend = suspend
	for w.runStep(); suspend(stepFinished); {
		w.runStep()
	}
}

func (w *worker) runStep() {
	if w.Step() {
		w.isDue = true
	}
	if w.GetDelay != nil {
		w.timerCount++
		timerNumber := w.timerCount
		w.process.schedule(w.GetDelay(), func() { w.isDue = w.isDue || w.timerCount == timerNumber })
	}
}

func (w *worker) handlePeriod() {
	w.isDue = true
	w.process.schedule(w.Period, w.handlePeriod)
}

func (w *worker) startIfDue() {
	if w.isActive {
		return
	}
	if len(w.Wake) > 0 {
		<-w.Wake
		w.isDue = true
	}
	if !w.isDue || w.process.lastStatus.IsStopped || slices.ContainsFunc(w.conflicts, func(other *worker) bool { return other.isActive }) {
		return
	}
	w.isDue = false
	if w.resume == nil {
		w.runStep()
		w.process.observeEffects()
		return
	}
	w.isActive = true
	w.process.schedule(w.process.member.cluster.drawWakeDelay(), w.continueStep)
}

func (w *worker) continueStep() {
	c := w.process.member.cluster
	c.runningWorker = w
	delay, _ := w.resume()
	c.runningWorker = nil
	if m := w.process.member; w.Name == "side write" && m.process == w.process && w.process.observeDurablePosition() {
		m.sideAcknowledgementCount++
		c.counts["acknowledgement by a side write"]++
	}
	if w.isActive = delay != stepFinished; w.isActive {
		w.process.schedule(delay, w.continueStep)
	}
}

// suspendWorker lets delay pass if the caller is a suspendable worker of m.
func (c *cluster) suspendWorker(m *member, delay time.Duration) {
	w := c.runningWorker
	if w != nil && w.process == m.startedProcess {
		w.suspend(delay)
	}
}
