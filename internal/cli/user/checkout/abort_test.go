package checkout

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/git/oid"
)

func (c testClone) abortOperation() StashedEdits {
	stashed, err := AbortOperation(c.t.Context(), c.openRepository())
	require.NoError(c.t, err)
	return stashed
}

// readGitState returns the files, the index, HEAD, the stashes and the names in the Git directory that belong to an operation.
func (c testClone) readGitState() []any {
	entries, err := os.ReadDir(filepath.Join(c.git.Directory, ".git"))
	require.NoError(c.t, err)
	var names []string
	for _, entry := range entries {
		// Some versions of Git leave AUTO_MERGE behind.
		if name := entry.Name(); !strings.HasPrefix(name, "causal-") && name != "ORIG_HEAD" && name != "AUTO_MERGE" && name != "packed-refs" {
			names = append(names, name)
		}
	}
	return []any{
		names, c.readFiles(), c.runGit("ls-files", "--stage", "--resolve-undo", "-v"), c.runGit("stash", "list"),
		c.runGit("rev-parse", "HEAD", "--symbolic-full-name", "HEAD"),
	}
}

func TestAbortRestoresTheStateFromBeforeTheOperation(t *testing.T) {
	t.Parallel()
	diverged := newDivergedClone(t)
	for _, commands := range []string{
		"rebase other", "rebase --apply other", "switch --detach; rebase other", "merge other", "cherry-pick ..other",
		"rebase --rebase-merges --exec false other~", "switch --detach; cherry-pick ..other",
		"rebase --autostash other", "rebase --apply --autostash other", "merge --autostash other", "config rerere.enabled true; cherry-pick other",
	} {
		t.Run(commands, func(t *testing.T) {
			t.Parallel()
			c := diverged.copyClone(t)
			c.runGit("update-index", "--refresh")
			preparation, operation, hasPreparation := strings.Cut(commands, "; ")
			if hasPreparation {
				c.runGit(strings.Fields(preparation)...)
				require.NoError(t, os.Mkdir(filepath.Join(c.git.Directory, ".git", "rr-cache"), 0o777))
			} else {
				operation = commands
			}
			if strings.Contains(operation, "--autostash") {
				c.writeFile("added.txt", "added\n")
				c.runGit("add", "added.txt")
				c.writeFile("harbor.bin", "edited")
				require.NoError(t, os.Remove(filepath.Join(c.git.Directory, "plain.txt")))
			}
			expected := c.readGitState()
			c.stopOperation(operation)

			require.Zero(t, c.abortOperation())

			require.Equal(t, expected, c.readGitState())
		})
	}
}

func TestDetachedHeadMovesAfterAnInterruptOfItsTransaction(t *testing.T) {
	t.Parallel()
	c, target := newCloneBeforeCommit(t, "asset", "text\n")
	c.runGit("switch", "--detach")
	update, err := prepareHeadUpdate(t.Context(), c.openRepository(), target)
	require.NoError(t, err)
	require.NoError(t, update.requests.Close())

	require.NoError(t, update.commit(t.Context()))

	require.Equal(t, target, c.resolveCommit("HEAD"))
}

func TestAbortOfASubmoduleConflictStashesNothing(t *testing.T) {
	t.Parallel()
	for _, operation := range []string{"merge other", "rebase --onto other main~"} {
		c := newDivergedClone(t)
		for _, branch := range []string{"other", "main"} {
			c.runGit("switch", branch)
			c.runGit("update-index", "--add", "--cacheinfo", "160000,"+c.runGit("rev-parse", "HEAD")+",plugin")
			c.runGit("commit", "--message=plugin")
		}
		c.runGit("reset", "--hard")
		expected := c.readGitState()
		c.stopOperation(operation)

		require.Zero(t, c.abortOperation(), operation)

		require.Equal(t, expected, c.readGitState(), operation)
	}
}

func TestAbortKeepsFlagsModesAndIntentToAdd(t *testing.T) {
	t.Parallel()
	c := newDivergedClone(t)
	c.runGit("switch", "--create", "small", "main~")
	c.writeFile("code.txt", "small\n")
	c.writeFile("plain.txt", "small\n")
	c.runGit("commit", "--all", "--message=small")
	c.runGit("switch", "main")
	c.stopOperation("rebase small")
	c.runGit("update-index", "--skip-worktree", "hidden.txt", "plain.txt")
	c.runGit("update-index", "--assume-unchanged", "old/untracked.txt")
	for _, path := range []string{"hidden.txt", "old/untracked.txt", "intended.txt"} {
		c.writeFile(path, "private\n")
	}
	c.runGit("add", "--intent-to-add", "intended.txt")
	require.NoError(t, os.Chmod(filepath.Join(c.git.Directory, "terrain.asset"), 0o644))
	// The target needs no write of this deleted file, so a directory may stay at its path.
	c.runGit("rm", "harbor.bin")
	c.writeFile("harbor.bin/new.txt", "new\n")
	oldFiles := c.readFiles()

	require.Zero(t, c.abortOperation())

	newFiles := c.readFiles()
	for _, path := range []string{"hidden.txt", "old/untracked.txt", "intended.txt", "terrain.asset", "harbor.bin/new.txt"} {
		require.Equal(t, oldFiles[path], newFiles[path], path)
	}
	require.Equal(t, "S hidden.txt\nh old/untracked.txt\nS plain.txt", c.runGit("ls-files", "-v", "hidden.txt", "plain.txt", "old/untracked.txt"))
	require.Equal(t, "D  harbor.bin\n A intended.txt\n M terrain.asset", c.runGit("status", "--porcelain", "--untracked-files=no"))
}

func TestAbortNamesTheIgnoredFileAndTheSubmoduleFileThatBlockIt(t *testing.T) {
	t.Parallel()
	c := newDivergedClone(t)
	c.stopOperation("rebase other")
	c.runGit("init", "old")
	c.runGit("update-index", "--add", "--cacheinfo", "160000,"+c.runGit("rev-parse", "HEAD")+",old")
	expectedPaths := []string{"old/ignored.ini", "old/untracked.txt"}
	for _, path := range expectedPaths {
		c.writeFile(path, "saved\n")
	}

	_, err := AbortOperation(t.Context(), c.openRepository())

	collision, isCollision := errors.AsType[*UntrackedCollisionError](err)
	require.True(t, isCollision, err)
	require.Equal(t, expectedPaths, collision.Paths)
	require.NoError(t, os.Rename(filepath.Join(c.git.Directory, "old"), filepath.Join(t.TempDir(), "moved")))
	require.Zero(t, c.abortOperation())
	require.Empty(t, c.listGitChanges())
}

func TestAbortStashesAStagedFileBelowOneThatItRestores(t *testing.T) {
	t.Parallel()
	c := newDivergedClone(t)
	c.stopOperation("merge other")
	c.writeFile("old/untracked.txt/below.txt", "saved\n")
	c.runGit("add", "old")

	require.Equal(t, []string{"old/untracked.txt/below.txt"}, c.abortOperation().Paths)

	require.Empty(t, c.listGitChanges())
	require.True(t, c.isReachable("saved\n"))
}

func TestAbortOfAMergeNeedsNoDownloadOfAPrunedObject(t *testing.T) {
	t.Parallel()
	c := newDivergedClone(t)
	expected := c.readFiles()
	store := lfsstore.New(filepath.Join(c.git.Directory, ".git"), "")
	pruned, err := lfsstore.HashFile(t.Context(), filepath.Join(c.git.Directory, "harbor.bin"), nil)
	require.NoError(t, err)
	require.NoError(t, store.RemoveObject(pruned.Pointer))
	draft, err := oid.Parse(c.runGit("commit-tree", "-m", "Merge", "-p", "main", "-p", "other", "other^{tree}"))
	require.NoError(t, err)
	require.NoError(t, StartMerge(t.Context(), c.openRepository(), draft, c.resolveCommit("other"), nil))

	require.Zero(t, c.abortOperation())

	require.Equal(t, expected, c.readFiles())
}
