package output

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/explain"
)

func TestAbbreviatedCommandExpandsToItsArguments(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	var paths []string
	for index := range 100 {
		paths = append(paths, "&&", fmt.Sprintf(`Bob's "maps"/$1 é  %d.umap`, index), `a\b:  git c`)
	}
	command := "git causal rescue " + explain.QuotePaths(paths...)

	advice := abbreviateCommands("Summary.\nSave them:  " + command + " && git causal merge main\nEnd.")

	require.Regexp(t, `^Summary.\nSave them:  git causal rescue .{10,80} --more=\w+ && git causal merge main\nEnd.$`, advice)
	_, abbreviated, _ := strings.Cut(advice, "git causal rescue ")
	abbreviated, _, _ = strings.Cut(abbreviated, " && git causal merge")
	output, err := exec.Command("sh", "-c", `printf '%s\0' `+abbreviated).Output()
	require.NoError(t, err)
	expanded, err := ExpandArguments(strings.Split(strings.TrimSuffix(string(output), "\x00"), "\x00"))
	require.NoError(t, err)
	require.Equal(t, paths, expanded)

	_, err = ExpandArguments([]string{"--more=0123456789ab"})
	require.ErrorContains(t, err, "does not have that list")
}
