package blobstore

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"
)

// stallLimits say how long a request may make no progress. No limit applies to
// its total duration, so a slow transfer never fails while bytes move.
type stallLimits struct {
	probeInterval time.Duration // after each, the request fails if a probe does
	timeout       time.Duration // after this, it fails even if the bucket answers probes
}

var (
	// queryLimits are for the small request that begins each operation.
	queryLimits = stallLimits{probeInterval: 500 * time.Millisecond, timeout: 5 * time.Second}
	// transferLimits allow for socket buffers, which hide the progress of a slow upload.
	transferLimits = stallLimits{probeInterval: 10 * time.Second, timeout: 2 * time.Minute}
	// assemblyLimits are for copying and completing objects, which a server may do in silence.
	assemblyLimits = stallLimits{probeInterval: 10 * time.Second, timeout: time.Hour}
)

// watchdog cancels the context of a request that stalls. It runs between
// restart and pause, so that time spent in the store's caller is not counted.
type watchdog struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	monitor *bucketMonitor
	limits  stallLimits

	mu         sync.Mutex
	timer      *time.Timer
	progressAt time.Time // zero while paused
}

// startWatchdog returns a running watchdog. The caller stops it.
func (m *bucketMonitor) startWatchdog(ctx context.Context, limits stallLimits) *watchdog {
	w := &watchdog{monitor: m, limits: limits, progressAt: time.Now()}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(limits.probeInterval, w.checkStall)
	return w
}

// restart records progress, and ends a pause.
func (w *watchdog) restart() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.progressAt = time.Now()
	w.timer.Reset(w.limits.probeInterval)
}

func (w *watchdog) pause() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.progressAt = time.Time{}
	w.timer.Stop()
}

func (w *watchdog) stop() {
	w.pause()
	w.cancel(nil)
}

func (w *watchdog) checkStall() {
	if w.ctx.Err() != nil {
		return
	}
	outage := w.monitor.awaitProbe(w.ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch stallDuration := time.Since(w.progressAt); {
	case w.progressAt.IsZero() || stallDuration < w.limits.probeInterval: // It progressed during the probe.
	case outage != nil:
		w.cancel(outage)
	case stallDuration >= w.limits.timeout:
		w.cancel(fmt.Errorf("%w: a request made no progress for %v", ErrUnavailable, w.limits.timeout))
	default:
		w.timer.Reset(w.limits.probeInterval)
	}
}

// watchedUpload is a request body whose reads are progress. It can seek, which
// lets the client retry the request.
type watchedUpload struct {
	io.ReadSeeker
	watchdog *watchdog
}

func (u watchedUpload) Read(buffer []byte) (int, error) {
	u.watchdog.restart()
	return u.ReadSeeker.Read(buffer)
}

// watchedDownload is a response body that owns a paused watchdog.
type watchedDownload struct {
	body     io.ReadCloser
	watchdog *watchdog
}

func (d watchedDownload) Read(buffer []byte) (int, error) {
	d.watchdog.restart()
	defer d.watchdog.pause()
	byteCount, err := d.body.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // An error that wraps io.EOF is a broken connection.
		err = d.watchdog.translateError(err)
	}
	return byteCount, err
}

func (d watchedDownload) Close() error {
	defer d.watchdog.stop()
	return d.body.Close()
}

// translateError gives the error of a watched request the store's meaning:
// ErrNotFound, the cause of a cancellation, or else ErrUnavailable.
func (w *watchdog) translateError(err error) error {
	switch {
	case err == nil:
		return nil
	case w.ctx.Err() != nil:
		return context.Cause(w.ctx)
	case isNoSuchKey(err):
		return ErrNotFound
	default:
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
}

// runRequest calls request under a watchdog, and translates its error.
func (m *bucketMonitor) runRequest(ctx context.Context, limits stallLimits, request func(*watchdog) error) error {
	w := m.startWatchdog(ctx, limits)
	defer w.stop()
	return w.translateError(request(w))
}
