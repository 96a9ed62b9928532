package e2e_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

// newReleasedRepository returns a repository with main, the trunk release/1.0 and the tag v1.0 at one commit.
func newReleasedRepository(t *testing.T) (repository *testcluster.Repository, admin *testcluster.Shell) {
	repository = testcluster.GetShared(t).NewRepository()
	repository.Seed(map[string]string{"notes.txt": "t0"})
	admin = repository.Clone("admin", "a")
	admin.RunGit("push", "-o", "scope=release/1.0", "origin", "HEAD:refs/heads/release/1.0", "HEAD:refs/tags/v1.0")
	return repository, admin
}

// pushBranches pushes a new commit to each branch, all from main.
func pushBranches(shell *testcluster.Shell, branches ...string) {
	for _, branch := range branches {
		shell.RunGit("switch", "--quiet", "--no-track", "--create", branch, "origin/main")
		shell.CommitFile(branch+".txt", branch)
	}
	shell.RunGit(append([]string{"push", "-o", "scope=default", "origin"}, branches...)...)
}

// listRefAudit returns "ACTOR ACTION REF OLD_TIP" for each audited change of a ref, in sorted order.
func listRefAudit(t *testing.T, repository *testcluster.Repository) (entries []string) {
	for _, entry := range readAuditLog(t, repository) {
		if entry.Ref != "" {
			require.Contains(t, entry.Detail, entry.OldTip)
			entries = append(entries, fmt.Sprint(entry.Actor, " ", entry.Action, " ", entry.Ref, " ", entry.OldTip))
		}
	}
	slices.Sort(entries)
	return entries
}

func readAuditLog(t *testing.T, repository *testcluster.Repository) []api.AuditEntry {
	entries, _, err := repository.NewClient("admin", "c").ListAudit(t.Context(), 0, 10_000)
	require.NoError(t, err)
	return entries
}

func TestOnlyAnAdminDeletesTrunksAndChangesTags(t *testing.T) {
	t.Parallel()
	repository, admin := newReleasedRepository(t)
	bob := repository.Clone("bob", "b")
	first, refs := bob.GetRevision("HEAD"), bob.RunGit("ls-remote", "origin")
	bob.CommitFile("notes.txt", "t1")

	bob.RunExpectingFailure("only an admin", "git", "push", "origin", ":main", ":release/1.0", ":v1.0")
	for _, refspec := range []string{":main", ":release/1.0", ":v1.0", "+HEAD:refs/tags/v1.0"} {
		bob.RunExpectingFailure("only an admin", "git", "push", "-o", "bulk", "origin", refspec)
	}
	require.Equal(t, refs, bob.RunGit("ls-remote", "origin"))
	require.Empty(t, listRefAudit(t, repository))
	bob.RunGit("push", "origin", "HEAD:refs/tags/v1.1")

	second := admin.CommitFile("notes.txt", "t2")
	admin.RunGit("push", "origin", "+HEAD:refs/tags/v1.0")
	admin.RunGit("push", "origin", ":release/1.0", ":refs/tags/v1.0")
	require.Equal(t, []string{
		"admin delete_ref refs/heads/release/1.0 " + first,
		"admin delete_ref refs/tags/v1.0 " + second,
		"admin force_update refs/tags/v1.0 " + first,
	}, listRefAudit(t, repository))
}

func TestForcedUpdatesAndDeletionsAreAuditedAndRecoverable(t *testing.T) {
	t.Parallel()
	repository, _ := newReleasedRepository(t)
	alice := repository.Clone("alice", "a")
	pushBranches(alice, "props", "lighting")
	props, lighting := alice.GetRevision("props"), alice.GetRevision("lighting")
	alice.RunGit("push", "origin", "main:refs/review/1")
	alice.RunGit("push", "origin", "props:refs/review/1")
	require.Empty(t, listRefAudit(t, repository), "creations and fast-forwards are not audited")

	alice.RunGit("push", "origin", ":props", "+main:lighting", "+main:refs/review/1")

	require.Equal(t, []string{
		"alice delete_ref refs/heads/props " + props,
		"alice force_update refs/heads/lighting " + lighting,
		"alice force_update refs/review/1 " + props,
	}, listRefAudit(t, repository))
	carol := repository.Clone("carol", "c")
	carol.RunGit("fetch", "origin", props, lighting)
	carol.RunGit("push", "origin", props+":refs/heads/props", lighting+":refs/heads/lighting")
}

func TestMirrorAndPruneLeaveOtherUsersBranches(t *testing.T) {
	t.Parallel()
	repository, admin := newReleasedRepository(t)
	bob, staleMirror := repository.Clone("bob", "b"), repository.Clone("bob", "b", "--mirror")
	pushBranches(repository.Clone("alice", "a"), "props", "lighting")
	bob.RunGit("branch", "release/1.0", "origin/release/1.0")
	refs := bob.RunGit("ls-remote", "origin")

	bob.RunExpectingFailure("--mirror", "git", "push", "--mirror")
	admin.RunExpectingFailure("--mirror", "git", "push", "--mirror")
	staleMirror.RunExpectingFailure("lighting, props", "git", "push")
	bob.RunExpectingFailure("-o bulk", "git", "push", "--prune", "origin", "refs/heads/*:refs/heads/*")
	require.Equal(t, refs, bob.RunGit("ls-remote", "origin"))

	bob.RunGit("push", "-o", "bulk", "origin", ":props", ":lighting")
	require.Len(t, listRefAudit(t, repository), 2)
}

func TestLandedBranchesOfOtherUsersCanBeDeletedTogether(t *testing.T) {
	t.Parallel()
	repository, _ := newReleasedRepository(t)
	alice := repository.Clone("alice", "a")
	pushBranches(alice, "props", "lighting")
	alice.RunGit("merge", "props")
	alice.RunGit("push", "origin", "HEAD:main")

	repository.Clone("bob", "b").RunGit("push", "origin", ":props", ":lighting")

	require.Len(t, listRefAudit(t, repository), 2)
}
