// Command kubectl-rewind is the plugin behind "kubectl rewind".
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	_ "k8s.io/client-go/plugin/pkg/client/auth" // kubectl has these providers too.

	"github.com/voskar-cloud/revstore/internal/revctl"
	"github.com/voskar-cloud/revstore/rewind/internal/plugin"
)

func main() {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, restoreSignals)
	os.Exit(revctl.RunPlugin(ctx, &plugin.Gateway{Warnings: os.Stderr}, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
