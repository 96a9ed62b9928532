package snapshot

import (
	"cmp"
	"context"
	"os"
	"slices"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// RefreshEntries hashes each of paths whose stat data differs from its entry, as after a chmod, and records the stat data
// of the unedited ones. It returns the others, also if it then fails. Unlike "git update-index --refresh", it reads no other file.
func RefreshEntries(ctx context.Context, repo *gitrepo.Repository, paths []string) (editedPaths []string, _ error) {
	if len(paths) == 0 {
		return nil, nil
	}
	index, err := ReadIndex(repo)
	if err != nil {
		return nil, err
	}
	var entries []gitindex.Entry
	for _, path := range slices.Sorted(slices.Values(paths)) {
		entries = append(entries, index.FindStages(path)...)
	}
	files, err := compareEntries(ctx, repo, index, entries, IsCheckedOut, false)
	if err != nil {
		return nil, err
	}
	var stale []WorkingFile
	for _, file := range files {
		if file.isEdited(repo) {
			editedPaths = append(editedPaths, file.Path)
			continue
		}
		if !file.staged.Stat.Matches(gitindex.NewStat(file.Info)) {
			stale = append(stale, file)
		}
		// Git would convert such a file to another blob, and take it for modified only because its stat data differs.
		if file.ID != file.staged.ID {
			repo.Observations.Record(file.Path, file.Info, worktree.Observation{ID: file.staged.ID})
		}
	}
	if len(stale) == 0 {
		return editedPaths, nil
	}
	update, err := BeginIndexUpdate(ctx, repo)
	if err != nil {
		return editedPaths, err
	}
	return editedPaths, recordStatData(ctx, repo, update, stale)
}

// AllowsOptionalLocks reports whether a command that only reads may write the index, as "git status" does.
func AllowsOptionalLocks() bool {
	return gitcli.IsTrue(cmp.Or(os.Getenv("GIT_OPTIONAL_LOCKS"), "true"))
}

// revealHiddenEdits clears the mtime of the entry of each edit among files whose stat data differs only in nanoseconds.
// Git compares seconds, so it would omit that edit from a commit, and a pull would overwrite it.
func revealHiddenEdits(ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, files []WorkingFile) {
	var hidden []gitindex.Entry
	for _, file := range files {
		if file.Info == nil || index.IsRacy(file.staged) {
			continue
		}
		recorded, actual := file.staged.Stat, gitindex.NewStat(file.Info)
		hasSameSeconds := recorded.Modified.Seconds == actual.Modified.Seconds && recorded.Changed.Seconds == actual.Changed.Seconds
		if hasSameSeconds && recorded.Size == actual.Size && !recorded.Matches(actual) && file.isEdited(repo) {
			hidden = append(hidden, file.staged)
		}
	}
	if len(hidden) == 0 || !AllowsOptionalLocks() {
		return
	}
	// After a failure, the next scan finds the same edits.
	update, err := lockIndex(ctx, repo, 0)
	if err != nil {
		return
	}
	defer update.Release()
	hidden = slices.DeleteFunc(hidden, func(entry gitindex.Entry) bool { return update.Index.Find(entry.Path) != entry })
	for position := range hidden {
		hidden[position].Stat.Modified = gitindex.Time{}
	}
	_ = update.Commit(hidden, oid.Zero)
}

// recordStatData commits update with the stat data of those of unedited whose entries are still the same, and releases it.
func recordStatData(ctx context.Context, repo *gitrepo.Repository, update *IndexUpdate, unedited []WorkingFile) error {
	defer update.Release()
	var edits []gitindex.Entry
	for _, file := range unedited {
		if entry := update.Index.Find(file.Path); gitindex.HaveSameVersion(entry, file.staged) {
			edits = append(edits, entry)
		}
	}
	if err := update.Commit(edits, oid.Zero); err != nil {
		return err
	}
	RunIndexHook(ctx, repo, false)
	return nil
}

// isEdited reports whether f, a result of compareEntries, differs from its entry or cannot be read.
func (f WorkingFile) isEdited(repo *gitrepo.Repository) bool {
	return f.err != nil || f.Mode != f.staged.Mode || f.ID.IsZero() || f.staged.IntentToAdd || f.mayHaveDroppedContent || !f.hasContentOf(repo, f.staged.ID)
}
