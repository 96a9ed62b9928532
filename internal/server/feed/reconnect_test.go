package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/state"
)

// After an outage, clones follow each other through a backlog that exceeds the page cache. The clock is
// virtual, because pages expire.
func TestClonesShareEveryPageOfABacklogBeyondTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cloneCount, pagesPerReply = 20, 10
		files := make([]*state.VersionedFile, replyRecordCount/pagesPerReply)
		pageCount := 3 * pageCacheRecordCount / len(files)
		getKey := func(index int) pageKey { return pageKey{start: cursor{sequence: uint64(index)}} }
		var cache pageCache
		builtCount := 0
		for first := 0; first < pageCount; first += pagesPerReply {
			for range cloneCount {
				for index := first; index < first+pagesPerReply; index++ {
					if cache.findPage(getKey(index)) == nil {
						cache.addPage(getKey(index), &page{files: files})
						builtCount++
					}
				}
			}
		}
		require.Equal(t, pageCount, builtCount)
		require.Nil(t, cache.findPage(getKey(pageCount-pageCacheRecordCount/len(files)-1)), "a page beyond the capacity")

		time.Sleep(pageCacheLifetime)
		synctest.Wait()
		require.Nil(t, cache.findPage(getKey(pageCount-1)))
	})
}
