package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRescueInARebaseSavesTheOriginalHead(t *testing.T) {
	t.Parallel()
	for side, stagedContent := range map[string]string{"--ours": "harbor by bob", "--theirs": "port by bob"} {
		t.Run(side, func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
			alice.submitMove(harbor, port)
			bob.WriteFile(harbor, "harbor by bob")
			bob.WriteFile(port, "port by bob")
			bob.RunGit("add", "--all")
			bob.RunGit("commit", "-m", "Create the port")
			bob.RunExpectingFailure("CONFLICT (add/add)", "git", "pull", "--rebase")
			bob.RunGit("checkout", side, port)
			bob.RunGit("add", port)

			output := bob.runCausal("rescue", port)

			require.Equal(t, stagedContent, bob.readRescued(port))
			bob.runCure(output)
			bob.expectAbsent(harbor)
			bob.expectFile(port, "harbor v0")
			_, original, _ := strings.Cut(output, "saved there too, as revision ")
			original, _, _ = strings.Cut(original, ".")
			carol := s.join("carol", "a")
			carol.RunGit("fetch", "origin", "refs/heads/rescue/*:refs/rescued/*")
			require.Equal(t, "harbor by bob", carol.RunGit("cat-file", "--filters", original+":"+harbor))
			require.Equal(t, "port by bob", carol.RunGit("cat-file", "--filters", original+":"+port))
		})
	}
}

// stopInRebaseOfPushedEdit returns bob in a rebase of props, whose pushed edit of town conflicts with that of main.
func stopInRebaseOfPushedEdit(s *studio) artist {
	admin, bob := divergeBeforeLocks(s)
	admin.edit(town, formatScene("admin", "8"))
	bob.RunGit("fetch")
	bob.RunExpectingFailure("CONFLICT", "git", "rebase", "origin/main")
	return bob
}

func TestRescueInARebaseOfAPushedBranchAdvisesAMerge(t *testing.T) {
	s := newStudio(t)
	bob := stopInRebaseOfPushedEdit(s)
	pushed := bob.GetRevision("origin/props")

	refusal := bob.expectRefusal(exitLocalEdits, "rescue", town)

	require.Equal(t, []string{"git causal abort && git causal merge main"}, listCures(refusal))
	require.Equal(t, listCures(refusal), listCures(bob.runCausal("status")))
	require.Empty(t, bob.RunGit("ls-remote", "origin", "refs/heads/rescue/*"))
	choices := bob.RunExpectingFailure("conflicting versions", "sh", "-c", listCures(refusal)[0])
	bob.runCure(choices)
	bob.runCausal("submit", "--overwrite")
	bob.RunGit("merge-base", "--is-ancestor", pushed, "origin/props")
	s.expectPushed("props", town, formatScene("bob", "8"))
}

func TestRescueInARebaseOfAPushedBranchSavesAnEditThatItsAbortWouldOverwrite(t *testing.T) {
	bob := stopInRebaseOfPushedEdit(newStudio(t))
	bob.WriteFile(town, formatScene("resolved", "8"))

	bob.RunExpectingFailure("conflicting versions", "sh", "-c", listCures(bob.runCausal("status"))[0])

	require.Equal(t, formatScene("resolved", "8"), bob.readRescued(town)+"\n")
	bob.expectFile(town, formatScene("bob", "8"))
}

func TestRescueOfARebasedBranchAsksForAMergeOfTheLastPush(t *testing.T) {
	t.Parallel()
	for name, forgetsRecord := range map[string]bool{"recorded push": false, "push before setup": true} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := submitJunkAndEdit(s)
			pushed := alice.GetRevision("HEAD")
			if forgetsRecord {
				alice.Run("sh", "-c", "rm .git/causal/push*.json")
			}
			alice.RunGit("rebase", "origin/main")
			alice.CommitFile(crate, "crate by alice")
			rebased := alice.GetRevision("HEAD")

			refusal := alice.expectRefusal(exitLocalEdits, "rescue", crate)

			require.Equal(t, rebased, alice.GetRevision("HEAD"))
			alice.runCure(refusal)
			require.Equal(t, "crate by alice", alice.readRescued(crate))
			alice.RunGit("merge-base", "--is-ancestor", pushed, "HEAD")
			alice.runCausal("submit")
			s.expectPushed("props", harbor, "harbor v1")
			s.expectPushed("props", crate, "crate v0")
		})
	}
}

func TestRescueWorksOnABranchThatWasNeverPushed(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.RunGit("switch", "--create", "props", "origin/main")
	alice.CommitFile(crate, "crate by alice")

	alice.runCausal("rescue", crate)

	require.Equal(t, "crate by alice", alice.readRescued(crate))
}

func TestAdviceForAStockPushPublishesNoCarryOverAnEditWhoseRestoreIsUncommitted(t *testing.T) {
	s := newStudio(t)
	bob := takeOverRebasedEdit(s, 0)

	refusal := bob.RunExpectingFailure("git causal submit --overwrite", "git", "push")

	require.NotContains(t, refusal, "-o overwrite")
	bob.runCure(bob.expectRefusal(exitLocalEdits, "submit", "--overwrite"))
	s.expectPushed("props", town, formatScene("bob", "8"))
}
