package artist_test

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

// runDuringUpload runs git-causal through a proxy that calls action before it forwards the first upload of an LFS object.
func (a artist) runDuringUpload(action func(*os.Process, *http.Request), arguments ...string) error {
	started := make(chan *os.Process, 1)
	var once sync.Once
	forwarder := &httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0)}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/info/lfs/objects/") {
			once.Do(func() { action(<-started, request) })
		}
		forwarder.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	a.RunGit("config", "http.proxy", proxy.URL)
	defer a.goOnline()
	command := a.NewCommand(a.t.Context(), "git-causal", arguments...)
	require.NoError(a.t, command.Start())
	started <- command.Process
	err := command.Wait()
	require.Empty(a.t, started, "git-causal uploaded nothing")
	return err
}

func TestSubmitKeepsTheLockOfAFileSavedDuringTheUpload(t *testing.T) {
	studio := newStudio(t)
	bob := studio.join("bob", "a")
	bob.runCausal("lock", harbor, docks)
	bob.WriteFile(harbor, "first save")
	bob.WriteFile(docks, "docks v1")

	save := func(*os.Process, *http.Request) {
		assert.NoError(t, os.WriteFile(bob.GetPath(harbor), []byte("second"), 0o666))
	}
	require.NoError(t, bob.runDuringUpload(save, "submit", "-m", "Edit both"))

	bob.expectFile(harbor, "second")
	studio.expectLocks(harbor + ":bob")
	studio.expectPushed("main", harbor, "first save")
}

func TestInterruptedRescueLeavesNoCommitToSubmit(t *testing.T) {
	bob := newStudio(t).join("bob", "a")
	oldTip := bob.fetchMain()
	bob.runCausal("lock", harbor)
	bob.WriteFile(harbor, "experiment")

	interrupt := func(process *os.Process, upload *http.Request) {
		assert.NoError(t, process.Signal(os.Interrupt))
		_, _ = io.Copy(io.Discard, upload.Body) // net/http notices a closed connection only after the body.
		<-upload.Context().Done()
	}
	require.Error(t, bob.runDuringUpload(interrupt, "rescue", harbor))
	bob.edit(docks, "docks v1")

	bob.expectOnlyChangeOnMain(oldTip, docks)
	bob.expectFile(harbor, "experiment")
}

func TestUnlockFindsEveryUnpushedEdit(t *testing.T) {
	t.Parallel()
	pullWithAutostash := func(option string) func(alice, bob artist) {
		return func(alice, bob artist) {
			alice.CommitFile(notes, "alice's notes")
			alice.RunGit("push")
			bob.CommitFile(notes, "bob's notes")
			bob.runCausal("lock", harbor)
			bob.WriteFile(harbor, "edited")
			bob.RunExpectingFailure("CONFLICT", "git", "pull", option, "--autostash")
		}
	}
	for name, prepare := range map[string]func(alice, bob artist){
		"autostash of a rebase": pullWithAutostash("--rebase"),
		"autostash of a merge":  pullWithAutostash("--no-rebase"),
		"old branch": func(_, bob artist) {
			bob.RunGit("switch", "-c", "lighting")
			bob.withEnvironment(fmt.Sprint("GIT_COMMITTER_DATE=", time.Now().Add(-2*time.Hour).Unix(), " +0000")).CommitFile(harbor, "edited")
			bob.RunGit("switch", "main")
			bob.runCausal("lock", harbor)
		},
		"squashed branch": func(_, bob artist) {
			bob.RunGit("switch", "-c", "lighting")
			bob.edit(harbor, "harbor v1")
			bob.Run("sh", "-c", "git switch main && git causal merge --squash lighting && git causal submit")
			bob.runCausal("lock", harbor)
			bob.RunGit("switch", "lighting")
			bob.CommitFile(harbor, "edited")
			bob.RunGit("switch", "main")
		},
		"merge commit": func(alice, bob artist) {
			alice.CommitFile(notes, "alice's notes")
			alice.RunGit("push")
			bob.RunGit("switch", "-c", "lighting")
			bob.runCausal("lock", harbor)
			bob.RunGit("pull", "--no-rebase", "--no-ff", "--no-commit", "origin", "main")
			bob.CommitFile(harbor, "edited")
			bob.RunGit("switch", "main")
		},
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			bob := studio.join("bob", "a")
			prepare(studio.join("alice", "a"), bob)

			bob.expectRefusal(exitLocalEdits, "unlock", harbor)

			studio.expectLocks(harbor + ":bob")
		})
	}
}

func TestLockCancelsAQueuedRelease(t *testing.T) {
	studio := newStudio(t)
	bob := studio.join("bob", "a")
	var first, second struct{ Locks []api.Lock }
	bob.readJSON(&first, "lock", harbor)
	bob.runCausal("lock", docks, crate)
	bob.goOffline()
	bob.runCausal("unlock", "--all")
	bob.runCausal("status")

	bob.expectRefusal(exitOffline, "lock", docks)
	bob.goOnline()
	bob.readJSON(&second, "lock", harbor)

	require.Equal(t, first.Locks[0].ID, second.Locks[0].ID)
	studio.expectLocks(harbor+":bob", docks+":bob")
}

func TestWaitFollowsACommitAndRefusesAfterASwitch(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	bob.RunGit("branch", "old")
	startWait := func() process {
		alice.runCausal("lock", harbor)
		waiter := bob.startCausal("lock", "--wait", harbor)
		waiter.waitForOutput("Joining the queue")
		return waiter
	}

	waiter := startWait()
	bob.CommitFile(notes, "committed during the wait")
	alice.edit(harbor, "harbor v1")
	waiter.expectExit(0)
	bob.expectFile(harbor, "harbor v1")
	bob.expectFile(notes, "committed during the wait")
	bob.runCausal("unlock", harbor)

	waiter = startWait()
	bob.RunGit("switch", "old")
	alice.runCausal("unlock", harbor)
	waiter.expectExit(exitUsage)
	studio.expectLocks()
}

func TestSyncOfADirectoryLocksThePulledFiles(t *testing.T) {
	const pier = "Maps/Pier.umap"
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	alice.CommitFile(pier, "pier v0")
	alice.edit(harbor, "harbor v1")

	bob.runCausal("lock", "--sync", "Maps")

	studio.expectLocks(harbor+":bob", docks+":bob", pier+":bob")
}

func TestSyncKeepsAMoveBesideAFileThatAlreadyHasThePulledContent(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	alice.pushManyChanges()
	bob.WriteFile(notes, alice.ReadFile(notes))
	bob.Run("mv", docks, "Maps/Pier.umap")

	bob.runCausal("lock", "--sync", harbor)

	require.NoFileExists(t, bob.GetPath(docks))
	bob.expectFile(harbor, largeHarbor)
}
