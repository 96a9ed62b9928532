package gitstore

import (
	"context"
	"errors"
	"slices"
	"strings"

	"causal.example/causal/internal/filekey"
	"causal.example/causal/internal/gitstore/object"
	"causal.example/causal/internal/oid"
)

// A few trees that each list the next one many times expand to billions of paths.
// A walk may visit WalkAllowance entries, plus MaxWalkRatio for each entry of a distinct tree.
const (
	WalkAllowance = 1 << 20
	MaxWalkRatio  = 1000
	// MaxAttributeFileCount is the limit on the .gitattributes files of a commit.
	MaxAttributeFileCount = 100_000
)

const attributesFileName = ".gitattributes"

// Change is a file whose ID or mode differs between two trees.
type Change struct {
	Path     string
	Old, New Entry
}

// DiffCommits calls visit for each file that differs between two commits, in tree order.
func (r *Reader) DiffCommits(ctx context.Context, oldCommit, newCommit oid.ID, visit func(Change) error) error {
	oldTree, oldErr := r.GetTree(oldCommit)
	newTree, newErr := r.GetTree(newCommit)
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	return r.newDiffer(ctx, visit).diffTrees(oldTree, newTree, nil)
}

// DiffTrees calls visit for each file that differs between two trees, in tree order.
func (r *Reader) DiffTrees(ctx context.Context, oldTree, newTree oid.ID, visit func(Change) error) error {
	if err := errors.Join(r.checkTreePresent(oldTree), r.checkTreePresent(newTree)); err != nil {
		return err
	}
	return r.newDiffer(ctx, visit).diffTrees(oldTree, newTree, nil)
}

// WalkFiles calls visit for each file of commit whose key is prefix, or is below
// the directory prefix. The empty prefix selects every file.
func (r *Reader) WalkFiles(ctx context.Context, commit oid.ID, prefix filekey.Key, visit func(File) error) error {
	visitChange := func(change Change) error { return visit(File{Path: change.Path, Entry: change.New}) }
	if prefix = filekey.Key(strings.TrimSuffix(string(prefix), "/")); prefix == "" {
		return r.DiffCommits(ctx, oid.Zero, commit, visitChange)
	}
	entries, err := r.findEntries(commit, prefix)
	differ := r.newDiffer(ctx, visitChange)
	for index := 0; index < len(entries) && err == nil; index++ {
		if entry := entries[index]; entry.Mode == object.ModeTree {
			err = differ.diffTrees(oid.Zero, entry.ID, []byte(entry.Path+"/"))
		} else {
			err = visit(entry)
		}
	}
	return err
}

// differ compares two trees recursively.
type differ struct {
	reader        *Reader
	ctx           context.Context
	visit         func(Change) error
	distinctTrees idSet
	budget        int64 // entries that may still be visited
}

func (r *Reader) newDiffer(ctx context.Context, visit func(Change) error) *differ {
	return &differ{reader: r, ctx: ctx, visit: visit, distinctTrees: make(idSet), budget: WalkAllowance}
}

// joinPath appends name to directory, which is empty or ends with "/". It may reuse the buffer of directory.
func joinPath(directory, name []byte) ([]byte, error) {
	path := append(directory, name...) //nolint:gocritic // Siblings reuse the buffer.
	if len(path) > filekey.MaxPathLength {
		return nil, newInvalidError("path %.100q is longer than the limit of %d bytes", path, filekey.MaxPathLength)
	}
	return path, nil
}

func (d *differ) diffTrees(oldID, newID oid.ID, directory []byte) error {
	if oldID == newID {
		return nil
	}
	oldTree, oldErr := d.reader.readTree(oldID)
	newTree, newErr := d.reader.readTree(newID)
	if err := errors.Join(oldErr, newErr, d.ctx.Err()); err != nil {
		return err
	}
	entryCost := int64(1)
	if isOldDistinct, isNewDistinct := d.distinctTrees.add(oldID), d.distinctTrees.add(newID); isOldDistinct || isNewDistinct {
		entryCost -= MaxWalkRatio
	}
	return object.DiffTreeEntries(oldTree, newTree, func(change object.TreeChange) error {
		entry := change.New
		if entry.Mode == 0 {
			entry = change.Old
		}
		path, err := joinPath(directory, entry.Name)
		if d.budget -= entryCost; err != nil {
			return err
		} else if d.budget < 0 {
			return newInvalidError("at %.100q, repeated subtrees expand to more than %d times their stored entries", path, MaxWalkRatio)
		}
		if entry.Mode == object.ModeTree {
			return d.diffTrees(change.Old.ID, change.New.ID, append(path, '/'))
		}
		return d.visit(Change{Path: string(path), Old: newEntry(change.Old), New: newEntry(change.New)})
	})
}

// ListAttributeFiles returns the regular files of commit that are named
// .gitattributes, in tree order. The result is memoized for every subtree, so a
// commit costs only the trees that are new.
func (r *Reader) ListAttributeFiles(ctx context.Context, commit oid.ID) ([]File, error) {
	tree, err := r.GetTree(commit)
	if err != nil {
		return nil, err
	}
	return r.listAttributeFiles(ctx, tree, 0, make(map[oid.ID][]File))
}

// listAttributeFiles also memoizes in results, since the cache may evict the subtrees of a tree bomb.
func (r *Reader) listAttributeFiles(ctx context.Context, tree oid.ID, directoryLength int, results map[oid.ID][]File) ([]File, error) {
	files, isKnown := results[tree]
	if !isKnown {
		files, isKnown = r.caches.attributeFiles.GetIfPresent(tree)
	}
	if isKnown {
		return files, nil
	}
	if directoryLength > filekey.MaxPathLength {
		return nil, newInvalidError("a path to tree %s is longer than the limit of %d bytes", tree, filekey.MaxPathLength)
	}
	content, err := r.readTree(tree)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	for len(content) > 0 {
		entry, length, err := object.ParseTreeEntry(content)
		if err != nil {
			return nil, newCorruptionError(tree, err)
		}
		if content = content[length:]; entry.Mode.IsRegular() && string(entry.Name) == attributesFileName {
			files = append(files, File{Path: attributesFileName, Entry: newEntry(entry)})
		} else if entry.Mode == object.ModeTree {
			nestedFiles, err := r.listAttributeFiles(ctx, entry.ID, directoryLength+len(entry.Name)+1, results)
			if err != nil {
				return nil, err
			}
			for _, nested := range nestedFiles {
				files = append(files, File{Path: string(entry.Name) + "/" + nested.Path, Entry: nested.Entry})
			}
		}
		if len(files) > MaxAttributeFileCount {
			return nil, newInvalidError("tree %s has more than %d %s files", tree, MaxAttributeFileCount, attributesFileName)
		}
	}
	files = slices.Clip(files)
	results[tree] = files
	r.caches.attributeFiles.Set(tree, files)
	return files, nil
}
