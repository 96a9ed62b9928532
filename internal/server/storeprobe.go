package server

import (
	"context"
	"os"
	"sync"
	"time"

	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/storage/durable"
	"causal.example/causal/internal/timing"
)

const (
	storeProbeInterval  = time.Second
	storeReportInterval = 250 * time.Millisecond
)

// storeProbe times a synced write to one directory. The directory may be a volume of its own, which can hang while
// the log works.
type storeProbe struct {
	name, directory string

	mutex sync.Mutex
	// startedAt is zero between probes.
	startedAt    time.Time
	lastDuration time.Duration
}

// getDuration returns the age of the running probe or the duration of the last one, whichever is longer.
func (p *storeProbe) getDuration() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.startedAt.IsZero() {
		return p.lastDuration
	}
	return max(p.lastDuration, time.Since(p.startedAt))
}

func (p *storeProbe) runProbeLoop(ctx context.Context) {
	for timing.Sleep(ctx, storeProbeInterval) {
		start := time.Now()
		p.mutex.Lock()
		p.startedAt = start
		p.mutex.Unlock()
		writeProbeFile(p.directory)
		p.mutex.Lock()
		p.startedAt, p.lastDuration = time.Time{}, time.Since(start)
		p.mutex.Unlock()
	}
}

// writeProbeFile syncs one byte to an unlinked file. It ignores errors, because only its duration matters: a full or
// missing directory has checks of its own.
func writeProbeFile(directory string) {
	file, err := os.CreateTemp(directory, ".probe-")
	if err != nil {
		return
	}
	defer file.Close()
	_ = os.Remove(file.Name())
	_, _ = file.Write([]byte{0})
	_ = durable.SyncFiles([]*os.File{file})
}

// startStoreProbes reports the slowest store to consensus, which decides whether the replica is degraded.
func (r *replica) startStoreProbes() error {
	parts := []datadir.Part{datadir.PartGit, datadir.PartState}
	if r.settings.S3 == nil {
		parts = append(parts, datadir.PartLFS)
	}
	ctx := r.newPartContext()
	for _, part := range parts {
		probe := &storeProbe{name: string(part), directory: r.directory.GetPath(part)}
		r.storeProbes = append(r.storeProbes, probe)
		go probe.runProbeLoop(ctx)
	}
	go func() {
		for timing.Sleep(ctx, storeReportInterval) {
			slowest := r.storeProbes[0]
			for _, probe := range r.storeProbes {
				if probe.getDuration() > slowest.getDuration() {
					slowest = probe
				}
			}
			r.node.ReportStoreProbe(slowest.name, slowest.getDuration())
		}
	}()
	return nil
}
