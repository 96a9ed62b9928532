// Package chromium starts a real browser for the tests of pages.
package chromium

import (
	"context"
	"os"
	"testing"

	"github.com/chromedp/chromedp"

	"causal.example/causal/internal/testing/testcluster"
)

// Start returns the context of a tab in a headless Chromium with an empty profile, which ends with the test.
func Start(t *testing.T) context.Context {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(testcluster.RequireProgram(t, "chromium", "apt-get install chromium")),
		chromedp.DisableGPU, chromedp.WSURLReadTimeout(testcluster.Timeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
	)
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 10*testcluster.Timeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { cancelTab(); cancelAllocator(); cancelTimeout() })
	return ctx
}
