package artist

import (
	"context"
	"slices"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
)

// maxCommandPaths is the number of paths up to which a printed command names each.
const maxCommandPaths = 5

// listMissingAfterFailedCheckout returns the unstaged deletes other than moves, if a checkout has failed.
func (s *Session) listMissingAfterFailedCheckout(ctx context.Context) ([]string, error) {
	if !s.workingCopy.HasFailedCheckout() {
		return nil, nil
	}
	changes, err := s.workingCopy.ListChanges(ctx)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, change := range changes {
		if change.IsMissing {
			paths = append(paths, change.Path)
		}
	}
	if len(paths) == 0 {
		return nil, s.workingCopy.ForgetFailedCheckout()
	}
	moves, err := s.workingCopy.ListUncommittedMoves(ctx)
	return slices.DeleteFunc(paths, workcopy.MatchFiles(slices.Concat(moves...))), err
}

// describeMissingFiles returns the cause of paths, a result of listMissingAfterFailedCheckout, and both choices.
func describeMissingFiles(paths []string) []string {
	restoreCommand := "git restore -- " + explain.QuotePathspecs(paths...)
	deleteCommand := "git rm --quiet -- " + explain.QuotePathspecs(paths...)
	if len(paths) > maxCommandPaths {
		const listCommand = "git ls-files -z --deleted :/ | "
		restoreCommand = listCommand + "git checkout-index --index -z --stdin"
		deleteCommand = listCommand + "git update-index --remove -z --stdin"
	}
	return []string{
		"A checkout failed in this working copy, and may have removed " + describePaths(paths) + ".",
		"Get the files back:  " + restoreCommand,
		"Or, if you deleted them on purpose, confirm that:  " + deleteCommand,
	}
}

// refuseAccidentalDeletes refuses to commit a file that a failed checkout may have removed, unless selectors name it.
func (s *Session) refuseAccidentalDeletes(ctx context.Context, selectors []workcopy.Selector) error {
	paths, err := s.listMissingAfterFailedCheckout(ctx)
	if err != nil {
		return err
	}
	var files []workcopy.Selector
	for _, selector := range selectors {
		if selector.IsSingleFile() {
			files = append(files, selector)
		}
	}
	selected, named := newFilter(selectors), workcopy.NewMatcher(files)
	for _, path := range paths {
		if selected.Match(path) && !named.Match(path) {
			lines := describeMissingFiles(paths)
			lines[0] += " Nothing was committed."
			return refuse(CodeLocalEdits, lines...)
		}
	}
	return nil
}

// reportMissingFiles marks the reports of the files that a failed checkout may have removed.
func (s *Session) reportMissingFiles(ctx context.Context, reports []FileReport) error {
	paths, err := s.listMissingAfterFailedCheckout(ctx)
	if len(paths) == 0 {
		return err
	}
	isMissing := workcopy.MatchFiles(paths)
	for index := range reports {
		if report := &reports[index]; isMissing(report.Path) && report.State != StateBehind {
			report.IsSafeToEdit, report.IsSafeToPush, report.NextCommand = false, false, ""
		}
	}
	s.notifyInfo(describeMissingFiles(paths)...)
	return nil
}
