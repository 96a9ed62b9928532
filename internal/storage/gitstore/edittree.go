package gitstore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

// EditTree writes tree with each of files set, and returns the new tree. A file
// with a zero Entry is deleted, if it exists. Directories are created as needed
// and vanish when they become empty. Of two files with one path the later counts.
// The error matches ErrPathConflict if a path would be both a file and a directory.
func (in *Incoming) EditTree(tree oid.ID, files []File) (oid.ID, error) {
	if err := in.checkTreePresent(tree); err != nil {
		return oid.Zero, err
	}
	for _, file := range files {
		if len(file.Path) > filekey.MaxPathLength || strings.ContainsRune(file.Path, 0) ||
			slices.Contains(strings.Split(file.Path, "/"), "") || file.Mode == object.ModeTree {
			return oid.Zero, newInvalidError("path %.100q with mode %o does not name a file", file.Path, uint32(file.Mode))
		}
	}
	// The order of whole paths is the order of tree entries at every level.
	files = slices.Clone(files)
	slices.SortStableFunc(files, func(left, right File) int { return strings.Compare(left.Path, right.Path) })
	edited, err := in.editSubtree(tree, files, 0)
	if err == nil && edited.IsZero() {
		return in.WriteObject(object.TypeTree, nil)
	}
	return edited, err
}

// editSubtree applies sorted files whose first directoryLength bytes are the path of tree. It returns zero for an empty result.
func (in *Incoming) editSubtree(tree oid.ID, files []File, directoryLength int) (oid.ID, error) {
	base, err := in.readTree(tree)
	if err != nil {
		return oid.Zero, err
	}
	editor := treeEditor{remaining: base, content: make([]byte, 0, len(base))}
	var added []File
	for len(files) > 0 {
		entry, count := getFirstEdit(files, directoryLength)
		previous, err := editor.takeEntry(entry)
		if err != nil {
			return oid.Zero, newCorruptionError(tree, err)
		}
		path := files[0].Path[:directoryLength+len(entry.Name)]
		if entry.Mode == object.ModeTree {
			if entry.ID, err = in.editSubtree(previous, files[:count], len(path)+1); err != nil {
				return oid.Zero, err
			}
		}
		if files = files[count:]; entry.ID.IsZero() {
			continue
		}
		if editor.content = object.AppendTreeEntry(editor.content, entry); previous.IsZero() {
			added = append(added, File{Path: path, Entry: newEntry(entry)})
		}
	}
	content := append(editor.content, editor.remaining...) //nolint:gocritic // The editor is finished.
	if err := checkPathConflicts(content, added, directoryLength); err != nil || len(content) == 0 {
		return oid.Zero, err
	}
	written := pack.Object{Type: object.TypeTree, Content: content}
	if len(base) > 0 {
		written.BaseID, written.BaseContent = tree, base
		written.Delta = object.EncodeTreeDelta(base, content, len(content)/2)
	}
	return in.writeObject(written)
}

// getFirstEdit returns the entry that the first count files set. For a subtree, its ID is not yet known.
func getFirstEdit(files []File, directoryLength int) (entry object.TreeEntry, count int) {
	name, _, isNested := strings.Cut(files[0].Path[directoryLength:], "/")
	if isNested {
		directory := files[0].Path[:directoryLength+len(name)+1]
		for count < len(files) && strings.HasPrefix(files[count].Path, directory) {
			count++
		}
		return object.TreeEntry{Mode: object.ModeTree, Name: []byte(name)}, count
	}
	for count < len(files) && files[count].Path == files[0].Path {
		count++
	}
	last := files[count-1]
	return object.TreeEntry{Mode: cmp.Or(last.Mode, object.ModeFile), Name: []byte(name), ID: last.ID}, count
}

// treeEditor copies the entries of a tree in order, leaving out those that are edited.
type treeEditor struct{ remaining, content []byte }

// takeEntry copies the entries before target, then drops the one in its position, if any, and returns its ID.
func (e *treeEditor) takeEntry(target object.TreeEntry) (previous oid.ID, err error) {
	var offset, droppedLength int
	for offset < len(e.remaining) {
		entry, length, err := object.ParseTreeEntry(e.remaining[offset:])
		if err != nil {
			return oid.Zero, err
		}
		order := object.CompareTreeEntries(entry, target)
		if order == 0 {
			previous, droppedLength = entry.ID, length
		}
		if order >= 0 {
			break
		}
		offset += length
	}
	e.content, e.remaining = append(e.content, e.remaining[:offset]...), e.remaining[offset+droppedLength:]
	return previous, nil
}

// checkPathConflicts fails if content has a file and a subtree with the name of one of the added entries.
func checkPathConflicts(content []byte, added []File, directoryLength int) error {
	if len(added) == 0 {
		return nil
	}
	addedByName := make(map[string]File, len(added))
	for _, file := range added {
		addedByName[file.Path[directoryLength:]] = file
	}
	return object.DiffTreeEntries(nil, content, func(change object.TreeChange) error {
		if file, isAdded := addedByName[string(change.New.Name)]; isAdded && file.Mode != change.New.Mode {
			return fmt.Errorf("%w: %.200q", ErrPathConflict, file.Path)
		}
		return nil
	})
}
