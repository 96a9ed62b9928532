package admin

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"
)

const (
	// probeInterval is both the time between the probes of a replica and the timeout of each.
	probeInterval = 10 * time.Second
	// maxFailedProbeCount consecutive probes without a response end a command.
	maxFailedProbeCount = 3
)

// runWithWatchdog calls run, and cancels its context if the replica stops answering. A verification, a
// backup or an import can take hours without a byte of output, so no timeout on its requests would do.
func runWithWatchdog(ctx context.Context, probe func(context.Context) bool, run func(context.Context) error) error {
	runCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for failedCount := 0; failedCount < maxFailedProbeCount && runCtx.Err() == nil; {
			probeCtx, cancelProbe := context.WithTimeout(runCtx, probeInterval)
			if failedCount++; probe(probeCtx) {
				failedCount = 0
			}
			<-probeCtx.Done()
			cancelProbe()
		}
	}()
	err := run(runCtx)
	if err != nil && runCtx.Err() != nil && ctx.Err() == nil {
		return fmt.Errorf("the replica has not answered for %v; repeat the command with another one as --server: %w",
			maxFailedProbeCount*probeInterval, err)
	}
	return err
}

// probeReplica reports whether the replica sends any response before ctx ends.
func probeReplica(ctx context.Context, replicaURL string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, strings.TrimRight(replicaURL, "/")+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	return err == nil && response.Body.Close() == nil
}
