// Package interrupt handles the signals that end git-causal. See journal/independent-check-of-the-last-fixes.md.
package interrupt

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"causal.example/causal/internal/cli/user/gitindex"
)

// duplicateInterval is the time after the first signal in which others count as copies of it. The terminal sends
// Ctrl-C to the whole process group, and Git also forwards it to its subcommand.
const duplicateInterval = time.Second

// signalExitBase plus the number of a signal is the exit code that shells report for it.
const signalExitBase = 128

// HandleSignals returns a context that the first signal cancels, which lets the current step finish.
// A later signal ends the process. As Git does, it first removes the index locks that the process holds.
func HandleSignals() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	if !signal.Ignored(syscall.SIGHUP) { // Notify would undo nohup.
		signal.Notify(signals, syscall.SIGHUP)
	}
	go func() {
		number, _ := waitForSecondSignal(signals, cancel).(syscall.Signal)
		gitindex.RemoveLocksAndExit(signalExitBase + int(number))
	}()
	return ctx
}

// waitForSecondSignal calls cancel at the first of signals, and returns the next that is no duplicate.
func waitForSecondSignal(signals <-chan os.Signal, cancel func()) os.Signal {
	<-signals
	cancel()
	for firstTime := time.Now(); ; {
		if received := <-signals; time.Since(firstTime) >= duplicateInterval {
			return received
		}
	}
}
