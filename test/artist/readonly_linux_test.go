package artist_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// traceCausal runs a command under strace with options, and returns the system calls of the client's own process.
func (a artist) traceCausal(options []string, arguments ...string) string {
	a.t.Helper()
	testcluster.RequireProgram(a.t, "strace", "apt-get install strace")
	tracePath := filepath.Join(a.t.TempDir(), "trace")
	options = append([]string{"-f", "-b", "execve", "-qq", "-e", "signal=none", "-o", tracePath}, options...)
	a.Run("strace", append(append(options, "git-causal"), arguments...)...)
	trace, err := os.ReadFile(tracePath)
	require.NoError(a.t, err)
	return string(trace)
}

// Windows renames a read-only file, but refuses a rename onto one. To delete a link it clears the attribute, which all links share.
func TestUpdateOfAReadOnlyFileUsesOnlyCallsThatWindowsAllows(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	studio.join("bob", "a").edit(harbor, "harbor v1")

	trace := alice.traceCausal([]string{"-e", "trace=/^(rename|link|unlink|fchmod)at2?$"}, "merge")

	var calls []string
	for _, match := range regexp.MustCompile(`(?m)^\d+ +(\w+)at2?\(AT_FDCWD, "[^"]*?(new/)?`+harbor+`"`).FindAllStringSubmatch(trace, -1) {
		calls = append(calls, match[1]+" "+match[2]+harbor)
	}
	require.Equal(t, []string{"rename " + harbor, "link new/" + harbor, "unlink new/" + harbor, "fchmod " + harbor}, calls, trace)
	alice.expectFile(harbor, "harbor v1")
	alice.expectWritable()
}

// Another account owns the file, or on Windows a virus scanner keeps it open.
func TestLockReplacesAReadOnlyFileWhoseModeItCannotChange(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")

	trace := alice.traceCausal([]string{"-e", "trace=fchmodat", "-e", "inject=fchmodat:error=EPERM", "-P", alice.GetPath(harbor)}, "lock", harbor)

	require.Contains(t, trace, "INJECTED")
	alice.expectWritable(harbor)
	alice.expectFile(harbor, "harbor v0")
	alice.expectChanges()
}
