package artist_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// gitWithPathLimit models Git for Windows, which cannot access a long path without the setting core.longpaths.
const gitWithPathLimit = `#!/bin/sh
case " $* " in *" ls-files "* | *" update-index "* | *" checkout-index "* | *" commit "*)
	test "$("$REAL_GIT" config core.longpaths)" = true || { echo "Filename too long" >&2; exit 128; }
esac
exec "$REAL_GIT" "$@"
`

func TestEveryGitProcessCanAccessLongPaths(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	require.Equal(t, "true", alice.RunGit("config", "--local", "core.longpaths"))
	alice.RunGit("config", "--unset", "core.longpaths")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor v1")
	alice.WriteFile(notes, "edited")

	alice.withGitWrapper(gitWithPathLimit).Run("git-causal", "submit", "-m", "Edit")

	s.expectPushed("main", harbor, "harbor v1")
}

func TestFileThatCannotBeExaminedDoesNotCountAsUnchanged(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.edit(docks, "docks v1")
	bob.runCausal("lock", harbor)
	bob.WriteFile(harbor, "harbor by bob")
	require.NoError(t, os.Chmod(bob.GetPath("Maps"), 0))
	command := []string{"git-causal"}
	if os.Geteuid() == 0 { // Permissions apply to root only without these capabilities.
		command = []string{"setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all", "git-causal"}
	}

	for _, arguments := range [][]string{{"status"}, {"unlock", harbor}, {"submit", "-m", "Edit"}, {"merge"}} {
		output := bob.RunExpectingFailure(`cannot tell whether "Maps/`, command[0], slices.Concat(command[1:], arguments)...)
		require.Contains(t, output, "permission denied")
	}

	require.NoError(t, os.Chmod(bob.GetPath("Maps"), 0o777))
	s.expectLocks(harbor + ":bob")
	bob.expectFile(harbor, "harbor by bob")
}

func TestEmptyRecordOfUnseenVersionsBlocksNoSubmit(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.WriteFile(".git/causal-unseen.1", "")

	alice.edit(harbor, "harbor v1")

	s.expectPushed("main", harbor, "harbor v1")
}

func TestSubmitSucceedsIfOnlyLocalStateCannotBeWrittenAfterThePush(t *testing.T) {
	t.Parallel()
	// gitWithFaultBeforePush replaces $BLOCKED by a directory, which no file can replace.
	const gitWithFaultBeforePush = `#!/bin/sh
if [ "$1" = push ]; then rm -f "$BLOCKED"; mkdir -p "$BLOCKED/entry"; fi
exec "$REAL_GIT" "$@"
`
	for name, blockedPath := range map[string]string{
		"ledger": "causal/ledger.json", "remote-tracking ref": "refs/remotes/origin/main.lock", "branch": "refs/heads/main.lock",
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.WriteFile(".git/hooks/pre-push", "#!/bin/sh\n") // A user's hook makes the submit run "git push".
			require.NoError(t, os.Chmod(alice.GetPath(".git/hooks/pre-push"), 0o777))
			alice.runCausal("lock", harbor)
			alice.CommitFile(harbor, "harbor v1")
			s.join("bob", "a").edit(docks, "docks v1")
			blocked := alice.GetPath(filepath.Join(".git", blockedPath))

			output := alice.withGitWrapper(gitWithFaultBeforePush).withEnvironment("BLOCKED="+blocked).Run("git-causal", "submit")

			require.Equal(t, 1, strings.Count(output, "The push landed as"), output)
			s.expectPushed("main", harbor, "harbor v1")
			s.expectLocks()
			require.NoError(t, os.RemoveAll(blocked))
			alice.runCausal("merge")
			alice.expectFile(docks, "docks v1")
			alice.expectChanges()
		})
	}
}
