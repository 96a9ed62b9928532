package httpapi

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/feed"
	"causal.example/causal/internal/storage/state"
)

// lockSet simulates a lock index: each change of a file makes a new value.
type lockSet struct {
	files    []*state.VersionedFile
	sequence uint64
	random   *rand.Rand
}

func newLockSet(count int) *lockSet {
	set := &lockSet{files: make([]*state.VersionedFile, count), random: rand.New(rand.NewPCG(1, 2))}
	for index := range count {
		set.replaceLock(index)
	}
	return set
}

func (s *lockSet) replaceLock(index int) {
	s.sequence++
	s.files[index] = &state.VersionedFile{FileID: state.FileID{Scope: api.DefaultScope}, Version: s.sequence, File: state.File{
		Path: fmt.Sprintf("Content/Environments/Area%03d/[Props]/SM_Asset_%07d.uasset", index/500, s.random.IntN(2_500_000)),
		Lock: &state.Lock{ID: fmt.Sprintf("1-%016x", s.random.Uint64()), Holder: fmt.Sprint("user", s.random.IntN(1400)), Branch: "main", Time: time.Unix(int64(s.sequence), 0)},
	}}
}

func writeArrays(t testing.TB, acceptEncoding string, arrays ...lockArray) *httptest.ResponseRecorder {
	recorder, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	request.Header.Set("Accept-Encoding", acceptEncoding)
	require.NoError(t, (&Handler{gates: newGates()}).writeLockList(newExchange(recorder, request, dialectLFS), "", arrays...))
	return recorder
}

// decodeLockIDs returns the name of the array that has each lock id.
func decodeLockIDs(t *testing.T, recorder *httptest.ResponseRecorder) map[string]string {
	var body io.Reader = recorder.Body
	var err error
	if recorder.Header().Get("Content-Encoding") == "gzip" {
		if body, err = gzip.NewReader(body); err != nil {
			t.Fatal(err)
		}
	}
	var arrays map[string][]api.Lock
	text, err := io.ReadAll(body)
	if err != nil || json.Unmarshal(text, &arrays) != nil {
		t.Fatalf("invalid reply %.200q: %v", text, err)
	}
	arrayByID := map[string]string{}
	for name, locks := range arrays {
		for _, lock := range locks {
			if arrayByID[lock.ID] != "" {
				t.Fatalf("lock %s is listed twice", lock.ID)
			}
			arrayByID[lock.ID] = name
		}
	}
	return arrayByID
}

func TestCachedListsMatchTheLiveLocksAfterEveryChange(t *testing.T) {
	set := newLockSet(1000)
	var cache lockCache
	for round := range 40 {
		for range set.random.IntN(20) {
			set.replaceLock(set.random.IntN(len(set.files)))
		}
		live := set.files[:set.random.IntN(len(set.files))]
		cache.updateChunks(slices.Values(live))

		user, expected := set.files[0].Lock.Holder, map[string]string{}
		for _, file := range live {
			expected[file.Lock.ID] = map[bool]string{true: "ours", false: "theirs"}[file.Lock.Holder == user]
		}
		ours, theirs := splitByHolder(cache.chunks, user)
		recorder := writeArrays(t, []string{"gzip", "gzip;q=0"}[round%2], lockArray{"ours", ours}, lockArray{"theirs", theirs})
		if actual := decodeLockIDs(t, recorder); !maps.Equal(actual, expected) || len(cache.chunkByFile) != len(live) {
			t.Fatalf("round %d: listed %d and cached %d locks, expected %d", round, len(actual), len(cache.chunkByFile), len(live))
		}
	}
}

// directLog applies each command at once.
type directLog struct{ store *state.Store }

func (l directLog) Propose(_ context.Context, command []byte) (uint64, error) {
	results, err := l.store.Apply(l.store.GetAppliedIndex()+1, [][]byte{command})
	if err != nil {
		return 0, err
	}
	return results[0], nil
}

func (directLog) GetStatus() consensus.Status       { return consensus.Status{HasQuorum: true} }
func (directLog) ReadBarrier(context.Context) error { return nil }

// The clock is virtual, so that some lists come after the feed has dropped the changes since the previous one.
func TestListsEqualAScanWithAndWithoutTheRecentChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, err := state.Open("state", state.Options{FS: vfs.NewMem()})
		require.NoError(t, err)
		defer store.Close()
		database := state.NewDatabase(store, directLog{store})
		caches := &lockCaches{store: store, feed: feed.New(database, math.MaxInt64)}
		defer caches.feed.Close()
		random := rand.New(rand.NewPCG(1, 2))
		keys := []lockCacheKey{{"game", "default"}, {"game", "release"}, {"tools", "default"}, {"game", ""}}
		for round := range 300 {
			_, err := database.Update(t.Context(), func(txn *state.Txn) error {
				for range 1 + random.IntN(30) {
					key, file := keys[random.IntN(3)], state.File{Path: fmt.Sprint("file", random.IntN(400))}
					if random.IntN(3) > 0 {
						file.Lock = &state.Lock{ID: fmt.Sprint(random.Uint64()), Holder: "alice"}
					}
					id := state.FileID{Repository: key.repository, Scope: key.scope, Key: filekey.FromPath(file.Path)}
					id.Record().Put(txn, file)
				}
				return nil
			})
			require.NoError(t, err)
			time.Sleep(time.Duration(random.IntN(16)) * time.Second)
			key := keys[random.IntN(len(keys))]
			chunks, err := caches.getChunks(key, database.GetSequence())
			require.NoError(t, err)
			var expected, actual []string
			for _, chunk := range chunks {
				for _, file := range chunk.files {
					actual = append(actual, file.Lock.ID)
				}
			}
			require.NoError(t, store.Read(func(view *state.View) error {
				for file := range view.ScanLocks(key.repository, key.scope, "") {
					expected = append(expected, file.Lock.ID)
				}
				return nil
			}))
			slices.Sort(expected)
			slices.Sort(actual)
			require.Equal(t, expected, actual, "round %d", round)
		}
	})
}

func TestShortLivedLocksLeaveTheChunksOfOldLocksValid(t *testing.T) {
	const changingCount = 20
	set := newLockSet(50 * lockChunkSize)
	var cache lockCache
	var previous []*lockChunk
	for range 3 {
		for index := range changingCount {
			set.replaceLock(index * 300)
		}
		previous = cache.chunks
		cache.updateChunks(slices.Values(set.files))
	}
	newChunks := slices.DeleteFunc(slices.Clone(cache.chunks), func(chunk *lockChunk) bool { return slices.Contains(previous, chunk) })
	if len(newChunks) != 1 {
		t.Errorf("%d of %d chunks are new, expected 1", len(newChunks), len(cache.chunks))
	}
}

func TestAnEmptyListIsAnEmptyArray(t *testing.T) {
	if actual := writeArrays(t, "gzip", lockArray{"locks", nil}).Body.String(); actual != "{\"locks\":[]}\n" {
		t.Errorf("reply = %q", actual)
	}
}

// BenchmarkLockList lists all locks after 250 short-lived locks and one old lock changed.
func BenchmarkLockList(b *testing.B) {
	for _, lockCount := range []int{50_000, 500_000} {
		for _, mode := range []string{"uncached", "cached", "verify"} {
			b.Run(fmt.Sprint(mode, "/", lockCount), func(b *testing.B) {
				set, cache := newLockSet(lockCount), &lockCache{}
				list := func() int {
					for index := range 250 {
						set.replaceLock(index * 100)
					}
					set.replaceLock(set.random.IntN(lockCount))
					if mode == "uncached" {
						return writeArrays(b, "gzip", lockArray{"locks", appendChunks(nil, set.files)}).Body.Len()
					}
					cache.updateChunks(slices.Values(set.files))
					if mode == "cached" {
						return writeArrays(b, "gzip", lockArray{"locks", cache.chunks}).Body.Len()
					}
					ours, theirs := splitByHolder(cache.chunks, "user7")
					return writeArrays(b, "gzip", lockArray{"ours", ours}, lockArray{"theirs", theirs}).Body.Len()
				}
				list()
				replySize := list()
				for b.Loop() {
					list()
				}
				b.ReportMetric(float64(replySize), "reply-bytes")
			})
		}
	}
}
