package artist_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// process is a running git-causal.
type process struct {
	*exec.Cmd
	t          *testing.T
	outputPath string
}

func (a artist) startCausal(arguments ...string) process {
	a.t.Helper()
	output, err := os.Create(filepath.Join(a.t.TempDir(), "output"))
	require.NoError(a.t, err)
	defer output.Close()
	command := a.NewCommand(a.t.Context(), "git-causal", arguments...)
	command.Stdout, command.Stderr = output, output
	require.NoError(a.t, command.Start())
	started := process{command, a.t, output.Name()}
	a.t.Cleanup(func() {
		if a.t.Failed() {
			a.t.Logf("output of git causal %s:\n%s", strings.Join(arguments, " "), started.readOutput())
		}
	})
	return started
}

func (p process) readOutput() string {
	output, _ := os.ReadFile(p.outputPath)
	return string(output)
}

func (p process) waitForOutput(expected string) {
	p.t.Helper()
	testcluster.WaitUntil(p.t, "the output contains "+expected, func() bool { return strings.Contains(p.readOutput(), expected) })
}

func (p process) expectExit(exitCode int) {
	p.t.Helper()
	if err := p.Wait(); p.ProcessState.ExitCode() != exitCode {
		p.t.Fatalf("expected exit code %d, got %v and:\n%s", exitCode, err, p.readOutput())
	}
}

func (p process) sendSignal(signal syscall.Signal) {
	p.t.Helper()
	require.NoError(p.t, p.Process.Signal(signal))
}

// joinAsNewUsers returns the clones of count new users, spread over the offices.
func (s *studio) joinAsNewUsers(count int) []artist {
	s.t.Helper()
	admin, ctx := s.NewClient("admin", "a"), s.t.Context()
	artists := make([]artist, count)
	for index := range artists {
		user := fmt.Sprintf("%s-artist-%d", s.Name, index)
		if _, err := admin.CreateUser(ctx, api.CreateUserRequest{Name: user}); err != nil {
			s.t.Fatal(err)
		}
		token, err := admin.CreateToken(ctx, user, api.CreateTokenRequest{})
		if err == nil {
			err = admin.SetRole(ctx, user, api.RoleWrite)
		}
		require.NoError(s.t, err)
		artists[index] = s.join("alice", s.cluster.Replicas[index%len(s.cluster.Replicas)].Name)
		artists[index].Environment = append(artists[index].Environment, "GIT_CAUSAL_USER="+user, "GIT_CAUSAL_TOKEN="+token.Secret)
	}
	return artists
}

func TestTwentyClientsTakeTurnsOnOneMap(t *testing.T) {
	studio := newStudio(t)
	artists := studio.joinAsNewUsers(20)
	var group errgroup.Group
	for index, artist := range artists {
		// Half share the trunk, and half work on unpushed branches.
		if index%2 == 1 {
			artist.RunGit("switch", "-c", fmt.Sprintf("work-%d", index))
		}
		script := fmt.Sprintf(`git causal lock --wait %[1]s && printf '\n<%[2]d>' >>%[1]s && git causal submit -m Turn`, harbor, index)
		command := artist.NewCommand(t.Context(), "sh", "-c", script)
		group.Go(func() error {
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("artist %d: %w\n%s", index, err, output)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())

	studio.expectLocks()
	chain, _, err := studio.NewClient("admin", "a").GetChain(t.Context(), client.ChainQuery{Path: harbor})
	if err != nil || len(chain.Links) != len(artists) {
		t.Fatalf("the chain has %d links (%v); expected %d", len(chain.Links), err, len(artists))
	}
	artists[0].runCausal("lock", "--sync", harbor)
	for index := range artists {
		require.Contains(t, artists[0].ReadFile(harbor), fmt.Sprintf("<%d>", index))
	}
}

func TestWaitTimeoutNamesTheCurrentHolder(t *testing.T) {
	studio := newStudio(t)
	alice, bob, carol := studio.join("alice", "a"), studio.join("bob", "a"), studio.join("carol", "a")
	alice.runCausal("lock", harbor)
	firstWaiter := bob.startCausal("lock", "--wait", harbor)
	firstWaiter.waitForOutput("number 1 in the queue")
	secondWaiter := carol.startCausal("lock", "--wait", "--timeout", "15s", harbor)
	secondWaiter.waitForOutput("number 2 in the queue")

	alice.runCausal("unlock", harbor)

	firstWaiter.expectExit(0)
	secondWaiter.waitForOutput("--timeout 15s has expired")
	secondWaiter.waitForOutput(harbor + " is locked by bob")
	secondWaiter.expectExit(exitHeld)
}

func TestWaitersAreServedInOrderAndVanishedOnesBlockNobody(t *testing.T) {
	studio := newStudio(t)
	alice, artists := studio.join("alice", "a"), studio.joinAsNewUsers(4)
	alice.runCausal("lock", harbor)
	require.Contains(t, artists[0].expectRefusal(exitHeld, "lock", "--wait", "--timeout", "200ms", harbor), "alice")
	waiters := make([]process, len(artists))
	for index, artist := range artists {
		waiters[index] = artist.startCausal("lock", "--wait", harbor)
		waiters[index].waitForOutput(fmt.Sprintf("number %d in the queue", index+1))
	}
	waiters[0].sendSignal(syscall.SIGKILL)
	waiters[0].expectExit(-1)
	waiters[1].sendSignal(syscall.SIGINT)
	waiters[1].expectExit(130)

	alice.WriteFile(harbor, "harbor v1")
	alice.runCausal("submit", "-m", "Edit")

	waiters[2].expectExit(0)
	artists[2].expectFile(harbor, "harbor v1")
	artists[2].runCausal("unlock", harbor)
	waiters[3].expectExit(0)
	studio.expectLocks(harbor + ":" + studio.Name + "-artist-3")
}

func TestOverlappingWaitsDoNotDeadlock(t *testing.T) {
	studio := newStudio(t)
	alice, bob, carol := studio.join("alice", "a"), studio.join("bob", "b"), studio.join("carol", "c")
	alice.runCausal("lock", harbor, docks)
	first := bob.startCausal("lock", "--wait", harbor, docks)
	first.waitForOutput("number 1 in the queue")
	second := carol.startCausal("lock", "--wait", docks, harbor)
	second.waitForOutput("number 2 in the queue")

	alice.runCausal("unlock", docks)
	alice.runCausal("unlock", harbor)
	first.expectExit(0)
	bob.runCausal("unlock", "--all")
	second.expectExit(0)

	studio.expectLocks(harbor+":carol", docks+":carol")
}

func TestWatchPrintsChangesAndFeedsTheView(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	bob.runCausal("lock", docks)
	watcher := alice.startCausal("locks", "--watch", "maps")
	watcher.waitForOutput(docks)

	bob.runCausal("lock", crate, harbor)
	watcher.waitForOutput(harbor + " locked by bob")
	bob.runCausal("unlock", docks)
	watcher.waitForOutput(docks + " released")
	watcher.sendSignal(syscall.SIGINT)
	watcher.expectExit(0)

	if strings.Contains(watcher.readOutput(), crate) {
		t.Fatalf("the watch of Maps shows %s", crate)
	}
	alice.goOffline()
	testcluster.RequireContainsAll(t, alice.runCausal("locks"), "default: 2.", crate, harbor)
}

func TestExpiredWaitKeepsTheLeaseOfAForcedPush(t *testing.T) {
	studio := newStudio(t)
	bob := studio.startBranch("bob", "props", "main")
	alice := studio.joinWithCloneOptions("alice", "--branch", "props")
	bob.runCausal("lock", harbor)
	bob.submitTextFile("bob.txt")

	alice.expectRefusal(exitHeld, "lock", "--timeout", "3s", harbor)
	alice.CommitFile(notes, "new notes")
	alice.RunExpectingFailure("stale info", "git", "push", "--force-with-lease")
}
