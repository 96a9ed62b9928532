package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdviceForAnIgnoredFileInTheWayPublishesNothingOfIt(t *testing.T) {
	const settingsPath = "Config/Local.ini"
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "a")
	bob.WriteFile(".git/info/exclude", "Local.ini\n")
	bob.WriteFile(settingsPath, "Password=private\n")
	alice.submitFiles(map[string]string{settingsPath: "Password=\n"})

	refusal := bob.expectRefusal(exitLocalEdits, "merge")
	require.Contains(t, refusal, "ignored "+settingsPath)
	bob.runCure(refusal)

	bob.expectFile(settingsPath, "Password=\n")
	require.Equal(t, alice.GetRevision("HEAD"), bob.GetRevision("HEAD"))
	require.Equal(t, "Password=private", bob.RunGit("show", "stash^3:"+settingsPath))
}

func TestMergeOfATagOrAnAbbreviatedIDAdvisesTheFullID(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "a")
	bob.RunGit("switch", "--create", "props")
	tagged := alice.submitFiles(map[string]string{notes: "tagged\n"})
	alice.RunGit("tag", "--annotate", "--message=Release", "v1.0")
	alice.RunGit("push", "origin", "v1.0")
	later := alice.submitFiles(map[string]string{notes: "later\n"})
	bob.RunGit("fetch", "--tags")

	bob.runCure(bob.expectRefusal(exitRefused, "merge", "v1.0"))
	bob.RunGit("merge-base", "--is-ancestor", tagged, "HEAD")
	bob.expectFile(notes, "tagged\n")

	bob.runCure(bob.expectRefusal(exitRefused, "merge", later[:10]))
	bob.expectFile(notes, "later\n")
}
