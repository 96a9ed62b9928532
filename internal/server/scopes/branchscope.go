package scopes

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/linkreport"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// GetPushedScope returns "" unless name is a pushed branch.
func GetPushedScope(current *evaluation.Session, name string) string {
	if branch, _ := current.Keys.Branch(refname.GetBranchRef(name)).Get(current.Reader); branch.Base.IsZero() {
		return branch.Scope
	}
	return ""
}

// GetNameScope returns the scope of a branch that is pushed, registered by the caller or deleted, or else "".
func GetNameScope(current *evaluation.Session, name string) string {
	refName := refname.GetBranchRef(name)
	if branch, exists := current.ReadBranchRecord(current.Reader, refName, current.Request.Caller.Name); exists {
		return branch.Scope
	}
	return current.GetFormerScope(refName)
}

// ChooseScope returns the scope that the caller's unpushed branch would join, or a *chain.Refusal. That scope may not exist yet.
// base replaces unpushed.BaseRevision.
func ChooseScope(current *evaluation.Session, rules chain.Rules, unpushed api.RegisterBranchRequest, base oid.ID) (string, error) {
	scope, err := chooseScopeByHistory(current, rules, unpushed.Name, unpushed.Parent, base)
	refusal, isRefusal := errors.AsType[*chain.Refusal](err)
	if !isRefusal || refusal.Violations[0].Scope != "" || refusal.Violations[0].Commit != base {
		return scope, err
	}
	// A clone can hardly have branched from a release at its cut commit if only the parent scope has a ref there.
	hasRef := map[string]bool{}
	for name := range strings.FieldsSeq(unpushed.BranchesAtBase) {
		hasRef[GetNameScope(current, name)] = true
	}
	choices := slices.DeleteFunc(slices.Clone(refusal.Violations[0].ScopeChoices), func(name string) bool {
		stored, _ := current.Keys.Scope(name).Get(current.Reader)
		return name != api.DefaultScope && stored.Base == base && !hasRef[name]
	})
	if len(choices) == 1 && hasRef[choices[0]] {
		return choices[0], nil
	}
	return "", err
}

// chooseScopeByHistory is ChooseScope without api.RegisterBranchRequest.BranchesAtBase. name may be
// DetachedName, or also the name of an unrelated pushed branch. upstream counts only if it differs from name.
func chooseScopeByHistory(current *evaluation.Session, rules chain.Rules, name, upstream string, base oid.ID) (string, error) {
	upstreamScope := ""
	if upstream == name {
		upstream = ""
	}
	if upstream != "" {
		upstreamScope = cmp.Or(GetPushedScope(current, upstream), current.GetFormerScope(refname.GetBranchRef(upstream)))
	}
	if name == "" || name == DetachedName {
		return pushcheck.ChooseScope(rules, "", base, upstreamScope)
	}
	if pushedScope := GetPushedScope(current, name); pushedScope != "" {
		if name == api.DefaultBranch || matchesPattern(current, current.Reader, name) {
			return pushedScope, nil // Such a name decides the scope of any branch.
		}
		return pushcheck.ChooseScope(rules, "", base, upstreamScope)
	}
	// A branch keeps the scope in which it has taken locks, even if a release has since been cut at its fork point.
	refName := refname.GetBranchRef(name)
	registered, isRegistered := current.ReadBranchRecord(current.Reader, refName, current.Request.Caller.Name)
	if isRegistered && registered.Parent == upstream && cmp.Or(current.GetFormerScope(refName), registered.Scope) == registered.Scope {
		isMatch, err := pushcheck.MatchesRegistration(rules, chain.Branch{Scope: registered.Scope, Base: registered.Base}, base)
		if err != nil || isMatch {
			return registered.Scope, err
		}
	}
	return pushcheck.ChooseScope(rules, name, base, upstreamScope)
}

// explainScopeChoice renders an error of ChooseScope for the unpushed branch name.
func explainScopeChoice(current *evaluation.Session, name string, err error) error {
	refusal, isRefusal := errors.AsType[*chain.Refusal](err)
	if !isRefusal || refusal.Violations[0].Cause != chain.CauseAmbiguousScope {
		return linkreport.ExplainViolations(current, err)
	}
	violation := refusal.Violations[0]
	if violation.Scope != "" {
		return explain.RefuseBoundName(violation, name+"-"+current.Request.Caller.Name)
	}
	choices := make([]api.Scope, len(violation.ScopeChoices))
	for index, scopeName := range violation.ScopeChoices {
		choices[index] = api.Scope{Name: scopeName, Trunk: FindBranchOfScope(current, scopeName)}
	}
	return explain.RefuseUnknownScope(name, choices)
}

// FindBranchOfScope returns the trunk of scopeName or, if that is deleted, another of its branches. Without any it returns "".
func FindBranchOfScope(current *evaluation.Session, scopeName string) string {
	scope, exists := current.Keys.Scope(scopeName).Get(current.Reader)
	if !exists {
		return ""
	}
	if trunk := state.GetBranchName(scope.Trunk); GetPushedScope(current, trunk) == scopeName {
		return trunk
	}
	for ref := range current.Keys.Refs(state.BranchPrefix).Scan(current.View) {
		if name := state.GetBranchName(ref.Name); !api.IsPrivateBranch(name) && GetPushedScope(current, name) == scopeName {
			return name
		}
	}
	return ""
}

// OpenRulesAtBase returns a zero base if baseRevision is not on the server, because a restore can drop it.
func OpenRulesAtBase(current *evaluation.Session, baseRevision string) (rules chain.Rules, base oid.ID, err error) {
	rules, objects, err := current.OpenRules(nil)
	if err != nil {
		return rules, oid.Zero, err
	}
	if base, err = objects.ResolveBase(baseRevision); api.GetCode(err) == api.CodeInvalid {
		return rules, oid.Zero, nil
	}
	return rules, base, err
}

// FindParentBranch returns a pushed branch of the scope that unpushed would be registered in: its upstream, or else the trunk.
func (s *Service) FindParentBranch(
	ctx context.Context, request evaluation.Request, unpushed api.RegisterBranchRequest,
) (parent api.Branch, isStale bool, err error) {
	return evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (api.Branch, error) {
		rules, base, err := OpenRulesAtBase(current, unpushed.BaseRevision)
		if err != nil {
			return api.Branch{}, err
		}
		scope, err := ChooseScope(current, rules, unpushed, base)
		if _, exists := current.Keys.Scope(scope).Get(current.Reader); err == nil && !exists {
			// A pattern has named a scope that only the first push creates. Until then the history's scope applies.
			unnamed := unpushed
			unnamed.Name = ""
			scope, err = ChooseScope(current, rules, unnamed, base)
		}
		if err != nil {
			return api.Branch{}, explainScopeChoice(current, unpushed.Name, err)
		}
		name := unpushed.Parent
		if name == "" || name == unpushed.Name || GetPushedScope(current, name) != scope {
			name = FindBranchOfScope(current, scope)
		}
		if name == "" {
			return api.Branch{}, explain.RefuseUnknownBranch(cmp.Or(unpushed.Name, DetachedName))
		}
		return ReadBranch(current, refname.GetBranchRef(name))
	})
}

// FindDivergedNamesake returns the caller's diverged push to a branch named name in another scope than scope, or nil.
// A cut-off office has then created that branch while another office created the server's, and both are the upstream of their creators' branches.
func FindDivergedNamesake(current *evaluation.Session, name, scope string) *api.DivergedRef {
	if _, hasDiverged := current.Keys.DivergedBranch(current.Request.Caller.Name, name).Get(current.Reader); !hasDiverged {
		return nil
	}
	for diverged := range current.Keys.DivergedRefs(current.Request.Caller.Name).Scan(current.View) {
		if diverged.Branch == name && diverged.Scope != "" && diverged.Scope != scope {
			return &diverged
		}
	}
	return nil
}

// DetachedName is the value of api.Sender.NewBranch for a detached HEAD.
const DetachedName = "HEAD"
