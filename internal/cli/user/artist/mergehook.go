package artist

import (
	"context"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
)

// CheckMerge serves the pre-merge-commit hook. It refuses a merge by Git that brings back a change which one side has undone.
func (s *Session) CheckMerge(ctx context.Context) error {
	commits, err := s.guessDriverCommits(ctx)
	if err != nil || commits[baseIndex].IsZero() {
		return err
	}
	paths, err := s.workingCopy.ListDroppedReverts(ctx, commits[theirsIndex])
	if len(paths) == 0 {
		return err
	}
	source, err := s.workingCopy.FindBranchOf(ctx, commits[theirsIndex], chain.RescuePrefix, chain.ReservedRescuePrefix)
	if err != nil {
		return err
	}
	lines := []string{"Both sides have had a change to " + summarizePaths(paths) + ". One has undone it, and this merge brings it back."}
	// A local branch, or an older commit, is no source for "git causal merge".
	if tip, _ := s.workingCopy.ResolveCommit(ctx, s.workingCopy.GetTrackingRef(source)); tip == commits[theirsIndex] {
		lines = append(lines, "Merge again, commit by commit:  git causal abort && git causal merge "+explain.QuotePaths(source))
	}
	return refuse(CodeMergeConflict, append(lines,
		"To finish this merge, check those files, and stage your corrections first:  git commit --no-edit")...)
}
