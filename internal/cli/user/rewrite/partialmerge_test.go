package rewrite

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// findFanoutCollision returns a text whose blob ID has the same first byte as that of content.
func findFanoutCollision(t *testing.T, content string) string {
	t.Helper()
	getFirstByte := func(text string) byte {
		id, err := object.ComputeID(object.TypeBlob, []byte(text))
		require.NoError(t, err)
		return id[0]
	}
	for index := 0; ; index++ {
		if text := fmt.Sprintln(index); getFirstByte(text) == getFirstByte(content) {
			return text
		}
	}
}

func TestMergeWithTwoBasesInPartialCloneFindsTheVirtualBaseBlob(t *testing.T) {
	origin := gitcli.Runner{Directory: t.TempDir()}.WithSetting("user.name", "a").WithSetting("user.email", "a@b.invalid")
	runGit := func(arguments ...string) string {
		output, err := origin.Read(t.Context(), arguments...)
		require.NoError(t, err)
		return output
	}
	commitBranch := func(branch, code, notes string, parents ...string) oid.ID {
		for name, content := range map[string]string{"code": code, "notes": notes} {
			require.NoError(t, os.WriteFile(filepath.Join(origin.Directory, name), []byte(content), 0o600))
		}
		runGit("add", "--all")
		arguments := []string{"commit-tree", "-m", branch, runGit("write-tree")}
		for _, parent := range parents {
			arguments = append(arguments, "-p", parent)
		}
		commit, err := oid.Parse(runGit(arguments...))
		require.NoError(t, err)
		runGit("branch", branch, commit.String())
		return commit
	}
	runGit("init", "--quiet")
	runGit("config", "uploadpack.allowFilter", "true")
	// The lookup of this loose blob caches the directory into which Git then writes the merge of left and right.
	collision := findFanoutCollision(t, "A\n\nB\n\nc\n\nd\n")
	commitBranch("root", "a\n\nb\n\nc\n\nd\n", "root\n")
	commitBranch("left", "A\n\nb\n\nc\n\nd\n", collision, "root")
	commitBranch("right", "a\n\nB\n\nc\n\nd\n", "right\n", "root")
	ours := commitBranch("ours", "A\n\nB\n\nC\n\nd\n", "right\n", "left", "right")
	theirs := commitBranch("theirs", "A\n\nB\n\nc\n\nD\n", "right\n", "right", "left")
	commitBranch("expected", "A\n\nB\n\nC\n\nD\n", "right\n")
	directory := t.TempDir()
	runGit("clone", "--no-local", "--no-checkout", "--filter=blob:none", "--config=maintenance.auto=false", ".", directory)
	clone := gitcli.Runner{Directory: directory}
	require.NoError(t, clone.WithInput(collision).Run(t.Context(), "hash-object", "-w", "--stdin"))
	runGit("-C", directory, "show", "origin/root", "origin/left", "origin/right") // Fetches their blobs.
	repo, err := gitrepo.Open(t.Context(), directory)
	require.NoError(t, err)

	merge, err := MergeCommits(t.Context(), repo, ours, theirs)

	require.NoError(t, err)
	require.Empty(t, merge.Conflicts)
	require.Equal(t, runGit("rev-parse", "expected^{tree}"), merge.Tree.String())
}
