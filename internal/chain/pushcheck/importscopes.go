package pushcheck

import (
	"fmt"
	"path"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
)

// maxScopesPerCommit bounds the choices that an import lists for one commit, and so its walks of shared history.
const maxScopesPerCommit = 8

// scopeChooser finds the scopes that an import's new branches could join. A push knows which branch had a commit
// first. An import does not: a release that was cut from a branch has the shape of a fix that forks from the release.
type scopeChooser struct {
	// stored sees the repository as it was before the import.
	stored *Evaluation
	// reachingScopes has, for each new commit, the scopes whose branches reach it, or DefaultScope alone.
	reachingScopes map[oid.ID][]string
	// lineScopes is the same for first-parent lines.
	lineScopes map[oid.ID][]string
	// trunkScopes has the scopes whose trunk the import moves to a commit.
	trunkScopes map[oid.ID][]string
	// defaultTip is the tip of DefaultBranch after the import.
	defaultTip oid.ID
	// choices caches listChoices by the nearest commit that other scopes share.
	choices map[oid.ID][]string
}

// assignImportScopes returns the branches of push in name order, each with its scope and IsTrunk. The first
// of assignments that matches decides for a branch that neither its state nor a name pattern gives a scope.
func assignImportScopes(rules chain.Rules, push chain.Push, assignments []chain.ScopePattern) ([]chain.BranchPlan, error) {
	stored := NewEvaluation(rules, push)
	branches, trunks, err := stored.resolveImportBranches()
	if err != nil {
		return nil, err
	}
	for _, assignment := range assignments {
		if err := applyAssignment(assignment, branches, trunks); err != nil {
			return nil, err
		}
	}
	chooser := &scopeChooser{
		stored: stored, defaultTip: stored.Scopes[chain.DefaultScope].TrunkTip, choices: map[oid.ID][]string{},
		reachingScopes: map[oid.ID][]string{}, lineScopes: map[oid.ID][]string{}, trunkScopes: map[oid.ID][]string{},
	}
	// DefaultScope goes first, because its commits end the walks of the others.
	for _, isDefault := range []bool{true, false} {
		for _, branch := range branches {
			if branch.Scope != "" && (branch.Scope == chain.DefaultScope) == isDefault && !branch.NewTip.IsZero() {
				if err := chooser.addBranch(branch); err != nil {
					return nil, err
				}
			}
		}
	}
	return branches, chooser.completeScopes(branches)
}

// resolveImportBranches resolves the updates in name order. trunks has the trunk of each stored or new scope.
func (e *Evaluation) resolveImportBranches() (branches []chain.BranchPlan, trunks map[string]string, err error) {
	scopes, err := e.ListScopes()
	if err != nil {
		return nil, nil, err
	}
	trunks = map[string]string{chain.DefaultScope: chain.DefaultBranch}
	for _, scope := range scopes {
		trunks[scope.Name] = scope.Trunk
	}
	branches, err = e.resolveBranches()
	for index, branch := range branches {
		if branch.Scope != "" && trunks[branch.Scope] == "" {
			trunks[branch.Scope] = branch.Branch
		}
		branches[index].IsTrunk = trunks[branch.Scope] == branch.Branch
	}
	return branches, trunks, err
}

// applyAssignment gives its scope to those of branches that match and have none.
func applyAssignment(assignment chain.ScopePattern, branches []chain.BranchPlan, trunks map[string]string) error {
	refuse := func(format string, arguments ...any) error {
		return chain.NewRefusal(chain.Violation{Cause: chain.CauseInvalidScope, Branch: assignment.Pattern, Scope: assignment.Scope, Detail: fmt.Sprintf(format, arguments...)})
	}
	if trunks[assignment.Scope] == "" {
		return refuse("scope %q does not exist, and no name pattern creates it in this import", assignment.Scope)
	}
	for index, branch := range branches {
		switch isMatch, err := path.Match(assignment.Pattern, branch.Branch); {
		case err != nil:
			return refuse("branch pattern %q is malformed", assignment.Pattern)
		case isMatch && branch.Scope == "":
			branches[index].Scope = assignment.Scope
		case assignment.Pattern == branch.Branch && branch.Scope != assignment.Scope:
			return refuse("branch %q is in scope %q, so it cannot join %q", branch.Branch, branch.Scope, assignment.Scope)
		}
	}
	return nil
}

// addBranch records the new commits of a branch whose scope is known.
func (c *scopeChooser) addBranch(branch chain.BranchPlan) error {
	if branch.Branch == chain.DefaultBranch {
		c.defaultTip = branch.NewTip
	} else if branch.IsTrunk {
		c.trunkScopes[branch.NewTip] = append(c.trunkScopes[branch.NewTip], branch.Scope)
	}
	addTo := func(table map[oid.ID][]string) func(oid.ID) (bool, error) {
		return func(commit oid.ID) (isBoundary bool, err error) {
			scopes := table[commit]
			if len(scopes) == maxScopesPerCommit || slices.Contains(scopes, branch.Scope) || slices.Contains(scopes, chain.DefaultScope) {
				return true, nil
			}
			if isBoundary, err = c.stored.IsAccepted(commit); !isBoundary {
				table[commit] = append(scopes, branch.Scope)
			}
			return isBoundary, err
		}
	}
	if _, err := c.stored.ListCommits(branch.NewTip, addTo(c.reachingScopes)); err != nil {
		return err
	}
	_, err := c.stored.FindFirstParentAncestor(branch.NewTip, addTo(c.lineScopes))
	return err
}

// completeScopes sets each scope that is empty, or refuses all branches that have several choices.
func (c *scopeChooser) completeScopes(branches []chain.BranchPlan) error {
	var violations []chain.Violation
	for index, branch := range branches {
		if branch.Scope != "" {
			continue
		}
		choices, err := c.listChoices(branch.NewTip)
		if err != nil {
			return err
		}
		if branches[index].Scope = choices[0]; len(choices) > 1 {
			violations = append(violations, chain.Violation{Cause: chain.CauseAmbiguousScope, Branch: branch.Branch, ScopeChoices: choices})
		}
	}
	if len(violations) > 0 {
		return &chain.Refusal{Violations: violations}
	}
	return nil
}

// listChoices returns the scopes that a branch at tip could join, in name order: those of the nearest first-parent
// ancestor that is stored or that DefaultScope reaches, and the scopes that share the nearest commit above that.
func (c *scopeChooser) listChoices(tip oid.ID) (choices []string, err error) {
	var sharingScopes []string
	var shared oid.ID
	forkPoint, err := c.stored.FindFirstParentAncestor(tip, func(commit oid.ID) (bool, error) {
		scopes := c.reachingScopes[commit]
		switch {
		case len(scopes) == 0:
			return c.stored.IsAccepted(commit)
		case scopes[0] == chain.DefaultScope:
			return true, nil
		case shared.IsZero():
			shared, sharingScopes, choices = commit, scopes, c.choices[commit]
		}
		return choices != nil, nil
	})
	if err != nil || choices != nil {
		return choices, err
	}
	inherited, err := c.listInheritedScopes(forkPoint)
	c.choices[shared] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(inherited, sharingScopes))))
	return c.choices[shared], err
}

// listInheritedScopes returns the choices at forkPoint, which is stored, reached by DefaultScope, or oid.Zero.
func (c *scopeChooser) listInheritedScopes(forkPoint oid.ID) ([]string, error) {
	scopes := append([]string{chain.DefaultScope}, c.lineScopes[forkPoint]...)
	if len(c.reachingScopes[forkPoint]) == 0 && !forkPoint.IsZero() {
		var err error
		if scopes, err = c.stored.listScopeChoices(forkPoint); err != nil {
			return nil, err
		}
	}
	if forkPoint != c.defaultTip {
		scopes = append(scopes, c.trunkScopes[forkPoint]...)
	}
	return scopes, nil
}
