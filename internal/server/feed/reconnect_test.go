package feed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

// countCachedRecords counts the pages themselves, not pageCache.recordCount.
func (r *replica) countCachedRecords() (count int) {
	r.pages.mutex.Lock()
	defer r.pages.mutex.Unlock()
	for _, cached := range r.pages.pages {
		count += len(cached.files)
	}
	return count
}

// After an outage, clones follow each other through a backlog that exceeds the page cache. The clock is
// virtual, because pages expire.
func TestClonesShareEveryPageOfABacklogBeyondTheCache(t *testing.T) {
	const cloneCount, filesPerCommand = 20, 1000
	synctest.Test(t, func(t *testing.T) {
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
			for range cloneCount - 1 {
				next, _, err := r.GetChanges(t.Context(), query)
				require.NoError(t, err)
				for index, message := range first.Records {
					// The last page is built again, because it must be current.
					isLast := !hasMore && index == len(first.Records)-1
					isShared := message == next.Records[index]
					require.True(t, isLast || isShared, "page %d after %s was built again", index, query.Cursor)
				}
			}
			require.LessOrEqual(t, r.countCachedRecords(), pageCacheRecordCount)
		}
		require.Greater(t, r.countCachedRecords(), pageCacheRecordCount-eventSize)

		time.Sleep(pageCacheLifetime)
		synctest.Wait()
		require.Zero(t, r.countCachedRecords())
	})
}
