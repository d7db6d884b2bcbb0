package target

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

const (
	startTimeout = 2 * time.Minute
	maxNodeCount = 64
	// etcdQuotaFlag lifts etcd's default quota of 2 GiB, which is below the size of the data set.
	etcdQuotaFlag = "--quota-backend-bytes=68719476736"
)

// Config selects running endpoints or a local cluster.
type Config struct {
	Endpoints      []string
	WatchEndpoints []string
	TLSFiles       transport.TLSInfo

	// Local describes the cluster to start. Its Directory is the parent of a new directory.
	Local         localcluster.Config
	ReplicaCount  int  // Non-voting members, which then serve all watches.
	KeepsData     bool // Keep the new directory.
	RelaysPeers   bool // Create Target.Peers.
	SamplesStages bool // SampleUsage also reads the metrics of Target.Endpoints.
	// PeerRoundTrip is added to the round trip between any two local members.
	PeerRoundTrip time.Duration

	ProxyCount  int    // Proxies through which all measured clients connect.
	ProxyBinary string // Default: Local.Binary, or revstore on the PATH.
	ProxyFlags  []string
	Links       LinkConfig
	Logger      *slog.Logger
}

// Target is the cluster under test.
type Target struct {
	Endpoints      []string
	WatchEndpoints []string
	TLS            *tls.Config
	Cluster        *localcluster.Cluster // nil for running endpoints.
	IsEtcd         bool                  // Known only for a local cluster.
	// Routes has one route per proxy, or else only DirectRoute. Unlike Endpoints, they pass through the links.
	Routes      []Route
	DirectRoute Route
	// MemberLinks has the link of each of Endpoints, if the scope of the links is MemberLinks.
	MemberLinks []*linkemu.Link
	Peers       *PeerNetwork

	config        Config
	directory     string
	cleanups      []func()
	sampler       sampler
	stageSamplers []*stageSampler
}

// Open starts the local cluster, if one is configured. The caller must call Close.
func Open(ctx context.Context, config Config) (*Target, error) {
	t := &Target{config: config, sampler: sampler{processes: map[int]processCounters{}, proxies: map[int]ProxyMetrics{}}}
	err := config.validateRoutes()
	switch {
	case err != nil:
	case config.Local.SyncDelay < 0 || config.PeerRoundTrip < 0:
		err = fmt.Errorf("--sync-delay is %v and --peer-round-trip is %v, expected at least 0", config.Local.SyncDelay, config.PeerRoundTrip)
	case (config.Local.Binary == "") == (len(config.Endpoints) == 0):
		err = errors.New("give either --endpoints of a running cluster or a --server program to start")
	case config.Local.Binary == "":
		err = t.useEndpoints()
	default:
		err = t.startCluster(ctx)
	}
	if err == nil {
		err = t.startRoutes(ctx)
	}
	if err == nil && config.SamplesStages {
		err = t.startStageSamplers()
	}
	if err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

func (t *Target) useEndpoints() (err error) {
	config := &t.config
	if config.ReplicaCount > 0 || config.Local.TLS || len(config.Local.ExtraFlags) > 0 || config.Local.SyncDelay+config.PeerRoundTrip > 0 {
		return errors.New("--sync-delay, --peer-round-trip, --replicas, --tls and --server-flag need --server")
	}
	usesTLS := config.TLSFiles.CertFile != "" || config.TLSFiles.TrustedCAFile != ""
	normalize := func(endpoints []string) (normalized []string) {
		for _, endpoint := range endpoints {
			endpoint = strings.ToLower(strings.TrimSpace(endpoint))
			usesTLS = usesTLS || strings.HasPrefix(endpoint, "https://")
			if _, _, splitError := net.SplitHostPort(rpc.GetAddress(endpoint)); splitError != nil {
				err = fmt.Errorf("endpoint %q is not host:port or an HTTP URL with a port", endpoint)
			}
			normalized = append(normalized, endpoint)
		}
		return normalized
	}
	t.Endpoints, t.WatchEndpoints = normalize(config.Endpoints), normalize(config.WatchEndpoints)
	if err == nil && usesTLS {
		t.TLS, err = config.TLSFiles.ClientConfig()
	}
	return err
}

func (t *Target) startCluster(ctx context.Context) (err error) {
	if files := t.config.TLSFiles; len(t.config.WatchEndpoints) > 0 || files.TrustedCAFile != "" || files.CertFile != "" || files.KeyFile != "" {
		return errors.New("--watch-endpoints, --cacert, --cert and --key need --endpoints; with --server, use --replicas and --tls")
	}
	local := t.config.Local
	if local.MemberCount < 1 || t.config.ReplicaCount < 0 || local.MemberCount+t.config.ReplicaCount > maxNodeCount {
		return fmt.Errorf("%d nodes and %d replicas: expected at least one node and at most %d in total", local.MemberCount, t.config.ReplicaCount, maxNodeCount)
	}
	if local.Binary, err = exec.LookPath(local.Binary); err != nil {
		return err
	}
	if t.IsEtcd = strings.HasPrefix(filepath.Base(local.Binary), "etcd"); t.IsEtcd {
		local.ExtraFlags = append([]string{etcdQuotaFlag}, local.ExtraFlags...)
	}
	err = t.createDirectory()
	if err != nil {
		return err
	}
	local.Directory, local.Environment = t.directory, localcluster.DivideProcessors(local.MemberCount+t.config.ReplicaCount)
	if t.config.RelaysPeers || t.config.PeerRoundTrip > 0 {
		t.Peers = newPeerNetwork(t.config.PeerRoundTrip)
		local.GetAdvertisedPeerAddress, t.cleanups = t.Peers.startProxy, append(t.cleanups, t.Peers.close)
		defer func() { t.Peers.setMembers(t.getMembers()) }()
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if t.Cluster, err = localcluster.Start(ctx, local); err != nil {
		return err
	}
	t.Endpoints, t.TLS = t.Cluster.GetEndpoints(), t.Cluster.ClientTLS
	for range t.config.ReplicaCount {
		member, err := t.Cluster.AddMember(ctx, true)
		if err == nil {
			err = t.WaitForLinearizableRead(ctx, member)
		}
		if err != nil {
			return fmt.Errorf("add replica: %w", err)
		}
		t.WatchEndpoints = append(t.WatchEndpoints, member.ClientURL)
	}
	for _, member := range t.Cluster.GetMembers() {
		t.logServer("started node", &member.Server)
	}
	return nil
}

func (t *Target) createDirectory() (err error) {
	t.directory, err = os.MkdirTemp(t.config.Local.Directory, "revbench-")
	return err
}

func (t *Target) logServer(message string, server *localcluster.Server) {
	t.config.Logger.Info(message, "pid", server.GetPID(), "endpoint", server.ClientURL, "metrics", server.MetricsURL, "log", server.LogPath)
}

func (t *Target) getMembers() []*localcluster.Member {
	if t.Cluster == nil {
		return nil
	}
	return t.Cluster.GetMembers()
}

func (t *Target) getMemberServers() (servers []*localcluster.Server) {
	for _, member := range t.getMembers() {
		servers = append(servers, &member.Server)
	}
	return servers
}

// GetProxyServers returns the proxies of t.Routes.
func (t *Target) GetProxyServers() (servers []*localcluster.Server) {
	for _, route := range t.Routes {
		if route.Proxy != nil {
			servers = append(servers, &route.Proxy.Server)
		}
	}
	return servers
}

// Close stops the local processes and removes their directory. It reports those that exited by themselves.
func (t *Target) Close() (err error) {
	for _, server := range append(t.GetProxyServers(), t.getMemberServers()...) {
		process := server.GetProcess()
		if process != nil && !process.IsRunning() {
			err = errors.Join(err, process.DescribeExit())
		}
		err = errors.Join(err, server.Kill())
	}
	if t.Cluster != nil {
		err = errors.Join(err, t.Cluster.Close())
	}
	for _, cleanup := range t.cleanups {
		cleanup()
	}
	if t.directory != "" && t.config.KeepsData {
		t.config.Logger.Info("kept the data and logs", "directory", t.directory)
	} else if t.directory != "" {
		err = errors.Join(err, os.RemoveAll(t.directory))
	}
	return err
}

// NewClient returns an ordinary client of endpoints. The caller must close it.
func NewClient(endpoints []string, tlsConfig *tls.Config, options ...grpc.DialOption) (*client.Client, error) {
	return client.New(clientv3.Config{
		Endpoints: endpoints, TLS: tlsConfig, Logger: zap.NewNop(),
		// gRPC's default backoff grows to two minutes, which would keep clients off a restarted node.
		DialOptions: append(options, grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: rpc.RetryDelay, Multiplier: 2, MaxDelay: 4 * rpc.RetryDelay},
			// This is gRPC's default, which ConnectParams would replace by zero.
			MinConnectTimeout: 20 * time.Second,
		})),
		DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 10 * time.Second,
	})
}

// WaitForLinearizableRead returns when member answers a linearizable read from its own data, or has exited.
func (t *Target) WaitForLinearizableRead(ctx context.Context, member *localcluster.Member) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if process := member.GetProcess(); process != nil {
		go func() {
			select {
			case <-process.Exited:
				cancel(process.DescribeExit())
			case <-ctx.Done():
			}
		}()
	}
	for {
		pool, err := rpc.NewPool(ctx, []string{member.ClientURL}, 0, 1, rpc.Options{TLS: t.TLS})
		if err == nil {
			_, err = pool.CallRaw(ctx, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("health")})
		}
		// A member that is not ready has forwarded the read.
		if err == nil && member.CheckReady(ctx, "non_learner") == nil || err != nil && !rpc.IsTransient(err) {
			return err
		}
		if err := rpc.Sleep(ctx, 10*time.Millisecond); err != nil {
			return fmt.Errorf("wait for a linearizable read on %s: %w", member.Name, err)
		}
	}
}

// KeepData makes Close keep the local cluster's directory.
func (t *Target) KeepData() { t.config.KeepsData = true }
