package artist

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// requireBranch refuses a detached HEAD, and an unfinished clone or Git operation.
// retryCommand is the command that the user is running.
func (s *Session) requireBranch(ctx context.Context, retryCommand string) error {
	if operation := s.workingCopy.GetOperationInProgress(); operation != "" {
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
		unmerged, err := s.workingCopy.ListUnmerged(ctx)
		if err != nil {
			return err
		}
		return refuse(CodeUsage, describeUnfinished(operation),
			"Cancel it, which discards what you have resolved, and try again:  "+abortCommand+" && "+retryCommand,
			"Or, if only text files conflict, resolve them and finish it:  "+formatContinueCommand(operation, slices.Sorted(maps.Keys(unmerged))))
	}
	if s.workingCopy.IsCheckoutUnfinished(ctx) {
		return refuse(CodeUsage, "This clone's files were never checked out completely.", "Repeat your git causal clone command, which resumes it.")
	}
	if s.workingCopy.Branch == "" {
		return refuse(CodeUsage, "This working copy is not on a branch.", "Start one here:  git switch -c NAME")
	}
	return nil
}

func describeUnfinished(operation string) string {
	return "A git " + operation + " is unfinished in this working copy."
}

// findBranch returns the current branch as the server knows it. For a branch
// that it does not know, or whose name a branch of another scope has, the result is the branch whose scope it would join.
func (s *Session) findBranch(ctx context.Context) (branch api.Branch, isStale bool, err error) { //nolint:unparam // It has the results of GetBranch.
	if branch, isStale, err = s.findBranchByName(ctx); err != nil || branch.Name == "" || branch.Name != s.workingCopy.Branch {
		return branch, isStale, err
	}
	if isSame, err := s.isCurrentBranch(ctx, branch); err != nil || isSame {
		if err == nil && !isStale {
			s.recordScope(ctx, branch)
		}
		return branch, isStale, err
	}
	parent, _, err := s.findPushedParent(ctx, branch.Name)
	if err != nil || parent.Name == "" || parent.Scope == branch.Scope {
		return branch, isStale, err
	}
	return parent, isStale, nil
}

// findBranchByName is findBranch, except that it returns any pushed branch of the current branch's name.
func (s *Session) findBranchByName(ctx context.Context) (branch api.Branch, isStale bool, err error) {
	name := cmp.Or(s.workingCopy.Branch, api.DefaultBranch)
	branch, isStale, err = s.early.getBranch(ctx, name)
	switch {
	case api.GetCode(err) == api.CodeUnknownBranch:
		return s.findPushedParent(ctx, name)
	case err == nil && branch.Tip == "" && !s.workingCopy.SharedBase.IsZero():
		branch, err = s.updateRegistration(ctx, branch, isStale)
	}
	return branch, isStale, err
}

// updateRegistration registers the current branch again if its parent or base revision differs from those of
// registered, which may describe a deleted branch of the same name. If the replica cannot store that, the
// result is registered or the parent, whichever has the parent's scope.
func (s *Session) updateRegistration(ctx context.Context, registered api.Branch, isStale bool) (api.Branch, error) {
	parent, _, err := s.findPushedParent(ctx, registered.Name)
	request := s.newRegistration(parent)
	if err != nil || request.Parent == registered.Parent && request.BaseRevision == registered.BaseRevision {
		return registered, err
	}
	if !isStale {
		branch, err := s.server.RegisterBranch(ctx, request)
		if err == nil && branch.Scope != registered.Scope {
			s.reportScope(branch)
		}
		if api.GetCode(err) == "" {
			return branch, err
		}
	}
	if parent.Scope == registered.Scope {
		return registered, nil
	}
	return parent, nil
}

// newRegistration omits a private carry from the base revision, because the branch may be pushed without it.
func (s *Session) newRegistration(parent api.Branch) api.RegisterBranchRequest {
	return api.RegisterBranchRequest{Name: s.workingCopy.Branch, Parent: parent.Name, BaseRevision: formatID(s.workingCopy.SharedBase)}
}

// findRememberedTrunk returns the trunk of the scope that name had before its deletion on the server, or "".
// The fork point would give another scope, if only that one has merged the branch.
func (s *Session) findRememberedTrunk(ctx context.Context, name string) (string, error) {
	if s.workingCopy.GetUpstream(name) != name {
		return "", nil
	}
	ledger, err := s.store.ReadLedger()
	if err != nil {
		return "", err
	}
	return s.findTrunkUnlessReset(ctx, name, cmp.Or(s.workingCopy.GetExpectedScope(name), ledger.Scopes[name]))
}

// findTrunkUnlessReset returns the trunk of scopeName, or "" if there is none or the local branch name was reset to other history.
func (s *Session) findTrunkUnlessReset(ctx context.Context, name, scopeName string) (string, error) {
	if scopeName == "" {
		return "", nil
	}
	if origin, err := s.workingCopy.ReadBranchOrigin(ctx, name); err != nil || origin.IsReset {
		return "", err
	}
	list, _, err := s.server.ListScopes(ctx)
	for _, scope := range list.Scopes {
		if scope.Name == scopeName {
			return scope.Trunk, err
		}
	}
	return "", err
}

// maxParentDepth bounds the search through branches that were created from
// other unpushed branches.
const maxParentDepth = 8

// findPushedParent returns the nearest branch that name descends from and that
// is pushed, or else the default branch. For a deleted branch, it is the trunk of its former scope.
func (s *Session) findPushedParent(ctx context.Context, name string) (branch api.Branch, isStale bool, err error) {
	trunk, err := s.findRememberedTrunk(ctx, name)
	if err != nil {
		return branch, false, err
	}
	if trunk != "" {
		if branch, isStale, err = s.server.GetBranch(ctx, trunk); api.GetCode(err) != api.CodeUnknownBranch {
			return branch, isStale, err
		}
	}
	localNames := []string{name}
	for range maxParentDepth {
		origin, err := s.workingCopy.ReadBranchOrigin(ctx, name)
		if err != nil {
			return branch, false, err
		}
		if name = origin.Parent; name == "" {
			break
		}
		if !origin.IsParentRemote {
			localNames = append(localNames, name)
		}
		if branch, isStale, err = s.server.GetBranch(ctx, name); isUnpushedBranch(branch, err) {
			continue
		}
		if err != nil {
			return branch, isStale, err
		}
		return s.applyScopeRecord(ctx, localNames, branch, isStale)
	}
	// Without a known parent, the branches that contain the fork point decide.
	branch, isStale, err = s.server.GetBranch(ctx, api.DefaultBranch)
	branch.Name = ""
	return branch, isStale, err
}

// applyScopeRecord returns parent, unless the scope record of one of localNames proves that parent has only
// taken the name of their origin. The result is then the trunk of the recorded scope.
func (s *Session) applyScopeRecord(ctx context.Context, localNames []string, parent api.Branch, isStale bool) (api.Branch, bool, error) {
	index := slices.IndexFunc(localNames, func(name string) bool { return s.workingCopy.GetScopeRecord(name).Branch == parent.Name })
	if index < 0 {
		return parent, isStale, nil
	}
	name := localNames[index]
	scope := s.workingCopy.GetScopeRecord(name).Scope
	if scope == parent.Scope {
		return parent, isStale, nil
	}
	if name == parent.Name {
		if isReset, err := s.isResetToPushedBranch(ctx, parent); err != nil || isReset {
			return parent, isStale, err
		}
	}
	trunk, err := s.findTrunkUnlessReset(ctx, name, scope)
	if err != nil || trunk == "" {
		return parent, isStale, err
	}
	if branch, isTrunkStale, err := s.server.GetBranch(ctx, trunk); api.GetCode(err) != api.CodeUnknownBranch {
		return branch, isTrunkStale, err
	}
	return parent, isStale, nil
}

// isUnpushedBranch reports whether the result of GetBranch is an unknown branch or only a registration.
func isUnpushedBranch(branch api.Branch, err error) bool {
	return api.GetCode(err) == api.CodeUnknownBranch || err == nil && branch.Tip == ""
}

// registerBranch makes the server know the current branch, and returns it.
func (s *Session) registerBranch(ctx context.Context) (api.Branch, error) {
	branch, isStale, err := s.findBranchByName(ctx)
	if err != nil {
		return branch, err
	}
	if branch.Name == s.workingCopy.Branch {
		if err = s.refuseNameCollision(ctx, branch); err == nil && !isStale {
			s.recordScope(ctx, branch)
		}
		return branch, err
	}
	if isStale { // A stale replica may lack the real parent, and another one can be in the wrong scope.
		return branch, errStale
	}
	if branch, err = s.server.RegisterBranch(ctx, s.newRegistration(branch)); err == nil {
		s.reportScope(branch)
	}
	return branch, err
}

// recordScope stores the scope of branch, which isCurrentBranch has accepted, unless it is only registered.
func (s *Session) recordScope(ctx context.Context, branch api.Branch) {
	if branch.Tip != "" {
		s.workingCopy.RecordScope(ctx, branch.Name, branch.Scope)
	}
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
	trackingRef := s.workingCopy.GetTrackingRef(branch.Name)
	tip, err := s.workingCopy.ResolveCommit(ctx, trackingRef)
	if err != nil || tip.String() == branch.Tip {
		return tip, err
	}
	if err := s.fetchCommits(ctx, []string{branch.Name}, nil); err != nil {
		return oid.Zero, err
	}
	return s.workingCopy.ResolveCommit(ctx, trackingRef)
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
		trackingTip, err = s.workingCopy.FetchTip(ctx, branch, tip)
		return err
	})
	return trackingTip, err
}

// moveBranch updates the working copy to target, and with it the base revision.
func (s *Session) moveBranch(ctx context.Context, target oid.ID) error {
	return s.moveBranchDiscarding(ctx, target, workcopy.Inventory{})
}

// moveBranchDiscarding is moveBranch, except that it also replaces the versions in discarded.
func (s *Session) moveBranchDiscarding(ctx context.Context, target oid.ID, discarded workcopy.Inventory) error {
	err := s.updateWorkingCopy(ctx, target, discarded)
	if err == nil {
		s.base, err = s.workingCopy.FindBaseRevision(ctx)
	}
	return err
}

// moveBranchOnto is moveBranch for a caller who knows base, the newest ancestor of target on a shared branch.
func (s *Session) moveBranchOnto(ctx context.Context, target, base oid.ID) error {
	err := s.updateWorkingCopy(ctx, target, workcopy.Inventory{})
	if err == nil {
		s.base, s.workingCopy.SharedBase = base, base
	}
	return err
}

func (s *Session) updateWorkingCopy(ctx context.Context, target oid.ID, discarded workcopy.Inventory) error {
	_ = s.workingCopy.KeepRespelledDirectories(ctx, s.workingCopy.Head, target) // After an error, "git causal download" can add them.
	// A checkout downloads file contents.
	s.downloadWithProgress(ctx, s.workingCopy.Head, target)
	return s.runWithFailover(ctx, func() error { return s.workingCopy.MoveBranchDiscarding(ctx, target, discarded) })
}
