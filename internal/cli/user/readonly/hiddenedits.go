package readonly

import (
	"errors"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// A change of mode changes the ctime, so a clone with read-only files has core.trustctime=false. Git then misses a hidden
// edit: one that keeps a file's inode, size and second of modification, as "cp -p" can. This file finds such edits by
// hashing the files whose ctime is unexplained, and reveals them to Git by setting their modification time.

// HashFunc returns the blobs that committing paths would store.
type HashFunc func(paths []string) ([]oid.ID, error)

type fileStatus struct {
	size                  int64
	inode                 uint64
	isWritable            bool
	modifiedAt, changedAt time.Time
}

// verifiedTimes has, by path, a ctime in nanoseconds at which the file had no hidden edit. A lost entry costs one hash.
type verifiedTimes map[string]int64

// updateVerifiedTimes runs change under the worktree's lock, and stores its changes.
func (w Worktree) updateVerifiedTimes(change func(verifiedTimes) error) error {
	fileLock := flock.New(w.getStatePath(lockName), flock.SetPermissions(0o666))
	if err := fileLock.Lock(); err != nil {
		return err
	}
	defer fileLock.Close()
	content, err := readOptionalFile(w.getStatePath(verifiedName))
	if err != nil {
		return err
	}
	stored := verifiedTimes{}
	for fields := range slices.Chunk(gitcli.SplitFields(string(content)), 2) {
		stored[fields[0]], _ = strconv.ParseInt(fields[len(fields)-1], 10, 64) // A torn entry matches no ctime.
	}
	times := maps.Clone(stored)
	if err := change(times); err != nil || maps.Equal(times, stored) {
		return err
	}
	fields := make([]string, 0, 2*len(times))
	for filePath, nanoseconds := range times {
		fields = append(fields, filePath, strconv.FormatInt(nanoseconds, 10))
	}
	return os.WriteFile(w.getStatePath(verifiedName), []byte(gitcli.JoinFields(fields)), 0o666)
}

// readEditablePaths returns the files that may have been written although they are read-only now.
func (w Worktree) readEditablePaths(heldPaths []string, times verifiedTimes) (map[string]bool, error) {
	pending, err := readOptionalFile(w.getStatePath(pendingName))
	isEditable := map[string]bool{}
	for _, filePath := range slices.AppendSeq(append(gitcli.SplitFields(string(pending)), heldPaths...), maps.Keys(times)) {
		isEditable[filePath] = true
	}
	return isEditable, err
}

// MakeWritable undoes the read-only mode of those of paths that are on disk. heldPaths are the locks that Update may not have seen.
func (w Worktree) MakeWritable(paths, heldPaths []string) error {
	return w.updateVerifiedTimes(func(times verifiedTimes) error {
		isEditable, err := w.readEditablePaths(heldPaths, times)
		if err != nil {
			return err
		}
		for _, filePath := range paths {
			info, err := w.Lstat(filePath)
			if err != nil || !info.Mode().IsRegular() || info.Mode()&ownerWrite != 0 {
				continue
			}
			if err := os.Chmod(w.getFilePath(filePath), info.Mode()|ownerWrite); err != nil {
				return err
			}
			if status, isKnown := readFileStatus(w.getFilePath(filePath)); isKnown && !isEditable[filePath] {
				times[filePath] = status.changedAt.UnixNano()
			}
		}
		return nil
	})
}

// RevealEdits makes Git notice the hidden edits of the files that are writable, locked or were made writable.
// heldPaths are the locks that Update may not have seen.
func (w Worktree) RevealEdits(heldPaths []string, hashFiles HashFunc) error {
	return w.updateVerifiedTimes(func(times verifiedTimes) error {
		isEditable, err := w.readEditablePaths(heldPaths, times)
		if err != nil {
			return err
		}
		candidates, err := w.listCandidates(isEditable)
		if err != nil {
			return ignoreAbsence(err) // The first checkout is unfinished.
		}
		_, err = w.verifyFiles(candidates, times, hashFiles)
		return err
	})
}

// candidate is a file that differs from its index entry only in a way that Git ignores.
type candidate struct {
	Version
	changedAt time.Time
}

// listCandidates examines every checked-out file.
func (w Worktree) listCandidates(isEditable map[string]bool) ([]candidate, error) {
	file, err := os.Open(w.getStatePath("index"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	index := make([]byte, info.Size())
	if _, err := io.ReadFull(file, index); err != nil {
		return nil, err
	}
	var files indexChanges
	scanner := newIndexScanner(index)
	for ; scanner.fields != nil; scanner.advance() {
		files.addEntry(scanner)
	}
	var candidates []candidate
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for entries := range slices.Chunk(files.entries, len(files.entries)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() {
			for _, entry := range entries {
				status, isKnown := readFileStatus(w.getFilePath(entry.Path))
				if isKnown && (status.isWritable || isEditable[entry.Path]) && entry.hidesChange(status, info.ModTime()) {
					mutex.Lock()
					candidates = append(candidates, candidate{entry.Version, status.changedAt})
					mutex.Unlock()
				}
			}
		})
	}
	workers.Wait()
	return candidates, scanner.err
}

// verifyFiles hashes the candidates that changed since times. It reveals and returns the edited ones, and adds the others to times.
func (w Worktree) verifyFiles(candidates []candidate, times verifiedTimes, hashFiles HashFunc) (map[string]bool, error) {
	candidates = slices.DeleteFunc(candidates, func(file candidate) bool {
		return times[file.Path] == file.changedAt.UnixNano() || w.FindNonDirectoryParent(file.Path) != ""
	})
	isEdited := map[string]bool{}
	if len(candidates) == 0 {
		return isEdited, nil
	}
	paths := make([]string, len(candidates))
	for index, file := range candidates {
		paths[index] = file.Path
	}
	blobs, err := hashFiles(paths)
	if err != nil {
		return nil, err
	}
	for index, file := range candidates {
		if blobs[index] == file.ID {
			times[file.Path] = file.changedAt.UnixNano()
			continue
		}
		isEdited[file.Path] = true
		err = errors.Join(err, os.Chtimes(w.getFilePath(file.Path), time.Time{}, time.Now()))
	}
	return isEdited, err
}
