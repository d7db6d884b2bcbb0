// Command rewind-apiserver is the read-only aggregated API server from which "kubectl rewind" reads history.
package main

import (
	"os"

	"github.com/spf13/cobra"
	genericserver "k8s.io/apiserver/pkg/server"
	"k8s.io/component-base/cli"

	"github.com/voskar-cloud/revstore/internal/buildinfo"
	"github.com/voskar-cloud/revstore/rewind/internal/server"
)

func main() {
	var options server.Options
	command := &cobra.Command{
		Use:     "rewind-apiserver",
		Short:   "Serve the history of Kubernetes objects to the users who may read them",
		Version: buildinfo.GetVersion(),
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return options.RunServer(genericserver.SetupSignalContext()) },
	}
	options.RegisterFlags(command.Flags())
	os.Exit(cli.Run(command))
}
