package submission

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/git/oid"
)

// landRecordedCommit is landCommit with a record that precedes the push, so that a
// lost reply or a crash cannot hide from findDroppedSubmit that the commit has landed.
func (p *Planner) landRecordedCommit(ctx context.Context, branch api.Branch, request gittransfer.PushRequest, options commandline.SubmitOptions) (oid.ID, error) {
	if err := p.store.AddSentCommit(branch.Name, request.Commit); err != nil {
		return oid.Zero, err
	}
	revision, err := p.landCommit(ctx, branch, request, options)
	if err == nil {
		_ = p.store.SetLandedCommit(branch.Name, request.Commit) // After a failure, the next submit also checks those.
	}
	return revision, err
}

// landCommit pushes request.Commit and returns the revision by which it landed. The server merges it with changes
// of other paths. If the branch has changed the same text file, landCommit merges it here. It does so too
// if only the server's merge is refused, since the server combines trees without their chains.
func (p *Planner) landCommit(
	ctx context.Context, branch api.Branch, request gittransfer.PushRequest, options commandline.SubmitOptions,
) (_ oid.ID, err error) {
	// Only a decision of the server settles an earlier attempt's unknown outcome.
	var unknownOutcome error
	defer func() {
		if err != nil && !checkout.IsObstructed(err) && (api.GetCode(err) == "" || client.IsRetryable(err)) {
			err = cmp.Or(unknownOutcome, err)
		}
		addRetryOptions(err, options)
	}()
	commit := request.Commit
	var pushedCommits []oid.ID
	for attempt := 1; ; attempt++ {
		replicaURL := p.server.GetReplicaURL()
		pushedCommits = append(pushedCommits, request.Commit)
		revision, failure := p.pushWhenChecked(ctx, branch, request, options)
		if api.GetCode(failure) == api.CodeOutcomeUnknown {
			unknownOutcome = failure
		}
		mayBeMisbuilt := attempt == 1 && IsRefusedEdit(failure) && branch.Tip != connection.FormatID(p.repo.BaseRevision)
		if attempt == connection.MaxAttempts || (api.GetCode(failure) != api.CodeRefMoved && !connection.IsOffline(failure) && !mayBeMisbuilt) {
			return revision, failure
		}
		current, isStale, err := push.GetBranchAfterFailure(ctx, p.repo, p.server, branch.Name, failure)
		if err != nil {
			return oid.Zero, failure
		}
		tip, err := branches.FetchVisibleTip(ctx, p.repo, p.server, current, isStale)
		if err == nil && branch.Tip == "" {
			err = branches.RefuseNameCollision(ctx, p.repo, p.server, current) // Another user may have created it meanwhile.
		}
		if err == nil && !tip.IsZero() && attempt == 1 {
			err = guard.RefuseRewrittenSubmit(ctx, p.repo, branch, commit, tip, options)
		}
		merged := commit
		if err == nil && !tip.IsZero() {
			merged, tip, err = mergeSubmit(ctx, p.repo, p.server, current, isStale, commit, tip, options)
		}
		switch {
		case mayBeMisbuilt && !isMergeConflict(err) && (err != nil || !isAcceptable(ctx, p.repo, p.server, current.Scope, tip, merged)):
			return oid.Zero, failure
		case err != nil:
			return oid.Zero, err
		case merged == tip:
			return p.confirmLandedSubmit(ctx, branch, request, pushedCommits, tip)
		case merged == request.Commit && p.server.GetReplicaURL() == replicaURL && (branch.Tip != "" || current.Tip == ""):
			return oid.Zero, failure
		}
		branch, request.Commit, request.KnownTip = current, merged, oid.Zero
	}
}

// addRetryOptions adds options to the advice of err, if that is to repeat the submit.
func addRetryOptions(err error, options commandline.SubmitOptions) {
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
		if len(refusal.Remedies) == 1 && reflect.DeepEqual(refusal.Remedies[0], commandline.SubmitOptions{}.NewRetryRemedy()) {
			advice.ReplaceCommands(refusal, func(advice.Script) advice.Script { return options.BuildCommand() })
		}
	}
}

// isMergeConflict reports a conflict that a merge resolves, as opposed to one with an edit that cannot land.
func isMergeConflict(err error) bool {
	conflict, isConflict := errors.AsType[*rewrite.ConflictError](err)
	return isConflict && len(conflict.StalePaths) == 0
}

// IsRefusedEdit reports a refusal of a push for a missing lock or a missing head.
func IsRefusedEdit(err error) bool {
	return slices.Contains([]api.Code{api.CodeNoLock, api.CodeHeld, api.CodeBehind}, api.GetCode(err))
}

// isAcceptable reports whether the preview of a push from oldTip to newTip refuses no file.
func isAcceptable(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, scope string, oldTip, newTip oid.ID) bool {
	preview, err := positions.PreviewPush(ctx, repo, server, scope, oldTip, newTip)
	return err == nil && len(preview.Refusals) == 0
}
