package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// stopAtTextConflict returns a clone in which command has stopped at a conflict in notes. The
// incoming commit also edits docks. The clone holds the lock of harbor.
func stopAtTextConflict(s *studio, command string) artist {
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "b")
	bob.runCausal("lock", harbor)
	bob.CommitFile(notes, "by bob\n")
	alice.runCausal("lock", docks)
	alice.WriteFile(docks, "docks v1")
	alice.WriteFile(notes, "by alice\n")
	alice.runCausal("submit", "-m", "Edit", docks, notes)
	bob.RunGit("fetch")
	_, err := bob.TryRun("git", strings.Fields(command)...)
	require.Error(s.t, err)
	require.NotEmpty(s.t, bob.RunGit("ls-files", "--unmerged"))
	return bob
}

func TestAdvisedAbortKeepsUncommittedEdits(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"pull --rebase", "rebase --apply origin/main", "pull --no-rebase", "causal merge", "cherry-pick origin/main"} {
		t.Run(command, func(t *testing.T) {
			const stagedMap, intendedMap, untrackedMap = "Maps/Staged.umap", "Maps/Intended.umap", "Maps/Untracked.umap"
			bob := stopAtTextConflict(newStudio(t), command)
			advice, _, _ := strings.Cut(listCures(bob.expectRefusal(exitUsage, "submit", "-m", "Light"))[0], " && ")
			// The user goes on working after the advice was printed.
			for _, path := range []string{harbor, stagedMap, intendedMap, untrackedMap} {
				bob.WriteFile(path, "first save of "+path)
			}
			bob.RunGit("add", harbor, stagedMap)
			bob.RunGit("add", "--intent-to-add", intendedMap)
			bob.RunGit("rm", "--quiet", crate)
			bob.WriteFile(harbor, "second save")
			bob.WriteFile("Maps/readme.txt", "edited\n")
			bob.goOffline()

			bob.Run("sh", "-c", advice)

			bob.expectFile(harbor, "second save")
			require.Equal(t, "first save of "+harbor, bob.RunGit("cat-file", "--filters", ":"+harbor))
			for _, path := range []string{stagedMap, intendedMap, untrackedMap} {
				bob.expectFile(path, "first save of "+path)
			}
			bob.expectFile("Maps/readme.txt", "edited\n")
			bob.expectFile(notes, "by bob\n")
			bob.expectFile(docks, "docks v0")
			bob.expectChanges("MM "+harbor, " A "+intendedMap, "A  "+stagedMap, " M Maps/readme.txt", "D  "+crate, "?? "+untrackedMap)
			require.Equal(t, "main", bob.RunGit("branch", "--show-current"))
			require.Empty(t, bob.RunGit("stash", "list"))
		})
	}
}

func TestAbortStashesAnEditOfTheIncomingVersion(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"pull --rebase", "causal merge"} {
		t.Run(command, func(t *testing.T) {
			s := newStudio(t)
			bob := stopAtTextConflict(s, command)
			bob.expectFile(docks, "docks v1")
			bob.WriteFile(docks, "docks v2")

			require.Contains(t, bob.runCausal("abort"), "git stash pop")

			bob.expectFile(docks, "docks v0")
			bob.expectChanges()
			bob.RunGit("pull", "--rebase", "--strategy-option=theirs")
			bob.runCausal("lock", docks)
			bob.RunGit("stash", "pop")
			bob.runCausal("submit", "-m", "Edit the docks", docks)
			s.expectPushed("main", docks, "docks v2")
		})
	}
}

func TestAbortKeepsTheEditsOfAPoppedStash(t *testing.T) {
	bob := stopAtTextConflict(newStudio(t), "pull --rebase")
	bob.runCausal("abort")
	bob.WriteFile(harbor, "stashed")
	bob.WriteFile("Maps/New.umap", "new")
	bob.RunGit("add", "Maps/New.umap")
	bob.RunGit("stash")
	bob.RunExpectingFailure("CONFLICT", "git", "pull", "--rebase")
	bob.WriteFile(notes, "resolved\n")
	bob.RunGit("add", notes)
	bob.RunGit("stash", "pop")

	bob.runCausal("abort")

	bob.expectFile(harbor, "stashed")
	bob.expectFile("Maps/New.umap", "new")
}

func TestAbortKeepsAnEditThatTheRebaseHasCommitted(t *testing.T) {
	bob := stopAtTextConflict(newStudio(t), "pull --rebase")
	bob.runCausal("abort")
	bob.CommitFile(notes, "by bob again\n")
	bob.RunExpectingFailure("CONFLICT", "git", "pull", "--rebase")
	bob.WriteFile(notes, "resolved\n")
	bob.WriteFile(harbor, "saved in the rebase")
	bob.RunGit("add", "--update")
	bob.RunExpectingFailure("CONFLICT", "git", "rebase", "--continue")

	bob.runCausal("abort")

	bob.expectFile(harbor, "saved in the rebase")
	bob.expectChanges("M  " + harbor)
}

func TestAbortStashesAMoveOfTheIncomingVersionWhole(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"git mv", "mv"} {
		t.Run(command, func(t *testing.T) {
			const pier = "Maps/Pier.umap"
			bob := stopAtTextConflict(newStudio(t), "pull --rebase")
			bob.Run("sh", "-c", command+" "+docks+" "+pier)

			bob.runCausal("abort")

			bob.expectChanges()
			bob.RunGit("pull", "--rebase", "--strategy-option=theirs")
			bob.RunGit("stash", "pop")
			bob.expectFile(pier, "docks v1")
			require.NoFileExists(t, bob.GetPath(docks))
		})
	}
}

func TestAbortKeepsTheNewestSaveOnDiskAfterAnAutostash(t *testing.T) {
	bob := stopAtTextConflict(newStudio(t), "pull --rebase")
	bob.runCausal("abort")
	bob.WriteFile(harbor, "first save")
	bob.RunExpectingFailure("CONFLICT", "git", "pull", "--rebase", "--autostash")
	bob.WriteFile(harbor, "second save")

	bob.runCausal("abort")

	bob.expectFile(harbor, "second save")
	require.Equal(t, "first save", bob.RunGit("cat-file", "--filters", "stash:"+harbor))
}

func TestAbortOfARevertKeepsOnlyTheUsersEdits(t *testing.T) {
	bob := stopAtTextConflict(newStudio(t), "pull --rebase")
	bob.runCausal("abort")
	bob.RunGit("pull", "--rebase", "--strategy-option=theirs")
	bob.RunExpectingFailure("CONFLICT", "git", "revert", "origin/main")
	bob.expectFile(docks, "docks v0")
	bob.WriteFile(harbor, "saved in the revert")

	bob.runCausal("abort")

	bob.expectFile(harbor, "saved in the revert")
	bob.expectChanges(" M " + harbor)
}

func TestAbortOfSeveralPicksOrRevertsStashesWhatTheyHadCommitted(t *testing.T) {
	t.Parallel()
	for _, operation := range []string{"cherry-pick", "revert"} {
		t.Run(operation, func(t *testing.T) {
			bob := newStudio(t).joinWithClone("bob", "a")
			first, second := bob.CommitFile(notes, "first\n"), bob.CommitFile(notes, "second\n")
			bob.CommitFile(notes, "third\n")
			bob.RunExpectingFailure("CONFLICT", "git", operation, first, second)
			bob.WriteFile(notes, "resolved\n")
			bob.WriteFile(harbor, "saved meanwhile")
			bob.RunGit("add", "--update")
			bob.RunExpectingFailure("CONFLICT", "git", operation, "--continue")

			bob.runCausal("abort")

			bob.expectChanges()
			require.Equal(t, "saved meanwhile", bob.RunGit("cat-file", "--filters", "stash:"+harbor))
		})
	}
}

func TestAbortStashesAnEditOfTextThatAStrategyOptionMerged(t *testing.T) {
	bob := stopAtTextConflict(newStudio(t), "pull --rebase")
	bob.runCausal("abort")
	bob.RunGit("merge", "--no-commit", "--strategy-option=theirs", "origin/main")
	bob.WriteFile(notes, "a later edit")
	bob.RunGit("add", notes)

	bob.runCausal("abort")

	require.Equal(t, "a later edit", bob.RunGit("show", "stash:"+notes))
}

func TestAbortKeepsASecondSaveOfACommittedEdit(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"conflicting asset": `git pull --no-rebase; printf second >"$0"`,
		"rebased asset":     `git pull --rebase; git checkout --theirs "$1"; printf second >"$0"; git add --update; git commit -m Resolve`,
	} {
		t.Run(name, func(t *testing.T) {
			bob, path := stopAtTextConflict(newStudio(t), "pull --rebase"), harbor
			if name == "conflicting asset" {
				path = docks
			}
			bob.runCausal("abort")
			bob.RunGit("reset", "--hard", "HEAD^")
			bob.CommitFile(path, "first")
			bob.CommitFile(notes, "by bob\n")
			bob.Run("sh", "-c", script, path, notes)

			require.Contains(t, bob.runCausal("abort"), "Canceled")

			bob.expectFile(path, "second")
		})
	}
}

func TestAbortStashesATextEditThatTheRebaseHasCommitted(t *testing.T) {
	const readme, mergedPath = "Maps/readme.txt", "merged.txt"
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.CommitFile(mergedPath, seededNotes)
	alice.RunGit("push")
	bob := s.joinWithClone("bob", "a")
	alice.CommitFile(mergedPath, seededNotes+"alice\n")
	alice.CommitFile(notes, "by alice\n")
	alice.RunGit("push")
	bob.CommitFile(mergedPath, "bob\n"+seededNotes)
	bob.CommitFile(readme, "before the rebase\n")
	bob.CommitFile(notes, "by bob\n")
	bob.CommitFile(notes, "by bob again\n")
	bob.RunExpectingFailure("CONFLICT", "git", "pull", "--rebase")
	bob.WriteFile(notes, "resolved\n")
	bob.WriteFile(readme, "in the rebase\n")
	bob.RunGit("add", "--update")
	bob.RunExpectingFailure("CONFLICT", "git", "rebase", "--continue")

	require.Contains(t, bob.runCausal("abort"), readme)

	bob.expectChanges()
	require.Equal(t, readme+"\n"+notes, bob.RunGit("stash", "show", "--name-only"))
	bob.RunExpectingFailure("conflict in "+notes, "git", "stash", "pop")
	bob.expectFile(readme, "in the rebase\n")
}

func TestAbortLeavesNoIncomingFile(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice := s.join("alice", "a")
		alice.RunGit("switch", "--create", "other")
		alice.CommitFile("other.txt", "other\n")
		alice.RunGit("switch", "--create", "props", "main")
		alice.WriteFile("incoming.txt", "incoming\n")
		alice.RunGit("add", "incoming.txt")
		alice.CommitFile(notes, "by alice\n")
		alice.RunGit("push", "origin", "props", "other")
		bob := s.joinWithClone("bob", "a")
		bob.CommitFile(notes, "by bob\n")
		bob.RunExpectingFailure("conflict", "sh", "-c", command)
		bob.expectFile("incoming.txt", "incoming\n")
		bob.WriteFile(harbor, "unstaged")
		bob.WriteFile(docks, "staged")
		bob.RunGit("add", docks)

		require.Contains(s.t, bob.runCausal("abort"), "Canceled")

		bob.expectFile(harbor, "unstaged")
		if strings.HasPrefix(command, "git causal") {
			bob.expectChanges("M  "+docks, " M "+harbor)
			require.Empty(s.t, bob.RunGit("stash", "list"))
		} else {
			bob.expectChanges(" M " + harbor)
			require.Equal(s.t, "staged", bob.RunGit("cat-file", "--filters", "stash:"+docks))
		}
	}, "git causal merge --squash props", "git merge --squash origin/props", "git merge origin/other origin/props",
		"git format-patch --stdout -1 origin/props | git am --3way")
}

func TestAbortStashesAnEditThatGitAmHasCommitted(t *testing.T) {
	bob := newStudio(t).joinWithClone("bob", "a")
	for _, content := range []string{"first\n", "second\n", "third\n"} {
		bob.CommitFile(notes, content)
	}
	bob.RunExpectingFailure("CONFLICT", "sh", "-c", "git format-patch --stdout -2 HEAD~ | git am --3way")
	bob.WriteFile(notes, "resolved\n")
	bob.WriteFile(harbor, "saved meanwhile")
	bob.RunGit("add", "--update")
	bob.RunExpectingFailure("CONFLICT", "git", "am", "--continue")

	bob.runCausal("abort")

	bob.expectChanges()
	require.Equal(t, "saved meanwhile", bob.RunGit("cat-file", "--filters", "stash:"+harbor))
}

func TestAbortKeepsTheExactBytesOfEdits(t *testing.T) {
	bob := stopAtTextConflict(newStudio(t), "pull --no-rebase")
	bob.RunGit("config", "core.autocrlf", "input")
	bob.RunGit("lfs", "track", "*.sketch")
	bob.WriteFile("Art/New.sketch", "new art")
	bob.WriteFile("Art/credits.txt", "bob\r\n")
	bob.RunGit("add", "Art")

	bob.runCausal("abort")

	bob.expectFile("Art/New.sketch", "new art")
	bob.expectFile("Art/credits.txt", "bob\r\n")
	bob.expectChanges(" M .gitattributes", "A  Art/New.sketch", "A  Art/credits.txt")
}

func TestAbortWithSubmoduleRecursionKeepsAnEditInTheSubmodule(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		plugin, alice := seedStudio(s.t, s.cluster), s.join("alice", "a")
		alice.RunGit("submodule", "add", plugin.GetURL("a"), "Plugin")
		alice.runCausal("submit", "-m", "Add a plugin")
		bob := s.join("bob", "a")
		bob.RunGit("submodule", "update", "--init")
		bob.RunGit("config", "submodule.recurse", "true")
		alice.enter("Plugin").CommitFile(notes, "plugin notes\n")
		alice.enter("Plugin").RunGit("push")
		alice.WriteFile(notes, "by alice\n")
		alice.runCausal("submit", "-m", "Update the plugin")
		bob.CommitFile(notes, "by bob\n")
		bob.WriteFile("Plugin/"+crate, "bob's edit")
		bob.RunExpectingFailure("conflict", "sh", "-c", command)

		bob.runCausal("abort")

		bob.expectFile("Plugin/"+crate, "bob's edit")
		require.Empty(s.t, bob.RunGit("diff", "--cached", "--name-only"))
	}, "git pull --no-rebase", "git causal merge")
}

// commitFirstOfTwoSteps returns a clone in which "git commit" has concluded the first step of operation.
func commitFirstOfTwoSteps(s *studio, operation string) artist {
	bob := s.joinWithClone("bob", "a")
	first, second := bob.CommitFile(notes, "first\n"), bob.CommitFile(notes, "second\n")
	bob.CommitFile(notes, "third\n")
	bob.RunExpectingFailure("CONFLICT", "git", operation, first, second)
	bob.CommitFile(notes, "resolved\n")
	return bob
}

func TestSubmitRefusesHalfOfSeveralPicksOrReverts(t *testing.T) {
	runForEachCommand(t, func(s *studio, operation string) {
		bob := commitFirstOfTwoSteps(s, operation)
		revision := bob.GetRevision("HEAD")

		advice := listCures(bob.expectRefusal(exitUsage, "submit"))[0]
		cures := listCures(bob.RunExpectingFailure("The branch has moved", "sh", "-c", advice))

		require.Equal(s.t, revision, bob.GetRevision("HEAD"))
		s.expectPushed("main", notes, seededNotes)
		bob.RunExpectingFailure("CONFLICT", "sh", "-c", cures[1])
		bob.CommitFile(notes, "resolved again\n")
		bob.runCausal("submit")
		s.expectPushed("main", notes, "resolved again\n")
	}, "cherry-pick", "revert")
}

func TestAbortOfAForgottenCherryPickKeepsLaterCommits(t *testing.T) {
	s := newStudio(t)
	bob := commitFirstOfTwoSteps(s, "cherry-pick")
	bob.CommitFile("later.txt", "later\n")

	bob.runCure(bob.expectRefusal(exitUsage, "abort"))

	bob.runCausal("submit")
	s.expectPushed("main", "later.txt", "later\n")
}
