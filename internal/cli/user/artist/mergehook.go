package artist

import (
	"context"
	"fmt"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
)

// CheckMerge serves the pre-merge-commit hook. It refuses a merge by Git that brings back a change which one side has undone,
// or that puts the edit of a sidecar in the wrong file.
func (s *Session) CheckMerge(ctx context.Context) error {
	commits, err := s.guessDriverCommits(ctx)
	if err != nil || commits[baseIndex].IsZero() {
		return err
	}
	paths, err := s.workingCopy.ListDroppedReverts(ctx, commits[theirsIndex])
	summary := "Both sides have had a change to %s. One has undone it, and this merge brings it back."
	if err == nil && len(paths) == 0 {
		paths, err = s.workingCopy.ListMispairedSidecars(ctx, commits[theirsIndex])
		summary = "Git has given the edit of one asset's sidecar to another asset, which affects %s."
	}
	if len(paths) == 0 {
		return err
	}
	source, err := s.workingCopy.FindBranchOf(ctx, commits[theirsIndex], chain.RescuePrefix, chain.ReservedRescuePrefix)
	if err != nil {
		return err
	}
	lines := []string{fmt.Sprintf(summary, summarizePaths(paths))}
	// A local branch, or an older commit, is no source for "git causal merge".
	if tip, _ := s.workingCopy.ResolveCommit(ctx, s.workingCopy.GetTrackingRef(source)); tip == commits[theirsIndex] {
		lines = append(lines, "Merge again, commit by commit:  git causal abort && git causal merge "+explain.QuotePaths(source))
	}
	return refuse(CodeMergeConflict, append(lines,
		"To finish this merge, check those files, and stage your corrections first:  git commit --no-edit")...)
}
