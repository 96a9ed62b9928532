package gitstore

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

// commitIntoPacks writes a line of commits, one pack each.
func commitIntoPacks(repository *Repository, count int) (commits []oid.ID) {
	tip := oid.Zero
	for index := range count {
		tip = commitFiles(repository, tip, fmt.Sprint("assets/", index), "content", "counter", fmt.Sprint(index))
		mustSucceed(repository.Flush())
		commits = append(commits, tip)
	}
	return commits
}

func expectPresence(t *testing.T, repository *Repository, commits []oid.ID, expected ...bool) {
	t.Helper()
	var actual []bool
	for _, commit := range commits {
		actual = append(actual, repository.HasObject(commit))
	}
	expectEqual(t, "presence of commits", actual, expected)
	checkWithGit(t, repository)
}

func flipByte(path string, offset int64) {
	file := must(os.OpenFile(path, os.O_RDWR, 0))
	value := make([]byte, 1)
	must(file.ReadAt(value, offset))
	must(file.WriteAt([]byte{^value[0]}, offset))
	mustSucceed(file.Close())
}

func TestConcurrentCommitsSurviveFlushRepackAndPrune(t *testing.T) {
	t.Parallel()
	const writerCount, commitCount = 4, 40
	repository := newTestRepository(t)
	var wideFiles []string
	for index := range 400 {
		wideFiles = append(wideFiles, fmt.Sprintf("wide/%05d.uasset", index), "0")
	}
	root := commitFiles(repository, oid.Zero, wideFiles...)
	garbage := commitFiles(repository, root, "garbage", "1")
	mustSucceed(repository.Flush())
	longAgo := time.Now().Add(-48 * time.Hour)
	mustSucceed(os.Chtimes(repository.getPacks()[0].pathStem+pack.DataExtension, longAgo, longAgo))
	if count := must(repository.Prune(t.Context(), []oid.ID{root, garbage}, time.Hour)); count != 0 {
		t.Fatalf("Prune dropped %d reachable objects", count)
	}

	tips := make([]oid.ID, writerCount)
	var group sync.WaitGroup
	group.Go(func() { must(repository.Prune(t.Context(), []oid.ID{root}, time.Hour)) })
	for writer := range tips {
		group.Go(func() {
			tip := root
			for index := range commitCount {
				path, content := fmt.Sprintf("wide/%05d.uasset", writer*commitCount+index), fmt.Sprint(writer, index)
				if tip = commitFiles(repository, tip, path, content); index%2 == 0 {
					mustSucceed(repository.Flush())
				}
				if actual := must(repository.ReadBlob(must(repository.FindEntry(tip, path)).ID)); string(actual) != content {
					t.Errorf("%s has content %q; expected %q", path, actual, content)
				}
			}
			tips[writer] = tip
		})
	}
	group.Wait()
	mustSucceed(repository.Repack(t.Context()))
	if count := len(repository.getPacks()); count >= 2*minMergeCount {
		t.Errorf("%d packs remain after Repack", count)
	}
	mustSucceed(repository.store.Close())
	_, reopened := openTestStore(t, repository.store.directory)
	for _, tip := range tips {
		if count := len(must(reopened.listExclusiveCommits([]oid.ID{tip}, []oid.ID{root}, commitCount))); count != commitCount {
			t.Errorf("the branch has %d commits; expected %d", count, commitCount)
		}
	}
	checkWithGit(t, reopened)
}

func TestFlushStoresVersionsOfWideTreeAsDeltas(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	root := commitWideDirectory(repository, 2000)
	mustSucceed(repository.Flush())
	for branch := range 50 {
		commitFiles(repository, root, fmt.Sprintf("wide/%05d.uasset", branch), "edited")
	}
	checkWithGit(t, repository)
	const treeIDBytes = 2000 * oid.Size
	if byteCount := repository.getPacks()[1].GetByteCount(); byteCount > 5*treeIDBytes {
		t.Errorf("50 versions of one tree take %d bytes", byteCount)
	}
}

func TestPruneKeepsWhatRootsAndYoungObjectsReach(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	root := commitFiles(repository, oid.Zero, "a", "0")
	var orphans []oid.ID
	for index := range 3 {
		orphans = append(orphans, commitFiles(repository, root, "a", fmt.Sprint("orphan ", index)))
	}
	mustSucceed(repository.WriteRefs([]Ref{{"refs/heads/main", root}, {"refs/heads/deleted", orphans[0]}}))
	if count := must(repository.Prune(t.Context(), []oid.ID{root}, time.Hour)); count != 0 {
		t.Fatalf("Prune dropped %d objects within the grace period", count)
	}
	longAgo := time.Now().Add(-48 * time.Hour)
	mustSucceed(os.Chtimes(repository.getPacks()[0].pathStem+pack.DataExtension, longAgo, longAgo))
	late, refreshing := repository.NewIncoming(), repository.NewIncoming()
	writeFiles(late, orphans[0], "b", "1")
	commitFiles(repository, orphans[1], "b", "2")
	mustSucceed(errors.Join(refreshing.RefreshObject(orphans[2]), refreshing.Commit()))

	if _, err := repository.Prune(t.Context(), []oid.ID{root, {1}}, time.Hour); !errors.Is(err, ErrMissingObject) {
		t.Errorf("Prune with a missing root returned %v", err)
	}
	if count := must(repository.Prune(t.Context(), []oid.ID{root}, time.Hour)); count != 3 {
		t.Errorf("Prune dropped %d objects; expected one commit, its tree and its blob", count)
	}
	if err := late.Commit(); !errors.Is(err, ErrMissingObject) {
		t.Errorf("Commit on top of a pruned commit returned %v", err)
	}
	expectPresence(t, repository, orphans, false, true, true)
	expectEqual(t, "refs", must(repository.ReadRefs()), []Ref{{"refs/heads/main", root}})
}

func TestPruneYieldsToConcurrentCommitOnUnreachableObject(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	commits := commitIntoPacks(repository, 2)
	inputs := repository.getPacks()
	repository.setPruneGuard(make(idSet))
	stem, file, err := repository.runPackObjects(t.Context(), []string{"--revs"}, streamIDs(commits[:1], nil))
	mustSucceed(err)
	commits = append(commits, commitFiles(repository, commits[1], "b", "1"))
	if count := must(repository.installPrunedPack(stem, file, inputs)); count != 0 {
		t.Errorf("%d objects were dropped", count)
	}
	expectPresence(t, repository, commits, true, true, true)
}

func TestScrubDetachesDependentsUntilRepair(t *testing.T) {
	t.Parallel()
	repository, peer := newTestRepository(t), newTestRepository(t)
	commitIntoPacks(peer, 2)
	commits := commitIntoPacks(repository, 3)
	commits = append(commits, commitFiles(repository, commits[0], "independent", "unique"))
	mustSucceed(repository.WriteRefs([]Ref{{"refs/heads/main", commits[2]}}))
	if report := must(repository.Scrub(t.Context())); report.PackCount != 4 || len(report.CorruptPacks) > 0 {
		t.Fatalf("Scrub of intact packs reports %+v", report)
	}
	commits = append(commits, commitFiles(repository, commits[2], "assets/buffered", "1"))
	must(repository.FindFiles(commits[2], "counter"))
	flipByte(repository.getPacks()[1].pathStem+pack.DataExtension, 40)

	report := must(repository.Scrub(t.Context()))
	if len(report.CorruptPacks) != 1 || report.DroppedObjectCount == 0 || len(must(listPackStems(repository.getPath(corruptDirectory)))) != 1 {
		t.Fatalf("Scrub reports %+v", report)
	}
	expectPresence(t, repository, commits, true, false, false, true, false)
	if _, err := repository.FindFiles(commits[2], "counter"); !errors.Is(err, ErrMissingObject) {
		t.Errorf("FindFiles on a detached commit returned %v", err)
	}
	// The peer has only the corrupt pack's commit. The later ones return from the detached packs.
	var data bytes.Buffer
	mustSucceed(peer.WritePack(t.Context(), commits[1:2], commits[:1], &data))
	receivePack(t, repository, data.Bytes())
	mustSucceed(repository.Repack(t.Context()))
	expectPresence(t, repository, commits, true, true, true, true, true)
}

func TestPruneAbandonsDetachedPacksOnlyWhenRootsAreComplete(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	commits := commitIntoPacks(repository, 3)
	flipByte(repository.getPacks()[1].pathStem+pack.DataExtension, 40)
	must(repository.Scrub(t.Context()))
	countDetachedPacks := func() int { return len(must(listPackStems(repository.getPath(detachedDirectory)))) }
	if _, err := repository.Prune(t.Context(), commits, -time.Hour); !errors.Is(err, ErrMissingObject) || countDetachedPacks() != 1 {
		t.Errorf("Prune with missing roots returned %v and left %d detached packs", err, countDetachedPacks())
	}
	if _, err := repository.Prune(t.Context(), commits[:1], -time.Hour); err != nil || countDetachedPacks() != 0 {
		t.Errorf("Prune with complete roots returned %v and left %d detached packs", err, countDetachedPacks())
	}
}

func TestTruncatedPackIsAnErrorNotACrash(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	commits := commitIntoPacks(repository, 1)
	mustSucceed(os.Truncate(repository.getPacks()[0].pathStem+pack.DataExtension, 0))
	if _, err := repository.ReadCommit(commits[0]); !errors.Is(err, ErrStorage) {
		t.Errorf("ReadCommit returned %v", err)
	}
	must(repository.Scrub(t.Context()))
	expectPresence(t, repository, commits, false)
}

func TestStartupRecoversFromDamage(t *testing.T) {
	t.Parallel()
	cases := map[string]struct {
		damage          func(directory, stem string) error
		isStillComplete bool
	}{
		"pack without index": {func(_, stem string) error { return os.Remove(stem + pack.IndexExtension) }, true},
		"truncated index":    {func(_, stem string) error { return os.Truncate(stem+pack.IndexExtension, 100) }, true},
		"index without pack": {func(_, stem string) error { return os.Remove(stem + pack.DataExtension) }, false},
		"truncated pack":     {func(_, stem string) error { return os.Truncate(stem+pack.DataExtension, 100) }, false},
		"temporary files": {func(directory, _ string) error {
			return errors.Join(os.WriteFile(filepath.Join(directory, temporaryDirectory, "x.pack"), nil, fileMode),
				os.WriteFile(filepath.Join(directory, packDirectory, "tmp_pack_x"), nil, fileMode))
		}, true},
		"repacked by an operator": {func(directory, _ string) error {
			_, err := gitDirectory(directory).try("", "repack", "-adq")
			return err
		}, true},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			store, repository := openTestStore(t, t.TempDir())
			commits := commitIntoPacks(repository, 3)
			mustSucceed(repository.WriteRefs([]Ref{{"refs/heads/main", commits[2]}}))
			mustSucceed(store.Close())
			mustSucceed(test.damage(repository.GetDirectory(), repository.getPacks()[1].pathStem))
			_, repository = openTestStore(t, store.directory)
			expectPresence(t, repository, commits, true, test.isStillComplete, test.isStillComplete)
			if files := must(os.ReadDir(repository.getPath(packDirectory))); len(files) != 2*len(repository.getPacks()) {
				t.Errorf("the pack directory has stray files: %v", files)
			}
		})
	}
}

func TestStartupRemovesInputsOfInterruptedMerge(t *testing.T) {
	t.Parallel()
	store, repository := openTestStore(t, t.TempDir())
	commits := commitIntoPacks(repository, 3)
	inputs := repository.getPacks()[1:]
	stem, file, err := repository.runPackObjects(t.Context(), nil, streamIDs(nil, inputs))
	mustSucceed(err)
	mustSucceed(errors.Join(repository.installMergedPack(stem, file, inputs), store.Close()))
	_, repository = openTestStore(t, store.directory)
	if count := len(must(listPackStems(repository.getPath(packDirectory)))); count != 2 {
		t.Errorf("%d packs remain; expected 2", count)
	}
	expectPresence(t, repository, commits, true, true, true)
}

func TestStoreLifecycle(t *testing.T) {
	t.Parallel()
	store, repository := openTestStore(t, t.TempDir())
	for _, name := range []string{"", "..", "a/b"} {
		if _, err := store.OpenRepository(name); !errors.Is(err, ErrInvalid) {
			t.Errorf("OpenRepository(%q) returned %v", name, err)
		}
	}
	mustSucceed(store.Close())
	if err := repository.NewIncoming().Commit(); !errors.Is(err, ErrClosed) {
		t.Errorf("Commit to a closed repository returned %v", err)
	}
	mustSucceed(os.WriteFile(repository.getPath(formatFile), []byte("2\n"), fileMode))
	_, err := must(Open(Config{Directory: store.directory})).OpenRepository("game")
	if err == nil || !strings.Contains(err.Error(), `format version "2"`) {
		t.Errorf("OpenRepository of a newer format returned %v", err)
	}
}
