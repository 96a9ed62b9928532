package artistpage_test

import (
	"crypto/sha256"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestTwoArtistsInTwoOfficesShareAContendedMap(t *testing.T) {
	s := newStudio(t)
	carol := s.cloneAs("carol", "b")
	alice, bob := openPage(t, s.cloneAs("alice", "a"), "Maps"), openPage(t, s.cloneAs("bob", "c"), "Maps")
	carol.RunGit("causal", "lock", docks)
	submitEdit(carol, market, "market by carol")
	bob.waitForText(selectRow(market), "Newer edit by carol")

	// Bob's click races with Alice's lock: he still has the button of a free file.
	bob.waitForText(selectRow(harbor), "Free")
	bob.evaluateScript(`window.staleButton = document.querySelector(%s).cloneNode(true), ""`, selectRow(harbor)+" button")
	alice.click(selectRow(harbor), "Lock")
	alice.waitForText(selectOwnRow(harbor), "Yours")
	bob.waitForText(selectRow(harbor), "Locked by alice")
	bob.evaluateScript(`document.body.append(staleButton), staleButton.click(), staleButton.remove(), ""`)
	bob.waitForText("#results", "Could not lock Harbor.umap")
	bob.checkLayout("refusal")

	bob.click("#results", "Wait in line")
	bob.waitForText("#own-files", "In line")
	alice.waitForAlert("bob is waiting for Harbor.umap")
	bob.click("#own-files", "Leave the line")
	bob.waitForText("#results", "You left the line")
	alice.waitForAbsence(selectOwnRow(harbor) + " .badge.warning")
	bob.click(selectRow(harbor), "Wait in line")
	alice.waitForText(selectOwnRow(harbor), "bob is waiting")

	// Bob's process downloads a version that Alice pushes while he waits, and leaves his file alone.
	alice.WriteFile(harbor, "harbor draft by alice")
	alice.waitForText(selectOwnRow(harbor), "Edited")
	alice.RunGit("causal", "submit", "--keep-locks", "-m", "Draft the harbor", harbor)
	alice.waitForText(selectOwnRow(harbor), "Unlock")
	objectID := fmt.Sprintf("%x", sha256.Sum256([]byte("harbor draft by alice")))
	testcluster.WaitUntil(t, "bob has prefetched the draft", func() bool {
		_, err := os.Stat(bob.GetPath(".git/lfs/objects/" + objectID[:2] + "/" + objectID[2:4] + "/" + objectID))
		return err == nil
	})
	require.Equal(t, harbor+" v0", bob.ReadFile(harbor))

	// She submits the map, and not her unfinished new file.
	alice.WriteFile(harbor, "harbor by alice")
	alice.WriteFile("Maps/Sketches/Dusk.png", drawGradient(t))
	alice.click(selectOwnRow("Maps/Sketches/Dusk.png"), "")
	alice.waitForScript(`document.querySelector(".preview img")?.naturalWidth > 0`)
	alice.waitForText(selectOwnRow(harbor), "Edited")
	alice.click("#results", "Dismiss")
	alice.checkLayout("overview")
	alice.submit("Submit 1 file", "Light the harbor")
	alice.waitForText("#results", "Submitted to main")
	alice.waitForAbsence(selectOwnRow(harbor))
	require.Equal(t, "?? Maps/Sketches/", alice.RunGit("status", "--short"))
	s.expectHarborOnMain("harbor by alice")

	bob.waitForAlert("Your turn: Harbor.umap is yours")
	bob.waitForText("#results", "Reload it in your editor")
	require.Equal(t, "harbor by alice", bob.ReadFile(harbor))
	bob.WriteFile(harbor, "harbor by alice and bob")
	bob.submit("Submit 1 file", "Add boats")
	bob.waitForText("#results", "Submitted to main")
	s.expectHarborOnMain("harbor by alice and bob")

	alice.waitForText(selectRow(harbor), "Newer edit by bob")
	alice.click(selectRow(harbor), "Update and lock")
	alice.waitForText("#results", "Harbor.umap is yours")
	require.Equal(t, "harbor by alice and bob", alice.ReadFile(harbor))
	require.Equal(t, "Add boats", alice.RunGit("log", "-1", "--format=%s", "--", harbor))
	alice.click(selectOwnRow(harbor), "Unlock")
	alice.waitForText(selectRow(harbor), "Free")
}

func drawGradient(t *testing.T) string {
	const width, height = 140, 100
	gradient := image.NewRGBA(image.Rect(0, 0, width, height))
	for index := range width * height {
		row := index / width
		gradient.Set(index%width, row, color.RGBA{R: uint8(50 + 2*row), G: uint8(50 + row), B: uint8(170 - row), A: 255})
	}
	var encoded strings.Builder
	require.NoError(t, png.Encode(&encoded, gradient))
	return encoded.String()
}

// WriteFile replaces the file in one step. A status that saw it absent or incomplete would stay on the page during a job.
func (a artist) WriteFile(path, content string) {
	a.Shell.WriteFile(".git/next-content", content)
	require.NoError(a.t, os.MkdirAll(filepath.Dir(a.GetPath(path)), 0o700))
	require.NoError(a.t, os.Rename(a.GetPath(".git/next-content"), a.GetPath(path)))
}

// saveFile replaces a file by a rename, as Blender does, which a read-only mode does not prevent.
func (a artist) saveFile(path, content string) {
	a.WriteFile(path+"@", content)
	require.NoError(a.t, os.Rename(a.GetPath(path+"@"), a.GetPath(path)))
}

func TestSaveOfAHeldFileWarnsAndItsConflictIsResolved(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.cloneAs("alice", "a"), openPage(t, s.cloneAs("bob", "c"), "Maps")
	alice.RunGit("causal", "lock", harbor)
	bob.waitForText(selectRow(harbor), "Locked by alice")
	bob.saveFile(harbor, "harbor by bob")
	bob.waitForAlert("You changed Harbor.umap, but alice has it locked")
	bob.checkLayout("warning")

	submitEdit(alice, harbor, "harbor by alice")
	bob.waitForText("#warnings", "You changed Harbor.umap, but alice has made a newer edit")
	bob.click("#warnings", "Set mine aside")
	bob.waitForText("#results", "Your version is set aside")
	bob.waitForAbsence("#warnings .card")
	require.Equal(t, "harbor by alice", bob.ReadFile(harbor))
	bob.checkLayout("rescue")

	bob.click("#results", "Put mine back")
	bob.waitForText("#results", "lacks 1 later edit by alice")
	bob.click("#results", "Discard that work")
	bob.waitForText("dialog[open]", "--overwrite")
	bob.checkLayout("confirmation")
	bob.click("dialog", "Continue")
	bob.waitForText("#results", "Your version is back")
	bob.submit("Submit 1 file", "Use my harbor")
	bob.waitForText("#results", "Submitted to main")
	s.expectHarborOnMain("harbor by bob")

	// A free file that was saved without its lock only needs the lock.
	bob.saveFile(docks, "docks by bob")
	bob.waitForText("#warnings", "You changed Docks.umap without locking it")
	bob.click("#warnings", "Lock now")
	bob.waitForText(selectOwnRow(docks), "Yours")
	require.Equal(t, "docks by bob", bob.ReadFile(docks))
}

func TestConflictOfAStockPullIsResolvedOnThePage(t *testing.T) {
	s := newStudio(t)
	alice, shell := s.cloneAs("alice", "a"), s.cloneAs("bob", "c")
	submitEdit(alice, harbor, "harbor by alice")
	shell.CommitFile(harbor, "harbor by bob")
	shell.RunExpectingFailure("CONFLICT", "git", "pull", "--no-rebase")
	bob := openPage(t, shell, "Maps")
	bob.waitForText(selectOwnRow(harbor), "Conflict")
	bob.click("#warnings", "Set mine aside")
	bob.waitForText("dialog[open]", "git causal abort")
	bob.click("dialog", "Continue")
	bob.waitForText("#results", "Your version is set aside")
	bob.waitForAbsence("#warnings .card")
	require.Equal(t, "harbor by alice", bob.ReadFile(harbor))

	// A remedy of stock Git shows its command, and asks for its placeholder.
	bob.RunGit("switch", "--quiet", "--detach")
	bob.waitForAbsence("#branch:not(:empty)")
	bob.click("#directory-actions", "Lock folder")
	bob.click("dialog", "Continue")
	bob.waitForText("#results", "Could not lock Maps")
	bob.click("#results", "Start one here")
	bob.waitForText("dialog[open]", "git switch -c NAME")
	bob.pressKeys("lighting" + kb.Enter)
	bob.waitForText("#branch", "lighting")
	bob.click("#directory-actions", "Lock folder")
	bob.click("dialog", "Continue")
	bob.waitForText(selectOwnRow("Maps/Interiors/Tavern.umap"), "Yours")
	bob.click("#own-files", "Unlock all")
	bob.waitForText("#own-files", "Nothing yet")
}

func TestSparseCloneIsSearchedAndExtendedByKeyboardAndNamesStayText(t *testing.T) {
	names := []string{
		`Props/<img src=x onerror=alert(1)>.uasset`, `Props/$(touch x) & 'quoted'.uasset`, "Props/" + strings.Repeat("Long", 55) + ".uasset", "--force.uasset",
	}
	s := newStudio(t, names...)
	alice, bob := s.cloneAs("alice", "a"), openPage(t, s.cloneAs("bob", "c", "--dir", "Maps"), "")
	bob.waitForText(selectRow("Props"), "Not on this computer")
	bob.checkLayout("sparse")
	bob.pressShortcut("/")
	bob.pressKeys("CRATE props")
	bob.waitForText(selectRow(crate)+":only-child", "Download folder")
	bob.pressKeys(kb.ArrowDown + kb.Enter)
	bob.waitForText("#results", "Downloaded Props") // The row changes with the sparse patterns, before the file exists.
	bob.waitForText(selectRow(crate), "Lock")
	require.Equal(t, crate+" v0", bob.ReadFile(crate))
	bob.pressKeys(kb.Enter) // The row has kept the focus.
	bob.waitForText(selectOwnRow(crate), "Yours")

	bob.evaluateScript(`document.getElementById("search").value = ""`)
	bob.pressShortcut("/")
	bob.pressKeys(".uasset")
	for _, name := range names {
		bob.waitForText(selectRow(name)+" bdi", strings.TrimPrefix(name, "Props/"))
		bob.click(selectRow(name), "Lock")
		bob.waitForText(selectOwnRow(name), "Yours")
		bob.WriteFile(name, "by bob")
	}
	bob.waitForAbsence("main img")
	bob.checkLayout("names")
	bob.submit("Submit 4 files", "--overwrite <b>")
	bob.waitForText("#results", "Submitted to main")
	reader := s.Clone("carol", "b")
	for _, name := range names {
		require.Equal(t, "by bob", reader.ReadFile(name))
	}
	require.Equal(t, "--overwrite <b>", reader.RunGit("log", "-1", "--format=%s"))

	submitEdit(alice, harbor, "harbor by alice")
	bob.click("#update", "Get latest")
	bob.waitForText("#results", "You have the latest")
	require.Equal(t, "harbor by alice", bob.ReadFile(harbor))
}

func TestPageWorksOffline(t *testing.T) {
	s := newStudio(t)
	alice, shell := s.cloneAs("alice", "a"), s.cloneAs("bob", "c")
	alice.RunGit("causal", "lock", docks)
	shell.RunGit("causal", "lock", harbor, market)
	bob := openPage(t, shell, "Maps")
	bob.waitForText(selectRow(docks), "Locked by alice")
	shell.RunGit("causal", "locks")
	proxy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer proxy.Close()
	shell.RunGit("config", "http.proxy", proxy.URL)

	bob.saveFile(docks, "docks by bob")
	bob.waitForText("#connection", "Offline")
	bob.waitForText("#warnings", "You changed Docks.umap, but alice has it locked")
	bob.click(selectOwnRow(market), "Unlock")
	bob.waitForText("#results", "1 file will be unlocked when you are back online")
	bob.WriteFile(harbor, "harbor by bob")
	bob.submit("Submit 1 file", "Work on the train")
	bob.waitForText("#results", "Not submitted")
	bob.waitForText(selectOwnRow(harbor), "goes with your next submit")
	bob.checkLayout("offline")

	shell.RunGit("config", "--unset", "http.proxy")
	bob.waitForText("#connection", "Connected")
	bob.click("#submit-form", "Submit 1 file")
	bob.waitForText("#results", "Submitted to main")
	s.expectHarborOnMain("harbor by bob")
	require.Equal(t, "docks by bob", bob.ReadFile(docks))
	bob.stop()
	bob.waitForText("#warnings", "This page is no longer updated")
}

func TestAnotherSiteCannotDriveThePageEvenWithItsURL(t *testing.T) {
	s := newStudio(t)
	bob := openPage(t, s.cloneAs("bob", "c"), "Maps")
	require.Equal(t, bob.url, strings.Fields(bob.Run("sh", "-c", "git causal ui --no-browser 2>/dev/null"))[0], "a second process names the first one's page")

	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html><p>Another site") }))
	defer site.Close()
	bob.do(chromedp.Navigate(site.URL))
	bob.evaluateScript(`{
		const url = %s, body = JSON.stringify({action: "lock", operands: [%s], head: {branch: "main"}});
		const frame = Object.assign(document.createElement("iframe"), {src: url});
		Promise.allSettled([
			fetch(url + "files").then(response => response.text()), fetch(url + "jobs", {method: "POST", body}),
			fetch(url + "jobs", {method: "POST", body, mode: "no-cors"}), fetch(url + "jobs", {method: "POST", body, mode: "no-cors", referrerPolicy: "no-referrer"}),
			new Promise((resolve, reject) => Object.assign(new EventSource(url + "events"), {onmessage: resolve, onerror: reject})),
			new Promise(resolve => { frame.onload = resolve; document.body.append(frame) }).then(() => frame.contentWindow.document),
		]).then(results => window.outcomes = results.map(result => result.status));
		""}`, bob.url, harbor)
	bob.waitForScript(`window.outcomes?.length > 0`)
	require.NotContains(t, bob.evaluateScript(`outcomes.join()`), "fulfilled")

	// The launch file, which the command gives to the browser, opens the page. Jobs run in order, so an accepted request would precede this lock.
	bob.do(chromedp.Navigate("file://" + bob.GetPath(".git/causal-ui.html")))
	testcluster.WaitUntil(t, "the launch file has redirected", func() bool {
		location, err := chromedp.Run(bob.tab, chromedp.Evaluate[string](`document.readyState + location.href`))
		return err == nil && location == "complete"+bob.url
	})
	bob.click(selectRow("Maps"), "Maps")
	bob.click(selectRow(docks), "Lock")
	bob.waitForText(selectOwnRow(docks), "Yours")
	require.NotContains(t, bob.RunGit("causal", "locks"), harbor)
}
