package workcopy

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// A checkout removes files before it downloads their replacements, and updates the index last. After a failed
// download those files look like the user's deletes, so the failure is the only evidence that they are not.

const (
	// downloadMarkerName is a file in the Git directory that exists from the start of a checkout's download of
	// blobs until its success.
	downloadMarkerName = "causal-checkout-download"
	// verifiedMarkerName is a file in the Git directory that is newer than every failure which left no file missing.
	verifiedMarkerName = "causal-checkout-verified"
)

// MarkCheckoutDownload records a transfer for the repository at gitDirectory if Git has locked the index, as a
// checkout in a partial clone has. The caller runs clearMarker after the transfer's success.
func MarkCheckoutDownload(gitDirectory string) (clearMarker func()) {
	markerPath := filepath.Join(gitDirectory, downloadMarkerName)
	_, lockError := os.Stat(filepath.Join(gitDirectory, "index.lock"))
	_, markerError := os.Stat(markerPath)
	// The marker of an earlier failure must outlast this transfer.
	if gitDirectory == "" || lockError != nil || markerError == nil {
		return func() {}
	}
	_ = os.WriteFile(markerPath, nil, 0o666) // The transfer does not depend on the marker.
	return func() { _ = os.Remove(markerPath) }
}

// HasFailedCheckout reports whether a checkout has failed since the last ForgetFailedCheckout. It starts no process.
func (c *Copy) HasFailedCheckout() bool {
	_, err := os.Stat(filepath.Join(c.gitDirectory, downloadMarkerName))
	return err == nil || c.isCheckoutInterrupted() || c.hasFailedSmudge()
}

// hasFailedSmudge searches the error logs of git-lfs, each of which starts with its command line.
func (c *Copy) hasFailedSmudge() bool {
	if c.AllowsPlaceholders() {
		return false // The checkout has written a pointer instead, and continued.
	}
	var verifiedAt time.Time
	if info, err := os.Stat(filepath.Join(c.gitDirectory, verifiedMarkerName)); err == nil {
		verifiedAt = info.ModTime()
	}
	directory := filepath.Join(c.GetLFSStore().Directory, "logs")
	entries, _ := os.ReadDir(directory) // It exists only after an error.
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || !info.ModTime().After(verifiedAt) {
			continue
		}
		log, _ := os.ReadFile(filepath.Join(directory, entry.Name()))
		if bytes.Contains(log, []byte(" filter-process")) {
			return true
		}
	}
	return false
}

// ForgetFailedCheckout is for a caller who has found no file missing.
func (c *Copy) ForgetFailedCheckout() error {
	for _, markerPath := range []string{filepath.Join(c.gitDirectory, downloadMarkerName), c.getCheckoutMarkerPath()} {
		if err := os.Remove(markerPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.WriteFile(filepath.Join(c.gitDirectory, verifiedMarkerName), []byte("\n"), 0o666)
}
