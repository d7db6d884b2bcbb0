package leases

import (
	"context"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/crypto/bcrypt"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/mirror"
	"github.com/voskar-cloud/revstore/internal/proxy"
	"github.com/voskar-cloud/revstore/internal/relay"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/upstream"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

const (
	clusterID    = 1
	drainTimeout = 2 * time.Second
)

// host is a member or a proxy.
type host struct {
	name string
	// endpoints are the upstream servers of a proxy, or the peers of a member.
	endpoints []string
	listener  *listener
	server    *api.Server
	// stopBackend may be called repeatedly.
	stopBackend func()

	// The fields below belong to a member. Its id is its index plus one.
	cluster        *cluster
	replica        *replica.Replica
	disk           *memfs.FS
	outboxes       []chan packet
	syncDelayNanos atomic.Int64
}

func (h *host) killProcess() {
	h.server.GRPC.Stop()
	h.stopBackend()
}

func (h *host) stopGracefully() {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	h.server.Shutdown(ctx)
	h.stopBackend()
}

// cluster has the members first in hosts, and each proxy after its endpoints.
type cluster struct {
	network
	t              *testing.T
	logger         *slog.Logger
	members, hosts []*host
	// login is that of every proxy and client. It is empty unless authentication is enabled.
	login upstream.Login
}

func (c *cluster) addHost(name string, endpoints []string) *host {
	added := &host{name: name, endpoints: endpoints, listener: c.addListener(name), cluster: c}
	c.hosts = append(c.hosts, added)
	return added
}

func (c *cluster) newUpstreamConfig(client *host) upstream.Config {
	var endpoints []url.URL
	for _, name := range client.endpoints {
		endpoints = append(endpoints, url.URL{Scheme: "http", Host: name})
	}
	return upstream.Config{
		ListEndpoints: func() []url.URL { return endpoints }, Logger: c.logger.With("host", client.name),
		Dial: func(ctx context.Context, endpoint url.URL) (net.Conn, error) {
			return c.dialHost(ctx, client.name, endpoint, func(accepted net.Conn) net.Conn {
				socket := grpcserver.NewSocket(accepted)
				socket.IsFromMember = client.replica != nil
				return socket
			})
		},
	}
}

// startHost serves with config, and runs the backend until h.stopBackend, which then calls closeBackend.
func (c *cluster) startHost(h *host, config api.Config, runBackend func(context.Context) error, closeBackend func()) {
	config.Logger, config.BcryptCost = c.logger.With("host", h.name), bcrypt.MinCost
	h.server = api.NewServer(config)
	ctx, cancel := context.WithCancel(c.ctx)
	var runner sync.WaitGroup
	runner.Go(func() { _ = runBackend(ctx) })
	go func() { _ = h.server.GRPC.Serve(h.listener) }()
	h.stopBackend = sync.OnceFunc(func() {
		cancel()
		runner.Wait()
		closeBackend()
	})
	c.t.Cleanup(h.stopGracefully)
	c.t.Cleanup(h.server.GRPC.Stop)
}

func (c *cluster) startMembers(names []string) {
	var founders []*pb.Member
	for index, name := range names {
		c.members = append(c.members, c.addHost(name, slices.Delete(slices.Clone(names), index, index+1)))
		founders = append(founders, &pb.Member{ID: uint64(index + 1), PeerURLs: []string{"http://" + name}})
	}
	for index, member := range c.members {
		member.openReplica(founders, uint64(index+1))
	}
	for index, member := range c.members {
		for receiverIndex, receiver := range c.members {
			go c.deliverMessages(member.outboxes[receiverIndex], uint64(index+1), receiver)
		}
		config := c.newUpstreamConfig(member)
		config.ClusterID = clusterID
		peers, renewer := &relay.PeerForwarder{Config: config}, relay.NewMemberRenewer(config)
		c.startHost(member, api.Config{
			Backend: member.replica, Member: member.replica, Forwarder: peers, Renewer: renewer,
		}, member.replica.Run, func() {
			peers.Close()
			renewer.Close()
			_ = member.replica.Close() // No test reopens it.
		})
	}
}

func (h *host) openReplica(founders []*pb.Member, memberID uint64) {
	for range founders {
		h.outboxes = append(h.outboxes, make(chan packet, queueLength))
	}
	h.disk = memfs.New(memberID)
	h.disk.SetHook(func(operation memfs.Operation, _ string) error {
		for startTime := time.Now(); operation == memfs.OperationSync && h.cluster.ctx.Err() == nil &&
			time.Since(startTime) < time.Duration(h.syncDelayNanos.Load()); {
			time.Sleep(linkPollInterval)
		}
		return nil
	})
	var err error
	h.replica, err = replica.Open(replica.Config{
		ClusterID: clusterID, MemberID: memberID, Name: h.name, ClientURLs: []string{"http://" + h.name},
		Members: founders, IsFounder: true, Directory: "/data", FS: h.disk.NewProcessHandle(), Clock: clock.System{},
		Network: h, OpenEngine: segment.Options{FileBytes: 256 << 10, StepBytes: 64 << 10}.Open,
		LogSegmentBytes: 256 << 10, Logger: h.cluster.logger.With("host", h.name), Registerer: prometheus.NewRegistry(),
	})
	require.NoError(h.cluster.t, err)
}

func (c *cluster) startProxy(name string, endpoints ...string) {
	added := c.addHost(name, endpoints)
	config := c.newUpstreamConfig(added)
	config.FailbackDelay, config.Login = upstream.DefaultFailbackDelay, c.login
	backend, err := proxy.Open(config, mirror.Config{
		FS: memfs.New(0).NewProcessHandle(), Clock: clock.System{}, Directory: "/ranges", Logger: config.Logger,
	})
	require.NoError(c.t, err)
	renewer := backend.NewRenewer()
	c.startHost(added, api.Config{
		Backend: backend, Proxy: backend, Forwarder: backend, Renewer: renewer,
	}, backend.Run, renewer.Close)
}

func (c *cluster) deliverMessages(outbox <-chan packet, senderID uint64, receiver *host) {
	for {
		select {
		case message := <-outbox:
			time.Sleep(time.Until(message.arrivalTime))
			if receiver.listener.closed.Err() == nil {
				receiver.replica.Receive(senderID, [][]byte{message.data})
			}
		case <-c.ctx.Done():
			return
		}
	}
}

// Send implements consensus.Network.
func (h *host) Send(receiverID uint64, prefix []byte, payloads ...[]byte) bool {
	direction := h.cluster.getLink(h.name, h.cluster.members[receiverID-1].name)
	if direction.isStalled.Load() {
		return true
	}
	select {
	case h.outboxes[receiverID-1] <- direction.newPacket(slices.Concat(prefix, slices.Concat(payloads...))):
		return true
	default:
		return false
	}
}

func (*host) SetPeers(map[uint64][]string, uint64) {}

func (*host) Flush() {}

func (*host) DiscardQueues() {}
