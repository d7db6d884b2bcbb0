package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/internal/bench/fault"
	"github.com/voskar-cloud/revstore/internal/bench/load"
)

func newFaultsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "faults",
		Short: "Check linearizability, revisions, watches and past reads under faults",
		Long: "Record what clients send and receive while nodes fail under load, and check the record.\n" +
			"With --server, revbench injects seeded faults. With --endpoints, something else must.",
		Args: cobra.NoArgs,
	}
	var config fault.Config
	var output report
	config.Load.ShareCount = 1
	flags := command.Flags()
	flags.SortFlags = false
	addTargetFlags(flags, &config.Target)
	flags.StringSliceVar(&config.FaultNames, "faults", nil, "any of "+strings.Join(fault.GetFaultNames(), ", ")+" (default: all; for etcd, those that keep the disk)")
	flags.IntVar(&config.ProxyCount, "proxies", 0, "proxies, in chains of three, through which all clients connect")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "duration of the load")
	flags.IntVar(&config.Rate, "rate", 1000, "writes per second of the background load")
	workloads := slices.DeleteFunc(slices.Clone(load.Workloads), func(workload string) bool {
		return slices.Contains(load.ControlPlaneWorkloads, workload)
	})
	workloadNames := strings.Join(workloads, ", ")
	flags.StringVar(&config.Load.Workload, "workload", load.StormMixed, "background load: one of "+workloadNames)
	addLoadFlags(flags, &config.Load, 20_000)
	flags.StringVarP(&output.outputPath, "output", "o", "", "file for the recorded history as JSON, written also if a check fails")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := output.checkOutputPath(); err != nil {
			return err
		}
		config.Load.Workload = normalizeName(config.Load.Workload)
		if !slices.Contains(workloads, config.Load.Workload) {
			return fmt.Errorf("unsupported workload %q, expected one of %s", config.Load.Workload, workloadNames)
		}
		for index, name := range config.FaultNames {
			config.FaultNames[index] = normalizeName(name)
		}
		config.Load.Logger = newLogger(command)
		config.Target.Logger = config.Load.Logger
		record, err := fault.Run(command.Context(), config)
		if record != nil {
			err = errors.Join(err, output.saveJSON(record))
		}
		if err != nil {
			return err
		}
		if err := record.Load.WriteTable(command.OutOrStdout()); err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), "All checks passed:", record.Describe())
		return err
	}
	return command
}
