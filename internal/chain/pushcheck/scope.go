package pushcheck

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// MaxScopeNameLength is the limit on the length of a scope name in bytes.
const MaxScopeNameLength = 255

// ValidateScopeName returns an error that explains why name cannot name a scope.
func ValidateScopeName(name string) error {
	if name == "" || len(name) > MaxScopeNameLength {
		return fmt.Errorf("scope name %.80q has %d bytes; expected 1 to %d", name, len(name), MaxScopeNameLength)
	}
	isForbidden := func(character rune) bool { return unicode.IsSpace(character) || unicode.IsControl(character) }
	if !utf8.ValidString(name) || strings.ContainsFunc(name, isForbidden) {
		return fmt.Errorf("scope name %q must be UTF-8 without spaces or control characters", name)
	}
	return nil
}

// ChooseScope returns the scope that the unpushed branch would join, or a *Refusal. The scope may not exist yet.
// base is its newest pushed ancestor, or oid.Zero. upstreamScope is "" without an upstream, and branch if its name is to be ignored.
func ChooseScope(rules chain.Rules, branch string, base oid.ID, upstreamScope string) (string, error) {
	e, scope := NewEvaluation(rules, chain.Push{}), upstreamScope
	if branch != "" {
		stored, _, storedError := e.Ledger.GetBranch(branch)
		trunkScope, trunkError := e.findTrunkScope(branch)
		patternScope, patternError := e.matchScopePattern(branch)
		err := cmp.Or(storedError, trunkError, patternError)
		if err != nil || trunkScope != "" {
			return trunkScope, err
		}
		if patternScope != "" {
			upstreamScope = ""
		}
		if scope, err = e.chooseNamedScope(branch, base, stored.FormerScope, upstreamScope); err != nil {
			return "", err
		}
	}
	if scope != "" {
		return scope, nil
	}
	return e.inheritScope(branch, base)
}

// IsBasedOnScope reports whether the existing scope scopeName has the fork point of base.
func IsBasedOnScope(rules chain.Rules, base oid.ID, scopeName string) (bool, error) {
	e := NewEvaluation(rules, chain.Push{})
	scope, _, err := e.GetScope(scopeName)
	if err != nil {
		return false, err
	}
	if isInScope, err := e.IsInScope(base, scope); err != nil || isInScope {
		return isInScope, err
	}
	// A provisional commit, or one that a recovery has dropped, is in no scope.
	forkPoint, err := e.FindFirstParentAncestor(base, e.IsAccepted)
	if err != nil || forkPoint.IsZero() {
		return true, err
	}
	return e.IsInScope(forkPoint, scope)
}

// resolveBranch returns the old tip of a branch and the scope that its state, the push option,
// its name or its parent gives. Otherwise the scope is empty, and inheritScope decides.
func (e *Evaluation) resolveBranch(update chain.BranchUpdate) (chain.BranchPlan, error) {
	plan := chain.BranchPlan{Branch: update.Branch, NewTip: update.NewTip}
	branch, exists, err := e.Ledger.GetBranch(update.Branch)
	if err != nil {
		return plan, err
	}
	plan.OldTip = branch.Tip
	if !branch.Tip.IsZero() {
		plan.Scope = branch.Scope
		return plan, nil
	}
	trunkScope, err := e.findTrunkScope(update.Branch)
	if err != nil {
		return plan, err
	}
	if plan.Scope = cmp.Or(trunkScope, e.Push.Scope); plan.Scope == "" {
		statedScope, err := e.findStatedScope(update, branch, exists)
		if err == nil {
			plan.Scope, err = e.chooseNamedScope(update.Branch, update.NewTip, branch.FormerScope, statedScope)
		}
		if err != nil || plan.Scope == "" {
			return plan, err
		}
	}
	if err := ValidateScopeName(plan.Scope); err != nil {
		return plan, chain.NewRefusal(chain.Violation{Cause: chain.CauseInvalidScope, Branch: update.Branch, Scope: plan.Scope, Detail: err.Error()})
	}
	return plan, nil
}

// findTrunkScope returns the scope of which branch is or was the trunk, or "".
func (e *Evaluation) findTrunkScope(branch string) (string, error) {
	if branch == chain.DefaultBranch {
		return chain.DefaultScope, nil
	}
	return e.FindScopeOfTrunk(branch)
}

// findStatedScope returns the scope of the pusher's registration, which is stored if isRegistered, or of update.ParentScope, or "".
func (e *Evaluation) findStatedScope(update chain.BranchUpdate, stored chain.Branch, isRegistered bool) (_ string, err error) {
	if isRegistered {
		if isRegistered, err = e.matchesRegistration(stored, update.NewTip); err != nil {
			return "", err
		}
	}
	switch joinsParent, err := e.joinsParentScope(update); {
	case isRegistered && (!joinsParent || update.IsParentScopeInferred):
		return stored.Scope, err
	case joinsParent:
		return update.ParentScope, err
	default:
		return "", err
	}
}

// chooseNamedScope returns the first of formerScope, statedScope and the pattern's scope that is not "".
// It refuses to put a branch into formerScope against statedScope or against the history of tip, since
// the name may have been reused by accident, and the branch would then edit beside another scope's holders.
func (e *Evaluation) chooseNamedScope(branch string, tip oid.ID, formerScope, statedScope string) (string, error) {
	patternScope, err := e.matchScopePattern(branch)
	if err != nil || formerScope == "" || formerScope == cmp.Or(statedScope, patternScope) {
		return cmp.Or(statedScope, patternScope), err
	}
	scope, _, scopeError := e.GetScope(formerScope)
	forkPoint, err := e.FindFirstParentAncestor(tip, e.IsAccepted)
	if err := cmp.Or(scopeError, err); err != nil || forkPoint.IsZero() {
		return formerScope, err
	}
	rivals := []string{statedScope}
	if statedScope == "" {
		if isInScope, err := e.IsInScope(forkPoint, scope); err != nil || isInScope {
			return formerScope, err
		}
		if rivals, err = e.listScopeChoices(forkPoint); err != nil || slices.Contains(rivals, formerScope) {
			return formerScope, err
		}
	}
	return "", chain.NewRefusal(chain.Violation{
		Cause: chain.CauseAmbiguousScope, Branch: branch, Commit: forkPoint, Scope: formerScope, ScopeChoices: append([]string{formerScope}, rivals...),
	})
}

// joinsParentScope reports whether update.ParentScope applies to the branch that update creates.
func (e *Evaluation) joinsParentScope(update chain.BranchUpdate) (bool, error) {
	if update.ParentScope == "" || update.NewTip.IsZero() {
		return false, nil
	}
	if patternScope, err := e.matchScopePattern(update.Branch); err != nil || patternScope != "" {
		return false, err
	}
	scope, exists, err := e.GetScope(update.ParentScope)
	if err != nil || !exists {
		return false, err
	}
	forkPoint, err := e.FindFirstParentAncestor(update.NewTip, e.IsAccepted)
	if err != nil || forkPoint.IsZero() {
		return false, err
	}
	return e.IsInScope(forkPoint, scope)
}

// matchScopePattern returns the scope that a name pattern gives branch, or "".
func (e *Evaluation) matchScopePattern(branch string) (string, error) {
	patterns, err := e.Ledger.ListScopePatterns()
	for _, pattern := range patterns {
		// A malformed pattern matches no branch.
		if isMatch, _ := path.Match(pattern.Pattern, branch); isMatch {
			return cmp.Or(pattern.Scope, branch), nil
		}
	}
	return "", err
}

// inheritScope returns the scope of the branches that have the fork point of tip.
func (e *Evaluation) inheritScope(branch string, tip oid.ID) (string, error) {
	forkPoint, err := e.FindFirstParentAncestor(tip, e.IsAccepted)
	if err != nil || forkPoint.IsZero() {
		return chain.DefaultScope, err
	}
	choices, err := e.listScopeChoices(forkPoint)
	if err != nil {
		return "", err
	}
	if len(choices) > 1 {
		return "", chain.NewRefusal(chain.Violation{
			Cause: chain.CauseAmbiguousScope, Branch: branch, Commit: forkPoint, ScopeChoices: choices,
		})
	}
	return choices[0], nil
}

// listScopeChoices returns the scopes that a branch from forkPoint could join, DefaultScope first. There is at least one.
// Rescue scopes and archived ones take no new work, so the nearest first-parent ancestor that another scope has decides.
func (e *Evaluation) listScopeChoices(forkPoint oid.ID) ([]string, error) {
	all, err := e.ListScopes()
	if err != nil {
		return nil, err
	}
	scopes := slices.DeleteFunc(slices.Clone(all), func(scope chain.Scope) bool { return scope.IsArchived || IsRescueBranch(scope.Trunk) })
	if len(scopes) <= 1 {
		return []string{chain.DefaultScope}, nil
	}
	var choices []chain.Scope
	_, err = e.FindFirstParentAncestor(forkPoint, func(commit oid.ID) (_ bool, err error) {
		choices, err = sets.SelectMatches(scopes, func(scope chain.Scope) (bool, error) { return e.isAtOrAfterCut(commit, scope) })
		if err == nil && len(choices) == 0 {
			// The push that created a scope can have brought commits that precede its Base.
			choices, err = sets.SelectMatches(scopes, func(scope chain.Scope) (bool, error) { return e.IsInScope(commit, scope) })
		}
		return len(choices) > 0, err
	})
	var names []string
	for _, scope := range choices {
		if scope.Name != chain.DefaultScope {
			names = append(names, scope.Name)
		}
	}
	if len(names) == 0 || len(names) < len(choices) {
		names = slices.Insert(names, 0, chain.DefaultScope)
	}
	return names, err
}

// isAtOrAfterCut is IsInScope, except that a scope other than DefaultScope has no proper ancestor of its Base.
// Otherwise every release would claim each older commit of the trunk that it was cut from.
func (e *Evaluation) isAtOrAfterCut(commit oid.ID, scope chain.Scope) (bool, error) {
	if scope.Name == chain.DefaultScope {
		return e.IsInScope(commit, scope)
	}
	if _, isAdded := e.Standings[chain.ScopedCommit{Commit: commit, Scope: scope.Name}]; isAdded || commit == scope.Base || commit == scope.TrunkTip {
		return true, nil
	}
	_, isRecorded, err := e.Ledger.GetStanding(commit, scope.Name)
	return isRecorded, err
}
