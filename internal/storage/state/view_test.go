package state

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
)

// viewModel is what a view must show, in plain maps.
type viewModel struct {
	lockIDs  map[string]string // by file name, and empty after a release
	versions map[string]uint64
	refs     map[string]bool
	// auditSequences is in descending order.
	auditSequences []uint64
	endedLockIDs   []string
}

func (m viewModel) clone() viewModel {
	return viewModel{maps.Clone(m.lockIDs), maps.Clone(m.versions), maps.Clone(m.refs), slices.Clone(m.auditSequences), slices.Clone(m.endedLockIDs)}
}

func (m viewModel) checkView(t *rapid.T, view *View) {
	var expectedIDs, refs []string
	for _, name := range slices.Sorted(maps.Keys(m.lockIDs)) {
		if file, exists := getTestFile(name).Record().Get(view); !exists || (file.Lock == nil) != (m.lockIDs[name] == "") {
			t.Fatalf("file %s = %+v; expected the lock %q", name, file, m.lockIDs[name])
		}
		if m.lockIDs[name] != "" {
			expectedIDs = append(expectedIDs, m.lockIDs[name])
		}
	}
	if ids := listLockIDs(view); !slices.Equal(ids, expectedIDs) || view.CountLocks() != len(ids) {
		t.Fatalf("live locks = %v, counted as %d; expected %v", ids, view.CountLocks(), expectedIDs)
	}
	for _, lockID := range m.endedLockIDs {
		if file := view.FindLock(string(testKeys), lockID); file != nil {
			t.Fatalf("ended lock %s is found on %s", lockID, file.Path)
		}
	}
	if changed := listChangedVersions(view); !maps.Equal(changed, m.versions) {
		t.Fatalf("change index = %v; expected %v", changed, m.versions)
	}
	for ref := range testKeys.Refs("").Scan(view) {
		refs = append(refs, ref.Name)
	}
	if expected := slices.Sorted(maps.Keys(m.refs)); !slices.Equal(refs, expected) {
		t.Fatalf("refs = %v; expected %v", refs, expected)
	}
	var sequences []uint64
	for entry := range view.ScanAudit(string(testKeys), 0) {
		sequences = append(sequences, entry.Sequence)
	}
	if !slices.Equal(sequences, m.auditSequences) {
		t.Fatalf("audit sequences = %v; expected %v", sequences, m.auditSequences)
	}
}

// checkUsages needs the newest view.
func checkUsages(t *rapid.T, view *View) {
	expected := usageTable{}
	for file := range view.ScanLocks(string(testKeys), "", "") {
		expected.addRecord("", &file.File, 1)
	}
	for ref := range testKeys.Refs("").Scan(view) {
		expected.addRecord("", &ref, 1)
	}
	for _, key := range append(slices.Collect(maps.Keys(expected)), UsageKey{ResourceLocks, "alice"}, UsageKey{ResourceRefs, ""}) {
		if usage := view.GetUsage(key); usage != expected[key] {
			t.Fatalf("usage of %v = %v; expected %v", key, usage, expected[key])
		}
	}
}

// Overlays of a few writes are merged in the background while views stay open.
// A second store, which never merges, must have the same digest.
func TestViewsMatchAModelWhereverTheirWritesAre(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		store, unmerged := openTestStore(t, vfs.NewMem()), openTestStore(t, vfs.NewMem())
		defer func() { store.Close(); unmerged.Close() }()
		store.overlaySize = rapid.IntRange(1, 12).Draw(rt, "overlaySize")
		flushStore(t, store)
		model := viewModel{lockIDs: map[string]string{}, versions: map[string]uint64{}, refs: map[string]bool{}}
		openViews := map[*View]viewModel{}
		defer func() {
			for view := range openViews {
				view.revision.release()
			}
		}()
		apply := func(command []byte) uint64 {
			applyCommands(t, unmerged, command)
			return applyCommands(t, store, command)[0]
		}
		names := rapid.SampledFrom([]string{"a", "b", "c", "d"})
		rt.Repeat(map[string]func(*rapid.T){
			"write a file": func(rt *rapid.T) {
				name := names.Draw(rt, "name")
				previous := model.lockIDs[name]
				lockID := rapid.SampledFrom([]string{"", previous, strconv.FormatUint(store.GetSequence(), 10)}).Draw(rt, "lockID")
				if previous != "" && previous != lockID {
					model.endedLockIDs = append(model.endedLockIDs, previous)
				}
				model.lockIDs[name], model.versions[name] = lockID, apply(buildLockCommand(t, store, name, lockID))
			},
			"create or delete a ref": func(rt *rapid.T) {
				name := names.Draw(rt, "name")
				sequence := apply(buildTestCommand(t, store, func(txn *Txn) {
					txn.AppendAudit(string(testKeys), api.AuditEntry{})
					if testKeys.Ref(name).Put(txn, Ref{Name: name}); model.refs[name] {
						testKeys.Ref(name).Delete(txn)
					}
				}))
				if model.refs[name] = !model.refs[name]; !model.refs[name] {
					delete(model.refs, name)
				}
				model.auditSequences = slices.Insert(model.auditSequences, 0, sequence)
			},
			"open a view": func(*rapid.T) { openViews[&View{revision: must(store.acquireRevision())}] = model.clone() },
			"flush":       func(*rapid.T) { flushStore(t, store) },
			"": func(rt *rapid.T) {
				readValue(t, store, func(view *View) any { model.checkView(rt, view); return nil })
				readValue(t, store, func(view *View) any { checkUsages(rt, view); return nil })
			},
		})
		for view, expected := range openViews {
			expected.checkView(rt, view)
		}
		if first, second := readValue(t, store, (*View).ComputeDigest), readValue(t, unmerged, (*View).ComputeDigest); first != second {
			rt.Errorf("digests differ: %v and %v", first, second)
		}
	})
}

func TestScanOfAnOverlayIsTheSameBeforeAndAfterItIsSorted(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	var expected []string
	for index := range 3 * maxUnsortedCount {
		name := fmt.Sprint(index*7919%10, "/", index)
		applyCommands(t, store, buildLockCommand(t, store, name, name))
		if name[0] == '3' {
			expected = append(expected, name)
			slices.Sort(expected)
		}
		actual := readValue(t, store, func(view *View) (names []string) {
			for file := range view.ScanLocks(string(testKeys), "default", filekey.Key("3/")) {
				names = append(names, file.Path)
			}
			return names
		})
		if !slices.Equal(actual, expected) {
			t.Fatalf("locks after %d writes = %v; expected %v", index+1, actual, expected)
		}
	}
}

func TestOutcomeLastsForOneWholePeriodAndIsThenDeleted(t *testing.T) {
	fs := vfs.NewMem()
	store, unmerged := openTestStore(t, fs), openTestStore(t, vfs.NewMem())
	apply := func(evaluate func(*Txn)) {
		if command := buildTestCommand(t, store, evaluate); command != nil {
			applyCommands(t, store, command)
			applyCommands(t, unmerged, command)
		}
		flushStore(t, store)
		store.Close()
		store = openTestStore(t, fs)
	}
	apply((*Txn).StartOutcomePeriod)
	apply(func(txn *Txn) { txn.PutOutcome(NewRequestKey("alice", "1"), Outcome{Reply: []byte("reply")}) })
	for periodCount, isKept := range []bool{true, true, false} {
		if periodCount > 0 {
			apply((*Txn).StartOutcomePeriod)
		}
		buildTestCommand(t, store, func(txn *Txn) {
			outcome, exists := txn.FindOutcome(NewRequestKey("alice", "1"))
			if _, isShared := txn.FindOutcome(NewRequestKey("bob", "1")); isShared || exists != isKept || exists && string(outcome.Reply) != "reply" {
				t.Errorf("after %d periods: outcome = %q, exists = %t, bob has it = %t; expected exists = %t", periodCount, outcome.Reply, exists, isShared, isKept)
			}
		})
		if first, second := readValue(t, store, (*View).ComputeDigest), readValue(t, unmerged, (*View).ComputeDigest); first != second {
			t.Errorf("after %d periods: digests differ: %v and %v", periodCount, first, second)
		}
	}
	readValue(t, store, func(view *View) any {
		for key := range view.scanPebble(joinKey(tableRequest), joinKey(tableOutcome+1), ascending) {
			t.Errorf("Pebble still has the expired key %q", key)
		}
		return nil
	})
}
