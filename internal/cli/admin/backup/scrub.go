package backup

import (
	"context"
	"errors"
	"syscall"
	"time"

	"causal.example/causal/internal/storage/blobstore"
)

// scrubCycle is the time within which backups read every LFS object in their directory again.
const scrubCycle = 32 * 24 * time.Hour

// scrubWindow selects the stored objects that one backup verifies. Each object is due once per
// scrubCycle, at a time that its id gives, so daily backups each read a thirty-second of the LFS objects.
// The zero value selects nothing, and a zero start alone selects everything.
type scrubWindow struct {
	start, end time.Time
	// startsAtWrite replaces start with the time at which each object was written.
	startsAtWrite bool
}

// newScrubWindow returns the time since the newest snapshot in root. There is none after an interrupted first
// backup, and after an operator has deleted or renamed all.
func newScrubWindow(root string, now time.Time) scrubWindow {
	window := scrubWindow{end: now, startsAtWrite: true}
	names, _ := listSnapshots(root) // prepareDirectory has created the directory, and a failure only widens the window.
	for _, name := range names {
		if start, isTime := parseSnapshotTime(name); isTime && !start.After(now) {
			window = scrubWindow{start: start, end: now}
		}
	}
	return window
}

// isDue reports whether the window includes the time of the objects whose id starts with firstByte.
func (w scrubWindow) isDue(firstByte byte) bool {
	offset := scrubCycle / 256 * time.Duration(firstByte)
	return !w.start.Add(-offset).Truncate(scrubCycle).Equal(w.end.Add(-offset).Truncate(scrubCycle))
}

// hasValidCopy reports whether the destination has object. It reads the object if that is due or isSuspect.
func (j copyJob) hasValidCopy(ctx context.Context, object blobstore.Object, isSuspect bool) (bool, error) {
	info, err := j.destination.lfs.Stat(ctx, j.repository, object.ID)
	if err != nil || info.Object != object {
		return false, nil // The copy that follows reports a store that fails.
	}
	window := j.destination.scrub
	if window.startsAtWrite {
		window.start = info.ModifiedAt
	}
	if !isSuspect && !window.isDue(object.ID[0]) {
		return true, nil
	}
	content, _, err := j.destination.lfs.Open(ctx, j.repository, object.ID)
	if err == nil {
		defer content.Close()
		err = blobstore.VerifyContent(object, content)
	}
	if isCorruption(err) {
		return false, nil
	}
	return err == nil, err
}

// isCorruption reports whether err, from reading an LFS object, means that its file is damaged.
func isCorruption(err error) bool {
	return errors.Is(err, blobstore.ErrInvalidContent) || errors.Is(err, syscall.EIO)
}
