package repo

import (
	"context"
	"errors"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/oid"
)

// Git LFS names a branch, and the server may know another branch or a registration by that name.
// The credential helper therefore says what a new branch was created from.

// FindSenderScope returns the scope of request.Sender.NewBranch, or "" if that is ambiguous or does not exist yet.
func (s *Service) FindSenderScope(ctx context.Context, request Request, baseRevision string) (string, error) {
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
		return scope, err
	})
	return scope, err
}

// findSenderScope returns "" for a scope that is ambiguous or does not exist yet, and if neither a parent nor base is known.
func (s *session) findSenderScope(rules chain.Rules, base oid.ID) (scope string, isAmbiguous bool, err error) {
	name := s.request.Sender.NewBranch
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

// checkSenderScope refuses to lock paths in another scope than that of the sender's new branch.
func (w *workingCopy) checkSenderScope(paths []string) error {
	if w.request.Sender.NewBranch == "" {
		return nil
	}
	scope, isAmbiguous, err := w.findSenderScope(w.rules, w.base)
	if err != nil || !isAmbiguous && (scope == "" || scope == w.scope) {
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
