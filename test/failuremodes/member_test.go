package failuremodes

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/snapshot"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/watch"
)

const inboxSize = 1 << 16

// member is a machine. Its disk, address and client outlive a restart.
type member struct {
	*clientv3.Client
	cluster *cluster
	id      uint64
	address string
	disk    *memfs.FS

	inbox chan message
	// Locking deliveryGate holds back incoming messages. With isIsolated, messages are lost in both directions.
	deliveryGate sync.RWMutex
	isIsolated   atomic.Bool
	// isFailureExpected leaves the check of the replica's failure to the test.
	isFailureExpected atomic.Bool

	replica     atomic.Pointer[replica.Replica]
	hasStarted  bool
	stopProcess func()
}

type message struct {
	senderID uint64
	data     []byte
}

func newMember(c *cluster, id uint64) *member {
	address, release, err := localcluster.ReserveAddress()
	require.NoError(c.t, err)
	c.t.Cleanup(release)
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() })
	return &member{Client: client, cluster: c, id: id, address: address, disk: memfs.New(id), inbox: make(chan message, inboxSize)}
}

// start uses tiny logs, files and buffers, so that little data leads to snapshots and to watches that read storage.
func (m *member) start() {
	c := m.cluster
	var founders []*pb.Member
	for _, founder := range c.members {
		founders = append(founders, &pb.Member{ID: founder.id, PeerURLs: []string{fmt.Sprint("http://member", founder.id)}})
	}
	logger := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("member", m.id)
	opened, err := replica.Open(replica.Config{
		ClusterID: 1, MemberID: m.id, Name: fmt.Sprint("member", m.id), ClientURLs: []string{"http://" + m.address},
		Members: founders, IsFounder: !m.hasStarted, Policy: mvcc.Policy{Retention: c.retention},
		Directory: "/data", FS: m.disk.NewProcessHandle(), Clock: clock.System{}, Network: m,
		OpenEngine: segment.Options{FileBytes: 256 << 10, StepBytes: 64 << 10}.Open,
		GetSnapshotSource: func(id uint64) snapshot.Source {
			return snapshot.NewLocalSource(&fetchProvider{source: c.members[id-1]})
		},
		Logger: logger, Registerer: prometheus.NewRegistry(),
		RetainedLogBytes: retainedLogBytes, LogSegmentBytes: retainedLogBytes / 4,
		Watch: watch.Config{RecentBytes: 64 << 10, ReplayBytes: 1 << 20, TurnBytes: 16 << 10},
	})
	require.NoError(c.t, err)
	listener, err := net.Listen("tcp", m.address)
	require.NoError(c.t, err)
	server := api.NewServer(api.Config{Backend: opened, Member: opened, Logger: logger})
	m.hasStarted = true
	m.replica.Store(opened)

	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { _ = server.GRPC.Serve(listener) })
	goroutines.Go(func() { m.deliverMessages(ctx, opened) })
	goroutines.Go(func() {
		err := opened.Run(ctx)
		if m.replica.Load() == opened && !m.isFailureExpected.Load() {
			assert.NoError(c.t, err, "member %d failed", m.id)
		}
	})
	m.stopProcess = func() {
		cancel()
		server.GRPC.Stop()
		goroutines.Wait()
		_ = opened.Close() // The disk is already gone.
	}
}

// crash ends the member's process. crashDisk is a method of its disk.
func (m *member) crash(crashDisk func()) {
	if m.replica.Swap(nil) != nil {
		crashDisk()
		m.stopProcess()
	}
}

func (m *member) kill() { m.crash(m.disk.SimulateProcessKill) }

func (m *member) restartAfterPowerLoss() {
	m.crash(m.disk.SimulatePowerLoss)
	m.start()
	m.waitUntilServing()
}

func (m *member) waitUntilServing() {
	m.cluster.waitUntil("the member serves", func() bool { return m.replica.Load().GetStatus().IsServing })
	m.ActiveConnection().ResetConnectBackoff()
}

// stallOperations blocks the given operations of the disk until the returned function is called.
func (m *member) stallOperations(operations ...memfs.Operation) (resume func()) {
	resumed := make(chan struct{})
	m.disk.SetHook(func(operation memfs.Operation, _ string) error {
		if slices.Contains(operations, operation) {
			<-resumed
		}
		return nil
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	m.cluster.t.Cleanup(resume)
	return resume
}

// holdMessages delays the incoming messages until the returned function is called.
func (m *member) holdMessages() (release func()) {
	m.deliveryGate.Lock()
	release = sync.OnceFunc(m.deliveryGate.Unlock)
	m.cluster.t.Cleanup(release)
	return release
}

// saveCheckpoint makes the applied state durable, after which the log before it can be truncated.
func (m *member) saveCheckpoint() {
	opened := m.replica.Load()
	appliedIndex := opened.GetConsensus().GetAppliedIndex()
	m.cluster.waitUntil("a checkpoint is durable", func() bool { return opened.GetConsensus().RequestCheckpoint(appliedIndex) })
}

func (m *member) deliverMessages(ctx context.Context, receiver *replica.Replica) {
	for {
		select {
		case received := <-m.inbox:
			m.deliveryGate.RLock()
			receiver.Receive(received.senderID, [][]byte{received.data})
			m.deliveryGate.RUnlock()
			time.Sleep(time.Duration(m.cluster.deliveryInterval.Load()))
		case <-ctx.Done():
			return
		}
	}
}

// Send implements consensus.Network.
func (m *member) Send(to uint64, prefix []byte, payloads ...[]byte) bool {
	receiver := m.cluster.members[to-1]
	if m.isIsolated.Load() || receiver.isIsolated.Load() || m.replica.Load() == nil || receiver.replica.Load() == nil {
		return false
	}
	select {
	case receiver.inbox <- message{m.id, slices.Concat(prefix, slices.Concat(payloads...))}:
		return true
	default:
		return false
	}
}

// SetPeers implements consensus.Network.
func (m *member) SetPeers(map[uint64][]string, uint64) {}

func (*member) Flush() {}

func (*member) DiscardQueues() {}

// fetchProvider is the snapshot.Provider of one call of FetchSnapshot.
type fetchProvider struct {
	source    *member
	countOnce sync.Once
}

func (p *fetchProvider) AcquireSnapshot(ctx context.Context, minIndex uint64) (storage.Snapshot, error) {
	c, opened := p.source.cluster, p.source.replica.Load()
	if opened == nil {
		return nil, errors.New("the member is down")
	}
	acquired, err := opened.AcquireSnapshot(ctx, minIndex)
	if err != nil {
		return nil, err
	}
	p.countOnce.Do(func() { c.fetchCount.Add(1) })
	hook := c.transferHook.Load()
	if hook != nil {
		(*hook)(ctx)
	}
	return acquired, nil
}
