package revctl

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// Gateway gives "kubectl rewind" one namespace through kube-apiserver, with the user's own credentials.
type Gateway interface {
	// RegisterFlags adds the flags that select a cluster and a user to flags, and returns those that an undo repeats.
	RegisterFlags(flags *pflag.FlagSet) *pflag.FlagSet
	// GetDefaultNamespace returns the namespace of the kubeconfig context.
	GetDefaultNamespace() (string, error)
	// Connect returns a client that reads the user's view of namespace, and the --etcd-prefix of its keys.
	Connect(ctx context.Context, namespace string) (connection *client.Client, prefix string, err error)
	// CheckAccess fails unless the user may read the history of ref. For the zero Ref, note describes the whole view.
	CheckAccess(ctx context.Context, ref kube.Ref) (note string, err error)
	// CheckPlan makes a conflict of each write that the API server would refuse, or that depends on a hidden object.
	CheckPlan(ctx context.Context, planned *apply.Plan) error
	// ApplyPlan makes one API request for each write of planned, and calls reportProgress after each.
	ApplyPlan(ctx context.Context, planned *apply.Plan, reportProgress func(apply.Progress)) error
}

const (
	pluginName       = "kubectl rewind"
	pluginTargetHelp = `TARGET is an object as kubectl names it: "deployment/web" or "deploy web". ` +
		"A type alone selects all its\nobjects in the namespace, and no TARGET the whole namespace."
	pluginWriteNote = "The API server gets one request for each change, so the writes are not atomic. " +
		"A created object gets a new UID and no status."
)

// pluginFlagNames are the flags of revctl's commands that the plugin offers. The others need access to the store.
var pluginFlagNames = []string{
	"namespace", "selector", "exclude", "since", "until", "manager", "limit", "hide-status", "all", "watch", "summary",
	"from", "to", "show-managed-fields", "show-secrets", "revision", "at", "dry-run", "skip-conflicts", "object-only",
	"include", "repeat-work", "keep-outcome", "wait", "prune", "overwrite-recreated", "written-in", "keep",
}

// pluginHints adapts the messages that suggest a command which the plugin also has.
var pluginHints = strings.NewReplacer(
	`"revctl history`, `"`+pluginName+" history", `"revctl changes`, `"`+pluginName+" changes",
	`"revctl undelete`, `"`+pluginName+" undelete",
)

// RunPlugin is Run for "kubectl rewind".
func RunPlugin(
	ctx context.Context,
	gateway Gateway,
	arguments []string,
	stdin io.Reader,
	stdout, stderr io.Writer,
) int {
	a := &app{stdin: stdin, stdout: stdout, stderr: stderr, gateway: gateway}
	a.connection.isWithoutQuorum = true
	return a.executeCommand(ctx, a.newPluginCommand(), arguments)
}

func (a *app) newPluginCommand() *cobra.Command {
	root := a.newBaseCommand("kubectl-rewind", "Find out what changed in a namespace, and undo it")
	root.Annotations = map[string]string{cobra.CommandDisplayNameAnnotation: pluginName}
	root.CompletionOptions.DisableDefaultCmd = true
	a.connectionFlags = a.gateway.RegisterFlags(root.PersistentFlags())
	for command, example := range map[*cobra.Command]string{
		a.newHistoryCommand():  "history deploy/web -n shop",
		a.newChangesCommand():  "changes -n shop --since 10m",
		a.newDiffCommand():     "diff deploy/web -n shop --from 10m",
		a.newRestoreCommand():  "restore deploy/web -n shop --at 10m",
		a.newUndeleteCommand(): "undelete configmap/settings -n shop",
	} {
		root.AddCommand(command)
		a.adaptCommand(command, example)
	}
	return root
}

// adaptCommand limits one of revctl's commands to a namespace and to pluginFlagNames.
func (a *app) adaptCommand(command *cobra.Command, example string) {
	command.Short = strings.NewReplacer("a key or object", "an object", "keys or ", "").Replace(command.Short)
	command.Long = command.Short + ".\n\n" + pluginTargetHelp + "\n\n" + timeHelp
	command.Example = "  " + pluginName + " " + example
	flags := command.Flags()
	flags.Lookup("namespace").Usage = "Kubernetes namespace (default: that of the kubeconfig context)"
	flags.Lookup("selector").Usage = "only the objects that match the label `SELECTOR` before or after their change"
	flags.VisitAll(func(flag *pflag.Flag) { flag.Hidden = !slices.Contains(pluginFlagNames, flag.Name) })
	_ = command.MarkFlagRequired("from") // Only diff has it, and no backup can replace it.
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		a.commandName = command.Name()
		flags.Visit(func(flag *pflag.Flag) {
			if flag.Hidden {
				err = fmt.Errorf("--%s needs access to the store, so only revctl has it", flag.Name)
			}
		})
		if err == nil {
			err = errors.Join(a.checkFormat(), checkFilterFlags(flags))
		}
		if a.namespace, _ = flags.GetString("namespace"); err == nil && a.namespace == "" {
			a.namespace, err = a.gateway.GetDefaultNamespace()
		}
		a.namespace = strings.ToLower(strings.TrimSpace(a.namespace))
		return errors.Join(err, flags.Set("namespace", a.namespace))
	}
}

func (a *app) connectGateway(ctx context.Context) error {
	connection, prefix, err := a.gateway.Connect(ctx, a.namespace)
	if err == nil {
		a.client, a.store = connection, scan.NewStore(connection, prefix)
	}
	return err
}

// checkGatewayTarget explains a target that the user's view omits, and that would otherwise appear to be absent.
func (a *app) checkGatewayTarget(ctx context.Context, selected *target) error {
	if ref := selected.ref; ref.Path != "" && ref.Namespace == "" {
		return fmt.Errorf("%s is cluster-scoped, and %s covers one namespace; an administrator can run: "+
			"revctl %s %s", ref.GetTypeName(), pluginName, a.commandName, selected)
	}
	note, err := a.gateway.CheckAccess(ctx, selected.ref)
	if note != "" {
		a.printNote("%s", note)
	}
	return err
}

// checkGatewayPlan adds the conflicts that only the API server knows to planned.
func (a *app) checkGatewayPlan(ctx context.Context, planned *apply.Plan) error {
	if err := a.gateway.CheckPlan(ctx, planned); err != nil {
		return fmt.Errorf("check the plan, so nothing was changed: %w", err)
	}
	if len(planned.ListSteps(kube.Action.IsWrite)) > 0 {
		a.printNote(pluginWriteNote)
	}
	return nil
}
