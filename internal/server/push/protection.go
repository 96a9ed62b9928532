package push

import (
	"fmt"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// rewrite is a deletion, a forced update, or any change of an existing tag.
type rewrite struct {
	gitproto.Command
	// branch is zero for a ref that is not a branch.
	branch chain.BranchPlan
	// lastPusher is empty for a ref that an earlier version wrote.
	lastPusher string
}

// protectRefs refuses the rewrites in commands that the pusher may not make, and audits the others.
// It must run before the push's writes. The chain rule has already protected the trunks.
//
// The wire protocol does not mark --mirror or --prune. They show as remote-tracking refs, which
// validateCommands refuses, or as rewrites of several refs that hold other users' unlanded commits.
func protectRefs(objects *evaluation.History, plan *chain.Plan, commands []gitproto.Command, options Options) error {
	rewrites, err := listRewrites(objects, plan, commands)
	if err != nil {
		return err
	}
	var foreignNames []string
	for _, change := range rewrites {
		tag, isTag := strings.CutPrefix(change.Ref, refname.TagPrefix)
		if isTag && objects.Role < state.RoleAdmin {
			return explain.RefuseTagChange(tag)
		}
		isForeign, err := change.discardsForeignCommits(objects)
		if err != nil {
			return err
		}
		if isForeign {
			foreignNames = append(foreignNames, state.GetBranchName(change.Ref))
		}
		objects.AppendAudit(change.buildAuditEntry())
	}
	if len(foreignNames) > 1 && !options.isBulk {
		return explain.RefuseBulkRewrite(foreignNames)
	}
	return nil
}

func listRewrites(objects *evaluation.History, plan *chain.Plan, commands []gitproto.Command) ([]rewrite, error) {
	branches := make(map[string]chain.BranchPlan, len(plan.Branches))
	for _, branch := range plan.Branches {
		branches[state.BranchPrefix+branch.Branch] = branch
	}
	var rewrites []rewrite
	for _, command := range commands {
		if command.Old.IsZero() {
			continue
		}
		branch, isBranch := branches[command.Ref]
		isRewrite := command.New.IsZero() || branch.IsForced || strings.HasPrefix(command.Ref, refname.TagPrefix)
		if !isRewrite && !isBranch {
			isFastForward, err := ancestry.IsCommitAncestor(objects, command.Old, command.New)
			if err != nil {
				return nil, err
			}
			isRewrite = !isFastForward
		}
		if isRewrite {
			ref, _ := objects.Keys.Ref(command.Ref).Get(objects.Reader)
			rewrites = append(rewrites, rewrite{Command: command, branch: branch, lastPusher: ref.Pusher})
		}
	}
	return rewrites, nil
}

// discardsForeignCommits reports whether another user pushed the old tip, and no trunk of its scope has it.
// Tags, trunks and diverged refs do not count, because a role or ownership already guards them.
func (r rewrite) discardsForeignCommits(objects *evaluation.History) (bool, error) {
	isGuarded := r.branch.IsTrunk || strings.HasPrefix(r.Ref, refname.TagPrefix) || strings.HasPrefix(r.Ref, refname.DivergedPrefix)
	if isGuarded || r.lastPusher == objects.Request.Caller.Name {
		return false, nil
	}
	if !refname.IsBranch(r.Ref) {
		return true, nil
	}
	scope, _ := objects.Keys.Scope(r.branch.Scope).Get(objects.Reader)
	isLanded, err := objects.IsAncestor(r.Old, objects.GetTrunkTip(objects.Reader, scope))
	return !isLanded, err
}

func (r rewrite) buildAuditEntry() api.AuditEntry {
	entry := api.AuditEntry{
		Action: evaluation.ActionDeleteRef, Scope: r.branch.Scope, Subject: r.lastPusher, Ref: r.Ref, OldTip: r.Old.String(),
		Detail: fmt.Sprintf("%s was at %s", r.Ref, r.Old),
	}
	if !r.New.IsZero() {
		entry.Action = evaluation.ActionForceUpdate
		entry.Detail += fmt.Sprintf(", and is now at %s", r.New)
	}
	return entry
}
