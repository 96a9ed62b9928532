// Command git-causal locks, submits and rescues unmergeable files. Git runs it
// as "git causal". See docs/client.md.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"causal.example/causal/internal/cli/user"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal lets the current step finish. A second one ends the process.
	context.AfterFunc(ctx, stop)
	os.Exit(user.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
