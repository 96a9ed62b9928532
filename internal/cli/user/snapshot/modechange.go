package snapshot

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/timing"
)

// A chmod gives a file a ctime in the current second, and Git compares whole seconds. If the index gets that ctime before the
// second has ended, a write that keeps the size and the mtime is hidden from Git. This file prevents that for both mode changes.
// See journal/second-of-a-mode-change.md.

const (
	// modeChangeDirectoryName, in the Git directory of a worktree, has one gob-encoded modeChangeRecord per file.
	modeChangeDirectoryName = "causal-mode-changes.1"
	// readOnlyLeadTime is how long before the end of a second MakeReadOnly locks the index. It shortens the lock, not the wait.
	readOnlyLeadTime = 100 * time.Millisecond
)

// MakeReadOnly holds the lock of the index from the mode changes of paths until their second has ended, so the caller can
// refresh the entries. It waits only if an entry could hide an edit. It fails if Git holds the index or has stopped an operation.
func MakeReadOnly(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	tree, now := repo.GetWorktree(), time.Now()
	needsWait := worktree.ChmodSetsCtime && slices.ContainsFunc(paths, func(path string) bool {
		info, err := tree.Lstat(path)
		return err == nil && worktree.CanMakeReadOnly(info) && info.ModTime().Unix() < now.Unix()
	})
	if needsWait {
		timing.Sleep(ctx, time.Until(now.Truncate(time.Second).Add(time.Second-readOnlyLeadTime)))
	}
	lock, err := repo.Index.Lock(ctx, 0)
	if err != nil {
		return err
	}
	defer lock.Release()
	if operation := repo.GetOperationInProgress(); operation != "" {
		return fmt.Errorf("no file becomes read-only while the Git operation %q is in progress", operation)
	}
	deadlines := make([]time.Time, len(paths)+1)
	worktree.RunInParallel(len(paths), func(position int) {
		if tree.MakeReadOnly(paths[position]) && worktree.ChmodSetsCtime {
			if info, err := tree.Lstat(paths[position]); err == nil && canHideEdit(gitindex.NewStat(info)) {
				deadlines[position] = worktree.GetEndOfCtimeSecond(info)
			}
		}
	})
	time.Sleep(time.Until(slices.MaxFunc(deadlines, time.Time.Compare))) // An interrupt must not end the lock early.
	return nil
}

// canHideEdit is false if the mtime is as new as the ctime. An entry from that second is then racy, so Git compares the content.
func canHideEdit(stat gitindex.Stat) bool { return stat.Modified.Seconds < stat.Changed.Seconds }

// modeChangeRecord has files that became writable. Their entries are stale, which hides nothing until a program refreshes them.
type modeChangeRecord struct {
	// CtimeSeconds maps each path to the second of its mode change, by the file system's clock.
	CtimeSeconds map[string]uint32
	// Deadline is the end of the last of those seconds, by this computer's clock.
	Deadline time.Time
}

// TrackModeChanges precedes making paths writable. The returned function records the changes for settleModeChanges, which
// follows each write of the index. Where it cannot rely on that, the function waits for their second to end.
func TrackModeChanges(repo *gitrepo.Repository, paths []string) (record func(context.Context) error) {
	tree, oldSeconds := repo.GetWorktree(), map[string]uint32{}
	for _, path := range paths {
		if info, err := tree.Lstat(path); err == nil && worktree.IsReadOnly(info) {
			oldSeconds[path] = gitindex.NewStat(info).Changed.Seconds
		}
	}
	oldIndexStat := repo.Index.ReadStat()
	return func(ctx context.Context) error {
		changes, hasCoarseTimes := modeChangeRecord{CtimeSeconds: map[string]uint32{}}, false
		for path, oldSecond := range oldSeconds {
			info, err := tree.Lstat(path)
			if err != nil {
				continue
			}
			if stat := gitindex.NewStat(info); stat.Changed.Seconds != oldSecond && canHideEdit(stat) {
				changes.CtimeSeconds[path], hasCoarseTimes = stat.Changed.Seconds, hasCoarseTimes || stat.Changed.Nanoseconds == 0
				if deadline := worktree.GetEndOfCtimeSecond(info); deadline.After(changes.Deadline) {
					changes.Deadline = deadline
				}
			}
		}
		if len(changes.CtimeSeconds) == 0 {
			return nil
		}
		// The hook detects a write by the ctime's nanoseconds. If it ran during the mode changes, it may have found no record.
		if hasIndexHook(repo) && !hasCoarseTimes && changes.store(repo) == nil && repo.Index.ReadStat() == oldIndexStat {
			return nil
		}
		return changes.settle(ctx, repo)
	}
}

// hasIndexHook reports whether Git runs RecordIndex after each write of the index.
func hasIndexHook(repo *gitrepo.Repository) bool {
	return repo.Config.Get("core.hookspath") == "" && worktree.HasHook(filepath.Join(repo.CommonDirectory, "hooks"))
}

func (r modeChangeRecord) store(repo *gitrepo.Repository) error {
	directory := filepath.Join(repo.GitDirectory, modeChangeDirectoryName)
	var encoded bytes.Buffer
	if err := errors.Join(gob.NewEncoder(&encoded).Encode(r), atomicfile.CreateDirectory(directory)); err != nil {
		return err
	}
	// A record needs no sync, because its second does not outlast a crash.
	return os.WriteFile(filepath.Join(directory, rand.Text()), encoded.Bytes(), 0o666)
}

// settleModeChanges settles each record of which the index has got a ctime, and deletes those that can hide no further edit.
func settleModeChanges(ctx context.Context, repo *gitrepo.Repository) (err error) {
	directory := filepath.Join(repo.GitDirectory, modeChangeDirectoryName)
	files, listError := os.ReadDir(directory)
	for _, file := range files {
		var changes modeChangeRecord
		recordPath := filepath.Join(directory, file.Name())
		// The writer of an incomplete record notices the write of the index, and settles it.
		if content, err := os.ReadFile(recordPath); err != nil || gob.NewDecoder(bytes.NewReader(content)).Decode(&changes) != nil {
			continue
		}
		refreshed, isOutdated := changes.examine(repo)
		if len(refreshed) > 0 {
			err = errors.Join(err, changes.settle(ctx, repo))
		}
		if isOutdated {
			err = errors.Join(err, gitrepo.IgnoreAbsence(os.Remove(recordPath)))
		}
	}
	return errors.Join(err, gitrepo.IgnoreAbsence(listError))
}

// refreshedFile is a file whose ctime, like that of its entry, is in the second of its mode change.
type refreshedFile struct {
	entry gitindex.Entry
	info  fs.FileInfo
}

// examine also reads the pending index, with which "git commit" runs the hook. isOutdated reports that no later refresh can matter.
func (r modeChangeRecord) examine(repo *gitrepo.Repository) (refreshed []refreshedFile, isOutdated bool) {
	pending := repo.Index.ReadPending()
	index, err := repo.Index.Read()
	if err != nil {
		return nil, false
	}
	isOutdated = true
	for path, second := range r.CtimeSeconds {
		info, err := repo.GetWorktree().Lstat(path)
		if err != nil || gitindex.NewStat(info).Changed.Seconds != second {
			continue
		}
		isOutdated = isOutdated && index.Find(path).Stat.Changed.Seconds == second
		for _, entry := range []gitindex.Entry{index.Find(path), pending.Find(path)} {
			if entry.Stat.Changed.Seconds == second && canHideEdit(entry.Stat) {
				refreshed = append(refreshed, refreshedFile{entry, info})
			}
		}
	}
	return refreshed, isOutdated
}

// settle keeps Git out of the index until the deadline. It then gives a later ctime to each file that has changed since its refresh.
func (r modeChangeRecord) settle(ctx context.Context, repo *gitrepo.Repository) (err error) {
	// The limit applies if the clock was set back.
	if remaining := min(time.Until(r.Deadline), worktree.MaxCtimeSecondWait); remaining > 0 {
		// Otherwise Git holds the lock, and waits for this hook or runs another.
		if lock, err := repo.Index.Lock(context.WithoutCancel(ctx), 0); err == nil {
			defer lock.Release()
		}
		time.Sleep(remaining)
	}
	refreshed, _ := r.examine(repo)
	for _, file := range refreshed {
		if !file.entry.Stat.Matches(gitindex.NewStat(file.info)) {
			err = errors.Join(err, os.Chmod(repo.GetAbsolutePath(file.entry.Path), file.info.Mode()))
		}
	}
	return err
}
