package guard

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// RefuseDroppedReverts refuses merged, the merge of commit into tip, if it has a change of text that the commits in tip..commit make and
// then undo. A three-way merge sees no change on that side, so it keeps the change if tip has it too, as after a cherry-pick.
func RefuseDroppedReverts(ctx context.Context, repo *gitrepo.Repository, commit, tip, merged oid.ID, options commandline.SubmitOptions) error {
	differences, err := repo.Trees.Diff(commit, merged)
	if err != nil {
		return err
	}
	changesByPath, err := listOwnChanges(ctx, repo, commit, tip, differences)
	if err != nil {
		return err
	}
	isUnmergeable, err := snapshot.FindUnmergeableOnDisk(ctx, repo, slices.Collect(maps.Keys(changesByPath)))
	if err != nil {
		return err
	}
	findRenames := sync.OnceValues(func() (map[string]trees.File, error) { return listRenamedFiles(ctx, repo, commit, merged) })
	var unreverted []trees.File
	for _, difference := range differences {
		submitted, result := difference.Old, difference.New
		changes := changesByPath[submitted.Path]
		// The chain of an unmergeable file orders its versions.
		if len(changes) == 0 || isUnmergeable[submitted.Path] || snapshot.IsBinaryBlob(repo, result) {
			continue
		}
		redone, err := redoChanges(ctx, repo, submitted, changes)
		if err != nil {
			return err
		}
		if redone.ID == submitted.ID {
			continue
		}
		if result.IsAbsent() && !redone.IsAbsent() {
			renames, err := findRenames()
			if err != nil {
				return err
			}
			result = renames[submitted.Path]
		}
		hasChange, err := hasUndoneChange(ctx, repo, result, submitted, redone)
		if err != nil {
			return err
		}
		if hasChange {
			unreverted = append(unreverted, redone)
		}
	}
	if len(unreverted) == 0 {
		return nil
	}
	return explainDroppedReverts(ctx, repo, commit, unreverted, options)
}

// listRenamedFiles returns the file of merged that each path of commit has become, by Git's detection of renames.
func listRenamedFiles(ctx context.Context, repo *gitrepo.Repository, commit, merged oid.ID) (map[string]trees.File, error) {
	output, err := repo.Git.Read(ctx, "diff-tree", "-r", "-z", "--find-renames", "--diff-filter=R", "--name-status", commit.String(), merged.String())
	if err != nil {
		return nil, err
	}
	renames := map[string]trees.File{}
	// A record is the status, the old path and the new one.
	for fields := gitcli.SplitFields(output); len(fields) >= 3; fields = fields[3:] {
		if renames[fields[1]], err = repo.Trees.LookUpFile(merged, fields[2]); err != nil {
			return nil, err
		}
	}
	return renames, nil
}

// hasUndoneChange reports whether result has the change from submitted to redone, or a part of it.
func hasUndoneChange(ctx context.Context, repo *gitrepo.Repository, result, submitted, redone trees.File) (bool, error) {
	if result.IsAbsent() || redone.IsAbsent() {
		return result.IsAbsent() && redone.IsAbsent(), nil
	}
	// The revert changes nothing in a result that already has it.
	reverted, isMerged, err := repo.MergeFile(ctx, redone.ID, result, submitted)
	if err != nil || isMerged {
		return reverted.ID != result.ID, err
	}
	// An unrelated edit at the same position conflicts too, so the lines decide.
	resultCounts, resultError := countLines(repo, result)
	submittedCounts, submittedError := countLines(repo, submitted)
	redoneCounts, redoneError := countLines(repo, redone)
	if err := cmp.Or(resultError, submittedError, redoneError); err != nil {
		return false, err
	}
	// Unrelated edits share lines such as a closing brace.
	addedLines := slices.DeleteFunc(listExtraLines(redoneCounts, submittedCounts), func(line string) bool {
		return !strings.ContainsFunc(line, func(character rune) bool { return unicode.IsLetter(character) || unicode.IsDigit(character) })
	})
	if len(addedLines) > 0 {
		return slices.ContainsFunc(addedLines, func(line string) bool { return resultCounts[line] > submittedCounts[line] }), nil
	}
	return hasMostLines(listExtraLines(submittedCounts, resultCounts), listExtraLines(submittedCounts, redoneCounts)), nil
}

// countLines returns how often a file has each line that is not blank, without its indentation.
func countLines(repo *gitrepo.Repository, file trees.File) (map[string]int, error) {
	counts := map[string]int{}
	if !file.Mode.IsBlob() {
		return counts, nil
	}
	content, err := repo.Objects.ReadBlob(file.ID)
	for line := range strings.Lines(string(content)) {
		counts[strings.TrimSpace(line)]++
	}
	delete(counts, "")
	return counts, err
}

// listExtraLines returns the lines that counts has more often than baseCounts.
func listExtraLines(counts, baseCounts map[string]int) (lines []string) {
	for line, count := range counts {
		if count > baseCounts[line] {
			lines = append(lines, line)
		}
	}
	return lines
}

// hasMostLines reports whether lines has more than half of expectedLines.
func hasMostLines(lines, expectedLines []string) bool {
	isExpected := sets.FromSlice(expectedLines)
	return 2*len(slices.DeleteFunc(lines, func(line string) bool { return !isExpected[line] })) > len(expectedLines)
}

// listOwnChanges returns what the commits in tip..commit, other than merges, do to the paths of differences, oldest first.
func listOwnChanges(ctx context.Context, repo *gitrepo.Repository, commit, tip oid.ID, differences []trees.Difference) (map[string][]trees.Difference, error) {
	commits, err := gitrepo.ReadIDs(ctx, repo.Git, "rev-list", "--topo-order", "--reverse", "--no-merges", commit.String(), "^"+tip.String(), "--")
	if err != nil || len(commits) < 2 {
		return nil, err
	}
	isDifferent := map[string]bool{}
	for _, difference := range differences {
		isDifferent[difference.New.Path] = true
	}
	changesByPath := map[string][]trees.Difference{}
	for _, id := range commits {
		parents, err := repo.Ancestry.ListParents(id)
		if err != nil {
			return nil, err
		}
		changes, err := repo.Trees.Diff(gitrepo.GetFirst(parents), id)
		if err != nil {
			return nil, err
		}
		for _, change := range changes {
			if path := change.New.Path; isDifferent[path] {
				changesByPath[path] = append(changesByPath[path], change)
			}
		}
	}
	maps.DeleteFunc(changesByPath, func(_ string, changes []trees.Difference) bool { return len(changes) < 2 })
	return changesByPath, nil
}

// redoChanges returns submitted with those of changes that it has undone.
func redoChanges(ctx context.Context, repo *gitrepo.Repository, submitted trees.File, changes []trees.Difference) (trees.File, error) {
	redone := submitted
	for _, change := range changes[:len(changes)-1] {
		changed, _, err := repo.MergeFile(ctx, change.Old.ID, submitted, change.New)
		if err != nil {
			return redone, err
		}
		// After a conflict the version is unchanged too: a later commit has rewritten those lines, which a merge sees.
		if changed.ID == submitted.ID {
			continue
		}
		if redone, _, err = repo.MergeFile(ctx, change.Old.ID, redone, change.New); err != nil {
			return redone, err
		}
	}
	return redone, nil
}

// explainDroppedReverts stores the change from unreverted to the versions of commit as a commit, which the advice applies after the merge.
func explainDroppedReverts(ctx context.Context, repo *gitrepo.Repository, commit oid.ID, unreverted []trees.File, options commandline.SubmitOptions) error {
	oldTree, err := repo.Trees.ReplaceInCommit(commit, unreverted)
	if err != nil {
		return err
	}
	newTree, err := repo.Trees.GetRoot(commit)
	if err != nil {
		return err
	}
	paths := refusal.SummarizePaths(snapshot.ListFilePaths(unreverted))
	parent, err := repo.GetCommitWriter().CreateUnsigned(ctx, oldTree, "Redo the change of "+paths+"\n", commit)
	if err != nil {
		return err
	}
	revert, err := repo.GetCommitWriter().CreateUnsigned(ctx, newTree, "Undo the change of "+paths+" again\n", parent)
	if err != nil {
		return err
	}
	merge := advice.Run("git causal merge")
	return advice.Refuse(refusal.CodeMergeConflict,
		"Nothing was pushed. Your commits change "+paths+" and undo that, but branch "+explain.FormatName(repo.Branch)+
			" has changed the same lines, as a cherry-pick does. A merge would drop your revert.",
		advice.NewRemedy("Merge, and undo the change there too", merge, advice.Run("git cherry-pick", revert.String()), options.BuildCommand()),
		advice.NewRemedy("Or keep the branch's version", merge, options.BuildCommand()))
}
