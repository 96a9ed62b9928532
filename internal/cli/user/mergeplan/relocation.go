package mergeplan

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/oid"
)

// AddRelocationConflicts makes a conflict in plan of each file that Git would move into a renamed directory, and returns them.
// The file keeps its path, because only a commit of its own, with the lock, can move an asset.
func AddRelocationConflicts(ctx context.Context, repo *gitrepo.Repository, merge rewrite.Merge, plan *MergePlan) (kept []rewrite.Relocation, _ error) {
	relocations, err := rewrite.ListRelocations(ctx, repo, merge.Ours, merge.Theirs)
	isConflict := pathspec.MatchFiles(plan.TextConflicts)
	for _, relocation := range relocations {
		file, err := repo.Trees.LookUpInTree(plan.Tree, relocation.Path)
		if err != nil {
			return nil, err
		}
		if !file.IsAbsent() && !isConflict(file.Path) {
			kept, plan.TextConflicts = append(kept, relocation), append(plan.TextConflicts, file.Path)
		}
	}
	return kept, err
}

// CheckRelocations refuses to combine local with the pushed commit tip if Git reports a conflict about a renamed directory.
func CheckRelocations(ctx context.Context, repo *gitrepo.Repository, local, tip oid.ID) error {
	relocations, err := rewrite.ListRelocations(ctx, repo, local, tip)
	if len(relocations) == 0 {
		return err
	}
	return advice.Refuse(refusal.CodeMergeConflict, describeRelocations(relocations)+" Nothing was changed.",
		advice.NewRemedy("Merge them, which shows how to resolve each conflict", advice.Run("git causal merge")))
}

func describeRelocations(relocations []rewrite.Relocation) string {
	paths := sliceutil.MapSlice(relocations, func(relocation rewrite.Relocation) string { return relocation.Path })
	return "One side has added " + refusal.SummarizePaths(paths) + " to a directory that the other has moved."
}

// RefuseRelocations describes an unfinished merge. conflicts includes the paths of relocations, and commitCommand finishes it.
func RefuseRelocations(relocations []rewrite.Relocation, conflicts []string, commitCommand advice.Script) error {
	const maxListedCount = 10
	lines := advice.Message{describeRelocations(relocations)}
	for _, relocation := range relocations[:min(len(relocations), maxListedCount)] {
		if relocation.Destination != "" {
			lines = append(lines, fmt.Sprintf("  %s may belong at %s", explain.FormatName(relocation.Path), explain.FormatName(relocation.Destination)))
		}
	}
	isRelocated := pathspec.MatchFiles(sliceutil.MapSlice(relocations, func(relocation rewrite.Relocation) string { return relocation.Path }))
	if others := slices.DeleteFunc(slices.Clone(conflicts), isRelocated); len(others) > 0 {
		lines = append(lines, "These text files have conflicts too, which you resolve in a text editor: "+explain.FormatList(others))
	}
	return advice.Refuse(refusal.CodeMergeConflict, append(lines,
		advice.NewRemedy("Finish the merge, then move each file that belongs in the new directory before you submit", commitCommand)))
}
