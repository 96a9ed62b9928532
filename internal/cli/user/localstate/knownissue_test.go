package localstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

// A fix bounds the number of released records, so that the view's size follows the number of live locks.
func TestKnownIssueCompactedViewKeepsReleasedRecords(t *testing.T) {
	const releasedCount = 20_000
	store := NewStore(t.TempDir())
	mustApply(t, store, newChanges("held", 1, api.StateHeld), time.Now())
	changes := api.Changes{Cursor: "2"}
	for index := range releasedCount {
		changes.Records = append(changes.Records, api.Record{Path: fmt.Sprintf("Maps/%d.umap", index), Version: 2, State: api.StateReleased})
	}
	mustApply(t, store, changes, time.Now())
	require.True(t, store.NeedsCompaction(scope))

	require.NoError(t, store.CompactView(scope))

	require.Equal(t, releasedCount+1, len(mustRead(t, store).Records), "if this is fixed, make it a regression test and remove the known issue")
}
