package resend

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/git/oid"
)

// A push that has become unpushed work is never repeated, and neither is any push that builds on it. So one that
// another user's resend or unlock can still make repeatable stays lost, unless the user ends the wait.

// setObstacle records why a push to branch was not repeated. The first cause counts, since the later pushes build on that one.
func (r *resender) setObstacle(branch, cause string, isTemporary bool) {
	if _, hasObstacle := r.obstacles[branch]; !hasObstacle {
		r.obstacles[branch], r.isWaiting[branch] = cause, isTemporary
	}
}

// hasForeignCommits reports whether a push of tip would publish a missing commit of another user.
func (r *resender) hasForeignCommits(ctx context.Context, tip oid.ID) (bool, error) {
	unpushed, err := history.ListUnpushed(ctx, r.repo, tip)
	return slices.ContainsFunc(unpushed, func(commit oid.ID) bool { return r.isForeign[commit] }), err
}

// noteEarlierPush sets the obstacle of update, for which resend.AwaitsEarlierPush holds.
func (r *resender) noteEarlierPush(ctx context.Context, update localstate.RefUpdate) error {
	if update.HasOldTip {
		r.setObstacle(update.GetBranch(), "an earlier push to that branch is still missing", true)
		return nil
	}
	// If other branches have all commits of the others, this push may have been the one that landed them.
	isTemporary, err := r.hasForeignCommits(ctx, update.NewTip)
	r.setObstacle(update.GetBranch(), "it has commits of other users, and this clone has no record of the tip that it replaced", isTemporary)
	return err
}

// waitsForOthers reports whether work stays lost for a later resend.
func (r *resender) waitsForOthers(work lostwork.MissingWork) bool {
	_, hasManualStep := r.manualTips[work.Branch]
	return r.isWaiting[work.Branch] && !hasManualStep && !r.options.SkipsWait && !r.options.IncludesOthers
}

// reportWait adds the cause and commands of work, which waitsForOthers. omitted are the other users' commits in it.
// It refuses if one of followers could not be copied onto tip without those.
func (r *resender) reportWait(ctx context.Context, work lostwork.MissingWork, followers []string, tip oid.ID, omitted []history.CommitSummary) error {
	for _, follower := range followers {
		oldTip, err := r.repo.ResolveCommit(ctx, api.BranchRefPrefix+follower)
		if err == nil && !tip.IsZero() {
			_, err = r.planOmission(ctx, follower, oldTip, tip, omitted)
		}
		if err != nil {
			return err
		}
	}
	lines := advice.Message{fmt.Sprintf("Your push to %s is not repeated yet, because %s.", explain.FormatName(work.Branch), r.obstacles[work.Branch])}
	if foreign := lostwork.SelectNonMerges(omitted); len(foreign) > 0 {
		lines = append(lines, fmt.Sprintf("Commits of %s that are still missing from %s: %d",
			lostwork.FormatAuthors(foreign), explain.FormatName(work.Branch), len(foreign)))
	}
	if _, isPurged := r.purgedUpdates[work.Branch]; isPurged {
		lines = append(lines, advice.NewRemedy("In a clone that has the replacement of that version, send the pushes together", advice.Run("git causal resend --all")))
	}
	r.addRemaining(append(lines,
		advice.NewRemedy("Repeat the command after the others have resent", advice.Run("git causal resend")),
		advice.NewRemedy("Or stop waiting, and make your commits unpushed work", advice.Run("git causal resend --no-wait")))...)
	return nil
}

// isTemporaryRefusal reports whether another user's resend or unlock can end a refusal with code.
func isTemporaryRefusal(code api.Code) bool {
	return slices.Contains([]api.Code{api.CodeNoLock, api.CodeHeld, api.CodeQueued, api.CodeBehind}, code)
}
