package gitstore

import (
	"slices"
	"strings"

	"causal.example/causal/internal/filekey"
	"causal.example/causal/internal/gitstore/object"
	"causal.example/causal/internal/gitstore/treeindex"
	"causal.example/causal/internal/oid"
)

// MaxSpellingCount is the limit on the tree entries that one lookup visits.
// Without it, "a" and "A" at every level of a path would double the work each time.
const MaxSpellingCount = 1 << 14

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

func isEmptyTree(id oid.ID) bool { return id.IsZero() || id == object.EmptyTreeID }

func (r *Reader) findCachedTree(id oid.ID) ([]byte, bool) {
	if content, isCached := r.caches.treeContents.GetIfPresent(id); isCached {
		return content, true
	}
	if index, isCached := r.caches.treeIndexes.GetIfPresent(id); isCached {
		return index.GetContent(), true
	}
	return nil, false
}

// readTree returns the content of a tree that is known to be present.
func (r *Reader) readTree(id oid.ID) ([]byte, error) {
	if isEmptyTree(id) {
		return nil, nil
	}
	if content, isCached := r.findCachedTree(id); isCached {
		return content, nil
	}
	content, err := r.readTyped(id, object.TypeTree, wholeContent)
	if err == nil {
		r.caches.treeContents.Set(id, content)
	}
	return content, err
}

// checkTreePresent guards the caches against a tree ID that comes from a caller.
func (r *Reader) checkTreePresent(id oid.ID) error {
	if isEmptyTree(id) {
		return nil
	}
	_, err := r.getTypedLocation(id, object.TypeTree)
	return err
}

// getTreeIndex returns the index of a tree that is known to be present.
func (r *Reader) getTreeIndex(id oid.ID) (*treeindex.Index, error) {
	if index, isCached := r.caches.treeIndexes.GetIfPresent(id); isCached {
		return index, nil
	}
	content, isCached := r.caches.treeContents.GetIfPresent(id)
	if !isCached && !isEmptyTree(id) {
		var err error
		if content, err = r.readTyped(id, object.TypeTree, wholeContent); err != nil {
			return nil, err
		}
	}
	index, err := treeindex.New(content)
	if err != nil {
		return nil, newCorruptionError(id, err)
	}
	r.caches.treeIndexes.Set(id, index)
	return index, nil
}

// fileSearch finds the entries at every spelling of one key.
type fileSearch struct {
	reader     *Reader
	entries    []File
	matchCount int
}

// searchTree collects each entry, file or subtree, whose path below tree has the key.
func (s *fileSearch) searchTree(tree oid.ID, key filekey.Key, directory []byte) error {
	index, err := s.reader.getTreeIndex(tree)
	if err != nil {
		return err
	}
	var matchBuffer [2]treeindex.Match
	for _, match := range index.AppendMatches(matchBuffer[:0], key) {
		if s.matchCount++; s.matchCount > MaxSpellingCount {
			return newInvalidError("a path has more than %d spellings that differ only in letter case or Unicode form", MaxSpellingCount)
		}
		path := append(directory, match.Name...) //nolint:gocritic // Siblings reuse the buffer.
		if match.Rest == "" {
			s.entries = append(s.entries, File{Path: string(path), Entry: newEntry(match.TreeEntry)})
		} else if match.Mode == object.ModeTree {
			if err := s.searchTree(match.ID, match.Rest, append(path, '/')); err != nil {
				return err
			}
		}
	}
	return nil
}

// findEntries returns the files and subtrees of commit whose path has the key, in path order.
func (r *Reader) findEntries(commit oid.ID, key filekey.Key) ([]File, error) {
	tree, err := r.GetTree(commit)
	if err != nil {
		return nil, err
	}
	search := fileSearch{reader: r}
	err = search.searchTree(tree, key, make([]byte, 0, len(key)))
	slices.SortFunc(search.entries, func(left, right File) int { return strings.Compare(left.Path, right.Path) })
	return search.entries, err
}

// FindFiles returns all files of commit whose path has the key, in path order.
func (r *Reader) FindFiles(commit oid.ID, key filekey.Key) ([]File, error) {
	entries, err := r.findEntries(commit, key)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(entries, func(entry File) bool { return entry.Mode == object.ModeTree }), nil
}

// FindEntry returns the file or subtree of commit at exactly this path, or the zero Entry.
func (r *Reader) FindEntry(commit oid.ID, path string) (Entry, error) {
	entries, err := r.findEntries(commit, filekey.FromPath(path))
	if index := slices.IndexFunc(entries, func(entry File) bool { return entry.Path == path }); index >= 0 && err == nil {
		return entries[index].Entry, nil
	}
	return Entry{}, err
}
