// Package checkout updates the files, the index and HEAD together. An update refuses to overwrite uncommitted
// changes. An interrupted one leaves the branch at its old commit or at its new one, and can be repeated.
//
// Git overwrites files long after it has checked them, leaves them missing or truncated if it stops, and can exit with 0 after a
// failed write. So it never writes the working tree of a finished clone. The new files are made in a temporary tree, and renamed
// into the working tree under Git's locks of the branch and the index. The cost depends only on the files that change.
package checkout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/oid"
)

// treeWrite is a change of the working tree and the index.
type treeWrite struct {
	// index is the one that the write was planned on, or nil for the current one. The write fails if another program has staged something since.
	index *gitindex.Index
	// entries are the edits of the index.
	entries []gitindex.Entry
	// files are written to the working tree, or removed from it if they are absent.
	files []trees.File
	// stored has the uncommitted versions that the caller has stored. Any other one blocks the write, see checkReplacedFiles.
	stored snapshot.Inventory
	// tree has the new versions. It is zero if the index has them already.
	tree oid.ID

	// sourcePaths has, for some of files, an existing file to copy in place of a checkout.
	sourcePaths map[string]string
	// inheritsMode gives those copies the mode of a new file, in place of that of their source.
	inheritsMode bool
	// needsContent makes the write fail where the user's settings would write a placeholder.
	needsContent bool
	// isWhole marks the update of the whole tree, which ends all conflicts and their records.
	isWhole bool
	// newHead, unless it is zero, becomes the commit of the current branch.
	newHead oid.ID
	// finish, if set, runs before the write counts as finished.
	finish func() error
	// undoFinish, if set, follows a failure of finish. The files and the index are then rolled back too, so newHead must be zero.
	undoFinish func() error
}

// addFile writes or removes file, and stages it.
func (w *treeWrite) addFile(file trees.File) {
	w.files, w.entries = append(w.files, file), append(w.entries, snapshot.NewEntry(file))
}

// injectFault precedes each step of a write. Only tests replace it, to save a file there, or to fail or kill the step.
var injectFault = func(*gitrepo.Repository) error { return nil }

// applyWrite changes all of the files, the index and the branch, or none of them. It returns a *BlockedError if a file is in the way.
func applyWrite(ctx context.Context, repo *gitrepo.Repository, write treeWrite) (err error) {
	if write.index == nil {
		if write.index, err = repo.Index.Read(); err != nil {
			return err
		}
	}
	writeLock := snapshot.NewWriteLock(repo)
	if _, err := writeLock.TryLockContext(ctx, snapshot.LockRetryInterval); err != nil {
		return err
	}
	defer writeLock.Close()
	directory := filepath.Join(repo.GitDirectory, snapshot.WriteDirectoryName)
	installer := fileInstaller{repo: repo, source: worktree.Worktree{Root: filepath.Join(directory, "new")}, backupDirectory: directory}
	installer.copiedPaths = write.sourcePaths
	if err := installer.removeWriteDirectory(); err != nil {
		return err
	}
	defer func() { _ = installer.removeWriteDirectory() }() // The next write repeats it.
	if err := os.MkdirAll(installer.source.Root, 0o777); err != nil {
		return err
	}
	files, err := prepareFiles(ctx, repo, write, installer.source)
	if err := cmp.Or(err, injectFault(repo)); err != nil {
		return err
	}
	// A file that a power loss truncates after its move would count as the user's edit.
	if err := atomicfile.SyncTree(installer.source.Root); err != nil {
		return err
	}
	if installer.states, err = checkReplacedFiles(ctx, repo, write); err != nil {
		return err
	}
	if err := installWrite(ctx, repo, write, &installer, files); err != nil {
		return err
	}
	snapshot.RunIndexHook(ctx, repo, true)
	return nil
}

// installWrite holds Git's locks of the branch and the index, so that no other program commits a part of the write.
func installWrite(ctx context.Context, repo *gitrepo.Repository, write treeWrite, installer *fileInstaller, files []preparedFile) error {
	commitHead := func() error { return nil }
	if !write.newHead.IsZero() {
		transaction, err := prepareHeadUpdate(ctx, repo, write.newHead)
		if err != nil {
			return err
		}
		defer transaction.close()
		commitHead = func() error {
			if write.newHead == repo.Head {
				transaction.close()
				return nil
			}
			return transaction.commit(context.WithoutCancel(ctx))
		}
	}
	update, err := snapshot.BeginIndexUpdate(ctx, repo)
	if err != nil {
		return err
	}
	defer update.Release()
	if err := requireSameEntries(repo, write, update.Index); err != nil {
		return err
	}
	if write.isWhole {
		if update.Index, err = removeConflicts(repo, update.Index); err != nil {
			return err
		}
	}
	unfinished, err := snapshot.ReadUnfinishedWrites(repo)
	if err != nil {
		return err
	}
	if err := snapshot.StoreUnfinishedWrites(repo, append(unfinished, write.tree)); err != nil {
		return err
	}
	rollBack := func(cause error) error {
		if err := installer.rollBack(); err != nil {
			return fmt.Errorf("the working tree is partly updated (%s); repeat the command: %w", cause.Error(), err)
		}
		return errors.Join(cause, snapshot.StoreUnfinishedWrites(repo, unfinished))
	}
	if err := installer.installFiles(files); err != nil {
		return rollBack(err)
	}
	if err := update.Commit(copyFlags(repo, update.Index, write.entries), write.tree); err != nil {
		return rollBack(err)
	}
	if err := injectFault(repo); err != nil {
		return err
	}
	if err := commitHead(); err != nil {
		return err
	}
	if write.finish != nil {
		err = write.finish()
	}
	if err != nil && write.undoFinish != nil {
		if undoError := undoIndexWrite(context.WithoutCancel(ctx), repo, write, update.Index); undoError != nil {
			return errors.Join(err, undoError)
		}
		return rollBack(err)
	}
	if err != nil {
		return err
	}
	return snapshot.StoreUnfinishedWrites(repo, slices.DeleteFunc(unfinished, func(tree oid.ID) bool { return tree == write.tree }))
}

// undoIndexWrite runs write.undoFinish, and gives the paths of write the entries of oldIndex, which has no conflict.
func undoIndexWrite(ctx context.Context, repo *gitrepo.Repository, write treeWrite, oldIndex *gitindex.Index) error {
	if err := write.undoFinish(); err != nil {
		return err
	}
	var entries []gitindex.Entry
	for _, written := range write.entries {
		entry, err := oldIndex.LookUp(written.Path, repo.Objects.ReadTree)
		if err != nil {
			return err
		}
		entry.Stat = gitindex.Stat{}
		entries = append(entries, entry)
	}
	update, err := snapshot.BeginIndexUpdate(ctx, repo)
	if err != nil {
		return err
	}
	defer update.Release()
	if update.Index, err = removeConflicts(repo, update.Index); err != nil {
		return err
	}
	return update.Commit(entries, oid.Zero)
}

// removeConflicts returns index without its unmerged entries and its resolve-undo records.
func removeConflicts(repo *gitrepo.Repository, index *gitindex.Index) (_ *gitindex.Index, err error) {
	var removals []gitindex.Entry
	for _, path := range index.ListUnmergedPaths() {
		removals = append(removals, gitindex.Entry{Path: path})
	}
	if len(removals) > 0 {
		if index, err = index.Replace(removals, repo.Objects.ReadTree); err != nil {
			return nil, err
		}
	}
	return index.ForgetResolutions(), nil
}

// copyFlags returns entries with the bits assume-unchanged and skip-worktree that the user has set in index.
// In a sparse checkout, the second one only records that a file is omitted.
func copyFlags(repo *gitrepo.Repository, index *gitindex.Index, entries []gitindex.Entry) []gitindex.Entry {
	entries = slices.Clone(entries)
	isSparse := snapshot.IsSparse(repo)
	for position := range entries {
		entry := &entries[position]
		if entry.Stage != 0 {
			continue
		}
		old := index.Find(entry.Path)
		entry.AssumeUnchanged = old.AssumeUnchanged
		if !isSparse {
			entry.SkipWorktree = old.SkipWorktree
		}
	}
	return entries
}

// requireSameEntries fails if current has other staged changes than write.index.
func requireSameEntries(repo *gitrepo.Repository, write treeWrite, current *gitindex.Index) error {
	if current == write.index {
		return nil
	}
	planned, plannedError := snapshot.DiffIndex(repo, write.index)
	staged, err := snapshot.DiffIndex(repo, current)
	isSame := func(left, right gitindex.Difference) bool { return gitindex.HaveSameVersion(left.Staged, right.Staged) }
	if err = errors.Join(plannedError, err); err != nil || slices.EqualFunc(planned, staged, isSame) {
		return err
	}
	return errors.New("another program changed the index, so no file was changed; repeat the command")
}

// runCheckoutHook runs post-checkout as Git does after it has moved HEAD from oldHead. The update is complete, so a failure is only reported.
func runCheckoutHook(ctx context.Context, repo *gitrepo.Repository, oldHead oid.ID) error {
	const name = "post-checkout"
	err := snapshot.RunHook(ctx, repo, name, oldHead.String(), repo.Head.String(), "1")
	if err == nil || ctx.Err() != nil || repo.ReportHookFailure == nil {
		return err
	}
	repo.ReportHookFailure(name, err)
	return nil
}

// HasUnfinishedWrite reports whether a killed command may have left files of its write.
func HasUnfinishedWrite(repo *gitrepo.Repository) bool {
	unfinished, _ := snapshot.ReadUnfinishedWrites(repo) // ListUnconfirmedChanges reports an unreadable record.
	return len(unfinished) > 0
}
