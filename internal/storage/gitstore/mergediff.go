package gitstore

import (
	"context"
	"errors"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// DiffAllParents calls visit for each file in which commit differs from every parent, in tree order. Change.Old is that of
// the first parent. It enters no subtree that some parent has too, so a merge costs only the directories that both sides changed.
func (r *Reader) DiffAllParents(ctx context.Context, commit oid.ID, visit func(Change) error) error {
	parents, parentsError := r.GetParents(commit)
	tree, err := r.GetTree(commit)
	if err := errors.Join(parentsError, err); err != nil {
		return err
	}
	parentTrees := make([]oid.ID, max(len(parents), 1))
	for index, parent := range parents {
		if parentTrees[index], err = r.GetTree(parent); err != nil {
			return err
		}
	}
	return r.newDiffer(ctx, visit).diffTrees(parentTrees[0], tree, nil, parentTrees[1:]...)
}

// entryName identifies an entry within a tree. A file that becomes a subtree is two entries.
type entryName struct {
	name   string
	isTree bool
}

func getEntryName(change object.TreeChange) entryName {
	entry := change.New
	if entry.Mode == 0 {
		entry = change.Old
	}
	return entryName{name: string(entry.Name), isTree: entry.Mode == object.ModeTree}
}

// findCommonChanges returns the entries in which the tree newID differs from each of the trees oldIDs, with their ids in those trees.
func (d *differ) findCommonChanges(oldIDs []oid.ID, newID oid.ID) (map[entryName][]oid.ID, error) {
	newTree, err := d.reader.readTree(newID)
	if err != nil {
		return nil, err
	}
	var common map[entryName][]oid.ID
	for index, oldID := range oldIDs {
		oldTree, err := d.reader.readTree(oldID)
		if err != nil {
			return nil, err
		}
		remaining := map[entryName][]oid.ID{}
		err = object.DiffTreeEntries(oldTree, newTree, func(change object.TreeChange) error {
			name := getEntryName(change)
			if ids, isCommon := common[name]; (isCommon || index == 0) && newEntry(change.Old) != newEntry(change.New) {
				remaining[name] = append(ids, change.Old.ID)
			}
			return d.countVisit()
		})
		if err != nil {
			return nil, err
		}
		common = remaining
	}
	return common, nil
}
