package artist_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// expectNoToken fails if a file below directory contains token.
func expectNoToken(t *testing.T, shell *testcluster.Shell, directory, token string) {
	t.Helper()
	if output, err := shell.TryRun("grep", "-rlF", "-e", token, directory); err == nil {
		t.Fatalf("the token is stored in %s", output)
	}
}

func TestNewUserWithoutAnyGitConfiguration(t *testing.T) {
	studio := newStudio(t)
	user, token := artist{testcluster.NewShell(t), t}, studio.cluster.Tokens["alice"]
	user.expectRefusal(exitDenied, "clone", studio.GetURL("a"))
	user.RunExpectingFailure("Run the command again", "sh", "-c", `echo wrong | git causal clone --user alice --token-stdin "$0"`, studio.GetURL("a"))

	output := user.Run("sh", "-c", `echo "$1" | git causal clone --user alice --token-stdin --dir maps "$0" game`, studio.GetURL("a"), token)

	require.Contains(t, output, "Not checked out: Props")
	require.Contains(t, user.expectRefusal(exitUsage, "clone", studio.GetURL("a"), "game"), "already exists")
	alice := user.enter("game")
	alice.expectFile(harbor, "harbor v0")
	if _, err := os.Stat(alice.GetPath(crate)); err == nil {
		t.Fatalf("%s is checked out", crate)
	}
	require.Contains(t, alice.RunGit("config", "--list"), "partialclonefilter=blob:none")
	expectNoToken(t, alice.Shell, ".", token)
	credentialFile := alice.Run("grep", "-rlF", "-e", token, alice.Home)
	if info, err := os.Stat(credentialFile); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("the credential file is %v (%v); expected mode 0600", info, err)
	}

	alice.edit(harbor, "harbor v1")
	studio.join("bob", "b").edit(crate, "crate v1")
	alice.runCure(alice.runCausal("lock", "--sync", "props"))
	alice.expectFile(crate, "crate v1")
	alice.CommitFile(crate, "crate v2")
	alice.RunGit("push")
	studio.expectPushed("main", crate, "crate v2")
}

func TestSetupMovesATokenFromTheURLToTheUsersHelper(t *testing.T) {
	studio := newStudio(t)
	alice, token := studio.join("alice", "a"), studio.cluster.Tokens["alice"]
	credentialFile := filepath.Join(alice.Home, ".git-credentials")
	alice.WriteFile(credentialFile, "")
	alice.RunGit("remote", "set-url", "origin", strings.Replace(studio.GetURL("a"), "://", "://alice:"+token+"@", 1))
	alice.edit(harbor, "harbor v1")

	alice.runCausal("setup")
	configuration := alice.ReadFile(".git/config")
	alice.runCausal("setup")

	alice.expectFile(".git/config", configuration)
	expectNoToken(t, alice.Shell, ".", token)
	alice.RunGit("lfs", "lock", harbor)
	require.Contains(t, alice.ReadFile(credentialFile), "alice:"+token+"@")
	alice.expectStatus(harbor + " locked edit push")
}

func TestStockLFSLockSuppliesTheBaseRevision(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	revision := studio.join("alice", "a").edit(harbor, "harbor v1")
	// The server's own fallback takes a fetch for a pull.
	bob.RunGit("fetch")
	bob.CommitFile(notes, "unpushed")

	bob.enter("Maps").RunExpectingFailure(revision, "git", "lfs", "lock", "Harbor.umap")
	bob.RunGit("pull")
	bob.RunGit("lfs", "lock", harbor)

	bob.RunGit("worktree", "add", "-b", "old", "../old", "origin/main~")
	bob.enter("../old").RunGit("branch", "--set-upstream-to", "origin/main")
	bob.enter("../old").RunExpectingFailure(revision, "git", "lfs", "lock", harbor)
}

func TestCredentialsFromTheEnvironment(t *testing.T) {
	studio := newStudio(t)
	shell := studio.join("alice", "a")
	shell.Environment = append(shell.Environment, "GIT_CAUSAL_USER=bob", "GIT_CAUSAL_TOKEN="+studio.cluster.Tokens["bob"])
	shell.edit(harbor, "harbor v1")
	require.Contains(t, shell.runCausal("log", harbor), "by bob")
}

func TestUserNameWorksInAnyLetterCase(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.Run("sh", "-c", `echo "$0" | git causal setup --user Alice --token-stdin`, studio.cluster.Tokens["alice"])
	alice.runCausal("lock", harbor)

	alice.expectStatus(harbor + " locked edit push")
	require.Contains(t, alice.runCausal("locks", "--mine"), harbor)
	alice.runCausal("unlock", "--all")
	studio.expectLocks()
}

func TestUsageErrorsAndCompletion(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	for _, arguments := range [][]string{{"lok"}, {"lock"}, {"unlock"}, {"lock", "--no-such-flag"}, {"log", "Maps"}, {"scope", "x"}} {
		alice.expectRefusal(exitUsage, arguments...)
	}
	require.Contains(t, alice.runCausal("--version"), runtime.Version())
	alice.enter(alice.Home).expectRefusal(exitUsage, "status")
	alice.RunGit("switch", "--detach")
	alice.expectRefusal(exitUsage, "lock", harbor)
	alice.expectStatus()

	script := `eval "$(git causal completion bash)"; words=(git causal lock --s) cword=3 cur=--s; _git_causal; echo "${COMPREPLY[@]}"`
	require.Contains(t, alice.Run("bash", "-c", script), "--sync")
}

func TestSetupAsksAgainForARefusedToken(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.Run("sed", "-i.old", "s/alice:[^@]*@/alice:expired@/", filepath.Join(alice.Home, ".git-credentials"))
	refusal := alice.expectRefusal(exitDenied, "lock", harbor)
	alice.RunExpectingFailure("", "git", "lfs", "lock", harbor)

	askPass := filepath.Join(alice.Home, "askpass")
	testcluster.WriteProgram(t, askPass, "#!/bin/sh\necho "+studio.cluster.Tokens["alice"])
	prompted := alice.enter(".")
	prompted.Environment = append(prompted.Environment, "GIT_ASKPASS="+askPass)
	prompted.runCure(refusal)

	alice.runCausal("lock", harbor)
}
