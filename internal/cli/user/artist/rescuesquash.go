package artist

import (
	"context"
	"errors"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// A rescue rewrites only unpushed commits. A merge or a fast-forward can also bring in a version
// that cannot land, in commits that another branch has pushed. The rescue then squashes the
// branch's new commits into one without those files. The rescue branch keeps the original history.

const squashSubject = "Keep the changes that were not rescued"

// listMergedPaths returns the paths that a commit since the branch's pushed base changes, or
// nothing if those commits are a line of unpushed ones, which a rescue can rewrite one by one.
func (s *Session) listMergedPaths(ctx context.Context) ([]string, error) {
	return s.workingCopy.ListPathsOfMergedHistory(ctx, s.workingCopy.SharedBase, s.workingCopy.Head)
}

// addMergedFiles adds the named files that selected lacks and listMergedPaths has.
func (s *Session) addMergedFiles(
	ctx context.Context, selected localFiles, selectors []workcopy.Selector,
) (hasAdded bool, err error) {
	paths, err := s.listMergedPaths(ctx)
	isMerged := workcopy.MatchFiles(paths)
	for _, selector := range selectors {
		_, isSelected := selected[filekey.FromPath(selector.Path)]
		if selector.IsSingleFile() && !isSelected && isMerged(selector.Path) {
			selected.add(selector.Path)
			hasAdded = true
		}
	}
	return hasAdded, err
}

// squashIfNeeded squashes the branch if removing the edits from its unpushed commits was not
// enough. tip is the branch's tip on the server, or zero.
func (s *Session) squashIfNeeded(ctx context.Context, selection rescueSelection, scope string, tip oid.ID) error {
	merged, err := s.listMergedPaths(ctx)
	if err != nil || len(merged) == 0 {
		return err
	}
	if !selection.needsSquash {
		isBlocked, err := s.isStillBlocked(ctx, selection.paths, scope, tip)
		if err != nil || !isBlocked {
			return err
		}
	}
	squashed, err := s.squashWithout(ctx, selection.paths)
	if err != nil {
		return err
	}
	s.notifyInfo("A merge had brought in what cannot land, so your other changes are now one commit.")
	return s.moveBranch(ctx, squashed)
}

// isStillBlocked reports whether one of paths cannot be pushed, or conflicts with tip.
func (s *Session) isStillBlocked(ctx context.Context, paths []string, scope string, tip oid.ID) (bool, error) {
	isRescued := workcopy.MatchFiles(paths)
	reports, err := s.assessChanges(ctx)
	isBlocked := slices.ContainsFunc(reports, func(report FileReport) bool {
		return isRescued(report.Path) && report.isUnpushableEdit()
	})
	if err != nil || isBlocked || tip.IsZero() {
		return isBlocked, err
	}
	_, err = s.integrate(ctx, scope, s.workingCopy.Head, tip)
	if conflict, isConflict := errors.AsType[*workcopy.ConflictError](err); isConflict {
		return slices.ContainsFunc(conflict.Paths, isRescued), nil
	}
	return false, err
}

// squashWithout returns one commit on the branch's pushed base with the changes of HEAD, except
// those of paths and of the other halves of their moves. It is that base if no change is left.
func (s *Session) squashWithout(ctx context.Context, paths []string) (oid.ID, error) {
	base, head := s.workingCopy.SharedBase, s.workingCopy.Head
	differences, err := s.workingCopy.Diff(ctx, base, head)
	if err != nil {
		return oid.Zero, err
	}
	omitted := localFiles{}
	for _, path := range paths {
		omitted.add(path)
	}
	err = s.addHalvesOfSteps(ctx, omitted, listCommittedChanges(differences))
	if err != nil {
		return oid.Zero, err
	}
	var restored []workcopy.File
	for _, difference := range differences {
		if _, isOmitted := omitted[filekey.FromPath(difference.New.Path)]; isOmitted {
			restored = append(restored, difference.Old)
		}
	}
	if len(restored) == len(differences) {
		return base, nil
	}
	tree, err := s.replaceInCommit(ctx, head, restored)
	if err != nil {
		return oid.Zero, err
	}
	return s.workingCopy.CreateCommit(ctx, tree, squashSubject+"\n", base)
}
