package revctl

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/internal/revctl/kubeadm"
)

func (a *app) newKubeadmCommand() *cobra.Command {
	var nodes []string
	var imageRepository, dataDirectory, etcdDirectory string
	command := &cobra.Command{
		Use:   "kubeadm",
		Short: "Print the manifests and steps that migrate or restore a stacked control plane",
		Long: "Print the manifests and steps that migrate or restore a stacked control plane. This changes nothing.\n" +
			"Run the steps in order, as root, with revctl on every node. They assume kubeadm's default paths and ports.",
		Example: "  revctl kubeadm migrate --nodes cp1=10.0.0.1,cp2=10.0.0.2,cp3=10.0.0.3 --image-repository registry.example/revstore",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	flags := command.PersistentFlags()
	flags.StringSliceVar(&nodes, "nodes", nil, "every control plane node, as NAME=IP_ADDRESS")
	flags.StringVar(&imageRepository, "image-repository", "", "repository that has the image, as REPOSITORY/etcd:100.0.0")
	flags.StringVar(&dataDirectory, "data-dir", "/var/lib/revstore", "data directory of revstore on each node")
	printSteps := func(plan func(kubeadm.Cluster) ([]kubeadm.Step, error)) error {
		cluster, err := kubeadm.NewCluster(nodes, imageRepository, dataDirectory)
		if err != nil {
			return err
		}
		steps, err := plan(cluster)
		if err != nil {
			return err
		}
		var text strings.Builder
		text.WriteString("# Run each step with \"bash -e\" as root on its node, and stop if one fails.\n")
		for index, step := range steps {
			fmt.Fprintf(&text, "\n# Step %d of %d, on %s. %s\n%s", index+1, len(steps), step.Node, step.Description, step.Script)
		}
		return a.printResult(steps, text.String())
	}
	migrate := &cobra.Command{
		Use: "migrate --nodes NODES --image-repository REPOSITORY", Short: "Replace a running etcd", Args: requireArguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			directory, err := kubeadm.CleanPath("--etcd-data-dir", etcdDirectory)
			if err != nil {
				return err
			}
			return printSteps(func(cluster kubeadm.Cluster) ([]kubeadm.Step, error) {
				return cluster.PlanMigration(directory)
			})
		},
	}
	migrate.Flags().StringVar(&etcdDirectory, "etcd-data-dir", "/var/lib/etcd", "data directory of etcd on each node")
	restore := &cobra.Command{
		Use:   "restore (FILE | --archive URL) --nodes NODES --image-repository REPOSITORY [--at TIME]",
		Short: "Restore a backup or an archive that every node can read",
		Long: "Restore a backup or an archive that every node can read. A node keeps its manifest of revstore, with\n" +
			"your flags. A node without one gets the default manifest.\n\n" + locationHelp,
		Args: requireFileOrArchive,
	}
	archiveLocation := restore.Flags().String("archive", "", "restore from the archive at `URL`")
	parseRestoreTime := registerRestoreTimeFlag(restore)
	restore.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		source := kubeadm.Source{Location: *archiveLocation, IsArchive: true, IdentityPath: a.identityPath}
		if len(arguments) > 0 {
			source.Location, source.IsArchive = arguments[0], false
		}
		if source.At, err = parseRestoreTime(); err != nil {
			return err
		}
		return printSteps(func(cluster kubeadm.Cluster) ([]kubeadm.Step, error) { return cluster.PlanRestore(source) })
	}
	command.AddCommand(migrate, restore)
	return command
}
