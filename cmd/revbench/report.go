package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/voskar-cloud/revstore/internal/bench/result"
)

// report holds the flags that say where a result goes.
type report struct {
	outputPath string
	label      string
}

func (r *report) addFlags(flags *pflag.FlagSet) {
	flags.StringVarP(&r.outputPath, "output", "o", "", "file for the JSON result, or for the share of a distributed run")
	flags.StringVar(&r.label, "label", "", "name of the result in plots (default: program and workload)")
}

// checkOutputPath finds an unusable path before the run instead of after it.
func (r *report) checkOutputPath() error {
	if r.outputPath == "" {
		return nil
	}
	if info, err := os.Stat(r.outputPath); err == nil && info.IsDir() {
		return fmt.Errorf("--output %s is a directory", r.outputPath)
	}
	if _, err := os.Stat(filepath.Dir(r.outputPath)); err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	return nil
}

// writeResult verifies the merged shares and, only if they are right, prints and saves the result.
func (r *report) writeResult(command *cobra.Command, merger *result.Merger) error {
	merged, err := merger.Finish()
	if err != nil {
		return err
	}
	merged.Label = cmp.Or(r.label, merged.Settings.Workload)
	if err := merged.WriteTable(command.OutOrStdout()); err != nil {
		return err
	}
	return r.saveJSON(merged)
}

func (r *report) saveJSON(value any) error {
	if r.outputPath == "" {
		return nil
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(r.outputPath, append(encoded, '\n'), 0o644)
}

func newMergeCommand() *cobra.Command {
	var output report
	command := &cobra.Command{
		Use:   "merge SHARE_FILE...",
		Short: "Verify and summarize the shares of a distributed run",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var merger result.Merger
			for _, path := range paths {
				share, err := result.ReadShare(path)
				if err != nil {
					return err
				}
				if err := merger.Add(share); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			return output.writeResult(command, &merger)
		},
	}
	output.addFlags(command.Flags())
	return command
}

func newPlotCommand() *cobra.Command {
	command := &cobra.Command{Use: "plot RESULT_FILE...", Short: "Draw delivery latency against load as SVG", Args: cobra.MinimumNArgs(1)}
	outputPath := command.Flags().StringP("output", "o", "latency.svg", "SVG file")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		results, err := readResults(paths)
		if err != nil {
			return err
		}
		var svg bytes.Buffer
		if err := result.WritePlot(&svg, results); err != nil {
			return err
		}
		return os.WriteFile(*outputPath, svg.Bytes(), 0o644)
	}
	return command
}

func newTableCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "table RESULT_FILE...",
		Short: "Summarize repeated runs as Markdown, with one table per label",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			results, err := readResults(paths)
			if err != nil {
				return err
			}
			return result.WriteSummary(command.OutOrStdout(), results)
		},
	}
}

func readResults(paths []string) (results []*result.Result, err error) {
	results = make([]*result.Result, len(paths))
	for index, path := range paths {
		if results[index], err = result.ReadResult(path); err != nil {
			return nil, err
		}
	}
	return results, nil
}
