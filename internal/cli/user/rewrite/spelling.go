package rewrite

import (
	"cmp"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// RespellPath gives path the letter case and Unicode form that commit has for the file or, if that is absent,
// for its nearest directory.
func RespellPath(repo *gitrepo.Repository, commit oid.ID, path string) (string, error) {
	root, err := repo.Trees.GetRoot(commit)
	if err != nil {
		return "", err
	}
	if file, err := repo.Trees.LookUpInTree(root, path); err != nil || !file.IsAbsent() {
		return file.Path, err
	}
	for end := strings.LastIndex(path, "/"); end > 0; end = strings.LastIndex(path[:end], "/") {
		matches, err := repo.Trees.FindEntries(root, path[:end])
		matches = slices.DeleteFunc(matches, func(match trees.File) bool { return match.Mode != object.ModeTree })
		if err != nil || slices.ContainsFunc(matches, func(match trees.File) bool { return match.Path == path[:end] }) {
			return path, err
		}
		if len(matches) > 0 {
			return matches[0].Path + path[end:], nil
		}
	}
	return path, nil
}

// ReplaceInMerge is ReplaceFiles for merge.Tree. A file that one side has respelled gets only the new spelling,
// whichever one it has in files. Git keeps both if both sides have edited it and it detects no rename.
func ReplaceInMerge(repo *gitrepo.Repository, merge Merge, files []trees.File) (oid.ID, error) {
	files = slices.Clone(files)
	var removals []trees.File
	for index, file := range files {
		newPath, oldPath, err := findRespelling(repo, merge, file.Path)
		if err != nil {
			return oid.Zero, err
		}
		if newPath != oldPath {
			files[index].Path, removals = newPath, append(removals, trees.File{Path: oldPath})
		}
	}
	tree, err := repo.Trees.Edit(merge.Tree, removals)
	if err != nil {
		return oid.Zero, err
	}
	return repo.Trees.ReplaceFiles(tree, files)
}

// findRespelling returns empty paths unless merge.Tree has one or two spellings of path, and each side has one.
func findRespelling(repo *gitrepo.Repository, merge Merge, path string) (newPath, oldPath string, _ error) {
	if matches, err := repo.Trees.FindEntries(merge.Tree, path); err != nil || len(matches) == 0 || len(matches) > 2 {
		return "", "", err
	}
	var spellings []string
	for _, side := range []oid.ID{merge.Ours, merge.Theirs} {
		root, treeError := repo.Trees.GetRoot(side)
		matches, err := repo.Trees.FindEntries(root, path)
		if err = cmp.Or(treeError, err); err != nil || len(matches) != 1 || matches[0].Mode == object.ModeTree {
			return "", "", err
		}
		spellings = append(spellings, matches[0].Path)
	}
	base, err := repo.Trees.LookUpFile(merge.Base, path)
	if !base.IsAbsent() && base.Path == spellings[0] {
		slices.Reverse(spellings)
	}
	return spellings[0], spellings[1], err
}
