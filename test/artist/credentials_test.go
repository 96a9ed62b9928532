package artist_test

import (
	"encoding/base64"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

const uncheckedWorkingCopy = "this working copy cannot be checked"

func (a artist) withEnvironment(variables ...string) artist {
	changed := a.enter(".")
	changed.Environment = append(changed.Environment, variables...)
	return changed
}

// withSettings gives every Git command the equivalent of -c for each "key=value".
func (a artist) withSettings(settings ...string) artist {
	return a.withEnvironment("GIT_CONFIG_PARAMETERS='" + strings.Join(settings, "' '") + "'")
}

func (a artist) withAskPass(password string) artist {
	path := filepath.Join(a.Home, "askpass")
	script := "#!/bin/sh\ncase $1 in Username*) echo bob;; *) echo " + password + ";; esac"
	testcluster.WriteProgram(a.t, path, script)
	return a.withEnvironment("GIT_ASKPASS=" + path)
}

// getStorePath returns the file of Git's "store" helper.
func (a artist) getStorePath() string { return filepath.Join(a.Home, ".git-credentials") }

func (a artist) removeStoredToken() artist {
	a.RunGit("config", "--global", "--unset", "credential.helper")
	a.WriteFile(a.getStorePath(), "")
	return a
}

func (a artist) writeNetrc(entry string) artist {
	a.WriteFile(filepath.Join(a.Home, ".netrc"), entry+"\n")
	return a
}

// removeSenderPolicy leaves the configuration that the setup of earlier releases wrote.
func (a artist) removeSenderPolicy() {
	a.Run("sed", "-i.old", "/Causal-Sender-Policy/d", ".git/config")
}

func addPassword(url, password string) string {
	return strings.Replace(url, "://", "://bob:"+password+"@", 1)
}

func formatAuthorization(token string) string {
	return "AUTHORIZATION: basic " + base64.StdEncoding.EncodeToString([]byte("bob:"+token))
}

func TestStockLFSLockIsCheckedWithEverySourceOfCredentials(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(bob artist, url, token string) artist{
		"netrc beside a helper": func(bob artist, _, token string) artist {
			return bob.writeNetrc("machine 127.0.0.1 login bob password " + token)
		},
		"only netrc, in a clone of an earlier release": func(bob artist, _, token string) artist {
			bob.removeSenderPolicy()
			return bob.removeStoredToken().writeNetrc("machine 127.0.0.1 login bob password " + token)
		},
		"netrc for anonymous FTP": func(bob artist, _, _ string) artist {
			return bob.writeNetrc("default login anonymous password guest")
		},
		"a general header": func(bob artist, _, token string) artist {
			return bob.removeStoredToken().withSettings("http.extraHeader=" + formatAuthorization(token))
		},
		"a header for the URL": func(bob artist, url, token string) artist {
			bob.RunGit("config", "http."+url+".extraHeader", formatAuthorization(token))
			return bob.removeStoredToken()
		},
		"askpass": func(bob artist, _, token string) artist { return bob.removeStoredToken().withAskPass(token) },
		"a helper on the command line": func(bob artist, _, _ string) artist {
			bob.RunGit("config", "--global", "--unset", "credential.helper")
			return bob.withSettings("credential.helper=store")
		},
		"a token in a URL rewrite": func(bob artist, url, token string) artist {
			base := url[:strings.LastIndex(url, "/")+1]
			bob.RunGit("config", "--global", "url."+addPassword(base, token)+".insteadOf", base)
			bob.runCausal("setup")
			return bob
		},
		"useHttpPath": func(bob artist, url, token string) artist {
			url = strings.TrimSuffix(url, ".git")
			bob.RunGit("remote", "set-url", "origin", url)
			bob.RunGit("config", "--global", "credential.useHttpPath", "true")
			bob.WriteFile(bob.getStorePath(), addPassword(url, token)+"\n")
			return bob
		},
		"a new host name": func(bob artist, url, _ string) artist {
			bob.RunGit("remote", "set-url", "origin", strings.Replace(url, "127.0.0.1", "localhost", 1))
			stored := bob.ReadFile(bob.getStorePath())
			bob.WriteFile(bob.getStorePath(), strings.ReplaceAll(stored, "127.0.0.1", "localhost"))
			return bob
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			bob := s.joinWithClone("bob", "b")
			s.join("bob", "b").runCausal("lock", docks)
			revision := s.join("alice", "a").edit(harbor, "harbor v1")
			bob = configure(bob, s.GetURL("b"), s.cluster.Tokens["bob"])

			bob.RunGit("fetch")
			bob.RunExpectingFailure(revision, "git", "lfs", "lock", harbor)
			bob.RunExpectingFailure(heldElsewhere, "git", "lfs", "lock", docks)
			bob.RunExpectingFailure(heldElsewhere, "git", "lfs", "unlock", docks)
			bob.RunGit("merge", "origin/main")
			bob.RunGit("lfs", "lock", harbor, crate)
			s.expectLocks(docks+":bob", harbor+":bob", crate+":bob")
		})
	}
}

func TestHeaderForAProxyReachesTheLockRoutes(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("config", "--global", "http."+s.GetURL("a")+".extraHeader", "Proxy-Access: permanent")
	bob.withSettings("http." + s.GetURL("a") + ".extraHeader=Proxy-Access: one-off").RunGit("fetch")
	require.NotContains(t, bob.ReadFile(".git/config"), "one-off")

	trace := bob.withEnvironment("GIT_CURL_VERBOSE=1").RunGit("lfs", "lock", harbor)

	testcluster.RequireContainsAll(t, trace, "> Proxy-Access: permanent", "> Causal-Sender-Policy")
}

func TestOneOffStoreHelperDoesNotKeepTheBaseRevision(t *testing.T) {
	s := newStudio(t)
	bob, token := s.joinWithClone("bob", "a"), s.cluster.Tokens["bob"]
	stock := bob.enter("..")
	stock.RunGit("clone", s.GetURL("a"), "stock")
	stock = stock.enter("stock")
	s.join("alice", "a").edit(harbor, "harbor v1")

	storing := bob.withSettings("credential.helper=store")
	storing.RunGit("fetch")
	storing.RunGit("lfs", "locks")
	require.Equal(t, len(s.cluster.Replicas), strings.Count(bob.ReadFile(bob.getStorePath()), "//bob:"+token+"@"))
	storing.RunGit("fetch", s.GetURL("a"))

	stock.RunGit("pull")
	stock.RunGit("lfs", "lock", harbor)
}

func TestPasswordThatWasStoredWithABaseRevisionIsRepaired(t *testing.T) {
	s := newStudio(t)
	bob, token := s.joinWithClone("bob", "a"), s.cluster.Tokens["bob"]
	suffix := "%3a" + bob.GetRevision("HEAD") + "%3aid%3d0123456789ab"
	bob.WriteFile(bob.getStorePath(), addPassword(s.cluster.GetReplica("a").URL, token+suffix)+"\n")

	bob.RunGit("fetch")

	require.Contains(t, bob.ReadFile(bob.getStorePath()), "//bob:"+token+"@")
}

func TestLockThatBypassesTheCredentialHelperIsRefused(t *testing.T) {
	s := newStudio(t)
	bob, token := s.joinWithClone("bob", "a"), s.cluster.Tokens["bob"]
	revision := s.join("alice", "a").edit(harbor, "harbor v1")
	bob.RunGit("fetch")

	prompted := bob.withSettings("credential.helper=").withAskPass(token)
	prompted.RunExpectingFailure(uncheckedWorkingCopy, "git", "lfs", "lock", harbor)

	// Graphical clients replace the list of helpers. The refusal must not erase their token.
	graphical := bob.withSettings("credential.helper=", "credential.helper=store")
	graphical.RunGit("fetch")
	graphical.RunExpectingFailure(uncheckedWorkingCopy, "git", "lfs", "lock", harbor)
	graphical.RunGit("fetch")

	for _, setting := range [][]string{
		{"remote.origin.url", addPassword(s.GetURL("a"), token)},
		{"credential.helper", ""},
	} {
		bob.RunGit("config", setting[0], setting[1])
		prompted = bob.withAskPass(token)
		prompted.runCure(prompted.RunExpectingFailure(uncheckedWorkingCopy, "git", "lfs", "lock", harbor))
		bob.RunExpectingFailure(revision, "git", "lfs", "lock", harbor)
	}
	s.expectLocks()
}

func TestLFSLockWithAnInvalidTokenEnds(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	overridden := bob.withEnvironment("GIT_CAUSAL_TOKEN=invalid")
	overridden.RunExpectingFailure("GIT_CAUSAL_TOKEN", "git", "lfs", "lock", harbor)
	require.Contains(t, bob.ReadFile(bob.getStorePath()), s.cluster.Tokens["bob"])
	bob.RunGit("lfs", "lock", harbor)

	storing := bob.withSettings("credential.helper=store").withEnvironment("GIT_CAUSAL_TOKEN=secret")
	require.NotContains(t, storing.RunExpectingFailure("token is wrong", "git", "lfs", "lock", docks), "secret")
	output := storing.RunExpectingFailure("Authentication failed", "git", "fetch", s.GetURL("a"))
	require.NotContains(t, output, "secret")

	stock := s.join("bob", "b").removeStoredToken().withAskPass("invalid")
	stock.RunExpectingFailure("token is wrong", "git", "lfs", "lock", harbor)
}

func TestTokenGoesToNoFileWhenTheUserHasAHelper(t *testing.T) {
	s := newStudio(t)
	token, url := s.cluster.Tokens["bob"], s.GetURL("a")
	keychain := filepath.Join(t.TempDir(), "keychain")
	for _, setting := range [][]string{
		{"credential.http://*.0.0.1:" + strings.Split(url, ":")[2] + ".helper", "store --file=" + keychain},
		{"credential.helper", "!true"},
	} {
		bob := artist{testcluster.NewShell(t), t}
		bob.RunGit("config", "--global", setting[0], setting[1])
		bob.Run("sh", "-c", `echo "$1" | git causal clone --user bob --token-stdin "$0" game`, url, token)
		expectNoToken(t, bob.Shell, bob.Home, token)
		require.Contains(t, bob.ReadFile(keychain), token)
	}
}

func TestWorkingCopyKeepsItsLocksUnderAnotherHostNameAndPath(t *testing.T) {
	s := newStudio(t)
	host := s.joinWithClone("alice", "a")
	host.runCausal("lock", harbor)
	// A container sees the same inodes at another path, and a host name other than the recorded one.
	remount := func(from, to string) artist {
		host.enter("..").Run("mv", from, to)
		mounted := host.enter("../" + to)
		mounted.Run("sed", "-i.old", `s/"host":"/"host":"other-/g`, ".git/causal-identity.json")
		return mounted
	}

	container := remount("game", "workspace")
	container.RunGit("fetch")
	container.RunGit("lfs", "lock", harbor, docks)
	remount("workspace", "game").runCausal("unlock", docks)
	host.edit(harbor, "v1")
	s.expectLocks()
}
