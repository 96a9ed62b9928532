package gitstore

import (
	"slices"
	"strings"

	"causal.example/causal/internal/chain/filekey"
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

// ListDirectory returns the paths of the blobs directly in each spelling of directory, which is "" for the root.
func (r *Reader) ListDirectory(commit oid.ID, directory filekey.Key) ([]string, error) {
	root, err := r.GetTree(commit)
	trees := []File{{Entry: Entry{Mode: object.ModeTree, ID: root}}}
	if err == nil && directory != "" {
		trees, err = r.FindEntries(commit, directory)
	}
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, tree := range trees {
		if tree.Mode != object.ModeTree {
			continue
		}
		content, err := r.readTree(tree.ID)
		if err != nil {
			return nil, err
		}
		err = object.VisitTreeEntries(content, func(entry object.TreeEntry) error {
			if entry.Mode.IsBlob() {
				paths = append(paths, strings.TrimPrefix(tree.Path+"/"+string(entry.Name), "/"))
			}
			return nil
		})
		if err != nil {
			return nil, newCorruptionError(tree.ID, err)
		}
	}
	return paths, nil
}

// FindEntry returns the file or subtree of commit at exactly this path, or the zero Entry.
func (r *Reader) FindEntry(commit oid.ID, path string) (Entry, error) {
	entries, err := r.FindEntries(commit, filekey.FromPath(path))
	if index := slices.IndexFunc(entries, func(entry File) bool { return entry.Path == path }); index >= 0 && err == nil {
		return entries[index].Entry, nil
	}
	return Entry{}, err
}
