package webui

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

var screenshotDirectory = flag.String("screenshots", "", "save a screenshot of each page to this directory")

func TestMain(m *testing.M) { testcluster.Main(m) }

// browser is one headless Chromium with an empty profile.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(testcluster.RequireProgram(t, "chromium", "apt-get install chromium")),
		chromedp.DisableGPU, chromedp.WSURLReadTimeout(testcluster.Timeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
	)
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 3*testcluster.Timeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { cancelTab(); cancelAllocator(); cancelTimeout() })
	b := &browser{t, ctx}
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 880)))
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

// checkLayout fails if the style sheet was blocked or the page is wider than
// the window, and saves a screenshot if the test was asked to.
func (b *browser) checkLayout(screenshotName string) {
	b.t.Helper()
	const script = `getComputedStyle(document.body).margin + " " + (document.documentElement.scrollWidth <= innerWidth)`
	if actual := b.evaluateScript(script); actual != "0px true" {
		b.t.Fatalf("%s: body margin and fit = %q, expected 0px true", screenshotName, actual)
	}
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, screenshotName+".png"), image, 0o600))
	}
}
