package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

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
		"git switch --detach origin/fix && git switch -c fix",
		"git switch main && git switch --no-track -C fix origin/release",
	} {
		bob.Run("sh", "-c", command)
		bob.RunGit("lfs", "lock", harbor)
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

	alice.runCure(alice.RunExpectingFailure("git causal lock", "git", "lfs", "lock", docks))

	alice.RunExpectingFailure("carol", "git", "lfs", "lock", harbor)
	s.expectLocks(docks+":alice", harbor+":carol")
}

func TestStatusDoesNotUseTheScopeOfAnotherBranchOfTheSameName(t *testing.T) {
	s := newStudio(t)
	s.pushFixOfRelease()
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("switch", "-c", "fix")

	require.Contains(t, bob.runCausal("status", harbor), "carol")
	bob.expectStatus()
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

func TestBranchThatIsResetToACommitIDJoinsTheScopeOfThatCommit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ command, expectedScope string }{
		"switch": {"git switch -C fix $(git rev-parse main)", "default"},
		"branch": {"git branch --force fix $(git rev-parse main) && git switch fix", "default"},
		"reset":  {"git switch fix && git reset --hard $(git rev-parse main)", "default"},
		"rewind": {"git switch fix && git reset --hard $(git rev-parse HEAD~)", "release"},
		"undone": {"git switch fix && git reset --hard $(git rev-parse main) && git reset --hard ORIG_HEAD", "release"},
		// Earlier releases ran this command to update a branch.
		"legacy move": {"git switch fix && git checkout -B fix $(git rev-parse main)", "release"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.runCausal("scope", "create", "release")
			alice.submitTextFile("next.txt")
			alice.RunGit("switch", "-c", "fix", "origin/release")
			alice.submitTextFile("fix.txt")
			alice.RunGit("push", "origin", "--delete", "fix")
			alice.RunGit("switch", "main")

			alice.Run("sh", "-c", test.command)

			require.Contains(t, alice.runCausal("lock", harbor), "scope "+test.expectedScope)
		})
	}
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
	t.Parallel()
	for name, command := range map[string]string{
		"detached":  "git switch --detach",
		"same name": "git switch main && git branch -D release && git update-ref -d refs/remotes/origin/release && git switch -c release",
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			bob := s.joinWithClone("bob", "a")
			bob.RunGit("lfs", "lock", harbor)
			bob.RunGit("switch", "-c", "release")
			bob.RunGit("push", "-u", "-o", "scope=release", "origin", "release")
			bob.RunGit("lfs", "lock", harbor)
			bob.Run("sh", "-c", command)

			const advice = "scope release:  git lfs unlock --id "
			_, remainder, _ := strings.Cut(bob.RunExpectingFailure(advice, "git", "lfs", "unlock", harbor), advice)
			bob.RunGit("lfs", "unlock", "--id", strings.Fields(remainder)[0])

			s.expectLocks(harbor + ":bob")
			s.joinWithClone("carol", "a").expectRefusal(exitHeld, "lock", harbor)
		})
	}
}

// reuseNameOfReleaseBranch returns bob's clone, on a branch fix of the scope release that connectCommand has connected to the
// server's. That one is then deleted, and carol pushes her own fix in the scope default. alice holds harbor in the release.
func (s *studio) reuseNameOfReleaseBranch(connectCommand string) artist {
	alice, carol := s.joinWithClone("alice", "a"), s.joinWithClone("carol", "a")
	alice.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release")
	alice.submitTextFile("release.txt")
	alice.runCausal("lock", harbor)
	bob := s.joinWithClone("bob", "a")
	bob.Run("sh", "-c", "git switch release && git switch -c fix && "+connectCommand)
	carol.Run("sh", "-c", "git push origin --delete fix && git switch -c fix")
	carol.submitTextFile("carol.txt")
	return bob
}

func TestPushedBranchDoesNotFollowItsNameIntoAnotherScope(t *testing.T) {
	t.Parallel()
	const checkout = "git push origin fix && git switch main && git branch -D fix && git switch fix && "
	for name, command := range map[string]string{
		"submit":              "git causal submit",
		"stock push":          "git push -u origin fix",
		"no upstream":         "git push origin fix",
		"checkout and status": checkout + "git causal status",
		"checkout and lock":   checkout + "git causal lock " + docks + " && git causal unlock " + docks,
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			bob := s.reuseNameOfReleaseBranch(command)
			bob.CommitFile("bob.txt", "bob\n")

			bob.RunExpectingFailure("git causal lock", "git", "lfs", "lock", harbor)
			bob.expectRefusal(exitUsage, "lock", harbor)
			require.Contains(t, bob.runCausal("status"), "in scope release")
			bob.runCure(bob.expectRefusal(exitUsage, "submit"))

			bob.expectRefusal(exitHeld, "lock", harbor)
			require.Contains(t, bob.runCausal("submit"), "Branch fix-bob is in scope release")
			s.expectLocks(harbor + ":alice")
			bob.RunGit("fetch")
			require.Equal(t, "bob", bob.RunGit("show", "origin/fix-bob:bob.txt"))
			require.NotContains(t, bob.RunGit("ls-tree", "origin/fix"), "release.txt")
		})
	}
}

func TestAdvisedRenameKeepsTheScopeThatAPushOptionChose(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release")
	alice.runCausal("lock", harbor)
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("switch", "-c", "fix")
	bob.CommitFile("bob.txt", "bob\n")
	bob.RunGit("push", "-u", "-o", "scope=release", "origin", "fix")
	alice.Run("sh", "-c", "git push origin :fix && git push origin main:refs/heads/fix")

	bob.runCure(bob.expectRefusal(exitUsage, "lock", harbor))

	bob.expectRefusal(exitHeld, "lock", harbor)
	require.Contains(t, bob.runCausal("submit"), "Branch fix-bob is in scope release")
	require.Equal(t, s.getTip("main"), s.getTip("release"))
}

func TestLocalBranchChangesItsScopeOnlyWithItsOrigin(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ command, expectedScope string }{
		"new checkout":           {"git switch main && git branch -D fix && git switch fix", "default"},
		"reset to pushed branch": {"git reset --hard origin/fix", "default"},
		"reset to other trunk":   {"git switch -C fix origin/main", "default"},
		"advised upstream":       {"git branch --set-upstream-to=origin/fix && git config --unset branch.fix.causalscope", "default"},
		"child of pushed branch": {"git switch --no-track -c child origin/fix", "default"},
		"child of reset branch":  {"git reset --hard origin/fix && git switch -c child", "default"},
		"child of local branch":  {"git switch -c child", "release"},
		"renamed":                {"git branch --move renamed", "release"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			bob := s.reuseNameOfReleaseBranch("git causal submit")

			bob.Run("sh", "-c", "git fetch && "+test.command)

			bob.runCausal("lock", docks)
			locks, _, err := s.NewClient("bob", "a").ListLocks(t.Context(), client.LockFilter{Owner: "bob"})
			require.NoError(t, err)
			require.Len(t, locks, 1)
			require.Equal(t, test.expectedScope, locks[0].Scope)
		})
	}
}

func TestProvisionalBranchDoesNotFollowItsNameIntoAnotherScope(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{"submit": "git causal submit", "stock push": "git push -u -o scope=release origin fix"} {
		t.Run(name, func(t *testing.T) {
			s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
			bob, carol := s.joinWithClone("bob", "c"), s.joinWithClone("carol", "a")
			bob.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release && git switch -c fix")
			bob.CommitFile("bob.txt", "bob\n")
			s.cutOffOfficeC(bob)
			carol.RunGit("switch", "-c", "fix")
			carol.submitTextFile("carol.txt")
			require.Contains(t, bob.Run("sh", "-c", command+" 2>&1"), "provisional")
			s.reconnectOfficeC()

			bob.RunExpectingFailure("another branch named fix", "git", "causal", "lock", harbor)
			bob.RunExpectingFailure("another branch named fix", "git", "causal", "submit")

			bob.Run("sh", "-c", "git branch --move fix-bob && git branch --unset-upstream")
			bob.runCausal("submit")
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
			bob.Run("sh", "-c", "git push -o scope=release origin main:refs/heads/release && git switch -c fix")
			bob.submitTextFile("fix.txt")

			bob.Run("sh", "-c", "git branch "+option+" backport && git switch backport && git branch --set-upstream-to=origin/release")

			require.Contains(t, bob.runCausal("lock", harbor), "scope release")
		})
	}
}

func TestResetBeforeTheReuseOfANameDoesNotChangeTheScope(t *testing.T) {
	s := newStudio(t)
	bob, carol := s.joinWithClone("bob", "a"), s.joinWithClone("carol", "a")
	bob.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release && git switch -c fix && git causal submit")
	bob.CommitFile("discarded.txt", "discarded\n")
	bob.RunGit("reset", "--hard", "origin/fix")
	bob.submitTextFile("fix.txt")
	carol.Run("sh", "-c", "git push origin --delete fix && git switch -c fix")
	carol.submitTextFile("carol.txt")

	bob.RunExpectingFailure("another branch named fix", "git", "causal", "lock", harbor)
}

func TestCloneDoesNotRecordTheScopeThatACutOffReplicaInfers(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	bob := s.joinWithClone("bob", "c")
	bob.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release && git switch -c fix")
	s.cutOffOfficeC(bob)
	_, err := s.NewClient("bob", "a").RegisterBranch(t.Context(),
		api.RegisterBranchRequest{Name: "fix", Parent: "release", BaseRevision: bob.GetRevision("HEAD")})
	require.NoError(t, err)
	bob.CommitFile("fix.txt", "fix\n")
	require.Contains(t, bob.RunGit("push", "-u", "origin", "fix"), "provisional")

	s.reconnectOfficeC()

	s.expectReleaseScope("fix")
	bob.runCausal("lock", harbor)
	require.Contains(t, bob.runCausal("status"), "in scope release")
}
