// Package server assembles one replica from its parts and runs it.
//
// Parts start from the bottom up (stores, peer network, consensus, use cases,
// client port) and stop in the reverse order. So a stopping replica finishes
// its requests while it still has a majority, then hands leadership over, and
// flushes its stores last.
//
// The replicated state can always be rebuilt from the log or a peer. If it is
// corrupt, it is set aside and the replica starts again without it. Git
// objects, LFS objects and provisional pushes are never discarded.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"

	"causal.example/causal/internal/config"
	"causal.example/causal/internal/datadir"
	"causal.example/causal/internal/state"
)

// Run serves until ctx ends, and then stops gracefully. It sets the process's
// memory limit, unless GOMEMLIMIT has.
func Run(ctx context.Context, settings *config.Config, logger *slog.Logger) (err error) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(divideMemory(settings.MemoryLimit).goLimit)
	}
	directory, err := datadir.Open(settings.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()

	cause := runReplica(ctx, settings, directory, logger)
	if !state.IsCorrupt(cause) {
		return cause
	}
	path, err := directory.SetAside(datadir.PartState)
	if err != nil {
		return errors.Join(cause, fmt.Errorf("set the corrupt state aside: %w", err))
	}
	logger.Error("the state is corrupt and will be rebuilt", "error", cause, "moved_to", path)
	// A second corruption ends the process: the disk or the memory is failing.
	return runReplica(ctx, settings, directory, logger)
}

// memoryBudget is the division of memory_limit, in bytes.
type memoryBudget struct {
	// Pebble takes its memtables out of its cache. With cgo, that is outside the Go heap.
	stateCache, stateMemTable int64
	goLimit                   int64
	// gitCache is a part of goLimit.
	gitCache int64
}

func divideMemory(limit config.ByteSize) memoryBudget {
	const maxMemTableBytes = 64 << 20
	total := int64(limit)
	budget := memoryBudget{stateCache: total / 8, stateMemTable: min(total/56, maxMemTableBytes), gitCache: total / 4}
	budget.goLimit = total - budget.stateCache
	return budget
}
