package artist

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/filekey"
)

// planPlainSubmission returns what a submit without options would publish of the commits of HEAD.
func (s *Session) planPlainSubmission(ctx context.Context, scope string) (submission, error) {
	local, err := s.readCarries(ctx, api.Branch{Name: s.repo.Branch, Scope: scope}, s.repo.Head)
	if err != nil {
		return submission{}, err
	}
	submitted, err := s.planSubmission(ctx, local, SubmitOptions{})
	if isObstructed(err) {
		submitted.commit, submitted.isInseparable, err = local.Tip, true, nil
	}
	return submitted, err
}

// previewSubmit returns what the server would refuse of the commits that a plain submit publishes.
func (s *Session) previewSubmit(ctx context.Context, scope string) ([]*api.Refusal, error) {
	submitted, err := s.planPlainSubmission(ctx, scope)
	if err != nil {
		return nil, err
	}
	preview, err := s.previewPush(ctx, scope, s.repo.SharedBase, submitted.commit)
	return preview.Refusals, err
}

// addRefusedCarries returns the paths for which a submit that withholds the unedited carries would fail, as after their
// retract, and adds them to files. The base revision has the carries, so they are no local change.
func (s *Session) addRefusedCarries(ctx context.Context, scope string, files localFiles) (paths []string, _ error) {
	if s.base == s.repo.SharedBase {
		return nil, nil
	}
	submitted, err := s.planPlainSubmission(ctx, scope)
	if err != nil {
		return nil, err
	}
	preview, err := s.previewPush(ctx, scope, s.repo.SharedBase, submitted.commit)
	for _, refusal := range preview.Refusals {
		paths = append(paths, api.DecodePath(refusal.Path))
	}
	if submitted.isInseparable {
		paths = append(paths, mapSlice(submitted.local.ListFiles(submitted.isOmitted), getCarriedPath)...)
	}
	for _, path := range paths {
		if !files.hasPath(path) {
			files[filekey.FromPath(path)] = localFile{path: path, change: ChangeUnpushed}
		}
	}
	return paths, err
}

// markInseparableCarries corrects the reports of refusedPaths, a result of addRefusedCarries, that pass the check of
// HEAD itself. A submit of an uncommitted edit publishes the file's carry.
func markInseparableCarries(reports []FileReport, refusedPaths []string) {
	isRefused := pathspec.MatchFiles(refusedPaths)
	for index := range reports {
		if report := &reports[index]; report.IsSafeToPush && report.Change == ChangeUnpushed && isRefused(report.Path) {
			report.IsSafeToPush, report.Problem = false, "Your commits depend on work that you took from another branch."
			report.NextCommand = "git causal submit --land " + explain.QuotePaths(report.Path)
		}
	}
}

// refuseUnsubmittableBranch follows a merge that found nothing to correct. Refusals of a
// push advise that merge, so it must not end in silence while the server still refuses the branch.
func (s *Session) refuseUnsubmittableBranch(ctx context.Context, scope string) error {
	refusals, err := s.previewSubmit(ctx, scope)
	var discardingPaths []string
	for _, refusal := range refusals {
		if isDiscard(refusal) || refusal.Code == api.CodeConflictMarkers {
			discardingPaths = append(discardingPaths, api.DecodePath(refusal.Path))
		}
	}
	if len(discardingPaths) == 0 {
		return err
	}
	return refuse(CodeMergeConflict,
		"Your branch would publish a version of "+summarizePaths(discardingPaths)+" that was retracted or replaced.",
		"Save that version and make the branch pushable:  git causal rescue "+explain.QuotePaths(discardingPaths...))
}

// isDiscard includes a discard by a user who does not hold the lock yet.
func isDiscard(refusal *api.Refusal) bool {
	return refusal.Code == api.CodeDiscardsEdit || (refusal.Code == api.CodeNoLock && refusal.MissingLink != nil)
}
