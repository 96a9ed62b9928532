package scope

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

func TestPatternEditsKeepTheOrderOfTheOthers(t *testing.T) {
	first, second := api.ScopePattern{Pattern: "a/*"}, api.ScopePattern{Pattern: "b/*", Scope: "b"}
	patterns := []api.ScopePattern{first, second}
	for _, test := range []struct {
		edit      func([]api.ScopePattern, []string) ([]api.ScopePattern, error)
		arguments string
		expected  []api.ScopePattern
	}{
		{AddPattern, "c/*", []api.ScopePattern{first, second, {Pattern: "c/*"}}},
		{AddPattern, "a/* x", []api.ScopePattern{{Pattern: "a/*", Scope: "x"}, second}},
		{RemovePattern, "a/*", []api.ScopePattern{second}},
		{RemovePattern, "c/*", nil},
	} {
		actual, err := test.edit(slices.Clone(patterns), strings.Fields(test.arguments))
		require.Equal(t, test.expected, actual, test.arguments)
		require.Equal(t, test.expected == nil, err != nil, test.arguments)
	}
}

func TestCreationNeedsANewNameAndANewTrunk(t *testing.T) {
	scopes := []api.Scope{{Name: "default"}}
	require.NoError(t, RefuseCreation("release", scopes, api.Branch{Name: "registered", Scope: "default"}))
	require.ErrorContains(t, RefuseCreation("default", scopes, api.Branch{}), "already exists")
	require.ErrorContains(t, RefuseCreation("release", scopes, api.Branch{Name: "main", Scope: "default", Tip: "1"}), "already in scope default")
}
