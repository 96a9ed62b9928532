package push_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestRefNamesThatClashOrAreReservedAreRefused(t *testing.T) {
	t.Parallel()
	repository, base := repotest.SeedRepository(testcluster.GetShared(t))
	clone := repository.Clone("alice", "a")
	clone.RunGit("push", "origin", "HEAD:refs/heads/props/crate")
	for refspecs, expectedText := range map[string]string{
		"HEAD:refs/heads/props":                 "refs/heads/props/crate exists",
		"HEAD:refs/heads/props/crate/lid":       "refs/heads/props/crate exists",
		"HEAD:refs/heads/x HEAD:refs/heads/x/y": "refs/heads/x exists",
		"HEAD:refs/heads/Props/barrel":          "refs/heads/Props and refs/heads/props differ only in letter case",
		"HEAD:refs/heads/HEAD":                  "not a valid branch name",
		"HEAD:refs/diverged/a/forged":           "can only be deleted",
		"HEAD:refs/replace/" + base:             "cannot be pushed",
		"HEAD:refs/for/main HEAD:refs/heads/x":  "can name no other ref",
		"-o unlok HEAD:refs/heads/x":            `"unlok" is unknown`,
		"-o import HEAD:refs/heads/x":           "needs the admin role",
	} {
		clone.RunExpectingFailure(expectedText, "git", append([]string{"push", "origin"}, strings.Fields(refspecs)...)...)
	}
	clone.RunGit("push", "origin", ":props/crate", "HEAD:refs/heads/props")
	expected := base + "\trefs/heads/main\n" + base + "\trefs/heads/props"
	if listing := clone.RunGit("ls-remote", "--refs", "origin"); listing != expected {
		t.Errorf("refs = %q; expected %q", listing, expected)
	}
}

// A commit that only a tag reaches was never checked, so it is not accepted.
func TestEditReachableFromATagIsStillCheckedOnABranch(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	clone := repository.Clone("alice", "a")
	edit := clone.CommitFile(repotest.HarborMap, "harbor 1")
	clone.RunGit("push", "origin", "HEAD:refs/tags/draft")
	clone.RunGit("remote", "set-url", "origin", repository.GetURL("b"))
	clone.RunExpectingFailure("without holding its lock", "git", "push")
	clone.RunGit("lfs", "lock", repotest.HarborMap)
	clone.RunGit("push")
	repotest.RequireChain(t, repository.NewClient("bob", "c"), repotest.HarborMap, edit)
}

// Git can delete a file in a squash without a conflict, so the user may not know what the lock would publish.
func TestRefusalOfAnUnlockedDeleteNamesTheDelete(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	clone := repository.Clone("alice", "a")
	clone.RunGit("rm", repotest.HarborMap)
	clone.RunGit("commit", "-m", "Squash")
	clone.RunExpectingFailure(repotest.HarborMap+" was deleted or moved without holding its lock", "git", "push")
}

func TestNewBranchAtALaggingReplicaInheritsTheScopeOfItsForkPoint(t *testing.T) {
	t.Parallel()
	cluster, leader, follower := repotest.StartClusterWithFollower(t)
	repository, _ := repotest.SeedRepository(cluster)
	clone := repository.Clone("alice", follower)
	clone.CommitFile(repotest.Script, "release\n")
	clone.CommitFile(repotest.Script, "fix\n")
	// The hook creates the scope after the advertisement, so the follower has not applied it when the pack arrives.
	clone.WriteFile(".git/hooks/pre-push", "#!/bin/sh\ngit push --no-verify -o scope=release "+repository.GetURL(leader)+" HEAD^:refs/heads/release\n")
	clone.Run("chmod", "+x", ".git/hooks/pre-push")
	repotest.DelayLink(cluster, leader, follower)
	clone.RunGit("push", "origin", "HEAD:refs/heads/fix")

	var branch api.Branch
	testcluster.WaitUntil(t, "the leader has the branch", func() bool {
		branch, _, _ = repository.NewClient("alice", leader).GetBranch(t.Context(), "fix")
		return branch.Tip != ""
	})
	if branch.Scope != "release" {
		t.Errorf("scope = %q; expected release", branch.Scope)
	}
}

func TestPatternsChangeOnlyFromTheExpectedList(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	release, hotfix := []api.ScopePattern{{Pattern: "release/*"}}, []api.ScopePattern{{Pattern: "hotfix/*"}}
	_, err := repository.NewClient("admin", "a").SetPatterns(t.Context(), api.SetPatternsRequest{Patterns: release, Expected: []api.ScopePattern{}})
	require.NoError(t, err)
	admin := repository.NewClient("admin", "b")
	_, err = admin.SetPatterns(t.Context(), api.SetPatternsRequest{Patterns: hotfix, Expected: []api.ScopePattern{}})
	testcluster.RequireCode(t, err, api.CodeConflict)
	list, err := admin.SetPatterns(t.Context(), api.SetPatternsRequest{Patterns: hotfix, Expected: release})
	require.NoError(t, err)
	require.Equal(t, hotfix, list.Patterns)
}
