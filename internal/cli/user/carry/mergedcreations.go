package carry

import (
	"context"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// markMergedCreations adds to IsEdited the carried creations that an unpushed merge relies on. A merge
// omits a file that the other side created if the carry has that asset at another path, as after a
// retract of the move. Remove cannot restore the omitted file, so removing the creation would lose the asset.
func (h *History) markMergedCreations(ctx context.Context) error {
	creations := h.ListFiles(func(key filekey.Key) bool {
		return !h.IsEdited[key] && h.Files[key].PreviousID.IsZero() && !h.Files[key].IsAbsent()
	})
	if len(creations) == 0 {
		return nil
	}
	for _, id := range h.commits {
		commit, err := h.store.workingCopy.ReadCommit(id)
		if err != nil {
			return err
		}
		if len(commit.Parents) != 2 {
			continue
		}
		isOmitting, err := h.omitsCreatedFile(ctx, id, commit.Parents[0], commit.Parents[1])
		if err != nil {
			return err
		}
		for index := 0; isOmitting && index < len(creations); index++ {
			file := creations[index]
			versions, err := h.store.workingCopy.LookUpVersions(file.Path, id, commit.Parents[0], commit.Parents[1])
			if err != nil {
				return err
			}
			if versions[0] == file.File && versions[1] == file.File && versions[2].IsAbsent() {
				h.IsEdited[file.GetKey()] = true
			}
		}
	}
	return nil
}

// omitsCreatedFile reports whether merge lacks a file that theirs created and that no carry has.
func (h *History) omitsCreatedFile(ctx context.Context, merge, ours, theirs oid.ID) (bool, error) {
	mergeBase, err := h.store.workingCopy.FindMergeBase(ctx, ours, theirs)
	if err != nil {
		return false, err
	}
	differences, err := h.store.workingCopy.Diff(ctx, mergeBase, theirs)
	if err != nil {
		return false, err
	}
	for _, difference := range differences {
		if _, isCarried := h.Files[filekey.FromPath(difference.New.Path)]; isCarried || !difference.Old.IsAbsent() {
			continue
		}
		merged, err := h.store.workingCopy.LookUpFile(merge, difference.New.Path)
		if err != nil || merged.IsAbsent() {
			return err == nil, err
		}
	}
	return false, nil
}
