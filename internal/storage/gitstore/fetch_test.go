package gitstore

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
)

func formatIDs(ids []oid.ID) (texts []string) {
	for _, id := range ids {
		texts = append(texts, id.String())
	}
	return texts
}

// readPack closes planned, and returns nil if that is nil.
func readPack(planned *FetchPack) []byte {
	if planned == nil {
		return nil
	}
	defer planned.Close()
	var data bytes.Buffer
	mustSucceed(planned.Write(&data))
	return data.Bytes()
}

func fetchPack(t testing.TB, repository *Repository, fetch Fetch) []byte {
	return readPack(must(repository.AnswerSmallFetch(t.Context(), fetch)).Pack)
}

// expectReachableObjects fails unless clone has exactly the objects that git lists for tips in source.
func expectReachableObjects(t *testing.T, source, clone gitDirectory, tips []oid.ID, omitsBlobs bool) {
	t.Helper()
	arguments := append([]string{"rev-list", "--objects"}, formatIDs(tips)...)
	if omitsBlobs {
		arguments = append(arguments, "--filter=blob:none")
	}
	actual := clone.listIDs(t, "cat-file", "--batch-all-objects", "--batch-check")
	expectEqual(t, "objects", sortIDs(actual), sortIDs(source.listIDs(t, arguments...)))
}

func TestSmallFetchesGiveGitExactlyTheReachableObjects(t *testing.T) {
	runWithHistories(t, func(t *testing.T, f *fixture) {
		for _, omitsBlobs := range []bool{false, true} {
			clone := newGitDirectory(t)
			haves := []oid.ID{{1}}
			for range 8 {
				wants := []oid.ID{f.pickCommit(), f.pickCommit()}
				reply := must(f.repository.AnswerSmallFetch(t.Context(), Fetch{Wants: wants, Haves: haves, IsDone: true, OmitsBlobs: omitsBlobs}))
				expectEqual(t, "common", reply.Common, haves[1:])
				clone.run(t, string(readPack(reply.Pack)), "index-pack", "--stdin", "--fix-thin")
				haves = append(haves, wants...)
				expectReachableObjects(t, f.source, clone, haves[1:], omitsBlobs)
			}
		}
	})
}

func TestFetchOfSmallBlobsNeedsNoEarlierBlob(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	small, large := strings.Repeat("s", gitproto.SmallBlobLimit-2), strings.Repeat("l", gitproto.SmallBlobLimit)
	root := commitFiles(repository, oid.Zero, "small", small, "unchanged", "0")
	tip := commitFiles(repository, root, "small", small+"1", "large", large)
	clone := newGitDirectory(t)
	for _, fetch := range []Fetch{
		{Wants: []oid.ID{root}, IsDone: true, OmitsBlobs: true},
		{Wants: []oid.ID{tip}, Haves: []oid.ID{root}, OmitsBlobs: true, KeepsSmallBlobs: true},
	} {
		clone.run(t, string(readPack(must(repository.AnswerSmallFetch(t.Context(), fetch)).Pack)), "index-pack", "--stdin", "--fix-thin")
	}
	listing := clone.run(t, "", "cat-file", "--batch-all-objects", "--batch-check=%(objecttype) %(objectsize)")
	expectEqual(t, "blobs", regexp.MustCompile(`blob \d+`).FindAllString(listing, -1), []string{"blob 255"})
}

func TestNegotiationEndsWhenEveryWantReachesACommonCommit(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	root := commitFiles(repository, oid.Zero, "a", "0")
	left, right := commitFiles(repository, root, "a", "left"), commitFiles(repository, root, "a", "right")
	wants := []oid.ID{commitFiles(repository, left, "b", "1"), commitFiles(repository, right, "b", "2")}
	for name, test := range map[string]struct {
		haves               []oid.ID
		expectedObjectCount byte // zero for no pack
	}{
		"unknown have":     {[]oid.ID{{1}}, 0},
		"one of two tips":  {[]oid.ID{left}, 0},
		"both tips":        {[]oid.ID{left, right}, 6},
		"only the root":    {[]oid.ID{root}, 12},
		"one want is held": {[]oid.ID{wants[0], right}, 3},
	} {
		data := fetchPack(t, repository, Fetch{Wants: wants, Haves: test.haves})
		if (data == nil) != (test.expectedObjectCount == 0) || data != nil && data[11] != test.expectedObjectCount {
			t.Errorf("%s: the pack starts with %.12q; expected %d objects", name, data, test.expectedObjectCount)
		}
	}
	if len(repository.getPacks()) > 0 {
		t.Error("a small fetch flushed the buffer")
	}
}

func TestSmallFetchSendsWantedBlobsAndRefusesLargeOnes(t *testing.T) {
	t.Parallel()
	repository, replica := newTestRepository(t), newTestRepository(t)
	small := newBlob("small")
	tip := commitFiles(repository, oid.Zero, "a", string(small.Data))
	blobFetch := Fetch{Wants: []oid.ID{computeID(small)}, IsDone: true, OmitsBlobs: true}
	receivePack(t, replica, fetchPack(t, repository, blobFetch))
	expectEqual(t, "blob", must(replica.ReadBlob(computeID(small))), small.Data)

	incoming, tree := repository.NewIncoming(), must(repository.GetTree(tip))
	for range smallCloneLimits.commitCount {
		tip = must(incoming.WriteCommit(newTestCommit(tree, tip)))
	}
	mustSucceed(incoming.Commit())
	if _, err := repository.AnswerSmallFetch(t.Context(), Fetch{Wants: []oid.ID{tip}, IsDone: true}); !errors.Is(err, ErrPackTooLarge) {
		t.Errorf("a fetch of too many commits returned %v", err)
	}
}

func TestThinPackLimitsDeltaDepth(t *testing.T) {
	t.Parallel()
	repository, clone := newTestRepository(t), newGitDirectory(t)
	tip := commitFiles(repository, oid.Zero, "a", "0", "b", "0", "c", "0", "d", "0", "e", "0")
	commits := []oid.ID{tip}
	for index := range 2 * maxFetchDeltaDepth {
		tip = commitFiles(repository, tip, "a", fmt.Sprint("edit ", index))
		commits = append(commits, tip)
	}
	for name, test := range map[string]struct {
		data               []byte
		minDepth, maxDepth int
	}{
		"pushed.pack": {must(repository.BuildThinPack(t.Context(), commits, 1<<20)), maxThinDeltaDepth, maxThinDeltaDepth},
		"fetched.pack": {
			fetchPack(t, repository, Fetch{Wants: []oid.ID{tip}, IsDone: true}), maxThinDeltaDepth, maxFetchDeltaDepth,
		},
	} {
		clone.run(t, string(test.data), "index-pack", "--stdin", "--strict", name)
		statistics := clone.run(t, "", "verify-pack", "--stat-only", name)
		var depth int
		must(fmt.Sscanf(statistics[strings.LastIndex(statistics, "chain length"):], "chain length = %d", &depth))
		if depth < test.minDepth || depth > test.maxDepth {
			t.Errorf("%s: the longest chain is %d; expected %d to %d", name, depth, test.minDepth, test.maxDepth)
		}
	}
}

func TestCachedClonesHaveExactlyTheReachableObjects(t *testing.T) {
	runWithHistories(t, func(t *testing.T, f *fixture) {
		cloneInto := func(wants []oid.ID, omitsBlobs bool) *clonePack {
			prepared, clone := must(f.repository.PrepareClone(t.Context(), Fetch{Wants: wants, OmitsBlobs: omitsBlobs})), newGitDirectory(t)
			arguments := []string{"index-pack", "--stdin", "--strict"} // It refuses duplicates and thin packs.
			if omitsBlobs {
				arguments = arguments[:2]
			}
			clone.run(t, string(readPack(prepared)), arguments...)
			expectReachableObjects(t, f.source, clone, wants, omitsBlobs)
			return prepared.base
		}
		for _, omitsBlobs := range []bool{false, true} {
			first := cloneInto(f.commits[:40], omitsBlobs)
			if cloneInto(f.commits[:40], omitsBlobs) != first || cloneInto(slices.Clone(f.commits), omitsBlobs) != first {
				t.Error("a clone that reaches all of the cached pack did not use it")
			}
			if cloneInto(f.commits[:39], omitsBlobs) == first {
				t.Error("a clone used a cached pack that has a commit too many")
			}
		}
	})
}

func TestListIntroducedCoversHistoryThatWorkersShare(t *testing.T) {
	t.Parallel()
	incoming := newTestRepository(t).NewIncoming()
	var commits, expected, actual []oid.ID
	tip := oid.Zero
	for index := range 2*commitsPerWalk + 10 {
		content := fmt.Sprint(index % (commitsPerWalk + 500)) // Later commits repeat blobs and trees of earlier ones.
		tip = writeFiles(incoming, tip, "maps/a", content)
		commits, expected = append(commits, tip), append(expected, computeID(newBlob(content)))
	}
	mustSucceed(incoming.ListIntroduced(t.Context(), commits, func(file File) error {
		actual = append(actual, file.ID)
		return nil
	}))
	expectEqual(t, "blobs", sortIDs(actual), slices.Compact(sortIDs(expected)))
}
