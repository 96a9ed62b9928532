package gitrepo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// File is a tree entry with its path from the root. A zero Mode and ID mean
// that the path is absent.
type File struct {
	Path string
	Mode object.Mode
	ID   oid.ID
}

// IsAbsent reports whether the entry stands for a missing file.
func (f File) IsAbsent() bool { return f.Mode == 0 }

// tree is a decoded tree object.
type tree struct {
	entries []object.TreeEntry
	// getIndexesByKey maps a name's key to the indexes of its entries.
	getIndexesByKey func() map[filekey.Key][]int
	// getSidecarIndexes maps a name's key to the indexes of its sidecars.
	getSidecarIndexes func() map[filekey.Key][]int
}

// readTree returns an empty tree for the zero id.
func (repo *Repository) readTree(id oid.ID) (*tree, error) {
	if cached, ok := repo.Objects.trees.Load(id); ok {
		return cached.(*tree), nil
	}
	decoded := &tree{}
	if !id.IsZero() && id != object.EmptyTreeID {
		content, err := repo.Objects.Read(repo.Git, id, object.TypeTree)
		if err != nil {
			return nil, err
		}
		for len(content) > 0 {
			entry, length, err := object.ParseTreeEntry(content)
			if err != nil {
				return nil, fmt.Errorf("tree %s: %w", id, err)
			}
			decoded.entries, content = append(decoded.entries, entry), content[length:]
		}
	}
	decoded.getIndexesByKey = sync.OnceValue(func() map[filekey.Key][]int {
		indexes := make(map[filekey.Key][]int, len(decoded.entries))
		for index, entry := range decoded.entries {
			key := filekey.FromPath(string(entry.Name))
			indexes[key] = append(indexes[key], index)
		}
		return indexes
	})
	decoded.getSidecarIndexes = sync.OnceValue(func() map[filekey.Key][]int { return indexSidecars(decoded.entries) })
	repo.Objects.trees.Store(id, decoded)
	return decoded, nil
}

// GetTreeID returns the root tree of commit, or zero for the zero commit.
func (repo *Repository) GetTreeID(commit oid.ID) (oid.ID, error) {
	if commit.IsZero() {
		return oid.Zero, nil
	}
	decoded, err := repo.ReadCommit(commit)
	if err != nil {
		return oid.Zero, err
	}
	return decoded.Tree, nil
}

// LookUpFile returns the file at path in commit, in any letter case. A
// directory counts as absent.
func (repo *Repository) LookUpFile(commit oid.ID, path string) (File, error) {
	root, err := repo.GetTreeID(commit)
	if err != nil {
		return File{}, err
	}
	return repo.LookUpInTree(root, path)
}

// LookUpInTree is like LookUpFile for a root tree.
func (repo *Repository) LookUpInTree(root oid.ID, path string) (File, error) {
	matches, err := repo.FindEntries(root, path)
	result := File{Path: path}
	for _, match := range matches {
		if match.Mode != object.ModeTree && (result.Mode == 0 || match.Path == path) {
			result = match
		}
	}
	return result, err
}

// FindEntries returns every entry whose path has the key of path. The empty
// path matches the root.
func (repo *Repository) FindEntries(root oid.ID, path string) ([]File, error) {
	matches := []File{{Mode: object.ModeTree, ID: root}}
	if path == "" {
		return matches, nil
	}
	for name := range strings.SplitSeq(path, "/") {
		var children []File
		for _, parent := range matches {
			if parent.Mode != object.ModeTree {
				continue
			}
			decoded, err := repo.readTree(parent.ID)
			if err != nil {
				return nil, err
			}
			for _, index := range decoded.getIndexesByKey()[filekey.FromPath(name)] {
				children = append(children, NewChild(parent, decoded.entries[index]))
			}
		}
		matches = children
	}
	return matches, nil
}

func NewChild(parent File, entry object.TreeEntry) File {
	return File{Path: JoinPath(parent.Path, string(entry.Name)), Mode: entry.Mode, ID: entry.ID}
}

func JoinPath(directory, name string) string {
	if directory == "" {
		return name
	}
	return directory + "/" + name
}

// WalkFiles calls visit for each file below directory in commit, until
// visit returns an error.
func (repo *Repository) WalkFiles(commit oid.ID, directory string, visit func(File) error) error {
	root, err := repo.GetTreeID(commit)
	if err != nil {
		return err
	}
	matches, err := repo.FindEntries(root, directory)
	for _, match := range matches {
		if err == nil && match.Mode == object.ModeTree {
			err = repo.walkTree(match, visit)
		}
	}
	return err
}

func (repo *Repository) walkTree(directory File, visit func(File) error) error {
	decoded, err := repo.readTree(directory.ID)
	if err != nil {
		return err
	}
	for _, entry := range decoded.entries {
		if entry.Mode.IsBlob() {
			err = visit(NewChild(directory, entry))
		} else if entry.Mode == object.ModeTree {
			err = repo.walkTree(NewChild(directory, entry), visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Difference is one path's entry in two trees.
type Difference struct{ Old, New File }

// Diff compares two commits or trees. The zero id stands for the empty tree.
func (repo *Repository) Diff(ctx context.Context, from, to oid.ID) ([]Difference, error) {
	if from == to {
		return nil, nil
	}
	// diff-tree has no use for the index, but would expand a sparse one to every file.
	git := repo.Git.WithEnvironment("GIT_INDEX_FILE=" + filepath.Join(repo.GitDirectory, "absent-index"))
	output, err := git.Read(ctx, "diff-tree", "-r", "-z", "--no-renames", "--no-abbrev",
		cmp.Or(from, object.EmptyTreeID).String(), cmp.Or(to, object.EmptyTreeID).String())
	if err != nil {
		return nil, err
	}
	return ParseRawDiff(output)
}

// ParseRawDiff decodes Git's raw diff format with NUL separators.
func ParseRawDiff(output string) ([]Difference, error) {
	var differences []Difference
	for record := range slices.Chunk(gitcli.SplitFields(output), 2) {
		// The header is ":oldMode newMode oldID newID status".
		header := strings.Fields(strings.TrimPrefix(record[0], ":"))
		if len(record) != 2 || len(header) != 5 {
			return nil, fmt.Errorf("invalid record %q in a raw diff", record)
		}
		oldFile, oldError := ParseFile(record[1], header[0], header[2])
		newFile, newError := ParseFile(record[1], header[1], header[3])
		if err := cmp.Or(oldError, newError); err != nil {
			return nil, err
		}
		differences = append(differences, Difference{Old: oldFile, New: newFile})
	}
	return differences, nil
}

func ParseFile(path, modeText, idText string) (File, error) {
	mode, modeError := strconv.ParseUint(modeText, 8, 32)
	id, idError := oid.Parse(idText)
	return File{Path: path, Mode: object.Mode(mode), ID: id}, cmp.Or(modeError, idError)
}

// ErrDirectoryClash reports an edit of a tree that would give one name to a file and a directory.
var ErrDirectoryClash = errors.New("a file and a directory would have the same name")

// EditTree applies files to root by their exact paths.
// It reads only the trees on their paths, and no blob.
func (repo *Repository) EditTree(ctx context.Context, root oid.ID, files []File) (oid.ID, error) {
	if len(files) == 0 {
		return root, nil
	}
	var contents [][]byte
	newRoot, err := repo.editSubtree(root, files, &contents)
	if err == nil {
		_, err = repo.WriteObjects(ctx, object.TypeTree, contents...)
	}
	return newRoot, err
}

// editSubtree takes files relative to the tree id, and appends each new tree to contents.
func (repo *Repository) editSubtree(id oid.ID, files []File, contents *[][]byte) (oid.ID, error) {
	decoded, err := repo.readTree(id)
	if err != nil {
		return oid.Zero, err
	}
	entries := make(map[string]object.TreeEntry, len(decoded.entries))
	for _, entry := range decoded.entries {
		entries[string(entry.Name)] = entry
	}
	nestedFiles := map[string][]File{}
	for _, file := range files {
		name, rest, isNested := strings.Cut(file.Path, "/")
		switch {
		case isNested:
			nestedFiles[name] = append(nestedFiles[name], File{Path: rest, Mode: file.Mode, ID: file.ID})
		case entries[name].Mode == object.ModeTree && file.Mode != 0:
			return oid.Zero, fmt.Errorf("%q: %w", name, ErrDirectoryClash)
		case file.Mode != 0:
			entries[name] = object.TreeEntry{Mode: file.Mode, Name: []byte(name), ID: file.ID}
		case entries[name].Mode != object.ModeTree:
			delete(entries, name)
		}
	}
	for name, nested := range nestedFiles {
		if mode := entries[name].Mode; mode != 0 && mode != object.ModeTree {
			return oid.Zero, fmt.Errorf("%q: %w", name, ErrDirectoryClash)
		}
		subtree, err := repo.editSubtree(entries[name].ID, nested, contents)
		if err != nil {
			return oid.Zero, err
		}
		entries[name] = object.TreeEntry{Mode: object.ModeTree, Name: []byte(name), ID: subtree}
		if subtree == object.EmptyTreeID {
			delete(entries, name)
		}
	}
	var content []byte
	for _, entry := range slices.SortedFunc(maps.Values(entries), object.CompareTreeEntries) {
		content = object.AppendTreeEntry(content, entry)
	}
	*contents = append(*contents, content)
	return object.ComputeID(object.TypeTree, content)
}

// ReplaceFiles stores root with files added, replaced or, if absent, removed, and
// returns the new root. Another spelling of a file is removed too.
func (repo *Repository) ReplaceFiles(ctx context.Context, root oid.ID, files []File) (oid.ID, error) {
	var removals, additions []File
	for _, file := range files {
		current, err := repo.LookUpInTree(root, file.Path)
		if err != nil {
			return oid.Zero, err
		}
		if current == file {
			continue
		}
		if current.Path != file.Path || file.IsAbsent() {
			removals = append(removals, File{Path: current.Path})
		}
		if !file.IsAbsent() {
			additions = append(additions, file)
		}
	}
	// Removals come first, so that a file can replace a directory and the reverse.
	root, err := repo.EditTree(ctx, root, removals)
	if err != nil {
		return oid.Zero, err
	}
	return repo.EditTree(ctx, root, additions)
}

// ReplaceInCommit is ReplaceFiles for the tree of commit.
func (repo *Repository) ReplaceInCommit(ctx context.Context, commit oid.ID, files []File) (oid.ID, error) {
	tree, err := repo.GetTreeID(commit)
	if err != nil {
		return oid.Zero, err
	}
	return repo.ReplaceFiles(ctx, tree, files)
}

func GetParent(filePath string) string {
	return filePath[:max(0, strings.LastIndexByte(filePath, '/'))]
}

// FindEntry returns the file, directory or submodule at filePath in commit, or the zero File.
func (repo *Repository) FindEntry(commit oid.ID, filePath string) (File, error) {
	root, err := repo.GetTreeID(commit)
	if err != nil {
		return File{}, err
	}
	matches, err := repo.FindEntries(root, filePath)
	if err != nil || len(matches) == 0 {
		return File{}, err
	}
	best := matches[0]
	for _, match := range matches {
		if match.Path == filePath {
			best = match
		}
	}
	return best, nil
}
