package leases

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/upstream"
)

var (
	firstSeed     = flag.Int("seed", 0, "first seed")
	seedCount     = flag.Int("seeds", len(faults), "number of seeds; the faults take turns")
	showsLogs     = flag.Bool("logs", false, "print the logs of the servers")
	usesPasswords = flag.Bool("passwords", false, "enable authentication, and give every client a password")
)

const (
	// guaranteedTTLSeconds is the least TTL with which a lease must survive. Losses of shorter ones are only printed.
	guaranteedTTLSeconds = 10
	faultDuration        = 15 * time.Second
	// redundantProxyCount is the number of proxies, at the start of their list, that a fault can select.
	redundantProxyCount = 4
)

var leaseTTLSeconds = []int64{2, 3, 5, guaranteedTTLSeconds}

// holder is a client that renews one lease of each of leaseTTLSeconds.
type holder struct {
	endpoints []string
	// renewals are the channels of KeepAlive, which closes one if its lease is missing or unconfirmed for a TTL.
	renewals []<-chan *clientv3.LeaseKeepAliveResponse
}

func (c *cluster) startHolder(endpoints []string, startDelay time.Duration) *holder {
	time.Sleep(startDelay)
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return c.dialHost(ctx, "client", url.URL{Host: address}, func(accepted net.Conn) net.Conn { return accepted })
	}
	client, err := clientv3.New(clientv3.Config{
		Endpoints: endpoints, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)},
		Username: c.login.User, Password: c.login.Password,
	})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() })
	started := &holder{endpoints: endpoints}
	for _, ttlSeconds := range leaseTTLSeconds {
		lease, err := client.Grant(c.ctx, ttlSeconds)
		require.NoError(c.t, err)
		renewals, err := client.KeepAlive(c.ctx, lease.ID)
		require.NoError(c.t, err)
		started.renewals = append(started.renewals, renewals)
	}
	return started
}

func isChannelClosed(renewals <-chan *clientv3.LeaseKeepAliveResponse) bool {
	for {
		select {
		case _, isOpen := <-renewals:
			if !isOpen {
				return true
			}
		default:
			return false
		}
	}
}

// startTopology returns the endpoints of each client.
func (c *cluster) startTopology(random *rand.Rand) (clientEndpoints [][]string) {
	members := []string{"m1", "m2", "m3", "m4", "m5"}[:selectElement(random, []int{3, 3, 5})]
	c.startMembers(members)
	if c.login.User != "" {
		c.enableAuthentication()
	}
	c.startProxy("a1", members...)
	c.startProxy("a2", members...)
	c.startProxy("b1", "a1", "a2")
	c.startProxy("b2", "a1", "a2")
	c.startProxy("c", "b1", "b2")
	c.startProxy("one", "m1")
	c.startProxy("one2", "one")
	c.startProxy("one3", "one2")
	if c.login.User != "" {
		// A login before each stream matters most with two endpoints.
		clientEndpoints = [][]string{{"m1", "m2"}, {"m1", "m3"}, {"m2", "m3"}}
	}
	return append(clientEndpoints, [][]string{
		{"m1"},
		{"m2"},
		{"m3"},
		members, members, members,
		{"a1"},
		{"a2"},
		{"a1", "a2"},
		{"a1", "a2"},
		{"b1"},
		{"b1", "b2"},
		{"c"},
		{"one"},
		{"one", "a2"},
		{"one3"},
		{"one3", "c"},
	}...)
}

// hasRoute reports whether one of endpoints is not in failed, and is a member or has a route itself.
func (c *cluster) hasRoute(endpoints []string, failed []*host) bool {
	return slices.ContainsFunc(c.hosts, func(h *host) bool {
		return slices.Contains(endpoints, h.name) && !slices.Contains(failed, h) &&
			(h.replica != nil || c.hasRoute(h.endpoints, failed))
	})
}

func startCluster(t *testing.T) *cluster {
	time.Sleep(100 * 365 * 24 * time.Hour) // The virtual time starts in 2000, before the origin of clock.System.
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(func() { time.Sleep(5 * time.Minute) }) // The remaining goroutines wait for timers.
	c := &cluster{network: network{ctx: ctx}, t: t, logger: slog.New(slog.DiscardHandler)}
	if *showsLogs {
		c.logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	context.AfterFunc(t.Context(), cancel)
	return c
}

// listGuaranteedLosses describes the lost leases of guaranteedTTLSeconds.
func listGuaranteedLosses(t *testing.T, injected fault, random *rand.Rand, login upstream.Login) (losses []string) {
	c := startCluster(t)
	c.login = login
	clientEndpoints := c.startTopology(random)
	time.Sleep(4 * time.Second)
	holders := make([]*holder, len(clientEndpoints))
	var starts sync.WaitGroup
	for index, endpoints := range clientEndpoints {
		startDelay := drawDuration(random, 0, 2*time.Second)
		starts.Go(func() { holders[index] = c.startHolder(endpoints, startDelay) })
	}
	starts.Wait()
	time.Sleep(drawDuration(random, time.Second, 5*time.Second))
	c.logger.Info("injecting the fault")
	failed := injected.inject(c, random)
	time.Sleep(faultDuration)

	for _, current := range holders {
		for index, ttlSeconds := range leaseTTLSeconds {
			if c.hasRoute(current.endpoints, failed) && isChannelClosed(current.renewals[index]) {
				loss := fmt.Sprintf("lost a lease of %d s through %s", ttlSeconds, strings.Join(current.endpoints, ","))
				t.Logf("%s: %s", injected.name, loss)
				if ttlSeconds >= guaranteedTTLSeconds {
					losses = append(losses, loss)
				}
			}
		}
	}
	return losses
}

func simulateFault(t *testing.T, injected fault, seed int, login upstream.Login) (losses []string) {
	// With more processors, the workers of a proxy wait for a mutex, during which virtual time cannot advance.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		losses = listGuaranteedLosses(t, injected, rand.New(rand.NewPCG(uint64(seed), 0)), login)
	})
	return losses
}

func runSeed(t *testing.T, seed int, login upstream.Login) {
	injected := faults[seed%len(faults)]
	t.Run(fmt.Sprint(injected.name, ",seed=", seed), func(t *testing.T) {
		assert.Empty(t, simulateFault(t, injected, seed, login))
	})
}

func TestRenewedLeasesSurviveFaults(t *testing.T) {
	var login upstream.Login
	if *usesPasswords {
		login = rootLogin
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runSeed(t, seed, login)
	}
}
