package trees

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// ErrDirectoryClash reports an edit of a tree that would give one name to a file and a directory.
var ErrDirectoryClash = errors.New("a file and a directory would have the same name")

// Edit stores root with files added, replaced or, if absent, removed, by their exact paths, and returns the new root.
// Removals take effect first, so that a file can replace a directory and the reverse. Of two additions of one path, the last counts.
func (s *Store) Edit(root oid.ID, files []File) (oid.ID, error) {
	if len(files) == 0 {
		return root, nil
	}
	var contents [][]byte
	newRoot, err := s.editSubtree(root, files, &contents)
	if err == nil {
		_, err = s.objects.Write(object.TypeTree, contents...)
	}
	return newRoot, err
}

// entryEdit has the edits that concern one name in a tree.
type entryEdit struct {
	isRemoved bool
	addition  File
	// nested has paths relative to the name.
	nested []File
}

// editSubtree takes files relative to the tree id, and appends each new tree to contents.
func (s *Store) editSubtree(id oid.ID, files []File, contents *[][]byte) (oid.ID, error) {
	decoded, err := s.readTree(id)
	if err != nil {
		return oid.Zero, err
	}
	edits := map[string]entryEdit{}
	for _, file := range files {
		name, rest, isNested := strings.Cut(file.Path, "/")
		edit := edits[name]
		switch {
		case isNested:
			edit.nested = append(edit.nested, File{Path: rest, Mode: file.Mode, ID: file.ID})
		case file.IsAbsent():
			edit.isRemoved = true
		default:
			edit.addition = file
		}
		edits[name] = edit
	}
	var added []object.TreeEntry
	for name, edit := range edits {
		entry, err := s.editEntry(name, decoded.findExact(name), edit, contents)
		if err != nil {
			return oid.Zero, err
		}
		if entry.Name = []byte(name); entry.Mode != 0 {
			added = append(added, entry)
		}
	}
	slices.SortFunc(added, object.CompareTreeEntries)
	var content []byte
	for _, entry := range decoded.entries {
		for ; len(added) > 0 && object.CompareTreeEntries(added[0], entry) < 0; added = added[1:] {
			content = object.AppendTreeEntry(content, added[0])
		}
		if _, isEdited := edits[string(entry.Name)]; !isEdited {
			content = object.AppendTreeEntry(content, entry)
		}
	}
	for _, entry := range added {
		content = object.AppendTreeEntry(content, entry)
	}
	newID, err := object.ComputeID(object.TypeTree, content)
	if newID != id {
		*contents = append(*contents, content)
	}
	return newID, err
}

// editEntry returns what edit makes of entry, which is called name. A zero Mode means that there is no entry.
func (s *Store) editEntry(name string, entry object.TreeEntry, edit entryEdit, contents *[][]byte) (object.TreeEntry, error) {
	var file, directory object.TreeEntry
	switch {
	case entry.Mode == object.ModeTree:
		directory = entry
	case !edit.isRemoved:
		file = entry
	}
	if !edit.addition.IsAbsent() {
		file = object.TreeEntry{Mode: edit.addition.Mode, ID: edit.addition.ID}
	}
	if len(edit.nested) > 0 {
		subtree, err := s.editSubtree(directory.ID, edit.nested, contents)
		if err != nil {
			return object.TreeEntry{}, err
		}
		if directory = (object.TreeEntry{}); subtree != object.EmptyTreeID {
			directory = object.TreeEntry{Mode: object.ModeTree, ID: subtree}
		}
	}
	switch {
	case directory.Mode == 0:
		return file, nil
	case file.Mode == 0:
		return directory, nil
	}
	return object.TreeEntry{}, fmt.Errorf("%q: %w", name, ErrDirectoryClash)
}

// ReplaceFiles is Edit that also removes another spelling of each of files.
func (s *Store) ReplaceFiles(root oid.ID, files []File) (oid.ID, error) {
	var edits []File
	for _, file := range files {
		current, err := s.LookUpInTree(root, file.Path)
		if err != nil {
			return oid.Zero, err
		}
		if current == file {
			continue
		}
		if edits = append(edits, file); current.Path != file.Path {
			edits = append(edits, File{Path: current.Path})
		}
	}
	return s.Edit(root, edits)
}

// ReplaceInCommit is ReplaceFiles for the tree of commit.
func (s *Store) ReplaceInCommit(commit oid.ID, files []File) (oid.ID, error) {
	root, err := s.GetRoot(commit)
	if err != nil {
		return oid.Zero, err
	}
	return s.ReplaceFiles(root, files)
}
