package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/scenario"
	"github.com/voskar-cloud/revstore/internal/bench/target"
)

func addTargetFlags(flags *pflag.FlagSet, config *target.Config) {
	flags.StringSliceVar(&config.Endpoints, "endpoints", nil, "client URLs of a running cluster")
	flags.StringVar(&config.TLSFiles.TrustedCAFile, "cacert", "", "CA certificate file, for --endpoints")
	flags.StringVar(&config.TLSFiles.CertFile, "cert", "", "client certificate file, for --endpoints")
	flags.StringVar(&config.TLSFiles.KeyFile, "key", "", "client key file, for --endpoints")
	flags.StringVar(&config.Local.Binary, "server", "", "start a local cluster of this program: revstore, etcd or a path")
	flags.IntVar(&config.Local.MemberCount, "nodes", 5, "voting members of the local cluster")
	flags.BoolVar(&config.Local.TLS, "tls", false, "use mutual TLS in the local cluster")
	flags.StringArrayVar(&config.Local.ExtraFlags, "server-flag", nil, "flag for every local member, such as --server-flag=--history-retention=5m; repeatable")
	flags.DurationVar(&config.Local.SyncDelay, "sync-delay", 0, "delay of each sync of a local member; needs strace")
	flags.DurationVar(&config.PeerRoundTrip, "peer-round-trip", 0, "additional round trip between the local members")
	flags.StringVar(&config.Local.Directory, "data-dir", "", "parent of the directory of the local cluster and the proxies (default: the temporary directory)")
	flags.BoolVar(&config.KeepsData, "keep-data", false, "keep the data and logs of the local cluster and the proxies")
}

func addRouteFlags(flags *pflag.FlagSet, config *target.Config) {
	flags.StringSliceVar(&config.WatchEndpoints, "watch-endpoints", nil, "client URLs that serve the watches (default: --endpoints)")
	flags.IntVar(&config.ReplicaCount, "replicas", 0, "non-voting members of the local cluster, which then serve all watches")
	flags.IntVar(&config.ProxyCount, "proxies", 0, "proxies that this process starts, and sends all its writes and watches through")
	flags.StringVar(&config.ProxyBinary, "proxy-program", "", "program of the proxies (default: --server, or revstore)")
	flags.StringArrayVar(&config.ProxyFlags, "proxy-flag", nil, "flag for every proxy; repeatable")
	addLinkFlags(flags, &config.Links, "")
}

func addLinkFlags(flags *pflag.FlagSet, config *target.LinkConfig, scope string) {
	flags.StringVar(&config.Scope, "link", scope, "emulate a link between clients and members, one per: "+strings.Join(target.LinkScopes, ", "))
	flags.IntVar(&config.MegabitsPerSecond, "link-mbit", 0, "rate of each direction of a link in Mbit/s (default: unlimited)")
	flags.DurationVar(&config.Delay, "link-delay", 0, "one-way delay of a link")
	flags.IntVar(&config.QueueBytes, "link-queue-bytes", 256<<10, "queue of each direction of a link")
}

func addShareFlags(flags *pflag.FlagSet, config *load.Config) {
	flags.IntVar(&config.ShareCount, "shares", 1, "number of processes of a distributed run")
	flags.IntVar(&config.ShareIndex, "share", 0, "index of this process, from 0")
	flags.StringVar(&config.RunID, "run-id", "", "unused name that all shares have in common; they start when the last one is ready")
	flags.IntSliceVar(&config.EverythingShares, "everything-shares", nil, "indexes of the shares that take the streams on everything")
	flags.DurationVar(&config.ReadyTimeout, "ready-timeout", 15*time.Minute, "limit of each wait for a proxy's warm-up or for other shares before the start")
}

func addLoadFlags(flags *pflag.FlagSet, config *load.Config, objectCount int) {
	flags.IntVar(&config.ObjectCount, "objects", objectCount, "number of objects")
	flags.IntVar(&config.ResourceCount, "resources", 100, "number of resources")
	flags.StringVar(&config.Prefix, "prefix", "/revbench", "prefix of all keys that are written or deleted")
	flags.IntVar(&config.ConnectionCount, "connections", 300, "writer connections of all shares together")
	flags.IntVar(&config.StreamCount, "streams", 500, "watch streams of all shares together")
	flags.BoolVar(&config.UsesBatches, "watch-batches", false, "watch through WatchBatches (revstore only)")
	flags.BoolVar(&config.UsesCache, "watch-cache", false, "watch through the Go client's cache; each stream holds its range in memory (revstore only)")
	flags.StringVar(&config.TracePath, "trace", "", "trace file of the trace workload (zstd-compressed JSON Lines)")
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the arrival times and key choices")
	flags.DurationVar(&config.ListInterval, "list-interval", 5*time.Minute, "interval of each API server's list in the mixed workloads; 0 disables it")
	flags.DurationVar(&config.LeaseTTL, "lease-ttl", time.Minute, "TTL of leased keys in the mixed workloads")
	flags.DurationVar(&config.RequestTimeout, "request-timeout", 15*time.Second, "time after which a request counts as an error")
	flags.IntVar(&config.MaxInFlight, "max-in-flight", 100_000, "operations in flight above which new ones count as errors")
}

func addStepFlags(flags *pflag.FlagSet, options *scenario.Options, duration time.Duration) {
	flags.IntSliceVar(&options.Rates, "rate", []int{8000}, "writes per second of all shares together")
	flags.DurationSliceVar(&options.Durations, "duration", []time.Duration{duration}, "duration of each rate's step; the last applies to the remaining rates")
	flags.DurationVar(&options.Warmup, "warmup", 3*time.Second, "duration of an initial step that does not count")
}

func addScenarioFlags(flags *pflag.FlagSet, options *scenario.Options) {
	flags.IntVar(&options.RepeatCount, "repeat", 3, "repetitions of a fault, a list, a burst or a latency probe")
	flags.IntVar(&options.Capacity, "capacity", 0, "overload, peak-failover: the capacity in writes per second (default: search, starting at --rate)")
	flags.StringSliceVar(&options.SlowFaultNames, "slow-faults", scenario.ListSlowFaultNames(), "slow-*: the faults")
	flags.DurationVar(&options.OverloadDuration, "overload-duration", 0,
		"overload, slow-*: time at twice the capacity, or with each fault (default: --duration)")
	flags.Int64Var(&options.FillCount, "fill", 7_200_000, "fill: revisions to write")
	flags.Int64Var(&options.BacklogCount, "backlog", 1_000_000, "catch-up, resume: events that the watchers are behind")
	flags.IntVar(&options.BacklogRate, "backlog-rate", 0, "fill, catch-up, resume, return-late: rate at which the history or backlog is written (default: --rate)")
	flags.IntVar(&options.LaggingCount, "lagging", 50, "catch-up: watchers that catch up at once")
	flags.IntVar(&options.StalledCount, "stalled", 500, "catch-up: watchers that stop reading")
	flags.DurationVar(&options.CatchUpTimeout, "catch-up-timeout", time.Minute, "time after which a catch-up or a relist is reported as unfinished")
	flags.DurationVar(&options.Absence, "absence", 0, "time for which the follower (return-late, default 20m) or the streams (reconnect, default 10s) are away")
}

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

func parseStartTime(text string) (time.Time, error) {
	text = strings.TrimSpace(text)
	if text == "" {
		return time.Time{}, nil
	}
	startTime, err := time.Parse(time.RFC3339, strings.ToUpper(text))
	if seconds, parseError := strconv.ParseInt(text, 10, 64); parseError == nil {
		startTime, err = time.Unix(seconds, 0), nil
	}
	if err != nil {
		return startTime, fmt.Errorf("--start-time %q is neither RFC 3339 nor Unix seconds", text)
	}
	if delay := time.Until(startTime); delay <= 0 || delay > load.MaxDuration {
		return startTime, fmt.Errorf("--start-time %s is not within the next %s", startTime.Format(time.RFC3339), load.MaxDuration)
	}
	return startTime, nil
}
