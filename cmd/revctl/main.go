// Command revctl inspects, rewinds and administers a revstore cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/voskar-cloud/revstore/internal/revctl"
)

func main() {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, restoreSignals)
	os.Exit(revctl.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
