package node

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/replica"
)

const environmentPrefix = "ETCD_"

// RegisterFlags defines the flags of "revstore serve" and sets c to their defaults.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	*c = Config{
		ListenPeerURLs:    URLList{{Scheme: "http", Host: "localhost:2380"}},
		HeartbeatInterval: replica.DefaultHeartbeatInterval,
		ElectionTimeout:   replica.DefaultElectionTimeout,
		HistoryRetention:  time.Hour,
	}
	flags.SortFlags = false
	flags.StringVar(&c.Name, "name", "default", "name of this member")
	flags.StringVar(&c.DataDirectory, "data-dir", "", `data directory (default "<name>.revstore")`)
	flags.Var(&c.AdvertiseClientURLs, "advertise-client-urls", "client URLs in the member list (default: the listen URLs)")
	flags.Var(&c.ListenPeerURLs, "listen-peer-urls", "URLs on which to serve other members")
	flags.Var(&c.AdvertisePeerURLs, "initial-advertise-peer-urls", "peer URLs in the member list (default: the listen URLs)")
	flags.StringVar(&c.InitialCluster, "initial-cluster", "", "name=peerURL of every member (default: only this one)")
	flags.StringVar(&c.InitialClusterState, "initial-cluster-state", "new", "new, or existing to join a cluster")
	flags.StringVar(&c.InitialClusterToken, "initial-cluster-token", bootstrap.DefaultToken, "label that all founding members must share")

	c.registerPeerTLSFlags(flags)
	c.registerEtcdTLSFlags(flags)
	c.registerServingFlags(flags)

	flags.Var((*duration)(&c.HistoryRetention), "history-retention", "how long old revisions are kept; with 0, Compact discards them as in etcd")
	flags.Var((*byteCount)(&c.QuotaBytes), "quota-backend-bytes", "storage size at which writes are refused (default: limited only by the disk)")
	flags.Var((*milliseconds)(&c.HeartbeatInterval), "heartbeat-interval", "interval of the leader's heartbeats")
	flags.Var((*milliseconds)(&c.ElectionTimeout), "election-timeout", "time without a heartbeat after which a member may start an election")

	registerCompatibilityFlags(flags)
}

// registerServingFlags defines the flags that members and proxies have in common, and sets their defaults.
func (c *Config) registerServingFlags(flags *pflag.FlagSet) {
	c.ListenClientURLs, c.LogFormat = URLList{{Scheme: "http", Host: "localhost:2379"}}, "text"
	flags.Var(&c.ListenClientURLs, "listen-client-urls", "URLs on which to serve clients")
	flags.Var(&c.ListenMetricsURLs, "listen-metrics-urls", "additional URLs that serve only metrics and health checks")
	c.ClientTLS.registerFlags(flags, "", "client")
	c.TLSProtocol.registerFlags(flags)
	flags.BoolVar(&c.AllowPlaintext, "allow-plaintext", false, "allow unauthenticated listeners (http, or https without a trusted CA file) on addresses other than loopback")
	flags.Var((*byteCount)(&c.MemoryBudget), "memory-budget", "memory for which queues, caches and responses are sized (default: the cgroup's limit, or the machine's memory)")
	flags.IntVar(&c.MaxRequestBytes, "max-request-bytes", api.DefaultMaxRequestBytes, "largest write request")
	flags.IntVar(&c.MaxTxnOps, "max-txn-ops", api.DefaultMaxTxnOps, "most operations in a transaction")
	flags.DurationVar(&c.ProgressNotifyInterval, "watch-progress-notify-interval", api.DefaultProgressNotifyInterval, "interval of progress notifications on idle watches")
	flags.Var((*logLevel)(&c.LogLevel), "log-level", "debug, info, warn or error")
	flags.Var((*logFormat)(&c.LogFormat), "log-format", "text or json")
	flags.BoolVar(&c.EnablePprof, "enable-pprof", false, "serve /debug/pprof/ on client URLs and loopback metrics URLs")
}

// ApplyEnvironment sets each flag that the command line omitted from its ETCD_* variable in environment, which has
// the format of os.Environ. It returns the names of the ETCD_* variables that match no flag.
func ApplyEnvironment(flags *pflag.FlagSet, environment []string) (unknownNames []string, err error) {
	for _, entry := range environment {
		name, value, _ := strings.Cut(entry, "=")
		suffix, hasPrefix := strings.CutPrefix(name, environmentPrefix)
		if !hasPrefix || value == "" {
			continue
		}
		flag := flags.Lookup(strings.ReplaceAll(strings.ToLower(suffix), "_", "-"))
		// Container images set ETCD_VERSION to a release number.
		if flag == nil || flag.Name == "version" || flag.Name == "help" {
			unknownNames = append(unknownNames, name)
		} else if !flag.Changed {
			if err := flags.Set(flag.Name, value); err != nil {
				return nil, fmt.Errorf("environment variable %s: %w", name, err)
			}
		}
	}
	return unknownNames, nil
}

// NewLogger returns a logger with the configured level and format.
func (c *Config) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// duration is a flag value that accepts Go's durations in any letter case.
type duration time.Duration

func (d *duration) Set(value string) error {
	parsed, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(value, " ", "")))
	if err != nil {
		return errors.New("expected a duration in h, m, s or ms, such as 90m or 24h")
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
	parsed, err := humanize.ParseBytes(digits)
	if err != nil || parsed > math.MaxInt64 {
		return errors.New("expected a number of bytes or a size such as 8GiB")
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

type logLevel slog.Level

func (l *logLevel) Set(value string) error {
	level, isKnown := map[string]slog.Level{
		"debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "warning": slog.LevelWarn,
		"error": slog.LevelError, "panic": slog.LevelError, "fatal": slog.LevelError,
	}[strings.ToLower(strings.TrimSpace(value))]
	if !isKnown {
		return errors.New("expected debug, info, warn or error")
	}
	*l = logLevel(level)
	return nil
}

func (l *logLevel) String() string { return strings.ToLower(slog.Level(*l).String()) }
func (*logLevel) Type() string     { return "level" }

type logFormat string

func (f *logFormat) Set(value string) error {
	switch value = strings.ToLower(strings.TrimSpace(value)); value {
	case "json", "text", "console":
		*f = logFormat(value)
		return nil
	}
	return errors.New("expected text or json")
}

func (f *logFormat) String() string { return string(*f) }
func (*logFormat) Type() string     { return "format" }
