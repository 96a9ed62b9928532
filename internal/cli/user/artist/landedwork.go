package artist

import (
	"context"
	"slices"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// fetchVisibleTip is fetchBranch. A stale reply names the committed tip, and only a fetch
// shows the provisional one, on which that replica rebuilds a submit.
func (s *Session) fetchVisibleTip(ctx context.Context, branch api.Branch, isStale bool) (oid.ID, error) {
	if !isStale || branch.Tip == "" {
		return s.fetchBranch(ctx, branch)
	}
	if err := s.fetchCommits(ctx, []string{branch.Name}, nil); err != nil {
		return oid.Zero, err
	}
	return s.workingCopy.ResolveCommit(ctx, s.workingCopy.GetTrackingRef(branch.Name))
}

// rebuildSubmit returns commit on top of the fetched tip of branch. isStale is that of the reply with branch.
func (s *Session) rebuildSubmit(ctx context.Context, branch api.Branch, isStale bool, commit, tip oid.ID) (_ oid.ID, err error) {
	// A fetched tip can be provisional even at a replica with a majority. This reply is stale until the replay ends.
	if !isStale && tip.String() != branch.Tip {
		var missing []api.BranchRevision
		if missing, isStale, err = s.server.ListMissingRevisions(ctx, []api.BranchRevision{{Revision: tip.String()}}); err != nil {
			return oid.Zero, err
		}
		if !isStale && len(missing) > 0 {
			if tip, err = oid.Parse(branch.Tip); err != nil {
				return oid.Zero, err
			}
		}
	}
	var rebuilt oid.ID
	if isStale {
		rebuilt, err = s.integrateOnStaleTip(ctx, branch, commit, tip)
	} else {
		rebuilt, err = s.integrate(ctx, branch.Scope, commit, tip)
	}
	if err != nil || rebuilt == commit || rebuilt == tip {
		return rebuilt, err
	}
	paths, err := s.workingCopy.ListFilesInMovedDirectories(ctx, commit, tip, rebuilt)
	if len(paths) > 0 {
		return oid.Zero, refuse(CodeMergeConflict, "Nothing was pushed. "+describeMovedDirectory(paths),
			"Merge, and move each file that belongs in the new directory before you submit:  git causal merge")
	}
	return rebuilt, err
}

// describeMovedDirectory explains paths, a result of ListFilesInMovedDirectories.
func describeMovedDirectory(paths []string) string {
	return "One side has added " + summarizePaths(paths) + " to a directory that the other has moved."
}

// integrateOnStaleTip is integrate for a tip that the majority may have changed or may never accept. It
// refuses to drop a change because tip has an equal one, and returns commit if tip has copies of all its commits.
func (s *Session) integrateOnStaleTip(ctx context.Context, branch api.Branch, commit, tip oid.ID) (oid.ID, error) {
	resolve := s.newResolver(ctx, branch.Scope)
	rebuilt, err := s.workingCopy.Integrate(ctx, commit, tip, s.listRewritable, func(merge workcopy.Merge) (workcopy.Resolution, error) {
		resolution, err := resolve(merge)
		if err != nil {
			return resolution, err
		}
		path, err := s.workingCopy.FindSharedChange(ctx, merge)
		if err == nil && path != "" {
			err = explain.RefuseUnconfirmedChange(path, branch.Name)
		}
		return resolution, err
	})
	if rebuilt == tip {
		return commit, err
	}
	return rebuilt, err
}

// newOwnCommitFilter selects, in a merge of sourceBranch into tip, the unpushed commits and those submitted to that branch.
func (s *Session) newOwnCommitFilter(ctx context.Context, tip oid.ID, sourceBranch string) workcopy.CommitFilter {
	if sourceBranch == s.workingCopy.Branch {
		return workcopy.MatchAllCommits
	}
	listUnpushed := sync.OnceValues(func() ([]oid.ID, error) { return s.workingCopy.ListUnpushed(ctx, tip) })
	isSourceTrunk := sync.OnceValues(func() (bool, error) { return s.isTrunk(ctx, sourceBranch) })
	return func(commit oid.ID) (bool, error) {
		if unpushed, err := listUnpushed(); err != nil || slices.Contains(unpushed, commit) {
			return true, err
		}
		if isOurs, err := s.workingCopy.IsAncestor(ctx, commit, tip); !isOurs {
			return false, err
		}
		// Only for a trunk does the server tell a commit that it rebuilt there from one that another branch has.
		if isTrunk, err := isSourceTrunk(); !isTrunk {
			return false, err
		}
		missing, _, err := s.server.ListMissingRevisions(ctx, []api.BranchRevision{{Revision: commit.String(), Branch: sourceBranch}})
		return len(missing) == 0, err
	}
}

func (s *Session) isTrunk(ctx context.Context, branch string) (bool, error) {
	list, _, err := s.server.ListScopes(ctx)
	return slices.ContainsFunc(list.Scopes, func(scope api.Scope) bool { return scope.Trunk == branch }), err
}

// refuseRewrittenSubmit is refuseRewrittenBranch for the commits of a submit by stock Git, which moves no remote-tracking ref.
func (s *Session) refuseRewrittenSubmit(ctx context.Context, branch api.Branch, commit, tip oid.ID, options SubmitOptions) error {
	submitted, err := s.workingCopy.FindRewrittenSubmit(ctx, tip)
	if err == nil && submitted.IsZero() {
		var dropped workcopy.DroppedCommits
		if dropped, err = s.workingCopy.FindDroppedCommits(ctx, tip); !dropped.IsReset {
			submitted = dropped.Tip
		}
	}
	if err != nil || submitted.IsZero() {
		return err
	}
	lines := []string{describeDroppedCommits(branch, workcopy.DroppedCommits{Tip: submitted}) + " Nothing was pushed."}
	// A squash of HEAD would publish a withheld carry.
	if commit == s.workingCopy.Head {
		lines = append(lines, "Keep the pushed commits, and add your result as a new one:  "+
			explain.FormatFollowUpCommand(submitted.String())+" && "+options.formatCommand())
	}
	return refuse(CodeLocalEdits, append(lines, mergeDroppedCure+options.formatCommand())...)
}
