package webui

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/chromium"
	"causal.example/causal/internal/testing/testcluster"
)

var screenshotDirectory = flag.String("screenshots", "", "save a screenshot of each page to this directory")

const phoneWidth, desktopWidth, windowHeight = 375, 1280, 880

func TestMain(m *testing.M) { testcluster.Main(m) }

// browser is one headless Chromium with an empty profile.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) *browser {
	ctx := chromium.Start(t)
	b := &browser{t, ctx}
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(desktopWidth, windowHeight)))
	return b
}

// navigate runs steps, which end in a page load with expectedStatus.
func (b *browser) navigate(expectedStatus int, steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	response, err := chromedp.RunResponse(b.ctx, steps...)
	require.NoError(b.t, err)
	if int(response.Status) != expectedStatus {
		b.t.Fatalf("%s has status %d, expected %d:\n%s", response.URL, response.Status, expectedStatus, b.getText("main"))
	}
}

func click(selector string) chromedp.Action[chromedp.Void] {
	return chromedp.Click(chromedp.CSS(selector))
}

func typeInto(fieldName, text string) chromedp.Action[chromedp.Void] {
	return chromedp.SendKeys(chromedp.CSS("[name="+fieldName+"]"), text)
}

func (b *browser) evaluateScript(script string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](script))
	require.NoError(b.t, err)
	return result
}

// getText returns the text of each element that matches selector, between " | ".
func (b *browser) getText(selector string) string {
	b.t.Helper()
	return b.evaluateScript(fmt.Sprintf(
		`Array.from(document.querySelectorAll(%q), element => element.textContent.replace(/\s+/g, " ").trim()).join(" | ")`, selector))
}

func (b *browser) requireText(selector, expected string) {
	b.t.Helper()
	if actual := b.getText(selector); actual != expected {
		b.t.Fatalf("text of %s = %q, expected %q", selector, actual, expected)
	}
}

func (b *browser) requireTextContains(selector string, expectedParts ...string) {
	b.t.Helper()
	actual := b.getText(selector)
	for _, part := range expectedParts {
		if !strings.Contains(actual, part) {
			b.t.Fatalf("text of %s = %q, which lacks %q", selector, actual, part)
		}
	}
}

// checkLayout fails if, on a desktop or a phone, the style sheet was blocked, the page is wider than the
// window, or a control is outside it. It saves screenshots if the test was asked to.
func (b *browser) checkLayout(screenshotName string) {
	b.t.Helper()
	const script = `getComputedStyle(document.body).margin + " " + (document.documentElement.scrollWidth <= innerWidth) + " " + innerWidth +
		Array.from(document.querySelectorAll("nav a, button, select, input, .button, .action, .download"))
			.filter(control => control.getBoundingClientRect().left < 0 || control.getBoundingClientRect().right > innerWidth)
			.map(control => control.outerHTML).join()`
	for _, width := range []int64{phoneWidth, desktopWidth} {
		require.NoError(b.t, chromedp.Do(b.ctx, chromedp.EmulateViewport(width, windowHeight)))
		require.Equal(b.t, fmt.Sprint("0px true ", width), b.evaluateScript(script), "%s: body margin, fit, width and hidden controls", screenshotName)
		if *screenshotDirectory != "" {
			image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
			require.NoError(b.t, err)
			require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", screenshotName, width)), image, 0o600))
		}
	}
}

// tabTo presses Tab until an element that matches selector has the focus.
func (b *browser) tabTo(selector string) {
	b.t.Helper()
	const maxPressCount = 100
	for range maxPressCount {
		if b.evaluateScript(fmt.Sprintf(`String(document.activeElement.matches(%q))`, selector)) == "true" {
			return
		}
		require.NoError(b.t, chromedp.Do(b.ctx, chromedp.KeyEvent(kb.Tab)))
	}
	b.t.Fatalf("%d presses of Tab did not reach %s", maxPressCount, selector)
}

// pressKeys tabs to selector and types keys, which end in a successful page load.
func (b *browser) pressKeys(selector, keys string) {
	b.t.Helper()
	b.tabTo(selector)
	b.navigate(http.StatusOK, chromedp.KeyEvent(keys))
}
