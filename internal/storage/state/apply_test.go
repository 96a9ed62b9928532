package state

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"causal.example/causal/api"
)

func TestDuplicatedGrantFailsAgainstTheReleaseMarker(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	grant := buildLockCommand(t, store, "f", "first")
	applyCommands(t, store, grant)
	release := buildLockCommand(t, store, "f", "")
	if results := applyCommands(t, store, release, grant, release); !slices.Equal(results, []uint64{2, ResultConflict, ResultConflict}) {
		t.Errorf("results = %v; expected only the first release to be accepted", results)
	}
	if ids := readValue(t, store, listLockIDs); len(ids) != 0 {
		t.Errorf("live locks = %v; expected none", ids)
	}
}

func TestPredictedReleaseMatchesOnlyThatLocksUnchangedMarker(t *testing.T) {
	id := getTestFile("f")
	for name, test := range map[string]struct {
		// between is written after the lock "first", and before the predicting grant.
		between    []File
		isAccepted bool
	}{
		"still held":     {nil, false},
		"released":       {[]File{{Path: "f", LinkCount: 1, ReleasedLockID: "first"}}, true},
		"edited":         {[]File{{Path: "f", LinkCount: 2, ReleasedLockID: "first"}}, false},
		"held again":     {[]File{{Path: "f", LinkCount: 1, ReleasedLockID: "first"}, {Lock: &Lock{ID: "other"}}}, false},
		"released again": {[]File{{Path: "f", LinkCount: 1, ReleasedLockID: "other"}}, false},
	} {
		for _, isOneBatch := range []bool{false, true} {
			origin, store := openTestStore(t, vfs.NewMem()), openTestStore(t, vfs.NewMem())
			commands := [][]byte{buildLockCommand(t, origin, "f", "first")}
			applyCommands(t, origin, commands[0])
			grant := buildTestCommand(t, origin, func(txn *Txn) {
				txn.PredictRelease(id)
				id.Record().Put(txn, File{Path: "f", Lock: &Lock{ID: "second"}})
			})
			for _, file := range test.between {
				commands = append(commands, buildTestCommand(t, origin, func(txn *Txn) { id.Record().Put(txn, file) }))
				applyCommands(t, origin, commands[len(commands)-1])
			}
			if !isOneBatch {
				applyCommands(t, store, commands...)
				commands = nil
			}
			results := applyCommands(t, store, append(commands, grant, grant)...)[len(commands):]
			if (results[0] != ResultConflict) != test.isAccepted || results[1] != ResultConflict {
				t.Errorf("%s: results of the grant and its duplicate = %v; expected accepted = %t, then a conflict", name, results, test.isAccepted)
			}
			if changed := readValue(t, store, listChangedVersions); changed["f"]+changed[""] != store.GetSequence() {
				t.Errorf("%s: change index = %v; expected one entry at %d", name, changed, store.GetSequence())
			}
		}
	}
}

// One replica answers comparisons from its recent writes, and another, which
// restarts, from Pebble. Both must agree with a plain map of versions.
func TestReplicasAgreeWithAModelWhateverTheyCache(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		fs := vfs.NewMem()
		steady, restarting := openTestStore(t, vfs.NewMem()), openTestStore(t, fs)
		defer func() { steady.Close(); restarting.Close() }()
		type proposal struct {
			encoded      []byte
			name, lockID string
			readVersion  uint64
		}
		var proposals []proposal
		var sequence uint64
		versions, holders := map[string]uint64{}, map[string]string{}
		rt.Repeat(map[string]func(*rapid.T){
			"evaluate": func(rt *rapid.T) {
				name := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(rt, "name")
				lockID := rapid.SampledFrom([]string{"", strconv.Itoa(len(proposals))}).Draw(rt, "lockID")
				proposals = append(proposals, proposal{buildLockCommand(t, steady, name, lockID), name, lockID, versions[name]})
			},
			"apply": func(rt *rapid.T) {
				if len(proposals) == 0 {
					return
				}
				var commands [][]byte
				var expected []uint64
				for _, next := range rapid.SliceOfN(rapid.SampledFrom(proposals), 1, 4).Draw(rt, "batch") {
					commands, expected = append(commands, next.encoded), append(expected, ResultConflict)
					if versions[next.name] == next.readVersion {
						sequence++
						versions[next.name], holders[next.name], expected[len(expected)-1] = sequence, next.lockID, sequence
					}
				}
				for _, store := range []*Store{steady, restarting} {
					if results := applyCommands(t, store, commands...); !slices.Equal(results, expected) {
						rt.Fatalf("results = %v; expected %v", results, expected)
					}
				}
			},
			"restart": func(rt *rapid.T) {
				if _, err := restarting.Flush(); errors.Join(err, restarting.Close()) != nil {
					rt.Fatal(err)
				}
				restarting = openTestStore(t, fs)
			},
		})
		expectedIDs := slices.DeleteFunc([]string{holders["a"], holders["b"], holders["c"]}, func(id string) bool { return id == "" })
		if ids := readValue(t, restarting, listLockIDs); !slices.Equal(ids, expectedIDs) {
			rt.Errorf("live locks = %v; expected %v", ids, expectedIDs)
		}
		if changed := readValue(t, restarting, listChangedVersions); !maps.Equal(changed, versions) {
			rt.Errorf("change index = %v; expected %v", changed, versions)
		}
		if first, second := readValue(t, steady, (*View).ComputeDigest), readValue(t, restarting, (*View).ComputeDigest); first != second {
			rt.Errorf("digests differ: %v and %v", first, second)
		}
	})
}

// listChangedVersions adds up a file's entries, so that a leftover one shows.
func listChangedVersions(view *View) map[string]uint64 {
	versions := map[string]uint64{}
	for file := range view.ScanChanges(string(testKeys), 0, func(FileID) bool { return true }) {
		versions[file.Path] += file.Version
	}
	return versions
}

func TestCommandOlderThanTheRecentWritesIsComparedWithPebble(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	stale, untouched := buildLockCommand(t, store, "f", "stale"), buildLockCommand(t, store, "g", "untouched")
	applyCommands(t, store, buildLockCommand(t, store, "f", "current"))
	for range 2 {
		applyCommands(t, store, compressCommand(buildTestCommand(t, store, func(txn *Txn) {
			for index := range defaultOverlaySize {
				testKeys.ReplayedPush(fmt.Sprint(store.GetSequence(), index)).Put(txn, Marker{})
			}
		})))
	}
	flushStore(t, store)
	if store.recent[0].start == 0 {
		t.Fatal("the write of f is still among the recent writes")
	}
	if results := applyCommands(t, store, stale, untouched); !slices.Equal(results, []uint64{ResultConflict, 4}) {
		t.Errorf("results = %v; expected a conflict, then sequence 4", results)
	}
}

func TestLongEvaluationIsMovedToTheCurrentStateOnlyIfItsReadsHold(t *testing.T) {
	for name, isConflicting := range map[string]bool{"unrelated": false, "999": true} {
		store := openTestStore(t, vfs.NewMem())
		filler := buildTestCommand(t, store, func(txn *Txn) { testKeys.LastEdit().Put(txn, Marker{}) })
		encoded := buildTestCommand(t, store, func(txn *Txn) {
			for index := range 2 * decodingChunkSize {
				getTestFile(strconv.Itoa(index)).Record().Put(txn, File{})
			}
			applyCommands(t, store, buildLockCommand(t, store, name, "id"))
			applyCommands(t, store, slices.Repeat([][]byte{filler}, defaultOverlaySize)...)
		})
		var decoded command
		if err := decoded.decode(encoded); err != nil || (decoded.readSequence == 0) != isConflicting {
			t.Errorf("after a write of %s: readSequence = %d, error = %v", name, decoded.readSequence, err)
		}
		if result := applyCommands(t, store, encoded)[0]; (result == ResultConflict) != isConflicting {
			t.Errorf("after a write of %s: result = %d; expected a conflict = %t", name, result, isConflicting)
		}
	}
}

func TestCheckpointInsideAnEntryExcludesLaterCommands(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	audit := buildTestCommand(t, store, func(txn *Txn) { txn.AppendAudit("game", api.AuditEntry{Action: "test"}) })
	applyCommands(t, store, audit, buildTestCommand(t, store, (*Txn).RequestCheckpoint), audit)
	flushStore(t, store)
	err := store.ReadCheckpoint(2, func(view *View) error {
		if count := view.ComputeDigest().RecordCount; count != 1 {
			t.Errorf("checkpoint has %d records; expected only the one before it", count)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestFailedStepLeavesNoWriteAndKeepsItsReads(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	command := buildTestCommand(t, store, func(txn *Txn) {
		testKeys.Branch("kept").Put(txn, Branch{Scope: "first"})
		_ = txn.Try(func() error {
			testKeys.Branch("kept").Put(txn, Branch{Scope: "second"})
			getTestFile("f").Record().Put(txn, File{})
			txn.AppendAudit("game", api.AuditEntry{})
			return errors.New("refused")
		})
	})
	applyCommands(t, store, command)
	branch := readValue(t, store, func(view *View) Branch { branch, _ := testKeys.Branch("kept").Get(view); return branch })
	if count := readValue(t, store, (*View).ComputeDigest).RecordCount; count != 1 || branch.Scope != "first" {
		t.Errorf("state has %d records and scope %q; expected 1 and first", count, branch.Scope)
	}
	if results := applyCommands(t, store, buildLockCommand(t, store, "f", "id"), command); results[1] != ResultConflict {
		t.Errorf("result = %d; expected a conflict on the file that the failed step read", results[1])
	}
}

func TestNewerCommandFormatIsRefused(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	if _, err := store.Apply(1, [][]byte{{commandFormat + 1}}); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("error = %v; expected ErrNewerFormat", err)
	}
}

// A replica that meets a newer command is stopped, which flushes, and upgraded.
func TestFlushAfterAFailedApplyStoresNoPartOfIt(t *testing.T) {
	fs := vfs.NewMem()
	store := openTestStore(t, fs)
	grant := buildLockCommand(t, store, "f", "id")
	_, applyErr := store.Apply(1, [][]byte{grant, {commandFormat + 1}})
	if _, err := store.Flush(); applyErr == nil || !errors.Is(err, ErrNewerFormat) {
		t.Errorf("Apply = %v and Flush = %v; expected ErrNewerFormat from both", applyErr, err)
	}
	require.NoError(t, store.Close())
	if results := applyCommands(t, openTestStore(t, fs), grant); results[0] != 1 {
		t.Errorf("result of the replayed grant = %d; expected 1, as on the other replicas", results[0])
	}
}

func FuzzDecodeCommand(f *testing.F) {
	f.Add((&command{readSequence: 7, operations: []operation{{kind: operationPut, isRequired: true, version: 3, key: "k", value: []byte("v")}}}).encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second command
		if first.decode(encoded) != nil {
			return
		}
		if err := second.decode(first.encode()); err != nil || !slices.Equal(first.encode(), second.encode()) {
			t.Errorf("command %+v does not survive a round trip: %v", first, err)
		}
	})
}
