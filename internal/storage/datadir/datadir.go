// Package datadir defines the layout of a replica's data directory.
//
// One process at a time holds a directory. The directory carries a format
// version, and a program refuses a version above its own. It holds no
// configuration or credentials, so it can be emptied or replaced while the
// replica is stopped.
package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/durable"
)

// FormatVersion is the version of the layout that this program writes.
const FormatVersion = 1

// Part is the name of a subdirectory.
type Part string

// The parts of a data directory.
const (
	PartLog         Part = "raft"        // Raft log and member identity
	PartState       Part = "state"       // replicated state
	PartGit         Part = "git"         // bare repositories
	PartLFS         Part = "lfs"         // LFS objects, unless they are in S3
	PartObjectSync  Part = "objectsync"  // bookkeeping of object replication
	PartSpool       Part = "spool"       // uploads on their way to S3
	PartProvisional Part = "provisional" // pushes accepted without a majority
	PartCorrupt     Part = "corrupt"     // see SetAside
)

const (
	lockFileName   = "LOCK"
	formatFileName = "FORMAT"
	// minOpenBytes is the free space that the parts need in order to open.
	minOpenBytes = 4 << 20
)

// Directory is a data directory that this process holds.
type Directory struct {
	root string
	lock *flock.Flock
}

// Open creates root if it is missing, locks it, and checks its free space and its format version.
func Open(root string) (*Directory, error) {
	if err := durable.CreateDirectory(root, 0o700); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	if err := checkFreeSpace(root); err != nil {
		return nil, err
	}
	d := &Directory{root: root, lock: flock.New(filepath.Join(root, lockFileName))}
	isLocked, err := d.lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock the data directory %s: %w", root, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("the data directory %s is in use by another process: stop that replica first", root)
	}
	if err := d.checkFormat(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func checkFreeSpace(root string) error {
	usage, err := diskspace.GetUsage(root)
	if err != nil || usage.ReserveBytes == 0 || usage.FreeBytes >= minOpenBytes {
		return err
	}
	return fmt.Errorf("the disk of the data directory %s is full (%d KiB are free), and nothing was changed: "+
		"enlarge it or delete other files until %d MiB are free, and start again",
		root, usage.FreeBytes>>10, usage.ReserveBytes>>20)
}

// checkFormat refuses a newer version, and rewrites a missing or unreadable one.
// That is safe because each part carries a version of its own as well.
func (d *Directory) checkFormat() error {
	path := filepath.Join(d.root, formatFileName)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	version, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return renameio.WriteFile(path, fmt.Appendln(nil, FormatVersion), 0o600)
	}
	if version > FormatVersion {
		return fmt.Errorf("the data directory %s has format version %d, and this causald supports up to %d: upgrade causald", d.root, version, FormatVersion)
	}
	return nil
}

// GetPath returns the path of part, which may not exist yet.
func (d *Directory) GetPath(part Part) string { return filepath.Join(d.root, string(part)) }

// SetAside moves a corrupt part under PartCorrupt for inspection, replacing an
// earlier copy of that part, and returns its new path.
func (d *Directory) SetAside(part Part) (string, error) {
	destination := filepath.Join(d.GetPath(PartCorrupt), string(part))
	if err := errors.Join(os.RemoveAll(destination), os.MkdirAll(filepath.Dir(destination), 0o700)); err != nil {
		return "", err
	}
	return destination, os.Rename(d.GetPath(part), destination)
}

// SetAsideKeepingEarlier is SetAside, but first renames an earlier copy of part to PART.N, with the lowest unused N.
func (d *Directory) SetAsideKeepingEarlier(part Part) (string, error) {
	earlierPath := filepath.Join(d.GetPath(PartCorrupt), string(part))
	unusedPath := earlierPath
	for number := 1; ; number++ {
		if _, err := os.Lstat(unusedPath); errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return "", err
		}
		unusedPath = earlierPath + "." + strconv.Itoa(number)
	}
	if unusedPath != earlierPath {
		if err := os.Rename(earlierPath, unusedPath); err != nil {
			return "", err
		}
	}
	return d.SetAside(part)
}

// GetFreeBytes returns the space that an unprivileged process can still write.
func (d *Directory) GetFreeBytes() (uint64, error) {
	usage, err := diskspace.GetUsage(d.root)
	return usage.FreeBytes, err
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Unlock() }
