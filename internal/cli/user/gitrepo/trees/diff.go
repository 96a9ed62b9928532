package trees

import (
	"cmp"

	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// Difference is one path's entry in two trees. Both sides have the Path.
type Difference struct{ Old, New File }

// Diff compares two commits or trees like "git diff-tree -r --no-renames". The zero id stands for the empty tree.
func (s *Store) Diff(from, to oid.ID) ([]Difference, error) {
	if from == to {
		return nil, nil
	}
	oldRoot, oldError := s.resolveRoot(from)
	newRoot, newError := s.resolveRoot(to)
	if err := cmp.Or(oldError, newError); err != nil {
		return nil, err
	}
	var differences []Difference
	err := s.diffTrees("", oldRoot, newRoot, &differences)
	return differences, err
}

// ListDifferentPaths returns the paths of Diff.
func (s *Store) ListDifferentPaths(from, to oid.ID) ([]string, error) {
	differences, err := s.Diff(from, to)
	return ListPaths(differences), err
}

// resolveRoot returns the root tree of id if that is a commit, and otherwise id.
func (s *Store) resolveRoot(id oid.ID) (oid.ID, error) {
	if id.IsZero() || s.objects.GetType(id) == object.TypeTree {
		return id, nil
	}
	root, err := s.GetRoot(id)
	if err != nil && s.objects.GetType(id) == object.TypeTree {
		return id, nil // A treeless clone has just fetched it.
	}
	return root, err
}

func (s *Store) diffTrees(directory string, oldID, newID oid.ID, differences *[]Difference) error {
	if oldID == newID {
		return nil
	}
	oldContent, oldError := s.readContent(oldID)
	newContent, newError := s.readContent(newID)
	if err := cmp.Or(oldError, newError); err != nil {
		return err
	}
	return object.DiffTreeEntries(delta.NewRope(oldContent), delta.NewRope(newContent), func(change object.TreeChange) error {
		name := change.New.Name
		if name == nil {
			name = change.Old.Name
		}
		filePath := joinPath(directory, name)
		if change.Old.Mode == object.ModeTree || change.New.Mode == object.ModeTree {
			return s.diffTrees(filePath, change.Old.ID, change.New.ID, differences)
		}
		// Two encodings of one mode are no difference.
		if oldFile, newFile := (File{filePath, change.Old.Mode, change.Old.ID}), (File{filePath, change.New.Mode, change.New.ID}); oldFile != newFile {
			*differences = append(*differences, Difference{Old: oldFile, New: newFile})
		}
		return nil
	})
}

// ListPaths returns the path of each of differences.
func ListPaths(differences []Difference) []string {
	return sliceutil.MapSlice(differences, func(difference Difference) string { return difference.New.Path })
}

// ListNewFiles returns the new side of each of differences.
func ListNewFiles(differences []Difference) []File {
	return sliceutil.MapSlice(differences, func(difference Difference) File { return difference.New })
}
