// Command git-causal locks, submits and rescues unmergeable files. Git runs it
// as "git causal". See docs/client.md.
package main

import (
	"os"

	"causal.example/causal/internal/cli/user"
	"causal.example/causal/internal/cli/user/interrupt"
)

func main() {
	os.Exit(user.Run(interrupt.HandleSignals(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
