package gitstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
)

// checkConnectivity fails unless git finds clone valid, and complete up to its shallow commits.
func checkConnectivity(t *testing.T, clone gitDirectory, tips []oid.ID, omitsBlobs bool) {
	t.Helper()
	arguments := append([]string{"rev-list", "--objects", "--quiet"}, formatIDs(tips)...)
	if omitsBlobs {
		clone.run(t, "", append(arguments, "--filter=blob:none", "--missing=allow-any")...)
		return
	}
	clone.run(t, "", arguments...)
	clone.run(t, "", append([]string{"fsck", "--strict", "--full", "--no-dangling"}, formatIDs(tips)...)...)
}

// Each batch is encoded for one clone, and then reused by clones that have other commits.
func TestClonesAtDifferentCommitsShareBatches(t *testing.T) {
	runWithHistories(t, func(t *testing.T, f *fixture) {
		for cloneIndex := range 4 {
			clone, omitsBlobs := newGitDirectory(t), cloneIndex%2 == 1
			var haves []oid.ID
			for index := 0; index < len(f.commits); index += 1 + f.random.IntN(30) {
				fetch := Fetch{Wants: f.commits[index : index+1], Haves: haves, IsDone: true, OmitsBlobs: omitsBlobs}
				data := fetchPack(t, f.repository, fetch)
				require.Equal(t, data, fetchPack(t, f.repository, fetch), "the pack from the cache")
				arguments := []string{"index-pack", "--stdin", "--fix-thin"}
				if !omitsBlobs {
					arguments = append(arguments, "--strict") // It refuses duplicates and missing objects.
				}
				clone.run(t, string(data), arguments...)
				haves = append(haves, fetch.Wants...)
			}
			expectReachableObjects(t, f.source, clone, haves, omitsBlobs)
			checkConnectivity(t, clone, haves, omitsBlobs)
		}
		require.Zero(t, f.repository.store.fetchMemoryBytes.Load())
	})
}

func TestShallowClonesGetCompletePacksOrNone(t *testing.T) {
	runWithHistories(t, func(t *testing.T, f *fixture) {
		var packCount, refusalCount int
		for range 8 {
			clone, start := newGitDirectory(t), f.random.IntN(len(f.commits)-10)
			haves := f.commits[start : start+1 : start+1]
			depth := fmt.Sprint("--depth=", 1+f.random.IntN(6))
			clone.run(t, "", "fetch", "--quiet", depth, "file://"+string(f.source), haves[0].String())
			var shallows []oid.ID
			text, err := os.ReadFile(filepath.Join(string(clone), "shallow"))
			require.True(t, err == nil || errors.Is(err, os.ErrNotExist), err)
			for id := range strings.FieldsSeq(string(text)) {
				shallows = append(shallows, must(oid.Parse(id)))
			}
			for _, wanted := range append(slices.Clone(f.commits[start+1:start+5]), f.pickCommit()) {
				fetch := Fetch{Wants: []oid.ID{wanted}, Haves: haves, Shallows: shallows, IsDone: true}
				reply, err := f.repository.AnswerSmallFetch(t.Context(), fetch)
				if errors.Is(err, ErrPackTooLarge) {
					refusalCount++
					continue
				}
				require.NoError(t, err)
				packCount++
				clone.run(t, string(readPack(reply.Pack)), "index-pack", "--stdin", "--fix-thin", "--strict")
				haves = append(haves, wanted)
				checkConnectivity(t, clone, haves, false)
			}
		}
		require.Positive(t, packCount)
		require.Positive(t, refusalCount)
	})
}

func TestARevertDoesNotSendTheBaseOfAnEarlierDelta(t *testing.T) {
	t.Parallel()
	repository, clone := newTestRepository(t), newGitDirectory(t)
	text := strings.Repeat("line\n", minSplicedBlobSize)
	root := commitFiles(repository, oid.Zero, "a", text+"old", "b", "1", "c", "2", "d", "3", "e", "4")
	reverted := commitFiles(repository, commitFiles(repository, root, "a", text+"new"), "a", text+"old")
	clone.run(t, string(fetchPack(t, repository, Fetch{Wants: []oid.ID{root}, IsDone: true})), "index-pack", "--stdin")
	data := fetchPack(t, repository, Fetch{Wants: []oid.ID{reverted}, Haves: []oid.ID{root}})
	require.EqualValues(t, 4, data[11], "two commits, one tree and one blob")
	clone.run(t, string(data), "index-pack", "--stdin", "--fix-thin", "--strict")
}

func commitRandomFile(repository *Repository, parent oid.ID, byteCount int) oid.ID {
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{parent[0], parent[1]}).Read(content) // It never fails.
	return commitFiles(repository, parent, "data.bin", string(content))
}

func TestUnsentPacksShareBoundedMemory(t *testing.T) {
	t.Parallel()
	const fileSize = 2 * smallFetchBytes
	repository := newTestRepository(t)
	root := commitFiles(repository, oid.Zero, "a", "0")
	large, small := commitRandomFile(repository, root, fileSize), commitFiles(repository, root, "a", "1")
	answerFetch := func(wanted oid.ID) (FetchReply, error) {
		return repository.AnswerSmallFetch(t.Context(), Fetch{Wants: []oid.ID{wanted}, Haves: []oid.ID{root}})
	}
	replies := make([]FetchReply, 20)
	var fetches sync.WaitGroup
	for index := range replies {
		fetches.Go(func() { replies[index] = must(answerFetch(large)) })
	}
	fetches.Wait()
	total := &repository.store.fetchMemoryBytes
	require.InDelta(t, fileSize, total.Load(), fileSize/10, "20 packs hold one batch")

	total.Add(maxFetchMemoryBytes)
	_, err := answerFetch(large)
	require.ErrorIs(t, err, ErrPackTooLarge)
	must(answerFetch(small)).Pack.Close()
	for _, reply := range replies {
		reply.Pack.Close()
	}
	require.EqualValues(t, maxFetchMemoryBytes, total.Load())
}

func TestACommitThatIsTooLargeIsEncodedOnce(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	root := commitFiles(repository, oid.Zero, "a", "0")
	fetch := Fetch{Wants: []oid.ID{commitRandomFile(repository, root, maxBatchBytes)}, Haves: []oid.ID{root}}
	_, err := repository.AnswerSmallFetch(t.Context(), fetch)
	require.ErrorIs(t, err, ErrPackTooLarge)
	batch, isCached := repository.caches.batches.GetIfPresent(batchKey{id: fetch.Wants[0], kind: batchOfCommit})
	require.True(t, isCached && batch == nil, "the cache has the refusal")
	require.Zero(t, repository.store.fetchMemoryBytes.Load())
}
