package probe

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func serveRecording(ctx context.Context, query string) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	ServeRecording(reply, httptest.NewRequestWithContext(ctx, http.MethodGet, "/?"+query, nil))
	return reply
}

func TestARecordingHasOnlyTheEventsDuringIt(t *testing.T) {
	Add(WriteStarted, 1, 0)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	replies := make(chan *httptest.ResponseRecorder, 1)
	go func() { replies <- serveRecording(ctx, "seconds=600") }()
	require.Eventually(t, IsRecording, time.Minute, time.Millisecond)
	require.Equal(t, http.StatusConflict, serveRecording(ctx, "seconds=1").Code)
	require.Eventually(t, func() bool {
		runtime.GC()
		return eventCount.Load() > 0
	}, time.Minute, 10*time.Millisecond)
	AddForRequest(ctx, BarrierStarted)
	AddForRequest(StartRequest(ctx, "request-1"), ProposalStarted)
	cancel()

	recorded, err := ReadRecording((<-replies).Body)
	require.NoError(t, err)
	keys := map[Kind]uint64{}
	for _, event := range recorded {
		keys[event.Kind] = event.Key
	}
	require.Equal(t, map[Kind]uint64{MarkFinished: 0, RequestStarted: HashName("request-1"), ProposalStarted: HashName("request-1")}, keys)
	require.Zero(t, GetTime())
}

func TestARecordingNeedsADuration(t *testing.T) {
	for _, query := range []string{"", "seconds=0", "seconds=601", "seconds=x"} {
		require.Equal(t, http.StatusBadRequest, serveRecording(t.Context(), query).Code, query)
	}
}
