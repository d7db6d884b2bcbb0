package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/upstream"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	peerDialTimeout = 5 * time.Second
	// reopenDelay keeps a fault that recurs at once from becoming a busy loop.
	reopenDelay = 100 * time.Millisecond
)

// node holds what outlives an instance.
type node struct {
	config      Config
	logger      *slog.Logger
	clientTLS   *tlsReloader
	peerTLS     *tlsReloader
	etcdTLS     *tlsReloader
	etcdLogin   upstream.Login
	peerClient  *http.Client
	directory   *bootstrap.Directory
	agent       *bootstrap.Agent
	connections connectionLimits
	// returnedRevisions keeps the reads of all instances in order.
	returnedRevisions reads.HighWaterMark
	// These are the instances that serve peers and clients. Both are nil while the member has no open replica.
	peerInstance, clientInstance atomic.Pointer[instance]
}

// Run runs a member until ctx ends or the member is removed from its cluster, in which cases it returns nil, or
// until it fails.
func Run(ctx context.Context, config Config, logger *slog.Logger) error {
	bootstrapConfig, err := config.resolveSettings()
	if err != nil {
		return err
	}
	n, err := newNode(config, logger)
	if err != nil {
		return err
	}
	n.peerTLS, err = newTLSReloader(n.config.PeerTLS, logger)
	if err != nil {
		return fmt.Errorf("peer TLS: %w", err)
	}
	n.etcdTLS, err = newTLSReloader(config.EtcdTLS, logger)
	if err != nil {
		return fmt.Errorf("TLS for etcd: %w", err)
	}
	n.etcdLogin, err = config.EtcdLogin.readLogin()
	if err != nil {
		return err
	}

	n.directory, err = bootstrap.OpenDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer n.directory.Close()
	err = n.generateCertificates()
	if err != nil {
		return err
	}
	n.peerClient = newPeerClient(n.peerTLS)
	defer n.peerClient.CloseIdleConnections()
	bootstrapConfig.Environment, bootstrapConfig.Logger = bootstrap.System{Client: n.peerClient}, logger
	bootstrapConfig.MemberFileFS = vfs.OS{}
	bootstrapConfig.MemberFileDirectories, err = config.listMemberFileDirectories()
	if err != nil {
		return err
	}
	n.agent = bootstrap.NewAgent(n.directory, bootstrapConfig)

	closeListeners, err := n.startListeners()
	defer closeListeners()
	if err != nil {
		return err
	}
	n.notifyInitSystem()
	return n.runInstances(ctx)
}

// newNode prepares what members and proxies have in common.
func newNode(config Config, logger *slog.Logger) (n *node, err error) {
	config.MemoryBudget, err = applyMemoryBudget(config.MemoryBudget)
	if err != nil {
		return nil, err
	}
	n = &node{config: config, logger: logger}
	n.clientTLS, err = newTLSReloader(config.ClientTLS, logger)
	if err != nil {
		return nil, fmt.Errorf("client TLS: %w", err)
	}
	return n, nil
}

// newRegistry returns the registry of one instance, with the metrics of the process.
func (n *node) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registerProcessMetrics(registry)
	n.connections.registerMetrics(registry)
	registerMemoryBudget(registry, n.config.MemoryBudget)
	n.clientTLS.registerMetrics(registry, "client")
	return registry
}

// newAPIServer completes config with the node's settings.
func (n *node) newAPIServer(config api.Config) *api.Server {
	config.MaxRequestBytes, config.MaxTxnOps, config.Memory = n.config.MaxRequestBytes, n.config.MaxTxnOps, n.config.MemoryBudget
	config.Tuning, config.ProgressNotifyInterval, config.Logger = n.config.Tuning, n.config.ProgressNotifyInterval, n.logger
	server := api.NewServer(config)
	server.GRPC.HTTPHandler = n.newClientHandler(url.URL{})
	return server
}

// listMemberFileDirectories prefers the directory of the peer certificate to the parent of the data directory. It is the
// only other one that kubeadm mounts from the host, and "kubeadm reset" empties it. Under systemd, a service can write
// only to its state directories.
func (c *Config) listMemberFileDirectories() (directories []string, err error) {
	for _, path := range []string{c.PeerTLS.CertFile, c.DataDirectory} {
		if path == "" {
			continue
		}
		absolutePath, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		directories = append(directories, filepath.Dir(absolutePath))
	}
	for _, directory := range filepath.SplitList(os.Getenv("STATE_DIRECTORY")) {
		if directory != filepath.Clean(c.DataDirectory) {
			directories = append(directories, directory)
		}
	}
	return directories, nil
}

func (n *node) runInstances(ctx context.Context) error {
	for {
		err := n.runInstance(ctx)
		if errors.Is(err, vfs.ErrUnreadable) {
			err = n.agent.HandleReadError(ctx, err)
		}
		switch {
		case errors.Is(err, replica.ErrRemoved):
			n.logger.Warn("stopped: this member was removed from the cluster, and its data directory can be deleted")
			return nil
		case ctx.Err() != nil && (err == nil || errors.Is(err, ctx.Err()) || errors.Is(err, replica.ErrReopen)):
			n.logger.Info("stopped")
			return nil
		case !errors.Is(err, replica.ErrReopen):
			return err
		}
		n.logger.Warn("reopening the data directory", "cause", err)
		time.Sleep(reopenDelay)
	}
}

// newPeerClient returns a client that ignores proxy variables and uses the current certificates for each connection.
func newPeerClient(certificates *tlsReloader) *http.Client {
	dialer := &net.Dialer{Timeout: peerDialTimeout}
	return &http.Client{Transport: &http.Transport{
		DialContext: dialer.DialContext,
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			return certificates.dialTLS(ctx, dialer, network, address)
		},
		IdleConnTimeout:    30 * time.Second,
		DisableCompression: true,
	}}
}
