package workcopy

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2/maybe"

	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// diskBlockSize divides the length of a file whose write an interrupt or a full disk has ended.
const diskBlockSize = 512

// maxComparedCommits is the number of recent commits whose versions findOlderVersions compares.
const maxComparedCommits = 2000

// onlyTipsOption makes "git rev-list" omit all ancestors.
const onlyTipsOption = "--no-walk=unsorted"

// ListLeftovers returns those of changes that an unfinished checkout may have made. Stock Git leaves no record of one, and
// writes the files, then the index, then HEAD. So these are the unstaged deletes, the unstaged files that have all or the
// start of another commit's version, those of listStagedLeftovers, and whatever a killed applyWrite has installed.
func (c *Copy) ListLeftovers(ctx context.Context, changes []Change) ([]Change, error) {
	changes = slices.DeleteFunc(slices.Clone(changes), func(change Change) bool { return change.isUnmerged || change.IsFlagged })
	isLeftover, err := c.findUnfinishedWrites(ctx, changes)
	if err != nil {
		return nil, err
	}
	stagedPaths, err := c.listStagedLeftovers(ctx, changes)
	if err != nil {
		return nil, err
	}
	for _, path := range stagedPaths {
		isLeftover[path] = true
	}
	paths := listChangedPaths(changes, func(change Change) bool { return !change.IsStaged && !change.IsMissing })
	versions, err := c.listRefVersions(ctx, paths, onlyTipsOption)
	if err != nil {
		return nil, err
	}
	matches, err := c.selectOnDisk(ctx, versions)
	if err != nil {
		return nil, err
	}
	olderMatches, err := c.findOlderVersions(ctx, paths, slices.ContainsFunc(changes, func(change Change) bool { return change.IsMissing }))
	for _, file := range append(matches, olderMatches...) {
		isLeftover[file.Path] = true
	}
	return slices.DeleteFunc(changes, func(change Change) bool { return !change.IsMissing && !isLeftover[change.Path] }), err
}

// findUnfinishedWrites returns the paths of changes that have an unfinished write's version. If none has, it forgets those writes.
func (c *Copy) findUnfinishedWrites(ctx context.Context, changes []Change) (map[string]bool, error) {
	isWritten := map[string]bool{}
	if trees, err := c.readUnfinishedWrites(); len(trees) == 0 {
		return isWritten, err
	}
	writeLock := c.newWriteLock()
	if _, err := writeLock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return nil, err
	}
	defer writeLock.Close()
	trees, err := c.readUnfinishedWrites()
	if err != nil {
		return nil, err
	}
	isLocal, err := c.findLocalObjects(ctx, trees, "--objects", "--filter=tree:0")
	if err != nil {
		return nil, err
	}
	trees = slices.DeleteFunc(trees, func(tree oid.ID) bool { return !isLocal[tree] })
	working, err := c.ReadWorkingFiles(ctx, listChangedPaths(changes, func(Change) bool { return true }), false)
	if err != nil {
		return nil, err
	}
	for _, file := range working {
		for _, tree := range trees {
			written, err := c.LookUpInTree(tree, file.Path)
			if err != nil {
				return nil, err
			}
			if written.ID == file.ID {
				isWritten[file.Path] = true
			}
		}
	}
	if len(isWritten) > 0 {
		return isWritten, nil
	}
	return isWritten, c.storeUnfinishedWrites(nil)
}

// findOlderVersions returns the versions in recent commits that paths have on disk. A user also puts an older version back
// on purpose, so it requires the file at which a checkout has stopped: one that is missing, or one of those that may be truncated.
func (c *Copy) findOlderVersions(ctx context.Context, paths []string, isFileMissing bool) ([]File, error) {
	mayBeTruncated := func(path string) bool {
		info, err := c.GetWorktree().Lstat(path)
		return err == nil && info.Mode().IsRegular() && info.Size()%diskBlockSize == 0
	}
	if !isFileMissing && !slices.ContainsFunc(paths, mayBeTruncated) {
		return nil, nil
	}
	versions, err := c.listRefVersions(ctx, paths, fmt.Sprint("--max-count=", maxComparedCommits))
	if err != nil {
		return nil, err
	}
	matches, err := c.selectOnDisk(ctx, versions)
	if !isFileMissing && !slices.ContainsFunc(listFilePaths(matches), mayBeTruncated) {
		return nil, err
	}
	return matches, err
}

// listRefTrees returns the tree of HEAD, and then those of the branches, the tags and FETCH_HEAD.
// walkOption tells "git rev-list" how many of their ancestors count too.
func (c *Copy) listRefTrees(ctx context.Context, walkOption string) ([]oid.ID, error) {
	headTree, err := c.GetTreeID(c.Head)
	if err != nil {
		return nil, err
	}
	trees, err := readIDs(ctx, c.Git, "rev-list", walkOption, "--no-commit-header", "--format=%T", "--ignore-missing",
		c.Head.String(), "--branches", "--remotes", "--tags", "FETCH_HEAD", "--")
	return append([]oid.ID{headTree}, trees...), err
}

// collectAncestors returns the set of paths, their ancestors and the root.
func collectAncestors(paths []string) map[string]bool {
	isMember := map[string]bool{"": true}
	for _, path := range paths {
		for ; !isMember[path]; path = getParent(path) {
			isMember[path] = true
		}
	}
	return isMember
}

// listRefVersions returns the versions of paths that a tree of listRefTrees has, and HEAD has not.
func (c *Copy) listRefVersions(ctx context.Context, paths []string, walkOption string) ([]File, error) {
	if len(paths) == 0 || c.Head.IsZero() {
		return nil, nil
	}
	trees, err := c.listRefTrees(ctx, walkOption)
	isNeeded, isSeen := collectAncestors(paths), map[File]bool{}
	var versions []File
	var visit func(File) error
	visit = func(entry File) error {
		key := File{Path: entry.Path, Mode: entry.Mode, ID: entry.ID}
		if !isNeeded[entry.Path] || isSeen[key] {
			return nil
		}
		if isSeen[key] = true; entry.Mode == object.ModeTree {
			return c.visitChildren(entry, visit)
		}
		if entry.Mode.IsBlob() {
			versions = append(versions, entry)
		}
		return nil
	}
	for index := 0; err == nil && index < len(trees); index++ {
		if err = visit(File{Mode: object.ModeTree, ID: trees[index]}); index == 0 {
			versions = nil // They are those of HEAD.
		}
	}
	return versions, err
}

// selectOnDisk returns those of versions that the working tree has, whole or truncated. It downloads nothing.
func (c *Copy) selectOnDisk(ctx context.Context, versions []File) ([]File, error) {
	versions, pointers, err := c.selectLocalBlobs(ctx, versions)
	if err != nil {
		return nil, err
	}
	var matches, candidates []File
	for _, version := range versions {
		info, err := c.GetWorktree().Lstat(version.Path)
		pointer, isPointer := pointers[version.ID]
		if err != nil || info.IsDir() {
			continue
		}
		if !isPointer || info.Size() == pointer.Size || info.Size() <= lfspointer.MaxSize {
			candidates = append(candidates, version)
		}
		if info.Size()%diskBlockSize != 0 || (isPointer && !c.GetLFSStore().HasObject(pointer)) {
			continue
		}
		err = c.ReadContent(ctx, version.ID, math.MaxInt64, func(content io.Reader) error {
			if c.testWorkingFile(version.Path, func(working io.Reader) bool { return hasPrefix(content, working) }) {
				matches = append(matches, version)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	working, err := c.ReadWorkingFiles(ctx, slices.Collect(maps.Keys(indexByPath(candidates))), false)
	workingByPath := indexByPath(working)
	return append(matches, slices.DeleteFunc(candidates, func(file File) bool { return workingByPath[file.Path].ID != file.ID })...), err
}

// selectLocalBlobs returns those of files whose blobs are in the clone, and the LFS pointers among them by blob.
func (c *Copy) selectLocalBlobs(ctx context.Context, files []File) ([]File, map[oid.ID]lfspointer.Pointer, error) {
	blobs := make([]oid.ID, len(files))
	for index, file := range files {
		blobs[index] = file.ID
	}
	isLocal, err := c.findLocalObjects(ctx, blobs, "--objects")
	if err != nil {
		return nil, nil, err
	}
	files = slices.DeleteFunc(slices.Clone(files), func(file File) bool { return !isLocal[file.ID] })
	pointerFiles, err := c.SelectPointerFiles(ctx, files)
	pointers := map[oid.ID]lfspointer.Pointer{}
	for _, file := range pointerFiles {
		pointers[file.ID] = file.Pointer
	}
	return files, pointers, err
}

func hasPrefix(content, prefix io.Reader) bool {
	const chunkSize = 64 << 10
	expected, actual := make([]byte, chunkSize), make([]byte, chunkSize)
	for {
		length, prefixError := io.ReadFull(prefix, expected)
		if _, err := io.ReadFull(content, actual[:length]); err != nil || !bytes.Equal(expected[:length], actual[:length]) {
			return false
		}
		if prefixError != nil {
			return true
		}
	}
}

// StorePathspecs writes paths to a file for the Git options --pathspec-from-file and --pathspec-file-nul, and returns its path.
func (c *Copy) StorePathspecs(paths []string) (string, error) {
	content := ":(top,literal)" + strings.Join(paths, "\x00:(top,literal)") + "\x00"
	directory := filepath.Join(c.gitDirectory, "causal-pathspecs")
	path := filepath.Join(directory, fmt.Sprintf("%.6x", sha256.Sum256([]byte(content))))
	return filepath.ToSlash(path), errors.Join(os.MkdirAll(directory, 0o777), maybe.WriteFile(path, []byte(content), 0o666))
}
