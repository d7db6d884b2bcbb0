package api_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// busyCluster is a group of servers that get the same writes, each with three events of different sizes.
type busyCluster struct {
	t        *testing.T
	servers  []*testServer
	revision int64
}

var busyValueSizes = []int{60 << 10, 100, 3 << 10}

func buildBusyValue(revision int64, index int) []byte {
	return fmt.Appendf(nil, "k8s:enc:%0*d", busyValueSizes[index], revision)
}

func startBusyCluster(t *testing.T, serverCount int) *busyCluster {
	c := &busyCluster{t: t, revision: 1}
	for index := range serverCount {
		server := startTestServer(t, api.Config{})
		server.backend.updateStatus(func(member *status.Status) { member.MemberID = uint64(10 + index) })
		c.servers = append(c.servers, server)
	}
	return c
}

// writeUntil lets the later servers lag behind the earlier ones.
func (c *busyCluster) writeUntil(isDone func() bool) {
	c.t.Helper()
	for ; !isDone(); time.Sleep(20 * time.Millisecond) {
		c.revision++
		request := &pb.TxnRequest{}
		for index := range busyValueSizes {
			put := &pb.PutRequest{Key: []byte{'a' + byte(index)}, Value: buildBusyValue(c.revision, index)}
			request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		for _, server := range c.servers {
			_, err := server.kv.Txn(server.ctx, request)
			require.NoError(c.t, err)
		}
	}
}

// busyLink subscribes as a proxy does, and checks each event.
type busyLink struct {
	*upstream.FailoverClient
	revision, stripedCount, omittedCount atomic.Int64
	connections                          sync.Map
	// pausedHost holds the address of a server from which nothing arrives.
	pausedHost atomic.Value
}

// pausableConnection ignores its deadline during a pause, so the timeout of a session cannot end it.
type pausableConnection struct {
	net.Conn
	waitIfPaused func()
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	defer c.waitIfPaused()
	return c.Conn.Read(buffer)
}

func (c *busyCluster) startLink() *busyLink {
	link, config := &busyLink{}, newUpstreamConfig(c.servers...)
	config.BusyBytes = 1
	config.Dial = func(ctx context.Context, endpoint url.URL) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint.Host)
		if err != nil {
			return nil, err
		}
		link.connections.Store(connection, time.Now())
		return pausableConnection{connection, func() {
			if link.pausedHost.Load() == endpoint.Host {
				<-c.t.Context().Done()
			}
		}}, nil
	}
	link.FailoverClient = upstream.NewFailoverClient(config)
	link.revision.Store(1)
	var runners sync.WaitGroup
	c.t.Cleanup(runners.Wait)
	runners.Go(func() { _ = link.Run(c.t.Context()) })
	runners.Go(func() {
		for c.t.Context().Err() == nil {
			session, err := link.WaitForSession(c.t.Context())
			if err == nil {
				_ = link.receiveEvents(c.t, session) // The next subscription continues after the last event.
			}
		}
	})
	return link
}

func (l *busyLink) receiveEvents(t *testing.T, session *upstream.Session) error {
	ctx, cancel := context.WithCancel(session.Context)
	defer cancel()
	stream, err := l.OpenSubscription(ctx, session)
	if err != nil {
		return err
	}
	keys := kv.RangeSet{{Start: []byte("a"), End: []byte("z")}}
	_ = stream.Send(&deltapb.SubscribeRequest{StartRevision: l.revision.Load() + 1, Selection: wire.EncodeSelection(wire.Selection{Keys: keys, HeldKeys: keys})})
	for eventCount := l.revision.Load() * int64(len(busyValueSizes)); ; {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, encoded := range response.Events {
			revision, index := 1+eventCount/int64(len(busyValueSizes)), int(eventCount)%len(busyValueSizes)
			event, err := wire.ParseDeltaEvent(encoded)
			if err != nil || event.ModRevision != revision || !bytes.Equal(event.Value, buildBusyValue(revision, index)) {
				t.Errorf("event %d of revision %d is missing or wrong: %v", index, revision, err)
			}
			eventCount++
		}
		l.revision.Store(eventCount / int64(len(busyValueSizes)))
		l.stripedCount.Add(int64(len(response.StripeIndexes)))
		l.omittedCount.Add(int64(len(response.OmittedValueSizes)))
	}
}

func (c *busyCluster) requireAllEvents(links ...*busyLink) {
	c.t.Helper()
	for _, link := range links {
		require.Eventually(c.t, func() bool { return link.revision.Load() == c.revision }, testTimeout, time.Millisecond)
	}
}

func TestBusySubscriptionOutlastsTheLossOfStripe(t *testing.T) {
	t.Parallel()
	cluster := startBusyCluster(t, 1)
	link := cluster.startLink()
	cluster.writeUntil(func() bool { return link.stripedCount.Load() > 20 })
	var newest net.Conn
	var newestTime time.Time
	for connection, dialTime := range link.connections.Range {
		if dialTime.(time.Time).After(newestTime) {
			newest, newestTime = connection.(net.Conn), dialTime.(time.Time)
		}
	}
	_ = newest.Close()
	stripedCount := link.stripedCount.Load()
	cluster.writeUntil(func() bool { return link.stripedCount.Load() > stripedCount+20 })
	cluster.requireAllEvents(link)
}

func TestStripeNeedsTheTokenOfSubscription(t *testing.T) {
	server := startTestServer(t, api.Config{})
	receiveResponse := func(key, value string) error {
		stream, err := deltapb.NewDeltaClient(server.connection).Subscribe(metadata.AppendToOutgoingContext(server.ctx, key, value))
		require.NoError(t, err)
		_ = stream.Send(&deltapb.SubscribeRequest{})
		_, err = stream.Recv()
		return err
	}
	require.NoError(t, receiveResponse(rpcmeta.StripeTokenKey, "secret"))
	for _, name := range []string{"other/0", "secret", "secret/-1", "secret/8", "/0"} {
		require.Equal(t, codes.NotFound, grpcstatus.Code(receiveResponse(rpcmeta.StripeKey, name)), name)
	}
}

func TestBusyLinksSpreadAndReadValuesFromAllMembers(t *testing.T) {
	t.Parallel()
	cluster := startBusyCluster(t, 2)
	// All links start on the first server.
	cluster.servers[1].setServing(false)
	links := []*busyLink{cluster.startLink(), cluster.startLink(), cluster.startLink()}
	for _, link := range links {
		_, err := link.WaitForSession(cluster.servers[0].ctx)
		require.NoError(t, err)
	}
	cluster.servers[1].setServing(true)
	cluster.writeUntil(func() bool {
		return slices.ContainsFunc(links, func(link *busyLink) bool { return link.GetStatus().MemberID == 11 }) &&
			slices.ContainsFunc(links, func(link *busyLink) bool { return link.omittedCount.Load() > 30 })
	})
	cluster.requireAllEvents(links...)
}

func TestBusyLinkLeavesSilentServerWithoutTimeout(t *testing.T) {
	t.Parallel()
	cluster := startBusyCluster(t, 2)
	link := cluster.startLink()
	cluster.writeUntil(func() bool { return link.stripedCount.Load() > 0 })
	pausedID := link.GetStatus().MemberID
	link.pausedHost.Store(cluster.servers[pausedID-10].client.Endpoints()[0])
	cluster.writeUntil(func() bool { return link.GetStatus().MemberID != pausedID })
	cluster.requireAllEvents(link)
}
