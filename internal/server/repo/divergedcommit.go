package repo

import (
	"cmp"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// Every clone that pulls or submits at a cut-off replica gets that office's provisional commits. If one of those pushes
// diverges, the clone's next push would publish it under another user's name, even after its author has discarded it.

// refuseDivergedCommits returns nil unless command.New has one of newCommits that another user has pushed. Only a replay
// records the pusher of a commit that is not accepted. A rescue branch is exempt, since it must save any local history.
func (p *pushAttempt) refuseDivergedCommits(objects *history, command gitproto.Command, newCommits []oid.ID) error {
	branch := state.GetBranchName(command.Ref)
	if p.options.land || p.isServerMade || chain.IsRescueBranch(branch) || api.IsPrivateBranch(branch) {
		return nil
	}
	for _, commit := range newCommits {
		pusher, isDiverged := objects.keys.CommitPusher(commit).Get(objects.reader)
		if !isDiverged || pusher == objects.request.Caller.Name {
			continue
		}
		parents, parentsError := objects.git.GetParents(commit)
		isPushed, pushError := objects.IsAncestor(commit, command.New)
		isAdvised, adviceError := objects.isInOwnDivergedPush(commit)
		if err := cmp.Or(parentsError, pushError, adviceError); err != nil {
			return err
		}
		if len(parents) < 2 && isPushed && !isAdvised {
			repair, err := objects.planCopyRepair(command, newCommits)
			return cmp.Or(err, explain.RefuseDivergedCommit(commit.String(), pusher, repair))
		}
	}
	return nil
}

// isInOwnDivergedPush reports whether a diverged ref of the caller has commit. The notice of that ref advises its merge.
func (h *history) isInOwnDivergedPush(commit oid.ID) (bool, error) {
	for diverged := range h.keys.DivergedRefs(h.request.Caller.Name).Scan(h.view) {
		tip, err := oid.Parse(diverged.Revision)
		if err != nil {
			return false, err
		}
		if isAncestor, err := h.IsAncestor(commit, tip); isAncestor || err != nil {
			return isAncestor, err
		}
	}
	return false, nil
}
