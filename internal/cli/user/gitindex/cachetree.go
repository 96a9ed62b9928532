package gitindex

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// cacheTree has the directories whose entries are known to equal a stored tree. A key is "" or ends with "/".
// Git commits such a tree without reading the entries, so a stale one would drop a staged change.
type cacheTree map[string]cachedTree

type cachedTree struct {
	id         oid.ID
	entryCount int
}

// invalidate removes the directories above path.
func (c cacheTree) invalidate(path string) {
	for end := len(path); end > 0; end = strings.LastIndexByte(path[:end-1], '/') + 1 {
		delete(c, path[:end])
	}
	delete(c, "")
}

func getParentPrefix(prefix string) string {
	return prefix[:strings.LastIndexByte(prefix[:len(prefix)-1], '/')+1]
}

// decodeCacheTree returns nil for invalid content, which Git also ignores.
func decodeCacheTree(content []byte) cacheTree {
	trees := cacheTree{}
	// pending has the prefix of the parent of each node that is still to come, the next one last.
	for pending := []string{""}; len(pending) > 0; {
		name, rest, _ := bytes.Cut(content, []byte{0})
		counts, rest, _ := bytes.Cut(rest, []byte{'\n'})
		entryText, childText, _ := strings.Cut(string(counts), " ")
		entryCount, entryError := strconv.Atoi(entryText)
		childCount, childError := strconv.Atoi(childText)
		if entryError != nil || childError != nil || len(pending)+childCount > len(content) || (entryCount >= 0 && len(rest) < oid.Size) {
			return nil
		}
		prefix := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; len(name) > 0 {
			prefix += string(name) + "/"
		}
		if content = rest; entryCount >= 0 {
			trees[prefix], content = cachedTree{oid.ID(rest), entryCount}, rest[oid.Size:]
		}
		for range childCount {
			pending = append(pending, prefix)
		}
	}
	return trees
}

func (c cacheTree) encode() (content []byte) {
	childCounts := make(map[string]int, len(c))
	var addNode func(prefix string)
	addNode = func(prefix string) {
		if _, isAdded := childCounts[prefix]; isAdded {
			return
		}
		if childCounts[prefix] = 0; prefix != "" {
			addNode(getParentPrefix(prefix))
			childCounts[getParentPrefix(prefix)]++
		}
	}
	for prefix := range c {
		addNode(prefix)
	}
	// Sorted prefixes are in preorder.
	for _, prefix := range slices.Sorted(maps.Keys(childCounts)) {
		if prefix != "" {
			content = append(content, prefix[len(getParentPrefix(prefix)):len(prefix)-1]...)
		}
		if tree, isValid := c[prefix]; isValid {
			content = append(fmt.Appendf(content, "\x00%d %d\n", tree.entryCount, childCounts[prefix]), tree.id[:]...)
		} else {
			content = fmt.Appendf(content, "\x00-1 %d\n", childCounts[prefix])
		}
	}
	return content
}

// Difference is a path's entry in a tree, and its first one in the index. A side that lacks the path has a zero Mode.
type Difference struct{ Committed, Staged Entry }

// DiffTree compares the tree root, which may be zero, with the index. It reads only directories that the cache tree does not show as equal.
func (x *Index) DiffTree(root oid.ID, readTree TreeReader) ([]Difference, error) {
	diff := treeDiff{readTree: readTree, known: x.cacheTree}
	err := diff.compareDirectory("", x.Entries, root)
	return diff.changes, err
}

// CacheTrees returns the index whose cache tree also has each directory that equals its version in root, a stored tree.
func (x *Index) CacheTrees(root oid.ID, readTree TreeReader) (*Index, error) {
	diff := treeDiff{readTree: readTree, known: x.cacheTree, equal: cacheTree{}}
	err := diff.compareDirectory("", x.Entries, root)
	result := *x
	maps.Copy(diff.equal, x.cacheTree)
	result.cacheTree = diff.equal
	return &result, err
}

// Collapse gives a sparse index one entry for each cached tree that isOutsideCone accepts and that has no checked-out file.
func (x *Index) Collapse(isOutsideCone func(directory string) bool) *Index {
	if !x.isSparse {
		return x
	}
	result, remaining, collapsed := *x, x.Entries, "\x00"
	result.Entries, result.cacheTree = nil, maps.Clone(x.cacheTree)
	for _, prefix := range slices.Sorted(maps.Keys(x.cacheTree)) {
		directory, tree := strings.TrimSuffix(prefix, "/"), x.cacheTree[prefix]
		if strings.HasPrefix(prefix, collapsed) {
			delete(result.cacheTree, prefix)
			continue
		}
		if prefix == "" || !isOutsideCone(directory) {
			continue
		}
		entries := x.ListBelow(directory)
		if len(entries) == 0 || entries[0].Path == prefix ||
			slices.ContainsFunc(entries, func(entry Entry) bool { return !entry.SkipWorktree || entry.Mode == object.ModeGitlink }) {
			continue
		}
		start := search(remaining, prefix)
		result.Entries = append(append(result.Entries, remaining[:start]...), Entry{Path: prefix, Mode: object.ModeTree, ID: tree.id, SkipWorktree: true})
		remaining, collapsed = remaining[start+len(entries):], prefix
	}
	if result.Entries == nil {
		return x
	}
	result.Entries = append(result.Entries, remaining...)
	for prefix, tree := range result.cacheTree {
		result.cacheTree[prefix] = cachedTree{tree.id, len(result.ListBelow(strings.TrimSuffix(prefix, "/")))}
	}
	return &result
}

type treeDiff struct {
	readTree TreeReader
	known    cacheTree
	// equal, unless it is nil, receives the compared directories that have no change.
	equal   cacheTree
	changes []Difference
}

// compareDirectory compares entries, which are all those below prefix, with tree.
func (d *treeDiff) compareDirectory(prefix string, entries []Entry, tree oid.ID) error {
	if known, isKnown := d.known[prefix]; isKnown && known == (cachedTree{tree, len(entries)}) {
		return nil
	}
	entryCount, changeCount := len(entries), len(d.changes)
	var err error
	if entryCount != 1 || entries[0].Path != prefix {
		err = d.compareChildren(prefix, entries, tree)
	} else if entries[0].ID != tree {
		// The cache tree has no node below a sparse directory.
		nested := treeDiff{readTree: d.readTree}
		if entries, err = ReadChildren(d.readTree, prefix, entries[0].ID); err == nil {
			err = nested.compareChildren(prefix, entries, tree)
		}
		d.changes = append(d.changes, nested.changes...)
	}
	if err == nil && d.equal != nil && len(d.changes) == changeCount && !tree.IsZero() {
		d.equal[prefix] = cachedTree{tree, entryCount}
	}
	return err
}

// isStagedVersion reports whether entry, which is below prefix, stages exactly the file child of that directory.
func isStagedVersion(entry *Entry, prefix string, child object.TreeEntry) bool {
	return entry.ID == child.ID && entry.Mode == child.Mode && child.Mode != object.ModeTree && entry.Stage == 0 && !entry.IntentToAdd &&
		entry.Path[len(prefix):] == string(child.Name)
}

// skipStagedFiles removes the equal files from the start of entries and of content, the rest of the tree of prefix. It then removes
// and returns the next child of content, if there is one. Most children of a wide directory are equal, and need no path.
func skipStagedFiles(prefix string, entries []Entry, content []byte) (nextChild, remainingEntries []Entry, remainingContent []byte, _ error) {
	for len(content) > 0 {
		child, length, err := object.ParseTreeEntry(content)
		if err != nil {
			return nil, nil, nil, err
		}
		if content = content[length:]; len(entries) == 0 || !isStagedVersion(&entries[0], prefix, child) {
			return []Entry{newChildEntry(prefix, child)}, entries, content, nil
		}
		entries = entries[1:]
	}
	return nil, entries, nil, nil
}

func (d *treeDiff) compareChildren(prefix string, entries []Entry, tree oid.ID) error {
	content, err := readTreeContent(d.readTree, tree)
	// children has the next child of tree, unless none remains.
	var children []Entry
	for err == nil && len(entries)+len(children)+len(content) > 0 {
		if len(children) == 0 && len(content) > 0 {
			// The loop's condition is checked again, since this can consume both sides.
			children, entries, content, err = skipStagedFiles(prefix, entries, content)
			continue
		}
		// path is the next child of either side. That of a directory ends with "/", which gives both sides the same order.
		var path string
		if len(entries) > 0 {
			path = entries[0].Path
			if slash := strings.IndexByte(path[len(prefix):], '/'); slash >= 0 {
				path = path[:len(prefix)+slash+1]
			}
		}
		committed := Entry{Path: path}
		if len(children) > 0 && (path == "" || children[0].Path <= path) {
			committed, path, children = children[0], children[0].Path, children[1:]
		}
		if directory, isDirectory := strings.CutSuffix(path, "/"); isDirectory {
			count := search(entries, directory+"0")
			err, entries = d.compareDirectory(path, entries[:count], committed.ID), entries[count:]
			continue
		}
		staged := Entry{Path: path}
		if len(entries) > 0 && entries[0].Path == path {
			staged = entries[0]
		}
		for len(entries) > 0 && entries[0].Path == path {
			entries = entries[1:]
		}
		if !HaveSameVersion(staged, committed) {
			d.changes = append(d.changes, Difference{committed, staged})
		}
	}
	return err
}
