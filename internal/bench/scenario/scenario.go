package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/bench/target"
)

// Options are the parameters of the scripts. Each script reads only those that concern it.
type Options struct {
	Rates     []int           // Scenarios use the first.
	Durations []time.Duration // One per rate; the last applies to the remaining rates.
	Warmup    time.Duration
	StopAbove time.Duration // FixedRates ends after a step whose delivery p99 exceeds it; 0 disables that.

	RepeatCount      int
	CatchUpTimeout   time.Duration // After it, a catch-up is reported as timed out.
	Capacity         int           // 0 makes the overload scenario search for it.
	OverloadDuration time.Duration // Default: the first duration.
	FillCount        int64
	BacklogCount     int64
	BacklogRate      int // Default: the first rate.
	LaggingCount     int
	StalledCount     int
	Absence          time.Duration // 0 selects the scenario's default.
	SlowFaultNames   []string      // Default: all.
}

// getLoadSteps returns one step per rate.
func (o *Options) getLoadSteps() (steps []load.Step) {
	for index, rate := range o.Rates {
		steps = append(steps, load.Step{Name: result.LoadStepName, Rate: rate, Duration: o.Durations[min(index, len(o.Durations)-1)]})
	}
	return steps
}

// Script is a sequence of steps.
type Script struct {
	Name        string
	Description string
	// NeedsLocalCluster says that the script stops processes.
	NeedsLocalCluster bool
	// PartitionsPeers says that the script needs target.Config.RelaysPeers.
	PartitionsPeers bool
	// KeepsHistory disables Compact, because the script reads revisions that etcd would discard.
	KeepsHistory bool
	// IsDistributable says that the script has the same schedule in every share of a run.
	IsDistributable bool
	// pausesProxies makes the writers bypass the proxies.
	pausesProxies bool
	needsProxy    bool
	// needsStormLayout says that the script needs a stream on everything, or equally large resources.
	needsStormLayout bool
	// These are the highest multiples of the rate and of Options.Capacity that the script is expected to reach.
	peakRateFactor, peakCapacityFactor int
	run                                func(*runner) error
}

// FixedRates runs one step per rate.
var FixedRates = Script{IsDistributable: true, run: func(r *runner) error {
	for _, step := range r.getLoadSteps() {
		if err := r.session.RunStep(step); err != nil {
			return err
		}
		if r.StopAbove > 0 && r.session.SummarizeLastStep().Delivery.P99Millis > float64(r.StopAbove)/float64(time.Millisecond) {
			break
		}
	}
	return nil
}}

// CapacitySearch finds the highest rate that is held, starting at the first rate.
var CapacitySearch = Script{Name: "--search", peakRateFactor: 4, run: func(r *runner) error {
	_, err := r.searchCapacity()
	return err
}}

// Scenarios lists the named scripts.
var Scenarios = []Script{
	{Name: "fill", Description: "writes history for the scenarios that follow", run: func(r *runner) error { return r.writeHistory("fill", r.FillCount) }},
	{
		Name: "catch-up", Description: "one watcher far behind, then many, then many that stop reading",
		KeepsHistory: true, needsStormLayout: true, run: (*runner).runCatchUp,
	},
	{Name: "reconnect", Description: "all streams disconnect, then resume on one node", KeepsHistory: true, run: (*runner).runReconnect},
	{
		Name: "resume", Description: "all streams, or their proxies, stop for --backlog revisions, then resume",
		KeepsHistory: true, IsDistributable: true, pausesProxies: true, run: (*runner).runResume,
	},
	{Name: "relist", Description: "all API servers list everything at once", KeepsHistory: true, IsDistributable: true, run: (*runner).runRelist},
	{Name: "proxy-latency", Description: "the latency that a proxy adds", needsProxy: true, run: (*runner).runProxyLatency},
	{Name: "member-loss", Description: "a member that serves streams is paused, and with --link member also cut off", NeedsLocalCluster: true, run: (*runner).runMemberLoss},
	{Name: "return-late", Description: "a follower returns after a long absence", NeedsLocalCluster: true, run: (*runner).runReturnLate},
	{Name: "return-empty", Description: "a follower returns without its data", NeedsLocalCluster: true, run: (*runner).runReturnEmpty},
	{Name: "restart", Description: "a follower is killed and restarted", NeedsLocalCluster: true, run: (*runner).runRestart},
	{Name: "failover", Description: "the leader is killed, paused and stopped gracefully", NeedsLocalCluster: true, run: (*runner).runFailover},
	{
		Name: "peak-failover", Description: "the leader is killed while the load is at the capacity",
		NeedsLocalCluster: true, peakCapacityFactor: 1, run: (*runner).runPeakFailover,
	},
	{
		Name: "silent-leader", Description: "the leader is paused, and partitioned in each direction, at the capacity",
		NeedsLocalCluster: true, PartitionsPeers: true, peakCapacityFactor: 1, run: (*runner).runSilentLeader,
	},
	newSlowScript("slow-leader", "the leader is throttled, or has narrow or stalling links", selectLeader),
	newSlowScript("slow-follower", "one follower has the same faults", selectFollowers(1)),
	newSlowScript("slow-followers", "two followers have the same faults", selectFollowers(2)),
	newSlowScript("slow-cluster", "all members have the same faults", selectAllMembers),
	{
		Name: "distance", Description: "all members are 40 ms apart",
		NeedsLocalCluster: true, PartitionsPeers: true, run: (*runner).runDistance,
	},
	{Name: "list", Description: "paged lists of all objects, at a current and a past revision", KeepsHistory: true, run: (*runner).runList},
	{
		Name: "history", Description: "history of a key, read at a time, and restore (revstore only)",
		needsStormLayout: true, run: (*runner).runHistory,
	},
	{Name: "burst", Description: "one second at five times the rate", IsDistributable: true, peakRateFactor: burstFactor, run: (*runner).runBurst},
	{Name: "overload", Description: "twice the capacity, and the recovery from it", IsDistributable: true, peakCapacityFactor: overloadFactor, run: (*runner).runOverload},
}

// CombineScripts returns a script that runs scripts in order, after one preload.
func CombineScripts(scripts []Script) (combined Script) {
	combined.IsDistributable = true
	for _, script := range scripts {
		combined.Name = strings.TrimSpace(combined.Name + " " + script.Name)
		combined.NeedsLocalCluster = combined.NeedsLocalCluster || script.NeedsLocalCluster
		combined.PartitionsPeers = combined.PartitionsPeers || script.PartitionsPeers
		combined.KeepsHistory = combined.KeepsHistory || script.KeepsHistory
		combined.IsDistributable = combined.IsDistributable && script.IsDistributable
		combined.pausesProxies = combined.pausesProxies || script.pausesProxies
		combined.peakRateFactor = max(combined.peakRateFactor, script.peakRateFactor)
		combined.peakCapacityFactor = max(combined.peakCapacityFactor, script.peakCapacityFactor)
		combined.needsProxy = combined.needsProxy || script.needsProxy
		combined.needsStormLayout = combined.needsStormLayout || script.needsStormLayout
	}
	combined.run = func(r *runner) error {
		for _, script := range scripts {
			if err := script.run(r); err != nil {
				return err
			}
		}
		return nil
	}
	return combined
}

type runner struct {
	Options
	session       *load.Session
	target        *target.Target
	logger        *slog.Logger
	prefix        string
	objectCount   int
	isDistributed bool
	seed          uint64
	startTime     time.Time
	// faultedEndpoints holds the client URL of each member that had a fault, by its index.
	faultedEndpoints map[int]string
}

// Validate returns an error that names the first option that is invalid for the script.
func (s Script) Validate(options Options, config *load.Config, cluster *target.Config) error {
	switch {
	case len(options.Rates) == 0:
		return errors.New("no rate is given")
	case len(options.Durations) == 0 || len(options.Durations) > len(options.Rates):
		return fmt.Errorf("%d durations are given for %d rates", len(options.Durations), len(options.Rates))
	case options.StopAbove < 0 || options.StopAbove > 0 && config.ShareCount > 1:
		return fmt.Errorf("--stop-above %s must not be negative, and needs a single share", options.StopAbove)
	case config.ShareCount > 1 && !s.IsDistributable:
		return fmt.Errorf("%s is not possible in a distributed run", s.Name)
	case config.ShareCount > 1 && options.Capacity == 0 && slices.Contains(strings.Fields(s.Name), "overload"):
		return errors.New("overload needs --capacity in a distributed run")
	case s.needsProxy && cluster.ProxyCount == 0:
		return fmt.Errorf("scenario %s needs --proxies", s.Name)
	case s.needsStormLayout && config.IsControlPlane():
		return fmt.Errorf("scenario %s is not possible with the workload %s", s.Name, config.Workload)
	case s.NeedsLocalCluster && cluster.Local.Binary == "":
		return fmt.Errorf("scenario %s stops processes, so it needs --server", s.Name)
	case options.Warmup < 0 || options.Absence < 0 || options.OverloadDuration < 0 || options.BacklogRate < 0 || options.LaggingCount < 0 || options.StalledCount < 0:
		return errors.New("the warm-up, the absence, the overload duration, the backlog rate and the watcher counts must not be negative")
	}
	if _, err := selectSlowFaults(options.SlowFaultNames); err != nil {
		return err
	}
	for _, step := range options.getLoadSteps() {
		if err := step.Validate(); err != nil {
			return err
		}
	}
	return config.Validate()
}

// getPeakRate returns the write rate for which the generator's readers are sized.
func (s Script) getPeakRate(options Options) int {
	return max(slices.Max(options.Rates)*max(s.peakRateFactor, 1), options.BacklogRate, options.Capacity*max(s.peakCapacityFactor, 1))
}

// Run runs the script on one share and returns its unverified record.
func (s Script) Run(ctx context.Context, cluster *target.Target, config load.Config, options Options) (*result.Share, error) {
	config.Endpoints, config.TLS, config.Routes = cluster.Endpoints, cluster.TLS, slices.Clone(cluster.Routes)
	config.PeakRate = s.getPeakRate(options)
	config.SampleUsage = cluster.SampleUsage
	if s.pausesProxies {
		for index := range config.Routes {
			config.Routes[index].WriteEndpoints, config.Routes[index].WriteTLS = cluster.DirectRoute.WriteEndpoints, cluster.TLS
		}
	}
	if s.KeepsHistory {
		config.CompactInterval = 0
	}
	session, err := load.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	r := &runner{
		Options: options, session: session, target: cluster, logger: config.Logger, prefix: config.GetPrefix(),
		objectCount: config.ObjectCount, seed: config.Seed, startTime: time.Now(), faultedEndpoints: map[int]string{},
		isDistributed: config.ShareCount > 1,
	}
	if options.Warmup > 0 {
		err = session.RunStep(load.Step{Name: result.WarmupStepName, Rate: options.Rates[0], Duration: options.Warmup})
	}
	if err == nil {
		err = s.run(r)
	}
	if err != nil {
		return nil, err
	}
	share, err := session.Finish()
	if err == nil {
		r.countSurvivorErrors(share)
	}
	return share, err
}

// newStep returns a step with the scenario's rate and duration.
func (r *runner) newStep(name string, action load.Action) load.Step {
	return r.newStepAtRate(name, r.Rates[0], action)
}

func (r *runner) newStepAtRate(name string, rate int, action load.Action) load.Step {
	return load.Step{Name: name, Rate: rate, Duration: r.Durations[0], Action: action, HasFixedDuration: r.isDistributed}
}

// newActionStep returns a step that ends with the second in which its action does, so that less than
// a second without the action dilutes its quantiles.
func (r *runner) newActionStep(name string, action load.Action) load.Step {
	return load.Step{Name: name, Rate: r.Rates[0], Duration: time.Second, Action: action}
}

func (r *runner) getBacklogRate() int { return cmp.Or(r.BacklogRate, r.Rates[0]) }

// writeHistory writes at the backlog rate until the run has created revisionCount revisions.
func (r *runner) writeHistory(stepName string, revisionCount int64) error {
	if r.session.CountRevisions() >= revisionCount {
		return nil
	}
	if r.getBacklogRate() == 0 {
		return fmt.Errorf("step %s needs a positive --backlog-rate", stepName)
	}
	step := r.newActionStep(stepName, func(ctx context.Context, _ load.Measurements) (err error) {
		for err == nil && r.session.CountRevisions() < revisionCount {
			err = rpc.Sleep(ctx, 100*time.Millisecond)
		}
		return err
	})
	step.Rate = r.getBacklogRate()
	if err := r.session.RunStep(step); err != nil {
		return err
	}
	_, err := r.session.Drain()
	return err
}

func (r *runner) runSteps(steps ...load.Step) error {
	for _, step := range steps {
		if err := r.session.RunStep(step); err != nil {
			return err
		}
	}
	return nil
}

// runAfterBaseline runs a step without an action, and then steps repeatCount times.
func (r *runner) runAfterBaseline(repeatCount int, steps ...load.Step) error {
	return r.runSteps(append([]load.Step{r.newStep(result.BaselineStepName, nil)}, slices.Repeat(steps, max(repeatCount, 1))...)...)
}

// measureSeconds stores the duration of a successful call of operation under name.
func measureSeconds(measurements load.Measurements, name string, operation func() error) error {
	startTime := time.Now()
	err := operation()
	if err == nil {
		measurements[name] = time.Since(startTime).Seconds()
	}
	return err
}
