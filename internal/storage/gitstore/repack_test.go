package gitstore

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

// newUnmergedRepository returns a repository that does not repack by itself.
func newUnmergedRepository(t *testing.T) *Repository {
	repository := newTestRepository(t)
	repository.maintenanceWorker.stop()
	return repository
}

func mergeAllPacks(t *testing.T, repository *Repository) *storedPack {
	inputs := repository.getPacks()
	stem, file, err := repository.mergePacks(t.Context(), inputs)
	require.NoError(t, err)
	mustSucceed(repository.installMergedPack(stem, file, inputs))
	repository.removeMergeInputs(inputs)
	repository.caches.trees.entries.InvalidateAll()
	return repository.getPacks()[0]
}

// TestMergedPackMatchesGit merges flushed packs and a large thin one, whose bases follow their deltas and are duplicates.
func TestMergedPackMatchesGit(t *testing.T) {
	t.Parallel()
	source, commits := generateHistory(t, 11, 1800, 300)
	repository := newUnmergedRepository(t)
	for start := 0; start < 100; start += 20 {
		receivePack(t, repository, source.buildPack(t, commits[start:start+20], commits[:start]))
		mustSucceed(repository.Flush())
	}
	receivePack(t, repository, source.buildPack(t, commits, commits[:100], "--no-reuse-delta", "--depth=1000"))
	require.Len(t, repository.getPacks(), 6)
	merged := mergeAllPacks(t, repository)
	expectSameObjects(t, source, repository.Reader)
	checkWithGit(t, repository)
	source.run(t, "", "index-pack", "--verify", "--strict", merged.pathStem+pack.DataExtension)
}

func TestMergeRestartsLongDeltaChains(t *testing.T) {
	t.Parallel()
	origin, repository := newTestRepository(t), newUnmergedRepository(t)
	commits := []oid.ID{commitWideDirectory(origin, 4000)}
	for index := range maxMergedDeltaDepth + 20 {
		commits = append(commits, commitFiles(origin, commits[index], "wide/00007.uasset", fmt.Sprint("edit ", index)))
	}
	receivePack(t, repository, must(origin.BuildThinPack(t.Context(), commits, 1<<24)))
	listChains := func(stored *storedPack) string {
		return gitDirectory(repository.GetDirectory()).run(t, "", "verify-pack", "--verbose", stored.pathStem+pack.DataExtension)
	}
	tooLong := fmt.Sprintf("chain length = %d:", maxMergedDeltaDepth+1)
	require.Contains(t, listChains(repository.getPacks()[0]), tooLong)
	require.NotContains(t, listChains(mergeAllPacks(t, repository)), tooLong)
	checkWithGit(t, repository)
}

func TestMergeStoresOneWholeVersionOfAWideTreeAndOfAText(t *testing.T) {
	t.Parallel()
	repository, random := newUnmergedRepository(t), rand.New(rand.NewPCG(1, 0))
	var text strings.Builder
	for range 4000 {
		fmt.Fprintln(&text, random.Uint64())
	}
	tip := commitFiles(repository, commitWideDirectory(repository, 2000), "main.cpp", text.String())
	mustSucceed(repository.Flush())
	firstByteCount := repository.getPacks()[0].GetByteCount()
	for index := range 5 {
		tip = commitFiles(repository, tip, "wide/00007.uasset", fmt.Sprint("edit ", index), "main.cpp", fmt.Sprint(text.String(), index))
		mustSucceed(repository.Flush())
	}
	require.Less(t, mergeAllPacks(t, repository).GetByteCount(), firstByteCount+10_000)
	checkWithGit(t, repository)
}

func TestMergeRefusesACorruptPack(t *testing.T) {
	t.Parallel()
	repository := newUnmergedRepository(t)
	commitFiles(repository, oid.Zero, "a", "content")
	mustSucceed(repository.Flush())
	file := must(os.OpenFile(repository.getPacks()[0].pathStem+pack.DataExtension, os.O_WRONLY, 0))
	must(file.WriteAt([]byte{0xff}, 22)) // It is in the content of the first entry.
	mustSucceed(file.Close())
	_, _, err := repository.mergePacks(t.Context(), repository.getPacks())
	require.ErrorContains(t, err, "checksum does not match")
	require.True(t, repository.TakeFailedRead())
}
