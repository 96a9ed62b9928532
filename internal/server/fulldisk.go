package server

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/timing"
)

// After a failed write, the content of the log and the state on disk is unknown. So a replica whose disk was full
// resumes by stopping all its parts and starting them again, which checks both as after a crash. Until its disk has
// room, it keeps serving stale reads.

const (
	spaceCheckInterval = time.Second
	// A quota can be exceeded although the file system has room. So the delay before a restart doubles, from
	// spaceCheckInterval up to maxResumeDelay, until the replica has run for twice as long.
	maxResumeDelay = 5 * time.Minute
)

var errDiskHasRoom = errors.New("the full disk has room again")

func hasRoomForLog(directory *datadir.Directory) bool {
	return diskspace.Check(directory.GetPath(datadir.PartLog), diskspace.Committed, 0) == nil &&
		diskspace.Check(directory.GetPath(datadir.PartState), diskspace.Committed, 0) == nil
}

// watchFullDisk ends the replica with errDiskHasRoom once a full disk has stopped its writes for resumeDelay, and has room.
func (r *replica) watchFullDisk() error {
	ctx := r.newPartContext()
	go func() {
		for !diskspace.IsFull(r.node.GetStatus().Err) {
			if !timing.Sleep(ctx, spaceCheckInterval) {
				return
			}
		}
		if waitForRoom(ctx, r.directory, r.resumeDelay) {
			r.fail(errDiskHasRoom)
		}
	}()
	return nil
}

// waitForRoom waits for at least minDelay. It returns false if ctx ends first.
func waitForRoom(ctx context.Context, directory *datadir.Directory, minDelay time.Duration) bool {
	for delay := minDelay; timing.Sleep(ctx, delay); delay = spaceCheckInterval {
		if hasRoomForLog(directory) {
			return true
		}
	}
	return false
}

// runResuming calls run again after each full disk, and returns any other result. run gets the next resumeDelay.
func runResuming(ctx context.Context, directory *datadir.Directory, logger *slog.Logger, run func(resumeDelay time.Duration) error) error {
	for resumeDelay, isResuming := spaceCheckInterval, false; ; isResuming = true {
		start := time.Now()
		err := run(resumeDelay)
		switch {
		case errors.Is(err, errDiskHasRoom):
		case diskspace.IsFull(err) && isResuming && ctx.Err() == nil:
			logger.Error("the disk is full again; waiting for room", "error", err)
			if !waitForRoom(ctx, directory, resumeDelay) {
				return err
			}
		default:
			return err
		}
		if ctx.Err() != nil {
			return nil //nolint:nilerr // A stop was requested, so the restart is not needed.
		}
		logger.Warn("the disk has room again; restarting")
		if resumeDelay = min(2*resumeDelay, maxResumeDelay); time.Since(start) > 2*maxResumeDelay {
			resumeDelay = spaceCheckInterval
		}
	}
}
