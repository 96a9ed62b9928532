package webhook_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

func TestBatchesGrowAgainOnceTheReceiverTakesThem(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	locks := f.addReceiver(api.WebhookEventLock)
	var expected []string
	lockFiles := func(count int) {
		var paths []string
		for range count {
			paths = append(paths, fmt.Sprintf("Maps/%04d.umap", len(expected)))
			expected = append(expected, "alice grant "+paths[len(paths)-1]+" of alice")
		}
		f.lockPaths("alice", paths...)
		locks.requireEvents(expected...)
	}
	locks.maxBodySize.Store(1000)
	lockFiles(20)
	locks.maxBodySize.Store(0)
	messageCount := len(locks.listMessages())
	lockFiles(1000)
	require.Less(t, len(locks.listMessages())-messageCount, 150)
}
