// Revstore is a replicated key-value store with the etcd v3 API that keeps a time window of history.
//
// "revstore serve" runs one member, "revstore proxy" a proxy and "revstore dev" a local cluster. Flags without a
// subcommand mean serve, so the program can replace etcd in an existing command line.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/buildinfo"
	"github.com/voskar-cloud/revstore/internal/node"
)

func main() {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, restoreSignals)
	root := newRootCommand()
	root.SetArgs(insertDefaultSubcommand(node.NormalizeArguments(newServeCommand().Flags(), os.Args[1:]), os.Environ()))
	err := root.ExecuteContext(ctx)
	if err != nil {
		fmt.Fprintln(os.Stderr, "revstore:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "revstore",
		Short:         "A replicated key-value store with the etcd v3 API that keeps an hour of history",
		Example:       "  revstore dev\n  revstore serve --name node1 --data-dir /var/lib/revstore",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.Version = buildinfo.GetVersion()
	// Scripts that start etcd check the second line.
	root.SetVersionTemplate("revstore version {{.Version}}\netcd Version: " + api.EtcdVersion + "\n")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w\nRun \"%s --help\" for the flags.", err, command.CommandPath()) //nolint:revive,staticcheck // Shown as is.
	})
	root.AddCommand(newServeCommand(), newProxyCommand(), newDevCommand())
	return root
}

// insertDefaultSubcommand turns etcd's invocations, by flags, by ETCD_* variables or by its name alone, into "serve".
func insertDefaultSubcommand(arguments, environment []string) []string {
	isServe := filepath.Base(os.Args[0]) == "etcd" ||
		slices.ContainsFunc(environment, regexp.MustCompile(`^ETCD_(NAME|DATA_DIR|CONFIG_FILE|LISTEN_\w+)=`).MatchString)
	if len(arguments) > 0 {
		isServe = strings.HasPrefix(arguments[0], "-") &&
			!slices.Contains([]string{"-h", "--help", "-v", "--version"}, arguments[0])
	}
	if isServe {
		return append([]string{"serve"}, arguments...)
	}
	return arguments
}

func newServeCommand() *cobra.Command {
	var config node.Config
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one member of a cluster",
		Long: "Run one member of a cluster.\n\nThe flags are etcd's. Each can also be set by an environment variable, " +
			"such as ETCD_DATA_DIR for --data-dir.\nOther tuning flags of etcd are accepted, and logged as having no effect.",
		Args: refuseArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			unknownNames, err := node.ApplyEnvironment(command.Flags(), os.Environ())
			if err != nil {
				return err
			}
			unusedNames, err := config.ApplyConfigFile(command.Flags())
			if err != nil {
				return err
			}
			logger, err := config.NewLogger()
			if err != nil {
				return err
			}
			if unusedNames != nil {
				logger.Warn("ignoring the flags beside --config-file", "names", unusedNames)
			}
			if unknownNames != nil {
				logger.Warn("ignoring environment variables that match no flag", "names", unknownNames)
			}
			ignoredFlags := node.ListIgnoredFlags(command.Flags())
			if ignoredFlags != nil {
				logger.Info("accepted flags of etcd that have no effect", "flags", ignoredFlags)
			}
			// Libraries create files with their own default modes.
			syscall.Umask(0o077)
			return node.Run(command.Context(), config, logger)
		},
	}
	config.RegisterFlags(command.Flags())
	return command
}

func refuseArguments(_ *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		return fmt.Errorf("unexpected argument %q; write the value of a boolean flag as --flag=value", arguments[0])
	}
	return nil
}

func newProxyCommand() *cobra.Command {
	var config node.ProxyConfig
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Serve a cluster's APIs beside a client",
		Long: "Serve a cluster's APIs beside a client.\n\nThe proxy keeps a copy of the watched ranges and exchanges only deltas " +
			"with the cluster.\nIt is no member, and can be stopped or wiped at any time.",
		Example: "  revstore proxy --endpoints http://127.0.0.1:2379 --listen-client-urls http://127.0.0.1:23790",
		Args:    refuseArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			logger, err := config.NewLogger()
			if err != nil {
				return err
			}
			return node.RunProxy(command.Context(), config, logger)
		},
	}
	config.RegisterFlags(command.Flags())
	return command
}
