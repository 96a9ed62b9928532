package feed

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

func makeFiles(version uint64, firstIndex, count int) (files []*state.VersionedFile) {
	for index := range count {
		id := state.FileID{Key: filekey.Key(fmt.Sprint(firstIndex + index))}
		files = append(files, &state.VersionedFile{FileID: id, Version: version})
	}
	return files
}

func TestSmallChangesOvertakeALargeOneWhichEndsByItsDeadline(t *testing.T) {
	const fileCount = 100_000
	var delayed largeChanges
	start, selectedCount := time.Now(), 0
	changed := makeFiles(1, 0, fileCount)
	for now, version := start, uint64(2); selectedCount < fileCount; now, version = now.Add(largeChangeInterval), version+1 {
		require.Less(t, now.Sub(start), largeChangeDuration)
		release := makeFiles(version, fileCount, 1)
		selected := delayed.selectBatchFiles(append(changed, release...), now)
		require.Same(t, release[0], selected[0])
		require.LessOrEqual(t, len(selected), 1+fileCount/20)
		changed, selectedCount = nil, selectedCount+len(selected)-1
		require.Equal(t, selectedCount == fileCount, delayed.limitCursor(cursor{1, version}).sequence > 0)
	}
}

func TestBatchesCoverTheirCursorAndNeverLowerAVersion(t *testing.T) {
	for seed := range uint64(10) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Now()
		var delayed largeChanges
		var uncovered []*state.VersionedFile
		published, version := map[state.FileID]uint64{}, uint64(0)
		for step := 0; step < 30 || len(uncovered) > 0; step++ {
			var changed []*state.VersionedFile
			for step < 30 && random.IntN(3) > 0 {
				version++
				count := []int{1, 50, 500, largeChangeFileCount + 1, 9000}[random.IntN(5)]
				changed = append(changed, makeFiles(version, random.IntN(4000), count)...)
			}
			uncovered, now = append(uncovered, changed...), now.Add(largeChangeInterval)
			previous := maps.Clone(published)
			for _, file := range delayed.selectBatchFiles(changed, now) {
				if file.Version <= previous[file.FileID] {
					t.Fatalf("seed %d: version %d follows %d", seed, file.Version, previous[file.FileID])
				}
				published[file.FileID] = max(published[file.FileID], file.Version)
			}
			end := delayed.limitCursor(cursor{1, version})
			for ; len(uncovered) > 0 && uncovered[0].Version <= end.sequence; uncovered = uncovered[1:] {
				if file := uncovered[0]; published[file.FileID] < file.Version {
					t.Fatalf("seed %d: cursor %s precedes version %d of %s", seed, end, file.Version, file.Key)
				}
			}
		}
	}
}

// In real time, a late publisher would send larger batches to meet its deadline.
func TestStreamsThatJoinOrResumeInsideALargeChangeConverge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t)
		paths := makePaths("Bulk/", 6*largeChangeFileCount)
		r.setHolder(api.DefaultScope, "alice", "Map")
		first := r.startWatch(Query{})
		// The publisher sleeps after this batch, so it takes the next two commands together.
		r.setHolder("other", "alice", "Unwatched")
		synctest.Wait()
		r.setHolder(api.DefaultScope, "bob", paths...)
		r.setHolder(api.DefaultScope, "", "Map", paths[0], paths[len(paths)-1], paths[len(paths)/2])
		joined := r.startWatch(Query{})
		expected := newSubscriber(t)
		expected.applyChanges(r.getChanges(Query{}))
		first.waitForHolders(expected.holders)
		joined.waitForHolders(expected.holders)

		first.mutex.Lock()
		messages := slices.Clone(first.messages)
		first.mutex.Unlock()
		require.Contains(t, string(messages[1].Text), `"Map"`)
		for _, message := range messages {
			require.LessOrEqual(t, bytes.Count(message.Text, []byte(`"path"`)), largeChangeFileCount+4)
		}
		for count := 1; count < len(messages); count++ {
			resumed := newSubscriber(t)
			for _, message := range messages[:count] {
				require.NoError(t, resumed.SendMessage(message))
			}
			clear(resumed.versions) // A new stream may repeat older versions.
			query := Query{Repository: testRepository, Cursor: resumed.cursor}
			go func() { resumed.ended <- r.Watch(t.Context(), query, resumed) }()
			resumed.waitForHolders(expected.holders)
		}
	})
}

func TestWatchThatStartsInsideALargeChangeKeepsItsCursorAndGetsNoReleasedLock(t *testing.T) {
	r := newReplica(t)
	paths := makePaths("Bulk/", 10*largeChangeFileCount)
	observer := r.startWatch(Query{})
	r.setHolder(api.DefaultScope, "bob", paths...)
	observer.waitUntil("the start of the large change", func() bool { return len(observer.holders) > 0 })
	r.setHolder(api.DefaultScope, "", paths[0], paths[len(paths)-1])
	start := r.getStateCursor()
	joined := newSubscriber(t)
	go func() { joined.ended <- r.Watch(t.Context(), Query{Repository: testRepository}, joined) }()
	joined.waitUntil("the live locks", func() bool { return joined.cursor == start.String() })
	joined.mutex.Lock()
	liveLockMessageCount := len(joined.messages)
	joined.mutex.Unlock()
	r.setHolder(api.DefaultScope, "alice", "Map")
	end := r.getStateCursor().String()
	observer.waitUntil("the end of the large change", func() bool { return observer.cursor == end })
	r.setHolder(api.DefaultScope, "alice", "Last")
	joined.waitUntil("the last change", func() bool { return joined.holders["Last"] != "" })

	joined.mutex.Lock()
	defer joined.mutex.Unlock()
	for _, message := range joined.messages[liveLockMessageCount-1:] {
		text, _, _ := strings.Cut(strings.TrimPrefix(string(message.Text), "id: "), "\n")
		position, err := parseCursor(text)
		require.NoError(t, err)
		require.False(t, start.isAfter(position), "cursor %s follows %s", position, start)
		resumed := r.startWatch(Query{Cursor: text})
		resumed.waitUntil("the backlog", func() bool { return resumed.cursor == joined.cursor })
		resumed.mutex.Lock()
		_, hasReleasedFile := resumed.versions[paths[0]]
		resumed.mutex.Unlock()
		require.False(t, hasReleasedFile, "a stream from %s repeats a lock that ended before the watch", position)
	}
}

func TestReadersThatWaitForOnePageShareIt(t *testing.T) {
	const readerCount = 8
	r := newReplica(t)
	r.setHolder(api.DefaultScope, "alice", "First")
	key := pageKey{filter{scopeID: scopeID{testRepository, api.DefaultScope}}, r.getStateCursor()}
	r.setHolder(api.DefaultScope, "alice", makePaths("A", eventSize)...)
	r.setHolder(api.DefaultScope, "alice", "Last")
	r.scanSlots.freeSlotCount = readerCount
	pages := make([]*page, readerCount)
	var readers sync.WaitGroup
	for index := range pages {
		readers.Go(func() { pages[index], _ = r.readPage(t.Context(), key, cursor{}, formEvents) })
	}
	readers.Wait()
	require.Len(t, pages[0].files, eventSize)
	require.Len(t, slices.Compact(pages), 1)
}
