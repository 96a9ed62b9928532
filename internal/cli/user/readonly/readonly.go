// Package readonly keeps a working copy's lockable files read-only until they are locked.
//
// Update compares the index with a snapshot from its previous run, so it examines only the files
// that Git has written or staged since, and the pending ones, which that run had to leave writable.
//
// Invariants:
//   - Update removes write permission only from a file that matches the index, in a version that the
//     server has. An edited, new or unpushed file keeps its mode.
//   - A file that the user made writable stays so until Git writes it again, or its attributes change.
//   - The snapshot is replaced last, so the next run repeats an interrupted one.
package readonly

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// Files in the Git directory of each worktree.
const (
	lockName = "causal-readonly.lock"
	// snapshotName is a hard link to the index of the previous run. Git never modifies an index in place.
	snapshotName = "causal-readonly.index"
	// pendingName has NUL-terminated paths.
	pendingName = "causal-readonly.pending"
	// verifiedName has verifiedTimes, as NUL-terminated paths and decimal times.
	verifiedName = "causal-readonly.verified"
)

const (
	ownerWrite fs.FileMode = 0o200
	anyWrite   fs.FileMode = 0o222
)

// Version is a file's blob in the index.
type Version struct {
	Path string
	ID   oid.ID
}

// Worktree is a working tree and its own Git directory.
type Worktree struct {
	Root, GitDirectory string
}

// Policy says which lockable files must stay writable.
type Policy struct {
	// HeldPaths are locked by this working copy.
	HeldPaths []string
	// EndedPaths are examined although they are neither changed nor pending.
	EndedPaths []string
	// SelectPushed returns those of versions that the server has.
	SelectPushed func(versions []Version) ([]Version, error)
	HashFiles    HashFunc
}

// Update makes the unlocked, unedited lockable files read-only.
func (w Worktree) Update(policy Policy) error {
	return w.updateVerifiedTimes(func(times verifiedTimes) error { return w.updateModes(policy, times) })
}

func (w Worktree) updateModes(policy Policy, times verifiedTimes) error {
	stored, err := readOptionalFile(w.getStatePath(pendingName))
	if err != nil {
		return err
	}
	run := update{Worktree: w, times: times, isHeld: map[filekey.Key]bool{}, isPending: map[string]bool{}}
	for _, heldPath := range policy.HeldPaths {
		run.isHeld[filekey.FromPath(heldPath)], run.isPending[heldPath] = true, true
	}
	isUnlocked := map[string]bool{}
	for _, pendingPath := range append(gitcli.SplitFields(string(stored)), policy.EndedPaths...) {
		if !run.isPending[pendingPath] {
			isUnlocked[pendingPath] = true
		}
	}
	isIndexNew := !isSameFile(w.getStatePath("index"), w.getStatePath(snapshotName))
	nextSnapshot := w.getStatePath(snapshotName + ".new")
	if isIndexNew || len(isUnlocked) > 0 {
		defer os.Remove(nextSnapshot)
		index, err := linkAndRead(w.getStatePath("index"), nextSnapshot)
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The first checkout is unfinished.
		}
		if err != nil {
			return err
		}
		if err := run.protectFiles(index, isUnlocked, policy); err != nil {
			return err
		}
	}
	if pending := []byte(gitcli.JoinFields(slices.Sorted(maps.Keys(run.isPending)))); !bytes.Equal(pending, stored) {
		// A torn write leaves files writable, which does not justify a sync in every lock command.
		if err := os.WriteFile(w.getStatePath(pendingName), pending, 0o666); err != nil {
			return err
		}
	}
	if !isIndexNew {
		return nil
	}
	return os.Rename(nextSnapshot, w.getStatePath(snapshotName))
}

// Reset makes the next Update examine every file.
func (w Worktree) Reset() error {
	return ignoreAbsence(os.Remove(w.getStatePath(snapshotName)))
}

func (w Worktree) getStatePath(name string) string { return filepath.Join(w.GitDirectory, name) }

func (w Worktree) getFilePath(filePath string) string {
	return filepath.Join(w.Root, filepath.FromSlash(filePath))
}

// update is the state of one run of Update.
type update struct {
	Worktree
	times  verifiedTimes
	isHeld map[filekey.Key]bool
	// isPending has the paths that the next run must examine.
	isPending map[string]bool
}

func (u *update) protectFiles(index []byte, isUnlocked map[string]bool, policy Policy) error {
	snapshot, err := readOptionalFile(u.getStatePath(snapshotName))
	if err != nil {
		return err
	}
	changes, err := compareIndexes(snapshot, index, isUnlocked)
	if err != nil {
		return err
	}
	attributes, err := u.readAttributes(changes.entries)
	if err != nil {
		return err
	}
	var unedited []Version
	var candidates []candidate
	modes := map[string]fs.FileMode{}
	for _, entry := range changes.entries {
		key := filekey.FromPath(entry.Path)
		isLockable := attributes.Lookup(key).IsLockable()
		if !isLockable && !changes.hasNewAttributes {
			continue
		}
		info, err := u.Lstat(entry.Path)
		switch {
		case err != nil || !info.Mode().IsRegular():
		case !isLockable:
			if info.Mode()&ownerWrite == 0 {
				_ = os.Chmod(u.getFilePath(entry.Path), info.Mode()|ownerWrite) // It may belong to another user.
			}
		case info.Mode()&anyWrite == 0:
		case u.isHeld[key] || !entry.matchesFile(info):
			u.isPending[entry.Path] = true
		default:
			u.isPending[entry.Path], modes[entry.Path] = true, info.Mode()
			unedited = append(unedited, entry.Version)
			if status, isKnown := readFileStatus(u.getFilePath(entry.Path)); isKnown && entry.hidesChange(status, time.Now()) {
				candidates = append(candidates, candidate{entry.Version, status.changedAt})
			}
		}
	}
	isEdited, err := u.verifyFiles(candidates, u.times, policy.HashFiles)
	unedited = slices.DeleteFunc(unedited, func(version Version) bool { return isEdited[version.Path] })
	if err != nil || len(unedited) == 0 {
		return err
	}
	pushed, err := policy.SelectPushed(unedited)
	for _, version := range pushed {
		// A file whose mode cannot be changed now stays pending.
		if os.Chmod(u.getFilePath(version.Path), modes[version.Path]&^anyWrite) == nil {
			delete(u.isPending, version.Path)
			delete(u.times, version.Path)
		}
	}
	return err
}

// readAttributes parses the working tree's attributes files that apply to entries.
func (u *update) readAttributes(entries []indexEntry) (*gitattr.Matcher, error) {
	var files []gitattr.File
	isVisited := map[string]bool{}
	for _, entry := range entries {
		for directory := path.Dir(entry.Path); !isVisited[directory]; directory = path.Dir(directory) {
			isVisited[directory] = true
			filePath := strings.TrimPrefix(directory+"/"+gitattr.FileName, "./")
			// Like Git, this takes a symbolic link or an unreadable file for an absent one.
			if info, err := u.Lstat(filePath); err != nil || !info.Mode().IsRegular() {
				continue
			}
			if content, err := os.ReadFile(u.getFilePath(filePath)); err == nil {
				files = append(files, gitattr.File{Path: filePath, Content: content})
			}
		}
	}
	return gitattr.NewMatcher(files)
}

// linkAndRead returns the content of source, and leaves the same content at destination.
func linkAndRead(source, destination string) ([]byte, error) {
	if err := ignoreAbsence(os.Remove(destination)); err != nil {
		return nil, err
	}
	if os.Link(source, destination) == nil {
		return os.ReadFile(destination)
	}
	// Some file systems, such as exFAT, have no hard links.
	content, err := os.ReadFile(source)
	if err != nil {
		return nil, err
	}
	return content, os.WriteFile(destination, content, 0o666)
}

func isSameFile(leftPath, rightPath string) bool {
	left, leftError := os.Stat(leftPath)
	right, rightError := os.Stat(rightPath)
	return leftError == nil && rightError == nil && os.SameFile(left, right)
}

func readOptionalFile(filePath string) ([]byte, error) {
	content, err := os.ReadFile(filePath)
	return content, ignoreAbsence(err)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
