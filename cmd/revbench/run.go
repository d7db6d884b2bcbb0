package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/scenario"
	"github.com/voskar-cloud/revstore/internal/bench/target"
)

// benchmark holds the flags of the commands that generate load.
type benchmark struct {
	target      target.Config
	load        load.Config
	options     scenario.Options
	report      report
	profilePath string
	startTime   string
}

func newBenchmark(command *cobra.Command, stepDuration time.Duration) *benchmark {
	b, flags := new(benchmark), command.Flags()
	flags.SortFlags = false
	addTargetFlags(flags, &b.target)
	addRouteFlags(flags, &b.target)
	addStepFlags(flags, &b.options, stepDuration)
	addLoadFlags(flags, &b.load, load.GetDefaults(load.Storm).ObjectCount)
	flags.StringVar(&b.load.Client, "client", load.LeanClient, "client of the writes and watches: one of "+strings.Join(load.Clients, ", "))
	flags.BoolVar(&b.load.AcceptsGzip, "gzip", false, "advertise gzip, as kube-apiserver does")
	flags.IntVar(&b.load.APIServerCount, "api-servers", 0, "API servers of large-cluster (default 6) and heartbeats (default 10)")
	addShareFlags(flags, &b.load)
	flags.StringVar(&b.startTime, "start-time", "", "fixed start of a distributed run, instead of --run-id: RFC 3339 or Unix seconds")
	flags.DurationVar(&b.load.CompactInterval, "compact-interval", 5*time.Minute, "interval of Compact, which affects the whole cluster; 0 disables it")
	b.report.addFlags(flags)
	flags.BoolVar(&b.target.SamplesStages, "stages", false,
		"report the stages of a write on each member, from its metrics (revstore only; one share suffices)")
	flags.StringVar(&b.profilePath, "cpu-profile", "", "write a CPU profile of the generator to this file")
	return b
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:       "run WORKLOAD",
		Short:     "Run a workload at fixed rates, or search for the capacity",
		Long:      "Run a workload with one step per --rate, or search for the capacity.\nWorkloads: " + strings.Join(load.Workloads, ", "),
		Args:      cobra.ExactArgs(1),
		ValidArgs: load.Workloads,
	}
	b, flags := newBenchmark(command, 30*time.Second), command.Flags()
	isSearch := flags.Bool("search", false, "search for the capacity, starting at --rate")
	flags.DurationVar(&b.options.StopAbove, "stop-above", 0, "skip the remaining values of --rate after a step whose delivery p99 exceeds this")
	command.MarkFlagsMutuallyExclusive("search", "stop-above")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		b.load.Workload = arguments[0]
		if *isSearch {
			return b.runWorkload(command, scenario.CapacitySearch)
		}
		return b.runWorkload(command, scenario.FixedRates)
	}
	return command
}

func newScenarioCommand() *cobra.Command {
	command := &cobra.Command{Use: "scenario NAME...", Short: "Measure a recovery, a failover or a large read under load", Args: cobra.MinimumNArgs(1)}
	command.Long = command.Short + ".\n\nScenarios:"
	for _, script := range scenario.Scenarios {
		command.ValidArgs = append(command.ValidArgs, script.Name)
		command.Long += fmt.Sprintf("\n  %-13s %s", script.Name, script.Description)
	}
	b := newBenchmark(command, 10*time.Second)
	command.Flags().StringVar(&b.load.Workload, "workload", load.Storm, "one of "+strings.Join(load.Workloads, ", "))
	addScenarioFlags(command.Flags(), &b.options)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var scripts []scenario.Script
		for _, name := range arguments {
			index := slices.Index(command.ValidArgs, normalizeName(name))
			if index < 0 {
				return fmt.Errorf("unknown scenario %q, expected one of %s", name, strings.Join(command.ValidArgs, ", "))
			}
			scripts = append(scripts, scenario.Scenarios[index])
		}
		return b.runWorkload(command, scenario.CombineScripts(scripts))
	}
	return command
}

func (b *benchmark) resolveFlags(flags *pflag.FlagSet, script scenario.Script) (err error) {
	b.load.Workload, b.load.Client, b.target.Links.Scope = normalizeName(b.load.Workload), normalizeName(b.load.Client), normalizeName(b.target.Links.Scope)
	b.load.StartTime, err = parseStartTime(b.startTime)
	if err == nil {
		err = b.applyWorkloadDefaults(flags)
	}
	if err != nil {
		return err
	}
	if b.load.ShareCount > 1 && (len(b.target.Endpoints) == 0 || b.report.outputPath == "") {
		return errors.New("a distributed run needs --endpoints and --output")
	}
	return errors.Join(script.Validate(b.options, &b.load, &b.target), b.report.checkOutputPath())
}

// applyWorkloadDefaults gives the flags that are not set the values that define a control plane workload.
func (b *benchmark) applyWorkloadDefaults(flags *pflag.FlagSet) error {
	switch isControlPlane := b.load.IsControlPlane(); {
	case !isControlPlane && flags.Changed("api-servers"):
		return fmt.Errorf("--api-servers needs one of the workloads %s", strings.Join(load.ControlPlaneWorkloads, ", "))
	case !isControlPlane:
		return nil
	case flags.Changed("connections") || flags.Changed("streams") || flags.Changed("everything-shares"):
		return fmt.Errorf("the connections and streams of %s follow from --api-servers and --resources", b.load.Workload)
	}
	defaults := load.GetDefaults(b.load.Workload)
	setDefault(flags, "objects", &b.load.ObjectCount, defaults.ObjectCount)
	setDefault(flags, "resources", &b.load.ResourceCount, defaults.ResourceCount)
	setDefault(flags, "api-servers", &b.load.APIServerCount, defaults.APIServerCount)
	setDefault(flags, "rate", &b.options.Rates, []int{defaults.Rate})
	setDefault(flags, "tls", &b.target.Local.TLS, b.target.Local.Binary != "")
	// With fewer objects, lists take the same part of the time, and Events remain the same part of the objects.
	scaleDuration := func(fullDuration, minDuration time.Duration) time.Duration {
		return max(minDuration, fullDuration/time.Duration(defaults.ObjectCount)*time.Duration(b.load.ObjectCount))
	}
	setDefault(flags, "list-interval", &b.load.ListInterval, scaleDuration(5*time.Minute, 5*time.Second))
	setDefault(flags, "lease-ttl", &b.load.LeaseTTL, scaleDuration(1000*time.Second, 20*time.Second))
	return nil
}

func setDefault[Value any](flags *pflag.FlagSet, name string, variable *Value, value Value) {
	if !flags.Changed(name) {
		*variable = value
	}
}

// apiServerHeapBytes of untouched memory stand for an API server's cache. With only its own small heap, a generator that
// uses clientv3 would collect garbage most of the time. See journal/large-write-cost.md.
const apiServerHeapBytes = 1 << 30

func (b *benchmark) runWorkload(command *cobra.Command, script scenario.Script) error {
	err := b.resolveFlags(command.Flags(), script)
	if err != nil {
		return err
	}
	if b.load.AcceptsGzip && b.load.Client == load.StockClient {
		load.RegisterGzip()
	}
	if b.load.IsControlPlane() && b.load.Client == load.StockClient {
		defer runtime.KeepAlive(make([]byte, apiServerHeapBytes))
	}
	b.load.Logger = newLogger(command)
	b.target.Logger, b.target.RelaysPeers = b.load.Logger, script.PartitionsPeers
	if b.profilePath != "" {
		file, err := os.Create(b.profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	cluster, err := target.Open(command.Context(), b.target)
	if err != nil {
		return err
	}
	share, err := script.Run(command.Context(), cluster, b.load, b.options)
	if err := errors.Join(err, cluster.Close()); err != nil {
		return err
	}
	if b.load.ShareCount > 1 {
		b.load.Logger.Info("share complete; verify the run with revbench merge", "output", b.report.outputPath)
		return result.WriteShare(b.report.outputPath, share)
	}
	var merger result.Merger
	if err := merger.Add(share); err != nil {
		return err
	}
	if b.target.Local.Binary != "" {
		b.report.label = cmp.Or(b.report.label, filepath.Base(b.target.Local.Binary)+" "+b.load.Workload)
	}
	return b.report.writeResult(command, &merger)
}
