package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

const (
	dataDirectory = "/data"
	logDirectory  = dataDirectory + "/replica/log"
	// restartDelay is how long a service manager takes to restart a process that has failed.
	restartDelay = 200 * time.Millisecond
)

var wallClockEpoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// member is what outlives a process.
type member struct {
	cluster *cluster
	// id numbers the members of a run. raftID is the id in the cluster's membership, which the founding changes.
	id, raftID uint64
	// address stands for the peer URL. A member shares it with the one that it replaces.
	address uint64
	// disk holds the data directory, and systemDisk the member file.
	disk, systemDisk *memfs.FS
	// startedProcess is nil while the member is down. process is the same, but nil also while no replica is open.
	startedProcess, process *process
	// These are the command line. initialCluster is nil until the operator has written it.
	initialCluster []bootstrap.Peer
	isJoining      bool
	// hasIdentity is set when the member first opens its replica. A loss of data clears it only during the founding.
	hasIdentity bool

	// oldMessages is indexed by a hash of the size, which keeps the rare kinds of message for longest.
	oldMessages [oldMessageCount]func(*process)

	// No process starts before downUntil, and none runs before pausedUntil.
	downUntil, pausedUntil time.Duration
	// diskStalledUntil delays every sync that starts before it.
	diskStalledUntil time.Duration
	// logStalledUntil and storageStalledUntil do the same for the files of only the log, or only the storage.
	logStalledUntil, storageStalledUntil time.Duration
	extraDiskLatency                     time.Duration
	// applyStalledUntil delays the end of every apply step that starts before it.
	applyStalledUntil time.Duration
	clockOffset       time.Duration
	// link describes each direction of each of the member's links.
	link           linkCondition
	leaderPriority int32
	keepsClients   bool
	// shedsClients is that field of the last verdict.
	shedsClients bool
	// failingOperation, if set, fails once with an I/O error.
	failingOperation memfs.Operation
	// finishCrash runs when the disk reaches the crash that was scheduled on it.
	finishCrash func()

	// hasLostData is set until the member has caught up, also if it is new.
	// isCorrupted is set until it has set the damaged files aside.
	hasLostData, isCorrupted bool
	// While hasLostData is set, isRestored reports that the data is an old copy, and knowsOfLoss that the member has
	// evidence of the loss.
	isRestored, knowsOfLoss bool
	// isSuperseded reports that the data is a verified directory which the member had left, until it starts unverified.
	isSuperseded bool
	// hasStartedElsewhere reports that the member has ever run on an empty directory in place of its own.
	hasStartedElsewhere bool
	// mayUseSnapshots exempts the member from settings.assumesNoSnapshots.
	mayUseSnapshots bool
	// maxDurablePosition is the most recent end that the member's synced log has ever had.
	maxDurablePosition logentry.Position
	// sideAcknowledgementCount counts the advances of maxDurablePosition by a side write.
	sideAcknowledgementCount int
	// isLost reports that the member never returns, according to its operator.
	isLost bool
	// recordedVoterIDs are the voters that the member knew when it last updated its member file.
	recordedVoterIDs []uint64
	// restoreActions restore the copies from before each change of the voters.
	restoreActions []func()
	// maxVoterCount is the most voters of any membership that was replaced since the member was last trusted and current.
	maxVoterCount int
	// transferCount counts the snapshots that the member has started to fetch.
	transferCount int
	// isStorageHidden is set from hideStorage until the storage returns.
	isStorageHidden bool
	// hasDamagedIdentity is a corruption that outlasts a repair of the replica.
	hasDamagedIdentity bool
}

func (c *cluster) addMember() *member {
	id := uint64(len(c.members) + 1)
	m := &member{cluster: c, id: id, raftID: id, address: id, disk: memfs.New(c.random.Uint64()), systemDisk: memfs.New(c.random.Uint64())}
	if c.hasPriorities {
		m.leaderPriority, m.keepsClients = c.random.Int32N(3), m.id%2 == 0
	}
	m.attachDisk(m.disk)
	c.members = append(c.members, m)
	return m
}

func (m *member) attachDisk(disk *memfs.FS) {
	m.disk = disk
	disk.SetClock(m)
	disk.SetHook(m.interceptOperation)
}

func (m *member) listPeerURLs() []string {
	return []string{fmt.Sprintf("http://member%d:2380", m.address)}
}

func (m *member) getPeer() bootstrap.Peer {
	return bootstrap.Peer{Name: fmt.Sprint("member", m.address), URLs: m.listPeerURLs()}
}

// ReadWall implements clock.Clock.
func (m *member) ReadWall() time.Time { return wallClockEpoch.Add(m.cluster.now + m.clockOffset) }

// interceptOperation gives syncs a duration, during which the member's other workers run.
func (m *member) interceptOperation(operation memfs.Operation, name string) error {
	c := m.cluster
	if operation == memfs.OperationSync || operation == memfs.OperationSyncDirectory {
		stalledUntil := m.diskStalledUntil
		if strings.HasPrefix(name, logDirectory) {
			stalledUntil = max(stalledUntil, m.logStalledUntil)
		} else if strings.HasPrefix(name, dataDirectory+"/replica/storage") {
			stalledUntil = max(stalledUntil, m.storageStalledUntil)
		}
		c.suspendWorker(m, max(0, stalledUntil-c.now)+m.extraDiskLatency+c.drawDuration(c.diskLatency/2, 4*c.diskLatency))
	}
	if operation == m.failingOperation {
		m.failingOperation = ""
		c.recordEvent("failed "+string(operation), "member %d, %s", m.id, name)
		return syscall.EIO
	}
	if operation == memfs.OperationCreate && path.Base(name) == "repair-needed" {
		m.observeRepair()
	}
	if operation == memfs.OperationRename && strings.HasPrefix(name, dataDirectory+"/identity") {
		m.hasDamagedIdentity = false
	}
	// Until the marker is removed, a power loss can bring the damaged files back.
	if operation == memfs.OperationRemove && path.Base(name) == "repair-needed" {
		m.isCorrupted = m.hasDamagedIdentity
	}
	if operation == memfs.OperationRemove && name == dataDirectory+"/replica" {
		m.observeRepair()
		m.isCorrupted, m.hasDamagedIdentity = false, false
	}
	return nil
}

// observeRepair runs when the member decides to set its data aside, or to start without any.
func (m *member) observeRepair() {
	// A refused addition clears hasLostData, also if the operator has already started the member.
	isNew := m.id > uint64(m.cluster.founderCount) && !m.hasIdentity
	if !m.isCorrupted && !m.hasLostData && !isNew {
		m.cluster.reportViolation("member %d discards its data, although its disk was not damaged", m.id)
	}
	m.cluster.recordEvent("repair or join", "member %d", m.id)
	m.hasLostData = true
}

// start starts a process, unless one is running or the member must stay down.
func (m *member) start() {
	c := m.cluster
	if m.startedProcess != nil || c.now < m.downUntil {
		return
	}
	m.startedProcess, m.pausedUntil = &process{member: m, fileSystem: m.disk.NewProcessHandle(), startTime: c.now}, 0
	c.network.endStalls(m)
	c.recordEvent("start", "member %d", m.id)
	err := m.startedProcess.startAgent()
	if err != nil {
		m.handleExit(err)
	}
}

// startEarly ends an outage, unless the member was removed or has not been added.
func (m *member) startEarly() {
	if m.downUntil != never {
		m.downUntil = 0
		m.start()
	}
}

func (p *process) buildConfig(identity *bootstrap.Identity, directory string) replica.Config {
	m, c := p.member, p.member.cluster
	watchConfig := c.drawWatchConfig(p)
	return replica.Config{
		ClusterID: identity.Cluster.ID, MemberID: identity.MemberID, Name: identity.Name, ClientURLs: []string{"http://client"},
		Members: identity.Members, IsFounder: identity.IsFounder, Policy: mvcc.Policy{Retention: c.retention},
		IsFoundedEmpty: identity.IsFoundedEmpty, Directory: directory, FS: p.fileSystem, Clock: p, Network: p,
		GetSnapshotSource: p.getSnapshotSource, Logger: m.newLogger(),
		OpenEngine: func(fileSystem vfs.FS, directory string) (storage.Engine, error) {
			engine, err := segment.Options{FileBytes: 2 << 10, StepBytes: 1 << 10, MinReplayCount: 20}.Open(fileSystem, directory)
			if err != nil {
				return nil, err
			}
			return &observedEngine{Engine: engine, process: p}, nil
		},
		RetainedLogBytes: c.retainedLogBytes, LogSegmentBytes: c.logSegmentBytes, MinSharedBytes: c.minSharedBytes,
		LargeBacklogBytes: c.largeBacklogBytes,
		LeaderPriority:    m.leaderPriority, KeepsClients: m.keepsClients,
		Admission: watchConfig.Admission,
		Watch:     watchConfig,
		Random:    rand.New(rand.NewPCG(c.random.Uint64(), 0)),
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
		if c.isMember(m) {
			c.reportViolation("member %d stopped as removed, but is a member", m.id)
		}
		m.markRemoved()
	case errors.Is(err, consensus.ErrStateBlocksSnapshot):
		if !c.canLoseData(m, c.countStableVoters()) {
			c.violation = errOutsideFaultModel
		}
		m.hasLostData = true
	case errors.Is(err, consensus.ErrLogAbandoned) && m.isLost:
		c.counts["exit with entries that were given up"]++
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.ENOSPC):
	case errors.Is(err, replica.ErrReopen) && m.hasLostData && !errors.Is(err, consensus.ErrLogRolledBack):
	case errors.Is(err, replica.ErrReopen) && m.isSuperseded:
	case errors.Is(err, consensus.ErrIncarnationSuperseded) && m.hasStartedElsewhere:
	case errors.As(err, new(bootstrap.RejectionError)) && !c.isMember(m):
	default:
		c.reportViolation("member %d failed: %w", m.id, err)
	}
	m.kill()
	m.restartAfter(restartDelay)
}

func (m *member) markRemoved() { m.downUntil, m.hasLostData, m.isCorrupted = never, false, false }

// kill ends the process at once. Its peers see their connections close.
func (m *member) kill() {
	if m.process != nil {
		m.cluster.network.closeConnections(m)
	}
	m.endProcess((*memfs.FS).SimulateProcessKill)
}

// simulatePowerLoss ends the process without a trace on the network.
func (m *member) simulatePowerLoss() { m.endProcess((*memfs.FS).SimulatePowerLoss) }

func (m *member) endProcess(crashDisk func(*memfs.FS)) {
	p := m.startedProcess
	m.startedProcess, m.process = nil, nil
	crashDisk(m.disk)
	crashDisk(m.systemDisk)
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
