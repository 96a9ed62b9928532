package submission

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
)

// planPlainSubmission returns what a submit without options would publish of the commits of HEAD.
func (p *Planner) planPlainSubmission(ctx context.Context, scope string) (Submission, error) {
	local, err := localcarry.ReadCarries(ctx, p.repo, p.server, p.store, api.Branch{Name: p.repo.Branch, Scope: scope}, p.repo.Head)
	if err != nil {
		return Submission{}, err
	}
	submitted, err := PlanSubmission(ctx, p.repo, p.server, local, commandline.SubmitOptions{})
	if checkout.IsObstructed(err) {
		submitted.Commit, submitted.isInseparable, err = local.Tip, true, nil
	}
	return submitted, err
}

// previewSubmit returns what the server would refuse of the commits that a plain submit publishes.
func (p *Planner) previewSubmit(ctx context.Context, scope string) ([]*api.Refusal, error) {
	submitted, err := p.planPlainSubmission(ctx, scope)
	if err != nil {
		return nil, err
	}
	preview, err := positions.PreviewPush(ctx, p.repo, p.server, scope, p.repo.SharedBase, submitted.Commit)
	return preview.Refusals, err
}

// AddRefusedCarries returns the paths for which a submit that withholds the unedited carries would fail, as after their
// retract, and adds them to files. The base revision has the carries, so they are no local change.
func (p *Planner) AddRefusedCarries(ctx context.Context, scope string, files changeset.LocalFiles) (paths []string, _ error) {
	if p.repo.BaseRevision == p.repo.SharedBase {
		return nil, nil
	}
	submitted, err := p.planPlainSubmission(ctx, scope)
	if err != nil {
		return nil, err
	}
	preview, err := positions.PreviewPush(ctx, p.repo, p.server, scope, p.repo.SharedBase, submitted.Commit)
	for _, refusal := range preview.Refusals {
		paths = append(paths, api.DecodePath(refusal.Path))
	}
	if submitted.isInseparable {
		paths = append(paths, sliceutil.MapSlice(submitted.Local.ListFiles(submitted.IsOmitted), privatebranch.GetCarriedPath)...)
	}
	for _, path := range paths {
		if !files.HasPath(path) {
			files[filekey.FromPath(path)] = changeset.LocalFile{Path: path, Change: changeset.ChangeUnpushed}
		}
	}
	return paths, err
}

// MarkInseparableCarries corrects the reports of refusedPaths, a result of AddRefusedCarries, that pass the check of
// HEAD itself. A submit of an uncommitted edit publishes the file's carry.
func MarkInseparableCarries(reports []filestate.FileReport, refusedPaths []string) {
	isRefused := pathspec.MatchFiles(refusedPaths)
	for index := range reports {
		if report := &reports[index]; report.IsSafeToPush && report.Change == changeset.ChangeUnpushed && isRefused(report.Path) {
			report.IsSafeToPush, report.Problem = false, "Your commits depend on work that you took from another branch."
			report.NextCommand = advice.Run("git causal submit --land", report.Path)
		}
	}
}

// RefuseUnsubmittableBranch follows a merge that found nothing to correct. Refusals of a
// push advise that merge, so it must not end in silence while the server still refuses the branch.
func (p *Planner) RefuseUnsubmittableBranch(ctx context.Context, scope string) error {
	refusals, err := p.previewSubmit(ctx, scope)
	var discardingPaths []string
	for _, refusal := range refusals {
		if IsDiscard(refusal) || refusal.Code == api.CodeConflictMarkers {
			discardingPaths = append(discardingPaths, api.DecodePath(refusal.Path))
		}
	}
	if len(discardingPaths) == 0 {
		return err
	}
	return advice.Refuse(refusal.CodeMergeConflict,
		"Your branch would publish a version of "+refusal.SummarizePaths(discardingPaths)+" that was retracted or replaced.",
		advice.NewRemedy("Save that version and make the branch pushable", advice.Run("git causal rescue", discardingPaths...)))
}

// IsDiscard includes a discard by a user who does not hold the lock yet.
func IsDiscard(refusal *api.Refusal) bool {
	return refusal.Code == api.CodeDiscardsEdit || (refusal.Code == api.CodeNoLock && refusal.MissingLink != nil)
}
