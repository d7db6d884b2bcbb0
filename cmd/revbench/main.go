// Command revbench generates load on etcd v3 endpoints and verifies every answer. See docs/revbench.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/buildinfo"
)

const (
	exitFailure     = 1
	exitWrongAnswer = 2
)

func main() {
	cobra.EnableCaseInsensitive = true
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "revbench:", err)
		if errors.Is(err, result.ErrWrongAnswer) {
			os.Exit(exitWrongAnswer)
		}
		os.Exit(exitFailure)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "revbench",
		Version:       buildinfo.GetVersion(),
		Short:         "Generate load on any etcd v3 endpoints and verify every answer",
		Example:       "  revbench run storm --server revstore --objects 100000 --rate 2000,8000 --duration 10s",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRunCommand(), newScenarioCommand(), newFaultsCommand(), newLinkCommand(), newMergeCommand(), newPlotCommand(), newTableCommand())
	return root
}

func newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}
