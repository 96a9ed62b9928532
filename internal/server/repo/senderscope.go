package repo

import (
	"context"
	"errors"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

// Git LFS names a branch's upstream, or a name that the server may know as another branch or not at all.
// The credential helper therefore adds api.Sender.NewBranch, whose scope chooseScope decides.

// detachedName is the value of api.Sender.NewBranch for a detached HEAD.
const detachedName = "HEAD"

// describeSenderBranch returns the registration of sender.NewBranch, without its base revision.
func describeSenderBranch(sender api.Sender) api.RegisterBranchRequest {
	unpushed := api.RegisterBranchRequest{Name: sender.NewBranch, BranchesAtBase: sender.BranchesAtBase}
	if sender.Upstream != sender.NewBranch {
		unpushed.Parent = sender.Upstream
	}
	return unpushed
}

// FindSenderScope returns the scope of request.Sender.NewBranch, or "" if that is ambiguous or does not exist yet.
// Git LFS releases the lock of path that it finds there, so FindSenderScope refuses if the caller may mean another one.
func (s *Service) FindSenderScope(ctx context.Context, request Request, baseRevision, path string) (string, error) {
	path, err := cleanPath(path)
	if err != nil {
		return "", err
	}
	scope, _, err := query(ctx, s, request, func(current *session) (string, error) {
		rules, base, err := current.openRulesAtBase(baseRevision)
		if err != nil {
			return "", err
		}
		name := request.Sender.NewBranch
		scope, err := current.chooseScope(rules, describeSenderBranch(request.Sender), base)
		if _, isRefusal := errors.AsType[*chain.Refusal](err); err != nil && !isRefusal {
			return "", err
		}
		stored, exists := current.keys.Scope(scope).Get(current.reader)
		if pushedScope := current.getPushedScope(name); exists && (pushedScope == "" || pushedScope == scope) {
			return scope, nil
		}
		return stored.Name, current.refuseLookupOfOwnLock(name, path)
	})
	return scope, err
}

// refuseLookupOfOwnLock returns nil unless the caller holds path in any scope.
func (s *session) refuseLookupOfOwnLock(branch, path string) error {
	var advice strings.Builder
	for file := range s.filterLocks(api.LockFilter{Owner: s.request.Caller.Name}, filekey.FromPath(path)) {
		advice.WriteString("\nRelease your lock in scope " + explain.FormatName(file.Scope) + ":  git lfs unlock --id " + file.Lock.ID)
	}
	if advice.Len() == 0 {
		return nil
	}
	return api.Refusef(api.CodeAmbiguousScope, "The scope of %s is ambiguous, so the path does not identify a lock.%s",
		explain.FormatName(branch), advice.String())
}

// checkReleaseBranch refuses the release of a lock that a clone without setup has looked up in all scopes,
// unless the branch that it names is in the lock's scope, or the caller can mean no other scope.
func (s *session) checkReleaseBranch(branch string, held *state.VersionedFile) error {
	problem := "the server does not know the scope of " + explain.FormatName(state.GetBranchName(branch))
	switch scope := s.getNameScope(branch); {
	case scope == held.Scope, scope == "" && !s.hasOtherOpenScope(held.Scope):
		return nil
	case scope != "":
		problem = "branch " + explain.FormatName(state.GetBranchName(branch)) + " is in scope " + scope
	}
	return api.Refusef(api.CodeForbidden, "Your lock of %s is in scope %s, and %s.\nRelease it all the same:  git lfs unlock --force --id %s",
		explain.FormatName(held.Path), held.Scope, problem, held.Lock.ID)
}

// hasOtherOpenScope reports whether a new branch can join a scope other than name.
func (s *session) hasOtherOpenScope(name string) bool {
	for scope := range s.keys.Scopes().Scan(s.view) {
		if scope.Name != name && !scope.IsArchived && !chain.IsRescueBranch(state.GetBranchName(scope.Trunk)) {
			return true
		}
	}
	return false
}

// selectLockBranch returns the branch on which to evaluate body. That is the sender's branch
// if it is unpushed, which is then registered, so that its first push joins the scope of its locks.
func (s *session) selectLockBranch(body api.LockRequest) (string, error) {
	unpushed := describeSenderBranch(s.request.Sender)
	name := unpushed.Name
	if name == "" || name == detachedName || body.BaseRevision == "" || s.getPushedScope(name) != "" {
		return body.Branch, nil
	}
	unpushed.BaseRevision = body.BaseRevision
	refName := getBranchRef(name)
	registered, _ := s.readBranchRecord(s.txn, refName, s.request.Caller.Name)
	if registered.Parent == unpushed.Parent && registered.Base.String() == body.BaseRevision {
		return name, nil
	}
	if err := validateRefName(refName); err != nil {
		return "", err
	}
	return name, s.registerBranch(refName, unpushed)
}

// checkSenderScope refuses to lock paths if the sender's branch shares only its name with a pushed one, unless both have w.scope.
func (w *workingCopy) checkSenderScope(paths []string) error {
	sender := w.request.Sender
	if sender.NewBranch == "" || w.getPushedScope(sender.NewBranch) == "" {
		return nil
	}
	scope, err := w.chooseScope(w.rules, describeSenderBranch(sender), w.base)
	if _, isRefusal := errors.AsType[*chain.Refusal](err); !isRefusal && (err != nil || scope == w.scope) {
		return err
	}
	if !w.isCurrent() {
		return errNeedsCurrentView
	}
	return api.Refusef(api.CodeAmbiguousScope,
		"The server knows branch %s in scope %s, but yours was created from other history, so nothing was locked.\n"+
			"Let git causal find its scope:  git causal lock %s",
		explain.FormatName(w.branch), explain.FormatName(w.scope), explain.QuotePaths(paths...))
}
