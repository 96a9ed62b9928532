package upgrade_test

import (
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// commitFileOf replaces the clone's unpushed commits with one that has only revision's version of path.
func commitFileOf(shell *testcluster.Shell, revision, path string) {
	shell.RunGit("reset", "--hard", "origin/main")
	shell.RunGit("restore", "--source", revision, "--staged", "--worktree", path)
	shell.RunGit("commit", "--message", "Take "+path)
}

// continueMoves requires exactly the moves with evidence, among the commits of the script's move_files, to be enforced.
func (f *fixture) continueMoves(shell *testcluster.Shell, project string) {
	directory, branch := project+"/Content/", "origin/"+project+"-moves"
	for source, destination := range map[string]string{"Box": "Crate", "Door": "Hatch", "Wall": "Old/Wall"} {
		commitFileOf(shell, branch, directory+source+".umap")
		shell.RunExpectingFailure(directory+destination+".umap", "git", "push")
	}
	for _, name := range []string{"Rock", "Laser"} {
		commitFileOf(shell, branch, directory+name+".umap")
		shell.RunGit("push", "-o", "land")
	}

	// The retracted move binds nobody, and its destination cannot return as a second copy without a lock.
	if f.release.retractsWholeMoves {
		commitFileOf(shell, "origin/"+project+"-retracted", directory+"Fountain.umap")
		shell.RunExpectingFailure(directory+"Fountain.umap", "git", "push")
	}
	shell.RunGit("reset", "--hard", "origin/main")
	editFile(shell, directory+"Well.umap", "an edit after the retracted move of "+project)

	shell.RunGit("merge", "--squash", branch)
	shell.RunGit("commit", "--message", "Squash "+branch)
	shell.RunGit("push", "-o", "land")
	require.Equal(f.t, project+" crate\n", shell.ReadFile(directory+"Crate.umap"))
	editFile(shell, directory+"Hatch.umap", "an edit after the move of "+project)
}
