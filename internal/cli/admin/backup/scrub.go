package backup

import (
	"context"
	"errors"
	"strings"
	"time"

	"causal.example/causal/internal/storage/blobstore"
)

// scrubCycle is the time within which backups read every object in their directory again.
const scrubCycle = 32 * 24 * time.Hour

// scrubWindow selects the stored objects that one backup verifies. Each object is due once per
// scrubCycle, at a time that its id gives, so daily backups each read a thirty-second of the LFS objects.
// The zero value selects nothing.
type scrubWindow struct{ start, end time.Time }

// newScrubWindow returns the time since the newest snapshot in root.
func newScrubWindow(root string, now time.Time) scrubWindow {
	names, _ := listSnapshots(root) // Without snapshots, the directory has only what an interrupted backup just verified.
	if len(names) == 0 {
		return scrubWindow{}
	}
	// A name that is not a time gives the zero time, which selects everything.
	start, _ := time.Parse(snapshotTimeLayout, strings.TrimSuffix(names[len(names)-1], snapshotSuffix))
	return scrubWindow{start: start, end: now}
}

// isDue reports whether the window includes the time of the objects whose id starts with firstByte.
func (w scrubWindow) isDue(firstByte byte) bool {
	offset := scrubCycle / 256 * time.Duration(firstByte)
	return !w.start.Add(-offset).Truncate(scrubCycle).Equal(w.end.Add(-offset).Truncate(scrubCycle))
}

// hasValidCopy reports whether the destination has object. It reads the object if that is due.
func (j copyJob) hasValidCopy(ctx context.Context, object blobstore.Object) (bool, error) {
	info, err := j.destination.lfs.Stat(ctx, j.repository, object.ID)
	if err != nil || info.Object != object {
		return false, nil // The copy that follows reports a store that fails.
	}
	if !j.destination.scrub.isDue(object.ID[0]) {
		return true, nil
	}
	content, _, err := j.destination.lfs.Open(ctx, j.repository, object.ID)
	if err != nil {
		return false, err
	}
	defer content.Close()
	err = blobstore.VerifyContent(object, content)
	if errors.Is(err, blobstore.ErrInvalidContent) {
		return false, nil
	}
	return err == nil, err
}
