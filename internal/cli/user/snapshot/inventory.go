package snapshot

import (
	"cmp"
	"context"
	"os"
	"time"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// LocalVersions are the versions of one path in HEAD, in the index and on disk. Staged is absent for a conflict.
type LocalVersions struct{ Committed, Staged, Working gitrepo.File }

// HasStagedOnlyEdit reports content that only the index has.
func (v LocalVersions) HasStagedOnlyEdit() bool {
	return !v.Staged.IsAbsent() && v.Staged.ID != v.Committed.ID && v.Staged.ID != v.Working.ID
}

// Inventory is the local work at some paths, by content. A write that takes it replaces only these versions.
type Inventory struct {
	Files    []LocalVersions
	Snapshot FileStates
}

// ReadInventory hashes each of paths, whatever Git assumes about it. With isStored it also stores the blobs.
func ReadInventory(ctx context.Context, repo *gitrepo.Repository, paths []string, isStored bool) (Inventory, error) {
	inventory := Inventory{Snapshot: FileStates{}}
	AddFileStates(repo, inventory.Snapshot, paths...)
	working, err := ReadWorkingFiles(ctx, repo, paths, isStored)
	if err != nil {
		return inventory, err
	}
	committed, err := repo.LookUpFiles(repo.Head, paths)
	if err != nil {
		return inventory, err
	}
	staged, err := lfsfiles.ListStagedFiles(ctx, repo, repo.GitDirectory)
	stagedByPath := IndexByPath(staged)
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
	if err := matchUneditedFiles(ctx, repo, inventory.Files); err != nil || !isStored {
		return inventory, err
	}
	return inventory, storeUnconvertedFiles(ctx, repo, inventory.Files)
}

// matchUneditedFiles gives a working file the id of its staged version if it has that content, although staging would store another blob.
func matchUneditedFiles(ctx context.Context, repo *gitrepo.Repository, files []LocalVersions) error {
	var staged []gitrepo.File
	for _, file := range files {
		if file.Working.Mode.IsRegular() && file.Staged.Mode.IsRegular() && file.Working.ID != file.Staged.ID {
			staged = append(staged, gitrepo.File{Path: file.Working.Path, ID: file.Staged.ID})
		}
	}
	isUnedited, err := findUneditedFiles(ctx, repo, staged)
	for index, file := range files {
		if isUnedited[file.Working.Path] {
			files[index].Working.ID = file.Staged.ID
		}
	}
	return err
}

// ListWorkingFiles returns the versions on disk.
func (i Inventory) ListWorkingFiles() []gitrepo.File {
	files := make([]gitrepo.File, len(i.Files))
	for index, versions := range i.Files {
		files[index] = versions.Working
	}
	return files
}

// CommitInventory stores the versions of inventory on top of HEAD, without moving any ref. An edit that only
// the index has precedes the working file's. The result is the same until HEAD or one of the files changes.
func CommitInventory(ctx context.Context, repo *gitrepo.Repository, inventory Inventory, message string) (oid.ID, error) {
	head, err := repo.ReadCommit(repo.Head)
	if err != nil {
		return oid.Zero, err
	}
	var staged, final []gitrepo.File
	savedAt := head.Committer.Time
	for _, versions := range inventory.Files {
		if versions.HasStagedOnlyEdit() {
			staged = append(staged, versions.Staged)
		}
		if !versions.HasStagedOnlyEdit() || versions.Working.ID != versions.Committed.ID {
			final = append(final, versions.Working)
		}
		if info := inventory.Snapshot[versions.Working.Path]; info != nil && info.ModTime().After(savedAt) && time.Since(info.ModTime()) > 0 {
			savedAt = info.ModTime()
		}
	}
	date := cmp.Or(os.Getenv("GIT_COMMITTER_DATE"), savedAt.Format(time.RFC3339))
	commit, tree := repo.Head, head.Tree
	for _, files := range [][]gitrepo.File{staged, final} {
		newTree, err := repo.ReplaceFiles(ctx, tree, files)
		if err == nil && newTree != tree {
			commit, err = repo.GetCommitWriter().CreateDated(ctx, date, newTree, message, commit)
		}
		if tree = newTree; err != nil {
			return oid.Zero, err
		}
	}
	return commit, nil
}

func IndexByPath(files []gitrepo.File) map[string]gitrepo.File {
	filesByPath := make(map[string]gitrepo.File, len(files))
	for _, file := range files {
		filesByPath[file.Path] = file
	}
	return filesByPath
}

func ListFilePaths(files []gitrepo.File) []string {
	paths := make([]string, len(files))
	for index, file := range files {
		paths[index] = file.Path
	}
	return paths
}

// listFlaggedEdits returns the edited files that "git status" omits, because of their bit assume-unchanged or skip-worktree.
func listFlaggedEdits(ctx context.Context, repo *gitrepo.Repository) (edited []string, _ error) {
	output, err := repo.Git.Read(ctx, "ls-files", "-v", "--sparse", "-z")
	var flagged []string
	for _, record := range gitcli.SplitFields(output) {
		// A record is "tag path". In a sparse checkout, Git itself clears skip-worktree for a file on disk.
		isSkipped := record[0] == 'S' && !IsSparse(repo)
		if (record[0] == 'h' || record[0] == 's' || isSkipped) && repo.IsOnDisk(record[2:]) {
			flagged = append(flagged, record[2:])
		}
	}
	if len(flagged) == 0 {
		return nil, err
	}
	err = WithTemporaryIndex(repo, func(git gitcli.Runner) error {
		git = git.WithSetting("core.ignoreStat", "false")
		if err := ClearIndexFlags(ctx, git, flagged); err != nil {
			return err
		}
		changes, err := readStatus(ctx, git, "no")
		isFlagged := pathspec.MatchFiles(flagged)
		edited = ListChangedPaths(changes, func(change Change) bool { return change.IsUnstaged && isFlagged(change.Path) })
		return err
	})
	return edited, err
}

func ClearIndexFlags(ctx context.Context, git gitcli.Runner, paths []string) error {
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

// DiffIndexWithHead returns, by path, the index entries that differ from HEAD. An unmerged one is absent.
func DiffIndexWithHead(ctx context.Context, repo *gitrepo.Repository) (map[string]gitrepo.File, error) {
	output, err := repo.Git.Read(ctx, "diff-index", "--cached", "-z", "--no-renames", "--no-abbrev", repo.Head.String(), "--")
	if err != nil {
		return nil, err
	}
	differences, err := gitrepo.ParseRawDiff(output)
	files := make(map[string]gitrepo.File, len(differences))
	for _, difference := range differences {
		files[difference.New.Path] = difference.New
	}
	return files, err
}

// ReadStagedFiles returns the index entry of each of paths.
func ReadStagedFiles(ctx context.Context, repo *gitrepo.Repository, paths []string) ([]gitrepo.File, error) {
	staged, err := DiffIndexWithHead(ctx, repo)
	if err != nil {
		return nil, err
	}
	files, err := repo.LookUpFiles(repo.Head, paths)
	for index := range files {
		if file, isStaged := staged[paths[index]]; isStaged {
			files[index] = file
		}
	}
	return files, err
}
