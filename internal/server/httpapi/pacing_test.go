package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// measureConcurrently returns the time that callCount concurrent calls of work take.
func measureConcurrently(t *testing.T, callCount int, work func() error) time.Duration {
	start := time.Now()
	var group sync.WaitGroup
	for range callCount {
		group.Go(func() { assert.NoError(t, work()) })
	}
	group.Wait()
	return time.Since(start)
}

func writePacedReply(ctx context.Context, userPacer *pacer, reply []byte) error {
	call := newExchange(&httptest.ResponseRecorder{}, httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil), dialectJSON)
	call.pacer = userPacer
	_, err := call.Write(reply)
	return err
}

func TestBurstOfRequestsStartsAtTwiceTheQuotasRate(t *testing.T) {
	for _, test := range []struct {
		requestsPerSecond int64
		requestCount      int
		expectedSeconds   float64
	}{{1000, 200, 0}, {1000, 5000, 2.4}, {1, 200, 0}, {10_000, 5000, 0.15}} {
		synctest.Test(t, func(t *testing.T) {
			userPacer := newPacer(test.requestsPerSecond)
			elapsed := measureConcurrently(t, test.requestCount, func() error { return userPacer.waitForRequest(t.Context()) })
			assert.InDelta(t, test.expectedSeconds, elapsed.Seconds(), 0.001, "%+v", test)
		})
	}
}

func TestLongRepliesOfOneUserShareARateAndShortOnesDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		userPacer, longReply := newPacer(1000), make([]byte, 100*replyBytesPerRequest)
		time.AfterFunc(time.Second, func() {
			assert.Zero(t, measureConcurrently(t, 1, func() error { return writePacedReply(t.Context(), userPacer, longReply[:500]) }))
			assert.Zero(t, measureConcurrently(t, 1, func() error { return writePacedReply(t.Context(), newPacer(1000), longReply) }))
		})
		elapsed := measureConcurrently(t, 30, func() error { return writePacedReply(t.Context(), userPacer, longReply) })
		assert.InDelta(t, 2.9, elapsed.Seconds(), 0.001)
	})
}

func TestPacedReplyEndsWithItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, cancel)
		require.ErrorIs(t, writePacedReply(ctx, newPacer(1000), make([]byte, 200*replyBytesPerRequest)), context.Canceled)
	})
}
