package rewrite

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// Relocation is Git's conflict about a file that one side of a merge has put into a directory which the other side has renamed.
type Relocation struct {
	Path string
	// Destination is the path that Git suggests. It is empty if Git suggests none.
	Destination string
}

// probeName is the file by which ListRelocations asks Git about a directory.
const probeName = "git-causal-rename-probe"

// ListRelocations returns the conflicts of merge.directoryRenames=conflict, Git's default, in a merge of ours and theirs.
func ListRelocations(ctx context.Context, repo *gitrepo.Repository, ours, theirs oid.ID) (relocations []Relocation, _ error) {
	base, err := repo.Ancestry.FindMergeBase(ours, theirs)
	if err != nil || base.IsZero() || base == ours || base == theirs {
		return nil, err
	}
	for _, sides := range [][2]oid.ID{{ours, theirs}, {theirs, ours}} {
		pathsByDirectory, err := groupAddedPaths(repo, base, sides[0], sides[1])
		if err != nil {
			return nil, err
		}
		directories := slices.Sorted(maps.Keys(pathsByDirectory))
		destinations, err := findRenamedDirectories(ctx, repo, base, sides[1], directories)
		if err != nil {
			return nil, err
		}
		for _, directory := range directories {
			for _, added := range pathsByDirectory[directory] {
				switch destination, isRenamed := destinations[directory]; {
				case destination != "":
					relocations = append(relocations, Relocation{added, path.Join(destination, added[len(directory):])})
				case isRenamed:
					relocations = append(relocations, Relocation{Path: added})
				}
			}
		}
	}
	return relocations, nil
}

// groupAddedPaths returns the files that adder has added since base, by their nearest directory that base has, if remover lacks that.
func groupAddedPaths(repo *gitrepo.Repository, base, adder, remover oid.ID) (map[string][]string, error) {
	differences, err := repo.Trees.Diff(base, adder)
	if err != nil {
		return nil, err
	}
	pathsByDirectory := map[string][]string{}
	for _, difference := range differences {
		for directory := gitrepo.GetParent(difference.New.Path); difference.Old.IsAbsent() && directory != ""; directory = gitrepo.GetParent(directory) {
			isInBase, baseError := hasDirectory(repo, base, directory)
			isKept, removerError := hasDirectory(repo, remover, directory)
			if err := cmp.Or(baseError, removerError); err != nil {
				return nil, err
			}
			if isInBase && !isKept {
				pathsByDirectory[directory] = append(pathsByDirectory[directory], difference.New.Path)
			}
			if isInBase || isKept {
				break
			}
		}
	}
	return pathsByDirectory, nil
}

// hasDirectory reports whether commit has directory in exactly that spelling.
func hasDirectory(repo *gitrepo.Repository, commit oid.ID, directory string) (bool, error) {
	root, err := repo.Trees.GetRoot(commit)
	if err != nil {
		return false, err
	}
	entries, err := repo.Trees.FindEntries(root, directory)
	return slices.ContainsFunc(entries, func(entry trees.File) bool { return entry.Mode == object.ModeTree && entry.Path == directory }), err
}

// findRenamedDirectories maps those of directories that Git finds renamed by remover to their new paths, or to "" if there
// are several. Git examines only a directory that directly gains a file, and so misses a new subdirectory. Each therefore gets a probe.
// The probed side is a child of base with only the probes, because Git 2.39 can fail an assertion if both sides have renames.
func findRenamedDirectories(ctx context.Context, repo *gitrepo.Repository, base, remover oid.ID, directories []string) (map[string]string, error) {
	if len(directories) == 0 {
		return nil, nil
	}
	commit, readError := repo.Objects.ReadCommit(base)
	blobs, writeError := repo.Objects.Write(object.TypeBlob, []byte(probeName))
	if err := cmp.Or(readError, writeError); err != nil {
		return nil, err
	}
	probes := make([]trees.File, len(directories))
	for index, directory := range directories {
		probes[index] = trees.File{Path: path.Join(directory, probeName), Mode: object.ModeFile, ID: blobs[0]}
	}
	tree, err := repo.Trees.ReplaceFiles(commit.Tree, probes)
	if err != nil {
		return nil, err
	}
	adder, err := repo.GetCommitWriter().CopyUnsigned(commit, tree, base)
	if err != nil {
		return nil, err
	}
	output, err := readMergeTree(ctx, withLineDriver(repo).WithSetting("merge.directoryRenames", "conflict"), "--messages", adder, remover)
	return parseDirectoryConflicts(output), err
}

// parseDirectoryConflicts returns the result of findRenamedDirectories for the output of "git merge-tree -z".
// Each message has a count, that many paths, a type that does not depend on the locale, and a text.
func parseDirectoryConflicts(output string) map[string]string {
	destinations := map[string]string{}
	_, messages, _ := strings.Cut(output, "\x00\x00")
	for fields := gitcli.SplitFields(messages); len(fields) > 0; {
		pathCount, err := strconv.Atoi(fields[0])
		if err != nil || pathCount < 1 || len(fields) < pathCount+3 {
			break // Git can append advice about submodules.
		}
		paths, conflictType := fields[1:pathCount+1], fields[pathCount+1]
		if strings.Contains(conflictType, "directory rename unclear split") {
			destinations[paths[0]] = ""
		}
		for _, source := range paths[1:] {
			if strings.Contains(conflictType, "directory rename") && path.Base(source) == probeName {
				destinations[path.Dir(source)] = path.Dir(paths[0])
			}
		}
		fields = fields[pathCount+3:]
	}
	return destinations
}
