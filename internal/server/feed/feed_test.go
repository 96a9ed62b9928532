package feed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

const (
	testRepository = "game"
	testTimeout    = time.Minute
)

// replica is a feed over a store whose log applies each command at once.
type replica struct {
	*Feed
	t         testing.TB
	store     *state.Store
	logMutex  sync.Mutex
	isCutOff  atomic.Bool
	lockCount atomic.Int64
}

// newReplica ends no stream for being slow, so that a test's speed does not matter.
func newReplica(t testing.TB) *replica { return newReplicaWithTimeout(t, time.Hour) }

func newReplicaWithTimeout(t testing.TB, deliveryTimeout time.Duration) *replica {
	store, err := state.Open("state", state.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	r := &replica{t: t, store: store}
	r.Feed = newFeed(state.NewDatabase(store, r), maxHistoryFileCount, deliveryTimeout)
	t.Cleanup(func() { r.Close(); _ = store.Close() })
	return r
}

func (r *replica) Propose(_ context.Context, command []byte) (uint64, error) {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	results, err := r.store.Apply(r.store.GetAppliedIndex()+1, [][]byte{command})
	if err != nil {
		return 0, err
	}
	return results[0], nil
}

func (r *replica) GetStatus() consensus.Status {
	return consensus.Status{HasQuorum: !r.isCutOff.Load()}
}

func (r *replica) ReadBarrier(context.Context) error {
	if r.isCutOff.Load() {
		return consensus.ErrNoQuorum
	}
	return nil
}

// setHolder locks paths in one command, or releases them if holder is empty.
func (r *replica) setHolder(scope, holder string, paths ...string) {
	_, err := r.database.Update(context.Background(), func(txn *state.Txn) error {
		state.RepositoryKeys(testRepository).Scope(scope).Put(txn, state.Scope{Name: scope})
		for _, path := range paths {
			key := state.FileID{Repository: testRepository, Scope: scope, Key: filekey.FromPath(path)}.Record()
			file, _ := key.Get(txn)
			file.Path, file.Lock = path, nil
			if holder != "" {
				file.Lock = &state.Lock{ID: fmt.Sprint("lock-", r.lockCount.Add(1)), Holder: holder, Branch: "main", Time: time.Now()}
			}
			key.Put(txn, file)
		}
		return nil
	})
	if err != nil {
		r.t.Error(err)
	}
}

func (r *replica) writeSnapshot() *bytes.Buffer {
	var snapshot bytes.Buffer
	require.NoError(r.t, r.store.Read(func(view *state.View) error { _, err := view.WriteTo(&snapshot); return err }))
	return &snapshot
}

func (r *replica) installSnapshotOf(source *replica) {
	staged, err := r.store.StageSnapshot(r.t.Context(), source.writeSnapshot())
	if err == nil {
		err = staged.Install()
	}
	require.NoError(r.t, err)
}

func (r *replica) getChanges(query Query) api.Changes {
	query.Repository = testRepository
	changes, _, err := r.GetChanges(r.t.Context(), query)
	require.NoError(r.t, err)
	var runs []string
	for _, run := range changes.Records {
		runs = append(runs, string(run.Text))
	}
	require.NoError(r.t, json.Unmarshal([]byte("["+strings.Join(runs, ",")+"]"), &changes.Envelope.Records))
	return changes.Envelope
}

// subscriber applies events in order without comparing versions, so that its
// view is right only if the stream is.
type subscriber struct {
	t        testing.TB
	ended    chan error
	mutex    sync.Mutex
	holders  map[string]string
	versions map[string]uint64
	cursor   string
	messages []*Message
}

func newSubscriber(t testing.TB) *subscriber {
	return &subscriber{t: t, ended: make(chan error, 1), holders: map[string]string{}, versions: map[string]uint64{}}
}

func (r *replica) startWatch(query Query) *subscriber {
	s := newSubscriber(r.t)
	query.Repository = testRepository
	go func() { s.ended <- r.Watch(r.t.Context(), query, s) }()
	s.waitUntil("the first event", func() bool { return len(s.messages) > 0 })
	return s
}

func (s *subscriber) AbortWrite() {}

func (s *subscriber) SendMessage(message *Message) error {
	if message == heartbeatMessage {
		return nil
	}
	id, data, _ := strings.Cut(string(message.Text), "\ndata: ")
	var changes api.Changes
	if err := json.Unmarshal([]byte(data), &changes); err != nil || id != "id: "+changes.Cursor || !strings.HasSuffix(data, "}\n\n") {
		s.t.Errorf("malformed event %.200q: %v", message.Text, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.messages = append(s.messages, message)
	s.applyChanges(changes)
	return nil
}

func (s *subscriber) applyChanges(changes api.Changes) {
	if changes.Reset {
		clear(s.holders)
		clear(s.versions)
	}
	for _, record := range changes.Records {
		if record.Version < s.versions[record.Path] {
			s.t.Errorf("%s went from version %d to %d", record.Path, s.versions[record.Path], record.Version)
		}
		s.versions[record.Path], s.holders[record.Path] = record.Version, record.Owner
		if record.State == api.StateReleased {
			delete(s.holders, record.Path)
		}
	}
	s.cursor = changes.Cursor
}

func (s *subscriber) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(time.Millisecond) {
		s.mutex.Lock()
		isTrue := condition()
		s.mutex.Unlock()
		if isTrue {
			return
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("timeout waiting for %s", description)
		}
	}
}

func (s *subscriber) waitForHolders(expected map[string]string) {
	s.t.Helper()
	s.waitUntil(fmt.Sprintf("holders %.300s", fmt.Sprint(expected)), func() bool { return maps.Equal(s.holders, expected) })
}

type sinkFunc func(*Message) error

func (s sinkFunc) SendMessage(message *Message) error { return s(message) }
func (s sinkFunc) AbortWrite()                        {}

func makePaths(prefix string, count int) []string {
	paths := make([]string, count)
	for index := range paths {
		paths[index] = fmt.Sprint(prefix, index)
	}
	return paths
}

func TestWatchSendsLiveLocksThenChangesOfItsScopeAndPrefix(t *testing.T) {
	r := newReplica(t)
	r.setHolder(api.DefaultScope, "alice", "Maps/A", "Maps/B", "Props/C")
	r.setHolder(api.DefaultScope, "", "Maps/B")
	watch := r.startWatch(Query{Prefix: "maps/"})
	watch.waitForHolders(map[string]string{"Maps/A": "alice"})

	r.setHolder("release", "carol", "Maps/Other")
	r.setHolder(api.DefaultScope, "bob", "MAPS/D\n\ndata: x", "Props/E", "Mapsicle")
	r.setHolder(api.DefaultScope, "", "Maps/A")
	watch.waitForHolders(map[string]string{"MAPS/D\n\ndata: x": "bob"})
}

// Encodings and batches expire, so the tests that expect them run in virtual time.
func TestWatchersOfOneTopicShareOneEncoding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t)
		first, second := r.startWatch(Query{}), r.startWatch(Query{})
		r.setHolder(api.DefaultScope, "alice", "A")
		first.waitForHolders(map[string]string{"A": "alice"})
		second.waitForHolders(map[string]string{"A": "alice"})
		if first.messages[1] != second.messages[1] {
			t.Error("the two watchers received different Message values")
		}
	})
}

func TestChangesHaveOneRecordPerChangedFile(t *testing.T) {
	r := newReplica(t)
	r.setHolder(api.DefaultScope, "alice", "A", "Unchanged")
	start := r.getChanges(Query{})
	for range 10 {
		r.setHolder(api.DefaultScope, "bob", "A")
		r.setHolder(api.DefaultScope, "", "A")
	}
	changes := r.getChanges(Query{Cursor: start.Cursor})
	if !start.Reset || changes.Reset || len(changes.Records) != 1 || changes.Records[0].State != api.StateReleased {
		t.Errorf("changes = %+v, expected one release marker", changes)
	}
}

func TestPagesNeverSplitACommandSoResumingLosesNothing(t *testing.T) {
	r := newReplica(t)
	reader := newSubscriber(t)
	reader.applyChanges(r.getChanges(Query{}))
	r.setHolder(api.DefaultScope, "alice", makePaths("A", replyRecordCount+10)...)
	r.setHolder(api.DefaultScope, "bob", makePaths("B", 10)...)

	for _, expected := range []struct {
		holderCount int
		hasMore     bool
	}{{replyRecordCount + 10, true}, {replyRecordCount + 20, false}} {
		changes := r.getChanges(Query{Cursor: reader.cursor})
		if reader.applyChanges(changes); len(reader.holders) != expected.holderCount || changes.HasMore != expected.hasMore {
			t.Fatalf("%d holders and has_more %v, expected %+v", len(reader.holders), changes.HasMore, expected)
		}
	}
}

func TestAStreamThatBreaksInsideTheLiveLocksCanResume(t *testing.T) {
	r := newReplica(t)
	r.setHolder(api.DefaultScope, "alice", makePaths("A", eventSize-10)...)
	r.setHolder(api.DefaultScope, "bob", makePaths("B", 20)...)
	reader, errBroken := newSubscriber(t), errors.New("connection lost")
	err := r.Watch(t.Context(), Query{Repository: testRepository}, sinkFunc(func(message *Message) error {
		return errors.Join(reader.SendMessage(message), errBroken)
	}))
	if !errors.Is(err, errBroken) || len(reader.holders) != eventSize {
		t.Fatalf("Watch() = %v after %d records", err, len(reader.holders))
	}
	if reader.applyChanges(r.getChanges(Query{Cursor: reader.cursor})); len(reader.holders) != eventSize+10 {
		t.Errorf("%d holders after resuming, expected %d", len(reader.holders), eventSize+10)
	}
}

func TestWatchersThatJoinUnderLoadConverge(t *testing.T) {
	r := newReplica(t)
	random := rand.New(rand.NewPCG(1, 2))
	expected := map[string]string{}
	var watches []*subscriber
	for step := range 3000 {
		path, holder := fmt.Sprint("A", random.IntN(40)), []string{"", "alice", "bob"}[random.IntN(3)]
		r.setHolder(api.DefaultScope, holder, path)
		if expected[path] = holder; holder == "" {
			delete(expected, path)
		}
		if step%20 == 0 {
			watches = append(watches, r.startWatch(Query{Prefix: []filekey.Key{"", "a"}[step/20%2]}))
		}
	}
	for _, watch := range watches {
		watch.waitForHolders(expected)
	}
}

func TestABlockedWatcherDelaysNobodyAndThenCatchesUp(t *testing.T) {
	r := newReplica(t)
	blocked, other := r.startWatch(Query{}), r.startWatch(Query{})
	blocked.mutex.Lock()
	for _, holder := range []string{"alice", "bob", "carol"} {
		r.setHolder(api.DefaultScope, holder, "A")
		other.waitForHolders(map[string]string{"A": holder})
	}
	blocked.mutex.Unlock()
	blocked.waitForHolders(map[string]string{"A": "carol"})
}

func TestInstallingASnapshotLosesNoChange(t *testing.T) {
	leader, follower := newReplica(t), newReplica(t)
	leader.setHolder(api.DefaultScope, "alice", "A")
	follower.installSnapshotOf(leader)
	watch := follower.startWatch(Query{})

	leader.setHolder(api.DefaultScope, "", "A")
	leader.setHolder(api.DefaultScope, "bob", "B")
	follower.installSnapshotOf(leader)
	watch.waitForHolders(map[string]string{"B": "bob"})
}

func TestACursorFromBeforeARestoreResetsTheView(t *testing.T) {
	original, restored := newReplica(t), newReplica(t)
	original.setHolder(api.DefaultScope, "alice", "A")
	backup := original.writeSnapshot()
	original.setHolder(api.DefaultScope, "bob", "Lost")
	oldCursor := original.getChanges(Query{}).Cursor
	require.NoError(t, restored.store.Restore(backup, 0))
	restored.setHolder(api.DefaultScope, "carol", "C")
	restored.setHolder(api.DefaultScope, "carol", "D")

	if changes := restored.getChanges(Query{Cursor: oldCursor}); !changes.Reset || len(changes.Records) != 3 {
		t.Errorf("changes = %+v, expected a reset with A, C and D", changes)
	}
}

func TestACutOffReplicaEndsStreamsAndDeclinesNewerCursors(t *testing.T) {
	r := newReplica(t)
	r.setHolder(api.DefaultScope, "alice", "A")
	watch := r.startWatch(Query{})
	r.isCutOff.Store(true)
	if err := <-watch.ended; api.GetCode(err) != api.CodeNoQuorum {
		t.Errorf("the stream ended with %v, expected no_quorum", err)
	}
	if err := r.Watch(t.Context(), Query{Repository: testRepository}, watch); api.GetCode(err) != api.CodeNoQuorum {
		t.Errorf("Watch() = %v, expected no_quorum", err)
	}
	if _, _, err := r.GetChanges(t.Context(), Query{Repository: testRepository, Cursor: "1-99"}); api.GetCode(err) != api.CodeNoQuorum {
		t.Errorf("GetChanges(newer cursor) = %v, expected no_quorum", err)
	}
	if changes, isStale, err := r.GetChanges(t.Context(), Query{Repository: testRepository}); err != nil || !isStale || len(changes.Records) != 1 {
		t.Errorf("GetChanges() = %+v, %v, %v; expected a stale reply with A", changes, isStale, err)
	}
}

func TestBadQueriesAreRefused(t *testing.T) {
	r := newReplica(t)
	for query, expected := range map[Query]api.Code{{Cursor: "yesterday"}: api.CodeInvalid, {Cursor: "1--2"}: api.CodeInvalid, {Scope: "absent"}: api.CodeNotFound} {
		if _, _, err := r.GetChanges(t.Context(), query); api.GetCode(err) != expected {
			t.Errorf("GetChanges(%+v) = %v, expected %s", query, err, expected)
		}
	}
}

// lockInBatches locks batchCount groups of files, each in a batch of its own.
func (r *replica) lockInBatches(batchCount, groupSize int) {
	observer := r.startWatch(Query{})
	for index := range batchCount {
		r.setHolder(api.DefaultScope, "alice", makePaths(fmt.Sprint("Group", index, "/"), groupSize)...)
		observer.waitUntil("the batch", func() bool { return len(observer.holders) == (index+1)*groupSize })
	}
}

func requireSharedMessage(t *testing.T, first, second *subscriber, holderCount int) {
	t.Helper()
	for _, watch := range []*subscriber{first, second} {
		watch.waitUntil("the backlog", func() bool {
			return len(watch.holders) == holderCount && !watch.messages[len(watch.messages)-1].HasMore
		})
	}
	if !slices.ContainsFunc(first.messages, func(message *Message) bool { return slices.Contains(second.messages, message) }) {
		t.Error("the two watchers share no Message")
	}
}

func TestWatchersWithARecentBacklogShareItsEncoding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t)
		start := r.getChanges(Query{}).Cursor
		r.lockInBatches(3, maxMergedFileCount)
		requireSharedMessage(t, r.startWatch(Query{Cursor: start}), r.startWatch(Query{Cursor: start}), 3*maxMergedFileCount)
	})
}

func TestWatchersWithDifferentOldCursorsSharePagesOfTheChangeIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 3 * pageAlignment
		leader, follower := newReplica(t), newReplica(t)
		for range 10 {
			leader.setHolder(api.DefaultScope, "", "Free")
		}
		for _, path := range makePaths("A", fileCount) {
			leader.setHolder(api.DefaultScope, "alice", path)
		}
		follower.installSnapshotOf(leader)
		requireSharedMessage(t, follower.startWatch(Query{Cursor: "1-1"}), follower.startWatch(Query{Cursor: "1-7"}), fileCount)

		first, _, firstErr := follower.GetChanges(t.Context(), Query{Repository: testRepository, Cursor: "1-2"})
		second, _, secondErr := follower.GetChanges(t.Context(), Query{Repository: testRepository, Cursor: "1-3"})
		if err := errors.Join(firstErr, secondErr); err != nil || first.Envelope.HasMore || first.Records[1] != second.Records[1] {
			t.Errorf("two replies are incomplete or do not share their second page; error: %v", err)
		}
	})
}

func TestEverySourceOfABacklogGivesTheSameView(t *testing.T) {
	leader, follower := newReplica(t), newReplica(t)
	random := rand.New(rand.NewPCG(3, 4))
	var queries []Query
	var views []*subscriber
	for step := range 1500 {
		leader.setHolder(api.DefaultScope, []string{"", "alice", "bob"}[random.IntN(3)], fmt.Sprint("A", random.IntN(300)))
		if step%70 == 0 {
			query, view := Query{Prefix: []filekey.Key{"", "a", "a1", "a29"}[step/70%4]}, newSubscriber(t)
			view.applyChanges(leader.getChanges(query))
			query.Repository, query.Cursor = testRepository, view.cursor
			queries, views = append(queries, query), append(views, view)
		}
	}
	// The leader answers from its history. The follower has none, and reads
	// either the records under the prefix or the change index.
	follower.installSnapshotOf(leader)
	for index, query := range queries {
		expected := newSubscriber(t)
		expected.applyChanges(leader.getChanges(Query{Prefix: query.Prefix}))
		for _, source := range []*replica{leader, follower} {
			view := newSubscriber(t)
			view.holders = maps.Clone(views[index].holders)
			go func() { view.ended <- source.Watch(t.Context(), query, view) }()
			view.waitForHolders(expected.holders)
		}
	}
}

func TestHistoryStaysWithinItsBytesAndOlderCursorsReadTheState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, commandCount = 2, 5
		r := newReplica(t)
		r.Close()
		r.Feed = New(r.database, capacity*bytesPerHistoryFile)
		r.setHolder("default", "")
		start := r.getChanges(Query{Scope: "default"}).Cursor
		for index := range commandCount {
			r.setHolder("default", "alice", fmt.Sprint("file", index))
			for current := r.history.Load(); current.end != r.getStateCursor(); current = r.history.Load() {
				<-current.replaced
			}
		}
		require.Equal(t, capacity, r.history.Load().fileCount)
		logged, _, _ := r.ListRecentChanges(0)
		require.Len(t, logged, capacity)
		require.Len(t, r.getChanges(Query{Scope: "default", Cursor: start}).Records, commandCount)
	})
}
