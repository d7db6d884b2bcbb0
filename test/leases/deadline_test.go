package leases

import (
	"context"
	"net"
	"net/url"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/voskar-cloud/revstore/internal/status"
)

// proxySlotCount is the number of unary calls that a proxy forwards at once.
const proxySlotCount = 512

type relayedCall func(context.Context, *grpc.ClientConn) error

func grantLease(ctx context.Context, connection *grpc.ClientConn) error {
	_, err := pb.NewLeaseClient(connection).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 60})
	return err
}

// newTxnCall returns a transaction with putCount puts. A proxy batches it if that is 1.
func newTxnCall(putCount int) relayedCall {
	request := &pb.TxnRequest{}
	for index := range putCount {
		put := &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte{'k', byte(index)}}}
		request.Success = append(request.Success, &pb.RequestOp{Request: put})
	}
	return func(ctx context.Context, connection *grpc.ClientConn) error {
		_, err := pb.NewKVClient(connection).Txn(ctx, request)
		return err
	}
}

func (c *cluster) connectClient(hostName string) *grpc.ClientConn {
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		return c.dialHost(ctx, "client", url.URL{Host: hostName}, func(accepted net.Conn) net.Conn { return accepted })
	}
	connection, err := grpc.NewClient(
		"passthrough:///"+hostName, grpc.WithContextDialer(dial), grpc.WithTransportCredentials(insecure.NewCredentials()),
	)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// requireTimeoutFromFirstHop sends call through three proxies to members that commit nothing, after delayFirstHop.
func requireTimeoutFromFirstHop(t *testing.T, call relayedCall, delayFirstHop func(*cluster, *host)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.startMembers([]string{"m1", "m2", "m3"})
		c.startProxy("last", "m1", "m2", "m3")
		c.startProxy("middle", "last")
		c.startProxy("first", "middle")
		time.Sleep(4 * time.Second)
		connection := c.connectClient("first")
		require.NoError(t, call(c.ctx, connection))
		for _, member := range c.members {
			member.syncDelayNanos.Store(int64(time.Hour))
		}
		delayFirstHop(c, c.hosts[len(c.hosts)-1])

		startTime := time.Now()
		require.ErrorIs(t, call(c.ctx, connection), rpctypes.ErrGRPCTimeout)
		require.InDelta(t, status.RequestTimeout.Seconds(), time.Since(startTime).Seconds(), 0.5)
	})
}

func TestWaitForSessionCountsTowardDeadline(t *testing.T) {
	for name, call := range map[string]relayedCall{
		"grant": grantLease, "batched write": newTxnCall(1), "unary write": newTxnCall(2),
	} {
		t.Run(name, func(t *testing.T) {
			requireTimeoutFromFirstHop(t, call, func(_ *cluster, first *host) {
				first.stallLinks(first.endpoints, true, true)
				time.Sleep(1200 * time.Millisecond)
				time.AfterFunc(1500*time.Millisecond, func() { first.stallLinks(first.endpoints, false, false) })
			})
		})
	}
}

func TestWaitForCallSlotCountsTowardDeadline(t *testing.T) {
	requireTimeoutFromFirstHop(t, grantLease, func(c *cluster, first *host) {
		connection := c.connectClient(first.name)
		for range proxySlotCount {
			go func() { _ = grantLease(c.ctx, connection) }()
		}
		time.Sleep(2 * time.Second)
	})
}
