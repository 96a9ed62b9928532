// Package artistpage_test drives "git causal ui" with a real browser, against real clusters.
package artistpage_test

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/chromium"
	"causal.example/causal/internal/testing/testcluster"
)

var screenshotDirectory = flag.String("screenshots", "", "save the screenshots of docs/artists.md, and others, to this directory")

func TestMain(m *testing.M) { testcluster.Main(m) }

const (
	harbor, docks, market = "Maps/Harbor.umap", "Maps/Docks.umap", "Maps/Market.umap"
	lighthouse, crate     = "Maps/Lighthouse.umap", "Props/Crate.uasset"

	windowWidth, windowHeight = 1120, 560
	pollInterval              = 20 * time.Millisecond
)

// studio is a seeded repository on the shared cluster.
type studio struct {
	*testcluster.Repository
	t       *testing.T
	cluster *testcluster.Cluster
}

// newStudio makes t parallel. Each file's content is its path and " v0".
func newStudio(t *testing.T, morePaths ...string) studio {
	t.Parallel()
	testcluster.BuildProgram(t, "git-causal")
	cluster := testcluster.GetShared(t)
	repository, files := cluster.NewRepository(), map[string]string{}
	for _, path := range append(morePaths, harbor, docks, market, lighthouse, crate, "Maps/Interiors/Tavern.umap", "Maps/notes.txt") {
		files[path] = path + " v0"
	}
	repository.Seed(files)
	return studio{repository, t, cluster}
}

func (s studio) cloneAs(user, replicaName string, flags ...string) *testcluster.Shell {
	shell := s.cluster.NewUserShell(user)
	shell.RunGit(append([]string{"causal", "clone", s.GetURL(replicaName), "game"}, flags...)...)
	return shell.ChangeDirectory("game")
}

func (s studio) expectHarborOnMain(expected string) {
	s.t.Helper()
	require.Equal(s.t, expected, s.Clone("carol", "b").ReadFile(harbor))
}

// submitEdit does the main job in a terminal.
func submitEdit(shell *testcluster.Shell, path, content string) {
	shell.RunGit("causal", "lock", "--sync", path)
	shell.WriteFile(path, content)
	shell.RunGit("causal", "submit", "-m", "Edit "+path, path)
}

// startServer returns the first line of "git causal ui". stop interrupts it, and requires a clean exit without a report of a data race.
func startServer(t *testing.T, shell *testcluster.Shell) (url string, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	command := shell.NewCommand(ctx, "git-causal", "ui", "--no-browser")
	var stderr strings.Builder
	command.Stderr, command.WaitDelay = &stderr, 2*testcluster.Timeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	stop = func() {
		if cancel(); command.ProcessState == nil {
			_ = command.Wait()
			require.True(t, command.ProcessState.Success(), "git causal ui ended with %s:\n%s", command.ProcessState, &stderr)
		}
	}
	t.Cleanup(stop)
	url, err = bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	return strings.TrimSpace(url), stop
}

// artist is a user with a working copy, and its page in a browser of their own.
type artist struct {
	*testcluster.Shell
	t    *testing.T
	tab  context.Context
	url  string
	stop func()
}

// recordingScript puts the page in the background, and keeps its desktop notifications and its errors.
const recordingScript = `
	window.alerts = []; window.errors = [];
	document.hasFocus = () => false;
	window.Notification = class { static permission = "granted"; constructor(title) { alerts.push(title) } };
	addEventListener("error", event => errors.push(event.message));
	addEventListener("unhandledrejection", event => errors.push(String(event.reason.stack)));
	addEventListener("securitypolicyviolation", event => errors.push(event.violatedDirective));`

func openPage(t *testing.T, shell *testcluster.Shell, directory string) artist {
	a := artist{Shell: shell, t: t, tab: chromium.Start(t)}
	a.url, a.stop = startServer(t, shell)
	a.do(chromedp.EmulateViewport(windowWidth, windowHeight))
	_, err := chromedp.Call(a.tab, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: recordingScript})
	require.NoError(t, err)
	a.do(chromedp.Navigate(a.url + "#directory=" + directory))
	a.waitForText("#connection", "Connected")
	t.Cleanup(func() {
		require.Empty(t, a.evaluateScript(`(window.errors ?? []).join()`), "errors of the page's script")
	})
	return a
}

func (a artist) do(actions ...chromedp.Action[chromedp.Void]) {
	a.t.Helper()
	require.NoError(a.t, chromedp.Do(a.tab, actions...))
}

// evaluateScript replaces each %s of format by a string literal.
func (a artist) evaluateScript(format string, texts ...string) string {
	a.t.Helper()
	var literals []any
	for _, text := range texts {
		literal, _ := json.Marshal(text)
		literals = append(literals, literal)
	}
	result, err := chromedp.Run(a.tab, chromedp.Evaluate[string](fmt.Sprintf(format, literals...)))
	require.NoError(a.t, err)
	return result
}

func (a artist) waitForScript(format string, texts ...string) {
	a.t.Helper()
	for deadline := time.Now().Add(testcluster.Timeout); a.evaluateScript("String("+format+")", texts...) != "true"; time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			a.t.Fatalf("timed out waiting for %s with %q. The page has:\n%s", format, texts, a.evaluateScript(`document.body.innerText + window.errors + window.alerts`))
		}
	}
}

func (a artist) waitForText(selector, expectedPart string) {
	a.t.Helper()
	a.waitForScript(`[...document.querySelectorAll(%s)].some(element => element.textContent.includes(%s))`, selector, expectedPart)
}

func (a artist) waitForAbsence(selector string) {
	a.t.Helper()
	a.waitForScript(`!document.querySelector(%s)`, selector)
}

func (a artist) waitForAlert(expected string) {
	a.t.Helper()
	a.waitForScript(`alerts.includes(%s)`, expected)
}

// click waits for a control below selector whose text starts with label. It finds and clicks it in one step, because an update can replace it.
func (a artist) click(selector, label string) {
	a.t.Helper()
	a.waitForScript(`[...document.querySelectorAll(%s + " :is(a, button, input)")].filter(control => control.textContent.startsWith(%s) && control.checkVisibility())
		.slice(0, 1).map(control => control.click()).length > 0`, selector, label)
}

func (a artist) pressKeys(keys string) {
	a.t.Helper()
	a.do(chromedp.KeyEvent(keys))
}

// pressShortcut sends key as one event, as a keyboard does. pressKeys also types a character whose key press the page has canceled.
func (a artist) pressShortcut(key string) {
	a.t.Helper()
	_, err := chromedp.Call(a.tab, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "keyDown", Key: key, Text: key})
	require.NoError(a.t, err)
}

// submit waits for the button's label, and then uses only the keyboard.
func (a artist) submit(expectedLabel, message string) {
	a.t.Helper()
	a.waitForText("#submit", expectedLabel)
	a.evaluateScript(`document.activeElement.blur(), ""`)
	a.pressShortcut("m")
	a.pressKeys(message)
	a.do(chromedp.KeyEvent(kb.Enter, chromedp.KeyModifiers(kb.ModifierCtrl)))
}

func selectRow(path string) string    { return fmt.Sprintf("#files [data-key=%q]", path) }
func selectOwnRow(path string) string { return fmt.Sprintf("#own-files [data-key=%q]", path) }

// checkLayout fails if the page is wider than the window or a control is outside it, also on a phone. It saves screenshots if the test was asked to.
func (a artist) checkLayout(name string) {
	a.t.Helper()
	for _, width := range []int64{375, windowWidth} {
		a.do(chromedp.EmulateViewport(width, windowHeight))
		a.waitForScript(`getComputedStyle(document.body).margin == "0px" && document.documentElement.scrollWidth <= innerWidth &&
			[...document.querySelectorAll("a, button, input")].every(control => control.getBoundingClientRect().right <= innerWidth)`)
	}
	if *screenshotDirectory != "" {
		time.Sleep(time.Second) // The lists are updated one after the other.
		image, err := chromedp.Run(a.tab, chromedp.CaptureScreenshot())
		require.NoError(a.t, err)
		require.NoError(a.t, os.WriteFile(filepath.Join(*screenshotDirectory, "ui-"+name+".png"), image, 0o600))
	}
}
