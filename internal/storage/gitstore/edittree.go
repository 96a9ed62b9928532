package gitstore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/filekey"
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
	editor := treeEditor{base: base}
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
		editor.appendEntry(entry)
		if previous.IsZero() {
			added = append(added, File{Path: path, Entry: newEntry(entry)})
		}
	}
	encoded := editor.finishDelta()
	content, err := base.Apply(object.MaxBlobSize, encoded)
	if err != nil {
		return oid.Zero, newInvalidError("%w", err)
	}
	if err := checkPathConflicts(content, added, directoryLength); err != nil || content.Len() == 0 {
		return oid.Zero, err
	}
	written := pack.Object{Type: object.TypeTree, Content: content}
	if base.Len() > 0 {
		written.BaseID, written.BaseContent = tree, base
		if len(encoded) <= content.Len()/2 {
			written.Delta = encoded
		}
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

// treeEditor encodes edits of a tree, which come in tree order, as a delta.
type treeEditor struct {
	base delta.Rope
	// instructions produce size bytes, and account for base up to baseOffset.
	instructions     []byte
	size, baseOffset int
	scratch          []byte
}

func (e *treeEditor) copyUpTo(offset int) {
	e.instructions = delta.AppendCopy(e.instructions, e.baseOffset, offset-e.baseOffset)
	e.size, e.baseOffset = e.size+offset-e.baseOffset, offset
}

// takeEntry copies the entries before target, then drops the one in its position, if any, and returns its ID.
func (e *treeEditor) takeEntry(target object.TreeEntry) (previous oid.ID, err error) {
	offset, previous, length, err := object.SeekTreeEntry(e.base, e.baseOffset, target)
	if err != nil {
		return oid.Zero, err
	}
	e.copyUpTo(offset)
	e.baseOffset += length
	return previous, nil
}

func (e *treeEditor) appendEntry(entry object.TreeEntry) {
	e.scratch = object.AppendTreeEntry(e.scratch[:0], entry)
	e.instructions, e.size = delta.AppendInsert(e.instructions, e.scratch), e.size+len(e.scratch)
}

// finishDelta copies the remaining entries and returns the delta.
func (e *treeEditor) finishDelta() []byte {
	e.copyUpTo(e.base.Len())
	return append(delta.AppendHeader(nil, e.base.Len(), e.size), e.instructions...)
}

// checkPathConflicts fails if content has a file and a subtree with the name of one of the added entries.
func checkPathConflicts(content delta.Rope, added []File, directoryLength int) error {
	if len(added) == 0 {
		return nil
	}
	conflicts := make([]object.TreeEntry, len(added))
	for index, file := range added {
		conflicts[index] = object.TreeEntry{Mode: object.ModeTree, Name: []byte(file.Path[directoryLength:])}
		if file.Mode == object.ModeTree {
			conflicts[index].Mode = object.ModeFile
		}
	}
	slices.SortFunc(conflicts, object.CompareTreeEntries)
	start := 0
	for _, conflict := range conflicts {
		offset, _, length, err := object.SeekTreeEntry(content, start, conflict)
		if err != nil {
			return newInvalidError("%w", err)
		}
		if length > 0 {
			return fmt.Errorf("%w: %.200q", ErrPathConflict, added[0].Path[:directoryLength]+string(conflict.Name))
		}
		start = offset
	}
	return nil
}
