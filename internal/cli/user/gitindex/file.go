package gitindex

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/timing"
)

const lockRetryInterval = 20 * time.Millisecond

// File is an index on disk. It is safe for concurrent use.
type File struct {
	path string

	mutex sync.Mutex
	// cached has the last versions that were read or written, the newest first. A command can read one, stage files, and change their modes.
	cached [3]cachedIndex
}

type cachedIndex struct {
	index    *Index
	identity fileIdentity
}

// fileIdentity tells versions of an index file apart. Git never modifies one in place, but the file system reuses inodes.
type fileIdentity struct {
	stat     Stat
	checksum oid.ID
}

// newIdentity needs the ctime only without a checksum. A new or removed hard link changes it.
func newIdentity(info fs.FileInfo, checksum oid.ID) fileIdentity {
	identity := fileIdentity{NewStat(info), checksum}
	if !checksum.IsZero() {
		identity.stat.Changed = Time{}
	}
	return identity
}

// NewFile returns the index at path, which need not exist.
func NewFile(path string) *File { return &File{path: path} }

// Read returns the current index, which is empty if the file is absent. It returns the same pointer while the file is unchanged.
func (f *File) Read() (*Index, error) { return f.ReadVersion(f.path) }

// ReadStat returns the stat data of the file, which is zero if it cannot be examined.
func (f *File) ReadStat() Stat {
	if info, err := os.Stat(f.path); err == nil {
		return NewStat(info)
	}
	return Stat{}
}

// ReadPending returns the index in the lock file, which is empty unless the lock's holder has written a complete one.
func (f *File) ReadPending() *Index {
	if index, err := NewFile(f.path + ".lock").Read(); err == nil {
		return index
	}
	return &Index{version: 2}
}

// IsDecoded reports whether this process has read a version of the index.
func (f *File) IsDecoded() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.cached[0].index != nil
}

// Preload reads the index in the background, for a command that will edit it after a request. It also takes the page faults
// of the edited copy, which for 200,000 entries cost more than the rest of the edit. The next Read reports a failure.
func (f *File) Preload() {
	go func() {
		if index, err := f.Read(); err == nil && len(index.spareEntries) == 0 {
			const spareCount = 1024
			select {
			case index.spareEntries <- slices.Concat(index.Entries, make([]Entry, spareCount))[:0]:
			default:
			}
		}
	}()
}

// ReadVersion returns the index at path, a hard link to a version of f or a copy of one. It decodes nothing if f has just read that link's version.
func (f *File) ReadVersion(path string) (*Index, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index, err := f.readUnlessCached(path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return index, nil
}

func (f *File) readUnlessCached(path string) (*Index, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &Index{version: 2}, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var checksum oid.ID
	if _, err := file.ReadAt(checksum[:], max(0, info.Size()-oid.Size)); err != nil {
		return nil, errors.Join(errInvalid, err)
	}
	identity := newIdentity(info, checksum)
	for _, cached := range f.cached {
		if cached.index != nil && cached.identity == identity {
			return cached.index, nil
		}
	}
	content := make([]byte, info.Size())
	if _, err := io.ReadFull(file, content); err != nil {
		return nil, err
	}
	index, link, err := decode(content)
	if err == nil && len(link) >= oid.Size && !oid.ID(link).IsZero() {
		index.Entries, err = f.readSplitEntries(index.Entries, link)
	}
	if err != nil {
		return nil, err
	}
	index.modifiedAt, index.spareEntries = identity.stat.Modified, make(chan []Entry, 1)
	f.cached = [3]cachedIndex{{index, identity}, f.cached[0], f.cached[1]}
	return index, nil
}

func (f *File) readSplitEntries(own []Entry, link []byte) ([]Entry, error) {
	content, err := os.ReadFile(filepath.Join(filepath.Dir(f.path), "sharedindex."+oid.ID(link).String()))
	if err != nil {
		return nil, err
	}
	shared, _, err := decode(content)
	if err != nil {
		return nil, err
	}
	return mergeShared(own, shared.Entries, link[oid.Size:])
}

// New returns an index with only entries.
func New(entries []Entry) *Index { return (&Index{version: 2}).applyEdits(slices.Clone(entries)) }

// WriteCopy writes x to path, as a temporary index for Git. The copy has the mtime of the original, and so the same racy entries.
func (x *Index) WriteCopy(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = x.encode(file)
	return errors.Join(err, file.Close(), os.Chtimes(path, time.Time{}, time.Unix(max(1, int64(x.modifiedAt.Seconds)), 0)))
}

// Lock is Git's lock of an index. No program changes the index while it is held.
type Lock struct {
	// Index was read under the lock.
	Index *Index

	file *File
	// output is the lock file, or nil once the lock is released.
	output *os.File
	// lockedAt is the time of the lock by the file system's clock.
	lockedAt time.Time
}

// Lock waits for up to timeout while another program holds the lock. The caller must release the result.
func (f *File) Lock(ctx context.Context, timeout time.Duration) (*Lock, error) {
	for deadline := time.Now().Add(timeout); ctx.Err() == nil; timing.Sleep(ctx, lockRetryInterval) {
		output, err := createLockFile(f.path + ".lock")
		if errors.Is(err, fs.ErrExist) && time.Now().Before(deadline) {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("cannot lock the index; if no Git program is running, delete the lock file: %w", err)
		}
		lock := &Lock{file: f, output: output}
		info, err := output.Stat()
		if err == nil {
			lock.lockedAt = info.ModTime()
			lock.Index, err = f.Read()
		}
		if err != nil {
			lock.Release()
			return nil, err
		}
		return lock, nil
	}
	return nil, ctx.Err()
}

// Release leaves the index unchanged, unless Commit has succeeded.
func (l *Lock) Release() {
	if l.output != nil {
		heldLocks.Lock()
		defer heldLocks.Unlock()
		removeLockFile(l.output)
		l.output = nil
	}
}

// Commit replaces the file by index, which is derived from l.Index, and releases the lock if it succeeds.
//
// Git compares the content of a file with unchanged stat data only if its entry is racy. The size of each entry that stops
// being racy is therefore zeroed, which also forces that comparison, unless isVerified accepts it. isVerified must examine the
// file when it is called. The new index gets the time of the lock as its mtime, so that a save after that call is not older.
func (l *Lock) Commit(index *Index, isVerified func(Entry) bool) error {
	written, isCopied := *index, false
	written.modifiedAt = newTime(l.lockedAt)
	for position, entry := range index.Entries {
		if !l.Index.IsRacy(entry) || written.IsRacy(entry) || entry.Stat.Size == 0 || isVerified(entry) {
			continue
		}
		if !isCopied {
			written.Entries, isCopied = slices.Clone(index.Entries), true
		}
		written.Entries[position].Stat.Size = 0
	}
	// core.sharedRepository gives the index its mode. Some file systems have none.
	if existing, err := os.Stat(l.file.path); err == nil {
		_ = l.output.Chmod(existing.Mode().Perm())
	}
	checksum, err := written.encode(l.output)
	if err == nil {
		err = l.output.Sync()
	}
	if err != nil {
		_ = l.output.Truncate(0) // On a full disk, the caller needs these blocks for its rollback.
	}
	if err := errors.Join(err, l.output.Close(), os.Chtimes(l.output.Name(), time.Time{}, l.lockedAt)); err != nil {
		return fmt.Errorf("write the index: %w", err)
	}
	if err := renameLockFile(l.output, l.file.path); err != nil {
		return err
	}
	l.output = nil
	// Another program may already have replaced the file. Only a checksum shows that.
	if info, err := os.Stat(l.file.path); err == nil && !checksum.IsZero() && info.ModTime().Equal(l.lockedAt) {
		l.file.mutex.Lock()
		defer l.file.mutex.Unlock()
		l.file.cached = [3]cachedIndex{{&written, newIdentity(info, checksum)}, l.file.cached[0], l.file.cached[1]}
	}
	return nil
}
