package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// getLockScope returns the scope of bob's only lock of path.
func (s *studio) getLockScope(path string) string {
	s.t.Helper()
	locks, _, err := s.NewClient("bob", "a").ListLocks(s.t.Context(), client.LockFilter{Owner: "bob", Path: path})
	require.NoError(s.t, err)
	require.Len(s.t, locks, 1)
	return locks[0].Scope
}

// pushFixOfRelease creates the branch fix in the scope release. Then main advances, and carol holds harbor there.
func (s *studio) pushFixOfRelease() {
	carol := s.joinWithClone("carol", "a")
	carol.runCausal("scope", "create", "release")
	carol.RunGit("push", "-o", "scope=release", "origin", "origin/release:refs/heads/fix")
	carol.edit(docks, "docks v1")
	carol.runCausal("lock", harbor)
}

func TestStockLockDoesNotUseTheScopeOfAnotherBranchOfTheSameName(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ cloneOption, command string }{
		"single branch": {"--single-branch", "git switch -c fix"},
		"from HEAD":     {"--all", "git switch -c fix"},
		"with upstream": {"--all", "git switch -c fix origin/main"},
		"from a tag":    {"--all", "git tag start && git switch -c fix start"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			s.pushFixOfRelease()
			bob := s.joinWithCloneOptions("bob", test.cloneOption)
			bob.Run("sh", "-c", test.command)

			bob.RunExpectingFailure("git causal lock", "git", "lfs", "lock", harbor)

			bob.runCure(bob.expectRefusal(exitUsage, "lock", harbor))
			bob.expectRefusal(exitHeld, "lock", harbor)
			bob.RunGit("lfs", "lock", docks)
			s.expectLocks(docks+":bob", harbor+":carol")
		})
	}
}

func TestStockLockUsesTheScopeOfAPushedBranchThatHasNoUpstream(t *testing.T) {
	s := newStudio(t)
	s.pushFixOfRelease()
	bob := s.joinWithClone("bob", "a")
	for _, command := range []string{
		"git switch -c own && git push -o scope=experiment origin own",
		"git switch -c fix origin/release",
	} {
		bob.Run("sh", "-c", command)
		bob.RunGit("lfs", "lock", harbor)
		require.NotEqual(t, api.DefaultScope, s.getLockScope(harbor))
		bob.RunGit("lfs", "unlock", harbor)
	}
	s.expectLocks(harbor + ":carol")
}

func TestStockLockDoesNotUseTheScopeOfADeletedUnpushedBranch(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.abandonReleaseBranch()
	s.joinWithClone("carol", "a").runCausal("lock", harbor)
	alice.RunGit("switch", "-c", "hotfix")

	alice.runCure(alice.RunExpectingFailure("could join default or release", "git", "lfs", "lock", docks))

	alice.RunGit("lfs", "lock", docks)
	alice.RunExpectingFailure("carol", "git", "lfs", "lock", harbor)
	s.expectLocks(docks+":alice", harbor+":carol")
}

func TestStatusDoesNotUseTheScopeOfAnotherBranchOfTheSameName(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		s.pushFixOfRelease()
		bob := s.joinWithClone("bob", "a")
		bob.Run("sh", "-c", command)

		require.Contains(s.t, bob.runCausal("status", harbor), "carol")
		bob.expectStatus()
	}, "git switch -c fix", "git tag start && git switch -c fix start", "git switch -c fix $(git rev-parse HEAD)")
}

func TestCloneWithoutSetupCannotLockInTheScopeOfAnotherBranchOfTheSameName(t *testing.T) {
	s := newStudioRequiringBase(t)
	s.pushFixOfRelease()
	bob := s.joinWithDefaults()
	bob.RunGit("switch", "-c", "fix")

	bob.runCure(bob.RunExpectingFailure("git causal setup", "git", "lfs", "lock", harbor))

	bob.RunExpectingFailure("other history", "git", "lfs", "lock", harbor)
	s.expectLocks(harbor + ":carol")
}

func TestLockAsksIfTheForkPointIsInTwoScopes(t *testing.T) {
	t.Parallel()
	for cureIndex, expectedScope := range []string{api.DefaultScope, "release"} {
		t.Run(expectedScope, func(t *testing.T) {
			s := newStudio(t)
			bob := s.joinWithCloneOptions("bob", "--single-branch")
			bob.runCausal("scope", "create", "release")
			bob.RunGit("switch", "-c", "fix")

			refusal := bob.expectRefusal(exitRefused, "lock", harbor)
			require.Contains(t, refusal, "could join default or release")
			bob.Run("sh", "-c", listCures(refusal)[cureIndex])

			bob.edit(harbor, "harbor v1")
			branch, _, err := s.NewClient("bob", "a").GetBranch(t.Context(), "fix")
			require.NoError(t, err)
			require.Equal(t, expectedScope, branch.Scope)
		})
	}
}

func TestReleaseIsNoChoiceAtItsCutCommitIfOnlyMainHasARefThere(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		command     string
		isAmbiguous bool
	}{
		"only main":             {"true", false},
		"tag":                   {"git tag --annotate --message Cut v1", true},
		"local release":         {"git branch release", true},
		"branch of the release": {"git branch other && git branch --set-upstream-to=origin/release other", true},
		"main has moved on":     {"git switch main && git commit --allow-empty -m Next && git push && git switch fix", true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.Run("sh", "-c", "git causal scope create release && git switch release")
			alice.submitTextFile("version.txt")
			bob := s.joinWithClone("bob", "a")
			bob.Run("sh", "-c", "git switch -c fix && "+test.command)

			if test.isAmbiguous {
				bob.expectRefusal(exitRefused, "lock", harbor)
				bob.RunExpectingFailure("could join default or release", "git", "lfs", "lock", harbor)
				return
			}
			require.Contains(t, bob.runCausal("status"), "in scope default")
			bob.RunGit("lfs", "lock", docks)
			require.Equal(t, api.DefaultScope, s.getLockScope(docks))
			bob.RunGit("switch", "-c", "other")
			require.Contains(t, bob.runCausal("lock", harbor), "scope default")
		})
	}
}

func TestBranchKeepsTheScopeOfItsLocksAfterAReleaseIsCutAtItsForkPoint(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("switch", "-c", "fix")
	bob.RunGit("lfs", "lock", harbor)
	s.joinWithClone("alice", "a").runCausal("scope", "create", "release")

	bob.runCausal("lock", docks)
	bob.CommitFile(harbor, "harbor v1")

	require.Contains(t, bob.RunGit("push", "-u", "origin", "fix"), "Branch fix is in scope default.")
}

func TestArchivedScopeClaimsNeitherANameNorAForkPoint(t *testing.T) {
	s := newStudio(t)
	admin := s.joinWithClone("admin", "a")
	admin.Run("sh", "-c", "git causal scope create release && git push -o scope=release origin main:refs/heads/fix && git push origin :fix")
	admin.runCausal("scope", "archive", "release")
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("switch", "-c", "fix")

	require.Contains(t, bob.runCausal("lock", harbor), "scope default")
}

func TestStockLockAndUnlockWorkOnAnUnpushedBranchWhoseParentWasDeleted(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		bob := s.joinWithClone("bob", "a")
		bob.RunGit("lfs", "lock", harbor)
		bob.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release && "+command)

		bob.RunGit("lfs", "lock", docks)
		require.Equal(s.t, "release", s.getLockScope(docks))
		bob.RunGit("lfs", "lock", harbor)
		bob.RunGit("lfs", "unlock", harbor)

		require.Equal(s.t, api.DefaultScope, s.getLockScope(harbor))
	}, "git commit --allow-empty -m Release && git push && git switch -c parent && git switch -c fix && git branch -D parent",
		"git push -o scope=release origin HEAD:refs/heads/parent && git switch -c fix origin/parent && git push origin :parent")
}

func TestStockUnlockWithoutSetupAsksOnAnUnpushedBranchOrADetachedHead(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		bob := s.join("bob", "a")
		bob.RunGit("lfs", "lock", harbor)
		bob.Run("sh", "-c", "git switch -c release && git commit --allow-empty -m Release && git push -o scope=release origin release && "+command)

		_, err := bob.TryRun("git", "lfs", "unlock", harbor)

		require.Error(s.t, err)
		locks, _, err := s.NewClient("bob", "a").ListLocks(s.t.Context(), client.LockFilter{})
		require.NoError(s.t, err)
		require.Len(s.t, locks, 1)
		bob.runCure(bob.RunExpectingFailure("scope default", "git", "lfs", "unlock", "--id", locks[0].ID))
		s.expectLocks()
	}, "git switch -c unpushed", "git switch --detach")
}

func TestStockUnlockOnAnUnpushedBranchOrADetachedHeadStaysInItsScope(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("lfs", "lock", harbor)
	bob.RunGit("switch", "-c", "release")
	bob.CommitFile("version.txt", "1.0\n")
	bob.RunGit("push", "-u", "-o", "scope=release", "origin", "release")
	for _, option := range []string{"--create=unpushed", "--detach"} {
		bob.RunGit("switch", "release")
		bob.RunGit("lfs", "lock", harbor)
		bob.RunGit("switch", option)

		bob.RunGit("lfs", "unlock", harbor)
		bob.RunExpectingFailure("no matching locks", "git", "lfs", "unlock", harbor)

		s.expectLocks(harbor + ":bob")
	}
	s.joinWithClone("carol", "a").expectRefusal(exitHeld, "lock", harbor)
}

func TestStockUnlockWithoutSetupStaysInTheScopeOfAPushedBranch(t *testing.T) {
	s := newStudio(t)
	bob := s.join("bob", "a")
	bob.RunGit("lfs", "lock", harbor)
	bob.RunGit("switch", "-c", "release")
	bob.RunGit("push", "-u", "-o", "scope=release", "origin", "release")

	_, err := bob.TryRun("git", "lfs", "unlock", harbor)

	require.Error(t, err)
	locks, _, err := s.NewClient("bob", "a").ListLocks(t.Context(), client.LockFilter{})
	require.NoError(t, err)
	require.Len(t, locks, 1)
	bob.runCure(bob.RunExpectingFailure("scope default", "git", "lfs", "unlock", "--id", locks[0].ID))
	s.expectLocks()
}

func TestBranchThatIsResetToACommitOfAnotherScopeDoesNotLockInItsOldOne(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		bob := s.joinWithClone("bob", "a")
		bob.runCausal("scope", "create", "release")
		bob.submitTextFile("next.txt")
		bob.Run("sh", "-c", "git switch -c fix origin/release && git causal lock "+docks+" && "+command)

		bob.RunExpectingFailure("of another scope", "git", "lfs", "lock", harbor)
		bob.runCure(bob.expectRefusal(exitRefused, "lock", harbor))

		require.Contains(s.t, bob.runCausal("lock", harbor), "scope default")
	}, "git switch -C fix $(git rev-parse main)", "git reset --hard $(git rev-parse main)")
}

func TestUnpushedBranchThatIsFastForwardedToAReleaseCanBringItIntoItsUpstreamsScope(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.Run("sh", "-c", "git causal scope create release && git switch release")
	bob.edit(harbor, "release fix")
	bob.Run("sh", "-c", "git switch -c port origin/main && git merge release")

	bob.Run("sh", "-c", listCures(bob.expectRefusal(exitRefused, "lock", harbor))[1])

	bob.runCausal("lock", harbor)
	require.Equal(t, api.DefaultScope, s.getLockScope(harbor))
	bob.RunGit("push")
}

func TestStockRequestsUseTheScopeOfAPushedBranchThatMatchesAPattern(t *testing.T) {
	s := newStudio(t)
	s.joinWithClone("admin", "a").runCausal("scope", "patterns", "add", "release/*")
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("lfs", "lock", harbor)
	bob.RunGit("switch", "-c", "release/2")
	bob.RunGit("push", s.GetURL("a"), "release/2")
	bob.RunGit("update-ref", "-d", "refs/remotes/origin/release/2")

	bob.RunGit("lfs", "lock", harbor)
	bob.RunGit("lfs", "unlock", harbor)

	s.expectLocks(harbor + ":bob")
	s.joinWithClone("carol", "a").expectRefusal(exitHeld, "lock", harbor)
}

func TestStockUnlockRefusesAnAmbiguousScope(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		s.joinWithClone("alice", "a").runCausal("scope", "create", "release")
		bob := s.joinWithClone("bob", "a")
		bob.RunGit("lfs", "lock", harbor)
		bob.RunGit("switch", "release")
		bob.RunGit("lfs", "lock", harbor)
		bob.Run("sh", "-c", command)

		const advice = "scope release:  git lfs unlock --id "
		_, remainder, _ := strings.Cut(bob.RunExpectingFailure(advice, "git", "lfs", "unlock", harbor), advice)
		bob.RunGit("lfs", "unlock", "--id", strings.Fields(remainder)[0])

		s.expectLocks(harbor + ":bob")
		s.joinWithClone("carol", "a").expectRefusal(exitHeld, "lock", harbor)
	}, "git switch --detach", "git switch -c unpushed",
		"git switch main && git branch -D release && git update-ref -d refs/remotes/origin/release && git switch -c release")
}

// deleteReleaseBranch returns bob's clone, on a branch fix of the scope release that connectCommand has
// connected to the server's. That one is then deleted. alice holds harbor in the release.
func (s *studio) deleteReleaseBranch(connectCommand string) (bob, carol artist) {
	alice, carol := s.joinWithClone("alice", "a"), s.joinWithClone("carol", "a")
	alice.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release")
	alice.submitTextFile("release.txt")
	alice.runCausal("lock", harbor)
	carol.submitTextFile("main.txt")
	bob = s.joinWithClone("bob", "a")
	bob.Run("sh", "-c", "git switch release && git switch -c fix && "+connectCommand)
	carol.Run("sh", "-c", "git push origin --delete fix && git switch -c fix")
	return bob, carol
}

func TestBranchOfAnotherScopeCannotTakeTheNameOfADeletedBranch(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		bob, carol := s.deleteReleaseBranch(command)

		carol.RunExpectingFailure("A deleted branch of scope release had the name fix", "git", "push", "-u", "origin", "fix")
		carol.runCure(carol.expectRefusal(exitRefused, "lock", harbor))
		require.Contains(s.t, carol.runCausal("lock", harbor), "scope default")

		bob.RunGit("fetch", "--prune")
		bob.expectRefusal(exitHeld, "lock", harbor)
		require.Contains(s.t, bob.runCausal("status"), "in scope release")
		bob.submitTextFile("bob.txt")
		s.expectReleaseScope("fix")
	}, "git causal submit", "git push origin fix", "git push origin fix && git switch main && git branch -D fix && git switch fix",
		"git push -u origin fix && git commit --allow-empty -m Discarded && git reset --hard origin/fix")
}

func TestNameThatIsCreatedAgainAtACommitOfBothScopesKeepsItsScope(t *testing.T) {
	s := newStudio(t)
	bob, carol := s.joinWithClone("bob", "a"), s.joinWithClone("carol", "a")
	bob.Run("sh", "-c", "git causal scope create release && git switch -c fix origin/release && git causal submit && git reset --hard origin/fix")
	carol.Run("sh", "-c", "git push origin --delete fix && git push origin main:refs/heads/fix")
	bob.RunGit("fetch")

	bob.runCausal("lock", harbor)

	require.Equal(t, "release", s.getLockScope(harbor))
}

func TestPushOptionMovesTheNameOfADeletedBranchToAnotherScope(t *testing.T) {
	s := newStudio(t)
	bob, carol := s.deleteReleaseBranch("git causal submit")
	carol.Run("sh", "-c", listCures(carol.expectRefusal(exitRefused, "lock", harbor))[2])

	bob.RunExpectingFailure("of another scope", "git", "lfs", "lock", docks)
	bob.expectRefusal(exitRefused, "lock", docks)
	bob.Run("sh", "-c", "git fetch && git reset --hard origin/fix")

	bob.RunGit("lfs", "lock", docks)
	require.Equal(t, api.DefaultScope, s.getLockScope(docks))
}

func TestProvisionalBranchDoesNotFollowItsNameIntoAnotherScope(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{"submit": "git causal submit", "stock push": "git push -u -o scope=release origin fix"} {
		t.Run(name, func(t *testing.T) {
			s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
			bob, carol := s.joinWithClone("bob", "c"), s.joinWithClone("carol", "a")
			bob.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release && git switch -c fix origin/release")
			bob.CommitFile("bob.txt", "bob\n")
			s.cutOffOfficeC(bob)
			carol.RunGit("switch", "-c", "fix", "origin/main")
			carol.submitTextFile("carol.txt")
			require.Contains(t, bob.Run("sh", "-c", command+" 2>&1"), "provisional")
			s.reconnectOfficeC()

			bob.RunExpectingFailure("another branch named fix", "git", "causal", "lock", harbor)
			bob.runCure(bob.RunExpectingFailure("another branch named fix", "git", "causal", "submit"))

			s.expectReleaseScope("fix-bob")
			bob.RunGit("fetch")
			require.Equal(t, "bob", bob.RunGit("show", "origin/fix-bob:bob.txt"))
			require.NotContains(t, bob.RunGit("ls-tree", "origin/fix"), "bob.txt")
		})
	}
}

func TestCopiedOrRenamedBranchJoinsTheScopeOfItsNewUpstream(t *testing.T) {
	t.Parallel()
	for _, option := range []string{"--copy", "--move"} {
		t.Run(option, func(t *testing.T) {
			s := newStudio(t)
			bob := s.joinWithClone("bob", "a")
			bob.Run("sh", "-c", "git push -o scope=release origin main:refs/heads/release && git switch -c fix origin/main")
			bob.runCausal("submit")

			bob.Run("sh", "-c", "git branch "+option+" backport && git switch backport && git branch --set-upstream-to=origin/release")

			require.Contains(t, bob.runCausal("lock", harbor), "scope release")
		})
	}
}
