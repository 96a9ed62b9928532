// Package filemode keeps unmergeable files read-only until they are locked, so that an editor warns before work is wasted.
//
// One rule, in decideMode, gives each tracked file its mode, and Correct applies it at the end of every command. Invariants:
//
//  1. No mode changes in a hook, or while Git holds the index. During a stopped merge or rebase, files only become writable.
//  2. A chmod changes the ctime, which can be Git's only evidence of an edit. The new ctime enters the index only after
//     the file was hashed again, under the rules of snapshot.IndexUpdate. Git stays out of an index that has it until its second has ended.
//  3. The cost depends on the entries of the index that changed since the last run, and on the files that were left writable.
package filemode

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"

	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/oid"
)

// facts describe a tracked regular file.
type facts struct {
	// isUnmergeable is false for a sidecar, which an editor rewrites by itself.
	isUnmergeable bool
	isHeld        bool
	// isOpened reports that "git causal edit" named this version.
	isOpened bool
	// isEdited reports a conflict, or a working file or an entry that differs from the newest pushed commit.
	isEdited bool
}

type mode int

const (
	// modeUnmanaged is whatever the user has chosen.
	modeUnmanaged mode = iota
	modeWritable
	modeReadOnly
)

func decideMode(file facts) mode {
	switch {
	case !file.isUnmergeable:
		return modeUnmanaged
	case file.isHeld || file.isOpened || file.isEdited:
		return modeWritable
	}
	return modeReadOnly
}

// Open makes paths writable without a lock. Each stays so until it is locked, or the index gets another version of it.
func Open(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	if !checkout.UsesReadOnlyFiles(repo) {
		return checkout.MakeWritable(ctx, repo, paths)
	}
	return updateRecord(ctx, repo, func(current *record) error {
		index, err := repo.Index.Read()
		if err != nil {
			return err
		}
		for _, path := range paths {
			if entry := index.Find(path); entry.Mode.IsRegular() {
				current.Opened[path] = entry.ID.String()
			}
		}
		return checkout.MakeWritable(ctx, repo, paths)
	})
}

// Correct gives the files their modes, or makes them all writable once the setting is off. After a failure the next call repeats the work.
func Correct(ctx context.Context, repo *gitrepo.Repository) error {
	if !checkout.UsesReadOnlyFiles(repo) {
		if _, err := os.Stat(getSnapshotPath(repo)); err != nil || repo.Config.IsTrue(checkout.ReadOnlyKey) {
			return gitrepo.IgnoreAbsence(err)
		}
		return turnOff(ctx, repo)
	}
	return correctModes(ctx, repo, nil, oid.Zero)
}

// correctModes ignores the locks of the sorted predictedReleases. It takes predictedBase, unless that is zero, for the newest pushed
// ancestor of HEAD. The next call checks both predictions.
func correctModes(ctx context.Context, repo *gitrepo.Repository, predictedReleases []string, predictedBase oid.ID) error {
	return updateRecord(ctx, repo, func(current *record) error {
		heldPaths, err := repo.ListHeldPaths()
		if err != nil {
			return err
		}
		heldPaths = subtract(sliceutil.ListDistinct(heldPaths), predictedReleases)
		grantedPaths, releasedPaths := subtract(heldPaths, current.Held), subtract(current.Held, heldPaths)
		if repo.Index.IsDecoded() {
			// A copy or a restored backup can replace a file that was already held.
			grantedPaths = append(grantedPaths, selectReadOnly(repo, heldPaths)...)
		}
		if err := checkout.MakeWritable(ctx, repo, grantedPaths); err != nil {
			return err
		}
		current.Held, current.Pending = heldPaths, append(current.Pending, releasedPaths...)
		for _, path := range heldPaths {
			delete(current.Opened, path)
		}
		if repo.GetOperationInProgress() != "" {
			return prepareOperation(ctx, repo, slices.Concat(grantedPaths, slices.Collect(maps.Keys(current.Opened))))
		}
		// Decoding a large index costs more than the rest of a lock, so that waits for a command that needs the index anyway.
		_, snapshotError := os.Stat(getSnapshotPath(repo))
		if snapshotError == nil && len(releasedPaths) == 0 && !repo.Index.IsDecoded() || !snapshot.AllowsOptionalLocks() {
			return nil
		}
		isChanged, err := correctChangedEntries(ctx, repo, current, predictedBase)
		if isChanged && err == nil && predictedBase.IsZero() {
			// The refresh has written the index. Taking its snapshot now saves the next command from decoding two.
			_, err = correctChangedEntries(ctx, repo, current, predictedBase)
		}
		return err
	})
}

// subtract returns the elements of left that right lacks. right is sorted.
func subtract(left, right []string) []string {
	return slices.DeleteFunc(slices.Clone(left), func(path string) bool { _, isFound := slices.BinarySearch(right, path); return isFound })
}

// selectReadOnly returns those of paths that are read-only files.
func selectReadOnly(repo *gitrepo.Repository, paths []string) []string {
	selected := make([]string, len(paths))
	worktree.RunInParallel(len(paths), func(position int) {
		if snapshot.IsReadOnly(repo, paths[position]) {
			selected[position] = paths[position]
		}
	})
	return slices.DeleteFunc(selected, func(path string) bool { return path == "" })
}

// prepareOperation makes the conflicts of a stopped operation writable. It refreshes the entries of changedPaths, whose modes
// may have changed, because "git merge --abort" refuses a file whose stat data differs from the index.
func prepareOperation(ctx context.Context, repo *gitrepo.Repository, changedPaths []string) error {
	index, err := repo.Index.Read()
	if err == nil {
		err = checkout.MakeWritable(ctx, repo, index.ListUnmergedPaths())
	}
	if err == nil {
		_, err = snapshot.RefreshEntries(ctx, repo, changedPaths)
	}
	return err
}

// correctChangedEntries applies the rule to the entries that differ from the snapshot, and to those of current. It reports whether a mode changed.
func correctChangedEntries(ctx context.Context, repo *gitrepo.Repository, current *record, predictedBase oid.ID) (isChanged bool, _ error) {
	tree, paths := repo.GetWorktree(), slices.Concat(current.Pending, slices.Collect(maps.Keys(current.Opened)))
	if tree.IsIndexLink(snapshotName) {
		return applyRule(ctx, repo, current, predictedBase, paths, false)
	}
	previous, err := repo.Index.ReadVersion(getSnapshotPath(repo))
	if err != nil {
		previous = &gitindex.Index{} // Every entry is examined.
	}
	// The link precedes the read, so the snapshot never has an entry that was not examined.
	err = tree.LinkIndex(snapshotName, func() error {
		index, err := repo.Index.Read()
		if err != nil {
			return err
		}
		changedPaths, hasNewAttributes := listChangedEntries(previous.Entries, index.Entries)
		if hasNewAttributes {
			changedPaths, _ = listChangedEntries(nil, index.Entries)
		}
		isChanged, err = applyRule(ctx, repo, current, predictedBase, append(paths, changedPaths...), hasNewAttributes && len(previous.Entries) > 0)
		return err
	})
	return isChanged, err
}

// listChangedEntries returns the paths of the checked-out entries that previous lacks, or has with other stat data.
// It also reports whether an attributes file has another version.
func listChangedEntries(previous, entries []gitindex.Entry) (paths []string, hasNewAttributes bool) {
	isAttributes := func(entry *gitindex.Entry) bool { return path.Base(entry.Path) == gitattr.FileName }
	for position := range entries {
		entry := &entries[position]
		for ; len(previous) > 0 && previous[0].Path < entry.Path; previous = previous[1:] {
			hasNewAttributes = hasNewAttributes || isAttributes(&previous[0])
		}
		var old gitindex.Entry
		if len(previous) > 0 && previous[0].Path == entry.Path {
			old, previous = previous[0], previous[1:]
		}
		if old != *entry && entry.Mode.IsRegular() && !entry.SkipWorktree {
			paths, hasNewAttributes = append(paths, entry.Path), hasNewAttributes || old.ID != entry.ID && isAttributes(entry)
		}
	}
	return paths, hasNewAttributes || slices.ContainsFunc(previous, func(entry gitindex.Entry) bool { return isAttributes(&entry) })
}

// applyRule corrects the modes of paths, and stores in current.Pending those that it leaves writable for an edit, or makes read-only for predictedBase.
// With resetsUnmanaged it makes mergeable files writable, since earlier attributes may have made them read-only.
func applyRule(
	ctx context.Context, repo *gitrepo.Repository, current *record, predictedBase oid.ID, paths []string, resetsUnmanaged bool,
) (isChanged bool, _ error) {
	isReadOnly, factsByPath, err := readFacts(ctx, repo, current, predictedBase, sliceutil.ListDistinct(paths), resetsUnmanaged)
	if err != nil {
		return false, err
	}
	var readOnlyPaths, writablePaths, pendingPaths []string
	for path, file := range factsByPath {
		switch expected := decideMode(file); {
		case expected == modeReadOnly && !isReadOnly[path]:
			readOnlyPaths = append(readOnlyPaths, path)
		case isReadOnly[path] && (expected == modeWritable || expected == modeUnmanaged && resetsUnmanaged):
			writablePaths = append(writablePaths, path)
		}
		if file.isUnmergeable && file.isEdited && !file.isHeld {
			pendingPaths = append(pendingPaths, path)
		}
	}
	if !predictedBase.IsZero() {
		pendingPaths = append(pendingPaths, readOnlyPaths...)
		current.Pending = append(current.Pending, readOnlyPaths...)
	}
	editedPaths, err := changeModes(ctx, repo, readOnlyPaths, writablePaths)
	if err == nil {
		current.Pending = slices.Concat(pendingPaths, editedPaths)
	}
	return len(readOnlyPaths)+len(writablePaths) > 0, err
}

// readFacts describes those of paths that are tracked regular files, and removes the outdated elements of current.Opened.
// It omits a read-only file that has no reason to be writable, unless keepsAll is set.
func readFacts(
	ctx context.Context, repo *gitrepo.Repository, current *record, predictedBase oid.ID, paths []string, keepsAll bool,
) (isReadOnly map[string]bool, factsByPath map[string]facts, _ error) {
	if paths = slices.DeleteFunc(paths, func(path string) bool { return filekey.GetGroupPath(path) != path }); len(paths) == 0 {
		return nil, nil, nil
	}
	index, err := repo.Index.Read()
	if err != nil {
		return nil, nil, err
	}
	isUnpushed, err := findUnpushedEntries(ctx, repo, index, predictedBase)
	if err != nil {
		return nil, nil, err
	}
	maps.DeleteFunc(current.Opened, func(path, id string) bool { return index.Find(path).ID.String() != id })
	infos := make([]fs.FileInfo, len(paths))
	worktree.RunInParallel(len(paths), func(position int) {
		infos[position], _ = repo.GetWorktree().Lstat(paths[position]) // A file that cannot be examined keeps its mode.
	})
	isHeld := pathspec.MatchFiles(current.Held)
	isReadOnly, factsByPath = map[string]bool{}, map[string]facts{}
	for position, path := range paths {
		if info := infos[position]; info != nil && info.Mode().IsRegular() && index.Find(path).Mode.IsRegular() {
			file := facts{isHeld: isHeld(path), isOpened: current.Opened[path] != "", isEdited: isUnpushed[path]}
			if isReadOnly[path] = worktree.IsReadOnly(info); keepsAll || !isReadOnly[path] || file != (facts{}) {
				factsByPath[path] = file
			}
		}
	}
	isUnmergeable, err := snapshot.FindUnmergeableOnDisk(ctx, repo, slices.Collect(maps.Keys(factsByPath)))
	var undecidedPaths []string
	for path, file := range factsByPath {
		file.isUnmergeable = isUnmergeable[path]
		if factsByPath[path] = file; decideMode(file) == modeReadOnly && !isReadOnly[path] {
			undecidedPaths = append(undecidedPaths, path)
		}
	}
	if err != nil || len(undecidedPaths) == 0 {
		return isReadOnly, factsByPath, err
	}
	changes, err := snapshot.ListTrackedChanges(ctx, repo, undecidedPaths)
	for _, change := range changes {
		if file, isKnown := factsByPath[change.Path]; isKnown {
			file.isEdited = true
			factsByPath[change.Path] = file
		}
	}
	return isReadOnly, factsByPath, err
}

// findUnpushedEntries returns the paths at which index has a conflict, or differs from base. A zero base is the newest pushed ancestor of HEAD.
func findUnpushedEntries(ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, base oid.ID) (_ map[string]bool, err error) {
	if base.IsZero() {
		if base, err = history.FindBaseRevision(ctx, repo); err != nil {
			return nil, err
		}
	}
	root, err := repo.Trees.GetRoot(base)
	if err != nil {
		return nil, err
	}
	differences, err := index.DiffTree(root, repo.Objects.ReadTree)
	isUnpushed := make(map[string]bool, len(differences))
	for _, difference := range differences {
		isUnpushed[difference.Staged.Path] = true
	}
	return isUnpushed, err
}

// changeModes fails if Git holds the index. It returns those of readOnlyPaths that were saved meanwhile, which it leaves writable.
func changeModes(ctx context.Context, repo *gitrepo.Repository, readOnlyPaths, writablePaths []string) (editedPaths []string, _ error) {
	if len(readOnlyPaths)+len(writablePaths) == 0 {
		return nil, nil
	}
	err := snapshot.MakeReadOnly(ctx, repo, readOnlyPaths)
	if err != nil {
		return nil, err
	}
	// An interrupt must not leave an edited file read-only.
	ctx = context.WithoutCancel(ctx)
	writableError := checkout.MakeWritable(ctx, repo, writablePaths)
	editedPaths, err = snapshot.RefreshEntries(ctx, repo, slices.Concat(readOnlyPaths, writablePaths))
	return editedPaths, errors.Join(writableError, err, checkout.MakeWritable(ctx, repo, editedPaths))
}

// turnOff makes every unmergeable file writable, and deletes the record and the snapshot.
func turnOff(ctx context.Context, repo *gitrepo.Repository) error {
	index, err := repo.Index.Read()
	if err != nil || repo.GetOperationInProgress() != "" {
		return err
	}
	paths, _ := listChangedEntries(nil, index.Entries)
	paths = selectReadOnly(repo, paths)
	isUnmergeable, err := snapshot.FindUnmergeableOnDisk(ctx, repo, paths)
	if err == nil {
		_, err = changeModes(ctx, repo, nil, slices.DeleteFunc(paths, func(path string) bool { return !isUnmergeable[path] }))
	}
	if err != nil {
		return err
	}
	return cmp.Or(gitrepo.IgnoreAbsence(os.Remove(getRecordPath(repo))), os.Remove(getSnapshotPath(repo)))
}
