// Command causald runs a replica of the lock server and administers a cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"causal.example/causal/internal/cli/admin"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitCode := admin.Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(exitCode)
}
