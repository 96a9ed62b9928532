package repo

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// getPushedScope returns "" unless name is a pushed branch.
func (s *session) getPushedScope(name string) string {
	if branch, _ := s.keys.Branch(getBranchRef(name)).Get(s.reader); branch.Base.IsZero() {
		return branch.Scope
	}
	return ""
}

// getFormerScope returns the scope to which the deleted branch refName is still bound, or "".
func (s *session) getFormerScope(refName string) string {
	former, exists := s.keys.FormerBranch(refName).Get(s.reader)
	if !exists {
		return ""
	}
	if scope, _ := s.keys.Scope(former.Scope).Get(s.reader); scope.IsArchived {
		return ""
	}
	return former.Scope
}

// getNameScope returns the scope of a branch that is pushed, registered by the caller or deleted, or else "".
func (s *session) getNameScope(name string) string {
	refName := getBranchRef(name)
	if branch, exists := s.readBranchRecord(s.reader, refName, s.request.Caller.Name); exists {
		return branch.Scope
	}
	return s.getFormerScope(refName)
}

// chooseScope returns the scope that the caller's unpushed branch would join, or a *chain.Refusal. That scope may not exist yet.
// base replaces unpushed.BaseRevision.
func (s *session) chooseScope(rules chain.Rules, unpushed api.RegisterBranchRequest, base oid.ID) (string, error) {
	scope, err := s.chooseScopeByHistory(rules, unpushed.Name, unpushed.Parent, base)
	refusal, isRefusal := errors.AsType[*chain.Refusal](err)
	if !isRefusal || refusal.Violations[0].Scope != "" || refusal.Violations[0].Commit != base {
		return scope, err
	}
	// A clone can hardly have branched from a release at its cut commit if only the parent scope has a ref there.
	hasRef := map[string]bool{}
	for name := range strings.FieldsSeq(unpushed.BranchesAtBase) {
		hasRef[s.getNameScope(name)] = true
	}
	choices := slices.DeleteFunc(slices.Clone(refusal.Violations[0].ScopeChoices), func(name string) bool {
		stored, _ := s.keys.Scope(name).Get(s.reader)
		return name != api.DefaultScope && stored.Base == base && !hasRef[name]
	})
	if len(choices) == 1 && hasRef[choices[0]] {
		return choices[0], nil
	}
	return "", err
}

// chooseScopeByHistory is chooseScope without api.RegisterBranchRequest.BranchesAtBase. name may be
// detachedName, or also the name of an unrelated pushed branch. upstream counts only if it differs from name.
func (s *session) chooseScopeByHistory(rules chain.Rules, name, upstream string, base oid.ID) (string, error) {
	upstreamScope := ""
	if upstream == name {
		upstream = ""
	}
	if upstream != "" {
		upstreamScope = cmp.Or(s.getPushedScope(upstream), s.getFormerScope(getBranchRef(upstream)))
	}
	if name == "" || name == detachedName {
		return rules.ChooseScope("", base, upstreamScope)
	}
	if pushedScope := s.getPushedScope(name); pushedScope != "" {
		if name == api.DefaultBranch || s.matchesPattern(s.reader, name) {
			return pushedScope, nil // Such a name decides the scope of any branch.
		}
		return rules.ChooseScope("", base, upstreamScope)
	}
	// A branch keeps the scope in which it has taken locks, even if a release has since been cut at its fork point.
	refName := getBranchRef(name)
	registered, isRegistered := s.readBranchRecord(s.reader, refName, s.request.Caller.Name)
	if isRegistered && registered.Parent == upstream && cmp.Or(s.getFormerScope(refName), registered.Scope) == registered.Scope {
		isMatch, err := rules.MatchesRegistration(chain.Branch{Scope: registered.Scope, Base: registered.Base}, base)
		if err != nil || isMatch {
			return registered.Scope, err
		}
	}
	return rules.ChooseScope(name, base, upstreamScope)
}

// explainScopeChoice renders an error of chooseScope for the unpushed branch name.
func (s *session) explainScopeChoice(name string, err error) error {
	refusal, isRefusal := errors.AsType[*chain.Refusal](err)
	if !isRefusal || refusal.Violations[0].Cause != chain.CauseAmbiguousScope {
		return s.explainViolations(err)
	}
	violation := refusal.Violations[0]
	if violation.Scope != "" {
		return explain.RefuseBoundName(violation, name+"-"+s.request.Caller.Name)
	}
	choices := make([]api.Scope, len(violation.ScopeChoices))
	for index, scopeName := range violation.ScopeChoices {
		choices[index] = api.Scope{Name: scopeName, Trunk: s.findBranchOfScope(scopeName)}
	}
	return explain.RefuseUnknownScope(name, choices)
}

// findBranchOfScope returns the trunk of scopeName or, if that is deleted, another of its branches. Without any it returns "".
func (s *session) findBranchOfScope(scopeName string) string {
	scope, exists := s.keys.Scope(scopeName).Get(s.reader)
	if !exists {
		return ""
	}
	if trunk := state.GetBranchName(scope.Trunk); s.getPushedScope(trunk) == scopeName {
		return trunk
	}
	for ref := range s.keys.Refs(state.BranchPrefix).Scan(s.view) {
		if name := state.GetBranchName(ref.Name); !api.IsPrivateBranch(name) && s.getPushedScope(name) == scopeName {
			return name
		}
	}
	return ""
}

// openRulesAtBase returns a zero base if baseRevision is not on the server, because a restore can drop it.
func (s *session) openRulesAtBase(baseRevision string) (rules chain.Rules, base oid.ID, err error) {
	rules, objects, err := s.openRules(nil)
	if err != nil {
		return rules, oid.Zero, err
	}
	if base, err = objects.resolveBase(baseRevision); api.GetCode(err) == api.CodeInvalid {
		return rules, oid.Zero, nil
	}
	return rules, base, err
}

// FindParentBranch returns a pushed branch of the scope that unpushed would be registered in: its upstream, or else the trunk.
func (s *Service) FindParentBranch(
	ctx context.Context, request Request, unpushed api.RegisterBranchRequest,
) (parent api.Branch, isStale bool, err error) {
	return query(ctx, s, request, func(current *session) (api.Branch, error) {
		rules, base, err := current.openRulesAtBase(unpushed.BaseRevision)
		if err != nil {
			return api.Branch{}, err
		}
		scope, err := current.chooseScope(rules, unpushed, base)
		if _, exists := current.keys.Scope(scope).Get(current.reader); err == nil && !exists {
			// A pattern has named a scope that only the first push creates. Until then the history's scope applies.
			unnamed := unpushed
			unnamed.Name = ""
			scope, err = current.chooseScope(rules, unnamed, base)
		}
		if err != nil {
			return api.Branch{}, current.explainScopeChoice(unpushed.Name, err)
		}
		name := unpushed.Parent
		if name == "" || name == unpushed.Name || current.getPushedScope(name) != scope {
			name = current.findBranchOfScope(scope)
		}
		if name == "" {
			return api.Branch{}, explain.RefuseUnknownBranch(cmp.Or(unpushed.Name, detachedName))
		}
		return current.readBranch(getBranchRef(name))
	})
}

// findDivergedNamesake returns the caller's diverged push to a branch named name in another scope than scope, or nil.
// A cut-off office has then created that branch while another office created the server's, and both are the upstream of their creators' branches.
func (s *session) findDivergedNamesake(name, scope string) *api.DivergedRef {
	if _, hasDiverged := s.keys.DivergedBranch(s.request.Caller.Name, name).Get(s.reader); !hasDiverged {
		return nil
	}
	for diverged := range s.keys.DivergedRefs(s.request.Caller.Name).Scan(s.view) {
		if diverged.Branch == name && diverged.Scope != "" && diverged.Scope != scope {
			return &diverged
		}
	}
	return nil
}

// checkBaseScope refuses a working copy whose base revision belongs only to other scopes than w.scope.
// A lock there would not exclude the holder in the scope that the working copy is really on.
func (w *workingCopy) checkBaseScope() error {
	if namesake := w.findDivergedNamesake(w.branch, w.scope); namesake != nil && w.registeredBase.IsZero() {
		if !w.isCurrent() {
			return errNeedsCurrentView
		}
		return explain.RefuseNamesake(*namesake, w.scope)
	}
	if w.base.IsZero() || w.base == w.tip && w.registeredBase.IsZero() {
		return nil
	}
	isInScope, err := w.rules.IsBasedOnScope(w.base, w.scope)
	switch {
	case err != nil || isInScope:
		return err
	case !w.isCurrent():
		return errNeedsCurrentView
	}
	scope := api.Scope{Name: w.scope, Trunk: w.findBranchOfScope(w.scope)}
	return explain.RefuseForeignBase(w.branch, scope, w.base.String(), w.registeredBase.IsZero(), w.branch+"-"+w.request.Caller.Name)
}
