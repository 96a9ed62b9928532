package gitstore

import (
	"slices"
	"strings"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore/treeindex"
)

const (
	// MaxSpellingCount is the limit on the tree entries that one lookup visits.
	// Without it, "a" and "A" at every level of a path would double the work each time.
	MaxSpellingCount = 1 << 14
	// finderCommitCount covers a merge, its two parents and the trunk's tip.
	finderCommitCount  = 4
	maxStackPathLength = 256
)

// Finder looks up files for one request. It remembers the directory of the last lookup in each of a few
// commits, so a neighbouring file costs one probe. The zero Finder is ready, and is not safe for concurrent use.
type Finder struct {
	cursors     [finderCommitCount]commitCursor
	cursorCount int // of all commits so far
}

type commitCursor struct {
	commit, rootID oid.ID
	directory      directoryCursor
}

// directoryCursor is the only tree of a commit that can have a key which starts with keyPrefix.
type directoryCursor struct {
	// keyPrefix and pathPrefix are empty or end with "/".
	keyPrefix, pathPrefix string
	tree                  loadedTree
}

func (f *Finder) findCursor(commit oid.ID) *commitCursor {
	for index := range min(f.cursorCount, finderCommitCount) {
		if f.cursors[index].commit == commit {
			return &f.cursors[index]
		}
	}
	return nil
}

// HasCommit reports whether a recent lookup has proved that commit is present.
func (f *Finder) HasCommit(commit oid.ID) bool { return f.findCursor(commit) != nil }

func (f *Finder) openCursor(reader *Reader, commit oid.ID) (*commitCursor, error) {
	if cursor := f.findCursor(commit); cursor != nil {
		return cursor, nil
	}
	tree, err := reader.GetTree(commit)
	if err != nil {
		return nil, err
	}
	cursor := &f.cursors[f.cursorCount%finderCommitCount]
	f.cursorCount++
	*cursor = commitCursor{commit: commit, rootID: tree}
	return cursor, nil
}

// AppendEntries appends the files and subtrees of commit whose path has the key, in path order.
// Every call must pass the same reader.
func (f *Finder) AppendEntries(entries []File, reader *Reader, commit oid.ID, key filekey.Key) ([]File, error) {
	cursor, err := f.openCursor(reader, commit)
	if err != nil {
		return nil, err
	}
	start := cursor.directory
	if start.keyPrefix == "" || !strings.HasPrefix(string(key), start.keyPrefix) {
		start = directoryCursor{}
		if start.tree, err = reader.loadTree(cursor.rootID); err != nil {
			return nil, err
		}
	}
	search := fileSearch{reader: reader, key: key, directory: start}
	var pathBuffer [maxStackPathLength]byte
	firstIndex := len(entries)
	entries, err = search.appendEntries(entries, start.tree, key[len(start.keyPrefix):], append(pathBuffer[:0], start.pathPrefix...))
	if err != nil {
		return nil, err
	}
	cursor.directory = search.directory
	if found := entries[firstIndex:]; len(found) > 1 {
		slices.SortFunc(found, func(left, right File) int { return strings.Compare(left.Path, right.Path) })
	}
	return entries, nil
}

// fileSearch finds the entries at every spelling of one key.
type fileSearch struct {
	reader     *Reader
	key        filekey.Key
	matchCount int
	// directory becomes the directory of key, unless isAmbiguous: other keys of that directory could be elsewhere.
	directory   directoryCursor
	isAmbiguous bool
}

// appendEntries appends each entry, file or subtree, whose path below tree has the key rest.
func (s *fileSearch) appendEntries(entries []File, tree loadedTree, rest filekey.Key, pathPrefix []byte) ([]File, error) {
	var matchBuffer [2]treeindex.Match
	matches := tree.tree.AppendMatches(matchBuffer[:0], &tree.base, rest)
	isParent := !s.isAmbiguous && !strings.Contains(string(rest), "/")
	s.isAmbiguous = s.isAmbiguous || len(matches) > 1 || tree.tree.HasCompoundName(&tree.base)
	knownPath := s.directory.pathPrefix // It saves a copy of pathPrefix.
	for _, match := range matches {
		if s.matchCount++; s.matchCount > MaxSpellingCount {
			return nil, newInvalidError("a path has more than %d spellings that differ only in letter case or Unicode form", MaxSpellingCount)
		}
		path := append(pathPrefix, match.Name...) //nolint:gocritic // Siblings reuse the buffer.
		if match.Rest == "" {
			knownPath = string(path)
			entries = append(entries, File{Path: knownPath, Entry: newEntry(match.TreeEntry)})
		} else if match.Mode == object.ModeTree {
			subtree, err := s.reader.loadTree(match.ID)
			if err != nil {
				return nil, err
			}
			if entries, err = s.appendEntries(entries, subtree, match.Rest, append(path, '/')); err != nil {
				return nil, err
			}
		}
	}
	if isParent {
		if len(knownPath) < len(pathPrefix) {
			knownPath = string(pathPrefix)
		}
		s.directory = directoryCursor{string(s.key[:len(s.key)-len(rest)]), knownPath[:len(pathPrefix)], tree}
	}
	return entries, nil
}
