package carry

import (
	"context"
	"errors"
	"maps"
	"slices"

	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Remove returns a copy of Tip that carries only the files in isKept and in IsEdited. Carry commits that
// are left with nothing are dropped. resolve repeats the merges above a carry, and is called for nothing else.
func (h *History) Remove(ctx context.Context, isKept map[filekey.Key]bool, resolve rewrite.Resolver) (oid.ID, error) {
	isRemoved := func(file File) bool { return !isKept[file.GetKey()] && !h.IsEdited[file.GetKey()] }
	rewriting := rewrite.Rewriting{
		Commits: h.commits, IsOmitted: map[oid.ID]bool{}, Messages: map[oid.ID]string{}, Resolve: resolve,
		// A repeated merge can decide unrelated files differently, as after a retract. The push check judges those.
		KeepsMergeResults: true,
	}
	for _, file := range h.Files {
		if isRemoved(file) {
			rewriting.DroppedPaths = append(rewriting.DroppedPaths, file.Path)
		}
	}
	if len(rewriting.DroppedPaths) == 0 && !h.hasNewDependencies {
		return h.Tip, nil
	}
	repo := h.store.repo
	for id, files := range h.filesByCommit {
		commit, err := repo.Objects.ReadCommit(id)
		if err != nil {
			return oid.Zero, err
		}
		if remaining := slices.DeleteFunc(slices.Clone(files), isRemoved); len(remaining) > 0 {
			rewriting.Messages[id], err = h.store.replaceMessage(commit.Message, remaining, h.hasNewDependencies)
		} else {
			// The carry of a revert changes no bytes, so it has none to lose.
			var parentTree oid.ID
			parentTree, err = repo.Trees.GetRoot(commit.Parents[0])
			rewriting.IsOmitted[id] = parentTree == commit.Tree
		}
		if err != nil {
			return oid.Zero, err
		}
	}
	return rewrite.Rewrite(ctx, repo, h.Tip, rewriting)
}

// RemoveSeparable is Remove, but also keeps the files without which a later commit would conflict, and adds them to isKept.
func (h *History) RemoveSeparable(
	ctx context.Context, isKept map[filekey.Key]bool, resolve rewrite.Resolver,
) (oid.ID, error) {
	for {
		remaining, err := h.Remove(ctx, isKept, resolve)
		conflict, isConflict := errors.AsType[*rewrite.ConflictError](err)
		if !isConflict {
			return remaining, err
		}
		keptCount, isConflicted := len(isKept), pathspec.MatchFiles(conflict.Paths)
		maps.Copy(isKept, h.FindNeeded(func(key filekey.Key) bool { return isConflicted(h.Files[key].Path) }))
		if len(isKept) == keptCount {
			return remaining, err
		}
	}
}

// replaceMessage returns the message of a carry commit that keeps only remaining.
// A message that the user has changed stays as it is.
func (s Store) replaceMessage(message string, remaining []File, hasNewDependencies bool) (string, error) {
	recordID := parseRecordID(message)
	recorded, err := s.readRecord(recordID)
	if err != nil || len(remaining) == len(recorded) && !hasNewDependencies || message != formatMessage(recorded, recordID) {
		return message, err
	}
	recordID, err = s.writeRecord(remaining)
	return formatMessage(remaining, recordID), err
}
