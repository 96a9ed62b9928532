package pushjournal_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/pushjournal"
)

func openJournal(t *testing.T, directory string, expectedIDs ...string) *pushjournal.Journal {
	t.Helper()
	journal, err := pushjournal.Open(directory)
	require.NoError(t, err)
	var ids []string
	for _, entry := range journal.List() {
		ids = append(ids, entry.ID)
	}
	if !slices.Equal(ids, expectedIDs) {
		t.Fatalf("entries = %q; expected %q", ids, expectedIDs)
	}
	return journal
}

func newAttachment(content string, result error) pushjournal.Attachment {
	return pushjournal.Attachment{Name: "objects", Write: func(destination io.Writer) error {
		_, err := io.WriteString(destination, content)
		return errors.Join(err, result)
	}}
}

func TestEntriesKeepTheirOrderAndContentAcrossRestarts(t *testing.T) {
	directory := t.TempDir()
	journal := openJournal(t, directory)
	update := pushjournal.Update{Ref: []byte("refs/heads/\xff"), NewTip: oid.ID{1}, BranchEpoch: 7}
	var ids []string
	for index := 12; index > 0; index-- { // Neither the ids nor unpadded indexes sort in this order.
		ids = append(ids, fmt.Sprint(index))
		entry := pushjournal.Entry{ID: fmt.Sprint(index), Updates: []pushjournal.Update{update}}
		require.NoError(t, appendEntry(journal, entry, newAttachment("pack "+entry.ID, nil)))
	}
	require.NoError(t, journal.Remove(journal.List()[0]))
	journal = openJournal(t, directory, ids[1:]...)
	require.NoError(t, appendEntry(journal, pushjournal.Entry{ID: "0"}))
	journal = openJournal(t, directory, append(ids[1:], "0")...)

	first := journal.List()[0]
	if stored := first.Updates[0]; string(stored.Ref) != string(update.Ref) || stored.NewTip != update.NewTip || stored.BranchEpoch != update.BranchEpoch {
		t.Errorf("update = %+v; expected %+v", stored, update)
	}
	file, err := journal.OpenAttachment(first, "objects")
	require.NoError(t, err)
	defer file.Close()
	if content, err := io.ReadAll(file); err != nil || string(content) != "pack 11" {
		t.Errorf("attachment = %q, %v; expected %q", content, err, "pack 11")
	}
}

func TestFailedOrInterruptedAppendLeavesNothing(t *testing.T) {
	directory, crashCopy := t.TempDir(), t.TempDir()
	journal, errDiskFull := openJournal(t, directory), errors.New("disk is full")
	copyJournal := pushjournal.Attachment{Name: "first", Write: func(io.Writer) error { return os.CopyFS(crashCopy, os.DirFS(directory)) }}
	if err := appendEntry(journal, pushjournal.Entry{ID: "a"}, copyJournal, newAttachment("part", errDiskFull)); !errors.Is(err, errDiskFull) || len(journal.List()) > 0 {
		t.Fatalf("Append = %v with %d entries; expected %v and none", err, len(journal.List()), errDiskFull)
	}
	openJournal(t, crashCopy)
	for _, path := range []string{directory, crashCopy} {
		if files, err := os.ReadDir(path); err != nil || len(files) > 0 {
			t.Errorf("%s has %v, %v; expected no files", path, files, err)
		}
	}
}

func TestOpenSkipsADamagedEntryAndRefusesANewerOne(t *testing.T) {
	directory := t.TempDir()
	journal := openJournal(t, directory)
	require.NoError(t, errors.Join(appendEntry(journal, pushjournal.Entry{ID: "a"}), appendEntry(journal, pushjournal.Entry{ID: "b"})))
	paths, err := filepath.Glob(filepath.Join(directory, "*-a", "*.json"))
	require.NoError(t, err)
	replaceDescriptions := func(content string) {
		for _, path := range paths {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		}
	}
	replaceDescriptions(`{"format": 1, "id`)
	require.ErrorContains(t, errors.Join(openJournal(t, directory, "b").ListDamage()...), filepath.Dir(paths[0]))
	require.FileExists(t, paths[0])

	replaceDescriptions(`{"format": 3}`)
	_, err = pushjournal.Open(directory)
	require.ErrorContains(t, err, filepath.Dir(paths[0])+": it has format 3")
}

func TestEntrySurvivesAFlippedBitInOneDescription(t *testing.T) {
	directory := t.TempDir()
	journal := openJournal(t, directory)
	require.NoError(t, appendEntry(journal, pushjournal.Entry{ID: "a", Scope: "<ü>", Updates: []pushjournal.Update{{Ref: []byte("refs/heads/main")}}}))
	paths, err := filepath.Glob(filepath.Join(directory, "*", "push.json"))
	require.NoError(t, err)
	intact, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for index := range intact {
		damaged := slices.Clone(intact)
		damaged[index] ^= 1 << (index % 8)
		require.NoError(t, os.WriteFile(paths[0], damaged, 0o600))
		require.Equal(t, journal.List(), openJournal(t, directory, "a").List(), "%s", damaged)
	}
}

func TestOpenReadsAnEntryWithoutAChecksum(t *testing.T) {
	directory := t.TempDir()
	entryPath := filepath.Join(directory, "00000000000000000007-a")
	require.NoError(t, os.Mkdir(entryPath, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(entryPath, "push.json"), []byte(`{"format":1,"index":7,"id":"a","user":"alice"}`), 0o600))
	require.Equal(t, "alice", openJournal(t, directory, "a").List()[0].User)
}

func appendEntry(journal *pushjournal.Journal, entry pushjournal.Entry, attachments ...pushjournal.Attachment) error {
	waitUntilDurable, err := journal.Enqueue(entry, journal.GetGeneration(), attachments...)
	if err != nil {
		return err
	}
	return waitUntilDurable()
}

func enqueueEntries(t *testing.T, journal *pushjournal.Journal, ids ...string) (waits []func() error) {
	t.Helper()
	for _, id := range ids {
		waitUntilDurable, err := journal.Enqueue(pushjournal.Entry{ID: id}, journal.GetGeneration())
		require.NoError(t, err)
		waits = append(waits, waitUntilDurable)
	}
	return waits
}

func TestQueuedEntriesShareOneSyncAndAreListedOnlyAfterIt(t *testing.T) {
	directory := t.TempDir()
	journal := openJournal(t, directory)
	waits := enqueueEntries(t, journal, "a", "b", "c")
	require.Empty(t, journal.List())
	require.Len(t, journal.ListWithQueued(), 3)

	require.NoError(t, waits[0]())
	require.Len(t, journal.List(), 3)
	require.NoError(t, errors.Join(waits[2](), waits[1]()))
	openJournal(t, directory, "a", "b", "c")
}

func TestFailedSyncDropsEveryEntryThatMayBuildOnIt(t *testing.T) {
	directory := t.TempDir()
	journal := openJournal(t, directory)
	waits, generation := enqueueEntries(t, journal, "a", "b"), journal.GetGeneration()
	paths, _ := filepath.Glob(filepath.Join(directory, "*-a.tmp", "*.json"))
	require.NoError(t, os.Remove(paths[0]))

	require.Error(t, waits[1]())
	require.Error(t, waits[0]())
	_, err := journal.Enqueue(pushjournal.Entry{ID: "c"}, generation)
	require.Error(t, err)
	require.NoError(t, appendEntry(journal, pushjournal.Entry{ID: "d"}))
	openJournal(t, directory, "d")
}
