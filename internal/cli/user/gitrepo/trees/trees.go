// Package trees looks up paths in Git trees, compares trees and edits them. It reads only the trees that it needs, and no blob.
//
// A lookup ignores letter case and Unicode form, as a lock does, unless its name says that it is exact.
package trees

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"causal.example/causal/internal/cli/user/gitrepo/objectdb"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// File is a tree entry with its path from the root. A zero Mode and ID mean that the path is absent.
type File struct {
	Path string
	Mode object.Mode
	ID   oid.ID
}

// IsAbsent reports whether the entry stands for a missing file.
func (f File) IsAbsent() bool { return f.Mode == 0 }

// Store reads the trees of one clone, and keeps those that a lookup has decoded. It is safe for concurrent use.
type Store struct {
	objects *objectdb.DB
	// decodedTrees maps an id to a function that returns its *tree, so that concurrent readers decode it once.
	decodedTrees sync.Map
}

// New returns a Store for objects.
func New(objects *objectdb.DB) *Store { return &Store{objects: objects} }

// tree is a decoded tree object.
type tree struct {
	entries     []object.TreeEntry
	getKeyTable func() keyTable
}

// findExact returns the entry called name, or a zero one.
func (t *tree) findExact(name string) object.TreeEntry {
	for _, mode := range []object.Mode{object.ModeFile, object.ModeTree} {
		if index, isFound := slices.BinarySearchFunc(t.entries, object.TreeEntry{Mode: mode, Name: []byte(name)}, object.CompareTreeEntries); isFound {
			return t.entries[index]
		}
	}
	return object.TreeEntry{}
}

// readContent returns an empty tree for the zero id.
func (s *Store) readContent(id oid.ID) ([]byte, error) {
	if id.IsZero() {
		return nil, nil
	}
	return s.objects.ReadTree(id)
}

func (s *Store) readTree(id oid.ID) (*tree, error) {
	decode, isCached := s.decodedTrees.Load(id)
	if !isCached {
		decode, _ = s.decodedTrees.LoadOrStore(id, sync.OnceValues(func() (*tree, error) { return s.decodeTree(id) }))
	}
	decoded, err := decode.(func() (*tree, error))()
	if err != nil {
		s.decodedTrees.Delete(id) // A later fetch may supply it.
	}
	return decoded, err
}

func (s *Store) decodeTree(id oid.ID) (*tree, error) {
	// An entry has a mode, a name and an id.
	const typicalEntryLength = 48
	content, err := s.readContent(id)
	if err != nil {
		return nil, err
	}
	decoded := &tree{entries: make([]object.TreeEntry, 0, len(content)/typicalEntryLength)}
	for len(content) > 0 {
		entry, length, err := object.ParseTreeEntry(content)
		if err != nil {
			return nil, fmt.Errorf("tree %s: %w", id, err)
		}
		decoded.entries, content = append(decoded.entries, entry), content[length:]
	}
	decoded.getKeyTable = sync.OnceValue(func() keyTable { return newKeyTable(decoded.entries) })
	return decoded, nil
}

// ListEntries returns the entries of a tree in its order, or none for the zero id. The caller must not modify them.
func (s *Store) ListEntries(id oid.ID) ([]object.TreeEntry, error) {
	decoded, err := s.readTree(id)
	if err != nil {
		return nil, err
	}
	return decoded.entries, nil
}

// GetRoot returns the root tree of commit, or zero for the zero commit.
func (s *Store) GetRoot(commit oid.ID) (oid.ID, error) {
	if commit.IsZero() {
		return oid.Zero, nil
	}
	decoded, err := s.objects.ReadCommit(commit)
	if err != nil {
		return oid.Zero, err
	}
	return decoded.Tree, nil
}

// LookUpExact returns the file or directory with exactly filePath in the tree root. The empty path is the root.
func (s *Store) LookUpExact(root oid.ID, filePath string) (File, error) {
	entry := object.TreeEntry{Mode: object.ModeTree, ID: root}
	for name := range strings.FieldsFuncSeq(filePath, func(r rune) bool { return r == '/' }) {
		if entry.Mode != object.ModeTree {
			return File{Path: filePath}, nil
		}
		decoded, err := s.readTree(entry.ID)
		if err != nil {
			return File{}, err
		}
		entry = decoded.findExact(name)
	}
	return File{Path: filePath, Mode: entry.Mode, ID: entry.ID}, nil
}

// LookUpFile returns the file at filePath in commit, in any letter case. A directory counts as absent.
func (s *Store) LookUpFile(commit oid.ID, filePath string) (File, error) {
	root, err := s.GetRoot(commit)
	if err != nil {
		return File{}, err
	}
	return s.LookUpInTree(root, filePath)
}

// LookUpInTree is LookUpFile for a root tree.
func (s *Store) LookUpInTree(root oid.ID, filePath string) (File, error) {
	// The exact spelling has precedence, and finding it takes no index of keys.
	if exact, err := s.LookUpExact(root, filePath); err != nil || (!exact.IsAbsent() && exact.Mode != object.ModeTree) {
		return exact, err
	}
	matches, err := s.FindEntries(root, filePath)
	if index := slices.IndexFunc(matches, func(match File) bool { return match.Mode != object.ModeTree }); index >= 0 {
		return matches[index], err
	}
	return File{Path: filePath}, err
}

// LookUpEntry returns the file or directory at filePath in commit, in any letter case, or a zero File.
func (s *Store) LookUpEntry(commit oid.ID, filePath string) (File, error) {
	root, err := s.GetRoot(commit)
	if err != nil {
		return File{}, err
	}
	if exact, err := s.LookUpExact(root, filePath); err != nil || !exact.IsAbsent() {
		return exact, err
	}
	matches, err := s.FindEntries(root, filePath)
	if err != nil || len(matches) == 0 {
		return File{}, err
	}
	return matches[0], nil
}

// LookUpVersions returns the file at filePath in each of commits.
func (s *Store) LookUpVersions(filePath string, commits ...oid.ID) ([]File, error) {
	versions := make([]File, len(commits))
	for index, commit := range commits {
		var err error
		if versions[index], err = s.LookUpFile(commit, filePath); err != nil {
			return nil, err
		}
	}
	return versions, nil
}

// LookUpFiles returns the file at each of paths in commit.
func (s *Store) LookUpFiles(commit oid.ID, paths []string) ([]File, error) {
	files := make([]File, len(paths))
	for index, filePath := range paths {
		var err error
		if files[index], err = s.LookUpFile(commit, filePath); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// FindEntries returns every entry of the tree root whose path has the key of filePath. The empty path matches the root.
func (s *Store) FindEntries(root oid.ID, filePath string) ([]File, error) {
	matches := []File{{Mode: object.ModeTree, ID: root}}
	if filePath == "" {
		return matches, nil
	}
	for name := range strings.SplitSeq(filePath, "/") {
		var children []File
		for _, parent := range matches {
			if parent.Mode != object.ModeTree {
				continue
			}
			decoded, err := s.readTree(parent.ID)
			if err != nil {
				return nil, err
			}
			for _, entry := range decoded.getKeyTable().findEntries(filekey.FromPath(name)) {
				children = append(children, NewChild(parent, entry))
			}
		}
		matches = children
	}
	return matches, nil
}

// ListSidecars returns the files of commit that are sidecars of ownerPath, which commit need not have.
func (s *Store) ListSidecars(commit oid.ID, ownerPath string) ([]File, error) {
	directoryPath, name := path.Split(ownerPath)
	directory, err := s.LookUpEntry(commit, strings.TrimSuffix(directoryPath, "/"))
	if err != nil || directory.Mode != object.ModeTree {
		return nil, err
	}
	decoded, err := s.readTree(directory.ID)
	if err != nil {
		return nil, err
	}
	var sidecars []File
	if groupKeys := filekey.ListGroupKeys(filekey.FromPath(name)); groupKeys[0] == filekey.FromPath(name) {
		for _, key := range groupKeys[1:] {
			for _, entry := range decoded.getKeyTable().findEntries(key) {
				if entry.Mode.IsBlob() {
					sidecars = append(sidecars, NewChild(directory, entry))
				}
			}
		}
	}
	slices.SortFunc(sidecars, func(left, right File) int { return strings.Compare(left.Path, right.Path) })
	return sidecars, nil
}

// NewChild returns entry, which is in the tree parent, with its path.
func NewChild(parent File, entry object.TreeEntry) File {
	return File{Path: joinPath(parent.Path, entry.Name), Mode: entry.Mode, ID: entry.ID}
}

func joinPath(directory string, name []byte) string {
	if directory == "" {
		return string(name)
	}
	return directory + "/" + string(name)
}

// WalkFiles calls visit for each file and symbolic link below directory in commit, until visit returns an error.
func (s *Store) WalkFiles(commit oid.ID, directory string, visit func(File) error) error {
	root, err := s.GetRoot(commit)
	if err != nil {
		return err
	}
	matches, err := s.FindEntries(root, directory)
	for _, match := range matches {
		if err == nil && match.Mode == object.ModeTree {
			err = s.WalkTree(match, visit)
		}
	}
	return err
}

// WalkTree is WalkFiles for the tree directory.
func (s *Store) WalkTree(directory File, visit func(File) error) error {
	entries, err := s.ListEntries(directory.ID)
	for _, entry := range entries {
		if entry.Mode.IsBlob() {
			err = visit(NewChild(directory, entry))
		} else if entry.Mode == object.ModeTree {
			err = s.WalkTree(NewChild(directory, entry), visit)
		}
		if err != nil {
			break
		}
	}
	return err
}
