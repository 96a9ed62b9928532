package artist

import (
	"context"
	"slices"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
)

// explainStaleChoice replaces refusal, of the locks for a merge of the user's own branch, if local
// commits change those files. The sync that it advises would stop at the same conflict.
func (s *Session) explainStaleChoice(ctx context.Context, refusal error) error {
	changes, err := s.scanChanges(ctx)
	if err != nil {
		return err
	}
	merged, err := s.listMergedPaths(ctx)
	if err != nil {
		return err
	}
	isChanged := workcopy.MatchFiles(append(merged, changes.listPaths()...))
	paths := slices.DeleteFunc(listRefusedPaths(refusal), func(path string) bool { return !isChanged(path) })
	if len(paths) == 0 {
		return refusal
	}
	return refuse(CodeMergeConflict,
		"Your branch's version of "+summarizePaths(paths)+" lacks a newer edit. Nothing was changed.",
		"Save your version and make the branch pushable:  git causal rescue "+explain.QuotePaths(paths...))
}

// refuseUncorrectedDiscards follows a merge that found nothing to correct. It refuses
// if the server would still refuse an unpushed merge for discarding an edit.
func (s *Session) refuseUncorrectedDiscards(ctx context.Context) error {
	reports, err := s.assessChanges(ctx)
	var paths []string
	for _, report := range reports {
		if report.State == StateConflict && !report.needsRescue && report.MissingLink != nil {
			paths = append(paths, report.Path)
		}
	}
	if err != nil || len(paths) == 0 {
		return err
	}
	words := explain.QuotePaths(paths...)
	return refuse(CodeMergeConflict,
		"An unpushed merge replaces an edit of "+summarizePaths(paths)+", and only you can decide that.",
		"Keep that edit, and save the merged version:  git causal rescue "+words,
		"Or discard the edit on purpose:  git causal lock "+words+" && git causal submit --overwrite")
}
