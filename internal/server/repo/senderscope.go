package repo

import (
	"context"
	"errors"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// Git LFS names a branch, and the server may know another branch or a registration by that name.
// The credential helper therefore says what a new branch was created from.

// FindSenderScope returns the scope of request.Sender.NewBranch, or "" if that is ambiguous or does not exist yet.
// Git LFS releases the lock of path that it finds there, so FindSenderScope refuses if the caller may mean another one.
func (s *Service) FindSenderScope(ctx context.Context, request Request, baseRevision, path string) (string, error) {
	path, err := cleanPath(path)
	if err != nil {
		return "", err
	}
	scope, _, err := query(ctx, s, request, func(current *session) (string, error) {
		rules, objects, err := current.openRules(nil)
		if err != nil {
			return "", err
		}
		// A restore can drop the base revision, which must not prevent an unlock.
		base, err := objects.resolveBase(baseRevision)
		if err != nil && api.GetCode(err) != api.CodeInvalid {
			return "", err
		}
		scope, _, err := current.findSenderScope(rules, base)
		if err != nil || scope == "" {
			return "", err
		}
		return scope, current.checkLookupScope(objects, scope, base, path)
	})
	return scope, err
}

// checkLookupScope refuses if the caller holds path, and the sender's branch name or detached base also fits another scope than scope.
func (s *session) checkLookupScope(objects *history, scope string, base oid.ID, path string) error {
	sender, user := s.request.Sender, s.request.Caller.Name
	named, _ := s.readBranchRecord(s.reader, getBranchRef(sender.NewBranch), user)
	isAmbiguous := named.Scope != "" && named.Scope != scope
	var advice strings.Builder
	for file := range s.filterLocks(api.LockFilter{Owner: user}, filekey.FromPath(path)) {
		advice.WriteString("\nRelease your lock in scope " + explain.FormatName(file.Scope) + ":  git lfs unlock --id " + file.Lock.ID)
		if isAmbiguous || file.Scope == scope || sender.NewBranch != "HEAD" || sender.Parents != "" || base.IsZero() {
			continue
		}
		stored, _ := s.keys.Scope(file.Scope).Get(s.reader)
		if trunk, exists := s.keys.Ref(stored.Trunk).Get(s.reader); exists {
			var err error
			if isAmbiguous, err = objects.IsAncestor(base, trunk.Tip); err != nil {
				return err
			}
		}
	}
	if !isAmbiguous || advice.Len() == 0 {
		return nil
	}
	return api.Refusef(api.CodeAmbiguousScope, "The scope of %s is ambiguous, so the path does not identify a lock.%s",
		explain.FormatName(sender.NewBranch), advice.String())
}

// findSenderScope returns "" for a scope that is ambiguous or does not exist yet, and if neither a parent nor base is known.
func (s *session) findSenderScope(rules chain.Rules, base oid.ID) (scope string, isAmbiguous bool, err error) {
	name := s.request.Sender.NewBranch
	if pushedScope := s.getPushedScope(name); pushedScope != "" && (name == api.DefaultBranch || s.matchesPattern(s.reader, name)) {
		return pushedScope, false, nil // Such a name takes precedence over the parents.
	}
	for parent := range strings.FieldsSeq(s.request.Sender.Parents) {
		if scope = s.getPushedScope(parent); scope != "" {
			break
		}
	}
	isNameFree := name != "HEAD" && s.getPushedScope(name) == ""
	switch {
	case isNameFree && s.matchesPattern(s.reader, name):
		scope, err = rules.ChooseScope(name, base, "")
	case scope != "" || base.IsZero():
	case isNameFree:
		scope, err = rules.ChooseScope(name, base, "")
	default:
		scope, err = rules.InheritScope(name, base)
	}
	if _, isRefusal := errors.AsType[*chain.Refusal](err); isRefusal {
		return "", true, nil
	}
	stored, _ := s.keys.Scope(scope).Get(s.reader)
	return stored.Name, false, err
}

// getPushedScope returns "" unless name is a pushed branch.
func (s *session) getPushedScope(name string) string {
	if branch, _ := s.keys.Branch(getBranchRef(name)).Get(s.reader); branch.Base.IsZero() {
		return branch.Scope
	}
	return ""
}

// checkSenderScope refuses to lock paths in another scope than that of the sender's new branch,
// or on a pushed branch that is not in expectedScope, if that is set.
func (w *workingCopy) checkSenderScope(paths []string, expectedScope string) error {
	if expectedScope == "" || expectedScope == w.scope || w.getPushedScope(w.branch) == "" {
		if w.request.Sender.NewBranch == "" {
			return nil
		}
		scope, isAmbiguous, err := w.findSenderScope(w.rules, w.base)
		if err != nil || !isAmbiguous && (scope == "" || scope == w.scope) {
			return err
		}
	}
	if !w.isCurrent() {
		return errNeedsCurrentView
	}
	return api.Refusef(api.CodeAmbiguousScope,
		"The server knows branch %s in scope %s, but yours was created from other history, so nothing was locked.\n"+
			"Let git causal find its scope:  git causal lock %s",
		explain.FormatName(w.branch), explain.FormatName(w.scope), explain.QuotePaths(paths...))
}
