package state

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
)

// stageWalk applies one random history to a store that stages a command, and to one that applies it whole.
type stageWalk struct {
	t             *testing.T
	random        *rand.Rand
	fs            vfs.FS
	staged, plain *Store
	// pending are commands that the staged store has yet to apply, as a lagging replica does.
	pending [][]byte
}

func TestStagedCommandEqualsTheWholeCommandInThePositionOfItsFinalCommand(t *testing.T) {
	const seedCount = 150
	acceptedCount := 0
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := &stageWalk{t: t, random: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewMem()}
			w.staged, w.plain = openTestStore(t, w.fs), openTestStore(t, vfs.NewMem())
			if w.run() {
				acceptedCount++
			}
		})
	}
	require.Greater(t, acceptedCount, seedCount/5)
	require.Less(t, acceptedCount, seedCount*4/5)
}

func (w *stageWalk) chooseName() string { return fmt.Sprint("file ", w.random.IntN(60)) }

func (w *stageWalk) addRandomOperation(txn *Txn) {
	switch name := w.chooseName(); w.random.IntN(6) {
	case 0:
		getTestFile(name).Record().Put(txn, File{Path: name, Lock: &Lock{ID: fmt.Sprint(w.random.Uint64())}})
	case 1:
		getTestFile(name).Record().Put(txn, File{Path: name})
	case 2:
		testKeys.Ref(name).Put(txn, Ref{Name: name})
	case 3:
		testKeys.Ref(name).Require(txn)
		testKeys.Ref(name).Delete(txn)
	case 4:
		getTestFile(name).Record().Require(txn)
	default:
		txn.AppendAudit(string(testKeys), api.AuditEntry{Path: name})
	}
}

func (w *stageWalk) applyToBoth(command []byte) {
	if command != nil {
		applyCommands(w.t, w.plain, command)
		w.pending = append(w.pending, command)
	}
}

func (w *stageWalk) catchUp() (results []uint64) {
	results, w.pending = applyCommands(w.t, w.staged, w.pending...), nil
	return results
}

// disturb applies other commands, and may merge, restart or replace the staged store.
func (w *stageWalk) disturb() {
	for range w.random.IntN(3) {
		w.applyToBoth(buildTestCommand(w.t, w.plain, w.addRandomOperation))
	}
	switch w.random.IntN(12) {
	case 0, 1:
	case 2:
		w.catchUp()
		flushStore(w.t, w.staged)
		require.NoError(w.t, w.staged.Close())
		w.staged = openTestStore(w.t, w.fs)
	case 3:
		snapshot, err := w.staged.StageSnapshot(w.t.Context(), bytes.NewReader(writeTestSnapshot(w.t, w.plain)))
		require.NoError(w.t, err)
		require.NoError(w.t, snapshot.Install())
		w.pending = nil
	case 4, 5:
		w.catchUp()
		flushStore(w.t, w.staged)
	default:
		w.catchUp()
	}
}

func (w *stageWalk) run() (isAccepted bool) {
	const operationCount, pieceCount = 30, 3
	for range 10 {
		w.disturb()
	}
	large := buildTestCommand(w.t, w.plain, func(txn *Txn) {
		for range operationCount {
			w.addRandomOperation(txn)
		}
	})
	id := newStageID(pieceCount)
	for _, index := range w.random.Perm(pieceCount) {
		piece := large[index*len(large)/pieceCount : (index+1)*len(large)/pieceCount]
		w.applyToBoth(buildTestCommand(w.t, w.plain, func(txn *Txn) { id.getPiece(index).Put(txn, piece) }))
		w.disturb()
	}
	w.disturb()

	final := must(w.plain.buildFinalCommand(id))
	var whole, deletions command
	require.NoError(w.t, whole.decode(large))
	require.NoError(w.t, deletions.decode(final))
	for _, deletion := range deletions.operations[:pieceCount] {
		deletion.isRequired = false
		whole.operations = append(whole.operations, deletion)
	}
	var expectedFiles, actualFiles []*VersionedFile
	w.plain.Subscribe(func(event *Event) { expectedFiles = event.Files })
	w.staged.Subscribe(func(event *Event) { actualFiles = event.Files })
	expected := applyCommands(w.t, w.plain, whole.encode())[0]
	w.pending = append(w.pending, final)
	results := w.catchUp()

	require.Equal(w.t, expected, results[len(results)-1])
	require.Equal(w.t, readValue(w.t, w.plain, (*View).ComputeDigest), readValue(w.t, w.staged, (*View).ComputeDigest))
	require.Equal(w.t, readValue(w.t, w.plain, listLockIDs), readValue(w.t, w.staged, listLockIDs))
	require.ElementsMatch(w.t, expectedFiles, actualFiles[len(actualFiles)-len(expectedFiles):])
	require.Equal(w.t, []uint64{ResultConflict}, applyCommands(w.t, w.staged, final), "a repeated final command")
	return expected != ResultConflict
}

// localLog applies each command at once, after calling intercept, which may fail it.
type localLog struct {
	store     *Store
	intercept func(command []byte) error

	mutex        sync.Mutex
	maxEntrySize int
	maxApplyTime time.Duration
}

func (l *localLog) GetStatus() consensus.Status       { return consensus.Status{HasQuorum: true} }
func (l *localLog) ReadBarrier(context.Context) error { return nil }

func (l *localLog) Propose(_ context.Context, command []byte) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.intercept != nil {
		if err := l.intercept(command); err != nil {
			return 0, err
		}
	}
	start := time.Now()
	results, err := l.store.Apply(l.store.GetAppliedIndex()+1, [][]byte{command})
	if err != nil {
		return 0, err
	}
	l.maxEntrySize, l.maxApplyTime = max(l.maxEntrySize, len(command)), max(l.maxApplyTime, time.Since(start))
	return results[0], nil
}

func lockManyFiles(fileCount int) func(*Txn) error {
	return func(txn *Txn) error {
		for index := range fileCount {
			path := fmt.Sprintf("content/environments/props/asset-%07d.uasset", index)
			getTestFile(path).Record().Put(txn, File{Path: path, Lock: &Lock{ID: cryptorand.Text(), Holder: "alice"}})
		}
		return nil
	}
}

func hasStages(view *View) bool { return !newRange[[]byte](joinKey(tableStage)).IsEmpty(view) }

func TestLargeUpdateUsesSmallEntriesAndAppearsAtOnce(t *testing.T) {
	const fileCount = 20_000
	store := openTestStore(t, vfs.NewMem())
	var eventSizes, lockCounts []int
	store.Subscribe(func(event *Event) { eventSizes = append(eventSizes, len(event.Files)) })
	log := &localLog{store: store, intercept: func([]byte) error {
		lockCounts = append(lockCounts, readValue(t, store, (*View).CountLocks))
		return nil
	}}
	_, err := NewDatabase(store, log).Update(t.Context(), lockManyFiles(fileCount))
	require.NoError(t, err)

	require.Less(t, log.maxEntrySize, stagePieceSize+100)
	require.Zero(t, slices.Max(lockCounts))
	require.Equal(t, []int{0, fileCount}, slices.Compact(eventSizes))
	require.Len(t, readValue(t, store, listLockIDs), fileCount)
	require.False(t, readValue(t, store, hasStages))
}

func TestConflictOfAStagedUpdateLeavesNoPiecesAndRepeatsIt(t *testing.T) {
	const fileCount = 10_000
	store := openTestStore(t, vfs.NewMem())
	rival := must(store.Evaluate(lockManyFiles(1)))
	log := &localLog{store: store, intercept: func([]byte) error {
		applyCommands(t, store, rival) // Only the first copy is accepted.
		return nil
	}}
	evaluationCount := 0
	_, err := NewDatabase(store, log).Update(t.Context(), func(txn *Txn) error {
		evaluationCount++
		return lockManyFiles(fileCount)(txn)
	})
	require.NoError(t, err)
	require.Equal(t, 2, evaluationCount)
	require.False(t, readValue(t, store, hasStages))
}

func TestAbandonedStageChangesNothingAndIsDropped(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	log := &localLog{store: store, intercept: func([]byte) error {
		if store.GetSequence() == 3 {
			return consensus.ErrNoQuorum
		}
		return nil
	}}
	database := NewDatabase(store, log)
	_, err := database.Update(t.Context(), lockManyFiles(10_000))
	require.Equal(t, api.CodeNoQuorum, api.GetCode(err))
	require.Empty(t, readValue(t, store, listLockIDs))

	log.intercept = nil
	require.NoError(t, database.DropStages(t.Context(), 2))
	require.True(t, readValue(t, store, hasStages), "a stage that is still growing")
	require.NoError(t, database.DropStages(t.Context(), 3))
	require.False(t, readValue(t, store, hasStages))
	require.Empty(t, store.stages.byID)
}

func TestStageCommitsWithTheWritesOfALaterTxnOrNotAtAll(t *testing.T) {
	ref, file := testKeys.Ref("main"), getTestFile("staged").Record()
	for name, test := range map[string]struct {
		between, final func(*Txn)
		expectedError  error
	}{
		"forgotten key changes": {between: func(txn *Txn) { ref.Put(txn, Ref{Name: "moved"}) }},
		"both write a marker":   {final: func(txn *Txn) { testKeys.LastEdit().Put(txn, Marker{}) }},
		"read key changes": {
			between: func(txn *Txn) { file.Put(txn, File{Path: "other"}) }, expectedError: ErrAbandoned,
		},
		"both write a record": {final: func(txn *Txn) { file.Put(txn, File{}) }, expectedError: ErrStageUnusable},
	} {
		store := openTestStore(t, vfs.NewMem())
		database := NewDatabase(store, &localLog{store: store})
		stage, err := database.Stage(t.Context(), func(txn *Txn) error {
			ref.Require(txn)
			ref.Put(txn, Ref{Name: "staged"})
			ref.Forget(txn)
			file.Put(txn, File{Path: "staged"})
			testKeys.LastEdit().Put(txn, Marker{})
			txn.AttachPack("game", []byte("first"))
			return nil
		})
		require.NoError(t, err, name)
		if test.between != nil {
			applyCommands(t, store, must(store.Evaluate(func(txn *Txn) error { test.between(txn); return nil })))
		}
		_, err = database.Update(t.Context(), func(txn *Txn) error {
			if txn.IsCurrent() {
				return ErrAbandoned // The first evaluation has conflicted or failed.
			}
			err := txn.CommitStage(stage, func() error {
				staged, _ := file.Get(txn.Untracked())
				require.Equal(t, "staged", staged.Path, name)
				txn.AttachPack("game", []byte("second"))
				if test.final != nil {
					test.final(txn)
				}
				return nil
			})
			if err != nil {
				return errors.Join(err, ErrAbandoned)
			}
			return nil
		})
		require.ErrorIs(t, err, test.expectedError, name)
		packs := readValue(t, store, func(view *View) (packs []string) {
			for pack := range view.ScanOutbox(0) {
				packs = append(packs, string(pack.Data))
			}
			return packs
		})
		stored := readValue(t, store, func(view *View) File { stored, _ := file.Get(view); return stored })
		require.Equal(t, err == nil, stored.Path == "staged", name)
		if err == nil {
			require.Equal(t, []string{"first", "second"}, packs, name)
		} else {
			require.Empty(t, packs, name)
			database.DropStage(t.Context(), stage)
		}
		require.False(t, readValue(t, store, hasStages), name)
	}
}

// BenchmarkLargeLock reports the longest Apply of a lock of many files, which pauses all other commands.
func BenchmarkLargeLock(b *testing.B) {
	for _, fileCount := range []int{10_000, 50_000, 200_000} {
		for _, isStaged := range []bool{false, true} {
			b.Run(fmt.Sprintf("files=%d/staged=%t", fileCount, isStaged), func(b *testing.B) {
				for b.Loop() {
					store := must(Open(b.TempDir(), Options{}))
					log := &localLog{store: store}
					database := NewDatabase(store, log)
					command := compressCommand(must(store.Evaluate(lockManyFiles(fileCount))))
					if isStaged {
						must(database.proposeStaged(b.Context(), command))
					} else {
						must(database.proposeEntry(b.Context(), command))
					}
					b.ReportMetric(log.maxApplyTime.Seconds()*1000, "ms/longest-apply")
					b.ReportMetric(float64(log.maxEntrySize), "bytes/largest-entry")
					require.NoError(b, store.Close())
				}
			})
		}
	}
}
