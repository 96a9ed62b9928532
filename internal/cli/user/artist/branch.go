package artist

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// requireBranch refuses a detached HEAD, and an unfinished clone or Git operation.
// retryCommand is the command that the user is running.
func (s *Session) requireBranch(ctx context.Context, retryCommand string) error {
	if operation := s.repo.GetOperationInProgress(); operation != "" {
		abortCommand, err := s.formatAbortCommand(ctx)
		if err != nil {
			return err
		}
		finishCommand, err := s.formatFinishCommand(ctx, operation)
		if err != nil {
			return err
		}
		if finishCommand != "" {
			return refuse(CodeUsage, describeUnfinished(operation)+" Its conflicts are resolved.",
				"Finish it, and try again:  "+finishCommand+" && "+retryCommand,
				"Or cancel it, which discards what you have resolved:  "+abortCommand+" && "+retryCommand)
		}
		unmerged, err := snapshot.ListUnmerged(ctx, s.repo)
		if err != nil {
			return err
		}
		return refuse(CodeUsage, describeUnfinished(operation),
			"Cancel it, which discards what you have resolved, and try again:  "+abortCommand+" && "+retryCommand,
			"Or, if only text files conflict, resolve them and finish it:  "+formatContinueCommand(operation, slices.Sorted(maps.Keys(unmerged))))
	}
	if checkout.IsCheckoutUnfinished(ctx, s.repo) {
		return refuse(CodeUsage, "This clone's files were never checked out completely.", "Repeat your git causal clone command, which resumes it.")
	}
	if s.repo.Branch == "" {
		return refuse(CodeUsage, "This working copy is not on a branch.", "Start one here:  git switch -c NAME")
	}
	return nil
}

func describeUnfinished(operation string) string {
	return "A git " + operation + " is unfinished in this working copy."
}

// findBranch returns the current branch as the server knows it. For a branch that it does not know,
// or whose name a branch of another scope has, the result is a pushed branch of the scope that it would join.
func (s *Session) findBranch(ctx context.Context) (branch api.Branch, isStale bool, err error) {
	return s.findNamedBranch(ctx, s.repo.Branch)
}

// findNamedBranch is findBranch for the local branch name, on which HEAD is based. name is "" for a detached HEAD.
func (s *Session) findNamedBranch(ctx context.Context, name string) (branch api.Branch, isStale bool, err error) {
	unpushed := s.newRegistration(name)
	if name == "" {
		return s.findParentBranch(ctx, &unpushed)
	}
	branch, isStale, err = s.early.getBranch(ctx, name)
	if err == nil && branch.Tip == "" && isRegisteredAs(branch, unpushed) {
		return branch, isStale, nil
	}
	if err == nil && branch.Tip != "" {
		if isConnected, err := isConnectedBranch(ctx, s.repo, name, branch.Tip); err != nil || isConnected {
			return branch, isStale, err
		}
		// The base revision is only the merge base with that other branch.
		forkPoint, err := history.FindForkPoint(ctx, s.repo, s.repo.Head)
		if err != nil {
			return branch, isStale, err
		}
		unpushed.BaseRevision = formatID(forkPoint)
	} else if !isUnpushedBranch(branch, err) {
		return branch, isStale, err
	}
	parent, isParentStale, err := s.findParentBranch(ctx, &unpushed)
	if err == nil && branch.Tip != "" && parent.Scope == branch.Scope {
		return branch, isStale, nil
	}
	return parent, isParentStale, err
}

// findParentBranch completes unpushed.BranchesAtBase, and returns a pushed branch of the scope that it would join.
func (s *Session) findParentBranch(ctx context.Context, unpushed *api.RegisterBranchRequest) (parent api.Branch, isStale bool, err error) {
	if base, parseError := oid.Parse(unpushed.BaseRevision); parseError == nil && unpushed.Parent == "" {
		if unpushed.BranchesAtBase, err = history.ListBranchesAt(ctx, s.repo, base, unpushed.Name); err != nil {
			return parent, false, err
		}
	}
	return s.server.FindParentBranch(ctx, *unpushed)
}

// newRegistration describes the local branch name to the server. It omits a private
// carry from the base revision, because the branch may be pushed without it.
func (s *Session) newRegistration(name string) api.RegisterBranchRequest {
	request := api.RegisterBranchRequest{Name: name, BaseRevision: formatID(s.repo.SharedBase)}
	if upstream := s.repo.GetUpstream(name); upstream != name {
		request.Parent = upstream
	}
	return request
}

// isRegisteredAs reports false if registered is outdated, or describes a deleted local branch of the same name.
func isRegisteredAs(registered api.Branch, request api.RegisterBranchRequest) bool {
	return request.BaseRevision == "" || request.Parent == registered.Parent && request.BaseRevision == registered.BaseRevision
}

// isUnpushedBranch reports whether the result of GetBranch is an unknown branch or only a registration.
func isUnpushedBranch(branch api.Branch, err error) bool {
	return api.GetCode(err) == api.CodeUnknownBranch || err == nil && branch.Tip == ""
}

// registerBranch makes the server know the current branch, and returns it.
func (s *Session) registerBranch(ctx context.Context) (api.Branch, error) {
	request := s.newRegistration(s.repo.Branch)
	known, _, err := s.early.getBranch(ctx, request.Name)
	switch {
	case isUnpushedBranch(known, err):
		if err == nil && isRegisteredAs(known, request) {
			return known, nil
		}
	case err != nil:
		return known, err
	default:
		return known, s.refuseNameCollision(ctx, known)
	}
	// A replica without a majority refuses a registration only after a timeout. The registration repeats any other refusal.
	if parent, isStale, err := s.findParentBranch(ctx, &request); err == nil && isStale {
		if parent.Scope == known.Scope {
			return known, nil
		}
		return parent, errStale
	}
	branch, err := s.server.RegisterBranch(ctx, request)
	if err == nil && branch.Scope != known.Scope {
		s.reportScope(branch)
	}
	if err == nil {
		err = s.refuseNameCollision(ctx, branch) // Another user may have pushed that name meanwhile.
	}
	return branch, err
}

func (s *Session) reportScope(branch api.Branch) {
	s.notifyInfo("Branch " + branch.Name + " shares the locks of scope " + branch.Scope + ".")
}

// fetchBranch makes a pushed branch's tip available, and returns it. The result
// is newer than branch.Tip if the branch has moved since.
func (s *Session) fetchBranch(ctx context.Context, branch api.Branch) (oid.ID, error) {
	s.followReplica()
	if branch.Tip == "" {
		return oid.Zero, nil
	}
	trackingRef := s.repo.GetTrackingRef(branch.Name)
	tip, err := s.repo.ResolveCommit(ctx, trackingRef)
	if err != nil || tip.String() == branch.Tip {
		return tip, err
	}
	if err := s.fetchCommits(ctx, []string{branch.Name}, nil); err != nil {
		return oid.Zero, err
	}
	return s.repo.ResolveCommit(ctx, trackingRef)
}

// fetchTip is fetchBranch without a round trip, for a revision of branch that the replica has just given.
// fetchBranch also finds the provisional pushes of a cut-off replica.
func (s *Session) fetchTip(ctx context.Context, branch, revision string) (trackingTip oid.ID, err error) {
	s.followReplica()
	if revision == "" {
		return oid.Zero, nil
	}
	tip, err := oid.Parse(revision)
	if err != nil {
		return oid.Zero, err
	}
	err = s.runWithFailover(ctx, func() (err error) {
		trackingTip, err = gittransfer.FetchTip(ctx, s.repo, branch, tip)
		return err
	})
	return trackingTip, err
}

// moveBranch updates the working copy to target, and with it the base revision.
func (s *Session) moveBranch(ctx context.Context, target oid.ID) error {
	return s.moveBranchDiscarding(ctx, target, snapshot.Inventory{})
}

// moveBranchDiscarding is moveBranch, except that it also replaces the versions in discarded.
func (s *Session) moveBranchDiscarding(ctx context.Context, target oid.ID, discarded snapshot.Inventory) error {
	err := s.updateWorkingCopy(ctx, target, discarded)
	if err == nil {
		s.base, err = history.FindBaseRevision(ctx, s.repo)
	}
	return err
}

// moveBranchOnto is moveBranch for a caller who knows base, the newest ancestor of target on a shared branch.
func (s *Session) moveBranchOnto(ctx context.Context, target, base oid.ID) error {
	err := s.updateWorkingCopy(ctx, target, snapshot.Inventory{})
	if err == nil {
		s.base, s.repo.SharedBase = base, base
	}
	return err
}

func (s *Session) updateWorkingCopy(ctx context.Context, target oid.ID, discarded snapshot.Inventory) error {
	_ = checkout.KeepRespelledDirectories(ctx, s.repo, s.repo.Head, target) // After an error, "git causal download" can add them.
	// A checkout downloads file contents.
	s.downloadWithProgress(ctx, s.repo.Head, target)
	return s.runWithFailover(ctx, func() error { return checkout.MoveBranchDiscarding(ctx, s.repo, target, discarded) })
}
