package gitstore

import (
	"slices"
	"strings"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore/treeindex"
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
	if index := r.caches.findWholeIndex(id); index != nil {
		return index.GetContent(), true
	}
	return nil, false
}

// readTree returns the content of a tree that is known to be present.
func (r *Reader) readTree(id oid.ID) ([]byte, error) {
	if content, isCached := r.findCachedTree(id); isCached || isEmptyTree(id) {
		return content, nil
	}
	content, err := r.readTyped(id, object.TypeTree, wholeContent)
	if err == nil {
		r.caches.treeContents.Set(id, content)
	}
	return content, err
}

// peekTree is readTree for a caller that caches what it derives, so the content need not be cached.
func (r *Reader) peekTree(id oid.ID) ([]byte, error) {
	if content, isCached := r.findCachedTree(id); isCached || isEmptyTree(id) {
		return content, nil
	}
	return r.readTyped(id, object.TypeTree, wholeContent)
}

// checkTreePresent guards the caches against a tree ID that comes from a caller.
func (r *Reader) checkTreePresent(id oid.ID) error {
	if isEmptyTree(id) {
		return nil
	}
	_, err := r.getTypedLocation(id, object.TypeTree)
	return err
}

// appendMatches looks key up in a tree that is known to be present.
func (r *Reader) appendMatches(matches []treeindex.Match, tree oid.ID, key filekey.Key) ([]treeindex.Match, error) {
	cached, _ := r.caches.treeIndexes.GetIfPresent(tree)
	index, overlay := cached.index, cached.overlay
	if overlay != nil {
		index = r.caches.findWholeIndex(cached.baseID)
	}
	if index == nil {
		var err error
		if index, overlay, err = r.indexTree(tree); err != nil {
			return nil, err
		}
	}
	if overlay != nil {
		return overlay.AppendMatches(matches, index, key), nil
	}
	return index.AppendMatches(matches, key), nil
}

// indexTree caches and returns the index of a tree, or an overlay and the index of its base.
func (r *Reader) indexTree(id oid.ID) (*treeindex.Index, *treeindex.Overlay, error) {
	content, err := r.peekTree(id)
	if err != nil {
		return nil, nil, err
	}
	isWide := len(content) >= treeindex.MinWideSize
	if isWide {
		for _, baseID := range r.caches.overlayBases.FindSimilar(content) {
			base := r.caches.findWholeIndex(baseID)
			if base == nil || baseID == id {
				continue
			}
			if overlay := treeindex.NewOverlay(base, content); overlay != nil {
				r.caches.treeIndexes.Set(id, indexedTree{overlay: overlay, baseID: baseID})
				return base, overlay, nil
			}
		}
	}
	index, err := treeindex.New(content)
	if err != nil {
		return nil, nil, newCorruptionError(id, err)
	}
	if r.caches.treeIndexes.Set(id, indexedTree{index: index}); isWide {
		r.caches.overlayBases.Add(id, content)
	}
	return index, nil, nil
}

// fileSearch finds the entries at every spelling of one key.
type fileSearch struct {
	reader     *Reader
	entries    []File
	matchCount int
}

// searchTree collects each entry, file or subtree, whose path below tree has the key.
func (s *fileSearch) searchTree(tree oid.ID, key filekey.Key, directory []byte) error {
	var matchBuffer [2]treeindex.Match
	matches, err := s.reader.appendMatches(matchBuffer[:0], tree, key)
	if err != nil {
		return err
	}
	for _, match := range matches {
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

// FindEntries returns the files and subtrees of commit whose path has the key, in path order.
func (r *Reader) FindEntries(commit oid.ID, key filekey.Key) ([]File, error) {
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
		for len(content) > 0 {
			entry, length, err := object.ParseTreeEntry(content)
			if err != nil {
				return nil, newCorruptionError(tree.ID, err)
			}
			if content = content[length:]; entry.Mode.IsBlob() {
				paths = append(paths, strings.TrimPrefix(tree.Path+"/"+string(entry.Name), "/"))
			}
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
