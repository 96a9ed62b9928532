package scenario

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/load"
)

// The reply to a repeated submit names the same revision, although the trunk has moved by then.
func TestMixedFollowsTheTrunkWhenRepliesToSubmitsAreLost(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t, "", func(scale *load.Scale) {
		shrinkScale(scale)
		workload := &scale.MixedWorkload
		workload.PushRate, workload.Mix.SubmitShare, workload.Mix.LandingRate = 20, 1, 20
	})
	const replyDelay = 300 * time.Millisecond
	var firstRevisions sync.Map
	var repetitionCount, laterTipCount atomic.Int64
	modifyReplies(t, bed, "git-receive-pack", func(response *http.Response) error {
		body, readErr := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewReader(body))
		if revision, err := load.ParseSubmittedRevision(string(body)); err == nil && !bytes.Contains(body, []byte(api.ProvisionalPrefix)) {
			firstRevision, isRepeated := firstRevisions.LoadOrStore(response.Request.Header.Get(api.RequestIDHeader), revision)
			switch {
			case !isRepeated:
				time.Sleep(replyDelay)
				response.StatusCode = http.StatusServiceUnavailable
			case revision != firstRevision:
				laterTipCount.Add(1)
			default:
				repetitionCount.Add(1)
			}
		}
		return readErr
	})
	require.False(t, runBenchmark(t, bed, "mixed", Options{}).IsAbandoned())
	require.Positive(t, repetitionCount.Load())
	require.Zero(t, laterTipCount.Load())
}

// Without a majority, the far office answers checks from its local state and takes landings of text files provisionally.
func TestMixedReportsNoWrongAnswerWhenTheMajorityIsPaused(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t, "", shrinkScale)
	workload, replicas := bed.Scale.MixedWorkload, bed.Local.Replicas
	workload.Warmup, workload.Mix.FarOffice, workload.Mix.LandingRate = 500*time.Millisecond, 0, 4
	workload.During = func(context.Context) error {
		const pauseDuration = 3 * time.Second
		replicas[1].Pause()
		replicas[2].Pause()
		time.Sleep(pauseDuration)
		// The others move the trunk before the far office can replay.
		replicas[0].Pause()
		replicas[1].Resume()
		replicas[2].Resume()
		time.Sleep(pauseDuration)
		replicas[0].Resume()
		return nil
	}
	result, err := bed.Run(t.Context(), workload)
	require.NoError(t, err)
	require.Empty(t, result.Violations.Examples)
}
