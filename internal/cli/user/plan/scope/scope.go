// Package scope decides the changes of "git causal scope". It does no I/O.
package scope

import (
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
)

func findPattern(patterns []api.ScopePattern, pattern string) int {
	return slices.IndexFunc(patterns, func(other api.ScopePattern) bool { return other.Pattern == pattern })
}

// AddPattern adds or replaces the pattern arguments[0], whose scope is arguments[1] if given.
func AddPattern(patterns []api.ScopePattern, arguments []string) ([]api.ScopePattern, error) {
	added := api.ScopePattern{Pattern: arguments[0]}
	if len(arguments) > 1 {
		added.Scope = arguments[1]
	}
	if index := findPattern(patterns, added.Pattern); index >= 0 {
		return slices.Replace(patterns, index, index+1, added), nil
	}
	return append(patterns, added), nil
}

// RemovePattern removes the pattern arguments[0].
func RemovePattern(patterns []api.ScopePattern, arguments []string) ([]api.ScopePattern, error) {
	index := findPattern(patterns, arguments[0])
	if index < 0 {
		return nil, advice.Refuse(api.CodeNotFound, fmt.Sprintf("There is no pattern %q.", arguments[0]),
			advice.NewRemedy("List the patterns", advice.Run("git causal scope patterns")))
	}
	return slices.Delete(patterns, index, index+1), nil
}

// RefuseCreation returns nil if the scope name is new, and so is trunk, which has no tip if the server lacks it.
func RefuseCreation(name string, scopes []api.Scope, trunk api.Branch) error {
	switch {
	case slices.ContainsFunc(scopes, func(other api.Scope) bool { return other.Name == name }):
		return advice.Refuse(api.CodeConflict, "Scope "+explain.FormatName(name)+" already exists.",
			advice.NewRemedy("List the scopes", advice.Run("git causal scope list")))
	case trunk.Tip != "":
		return advice.Refuse(api.CodeConflict, "Branch "+trunk.Name+" is already in scope "+trunk.Scope+", and a branch never changes scope.",
			advice.NewRemedy("Name a new branch as the trunk", advice.Run("git causal scope create", name).With("--trunk BRANCH")))
	}
	return nil
}
