package artist_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// gitWithFailingLstat models Git for Windows without access to $HARBOR: "git status" prints the error of lstat, omits the
// file and exits with 0. With $NEEDS_LONG_PATHS, the setting core.longpaths gives it access.
const gitWithFailingLstat = `#!/bin/sh
test "$1" = status || exec "$REAL_GIT" "$@"
test -n "$NEEDS_LONG_PATHS" && test "$("$REAL_GIT" config core.longpaths)" = true && exec "$REAL_GIT" "$@"
echo "$HARBOR: Filename too long" >&2
exec "$REAL_GIT" "$@" -- ":(top,exclude)$HARBOR"
`

func TestEveryGitProcessCanAccessLongPaths(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	require.Equal(t, "true", alice.RunGit("config", "--local", "core.longpaths"))
	alice.RunGit("config", "--unset", "core.longpaths")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor v1")

	alice.withGitWrapper(gitWithFailingLstat).withEnvironment("HARBOR="+harbor, "NEEDS_LONG_PATHS=1").Run("git-causal", "submit", "-m", "Edit")

	s.expectPushed("main", harbor, "harbor v1")
}

func TestFileThatGitCannotExamineDoesNotCountAsUnchanged(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.edit(docks, "docks v1")
	bob.runCausal("lock", harbor)
	bob.WriteFile(harbor, "harbor by bob")
	failing := bob.withGitWrapper(gitWithFailingLstat).withEnvironment("HARBOR=" + harbor)

	for _, arguments := range [][]string{{"status"}, {"unlock", harbor}, {"submit", "-m", "Edit"}, {"merge"}} {
		failing.RunExpectingFailure(`cannot tell whether "`+harbor+`" has changed (Filename too long)`, "git-causal", arguments...)
	}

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
