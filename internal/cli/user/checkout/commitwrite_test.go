package checkout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/gitcli"
)

func TestMessageIsCleanedAsInGit(t *testing.T) {
	for _, message := range []string{"Edit", " \n\n  Edit \t\r\n\n\n# Body\n \n", "a\r\nb\r\n", " \t\n", "a\v\f\u00a0"} {
		expected, _, err := gitcli.Runner{}.WithInput(message).Capture(t.Context(), "stripspace")
		require.NoError(t, err)
		require.Equal(t, expected, cleanMessage(message))
	}
}
