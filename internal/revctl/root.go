package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/buildinfo"
	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// environmentPrefixes name the variables that supply the connection flags, in order of precedence.
var environmentPrefixes = []string{"REVCTL_", "ETCDCTL_"}

// etcdctlFlagAliases maps etcdctl's spelling of a flag to revctl's.
var etcdctlFlagAliases = map[string]string{"rev": "revision", "write-out": "output"}

// app is the state of one invocation.
type app struct {
	stdin          io.Reader
	stdout, stderr io.Writer

	format          string
	isConfirmed     bool
	connection      connectionOptions
	connectionFlags *pflag.FlagSet

	// identities are loaded from identityPath before a command runs. recipients are those of --encrypt-to.
	identityPath string
	identities   encryption.Identities
	recipients   encryption.Recipients

	// client and store are nil before openConnection.
	client *client.Client
	store  *scan.Store
	// backup is nil without --from-backup.
	backup *backupServer
	// archive is nil without the --archive of a command that reads history.
	archive *archiveSource

	// These are set only in the kubectl plugin.
	gateway                Gateway
	commandName, namespace string
}

// Run executes the command line in arguments, which excludes the program name, and returns the exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	a := &app{stdin: stdin, stdout: stdout, stderr: stderr}
	return a.executeCommand(ctx, a.newRootCommand(), arguments)
}

func (a *app) executeCommand(ctx context.Context, root *cobra.Command, arguments []string) int {
	root.SetArgs(arguments)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	err := root.ExecuteContext(client.WithHistory(ctx))
	if err != nil && a.gateway != nil {
		a.printNote("Error: %s", pluginHints.Replace(a.explainError(ctx, err)))
	} else if err != nil {
		a.printNote("Error: %s", a.explainError(ctx, err))
	}
	if a.backup != nil {
		a.backup.stopServer()
	}
	if a.client != nil {
		_ = a.client.Close() // Every request has ended.
	}
	if err != nil {
		return 1
	}
	return 0
}

// newBaseCommand returns a root command with the flags that revctl and the kubectl plugin share.
func (a *app) newBaseCommand(name, summary string) *cobra.Command {
	root := &cobra.Command{Use: name, Short: summary, SilenceUsage: true, SilenceErrors: true}
	root.Version = buildinfo.GetVersion()
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %s --help", err, command.CommandPath())
	})
	root.SetGlobalNormalizationFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		return pflag.NormalizedName(cmp.Or(etcdctlFlagAliases[name], name))
	})
	root.PersistentFlags().StringVarP(&a.format, "output", "o", formatTable, "output format: "+strings.Join(formats, ", "))
	_ = root.RegisterFlagCompletionFunc("output", cobra.FixedCompletions(formats, cobra.ShellCompDirectiveNoFileComp))
	root.PersistentFlags().BoolVarP(&a.isConfirmed, "yes", "y", false, "do not ask for confirmation")
	return root
}

func (a *app) newRootCommand() *cobra.Command {
	root := a.newBaseCommand("revctl", "Inspect, rewind and administer a revstore cluster")
	root.Long = root.Short + ".\n\n" + targetHelp + "\n\n" + timeHelp +
		"\n\nConnection flags can also be set as REVCTL_* or ETCDCTL_* variables, such as ETCDCTL_ENDPOINTS."
	root.Example = `  revctl changes -n shop --since 10m
  revctl diff deploy/web -n shop --from 10m
  revctl restore deploy/web -n shop --at 10m
  revctl undelete namespace/shop`
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		return errors.Join(a.checkFormat(), a.applyEnvironment(), checkFilterFlags(command.Flags()), a.loadIdentities())
	}

	flags, options := pflag.NewFlagSet("connection", pflag.ContinueOnError), &a.connection
	flags.StringSliceVar(&options.endpoints, "endpoints", []string{"127.0.0.1:2379"}, "client addresses of the members, separated by commas")
	flags.StringVar(&options.tls.TrustedCAFile, "cacert", "", "file of the certificate authority that verifies the members")
	flags.StringVar(&options.tls.CertFile, "cert", "", "file of the client certificate")
	flags.StringVar(&options.tls.KeyFile, "key", "", "file of the client certificate's key")
	flags.StringVar(&options.login.User, "user", "", "`NAME[:PASSWORD]` (default: the common name of --cert)")
	flags.StringVar(&options.login.Password, "password", "", "password of --user")
	flags.BoolVar(&options.tls.InsecureSkipVerify, "insecure-skip-tls-verify", false, "do not verify the members' certificates")
	flags.DurationVar(&options.dialTimeout, "dial-timeout", 3*time.Second, "timeout for connecting")
	flags.DurationVar(&options.requestTimeout, "command-timeout", 15*time.Second, "timeout for each request")
	flags.StringVar(&options.kubePrefix, "etcd-prefix", kube.DefaultPrefix, "the --etcd-prefix of kube-apiserver")
	flags.StringVar(&options.encryptionConfigPath, "encryption-config", "", "the `FILE` in --encryption-provider-config of kube-apiserver")
	flags.StringVar(&a.identityPath, "identity", "", "`FILE` of age-keygen that decrypts backups and archives")
	a.connectionFlags = flags
	root.PersistentFlags().AddFlagSet(flags)

	root.AddCommand(
		a.newHistoryCommand(), a.newChangesCommand(), a.newGetCommand(), a.newDiffCommand(),
		a.newRestoreCommand(), a.newRevertCommand(), a.newUndeleteCommand(), a.newPutCommand(), a.newDeleteCommand(),
		a.newStatusCommand(), a.newMemberCommand(), a.newPurgeCommand(), a.newSnapshotCommand(), a.newImportCommand(),
		a.newExportCommand(), a.newMigrateCommand(), a.newClusterVersionCommand(), a.newDoctorCommand(),
		a.newKubeadmCommand(),
		a.newArchiveCommand(),
	)
	return root
}

func (a *app) checkFormat() error {
	if a.format = strings.ToLower(strings.TrimSpace(a.format)); !slices.Contains(formats, a.format) {
		return fmt.Errorf("--output is %q, expected one of %s", a.format, strings.Join(formats, ", "))
	}
	return nil
}

func (a *app) applyEnvironment() error {
	var errs []error
	a.connectionFlags.VisitAll(func(flag *pflag.Flag) {
		for _, prefix := range environmentPrefixes {
			variable := prefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
			if value := os.Getenv(variable); value != "" && !flag.Changed {
				if err := flag.Value.Set(value); err != nil {
					errs = append(errs, fmt.Errorf("variable %s: %w", variable, err))
				}
				return
			}
		}
	})
	return errors.Join(errs...)
}

// checkFilterFlags refuses an empty value, as from an unset shell variable, for the flags whose absence selects other keys or versions.
func checkFilterFlags(flags *pflag.FlagSet) error {
	for _, name := range []string{
		"namespace", "since", "selector", "exclude", "written-in", "helm-release", "from-backup", "archive",
		"encryption-config",
	} {
		if !flags.Changed(name) {
			continue
		}
		values := []string{flags.Lookup(name).Value.String()}
		list, isList := flags.Lookup(name).Value.(pflag.SliceValue)
		if isList {
			values = list.GetSlice()
		}
		if len(values) == 0 || slices.ContainsFunc(values, func(value string) bool { return strings.TrimSpace(value) == "" }) {
			return fmt.Errorf("--%s is empty; give it a value or omit it", name)
		}
	}
	return nil
}

// runConnected adapts run, which needs a connection, to cobra's RunE.
func (a *app) runConnected(run func(ctx context.Context, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		if err := a.openConnection(command.Context()); err != nil {
			return err
		}
		return run(command.Context(), arguments)
	}
}

// requireArguments is cobra.RangeArgs with the usage line in its error.
func requireArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minCount || len(arguments) > maxCount {
			return fmt.Errorf("wrong number of arguments %q; usage: %s", arguments, command.UseLine())
		}
		return nil
	}
}
