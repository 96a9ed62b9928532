package artistpage_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

func TestClickActsOnlyOnTheStateThatItWasMeantFor(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.cloneAs("alice", "a"), openPage(t, s.cloneAs("bob", "c"), "Maps")
	alice.RunGit("causal", "lock", docks)

	// A remedy stays on the page after a commit.
	bob.click("#directory-actions", "Lock folder")
	bob.click("dialog", "Continue")
	bob.waitForText("#results", "Could not lock Maps")
	bob.CommitFile("Maps/notes.txt", "notes by bob")
	bob.click("#results", "Wait in line")
	bob.waitForText("#results", "Your branch has changed since that button was offered")

	// A confirmation stays open during a switch.
	bob.click("#directory-actions", "Lock folder")
	bob.RunGit("switch", "--quiet", "--create", "lighting")
	bob.waitForText("#branch", "lighting")
	bob.click("dialog", "Continue")
	bob.waitForText("#results", "That button was for another branch")
	bob.RunGit("switch", "--quiet", "main")
	bob.waitForText("#branch", "main")

	// A submit waits for another command, which cannot end without this lock.
	bob.click(selectRow(harbor), "Lock")
	bob.waitForText("#results", "Harbor.umap is yours")
	bob.WriteFile(harbor, "reviewed")
	bob.waitForText(selectOwnRow(harbor), "Edited")
	modesLock := flock.New(bob.GetPath(".git/causal-modes.1.lock"))
	require.NoError(t, modesLock.Lock())
	defer modesLock.Close()
	bob.click(selectRow(market), "Lock")
	bob.waitForText("#results", "Locking Market.umap")
	bob.submit("Submit 2 files", "Light the harbor")
	bob.waitForText("#results", "Submitting Harbor.umap")
	bob.saveFile(harbor, "saved after the click")
	require.NoError(t, modesLock.Unlock())
	bob.waitForText("#results", "has changed since you clicked Submit")
	s.expectHarborOnMain(harbor + " v0")
}

func TestSubmitOfAllChangesRefusesChangesThatThePageDidNotShow(t *testing.T) {
	const fileCount, lastPath = 1001, "Notes/1000.txt"
	s := newStudio(t)
	shell := s.cloneAs("bob", "c")
	for index := range fileCount {
		shell.WriteFile(fmt.Sprintf("Notes/%04d.txt", index), "reviewed")
	}
	base := shell.RunGit("rev-parse", "HEAD")
	bob := openPage(t, shell, "Maps")
	bob.waitForText("#own-files", "And 1 file more")

	// The request of the click is delayed until a file has changed.
	bob.evaluateScript(`window.sendNow = fetch, window.fetch = (path, options) => options?.method != "POST" ? sendNow(path, options) :
		new Promise(resolve => window.sendDelayed = () => resolve(sendNow(path, options))), ""`)
	bob.submit("Submit all changes", "Add the notes")
	bob.waitForScript(`"sendDelayed" in window`)
	bob.WriteFile(lastPath, "saved after the click")
	bob.WriteFile("Notes/unreviewed.txt", "") // A status that counts this file also has the size of lastPath. It is empty, so no status sees it half written.
	bob.evaluateScript(`window.fetch = sendNow, sendDelayed(), ""`)
	bob.waitForText("#results", "Your changes differ from those that the page showed")
	require.Equal(t, base, bob.RunGit("rev-parse", "HEAD"))

	bob.waitForText("#own-files", "And 2 files more")
	bob.submit("Submit all changes", "Add the notes")
	bob.waitForText("#results", "Submitted to main")
	require.Equal(t, "saved after the click", bob.RunGit("show", "origin/main:"+lastPath))
}

func TestSubmitPublishesExactlyTheCheckedFilesInEveryTab(t *testing.T) {
	const sketch, sidecar, tabCount = "Maps/Sketch.umap", harbor + ".meta", "6"
	s := newStudio(t, sidecar)
	shell := s.cloneAs("bob", "c")
	shell.RunGit("causal", "lock", harbor)
	for _, path := range []string{harbor, sidecar, sketch} {
		shell.WriteFile(path, "by bob")
	}
	bob := openPage(t, shell, "Maps")
	bob.waitForText("#submit", "Submit 3 files")

	// Submit takes a sidecar with its asset, so its box cannot be cleared alone.
	bob.waitForScript(`document.querySelector(%s).disabled`, selectOwnRow(sidecar)+" input")
	bob.click("#own-files", "Select none")
	bob.click(selectOwnRow(harbor), "")
	bob.waitForText("#submit", "Submit 2 files")

	// The cleared box outlasts the absence of its file, and a reload.
	require.NoError(t, os.Remove(bob.GetPath(sketch)))
	bob.waitForAbsence(selectOwnRow(sketch))
	bob.WriteFile(sketch, "unfinished")
	bob.waitForText(selectOwnRow(sketch), "New file")
	bob.do(chromedp.Reload())
	bob.waitForText("#submit", "Submit 2 files")

	// Chromium opens at most six connections to one host.
	bob.evaluateScript(`window.tabs = Array.from({length: %s}, () => open(location.href)), ""`, tabCount)
	bob.waitForScript(`tabs.every(tab => tab.document.getElementById("submit")?.textContent == "Submit 2 files")`)
	bob.evaluateScript(`tabs[0].document.getElementById("message").value = "Light the harbor", tabs[0].document.getElementById("submit").click(), ""`)
	bob.waitForText("#results", "Submitted to main")
	require.Equal(t, harbor+"\n"+sidecar, bob.RunGit("diff", "--name-only", "origin/main~", "origin/main"))

	// Another tab takes over the stream from the first.
	bob.do(chromedp.Reload())
	bob.waitForText(selectOwnRow(sketch), "New file")
	require.NoError(t, os.Remove(bob.GetPath(sketch)))
	bob.waitForText("#own-files", "Nothing yet")
}
