package localcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
)

// Config describes a cluster.
type Config struct {
	// Binary is the path of the revstore or etcd executable.
	Binary string
	// MemberCount is the number of founding members.
	MemberCount int
	// Directory holds a data directory and a log file per member, and the certificates. Existing data is reused.
	Directory string
	// BasePort is the first member's client port. Each member takes three consecutive ports: client, peer and
	// metrics. With 0, free ports are chosen.
	BasePort int
	// TLS generates certificates and requires mutual TLS of clients and peers.
	TLS bool
	// ExtraFlags are appended to every member's command line, so they override the generated flags.
	ExtraFlags []string
	// SyncDelay, if not zero, is added to each fsync and fdatasync of a member. It requires strace on the PATH.
	SyncDelay time.Duration
	// Environment holds additional NAME=value variables for every member.
	Environment []string
	// GetAdvertisedPeerAddress, if set, is called once per member and returns the host:port under which the other
	// members reach it, such as a proxy that forwards to listenAddress.
	GetAdvertisedPeerAddress func(memberIndex int, listenAddress string) (string, error)
}

// Cluster is a set of member and proxy processes.
type Cluster struct {
	// Authority signed the certificates of all members. It is nil without Config.TLS.
	Authority *Authority
	// Certificates are the files that members serve with; they are also valid for clients. They are empty without
	// Config.TLS.
	Certificates CertificateFiles
	// ClientTLS is nil without Config.TLS.
	ClientTLS *tls.Config

	config Config
	ports  portAllocator

	mutex     sync.Mutex // Guards the fields below.
	members   []*Member
	nextIndex int
	proxies   []*Proxy
}

// New prepares a cluster without starting its members. The caller must Close it.
func New(config Config) (*Cluster, error) {
	if config.MemberCount < 1 {
		return nil, fmt.Errorf("member count is %d, expected at least 1", config.MemberCount)
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	cluster := &Cluster{config: config, ports: portAllocator{nextFixedPort: config.BasePort}}
	if config.TLS {
		if err := cluster.generateCertificates(); err != nil {
			return nil, fmt.Errorf("generate certificates: %w", err)
		}
	}
	for range config.MemberCount {
		if _, err := cluster.appendMember(); err != nil {
			return nil, errors.Join(err, cluster.Close())
		}
	}
	for _, member := range cluster.members {
		member.flags = cluster.buildFlags(member, "new")
	}
	return cluster, nil
}

// Start starts a cluster and waits until all members are ready. The context limits only that wait.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	cluster, err := New(config)
	if err != nil {
		return nil, err
	}
	for _, member := range cluster.members {
		if err := member.Start(); err != nil {
			return nil, errors.Join(err, cluster.Close())
		}
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) generateCertificates() (err error) {
	if c.Authority, err = NewAuthority(); err != nil {
		return err
	}
	if c.Certificates, err = c.Authority.IssueCertificate(filepath.Join(c.config.Directory, "tls")); err != nil {
		return err
	}
	c.ClientTLS, err = c.Certificates.LoadClientConfig()
	return err
}

// appendMember allocates a member's ports and paths. The caller must hold c.mutex or own c exclusively.
func (c *Cluster) appendMember() (*Member, error) {
	var addresses [PortsPerMember]string
	for i := range addresses {
		var err error
		if addresses[i], err = c.ports.allocateAddress(); err != nil {
			return nil, err
		}
	}
	index := c.nextIndex
	c.nextIndex++
	advertisedPeerAddress := addresses[1]
	if c.config.GetAdvertisedPeerAddress != nil {
		var err error
		if advertisedPeerAddress, err = c.config.GetAdvertisedPeerAddress(index, addresses[1]); err != nil {
			return nil, err
		}
	}
	scheme := "http://"
	if c.config.TLS {
		scheme = "https://"
	}
	name := fmt.Sprintf("node%d", index+1)
	member := &Member{
		Server: Server{
			Name:          name,
			ClientURL:     scheme + addresses[0],
			MetricsURL:    "http://" + addresses[2],
			DataDirectory: filepath.Join(c.config.Directory, name),
			LogPath:       filepath.Join(c.config.Directory, name+".log"),
			binary:        c.config.Binary,
			syncDelay:     c.config.SyncDelay,
			environment:   c.config.Environment,
		},
		Index:         index,
		PeerURL:       scheme + advertisedPeerAddress,
		listenPeerURL: scheme + addresses[1],
		cluster:       c,
	}
	c.members = append(c.members, member)
	return member, nil
}

// buildFlags returns member's command line. The caller must hold c.mutex or own c exclusively.
func (c *Cluster) buildFlags(member *Member, clusterState string) []string {
	var initialCluster []string
	for _, peer := range c.members {
		initialCluster = append(initialCluster, peer.Name+"="+peer.PeerURL)
	}
	flags := []string{
		"--name=" + member.Name,
		"--data-dir=" + member.DataDirectory,
		"--listen-client-urls=" + member.ClientURL,
		"--advertise-client-urls=" + member.ClientURL,
		"--listen-peer-urls=" + member.listenPeerURL,
		"--initial-advertise-peer-urls=" + member.PeerURL,
		"--listen-metrics-urls=" + member.MetricsURL,
		"--initial-cluster=" + strings.Join(initialCluster, ","),
		"--initial-cluster-state=" + clusterState,
	}
	if c.config.TLS {
		for _, prefix := range []string{"--", "--peer-"} {
			flags = append(flags,
				prefix+"cert-file="+c.Certificates.CertFile,
				prefix+"key-file="+c.Certificates.KeyFile,
				prefix+"trusted-ca-file="+c.Certificates.CAFile,
				prefix+"client-cert-auth=true")
		}
	}
	return append(flags, c.config.ExtraFlags...)
}

// PrepareMember returns a stopped member that joins the existing cluster when started. The caller must first
// register its PeerURL with the Cluster API.
func (c *Cluster) PrepareMember() (*Member, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	member, err := c.appendMember()
	if err != nil {
		return nil, err
	}
	member.flags = c.buildFlags(member, "existing")
	return member, nil
}

// AddMember registers a new member with the cluster and starts it. It does not wait until the member is ready.
func (c *Cluster) AddMember(ctx context.Context, isLearner bool) (*Member, error) {
	leader, err := c.FindLeader(ctx)
	if err != nil {
		return nil, err
	}
	client, err := c.NewClient(leader)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	member, err := c.PrepareMember()
	if err != nil {
		return nil, err
	}
	addMember := client.MemberAdd
	if isLearner {
		addMember = client.MemberAddAsLearner
	}
	if _, err := addMember(ctx, []string{member.PeerURL}); err != nil {
		c.ForgetMember(member)
		return nil, fmt.Errorf("add member %s: %w", member.Name, err)
	}
	return member, member.Start()
}

// ForgetMember drops a stopped member that is not part of the cluster, so that later members do not list it.
func (c *Cluster) ForgetMember(member *Member) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members = slices.DeleteFunc(c.members, func(other *Member) bool { return other == member })
}

// GetMembers returns all members, running or not, ordered by Member.Index.
func (c *Cluster) GetMembers() []*Member {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.members)
}

// GetEndpoints returns the client URLs of all members.
func (c *Cluster) GetEndpoints() []string { return getClientURLs(c.GetMembers()) }

func getClientURLs(members []*Member) []string {
	urls := make([]string, len(members))
	for i, member := range members {
		urls[i] = member.ClientURL
	}
	return urls
}

// NewClient returns a client of the given members, or of all members if none is given. The caller must close it.
func (c *Cluster) NewClient(members ...*Member) (*clientv3.Client, error) {
	if len(members) == 0 {
		members = c.GetMembers()
	}
	return clientv3.New(clientv3.Config{Endpoints: getClientURLs(members), TLS: c.ClientTLS, Logger: zap.NewNop()})
}

// WaitUntilReady waits until every member that was started, and not stopped, killed or paused since, is ready.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, member := range c.GetMembers() {
		if member.isExpectedToRespond() {
			group.Go(func() error { return member.WaitUntilReady(ctx) })
		}
	}
	return group.Wait()
}

// FindLeader waits until a responding member reports itself as the leader of the highest reported term.
func (c *Cluster) FindLeader(ctx context.Context) (*Member, error) {
	for {
		var leader *Member
		var highestTerm uint64
		for _, member := range c.GetMembers() {
			if !member.isExpectedToRespond() {
				continue
			}
			status, err := member.GetStatus(ctx)
			if err != nil || status.RaftTerm < highestTerm {
				continue
			}
			if status.RaftTerm > highestTerm {
				leader, highestTerm = nil, status.RaftTerm
			}
			if status.Leader == status.Header.MemberId {
				leader = member
			}
		}
		if leader != nil {
			return leader, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("find leader: %w", ctx.Err())
		case <-time.After(pollInterval):
		}
	}
}

// GetServers returns all members, followed by all proxies.
func (c *Cluster) GetServers() []*Server {
	var servers []*Server
	for _, member := range c.GetMembers() {
		servers = append(servers, &member.Server)
	}
	for _, proxy := range c.GetProxies() {
		servers = append(servers, &proxy.Server)
	}
	return servers
}

// Stop stops all members and proxies gracefully and concurrently. They can be started again.
func (c *Cluster) Stop() error {
	var group errgroup.Group
	for _, server := range c.GetServers() {
		group.Go(server.Stop)
	}
	return group.Wait()
}

// Close kills all members and proxies and releases their ports. It keeps Config.Directory.
func (c *Cluster) Close() error {
	var errs []error
	for _, server := range c.GetServers() {
		errs = append(errs, server.Kill())
	}
	c.ports.releaseAll()
	return errors.Join(errs...)
}
