package artist

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
)

// planPlainSubmission returns what a submit without options would publish of the commits of HEAD.
func (s *Session) planPlainSubmission(ctx context.Context, scope string) (submission, error) {
	local, err := s.readCarries(ctx, api.Branch{Name: s.workingCopy.Branch, Scope: scope}, s.workingCopy.Head)
	if err != nil {
		return submission{}, err
	}
	submitted, err := s.planSubmission(ctx, local, SubmitOptions{})
	if isObstructed(err) {
		submitted.commit, err = local.Tip, nil // Commits depend on a carry, so only "submit --land" publishes them.
	}
	return submitted, err
}

// previewSubmit returns what the server would refuse of the commits that a plain submit publishes.
func (s *Session) previewSubmit(ctx context.Context, scope string) ([]*api.Refusal, error) {
	submitted, err := s.planPlainSubmission(ctx, scope)
	if err != nil {
		return nil, err
	}
	preview, err := s.previewPush(ctx, scope, s.workingCopy.SharedBase, submitted.commit)
	return preview.Refusals, err
}

// addRefusedCarries adds to files the carried ones that would make a submit fail, as after their retract.
// The base revision has them, so they are no local change.
func (s *Session) addRefusedCarries(ctx context.Context, scope string, files localFiles) error {
	if s.base == s.workingCopy.SharedBase {
		return nil
	}
	refusals, err := s.previewSubmit(ctx, scope)
	for _, refusal := range refusals {
		if path := api.DecodePath(refusal.Path); !files.hasPath(path) {
			files[filekey.FromPath(path)] = localFile{path: path, change: ChangeUnpushed}
		}
	}
	return err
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
