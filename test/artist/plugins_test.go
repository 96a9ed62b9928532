package artist_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// These tests run the Git commands of the editor plugins that docs/editors.md names, in their order, and
// check the parts of the output that the plugins parse.

// runPluginCommand returns the standard output alone, as a plugin reads it.
func (a artist) runPluginCommand(arguments ...string) string {
	a.t.Helper()
	var stderr strings.Builder
	command := a.NewCommand(a.t.Context(), "git", arguments...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	require.NoError(a.t, err, "git %q: %s", arguments, &stderr)
	return strings.TrimSuffix(string(stdout), "\n")
}

// readUnrealLocks returns the holders by path. Both Unreal plugins split each line at tabs, and compare the
// second field with the user name in their settings.
func (a artist) readUnrealLocks(options ...string) map[string]string {
	a.t.Helper()
	holders := map[string]string{}
	for line := range strings.Lines(a.runPluginCommand(append([]string{"lfs", "locks"}, options...)...)) {
		fields := strings.Split(line, "\t")
		require.Len(a.t, fields, 3, line)
		holders[strings.TrimSpace(fields[0])] = strings.TrimSpace(fields[1])
	}
	return holders
}

// pushDuringNextPush makes other push while a's next push is in its pre-push hook.
func (a artist) pushDuringNextPush(other artist) {
	hook := a.ReadFile(".git/hooks/pre-push")
	a.WriteFile(".git/hooks/original-pre-push", hook)
	a.WriteFile(".git/hooks/pre-push", fmt.Sprintf(
		"#!/bin/sh\nHOME='%s' git -C '%s' push --quiet </dev/null\nexec .git/hooks/original-pre-push \"$@\"\n",
		other.Home, other.Directory))
	a.Run("chmod", "+x", ".git/hooks/pre-push", ".git/hooks/original-pre-push")
}

func TestProjectBorealisUnrealPlugin(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.join("bob", "a")
	bob.runCausal("lock", docks)
	readStatus := func() string {
		return alice.runPluginCommand("--no-optional-locks", "status", "--porcelain", "-uall", "Maps")
	}

	// Connect. The plugin locks only the types for which this prints "set".
	require.Equal(t, "*.uasset: lockable: set\n*.umap: lockable: set",
		alice.runPluginCommand("check-attr", "lockable", "*.uasset", "*.umap"))
	require.Contains(t, alice.runPluginCommand("ls-remote"), "\trefs/heads/main")
	require.Equal(t, "origin/main", alice.runPluginCommand("rev-parse", "--abbrev-ref", "--symbolic-full-name", "@{u}"))

	// Check out.
	alice.RunExpectingFailure("locked by bob", "git", "lfs", "lock", docks)
	alice.runPluginCommand("lfs", "lock", harbor, crate)
	holders := map[string]string{harbor: "alice", crate: "alice", docks: "bob"}
	require.Equal(t, holders, alice.readUnrealLocks())

	// Revert.
	alice.WriteFile(crate, "discarded")
	alice.runPluginCommand("reset", crate)
	alice.runPluginCommand("checkout", crate)
	alice.runPluginCommand("lfs", "unlock", crate)
	delete(holders, crate)

	// The periodic update marks a file that is not at the latest revision.
	bob.edit(crate, "crate v1")
	require.Equal(t, holders, alice.readUnrealLocks())
	alice.runPluginCommand("fetch", "--no-tags", "--prune")
	require.Equal(t, crate, alice.runPluginCommand("log", "--pretty=", "--name-only", "..origin/main", "--", "Props"))
	alice.RunExpectingFailure("newer edit", "git", "lfs", "lock", crate)
	alice.WriteFile(harbor, "harbor v1")
	require.Equal(t, " M "+harbor, readStatus())

	// Offline, it combines the cached list with the clone's own locks.
	alice.goOffline()
	require.Equal(t, holders, alice.readUnrealLocks("--cached"))
	require.Equal(t, map[string]string{harbor: "alice"}, alice.readUnrealLocks("--local"))
	alice.goOnline()

	// Check in. It pulls and pushes again only after one of these two messages.
	alice.runPluginCommand("add", "-A", harbor)
	alice.runPluginCommand("commit", "--message=Light the harbor", harbor)
	require.Equal(t, harbor, alice.runPluginCommand("diff", "--name-only", "origin/main...HEAD", "--"))
	push := []string{"push", "-u", "origin", "HEAD"}
	require.Regexp(t, `\[rejected\].*(non-fast-forward|fetch first)`, alice.RunExpectingFailure("", "git", push...))
	alice.runPluginCommand("pull", "--rebase", "--autostash")
	bob.CommitFile(notes, "bob's\n")
	alice.pushDuringNextPush(bob)
	alice.RunExpectingFailure("cannot lock ref", "git", push...)
	alice.runPluginCommand("fetch", "--no-tags", "--prune")
	alice.runPluginCommand("pull", "--rebase", "--autostash")
	alice.runPluginCommand(push...)
	alice.runPluginCommand("lfs", "unlock", harbor)
	require.NotContains(t, alice.runPluginCommand("lfs", "locks"), harbor)
	require.Empty(t, readStatus())
	studio.expectLocks(docks + ":bob")

	// Delete.
	alice.runPluginCommand("lfs", "lock", harbor)
	alice.runPluginCommand("rm", harbor)
	alice.runPluginCommand("commit", "--message=Delete the harbor", harbor)
	alice.runPluginCommand(push...)
	alice.runPluginCommand("lfs", "unlock", harbor)

	// History, and the diff against an earlier version.
	history := alice.runPluginCommand("log", "--no-color", "--follow", "--date=raw", "--name-status", "--pretty=medium",
		"--max-count", "250", crate)
	testcluster.RequireContainsAll(t, history, "Author: bob <", "M\t"+crate, "A\t"+crate)
	require.Regexp(t, `^100644 blob [0-9a-f]{40} +\d+\t`, alice.runPluginCommand("ls-tree", "--long", "HEAD~4", crate))
	require.Equal(t, "crate v0", alice.runPluginCommand("cat-file", "--filters", "HEAD~4:"+crate))
}

func TestSRombautsUnrealPlugin(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.join("bob", "a")
	require.Equal(t, "main", alice.runPluginCommand("symbolic-ref", "--short", "--quiet", "HEAD"))
	require.Equal(t, studio.GetURL("a"), alice.runPluginCommand("remote", "get-url", "origin"))
	require.Empty(t, alice.readUnrealLocks())

	alice.runPluginCommand("lfs", "lock", harbor)
	alice.WriteFile(harbor, "harbor v1")
	require.Equal(t, map[string]string{harbor: "alice"}, alice.readUnrealLocks())
	require.Equal(t, " M "+harbor, alice.runPluginCommand("status", "--porcelain", "--ignored", "Maps"))
	require.Contains(t, alice.runPluginCommand("ls-remote", "origin", "main"), "refs/heads/main")

	bob.edit(crate, "crate v1")
	alice.runPluginCommand("commit", "--message=Light the harbor", harbor)
	alice.runPluginCommand("pull", "--rebase", "--autostash", "origin", "HEAD")
	// Push unlocks the files that this lists.
	require.Regexp(t, `(?m)^push [0-9a-f]{64} => `+harbor+`$`, alice.runPluginCommand("lfs", "push", "--dry-run", "origin", "main"))
	alice.runPluginCommand("push", "--set-upstream", "origin", "HEAD")
	alice.runPluginCommand("lfs", "unlock", harbor)
	require.NotContains(t, alice.runPluginCommand("lfs", "locks"), harbor)
	studio.expectLocks()
	studio.expectPushed("main", harbor, "harbor v1")
}

func TestGitForUnityPlugin(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.join("bob", "a")
	readStatus := func() string {
		return alice.runPluginCommand("-c", "core.quotepath=false", "--no-optional-locks", "status", "-b", "-u", "--porcelain")
	}
	// It runs this at each start.
	alice.runPluginCommand("lfs", "install")
	require.Equal(t, "## main...origin/main", readStatus())

	bob.runCausal("lock", docks)
	alice.runPluginCommand("lfs", "lock", harbor)
	var locks []struct {
		ID, Path string
		Owner    struct{ Name string }
		LockedAt string `json:"locked_at"`
	}
	// It decodes each line as a whole list.
	output := alice.runPluginCommand("lfs", "locks", "--json")
	require.NotContains(t, output, "\n")
	require.NoError(t, json.Unmarshal([]byte(output), &locks))
	holders := map[string]string{}
	for _, lock := range locks {
		require.NotEmpty(t, lock.ID)
		require.Regexp(t, `^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ$`, lock.LockedAt)
		holders[lock.Path] = lock.Owner.Name
	}
	require.Equal(t, map[string]string{harbor: "alice", docks: "bob"}, holders)
	alice.RunExpectingFailure("admin", "git", "lfs", "unlock", "--force", docks)

	alice.WriteFile(harbor, "harbor v1")
	alice.runPluginCommand("add", "--", harbor)
	alice.runPluginCommand("commit", "--message=Light the harbor", "--", harbor)
	bob.edit(crate, "crate v1")
	alice.runPluginCommand("fetch", "--prune", "--tags", "origin")
	require.Equal(t, "## main...origin/main [ahead 1, behind 1]", readStatus())
	require.Equal(t, "1\t1", alice.runPluginCommand("rev-list", "--left-right", "--count", "main...origin/main"))
	// The plugin's plain pull needs this setting once the branches have diverged.
	alice.RunGit("config", "pull.rebase", "true")
	alice.runPluginCommand("pull", "origin", "main")
	alice.runPluginCommand("push", "origin", "main:main")
	alice.runPluginCommand("lfs", "unlock", harbor)
	require.NotContains(t, alice.runPluginCommand("lfs", "locks"), harbor)
	testcluster.RequireContainsAll(t, alice.runPluginCommand("log", "--pretty=format:%aN", "--name-status"),
		"alice\nM\t"+harbor, "bob\nM\t"+crate)
}
