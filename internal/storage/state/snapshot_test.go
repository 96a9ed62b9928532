package state

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
)

func writeTestSnapshot(t *testing.T, store *Store) []byte {
	t.Helper()
	var encoded bytes.Buffer
	require.NoError(t, store.Read(func(view *View) error { _, err := view.WriteTo(&encoded); return err }))
	return encoded.Bytes()
}

func TestSnapshotReplacesStateDurablyAndKeepsTheOutbox(t *testing.T) {
	fs := vfs.NewCrashableMem()
	source, target := openTestStore(t, vfs.NewMem()), openTestStore(t, fs)
	tip := oid.ID{1}
	shared := buildTestCommand(t, source, func(txn *Txn) {
		testKeys.Ref("refs/heads/main").Put(txn, Ref{Name: "refs/heads/main", Tip: tip})
		txn.AttachPack("game", []byte("pack"))
	})
	for _, store := range []*Store{source, target} {
		applyCommands(t, store, shared, buildLockCommand(t, store, "f", "released"))
	}
	applyCommands(t, source, buildLockCommand(t, source, "f", ""), buildLockCommand(t, source, "caf\xe9", "live"))
	source.TrimOutbox(1)
	flushStore(t, source)

	var roots []oid.ID
	target.SetSnapshotHook(func(_ context.Context, byRepository map[string][]oid.ID) error {
		roots = byRepository["game"]
		return nil
	})
	staged, err := target.StageSnapshot(t.Context(), bytes.NewReader(writeTestSnapshot(t, source)))
	if err != nil || !slices.Equal(roots, []oid.ID{tip}) {
		t.Fatalf("staging gave roots %v and error %v; expected the one tip", roots, err)
	}
	err = target.Read(func(earlier *View) error {
		err := staged.Install()
		if file, _ := getTestFile("f").Record().Get(earlier); file.Lock == nil {
			t.Error("the installation changed a view that was already open")
		}
		return err
	})
	require.NoError(t, err)

	for _, store := range []*Store{target, openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))} {
		if actual, expected := readValue(t, store, (*View).ComputeDigest), readValue(t, source, (*View).ComputeDigest); actual != expected {
			t.Errorf("digest = %v; expected %v", actual, expected)
		}
		if ids := readValue(t, store, listLockIDs); !slices.Equal(ids, []string{"live"}) || store.GetAppliedIndex() != 2 {
			t.Errorf("live locks = %v at index %d; expected [live] at 2", ids, store.GetAppliedIndex())
		}
		packs := readValue(t, store, func(view *View) []InlinePack { return slices.Collect(view.ScanOutbox(0)) })
		if len(packs) != 1 || string(packs[0].Data) != "pack" || packs[0].Sequence != 1 {
			t.Errorf("outbox = %v; expected the pack of command 1", packs)
		}
	}
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	source, target := openTestStore(t, vfs.NewMem()), openTestStore(t, vfs.NewMem())
	applyCommands(t, source, buildLockCommand(t, source, "f", "id"))
	encoded := writeTestSnapshot(t, source)
	for index := range encoded {
		if _, err := target.StageSnapshot(t.Context(), bytes.NewReader(encoded[:index])); err == nil {
			t.Errorf("a snapshot cut to %d of %d bytes was staged", index, len(encoded))
		}
	}
	encoded[len(encoded)-5] ^= 1
	if _, err := target.StageSnapshot(t.Context(), bytes.NewReader(encoded)); err == nil {
		t.Error("a snapshot with a flipped bit was staged")
	}
}

func TestSnapshotWithASkippedChunkOrTrailingDataIsRefused(t *testing.T) {
	source, target := openTestStore(t, vfs.NewMem()), openTestStore(t, vfs.NewMem())
	applyCommands(t, source, buildLockCommand(t, source, "f", "id"))
	encoded := writeTestSnapshot(t, source)
	const streamHeaderSize = 10
	chunk := encoded[streamHeaderSize:]
	skippedChunk := slices.Concat([]byte{chunk[0] ^ 0x80}, chunk[1:])
	for expected, damaged := range map[string][]byte{
		"is invalid":   slices.Concat(encoded[:streamHeaderSize], skippedChunk, chunk),
		"does not end": slices.Concat(encoded, chunk),
	} {
		require.ErrorContains(t, target.Restore(bytes.NewReader(damaged), 0), expected)
	}
}

func TestSnapshotDeletesThePacksOfLaterCommands(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	attachPack := func(txn *Txn) { txn.AttachPack("game", []byte("pack")) }
	applyCommands(t, store, buildTestCommand(t, store, attachPack))
	older := writeTestSnapshot(t, store)
	applyCommands(t, store, buildTestCommand(t, store, attachPack))

	require.NoError(t, store.Restore(bytes.NewReader(older), 0))
	packs := readValue(t, store, func(view *View) []InlinePack { return slices.Collect(view.ScanOutbox(0)) })
	require.Equal(t, []InlinePack{{Sequence: 1, Repository: "game", Data: []byte("pack")}}, packs)
}

func TestRestoreRaisesTheEpoch(t *testing.T) {
	source := openTestStore(t, vfs.NewMem())
	applyCommands(t, source, buildLockCommand(t, source, "f", "id"))
	for minimum, expected := range map[uint64]uint64{0: 2, 50: 50} {
		target := openTestStore(t, vfs.NewMem())
		require.NoError(t, target.Restore(bytes.NewReader(writeTestSnapshot(t, source)), minimum))
		if epoch := readValue(t, target, (*View).GetEpoch); epoch != expected {
			t.Errorf("epoch with minimum %d = %d; expected %d", minimum, epoch, expected)
		}
	}
}

func TestNewerDiskFormatIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	store := openTestStore(t, fs)
	store.meta.Format++
	applyCommands(t, store)
	if _, err := store.Flush(); errors.Join(err, store.Close()) != nil {
		t.Fatal(err)
	}
	if _, err := Open("state", Options{FS: fs}); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("error = %v; expected ErrNewerFormat", err)
	}
}
