package node

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/units"
)

// RegisterFlags defines the flags of "revstore serve" and sets c to their defaults.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	*c = Config{
		ListenPeerURLs:    URLList{{Scheme: "http", Host: "localhost:2380"}},
		HeartbeatInterval: replica.DefaultHeartbeatInterval,
		HistoryRetention:  time.Hour,
	}
	flags.SortFlags = false
	flags.String(configFileFlag, "", "etcd's YAML configuration, which replaces its flags and environment variables")
	flags.StringVar(&c.Name, "name", "default", "name of this member")
	flags.StringVar(&c.DataDirectory, "data-dir", "", `data directory (default "<name>.revstore")`)
	flags.Var(&c.AdvertiseClientURLs, "advertise-client-urls", "client URLs in the member list (default: the listen URLs)")
	flags.Var(&c.ListenClientHTTPURLs, "listen-client-http-urls", "additional client URLs that serve no gRPC")
	flags.Var(&c.ListenPeerURLs, "listen-peer-urls", "URLs on which to serve other members")
	flags.Var(&c.AdvertisePeerURLs, "initial-advertise-peer-urls", "peer URLs in the member list (default: the listen URLs)")
	flags.StringVar(&c.InitialCluster, "initial-cluster", "", "name=peerURL of every member (default: only this one)")
	flags.StringVar(&c.InitialClusterState, "initial-cluster-state", "new", "new, or existing to join a cluster")
	flags.StringVar(&c.InitialClusterToken, "initial-cluster-token", bootstrap.DefaultToken, "label that all founding members must share")

	c.registerPeerTLSFlags(flags)
	c.registerEtcdTLSFlags(flags)
	c.registerServingFlags(flags)

	flags.Var((*duration)(&c.HistoryRetention), "history-retention", "how long old revisions are kept; with 0, Compact discards them as in etcd")
	flags.BoolVar(&c.HoldClusterVersion, "hold-cluster-version", false,
		`keep the data readable by the previous release until "revctl cluster-version finalize"`)
	// This lets a majority resume unattended after a power loss. It is off because a restored snapshot can then lose
	// writes; turn it on where block devices are never rolled back. See journal/unattended-recovery.md.
	flags.BoolVar(&c.AssumeNoDiskSnapshots, "assume-no-disk-snapshots", false,
		"resume after a reboot of a majority without an attestation; never roll back a disk or file system then")
	// This is off because etcd clients should read the whole window. Kubernetes' conformance test of expired continue
	// tokens needs it. See journal/etcd-behaviour.md.
	flags.BoolVar(&c.HideCompactedRevisions, "hide-compacted-revisions", false, "let Compact hide revisions from the etcd API; the History service and revctl keep them")
	c.AutoCompaction.registerFlags(flags)
	flags.Var((*byteCount)(&c.QuotaBytes), "quota-backend-bytes", "storage size at which writes are refused (default: limited only by the disk)")
	flags.IntVar(&c.Tuning.MaxLearnerCount, "max-learners", 0, "most learners (default: no limit)")
	flags.Var((*milliseconds)(&c.HeartbeatInterval), "heartbeat-interval", "interval of the leader's heartbeats")
	flags.Var((*milliseconds)(&c.ElectionTimeout), "election-timeout", "time without a heartbeat after which a member may start an election (default: 400, or 10 heartbeats if that is fewer than 5)")
	flags.Int32Var(&c.LeaderPriority, "leader-priority", 0, "leadership moves to the healthy voter with the highest value")
	// It cuts the p99 beside a slow follower from 91 to 17 ms, but can delay the calls of a client without another route by
	// 15 s. It suits clients that list all members themselves. See journal/bugs/shedding-stalls-http2-balancer.md.
	flags.BoolVar(&c.ShedClients, "shed-clients", false,
		"move clientv3 to its other endpoints while this member is slow; unsafe behind a load balancer")

	registerCompatibilityFlags(flags)
}

// registerServingFlags defines the flags that members and proxies have in common, and sets their defaults.
func (c *Config) registerServingFlags(flags *pflag.FlagSet) {
	c.ListenClientURLs = URLList{{Scheme: "http", Host: "localhost:2379"}}
	flags.Var(&c.ListenClientURLs, "listen-client-urls", "URLs on which to serve clients")
	flags.Var(&c.ListenMetricsURLs, "listen-metrics-urls", "additional URLs that serve only metrics and health checks")
	flags.BoolVar(&c.ReusePort, "socket-reuse-port", false, "set SO_REUSEPORT on the listeners")
	c.Gateway.registerFlags(flags)
	c.ClientTLS.registerFlags(flags, "", "client")
	c.TLSProtocol.registerFlags(flags)
	flags.BoolVar(&c.AllowPlaintext, "allow-plaintext", false, "allow unauthenticated listeners (http, or https without a trusted CA file) on addresses other than loopback")
	flags.Var((*byteCount)(&c.MemoryBudget), "memory-budget", "memory for which queues, caches and responses are sized (default: the cgroup's limit, or the machine's memory)")
	flags.IntVar(&c.MaxRequestBytes, "max-request-bytes", api.DefaultMaxRequestBytes, "largest write request")
	flags.IntVar(&c.MaxTxnOps, "max-txn-ops", api.DefaultMaxTxnOps, "most operations in a transaction")
	flags.DurationVar(&c.ProgressNotifyInterval, "watch-progress-notify-interval", api.DefaultProgressNotifyInterval, "interval of progress notifications on idle watches")
	flags.IntVar(&c.Tuning.MaxCallCount, "max-concurrent-streams", 0, "most calls on one connection (default and maximum: 65536)")
	flags.DurationVar(&c.Tuning.KeepaliveInterval, "grpc-keepalive-interval", 0, "silence after which a client is pinged (default 2h)")
	flags.DurationVar(&c.Tuning.KeepaliveTimeout, "grpc-keepalive-timeout", 0, "time in which a client must answer that ping (default 20s)")
	flags.DurationVar(&c.Tuning.MinPingInterval, "grpc-keepalive-min-time", 0, "shortest interval at which a client may ping a silent server (default 5s)")
	flags.DurationVar(&c.Tuning.SlowCallDuration, "warning-unary-request-duration", 0, "duration above which a call is logged (default: none)")
	flags.Func("metrics", "extensive (default), or basic to omit the histograms of call durations", func(value string) error {
		c.Tuning.OmitsCallDurations = strings.EqualFold(strings.TrimSpace(value), "basic")
		return nil
	})
	registerTokenFlags(flags, &c.Tuning)
	c.registerLogFlags(flags)
	flags.BoolVar(&c.EnablePprof, "enable-pprof", false, "serve /debug/pprof/ on client URLs and loopback metrics URLs")
}

// duration is a flag value that accepts Go's durations in any letter case.
type duration time.Duration

func (d *duration) Set(value string) error {
	parsed, err := units.ParseDuration(value)
	if err != nil {
		return err
	}
	*d = duration(parsed)
	return nil
}

func (d *duration) String() string { return time.Duration(*d).String() }
func (*duration) Type() string     { return "duration" }

// byteCount is a flag value that is a number of bytes, as in etcd, or a size with a unit.
type byteCount int64

func (b *byteCount) Set(value string) error {
	// etcd takes a negative quota to mean none.
	digits, isNegative := strings.CutPrefix(strings.TrimSpace(value), "-")
	parsed, err := units.ParseBytes(digits)
	if err != nil {
		return err
	}
	if *b = byteCount(parsed); isNegative {
		*b = -*b
	}
	return nil
}

func (b *byteCount) String() string { return fmt.Sprint(int64(*b)) }
func (*byteCount) Type() string     { return "bytes" }

// milliseconds is a flag value that is a number of milliseconds, as in etcd, or a duration with a unit.
type milliseconds time.Duration

func (m *milliseconds) Set(value string) error {
	value = strings.TrimSpace(value)
	if _, err := strconv.Atoi(value); err == nil {
		value += "ms"
	}
	if err := (*duration)(m).Set(value); err != nil {
		return errors.New("expected a number of milliseconds or a duration such as 400ms")
	}
	return nil
}

func (m *milliseconds) String() string { return fmt.Sprint(time.Duration(*m).Milliseconds()) }
func (*milliseconds) Type() string     { return "milliseconds" }
