// Package artist_test runs git-causal against real clusters, as an artist would.
package artist_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// Exit codes, as docs/client-scripts.md lists them.
const (
	exitFailure        = 1
	exitUsage          = 2
	exitHeld           = 3
	exitBehind         = 4
	exitRefused        = 5
	exitLocalEdits     = 6
	exitOffline        = 7
	exitOutcomeUnknown = 8
	exitDenied         = 9
)

const (
	harbor = "Maps/Harbor.umap"
	docks  = "Maps/Docks.umap"
	crate  = "Props/Crate.uasset"
	notes  = "notes.txt"

	seededNotes = "one\ntwo\nthree\nfour\nfive\nsix\nseven\n"
)

// studio is a seeded repository on a cluster.
type studio struct {
	*testcluster.Repository
	t       *testing.T
	cluster *testcluster.Cluster
	// disks is set by startStudioWithFollower.
	disks testcluster.DiskFaults
}

// newStudio makes t parallel. If t is a subtest, its parent must call t.Parallel too, or it delays all other tests.
func newStudio(t *testing.T) *studio {
	t.Parallel()
	return seedStudio(t, testcluster.GetShared(t))
}

// artist is a user in a working copy.
type artist struct {
	*testcluster.Shell
	t *testing.T
}

// join returns a stock clone, in which setup has not run.
func (s *studio) join(user, replicaName string) artist {
	return artist{s.Clone(user, replicaName), s.t}
}

// joinWithClone returns a clone that git-causal made.
func (s *studio) joinWithClone(user, replicaName string) artist {
	a := artist{s.cluster.NewUserShell(user), s.t}
	a.runCausal("clone", s.GetURL(replicaName), "game")
	return a.enter("game")
}

// expectLocks compares the server's live locks, as "path:owner".
func (s *studio) expectLocks(expected ...string) {
	s.t.Helper()
	locks, _, err := s.NewClient("admin", "a").ListLocks(s.t.Context(), client.LockFilter{})
	require.NoError(s.t, err)
	var actual []string
	for _, lock := range locks {
		actual = append(actual, lock.Path+":"+lock.Owner.Name)
	}
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		s.t.Fatalf("the locks are %q; expected %q", actual, expected)
	}
}

// expectPushed compares a file's content on a branch of the server.
func (s *studio) expectPushed(branch, path, expected string) {
	s.t.Helper()
	artist{s.Clone("carol", "a", "--branch", branch), s.t}.expectFile(path, expected)
}

func (a artist) enter(directory string) artist { return artist{a.ChangeDirectory(directory), a.t} }

func (a artist) runCausal(arguments ...string) string {
	a.t.Helper()
	return a.RunGit(append([]string{"causal"}, arguments...)...)
}

// expectRefusal runs a command that must end with exitCode, and returns its output.
func (a artist) expectRefusal(exitCode int, arguments ...string) string {
	a.t.Helper()
	output, err := a.TryRun("git", append([]string{"causal"}, arguments...)...)
	if exitError, ok := errors.AsType[*exec.ExitError](err); !ok || exitError.ExitCode() != exitCode {
		a.t.Fatalf("git causal %q: expected exit code %d, got %v and:\n%s", arguments, exitCode, err, output)
	}
	return output
}

// readJSON decodes what a command prints with --json, whatever its exit code.
func (a artist) readJSON(result any, arguments ...string) {
	a.t.Helper()
	output, _ := a.TryRun("git", append([]string{"causal", "--json"}, arguments...)...)
	if err := json.Unmarshal([]byte(output), result); err != nil {
		a.t.Fatalf("git causal --json %q: %v in:\n%s", arguments, err, output)
	}
}

var curePattern = regexp.MustCompile(`(?m): +(git .*?) *$`)

// listCures returns the commands that a refusal or a notice prints.
func listCures(output string) []string {
	var commands []string
	for _, match := range curePattern.FindAllStringSubmatch(output, -1) {
		commands = append(commands, match[1])
	}
	return commands
}

// runCure runs the first command that a refusal prints, as typed.
func (a artist) runCure(refusal string) string {
	a.t.Helper()
	commands := listCures(refusal)
	if len(commands) == 0 {
		a.t.Fatalf("the refusal prints no command:\n%s", refusal)
	}
	return a.Run("sh", "-c", commands[0])
}

// edit is the main job: lock, change and submit one file. It returns the revision.
func (a artist) edit(path, content string) string {
	a.t.Helper()
	a.runCausal("lock", "--sync", path)
	a.WriteFile(path, content)
	a.runCausal("submit", "-m", "Edit "+path, path)
	return a.GetRevision("HEAD")
}

func (a artist) expectFile(path, expected string) {
	a.t.Helper()
	if actual := a.ReadFile(path); actual != expected {
		a.t.Fatalf("%s contains %q; expected %q", path, actual, expected)
	}
}

// expectChanges compares the lines of "git status --short".
func (a artist) expectChanges(expected ...string) {
	a.t.Helper()
	if actual := a.RunGit("status", "--short"); actual != strings.TrimSpace(strings.Join(expected, "\n")) {
		a.t.Fatalf("git status shows %q; expected %q", actual, expected)
	}
}

// goOffline routes the clone through a proxy port that refuses connections: the
// test binds it and never listens.
func (a artist) goOffline() {
	a.t.Helper()
	syscall.ForkLock.RLock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	syscall.CloseOnExec(socket)
	syscall.ForkLock.RUnlock()
	require.NoError(a.t, err)
	a.t.Cleanup(func() { _ = syscall.Close(socket) })
	bindError := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	address, err := syscall.Getsockname(socket)
	require.NoError(a.t, errors.Join(bindError, err))
	a.RunGit("config", "http.proxy", fmt.Sprintf("http://127.0.0.1:%d", address.(*syscall.SockaddrInet4).Port))
}

func (a artist) goOnline() { a.RunGit("config", "--unset", "http.proxy") }
