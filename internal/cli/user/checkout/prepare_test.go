package checkout

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

func (c testClone) writeFile(path, content string) {
	path = filepath.Join(c.git.Directory, path)
	require.NoError(c.t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, []byte(content), 0o777)))
}

// newCloneBeforeCommit returns a clone whose HEAD is the parent of target, which adds path with content.
func newCloneBeforeCommit(t *testing.T, path, content string) (c testClone, target oid.ID) {
	c = testClone{t: t, git: gitcli.Runner{Directory: t.TempDir()}.WithSetting("user.name", "a").WithSetting("user.email", "a@example.com")}
	c.runGit("init", "--initial-branch=main")
	c.runGit("commit", "--allow-empty", "--message=root")
	c.writeFile(path, content)
	c.runGit("add", "--all")
	c.runGit("commit", "--message=add")
	target, err := oid.Parse(c.runGit("rev-parse", "HEAD"))
	require.NoError(t, err)
	c.runGit("reset", "--hard", "HEAD~")
	return c, target
}

func (c testClone) moveBranch(target oid.ID) error {
	repo, err := gitrepo.Open(c.t.Context(), c.git.Directory)
	require.NoError(c.t, err)
	return MoveBranch(c.t.Context(), repo, target)
}

func TestUpdateConvertsFilesAsGitDoes(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(testClone){
		"untracked attributes file": func(c testClone) { c.writeFile("in/.gitattributes", "*.txt eol=crlf\n") },
		"filter with a relative path": func(c testClone) {
			c.writeFile(".git/info/attributes", "*.txt filter=upper\n")
			c.writeFile("upper.sh", "#!/bin/sh\ntr a-z A-Z; echo \"$1\"; git rev-parse --show-toplevel\n")
			c.runGit("config", "filter.upper.smudge", "./upper.sh %f")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, target := newCloneBeforeCommit(t, "in/a.txt", "text\n")
			configure(c)
			c.runGit("reset", "--hard", target.String())
			expected := c.readFiles()
			c.runGit("reset", "--hard", "HEAD~")

			require.NoError(t, c.moveBranch(target))

			require.Equal(t, expected, c.readFiles())
		})
	}
}

func TestBlockedUpdateKeepsEmptyDirectoriesOfANestedRepository(t *testing.T) {
	t.Parallel()
	c, target := newCloneBeforeCommit(t, "nested", "text\n")
	c.runGit("init", "nested")

	blocked, isBlocked := errors.AsType[*BlockedError](c.moveBranch(target))

	require.True(t, isBlocked && blocked.IsDirectory)
	require.Empty(t, c.runGit("-C", "nested", "rev-parse", "--show-prefix"))
}

func TestUpdateKeepsContentThatTheIndexCannotShow(t *testing.T) {
	t.Parallel()
	for name, stage := range map[string]func(testClone){
		"file in place of a submodule": func(c testClone) {
			c.runGit("update-index", "--add", "--cacheinfo", "160000,"+c.runGit("rev-parse", "HEAD")+",asset")
		},
		"lines that a clean filter drops": func(c testClone) {
			c.writeFile(".git/info/attributes", "asset filter=strip\n")
			c.runGit("config", "filter.strip.clean", "grep -v output")
			c.writeFile("asset", "code\n")
			c.runGit("add", "asset")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, target := newCloneBeforeCommit(t, "asset", "new\n")
			stage(c)
			c.runGit("commit", "--message=old")
			c.writeFile("asset", "code\noutput\n")
			expected := c.readFiles()

			require.ErrorAs(t, c.moveBranch(target), new(*BlockedError))

			require.Equal(t, expected, c.readFiles())
		})
	}
}

func TestAbortStashesAFileInPlaceOfAnIncomingSubmodule(t *testing.T) {
	t.Parallel()
	c, target := newCloneBeforeCommit(t, "other", "text\n")
	c.runGit("config", "user.name", "a")
	c.runGit("config", "user.email", "a@example.com")
	c.runGit("update-index", "--add", "--cacheinfo", "160000,"+target.String()+",asset")
	c.runGit("commit", "--message=incoming")
	c.runGit("reset", "--hard", target.String())
	c.runGit("merge", "--no-commit", "ORIG_HEAD")
	require.NoError(t, os.Remove(filepath.Join(c.git.Directory, "asset")))
	c.writeFile("asset", "saved")
	repo, err := gitrepo.Open(t.Context(), c.git.Directory)
	require.NoError(t, err)

	stashed, err := AbortOperation(t.Context(), repo)

	require.NoError(t, err)
	require.Equal(t, "saved", c.runGit("cat-file", "blob", stashed.Stash.String()+":asset"))
}

func TestEditThatOnlyACleanFilterDropsBlocksAnUpdateUntilItIsRestored(t *testing.T) {
	t.Parallel()
	c, target := newCloneBeforeCommit(t, "notebook", "new\n")
	c.writeFile(".git/info/attributes", "notebook filter=strip\n")
	c.runGit("config", "filter.strip.clean", "grep -v output")
	c.writeFile("notebook", "code\n")
	c.runGit("add", "notebook")
	c.runGit("commit", "--message=old")

	for content, canBeCommitted := range map[string]bool{"code\noutput\n": false, "more code\noutput\n": true} {
		c.writeFile("notebook", content)
		blocked, isBlocked := errors.AsType[*BlockedError](c.moveBranch(target))
		require.True(t, isBlocked)
		require.Equal(t, canBeCommitted, blocked.CanBeCommitted(), content)
	}

	c.writeFile("notebook", "code\noutput\n")
	c.runGit("restore", "notebook")
	require.NoError(t, c.moveBranch(target))
}
