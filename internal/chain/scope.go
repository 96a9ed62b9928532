package chain

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"causal.example/causal/internal/git/oid"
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

// ChooseScope returns the scope that branch is in, or would join if it were
// pushed at tip with the push option requestedScope, or a *Refusal. tip may be
// oid.Zero. The scope may not exist yet.
func (r Rules) ChooseScope(branch string, tip oid.ID, requestedScope string) (string, error) {
	e := newEvaluation(r, Push{Scope: requestedScope})
	plan, err := e.resolveBranch(BranchUpdate{Branch: branch, NewTip: tip})
	if err != nil || plan.Scope != "" {
		return plan.Scope, err
	}
	return e.inheritScope(branch, tip)
}

// InheritScope is ChooseScope by the history of tip alone, whatever the name or the state of branch.
func (r Rules) InheritScope(branch string, tip oid.ID) (string, error) {
	return newEvaluation(r, Push{}).inheritScope(branch, tip)
}

// resolveBranch returns the old tip of a branch and the scope that its state,
// the push option or a name pattern gives. Otherwise the scope is empty.
func (e *evaluation) resolveBranch(update BranchUpdate) (BranchPlan, error) {
	plan := BranchPlan{Branch: update.Branch, NewTip: update.NewTip}
	branch, exists, err := e.Ledger.GetBranch(update.Branch)
	if err != nil {
		return plan, err
	}
	plan.OldTip = branch.Tip
	if !branch.Tip.IsZero() {
		plan.Scope = branch.Scope
		return plan, nil
	}
	trunkScope, err := e.findScopeOfTrunk(update.Branch)
	if err != nil {
		return plan, err
	}
	isRegistered := false
	if exists {
		if isRegistered, err = e.matchesRegistration(branch, update.NewTip); err != nil {
			return plan, err
		}
	}
	joinsParent, err := e.joinsParentScope(update)
	if err != nil {
		return plan, err
	}
	switch {
	case update.Branch == DefaultBranch:
		plan.Scope = DefaultScope
	case trunkScope != "":
		plan.Scope = trunkScope
	case e.push.Scope != "":
		plan.Scope = e.push.Scope
	case isRegistered && (!joinsParent || update.IsParentScopeInferred):
		plan.Scope = branch.Scope
	case joinsParent:
		plan.Scope = update.ParentScope
	default:
		if plan.Scope, err = e.matchScopePattern(update.Branch); err != nil || plan.Scope == "" {
			return plan, err
		}
	}
	if err := ValidateScopeName(plan.Scope); err != nil {
		return plan, newRefusal(Violation{Cause: CauseInvalidScope, Branch: update.Branch, Scope: plan.Scope, Detail: err.Error()})
	}
	return plan, nil
}

// joinsParentScope reports whether update.ParentScope applies to the branch that update creates.
func (e *evaluation) joinsParentScope(update BranchUpdate) (bool, error) {
	if update.ParentScope == "" || update.NewTip.IsZero() {
		return false, nil
	}
	if patternScope, err := e.matchScopePattern(update.Branch); err != nil || patternScope != "" {
		return false, err
	}
	scope, exists, err := e.getScope(update.ParentScope)
	if err != nil || !exists {
		return false, err
	}
	forkPoint, err := e.findFirstParentAncestor(update.NewTip, e.isAccepted)
	if err != nil || forkPoint.IsZero() {
		return false, err
	}
	return e.isInScope(forkPoint, scope)
}

// matchScopePattern returns the scope that a name pattern gives branch, or "".
func (e *evaluation) matchScopePattern(branch string) (string, error) {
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
func (e *evaluation) inheritScope(branch string, tip oid.ID) (string, error) {
	forkPoint, err := e.findFirstParentAncestor(tip, e.isAccepted)
	if err != nil || forkPoint.IsZero() {
		return DefaultScope, err
	}
	choices, err := e.listScopeChoices(forkPoint)
	if err != nil {
		return "", err
	}
	if len(choices) > 1 {
		return "", newRefusal(Violation{
			Cause: CauseAmbiguousScope, Branch: branch, Commit: forkPoint, ScopeChoices: choices,
		})
	}
	return choices[0], nil
}

// listScopeChoices returns the scopes that a branch from forkPoint could join. There is at least one.
func (e *evaluation) listScopeChoices(forkPoint oid.ID) ([]string, error) {
	choices, err := e.listForkScopes(forkPoint)
	if err != nil || len(choices) > 0 && !slices.Contains(choices, DefaultScope) {
		return choices, err
	}
	rivals, err := e.listScopesCutAt(forkPoint)
	return append([]string{DefaultScope}, rivals...), err
}

// listScopesCutAt returns the open scopes whose trunk is at forkPoint, unless DefaultBranch is there too.
// A branch from such a commit is as likely a fix for the release as work on an old commit of DefaultBranch,
// and in the wrong scope it would take unreleased edits into the release.
func (e *evaluation) listScopesCutAt(forkPoint oid.ID) ([]string, error) {
	scopes, err := e.listScopes()
	if err != nil {
		return nil, err
	}
	var names []string
	for _, scope := range scopes {
		if scope.TrunkTip != forkPoint || scope.IsArchived {
			continue
		}
		if scope.Name == DefaultScope {
			return nil, nil
		}
		trunk, _, err := e.Ledger.GetBranch(scope.Trunk)
		if err != nil {
			return nil, err
		}
		if !trunk.Tip.IsZero() {
			names = append(names, scope.Name)
		}
	}
	return names, nil
}

// listForkScopes returns the scopes that have forkPoint. Of several, it prefers
// those that are not archived and still have it on a branch.
func (e *evaluation) listForkScopes(forkPoint oid.ID) ([]string, error) {
	// Most branches fork from DefaultBranch, which settles it without reading any other scope.
	defaultScope, exists, err := e.getScope(DefaultScope)
	if err != nil {
		return nil, err
	}
	if exists {
		if isOnTrunk, err := e.History.IsAncestor(forkPoint, defaultScope.TrunkTip); err != nil || isOnTrunk {
			return []string{DefaultScope}, err
		}
	}
	scopes, err := e.listScopes()
	if err != nil {
		return nil, err
	}
	scopes, err = selectMatches(scopes, func(scope Scope) (bool, error) { return e.isInScope(forkPoint, scope) })
	if err != nil {
		return nil, err
	}
	// A rescue branch keeps its parent's history alive, and is no sign that work on that history belongs to it.
	isRescue := func(scope Scope) bool { return IsRescueBranch(scope.Trunk) }
	if others := slices.DeleteFunc(slices.Clone(scopes), isRescue); len(others) > 0 {
		scopes = others
	}
	var all, current []string
	for _, scope := range scopes {
		all = append(all, scope.Name)
		if len(scopes) == 1 || scope.IsArchived {
			continue
		}
		isOnBranch, err := e.isOnBranch(forkPoint, scope)
		if err != nil || isOnBranch && scope.Name == DefaultScope {
			return []string{DefaultScope}, err
		}
		if isOnBranch {
			current = append(current, scope.Name)
		}
	}
	if len(current) > 0 {
		return current, nil
	}
	return all, nil
}

// isOnBranch reports whether a branch of scope has commit in its history now.
func (e *evaluation) isOnBranch(commit oid.ID, scope Scope) (bool, error) {
	if isOnTrunk, err := e.History.IsAncestor(commit, scope.TrunkTip); err != nil || isOnTrunk {
		return isOnTrunk, err
	}
	tips, err := e.Ledger.ListBranchTips(scope.Name)
	if err != nil {
		return false, err
	}
	return containsMatch(tips, func(tip oid.ID) (bool, error) { return e.History.IsAncestor(commit, tip) })
}
