// Package gitindex reads and writes Git's index, as gitformat-index(5) describes it, and starts no process.
//
// An Index is immutable. A write keeps the version, the cache tree, the sparse directories and the resolve-undo records. It drops
// what Git rebuilds by itself: the split, the offset tables, the fsmonitor token, and the untracked cache if a path is added or removed.
package gitindex

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// Entry is a file, one side of a conflict, or a directory of a sparse index, whose Path ends with "/".
// A zero Mode means that the index lacks Path.
type Entry struct {
	Path string
	Mode object.Mode
	ID   oid.ID
	Stat Stat
	// Stage is 0, or in a conflict 1 for the base, 2 for ours and 3 for theirs.
	Stage uint8

	AssumeUnchanged, SkipWorktree, IntentToAdd bool
}

// Index is the content of an index file at one moment.
type Index struct {
	// Entries are ordered by path and stage. Callers must not modify them.
	Entries []Entry

	version uint32
	// modifiedAt is the mtime of the file that the entries were read from.
	modifiedAt             Time
	isSparse, skipsHash    bool
	cacheTree              cacheTree
	resolveUndo, untracked []byte
	// spareEntries receives memory that File.Preload has touched, for the next edit.
	spareEntries chan []Entry
}

// TreeReader returns the content of a tree object.
type TreeReader func(oid.ID) ([]byte, error)

// IsSparse reports whether the index may have directory entries.
func (x *Index) IsSparse() bool { return x.isSparse }

// IsRacy reports whether the file of entry can have been saved again, after Git read it, without a change of its mtime.
// Like Git, it compares whole seconds.
func (x *Index) IsRacy(entry Entry) bool { return entry.Stat.Modified.Seconds >= x.modifiedAt.Seconds }

// search returns the position of the first entry whose path does not sort before path.
func search(entries []Entry, path string) int {
	return sort.Search(len(entries), func(position int) bool { return entries[position].Path >= path })
}

// FindStages returns the entries of path: none, one, or the sides of its conflict. It does not look into a sparse directory.
func (x *Index) FindStages(path string) []Entry {
	return x.Entries[search(x.Entries, path):search(x.Entries, path+"\x00")]
}

// Find returns the first of FindStages, or an entry with a zero Mode.
func (x *Index) Find(path string) Entry {
	if position := search(x.Entries, path); position < len(x.Entries) && x.Entries[position].Path == path {
		return x.Entries[position]
	}
	return Entry{Path: path}
}

// LookUp is Find, and also looks into a sparse directory.
func (x *Index) LookUp(path string, readTree TreeReader) (_ Entry, err error) {
	for entries := x.Entries; err == nil; {
		directory := findSparseAncestor(entries, path)
		if directory.Mode == 0 {
			return (&Index{Entries: entries}).Find(path), nil
		}
		entries, err = ReadChildren(readTree, directory.Path, directory.ID)
	}
	return Entry{}, err
}

// findSparseAncestor returns the sparse directory above path, which immediately precedes its position, or a zero entry.
func findSparseAncestor(entries []Entry, path string) Entry {
	if position := search(entries, path) - 1; position >= 0 && entries[position].Mode == object.ModeTree && strings.HasPrefix(path, entries[position].Path) {
		return entries[position]
	}
	return Entry{}
}

// ListBelow returns the entries below directory, which is "" for the root.
func (x *Index) ListBelow(directory string) []Entry { return SelectBelow(x.Entries, directory) }

// SelectBelow is ListBelow for a part of the entries of an index.
func SelectBelow(entries []Entry, directory string) []Entry {
	if directory == "" {
		return entries
	}
	return entries[search(entries, directory+"/"):search(entries, directory+"0")] // "0" follows "/".
}

// ListUnmergedPaths returns the paths that have a conflict.
func (x *Index) ListUnmergedPaths() (paths []string) {
	for position := range x.Entries {
		if x.Entries[position].Stage != 0 {
			paths = append(paths, x.Entries[position].Path)
		}
	}
	return slices.Compact(paths)
}

// Expand replaces each sparse directory above one of paths by its children, until paths have entries of their own.
func (x *Index) Expand(paths []string, readTree TreeReader) (*Index, error) {
	for x.isSparse {
		var edits []Entry
		isExpanded := map[string]bool{}
		for _, path := range paths {
			directory := findSparseAncestor(x.Entries, path)
			if directory.Mode == 0 || isExpanded[directory.Path] {
				continue
			}
			children, err := ReadChildren(readTree, directory.Path, directory.ID)
			if err != nil {
				return nil, err
			}
			isExpanded[directory.Path], edits = true, append(append(edits, Entry{Path: directory.Path}), children...)
		}
		if len(edits) == 0 {
			break
		}
		x = x.applyEdits(edits)
	}
	return x, nil
}

// ReadChildren returns the entries of tree as a sparse index would have them. prefix is "" or ends with "/".
func ReadChildren(readTree TreeReader, prefix string, tree oid.ID) (children []Entry, _ error) {
	content, err := readTreeContent(readTree, tree)
	for err == nil && len(content) > 0 {
		child, length, parseError := object.ParseTreeEntry(content)
		if parseError != nil {
			return nil, parseError
		}
		children, content = append(children, newChildEntry(prefix, child)), content[length:]
	}
	return children, err
}

func readTreeContent(readTree TreeReader, tree oid.ID) ([]byte, error) {
	if tree.IsZero() || tree == object.EmptyTreeID {
		return nil, nil
	}
	return readTree(tree)
}

func newChildEntry(prefix string, child object.TreeEntry) Entry {
	path := prefix + string(child.Name)
	if child.Mode == object.ModeTree {
		path += "/"
	}
	return Entry{Path: path, Mode: child.Mode, ID: child.ID, SkipWorktree: true}
}

// Replace returns the index in which each path of edits has exactly those of edits that have a mode.
// Like "git update-index --replace", it removes a file that is in the way of a new directory, and the reverse.
func (x *Index) Replace(edits []Entry, readTree TreeReader) (*Index, error) {
	paths := make([]string, len(edits))
	for position, edit := range edits {
		paths[position] = edit.Path
	}
	x, err := x.Expand(paths, readTree)
	if err != nil {
		return nil, err
	}
	edits = slices.Clone(edits)
	for _, edit := range edits {
		if edit.Mode == 0 || edit.Stage != 0 || x.Find(edit.Path).Mode != 0 {
			continue
		}
		for _, below := range x.ListBelow(strings.TrimSuffix(edit.Path, "/")) {
			edits = append(edits, Entry{Path: below.Path})
		}
		for end := strings.LastIndexByte(edit.Path, '/'); end > 0; end = strings.LastIndexByte(edit.Path[:end], '/') {
			if parent := x.Find(edit.Path[:end]); parent.Mode != 0 && parent.Stage == 0 {
				edits = append(edits, Entry{Path: parent.Path})
			}
		}
	}
	return x.applyEdits(edits), nil
}

func compareEntries(left, right Entry) int {
	return cmp.Or(strings.Compare(left.Path, right.Path), cmp.Compare(left.Stage, right.Stage))
}

// applyEdits reorders edits. Of several with a mode at one path and stage, the last one counts.
func (x *Index) applyEdits(edits []Entry) *Index {
	slices.SortStableFunc(edits, compareEntries)
	result, remaining := *x, x.Entries
	result.resolveUndo = slices.Clip(x.resolveUndo)
	select {
	case result.Entries = <-x.spareEntries:
	default:
		result.Entries = make([]Entry, 0, len(x.Entries)+len(edits))
	}
	result.cacheTree = maps.Clone(x.cacheTree)
	for len(edits) > 0 {
		path := edits[0].Path
		start, end, editCount := search(remaining, path), search(remaining, path+"\x00"), search(edits, path+"\x00")
		result.Entries = append(result.Entries, remaining[:start]...)
		newStart := len(result.Entries)
		for _, edit := range edits[:editCount] {
			if last := len(result.Entries) - 1; edit.Mode != 0 && last >= newStart && result.Entries[last].Stage == edit.Stage {
				result.Entries[last] = edit
			} else if edit.Mode != 0 {
				result.Entries = append(result.Entries, edit)
			}
		}
		oldEntries, newEntries := remaining[start:end], result.Entries[newStart:]
		if !slices.EqualFunc(oldEntries, newEntries, HaveSameVersion) {
			result.cacheTree.invalidate(path)
		}
		if len(oldEntries) > 0 && oldEntries[0].Stage != 0 {
			result.resolveUndo = appendResolveUndo(result.resolveUndo, oldEntries)
		}
		if len(oldEntries) != len(newEntries) {
			result.untracked = nil
		}
		remaining, edits = remaining[end:], edits[editCount:]
	}
	result.Entries = append(result.Entries, remaining...)
	return &result
}

// ForgetResolutions returns the index without its resolve-undo records, as a checkout of a commit leaves it.
func (x *Index) ForgetResolutions() *Index {
	result := *x
	result.resolveUndo = nil
	return &result
}

// HaveSameVersion reports whether a commit would take the same from both entries.
func HaveSameVersion(left, right Entry) bool {
	return left.Path == right.Path && left.Mode == right.Mode && left.ID == right.ID && left.Stage == right.Stage && left.IntentToAdd == right.IntentToAdd
}
