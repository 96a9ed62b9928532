package artist_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const junkPath = "junk.txt"

// submitJunkAndEdit returns alice on props, where she has submitted junkPath and then an edit of harbor. main has advanced.
func submitJunkAndEdit(s *studio) artist {
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("switch", "--create", "props")
	alice.CommitFile(junkPath, "junk\n")
	alice.edit(harbor, "harbor v1")
	s.join("bob", "b").edit(docks, "docks v1")
	alice.RunGit("fetch")
	return alice
}

// expectRewriteRefusal returns the commands that a refused submit prints, and checks that it moves no branch.
func (a artist) expectRewriteRefusal() []string {
	a.t.Helper()
	head, pushedRefs := a.GetRevision("HEAD"), a.RunGit("ls-remote", "--heads", "origin")
	refusal := a.expectRefusal(exitLocalEdits, "submit")
	require.Contains(a.t, refusal, "rewritten or dropped pushed commits")
	require.Equal(a.t, head, a.GetRevision("HEAD"))
	require.Equal(a.t, pushedRefs, a.RunGit("ls-remote", "--heads", "origin"))
	require.NotContains(a.t, refusal, "git push")
	return listCures(refusal)
}

func TestSubmitRefusesARewrittenBranchWithWorkingCommands(t *testing.T) {
	t.Parallel()
	for name, rewrite := range map[string]string{
		"drop":   "git rebase --onto origin/main HEAD~",
		"rebase": "git rebase origin/main",
		"reword": "git commit --amend --message Reword",
		"reset":  "git reset --hard origin/main",
		"squash": "git reset --soft HEAD~2 && git commit --message Squash",
		"pull":   "git pull --rebase origin main",
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := submitJunkAndEdit(s)
			pushed := alice.GetRevision("HEAD")
			alice.Run("sh", "-c", rewrite)
			alice.runCausal("lock", crate)
			rewritten := alice.CommitFile(crate, "crate v1")

			alice.Run("sh", "-c", alice.expectRewriteRefusal()[0])

			require.Equal(t, rewritten+"\n"+pushed, alice.RunGit("rev-parse", "HEAD^@"))
			require.Contains(t, alice.RunGit("ls-remote", "origin", "props"), alice.GetRevision("HEAD"))
			s.expectLocks()
		})
	}
}

func TestRewriteRefusalLandsAnAmendedAssetAsANewCommit(t *testing.T) {
	t.Parallel()
	for _, branch := range []string{"main", "props"} {
		t.Run(branch, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.RunGit("checkout", "-B", branch)
			pushed := alice.edit(harbor, "harbor v1")
			alice.runCausal("edit", harbor)
			alice.WriteFile(harbor, "harbor v2")
			alice.RunGit("commit", "--all", "--amend", "--no-edit")
			alice.WriteFile(junkPath, "unfinished\n")
			alice.RunGit("add", junkPath)

			cures := alice.expectRewriteRefusal()

			require.Len(t, cures, 1)
			alice.Run("sh", "-c", cures[0])
			require.Equal(t, junkPath, alice.RunGit("diff", "--cached", "--name-only"))
			require.Equal(t, pushed, alice.RunGit("rev-parse", "HEAD^@"))
			s.expectPushed(branch, harbor, "harbor v2")
			s.expectLocks()
		})
	}
}

func TestMergingARewrittenBranchPublishesNoWithheldCarry(t *testing.T) {
	s := newStudio(t)
	alice := submitJunkAndEdit(s)
	s.startBranch("bob", "crates", "main").edit(crate, "crate v1")
	alice.runCausal("lock", "--sync", crate)
	alice.CommitFile(notes, "new\n")
	alice.RunGit("rebase", "origin/main")

	alice.Run("sh", "-c", alice.expectRewriteRefusal()[0])

	s.expectPushed("props", crate, "crate v0")
	s.expectPushed("props", notes, "new\n")
	alice.expectFile(crate, "crate v1")
	s.expectLocks(crate + ":alice")
}

func TestRewriteRefusalOffersNoForcedPushOverNewerCommits(t *testing.T) {
	s := newStudio(t)
	alice := submitJunkAndEdit(s)
	artist{s.Clone("bob", "a", "--branch", "props"), t}.edit(crate, "crate v1")
	alice.RunGit("rebase", "origin/main")

	refusal := alice.expectRefusal(exitLocalEdits, "submit")

	require.Contains(t, refusal, "newer commits that your branch never had")
	require.Len(t, listCures(refusal), 1)
	alice.runCure(refusal)
	s.expectPushed("props", crate, "crate v1")
}

func TestRewriteRefusalCanUndoADroppedCommitInANewOne(t *testing.T) {
	s := newStudio(t)
	alice := submitJunkAndEdit(s)
	pushed := alice.GetRevision("HEAD")
	alice.RunGit("rebase", "--onto", "HEAD~2", "HEAD~")

	alice.Run("sh", "-c", alice.expectRewriteRefusal()[1])

	require.Equal(t, pushed, alice.RunGit("rev-parse", "origin/props^@"))
	require.Empty(t, alice.RunGit("ls-tree", "origin/props", junkPath))
	s.expectPushed("props", harbor, "harbor v1")
}

func TestRewriteRefusalOffersNoForcedPushOfATrunk(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.edit(harbor, "harbor v1")
	alice.WriteFile(notes, "new\n")
	alice.RunGit("commit", "--all", "--amend", "--no-edit")

	cures := alice.expectRewriteRefusal()

	alice.Run("sh", "-c", cures[0])
	s.expectPushed("main", notes, "new\n")
}

func TestSubmitAfterAResetOfTheTrunkAsksOnlyIfThatDroppedAnOwnSubmit(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.edit(harbor, "harbor v1")
	bob := s.joinWithClone("bob", "a")
	for index, user := range []artist{alice, bob} {
		user.RunGit("reset", "--hard", "HEAD~")
		user.CommitFile(fmt.Sprint(index, ".txt"), "new\n")
	}

	alice.Run("sh", "-c", alice.expectRewriteRefusal()[0])
	require.Contains(t, bob.runCausal("submit"), "keeps the pushed commits that your reset dropped")

	alice.expectFile(harbor, "harbor v1")
	bob.expectFile(harbor, "harbor v1")
}

func TestSubmitAsksAfterAResetToTheSquashedBranch(t *testing.T) {
	s := newStudio(t)
	alice := submitJunkAndEdit(s)
	bob := s.join("bob", "a")
	bob.runCausal("merge", "--squash", "props")
	bob.runCausal("submit")
	alice.RunGit("fetch")
	alice.RunGit("reset", "--hard", "origin/main")
	alice.runCausal("lock", crate)
	alice.CommitFile(crate, "crate v1")

	alice.Run("sh", "-c", alice.expectRewriteRefusal()[0])

	s.expectPushed("props", crate, "crate v1")
}

func TestSubmitThatTheServerRebasesReadsNoBranchReflog(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	s.join("bob", "b").edit(docks, "docks v1")
	alice.CommitFile(notes, "new\n")
	alice.RunGit("commit", "--amend", "--message", "Reword")

	alice.Run("sh", "-c", `GIT_TRACE="$PWD/.git/trace" git causal submit`)

	require.NotRegexp(t, "walk-reflogs.*refs/heads/", alice.ReadFile(".git/trace"))
}

func TestSyncRefusesARewrittenBranch(t *testing.T) {
	s := newStudio(t)
	alice := submitJunkAndEdit(s)
	s.startBranch("bob", "crates", "main").edit(crate, "crate v1")
	alice.RunGit("rebase", "--onto", "origin/main", "HEAD~")

	refusal := alice.expectRefusal(exitLocalEdits, "lock", "--sync", crate)

	require.Empty(t, alice.RunGit("ls-files", junkPath))
	alice.runCure(refusal)
	alice.expectFile(crate, "crate v1")
}

// rescueRebasedEdit returns alice after a rescue of harbor from her rebased branch. The server has refused the copy of
// her retracted edit, and the rescue has asked for a merge of the pushed commits, which had a text conflict.
func rescueRebasedEdit(s *studio) artist {
	alice, bob := s.startBranch("alice", "props", "main"), s.join("bob", "a")
	alice.edit(harbor, "harbor v1")
	alice.runCausal("retract", "--reason", "obsolete", harbor)
	alice.edit(harbor, "harbor v2")
	alice.edit(crate, "crate v1")
	alice.CommitFile(notes, "alice\n")
	alice.runCausal("submit")
	bob.CommitFile(notes, "bob\n")
	bob.runCausal("submit")
	bob.runCausal("lock", "--sync", harbor)
	alice.RunGit("fetch")
	alice.Run("sh", "-c", "git rebase origin/main || { echo both > "+notes+" && git commit --all --no-edit && git rebase --continue; }")
	refusal, err := alice.TryRun("git", "push", "--force-with-lease")
	require.Error(s.t, err)
	require.Contains(s.t, refusal, "git causal rescue "+harbor)
	conflict := alice.RunExpectingFailure(notes, "sh", "-c", listCures(alice.expectRefusal(exitLocalEdits, "rescue", harbor))[0])
	alice.WriteFile(notes, "both\n")
	alice.runCure(alice.RunExpectingFailure("git causal rescue "+harbor, "sh", "-c", listCures(conflict)[0]))
	return alice
}

func TestPushAfterARescueKeepsThePushedEditOfTheRescuedFile(t *testing.T) {
	t.Parallel()
	for name, push := range map[string]func(artist){
		"submit": func(alice artist) { alice.runCausal("submit") },
		"forced": func(alice artist) { alice.RunGit("push", "--force-with-lease") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := rescueRebasedEdit(s)

			push(alice)

			alice.expectFile(harbor, "harbor v2")
			s.expectPushed("props", harbor, "harbor v2")
			s.expectPushed("props", crate, "crate v1")
			s.expectPushed("props", notes, "both\n")
			s.expectLocks(harbor + ":bob")
		})
	}
}

func TestRescueOfARewrittenBranchRestoresNoOtherDroppedChange(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.startBranch("alice", "props", "main"), s.join("bob", "a")
	alice.CommitFile(junkPath, "junk\n")
	alice.edit(crate, "crate v1")
	alice.edit(harbor, "harbor v1")
	alice.CommitFile(notes, "pushed\n")
	alice.runCausal("submit")
	bob.runCausal("lock", "--sync", harbor)
	alice.RunGit("reset", "--hard", "origin/main")
	alice.CommitFile(notes, "rewritten\n")
	alice.CommitFile(harbor, "harbor v2")

	alice.runCausal("rescue", harbor)

	alice.expectFile(harbor, "harbor v1")
	alice.expectFile(crate, "crate v0")
	alice.expectFile(notes, "rewritten\n")
	require.Empty(t, alice.RunGit("ls-files", junkPath))
}

func TestSubmitAcceptsWorkAfterTheOriginalsOfAPushedRebaseWereMergedAgain(t *testing.T) {
	s := newStudio(t)
	alice := submitJunkAndEdit(s)
	bob := artist{s.Clone("bob", "a", "--branch", "props"), t}
	alice.runCausal("setup")
	alice.RunGit("rebase", "origin/main")
	alice.RunGit("push", "--force-with-lease", "origin", "props")
	bob.RunGit("pull", "--no-rebase", "--no-edit")
	bob.RunGit("push")
	alice.RunGit("fetch")
	alice.CommitFile(notes, "new\n")

	alice.runCausal("submit")

	s.expectPushed("props", notes, "new\n")
	alice.RunGit("commit", "--amend", "--message", "Reword")
	alice.expectRewriteRefusal()
}

func TestForcedPushKeepsThePushedEditAfterARescueSquashesTheMergeOfTheOriginals(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.startBranch("alice", "props", "main"), s.join("bob", "a")
	alice.edit(harbor, "harbor v1")
	alice.CommitFile(notes, "alice\n")
	alice.runCausal("submit")
	bob.CommitFile(notes, "bob\n")
	bob.runCausal("submit")
	alice.RunGit("fetch")
	alice.RunGit("rebase", "--strategy-option=theirs", "origin/main")
	alice.RunGit("merge", "--no-edit", "origin/props")

	alice.runCausal("rescue", harbor, notes)
	alice.RunGit("push", "--force-with-lease")

	s.expectPushed("props", harbor, "harbor v1")
}
