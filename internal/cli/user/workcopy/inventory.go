package workcopy

import (
	"cmp"
	"context"
	"os"
	"time"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// LocalVersions are the versions of one path in HEAD, in the index and on disk. Staged is absent for a conflict.
type LocalVersions struct{ Committed, Staged, Working File }

// HasStagedOnlyEdit reports content that only the index has.
func (v LocalVersions) HasStagedOnlyEdit() bool {
	return !v.Staged.IsAbsent() && v.Staged.ID != v.Committed.ID && v.Staged.ID != v.Working.ID
}

// Inventory is the local work at some paths, by content. A write that takes it replaces only these versions.
type Inventory struct {
	Files    []LocalVersions
	snapshot fileSnapshot
}

// ReadInventory hashes each of paths, whatever Git assumes about it. With isStored it also stores the blobs.
func (c *Copy) ReadInventory(ctx context.Context, paths []string, isStored bool) (Inventory, error) {
	inventory := Inventory{snapshot: fileSnapshot{}}
	c.addToSnapshot(inventory.snapshot, paths...)
	working, err := c.ReadWorkingFiles(ctx, paths, isStored)
	if err != nil {
		return inventory, err
	}
	committed, err := c.LookUpFiles(c.Head, paths)
	if err != nil {
		return inventory, err
	}
	staged, err := c.listStagedFiles(ctx, c.gitDirectory)
	stagedByPath := indexByPath(staged)
	for index, path := range paths {
		versions := LocalVersions{committed[index], cmp.Or(stagedByPath[path], committed[index]), working[index]}
		if versions.Working.Mode.IsRegular() && versions.Staged.Mode.IsRegular() {
			versions.Working.Mode = versions.Staged.Mode
		}
		inventory.Files = append(inventory.Files, versions)
	}
	if err != nil {
		return inventory, err
	}
	if err := c.matchUneditedFiles(ctx, inventory.Files); err != nil || !isStored {
		return inventory, err
	}
	return inventory, c.storeUnconvertedFiles(ctx, inventory.Files)
}

// matchUneditedFiles gives a working file the id of its staged version if it has that content, although staging would store another blob.
func (c *Copy) matchUneditedFiles(ctx context.Context, files []LocalVersions) error {
	var staged []File
	for _, file := range files {
		if file.Working.Mode.IsRegular() && file.Staged.Mode.IsRegular() && file.Working.ID != file.Staged.ID {
			staged = append(staged, File{Path: file.Working.Path, ID: file.Staged.ID})
		}
	}
	isUnedited, err := c.findUneditedFiles(ctx, staged)
	for index, file := range files {
		if isUnedited[file.Working.Path] {
			files[index].Working.ID = file.Staged.ID
		}
	}
	return err
}

// ListWorkingFiles returns the versions on disk.
func (i Inventory) ListWorkingFiles() []File {
	files := make([]File, len(i.Files))
	for index, versions := range i.Files {
		files[index] = versions.Working
	}
	return files
}

// CommitInventory stores the versions of inventory on top of HEAD, without moving any ref. An edit that only
// the index has precedes the working file's. The result is the same until HEAD or one of the files changes.
func (c *Copy) CommitInventory(ctx context.Context, inventory Inventory, message string) (oid.ID, error) {
	head, err := c.ReadCommit(c.Head)
	if err != nil {
		return oid.Zero, err
	}
	var staged, final []File
	savedAt := head.Committer.Time
	for _, versions := range inventory.Files {
		if versions.HasStagedOnlyEdit() {
			staged = append(staged, versions.Staged)
		}
		if !versions.HasStagedOnlyEdit() || versions.Working.ID != versions.Committed.ID {
			final = append(final, versions.Working)
		}
		if info := inventory.snapshot[versions.Working.Path]; info != nil && info.ModTime().After(savedAt) && time.Since(info.ModTime()) > 0 {
			savedAt = info.ModTime()
		}
	}
	date := cmp.Or(os.Getenv("GIT_COMMITTER_DATE"), savedAt.Format(time.RFC3339))
	git := c.Git.WithEnvironment("GIT_AUTHOR_DATE="+date, "GIT_COMMITTER_DATE="+date).WithInput(message)
	commit, tree := c.Head, head.Tree
	for _, files := range [][]File{staged, final} {
		newTree, err := c.ReplaceFiles(ctx, tree, files)
		if err == nil && newTree != tree {
			commit, err = c.commitTree(ctx, git, newTree, commit)
		}
		if tree = newTree; err != nil {
			return oid.Zero, err
		}
	}
	return commit, nil
}

func indexByPath(files []File) map[string]File {
	filesByPath := make(map[string]File, len(files))
	for _, file := range files {
		filesByPath[file.Path] = file
	}
	return filesByPath
}

func listFilePaths(files []File) []string {
	paths := make([]string, len(files))
	for index, file := range files {
		paths[index] = file.Path
	}
	return paths
}

// listFlaggedEdits returns the edited files that "git status" omits, because of their bit assume-unchanged or skip-worktree.
func (c *Copy) listFlaggedEdits(ctx context.Context) (edited []string, _ error) {
	output, err := c.Git.Read(ctx, "ls-files", "-v", "--sparse", "-z")
	var flagged []string
	for _, record := range gitcli.SplitFields(output) {
		// A record is "tag path". In a sparse checkout, Git itself clears skip-worktree for a file on disk.
		isSkipped := record[0] == 'S' && !c.IsSparse()
		if (record[0] == 'h' || record[0] == 's' || isSkipped) && c.IsOnDisk(record[2:]) {
			flagged = append(flagged, record[2:])
		}
	}
	if len(flagged) == 0 {
		return nil, err
	}
	err = c.withTemporaryIndex(func(git gitcli.Runner) error {
		git = git.WithSetting("core.ignoreStat", "false")
		if err := clearIndexFlags(ctx, git, flagged); err != nil {
			return err
		}
		changes, err := readStatus(ctx, git, "no")
		isFlagged := MatchFiles(flagged)
		edited = listChangedPaths(changes, func(change Change) bool { return change.isUnstaged && isFlagged(change.Path) })
		return err
	})
	return edited, err
}

func clearIndexFlags(ctx context.Context, git gitcli.Runner, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	for _, option := range []string{"--no-assume-unchanged", "--no-skip-worktree"} {
		if err := git.WithInput(gitcli.JoinFields(paths)).Run(ctx, "update-index", option, "-z", "--stdin"); err != nil {
			return err
		}
	}
	return nil
}
