package advice

import (
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

func TestScriptQuotesEachArgument(t *testing.T) {
	for expected, script := range map[string]Script{
		"git causal lock 'a b' ./-c":           Run("git causal lock", "a b", "-c"),
		"git causal lock --take a":             Run("git causal lock").WithFlag("--move", false).WithFlag("--take", true).With("", "a"),
		"git add -- ':(top,literal)-a'":        Run("git add --").WithPathspecs("-a"),
		"git commit -m '- a && b' && git push": Run("git commit -m").WithArguments("- a && b").Then(Run("git push")),
		`git causal log '"a\nb"'`:              Run("git causal log", "a\nb"),
		"git push":                             Script(nil).Then(Run("git push")),
	} {
		require.Equal(t, expected, script.String())
	}
}

func TestScriptsThatShareAPrefixStayApart(t *testing.T) {
	prefix := Run("git causal lock --sync", "a")
	first, second := prefix.With("", "b"), prefix.With("", "c")
	require.Equal(t, "git causal lock --sync a && git causal lock --sync a b && git causal lock --sync a c", prefix.Then(first).Then(second).String())
}

func TestOnlyATypedRemedyBecomesACommand(t *testing.T) {
	refusal := Refuse(api.CodeHeld, "a is locked.", []string{"Reason:  git push --force"},
		[]any{NewRemedy("Wait", Run("git causal lock --wait", "a\nb"))}, NewRemedy("Or start a branch", Run("git switch -c NAME")))
	require.Equal(t, []api.Remedy{
		{Description: "Wait", Commands: [][]string{{"git", "causal", "lock", "--wait", "a\nb"}}},
		{Description: "Or start a branch", Commands: [][]string{{"git", "switch", "-c", "NAME"}}, Placeholders: []string{"NAME"}},
	}, refusal.Remedies)

	ReplaceCommands(refusal, func(script Script) Script { return script.With("--quiet") })
	require.Equal(t, `a is locked.
Reason:  git push --force
Wait:  git causal lock --wait '"a\nb"' --quiet
Or start a branch:  git switch -c NAME --quiet`, refusal.Message)
	require.Len(t, refusal.Remedies, 2)
}

func TestAPathThatIsNotUTF8SurvivesJSON(t *testing.T) {
	const path = "caf\xe9.umap"
	argument := Run("git causal lock", path)[0][3]
	require.True(t, utf8.ValidString(argument))
	require.Equal(t, path, api.DecodePath(argument))
}
