package rewrite

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// findRenames maps the source of each rename that Git detects between base and tip to its destination.
func findRenames(ctx context.Context, repo *gitrepo.Repository, base, tip oid.ID) (map[string]string, error) {
	output, err := repo.Git.Read(ctx, "diff-tree", "-r", "-z", "--name-status", "--find-renames", "--diff-filter=R", base.String(), tip.String())
	destinations := map[string]string{}
	// Each record has a status, a source and a destination.
	for record := range slices.Chunk(gitcli.SplitFields(output), 3) {
		if len(record) == 3 {
			destinations[record[1]] = record[2]
		}
	}
	return destinations, err
}

// ListCollidingVersions returns, by path, the versions that a stopped rebase or cherry-pick has for the add/add conflicts
// that isSelected accepts, and for the files that HEAD has renamed to those paths. If one side has renamed a file to
// such a path, Git stores the merge of that file in the side's stage, and the index may lack the picked version.
func ListCollidingVersions(ctx context.Context, repo *gitrepo.Repository, isSelected func(path string) bool) (map[string]trees.File, error) {
	picked := repo.GetIncomingCommit()
	if picked.IsZero() || !repo.GetMergeHead().IsZero() {
		return nil, nil
	}
	unmerged, unmergedError := snapshot.ListUnmerged(repo)
	differences, err := history.DiffWithParent(repo, picked)
	if err := cmp.Or(unmergedError, err); err != nil {
		return nil, err
	}
	versions, isInOursStage := map[string]trees.File{}, map[oid.ID]bool{}
	var sources []trees.File
	for _, difference := range differences {
		file := difference.New
		committed, err := repo.Trees.LookUpFile(repo.Head, file.Path)
		if err != nil {
			return nil, err
		}
		switch conflict, isUnmerged := unmerged[file.Path]; {
		case file.IsAbsent():
		case isUnmerged && difference.Old.IsAbsent() && !committed.IsAbsent() && isSelected(file.Path):
			versions[file.Path], isInOursStage[conflict.Ours.ID] = file, true
		case !isUnmerged && !difference.Old.IsAbsent() && committed.IsAbsent():
			sources = append(sources, file)
		}
	}
	if len(versions) == 0 || len(sources) == 0 {
		return versions, nil
	}
	commit, err := repo.Objects.ReadCommit(picked)
	if err != nil {
		return nil, err
	}
	destinations, err := findRenames(ctx, repo, commit.Parents[0], repo.Head)
	for _, source := range sources {
		if _, isColliding := versions[destinations[source.Path]]; isColliding || isInOursStage[source.ID] {
			versions[source.Path] = source
		}
	}
	return versions, err
}

// ListLostEdits returns the edited version of each of renamedPaths, whose edit Git has applied
// to another path of merge, if replacements may undo that.
func ListLostEdits(ctx context.Context, repo *gitrepo.Repository, merge Merge, renamedPaths []string, replacements []trees.File) ([]trees.File, error) {
	if len(renamedPaths) == 0 {
		return nil, nil
	}
	replacedPaths, replacesDestination := snapshot.ListFilePaths(replacements), false
	for index := 0; index < len(replacedPaths) && !replacesDestination; index++ {
		var err error
		if replacesDestination, err = hasReceivedEdit(repo, merge, replacedPaths[index]); err != nil {
			return nil, err
		}
	}
	if !replacesDestination {
		return nil, nil
	}
	isReplaced := pathspec.MatchFiles(replacedPaths)
	destinationsBySide := map[oid.ID]map[string]string{}
	var lostEdits []trees.File
	for _, path := range renamedPaths {
		versions, err := repo.Trees.LookUpVersions(path, merge.Ours, merge.Theirs)
		if err != nil {
			return nil, err
		}
		edited, renamingSide := versions[0], merge.Theirs
		if edited.IsAbsent() {
			edited, renamingSide = versions[1], merge.Ours
		}
		if destinationsBySide[renamingSide] == nil {
			if destinationsBySide[renamingSide], err = findRenames(ctx, repo, merge.Base, renamingSide); err != nil {
				return nil, err
			}
		}
		// A merge considers only the edited sources, so it can pair similar files differently than findRenames.
		isKept := false
		if destination := destinationsBySide[renamingSide][path]; destination != "" && !isReplaced(destination) {
			if isKept, err = containsEdit(ctx, repo, merge, destination, edited); err != nil {
				return nil, err
			}
		}
		if !isKept {
			lostEdits = append(lostEdits, edited)
		}
	}
	return lostEdits, nil
}

// containsEdit reports whether Git's result at destination has the change that gave edited, or has changed in the merge.
func containsEdit(ctx context.Context, repo *gitrepo.Repository, merge Merge, destination string, edited trees.File) (bool, error) {
	if hasChanged, err := hasReceivedEdit(repo, merge, destination); err != nil || hasChanged {
		return hasChanged, err
	}
	base, baseError := repo.Trees.LookUpFile(merge.Base, edited.Path)
	result, resultError := repo.Trees.LookUpInTree(merge.Tree, destination)
	if err := cmp.Or(baseError, resultError); err != nil {
		return false, err
	}
	merged, isMerged, err := repo.MergeFile(ctx, base.ID, result, edited)
	return isMerged && merged.ID == result.ID, err
}

// hasReceivedEdit reports whether path can be the destination of a rename to which Git has applied the other side's edit.
func hasReceivedEdit(repo *gitrepo.Repository, merge Merge, path string) (bool, error) {
	versions, err := repo.Trees.LookUpVersions(path, merge.Base, merge.Ours, merge.Theirs)
	if err != nil || !versions[0].IsAbsent() {
		return false, err
	}
	result, err := repo.Trees.LookUpInTree(merge.Tree, path)
	return !result.IsAbsent() && (!slices.Contains(versions[1:], result) || slices.Contains(merge.Conflicts, path)), err
}

// ListLostDeletes returns the mergeable files that a cherry-pick or a submit deletes, and that the other side has renamed to an
// unmergeable path among replacements. Git reports that conflict only at the new path, which the plan keeps.
func ListLostDeletes(ctx context.Context, repo *gitrepo.Repository, merge Merge, replacements []trees.File) ([]string, error) {
	if (!merge.IsCherryPick && !merge.IsSubmit) || len(merge.Stages) == 0 {
		return nil, nil
	}
	deletingSide := merge.Theirs
	if merge.IsSubmit {
		deletingSide = merge.Ours
	}
	isReplaced := pathspec.MatchFiles(snapshot.ListFilePaths(slices.DeleteFunc(slices.Clone(replacements), trees.File.IsAbsent)))
	destinationsByBlob := map[string]string{}
	for _, record := range merge.Stages {
		entry, path, _ := strings.Cut(record, "\t")
		if fields := strings.Fields(entry); len(fields) == 3 && fields[2] == "1" && isReplaced(path) {
			destinationsByBlob[fields[1]] = path
		}
	}
	differences, err := repo.Trees.Diff(merge.Base, deletingSide)
	if err != nil {
		return nil, err
	}
	var sources []string
	for _, difference := range differences {
		source, destination := difference.Old.Path, destinationsByBlob[difference.Old.ID.String()]
		if !difference.New.IsAbsent() || destination == "" || snapshot.IsBinaryBlob(repo, difference.Old) {
			continue
		}
		isUnmergeable, err := snapshot.FindUnmergeable(ctx, repo, []string{source, destination})
		if err != nil {
			return nil, err
		}
		if !isUnmergeable[source] && isUnmergeable[destination] {
			sources = append(sources, source)
		}
	}
	return sources, nil
}
