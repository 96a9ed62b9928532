package policy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/access/policy"
)

func TestARuleThatWouldProtectLessThanItSaysIsRefused(t *testing.T) {
	for _, rule := range []api.Rule{
		{Ref: "refs/heads/a,refs/heads/b"},
		{Ref: "refs/heads/*", Path: `Crate\[1\].txt`},
		{Ref: "refs/heads/*", Path: `Old\ Town/**`},
		{Ref: "refs/heads/*", Path: `\#notes`},
	} {
		_, err := policy.Normalize(rule)
		require.Equal(t, api.CodeInvalid, api.GetCode(err), "%+v", rule)
	}
	rule, err := policy.Normalize(api.Rule{Ref: "refs/heads/*", Path: `Content\Maps\**`})
	require.NoError(t, err)
	require.Equal(t, "Content/Maps/**", rule.Path)
}
