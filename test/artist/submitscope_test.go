package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubmitRefusesANamedNestedRepositoryAndReportsAnUnnamedOne(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	const plugin = "Plugins/Water"
	alice.WriteFile(plugin+"/wave.txt", "wave\n")
	alice.RunGit("-C", plugin, "init")
	alice.WriteFile(notes, "edited\n")

	require.Contains(t, alice.expectRefusal(exitLocalEdits, "submit", "-m", "Add water", plugin, notes), plugin)
	require.Contains(t, alice.runCausal("submit", "-m", "Add water"), "its own Git repository: "+plugin)

	alice.Run("mv", plugin+"/.git", t.TempDir())
	alice.runCausal("submit", "-m", "Add water", plugin)
	s.expectPushed("main", plugin+"/wave.txt", "wave\n")
}

func TestSquashThatIsConcludedWithTheUsersMessageStaysChosen(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.RunGit("switch", "--create", "props")
	alice.CommitFile(notes, "props\n")
	alice.edit(harbor, "harbor v1")
	bob.submitFiles(map[string]string{notes: "main\n"})
	bob.expectRefusal(exitLocalEdits, "merge", "--squash", "props")
	bob.WriteFile(notes, "both\n")
	bob.RunGit("add", notes)

	bob.runCausal("submit", "-m", "Add the crates")

	s.expectPushed("main", harbor, "harbor v1")
	require.Equal(t, "Add the crates", bob.RunGit("log", "-1", "--format=%s"))
}

func TestSaveOutsideSparsePatternsIsNotSubmitted(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		const theme = "Audio/Theme.raw"
		alice, bob := s.join("alice", "a"), s.join("bob", "a")
		alice.runCausal("setup")
		alice.RunGit("sparse-checkout", "set", "--no-cone", "/Maps/", "/.gitattributes")
		bob.submitFiles(map[string]string{theme: "colleague\x00"})
		alice.RunGit("pull")
		alice.runCausal("lock", theme)
		alice.WriteFile(theme, "export\x00")
		alice.Run("sh", "-c", command)

		require.Contains(s.t, alice.expectRefusal(exitLocalEdits, "submit", "-m", "Export"), "--overwrite-unseen")
	}, "true", "git status", "git sparse-checkout add /Audio/")
}

func TestEditThatWasUnstagedAfterAPruneIsSubmitted(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithOnlyMaps("alice")
	alice.runCausal("prune")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor v1")
	alice.Run("sh", "-c", "git add --all && git reset")

	alice.runCausal("submit", "-m", "Light the harbor")

	s.expectPushed("main", harbor, "harbor v1")
}

func TestUnlockRefusesAnEditInTheAutostashOfARebaseInEachRefFormat(t *testing.T) {
	runForEachCommand(t, func(s *studio, format string) {
		alice, bob := artist{s.cluster.NewUserShell("alice"), s.t}, s.join("bob", "a")
		// A Git without the reftable format ignores the setting.
		alice.RunGit("-c", "init.defaultRefFormat="+format, "clone", s.GetURL("a"), "game")
		alice = alice.enter("game")
		bob.submitFiles(map[string]string{notes: "bob\n"})
		alice.CommitFile(notes, "alice\n")
		alice.runCausal("lock", harbor)
		alice.WriteFile(harbor, "harbor v1")
		alice.RunExpectingFailure("CONFLICT", "git", "pull", "--rebase", "--autostash")

		require.Contains(s.t, alice.expectRefusal(exitLocalEdits, "unlock", harbor), harbor)

		s.expectLocks(harbor + ":alice")
	}, "files", "reftable")
}
