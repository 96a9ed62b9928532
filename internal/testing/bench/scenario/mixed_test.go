package scenario

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/testbed"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMixedChecksEveryKindOfTraffic(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t, "", func(scale *load.Scale) {
		shrinkScale(scale)
		workload := &scale.MixedWorkload
		workload.Duration, workload.PushRate = 4*workload.Duration, 30
		workload.Mix.LandingRate, workload.Mix.LargeEditRate = 10, 10
	})
	total := runBenchmark(t, bed, "mixed", Options{}).Runs[0].Total
	for name, count := range map[string]int64{
		"grants of several files": total.MultiGrants.Count, "checks": total.Checks.Count, "fetches": total.Fetches.Count,
		"carries": total.Carries.Count, "catch-up merges": total.CatchUpMerges.Count, "merges": total.Merges.Count,
		"pushes": total.Pushes.Count, "submits": total.Submits.Count, "landings": total.Landings.Count,
		"large edits": total.LargeEdits.Count, "bulk pushes": total.BulkPushes.Count,
	} {
		if count == 0 {
			t.Errorf("the run checked no %s", name)
		}
	}
	// crunch must find the branches that mixed left.
	result := runBenchmark(t, bed, "crunch", Options{RecordsStages: true})
	require.Positive(t, result.Runs[0].Stages.JoinedCount)
	var text strings.Builder
	require.NoError(t, result.WriteText(&text))
	_, summary, hasSummary := strings.Cut(text.String(), "Summary of crunch")
	require.True(t, hasSummary)
	require.Less(t, len(summary), 1900)
}

// replaceInReplies applies replacer to the replies of one route. The result becomes true when it has changed one.
func replaceInReplies(t *testing.T, bed *testbed.Testbed, route string, replacer *strings.Replacer) *atomic.Bool {
	t.Helper()
	var isChanged atomic.Bool
	modifyReplies(t, bed, route, func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		replaced := replacer.Replace(string(body))
		if replaced != string(body) {
			isChanged.Store(true)
		}
		response.Body = io.NopCloser(strings.NewReader(replaced))
		response.Header.Del("Content-Length")
		return err
	})
	return &isChanged
}

// modifyReplies routes the driver through proxies that call modify on the replies of one route.
func modifyReplies(t *testing.T, bed *testbed.Testbed, route string, modify func(*http.Response) error) {
	t.Helper()
	for index := range bed.Offices {
		office := &bed.Offices[index]
		target, err := url.Parse(office.URL)
		require.NoError(t, err)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ModifyResponse = func(response *http.Response) error {
			if !strings.HasSuffix(response.Request.URL.Path, route) {
				return nil
			}
			return modify(response)
		}
		server := httptest.NewServer(proxy)
		t.Cleanup(server.Close)
		office.Endpoint, err = protocol.NewEndpoint(server.URL+"/"+bed.Target.Repository+".git", len(bed.Offices))
		require.NoError(t, err)
	}
}

func TestMixedCatchesChecksThatHideHoldersOrMissingEdits(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t, "", func(scale *load.Scale) {
		shrinkScale(scale)
		scale.MixedWorkload.WatcherCount, scale.MixedWorkload.Mix.CheckRate = 0, 500
		scale.StandingLockCount = 500
	})
	for expectedText, replacer := range map[string]*strings.Replacer{
		"without naming the holder": strings.NewReplacer(`"lock":`, `"unknown":`),
		"named no missing revision": strings.NewReplacer(`_behind":true`, `_behind":false`),
	} {
		isChanged := replaceInReplies(t, bed, "files/check", replacer)
		// On a stalled machine, a run can end before any check of a locked or edited file is answered.
		var violations []string
		testcluster.WaitUntil(t, "the proxy has changed a reply", func() bool {
			result, err := bed.Run(t.Context(), bed.Scale.MixedWorkload)
			require.NoError(t, err)
			violations = result.Violations.Examples
			return isChanged.Load()
		})
		require.Contains(t, strings.Join(violations, "\n"), expectedText)
	}
}
