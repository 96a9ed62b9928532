package gitattr

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"causal.example/causal/internal/git/filekey"
)

// The patterns do not end in "/*" or "/**", with which a Glob also matches the directory itself.
func TestGlobMatchesWhatGitIgnores(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), "git", "init", directory).Run())
	patterns := rapid.StringMatching(`/?((a|b|\*|\*\*|a\*|[ab]\?)/){0,3}(a|b|\*b|\[ab\]|a\*)`)
	paths := rapid.SliceOfN(rapid.StringMatching(`(a|b|ab|c)(/(a|b|ab|c)){0,4}`), 100, 100).Example(1)
	for seed := range 60 {
		text := patterns.Example(seed)
		require.NoError(t, os.WriteFile(filepath.Join(directory, ".gitignore"), []byte(text+"\n"), 0o600))
		command := exec.CommandContext(t.Context(), "git", slices.Concat([]string{"-C", directory, "check-ignore", "--"}, paths)...)
		output, err := command.Output()
		require.Contains(t, []int{0, 1}, command.ProcessState.ExitCode(), err)
		glob, isValid := CompileGlob(text)
		require.True(t, isValid, text)
		for _, path := range paths {
			require.Equal(t, slices.Contains(strings.Fields(string(output)), path), glob.MatchKey(filekey.Key(path)), "pattern %q, path %q", text, path)
		}
	}
}
