package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// joinWithCloneOptions is joinWithClone with further options of the command.
func (s *studio) joinWithCloneOptions(user string, options ...string) artist {
	a := artist{s.cluster.NewUserShell(user), s.t}
	a.runCausal(append([]string{"clone", s.GetURL("a"), "game"}, options...)...)
	return a.enter("game")
}

func (a artist) submitTextFile(path string) {
	a.t.Helper()
	a.WriteFile(path, path)
	a.runCausal("submit", "-m", "Add "+path, path)
}

func TestBranchFromATagOfAnOwnCommitJoinsTheScopeOfThatCommit(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.runCausal("scope", "create", "release")
	alice.RunGit("switch", "release")
	alice.submitTextFile("version.txt")
	alice.RunGit("push", "origin", "HEAD:refs/tags/v1")
	studio.joinWithCloneOptions("bob", "--branch", "release").runCausal("lock", harbor)

	laptop := studio.joinWithCloneOptions("alice", "--single-branch")
	laptop.RunGit("fetch", "--tags")
	laptop.RunGit("switch", "-c", "fix", "v1")
	require.Contains(t, laptop.expectRefusal(exitHeld, "lock", harbor), "scope release")
}

func TestBranchFromHeadJoinsTheScopeOfItsForkPoint(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ command, directory string }{
		"worktree": {"git worktree add ../fix", "../fix"},
		"branch":   {"git branch fix && git worktree add ../fix fix", "../fix"},
		"rename":   {"git switch -c draft && git branch --move fix", "."},
	} {
		t.Run(name, func(t *testing.T) {
			alice := newStudio(t).joinWithClone("alice", "a")
			alice.runCausal("scope", "create", "release")
			alice.RunGit("switch", "release")
			alice.submitTextFile("version.txt")
			alice.Run("sh", "-c", testCase.command)
			require.Contains(t, alice.enter(testCase.directory).runCausal("lock", harbor), "Branch fix shares the locks of scope release.")
		})
	}
}

func TestDeletedBranchThatIsResetToAnotherScopeAsksWhichScopeHasItsName(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{
		"start point": "git switch -C fix main", "HEAD": "git switch -C fix", "reset": "git switch fix && git reset --hard origin/main",
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			studio.join("bob", "a").runCausal("lock", harbor)
			alice := studio.joinWithClone("alice", "a")
			alice.runCausal("scope", "create", "release")
			alice.RunGit("switch", "-c", "fix", "origin/release")
			alice.submitTextFile("fix.txt")
			alice.RunGit("push", "origin", "fix:release")
			alice.RunGit("push", "origin", "--delete", "fix")
			alice.RunGit("switch", "main")
			alice.submitTextFile("next.txt")
			alice.Run("sh", "-c", command)

			alice.Run("sh", "-c", listCures(alice.expectRefusal(exitRefused, "lock", harbor))[2])

			require.Contains(t, alice.expectRefusal(exitHeld, "lock", harbor), "locked by bob on branch main")
		})
	}
}

func TestNewBranchIsNotTakenForAPushedBranchOfTheSameName(t *testing.T) {
	t.Parallel()
	for _, option := range []string{"--single-branch", "--all"} {
		t.Run(option, func(t *testing.T) {
			studio := newStudio(t)
			carol := studio.joinWithClone("carol", "a")
			carol.runCausal("scope", "create", "release")
			carol.submitTextFile("next.txt")
			carol.runCausal("lock", harbor)
			alice := studio.joinWithClone("alice", "a")
			alice.RunGit("switch", "-c", "fix", "origin/release")
			alice.submitTextFile("fix.txt")

			bob := studio.joinWithCloneOptions("bob", option)
			bob.RunGit("switch", "-c", "fix")
			bob.expectRefusal(exitUsage, "lock", harbor)
			bob.WriteFile(notes, "bob's notes")
			refusal := bob.expectRefusal(exitUsage, "submit", "-m", "Edit")
			require.Contains(t, alice.RunGit("ls-remote", "origin", "fix"), alice.GetRevision("HEAD"))

			bob.runCure(refusal)
			bob.expectRefusal(exitHeld, "lock", harbor)
			bob.runCausal("submit", "-m", "Edit")
			studio.expectPushed("fix-bob", notes, "bob's notes")

			bob.RunGit("switch", "-c", "fix")
			bob.Run("sh", "-c", listCures(bob.expectRefusal(exitUsage, "submit"))[1])
			bob.runCausal("submit")
			studio.expectPushed("fix", notes, "bob's notes")
			studio.expectPushed("fix", "fix.txt", "fix.txt")
		})
	}
}

func TestLockedEditLandsAfterAnotherUserTakesTheNameOfItsBranch(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "a")
	bob.RunGit("switch", "-c", "fix")
	bob.runCausal("lock", harbor)
	bob.WriteFile(harbor, "harbor v1")
	studio.startBranch("alice", "fix", "main").submitTextFile("fix.txt")

	bob.runCure(bob.expectRefusal(exitUsage, "submit", "-m", "Edit"))
	bob.runCausal("submit", "-m", "Edit")
	studio.expectPushed("fix-bob", harbor, "harbor v1")
	studio.expectPushed("fix", harbor, "harbor v0")
	studio.expectLocks()
}
