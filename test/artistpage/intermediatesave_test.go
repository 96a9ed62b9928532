package artistpage_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// openPageWithLockedEdit returns the page of a user whose only change is an edit of harbor, which they have locked.
func openPageWithLockedEdit(s studio, directory string) artist {
	shell := s.cloneAs("bob", "c")
	shell.RunGit("causal", "lock", harbor)
	shell.WriteFile(harbor, "first save")
	bob := openPage(s.t, shell, directory)
	bob.waitForText("#submit", "Submit 1 file")
	return bob
}

// recordWarnings collects each warning, each deleted file and each cleared box that the page ever shows.
func (a artist) recordWarnings() {
	a.evaluateScript(`window.shownWarnings = new Set(), new MutationObserver(() => {
		for (const card of document.querySelectorAll("#warnings .card")) shownWarnings.add(card.textContent);
		for (const row of document.querySelectorAll("#own-files .has-choice")) {
			if (row.textContent.includes("Deleted") || !row.querySelector("input").checked) shownWarnings.add(row.textContent);
		}
	}).observe(document.body, {subtree: true, childList: true, attributes: true, characterData: true}), ""`)
}

func (a artist) expectNoRecordedWarning() {
	a.t.Helper()
	require.Empty(a.t, a.evaluateScript(`[...shownWarnings, ...alerts].join("\n")`))
}

// blockStatus holds the lock that each status takes after its scan, until the test ends. As during a long job, only file events then update the page.
func (a artist) blockStatus() {
	modesLock := flock.New(a.GetPath(".git/causal-modes.1.lock"))
	require.NoError(a.t, modesLock.Lock())
	a.t.Cleanup(func() { _ = modesLock.Close() })
}

func TestStatusThatOverlapsASaveIsNotShown(t *testing.T) {
	s := newStudio(t)
	bob := openPageWithLockedEdit(s, "Props")
	bob.recordWarnings()

	// A status checks its files after its scan. The proxy finishes the save during that request.
	var isSaveFinished atomic.Bool
	forwarder := &httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, FlushInterval: -1, ErrorHandler: func(http.ResponseWriter, *http.Request, error) {
		panic(http.ErrAbortHandler)
	}}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/files/check") {
			body, _ := io.ReadAll(r.Body) // The client can cancel a request.
			r.Body = io.NopCloser(bytes.NewReader(body))
			if _, err := os.Lstat(bob.GetPath(harbor)); err != nil && bytes.Contains(body, []byte(harbor)) && !isSaveFinished.Swap(true) {
				assert.NoError(t, os.Rename(bob.GetPath(".git/saved-content"), bob.GetPath(harbor)))
			}
		}
		forwarder.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	defer bob.stop()
	bob.RunGit("config", "http.proxy", proxy.URL)
	bob.Shell.WriteFile(".git/saved-content", "the second save")
	require.NoError(t, os.Remove(bob.GetPath(harbor)))
	testcluster.WaitUntil(t, "the save has finished", func() bool {
		_, err := os.Lstat(bob.GetPath(harbor))
		return err == nil
	})

	bob.submit("Submit 1 file", "Light the harbor")
	bob.waitForText("#results", "Submitted to main")
	bob.expectNoRecordedWarning()
	s.expectHarborOnMain("the second save")
}

func TestReportOfAnAbsentFileEndsWhenTheFileIsWritten(t *testing.T) {
	s := newStudio(t)
	bob := openPageWithLockedEdit(s, "Maps")
	require.NoError(t, os.Remove(bob.GetPath(harbor)))
	bob.waitForText("#warnings", "You deleted Harbor.umap, which needs your confirmation")
	bob.waitForText("#warnings", "Get this branch's files back")

	bob.blockStatus()
	bob.Shell.WriteFile(harbor, "the second save")
	bob.waitForText(selectOwnRow(harbor), "Edited")
	bob.waitForAbsence("#warnings .card")
	bob.waitForScript(`document.querySelector(%s).checked`, selectOwnRow(harbor)+" input")
	require.NotContains(t, bob.evaluateScript(`alerts.join()`), "without locking")
}

func TestSaveByRenameShowsNoDeleteAndLeavesNoTemporaryFile(t *testing.T) {
	const temporaryPath, backupPath = harbor + "@", harbor + "1"
	bob := openPageWithLockedEdit(newStudio(t), "Maps")
	bob.recordWarnings()
	bob.blockStatus()

	// These are Blender's steps. The page has handled each before the next one starts.
	// The watch of the directory starts after the first status is shown, and no status can make up for an earlier write.
	testcluster.WaitUntil(t, "a write causes a file event", func() bool {
		require.NoError(t, os.WriteFile(bob.GetPath(temporaryPath), []byte("the second save"), 0o600))
		return bob.evaluateScript(`String(!!document.querySelector(%s))`, selectOwnRow(temporaryPath)) == "true"
	})
	bob.waitForText(selectOwnRow(temporaryPath), "Harbor.umap@")
	require.NoError(t, os.Rename(bob.GetPath(harbor), bob.GetPath(backupPath)))
	bob.waitForText(selectOwnRow(backupPath), "Harbor.umap1")
	require.NoError(t, os.Rename(bob.GetPath(temporaryPath), bob.GetPath(harbor)))
	bob.waitForAbsence(selectOwnRow(temporaryPath))
	bob.waitForText(selectOwnRow(harbor), "Edited")

	// An unlocked file gets no warning while it is absent. Its event precedes that of the backup.
	require.NoError(t, os.Rename(bob.GetPath(docks), bob.GetPath(docks+"1")))
	bob.waitForText(selectOwnRow(docks+"1"), "Docks.umap1")
	bob.expectNoRecordedWarning()
	bob.Shell.WriteFile(docks, "saved without a lock")
	bob.waitForAlert("You changed Docks.umap without locking it")
}
