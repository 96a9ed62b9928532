package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/testing/testcluster"
)

// There are more requests than slots for git processes. Each reply exceeds the buffers of its connection.
func TestClientsThatStopReadingHoldNoSlotOfGit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	tip := w.alice.CommitFile("large.txt", fmt.Sprintf("%x", generateBytes(1, 12<<20)))
	w.alice.RunGit("push")

	var lastBody io.Reader
	for index := range max(4, budget.CountCores()) + 1 {
		user := []string{"alice", "bob", "carol", "admin"}[index%4]
		body := fmt.Sprintf("0032want %s\n00000009done\n", tip)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, w.GetURL("a")+"/git-upload-pack", strings.NewReader(body))
		require.NoError(t, err)
		request.SetBasicAuth(user, cluster.Tokens[user])
		request.Header.Set("Content-Type", "application/x-git-upload-pack-request")
		response, err := (&http.Client{Transport: &http.Transport{ResponseHeaderTimeout: 50 * time.Second}}).Do(request)
		require.NoError(t, err, "the reply begins while the earlier ones are unread")
		defer response.Body.Close()
		lastBody = response.Body
	}
	pack, err := io.ReadAll(lastBody)
	require.NoError(t, err)
	require.Greater(t, len(pack), 12<<20)
}
