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
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitCode := revctl.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
	stop()
	os.Exit(exitCode)
}
