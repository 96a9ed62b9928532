package feed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

// After an outage, clones follow each other through a backlog that exceeds the page cache.
func TestClonesShareEveryPageOfABacklogBeyondTheCache(t *testing.T) {
	const cloneCount, filesPerCommand = 20, 1000
	r := newReplica(t)
	r.setHolder(api.DefaultScope, "", "Free")
	cursor := r.getChanges(Query{}).Cursor
	for index := range (pageCacheRecordCount + 2*replyRecordCount) / filesPerCommand {
		r.setHolder(api.DefaultScope, "alice", makePaths(fmt.Sprint("A", index, "/"), filesPerCommand)...)
	}
	for hasMore := true; hasMore; {
		query := Query{Repository: testRepository, Cursor: cursor}
		first, _, err := r.GetChanges(t.Context(), query)
		require.NoError(t, err)
		cursor, hasMore = first.Envelope.Cursor, first.Envelope.HasMore
		rebuiltCount := 0
		for range cloneCount - 1 {
			next, _, err := r.GetChanges(t.Context(), query)
			require.NoError(t, err)
			for index, message := range first.Records {
				// The last page is built again, because it must be current.
				if isLast := !hasMore && index == len(first.Records)-1; !isLast && message != next.Records[index] {
					rebuiltCount++
				}
			}
		}
		require.Zero(t, rebuiltCount, "pages built again after cursor %s", query.Cursor)
	}
}
