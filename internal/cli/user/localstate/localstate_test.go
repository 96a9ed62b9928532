package localstate

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

const scope = "release/1.0"

func mustApply(t *testing.T, store *Store, changes api.Changes, currentAt time.Time) {
	t.Helper()
	checkpoint, err := store.ReadCheckpoint(scope)
	if err == nil {
		err = store.ApplyChanges(scope, checkpoint.Cursor, changes, currentAt)
	}
	require.NoError(t, err)
}

func mustRead(t *testing.T, store *Store) View {
	t.Helper()
	view, err := store.ReadView(scope)
	require.NoError(t, err)
	return view
}

func newChanges(path string, version uint64, state api.LockState) api.Changes {
	return api.Changes{Cursor: fmt.Sprint(version), Records: []api.Record{{Path: path, Version: version, State: state}}}
}

func TestHigherVersionWinsUntilAReset(t *testing.T) {
	store, currentAt := NewStore(t.TempDir()), time.Now()
	mustApply(t, store, newChanges("Map", 5, api.StateReleased), currentAt)
	mustApply(t, store, newChanges("MAP", 4, api.StateHeld), time.Time{})
	if view := mustRead(t, store); view.Records["map"].State != api.StateReleased || !view.UpdatedAt.Equal(currentAt) {
		t.Fatalf("the view is %+v; expected the release marker and the first time", view)
	}

	reset := newChanges("other", 1, api.StateHeld)
	reset.Reset = true
	mustApply(t, store, reset, currentAt)
	if view := mustRead(t, store); len(view.Records) != 1 || view.Records["other"].Version != 1 {
		t.Fatalf("the view is %+v; expected only the record after the reset", view)
	}
	if err := store.ApplyChanges(scope, "4", newChanges("late", 6, api.StateHeld), currentAt); !errors.Is(err, ErrCursorMoved) {
		t.Fatalf("changes from an old cursor returned %v", err)
	}
}

func TestTornViewNeverSkipsChanges(t *testing.T) {
	store := NewStore(t.TempDir())
	mustApply(t, store, newChanges("first", 1, api.StateHeld), time.Now())
	mustApply(t, store, newChanges("second", 2, api.StateHeld), time.Now())
	content, err := os.ReadFile(store.getViewPath(scope))
	require.NoError(t, err)
	for length := range content {
		require.NoError(t, os.WriteFile(store.getViewPath(scope), content[:length], 0o600))
		checkpoint, err := store.ReadCheckpoint(scope)
		view := mustRead(t, store)
		recordCount, _ := strconv.Atoi(view.Cursor)
		if err != nil || len(view.Records) != recordCount || (checkpoint.Cursor != "" && checkpoint.Cursor != view.Cursor) {
			t.Fatalf("after %d bytes the view is %+v and resumes at %+v, %v", length, view, checkpoint, err)
		}
	}
}

func TestCompactionBoundsTheFile(t *testing.T) {
	store := NewStore(t.TempDir())
	const batchCount, fileCount = 60, 1000
	for version := uint64(1); version <= batchCount; version++ {
		changes := newChanges(fmt.Sprint("once-", version), version, api.StateReleased)
		for index := range fileCount {
			changes.Records = append(changes.Records, api.Record{Path: fmt.Sprint("hot-", index), Version: version})
		}
		mustApply(t, store, changes, time.Now())
		require.NoError(t, store.CompactView(scope))
	}
	if view := mustRead(t, store); len(view.Records) != batchCount+fileCount || view.Records["hot-0"].Version != batchCount {
		t.Fatalf("the view has %d records, with hot-0 at %+v", len(view.Records), view.Records["hot-0"])
	}
	if info, err := os.Stat(store.getViewPath(scope)); err != nil || info.Size() > 2*minCompactionSize {
		t.Fatalf("the file was not compacted: %v, %v", info, err)
	}
}

func TestNewerFormatsAreRefused(t *testing.T) {
	store := NewStore(t.TempDir())
	mustApply(t, store, newChanges("map", 1, api.StateHeld), time.Now())
	for path, content := range map[string]string{store.getViewPath(scope): "[]\n{\"version\":2}\n", store.getLedgerPath(): `{"version":2}`} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	_, viewError := store.ReadView(scope)
	for _, err := range []error{viewError, store.ApplyChanges(scope, "", api.Changes{}, time.Now()), store.UpdateLedger(func(*Ledger) {})} {
		if !errors.Is(err, errNewerFormat) {
			t.Errorf("the error is %v; expected %v", err, errNewerFormat)
		}
	}
}

func TestConcurrentLedgerUpdatesAreAllKept(t *testing.T) {
	directory := t.TempDir()
	const writerCount = 16
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			if err := NewStore(directory).UpdateLedger(func(ledger *Ledger) { ledger.Releasing[fmt.Sprint(index)] = QueuedRelease{} }); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if ledger, err := NewStore(directory).ReadLedger(); err != nil || len(ledger.Releasing) != writerCount {
		t.Fatalf("the ledger has %d releases (%v); expected %d", len(ledger.Releasing), err, writerCount)
	}
}
