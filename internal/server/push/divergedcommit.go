package push

import (
	"cmp"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// Every clone that pulls or submits at a cut-off replica gets that office's provisional commits. If one of those pushes
// diverges, the clone's next push would publish it under another user's name, even after its author has discarded it.

// refuseDivergedCommits returns nil unless command.New has one of newCommits that another user has pushed. Only a replay
// records the pusher of a commit that is not accepted. A rescue branch is exempt, since it must save any local history.
func (p *Attempt) refuseDivergedCommits(objects *evaluation.History, command gitproto.Command, newCommits []oid.ID) error {
	branch := state.GetBranchName(command.Ref)
	if p.Options.land || p.IsServerMade || pushcheck.IsRescueBranch(branch) || api.IsPrivateBranch(branch) {
		return nil
	}
	for _, commit := range newCommits {
		pusher, isDiverged := objects.Keys.CommitPusher(commit).Get(objects.Reader)
		if !isDiverged || pusher == objects.Request.Caller.Name {
			continue
		}
		parents, parentsError := objects.Git.GetParents(commit)
		isPushed, pushError := objects.IsAncestor(commit, command.New)
		isAdvised, adviceError := isInOwnDivergedPush(objects, commit)
		if err := cmp.Or(parentsError, pushError, adviceError); err != nil {
			return err
		}
		if len(parents) < 2 && isPushed && !isAdvised {
			repair, err := planCopyRepair(objects, command, newCommits)
			return cmp.Or(err, explain.RefuseDivergedCommit(commit.String(), pusher, repair))
		}
	}
	return nil
}

// isInOwnDivergedPush reports whether a diverged ref of the caller has commit. The notice of that ref advises its merge.
func isInOwnDivergedPush(objects *evaluation.History, commit oid.ID) (bool, error) {
	for diverged := range objects.Keys.DivergedRefs(objects.Request.Caller.Name).Scan(objects.View) {
		tip, err := oid.Parse(diverged.Revision)
		if err != nil {
			return false, err
		}
		if isAncestor, err := objects.IsAncestor(commit, tip); isAncestor || err != nil {
			return isAncestor, err
		}
	}
	return false, nil
}
