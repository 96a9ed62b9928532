package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRescueOfAConflictThatARedirectorReplacedLeavesNoCopy(t *testing.T) {
	bob := newStudio(t).joinWithClone("bob", "b")
	bob.popConflictingStash()
	bob.WriteFile(harbor, portRedirector)
	bob.WriteFile(port, "moved harbor")

	bob.runCausal("rescue", harbor)

	bob.expectChanges()
	bob.expectFile(harbor, "harbor v1")
	require.Equal(t, "moved harbor", bob.readRescued(port))
}

func TestRescueInARebaseSavesAnEditThatGitMovedOntoAConflict(t *testing.T) {
	t.Parallel()
	for name, sourceContent := range map[string]string{"redirector": portRedirector, "edit": "harbor by bob", "edit after setup": "harbor by bob"} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
			if name == "edit after setup" {
				bob.runCausal("setup")
			}
			alice.runCausal("lock", harbor)
			alice.RunGit("mv", harbor, port)
			alice.runCausal("submit", "-m", "Move the harbor")
			bob.WriteFile(harbor, sourceContent)
			bob.WriteFile(port, "port by bob")
			bob.WriteFile(notes, "bob's notes\n")
			bob.RunGit("add", "--all")
			bob.RunGit("commit", "-m", "Create the port")
			bob.RunExpectingFailure("CONFLICT (add/add)", "git", "pull", "--rebase")

			bob.runCure(bob.runCausal("rescue", port))
			bob.runCausal("submit")

			require.Equal(t, "port by bob", bob.readRescued(port))
			require.Equal(t, sourceContent, bob.readRescued(harbor))
			bob.expectChanges()
			require.Empty(t, bob.RunGit("ls-files", harbor))
			s.expectPushed("main", port, "harbor v0")
			s.expectPushed("main", notes, "bob's notes\n")
		})
	}
}

func TestRescueInARebaseSavesAMovedVersionThatGitMergedWithAnEdit(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor by alice")
	alice.WriteFile(port, "port by alice")
	alice.runCausal("submit", "-m", "Edit the harbor and create the port")
	bob.RunGit("mv", harbor, port)
	bob.RunGit("commit", "-m", "Move the harbor")
	bob.RunExpectingFailure("CONFLICT (add/add)", "git", "pull", "--rebase")

	bob.runCure(bob.runCausal("rescue", port))

	require.Equal(t, "harbor v0", bob.readRescued(port))
	bob.expectFile(harbor, "harbor by alice")
	bob.expectFile(port, "port by alice")
}
