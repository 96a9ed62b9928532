package gitstore

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// Entry is what a tree has at a path. The zero Entry is an absent file.
type Entry struct {
	Mode object.Mode
	ID   oid.ID
}

// File is an Entry with its real path. Symbolic links and submodules count as files.
type File struct {
	Path string
	Entry
}

func newEntry(entry object.TreeEntry) Entry { return Entry{Mode: entry.Mode, ID: entry.ID} }

// FindEntries returns the files and subtrees of commit whose path has the key, in path order.
func (r *Reader) FindEntries(commit oid.ID, key filekey.Key) ([]File, error) {
	var finder Finder
	return finder.AppendEntries(nil, r, commit, key)
}

// FindFiles returns all files of commit whose path has the key, in path order.
func (r *Reader) FindFiles(commit oid.ID, key filekey.Key) ([]File, error) {
	entries, err := r.FindEntries(commit, key)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(entries, func(entry File) bool { return entry.Mode == object.ModeTree }), nil
}

// FindEntry returns the file or subtree of commit at exactly this path, or the zero Entry.
func (r *Reader) FindEntry(commit oid.ID, path string) (Entry, error) {
	entries, err := r.FindEntries(commit, filekey.FromPath(path))
	if index := slices.IndexFunc(entries, func(entry File) bool { return entry.Path == path }); index >= 0 && err == nil {
		return entries[index].Entry, nil
	}
	return Entry{}, err
}
