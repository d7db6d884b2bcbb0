package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/transport"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/watch"
)

const (
	dataDirectory = "/data"
	// restartDelay is how long a service manager takes to restart a process that has failed.
	restartDelay = 200 * time.Millisecond
)

var wallClockEpoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// member is a machine: what outlives a process.
type member struct {
	cluster        *cluster
	id             uint64
	disk           *memfs.FS
	process        *process // nil while the member is down
	initialMembers []*pb.Member
	isFounder      bool

	// oldMessages is indexed by a hash of the size, which keeps the rare kinds of message for longest.
	oldMessages [oldMessageCount]func(transport.Handler)

	// No process starts before downUntil, and none runs before pausedUntil.
	downUntil, pausedUntil time.Duration
	// diskStalledUntil delays every sync that starts before it.
	diskStalledUntil time.Duration
	// applyStalledUntil delays the end of every apply step that starts before it.
	applyStalledUntil time.Duration
	clockOffset       time.Duration
	// failingOperation, if set, fails once with an I/O error.
	failingOperation memfs.Operation
	// finishCrash runs when the disk reaches the crash that was scheduled on it.
	finishCrash func()

	// hasLostData is set until the member has caught up, also if it is new.
	// isCorrupted is set until it has noticed the damage.
	hasLostData, isCorrupted bool
}

func (c *cluster) addMember() *member {
	m := &member{cluster: c, id: uint64(len(c.members) + 1), disk: memfs.New(c.random.Uint64())}
	m.disk.SetClock(m)
	m.disk.SetHook(m.interceptOperation)
	c.members = append(c.members, m)
	return m
}

func (m *member) listPeerURLs() []string { return []string{fmt.Sprintf("http://member%d:2380", m.id)} }

// ReadWall implements clock.Clock.
func (m *member) ReadWall() time.Time { return wallClockEpoch.Add(m.cluster.now + m.clockOffset) }

// interceptOperation gives syncs a duration, during which the member's other workers run.
func (m *member) interceptOperation(operation memfs.Operation, name string) error {
	c := m.cluster
	if operation == memfs.OperationSync || operation == memfs.OperationSyncDirectory {
		c.suspendWorker(m, max(0, m.diskStalledUntil-c.now)+c.drawDuration(c.diskLatency/2, 4*c.diskLatency))
	}
	if operation == m.failingOperation {
		m.failingOperation = ""
		c.recordEvent("failed "+string(operation), "member %d, %s", m.id, name)
		return syscall.EIO
	}
	if operation == memfs.OperationCreate && path.Base(name) == "repair-needed" {
		m.observeRepair()
	}
	return nil
}

// observeRepair runs when the member decides to set its data aside.
func (m *member) observeRepair() {
	if !m.isCorrupted && !m.hasLostData {
		m.cluster.reportViolation("member %d discards its data, although its disk was not damaged", m.id)
	}
	m.cluster.recordEvent("repair", "member %d", m.id)
	m.isCorrupted, m.hasLostData = false, true
}

// start opens the replica, unless it is running or must stay down.
func (m *member) start() {
	c := m.cluster
	if m.process != nil || c.now < m.downUntil {
		return
	}
	p := &process{member: m, startTime: c.now}
	m.process, m.pausedUntil = p, 0
	c.network.openConnections(p)
	c.recordEvent("start", "member %d", m.id)
	var err error
	if p.replica, err = replica.Open(m.buildConfig(p)); err != nil {
		m.handleExit(err)
		return
	}
	m.isFounder = false
	p.startWorkers()
}

// startEarly ends an outage, unless the member was removed or has not been added.
func (m *member) startEarly() {
	if m.downUntil != never {
		m.downUntil = 0
		m.start()
	}
}

func (m *member) buildConfig(p *process) replica.Config {
	c := m.cluster
	return replica.Config{
		ClusterID: 1, MemberID: m.id, Name: fmt.Sprint("member", m.id), ClientURLs: []string{"http://client"},
		Members: m.initialMembers, IsFounder: m.isFounder, Policy: mvcc.Policy{Retention: c.retention},
		Directory: dataDirectory, FS: m.disk.NewProcessHandle(), Clock: p, Network: p,
		GetSnapshotSource: p.getSnapshotSource, Logger: m.newLogger(),
		OpenEngine: func(fileSystem vfs.FS, directory string) (storage.Engine, error) {
			engine, err := segment.Options{FileBytes: 2 << 10, StepBytes: 1 << 10, MinReplayCount: 20}.Open(fileSystem, directory)
			if err != nil {
				return nil, err
			}
			return &observedEngine{Engine: engine, process: p}, nil
		},
		RetainedLogBytes: c.retainedLogBytes, LogSegmentBytes: 4 << 10,
		Watch:  watch.Config{RecentBytes: 512 << c.random.IntN(8), TurnBytes: 128 << c.random.IntN(6)},
		Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)),
	}
}

func (m *member) newLogger() *slog.Logger {
	c := m.cluster
	if c.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(c.trace, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			switch attribute.Key {
			case slog.TimeKey:
				return slog.String("time", fmt.Sprintf("%.6f", c.now.Seconds()))
			case slog.LevelKey:
				return slog.Uint64("member", m.id)
			}
			return attribute
		},
	}))
}

// handleExit ends a process that has failed with err, which an injected fault must explain.
func (m *member) handleExit(err error) {
	c := m.cluster
	c.recordEvent("exit", "member %d: %v", m.id, err)
	switch {
	case m.disk.HasCrashed():
		m.finishCrash()
		return
	case errors.Is(err, replica.ErrRemoved):
		if _, isMember := c.membership.FindMember(m.id); isMember {
			c.reportViolation("member %d stopped as removed, but is a member", m.id)
		}
		m.downUntil, m.hasLostData, m.isCorrupted = never, false, false
	case errors.Is(err, consensus.ErrStateBlocksSnapshot):
		if !c.canLoseData(m, c.countStableVoters()) {
			c.violation = errOutsideFaultModel
		}
		m.hasLostData = true
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.ENOSPC):
	case errors.Is(err, replica.ErrReopen) && m.hasLostData && !errors.Is(err, consensus.ErrLogRolledBack):
	default:
		c.reportViolation("member %d failed: %w", m.id, err)
	}
	m.kill()
	m.restartAfter(restartDelay)
}

// kill ends the process at once. Its peers see their connections close.
func (m *member) kill() {
	if m.process != nil {
		m.cluster.network.closeConnections(m)
	}
	m.endProcess(m.disk.SimulateProcessKill)
}

// simulatePowerLoss ends the process without a trace on the network.
func (m *member) simulatePowerLoss() { m.endProcess(m.disk.SimulatePowerLoss) }

func (m *member) endProcess(crashDisk func()) {
	p := m.process
	m.process = nil
	crashDisk()
	if p != nil {
		p.stopWorkers()
	}
}

func (m *member) restartAfter(delay time.Duration) {
	m.downUntil = max(m.downUntil, m.cluster.now+delay)
	m.cluster.schedule(delay, m.start)
}

// getServingProcess returns nil unless the member answers clients.
func (m *member) getServingProcess() *process {
	if p := m.process; p != nil && m.cluster.now >= m.pausedUntil && p.replica.GetStatus().IsServing {
		return p
	}
	return nil
}

func (m *member) String() string { return fmt.Sprint(m.id) }
