package repo

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
)

const submitRef = api.SubmitRefPrefix + api.DefaultBranch

type contentsByPath = map[string]string

func listManyFiles(fileCount int) contentsByPath {
	contents := contentsByPath{}
	for index := range fileCount {
		contents[fmt.Sprintf("Props/%d.bin", index)] = fmt.Sprint("\x00prop ", index)
	}
	return contents
}

func TestSubmitsLandWhileALargeOneIsStaged(t *testing.T) {
	t.Parallel()
	baseFiles := contentsByPath{
		"harbor.bin": "\x00harbor 0", "castle.bin": "\x00castle 0", "old.bin": "\x00old", "a.txt": "a", "b.txt": "b", "c.txt": "c",
	}
	largeFiles := listManyFiles(minLargeChangeCount)
	maps.Copy(largeFiles, contentsByPath{"harbor.bin": "\x00harbor 1", "old.bin": "", "a.txt": "alice", "c.txt": "", "moved.txt": "c"})
	for name, test := range map[string]struct {
		small           contentsByPath
		expectedRefusal string
	}{
		"edit of another asset":     {small: contentsByPath{"castle.bin": "\x00castle 1"}},
		"move of another asset":     {small: contentsByPath{"castle.bin": "", "Props/castle.bin": "\x00castle 0"}},
		"edit of another text file": {small: contentsByPath{"b.txt": "bob"}},
		"edit of the same file":     {small: contentsByPath{"a.txt": "bob"}, expectedRefusal: "a.txt"},
		"delete of the same file":   {small: contentsByPath{"c.txt": ""}, expectedRefusal: "c.txt"},
		"the same new asset":        {small: contentsByPath{"Props/1.bin": "\x00bob"}, expectedRefusal: "Props/1.bin"},
		"another spelling of it":    {small: contentsByPath{"Props/1.BIN": "\x00bob"}, expectedRefusal: "1.bin"},
		"file at a new directory":   {small: contentsByPath{"Props": "bob"}, expectedRefusal: "Props"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replica := startSingleReplica(t)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			base := replica.buildCommit(oid.Zero, baseFiles)
			_, err := replica.pushCommit(ctx, "alice", defaultBranchRef, base)
			require.NoError(t, err)
			require.NoError(t, replica.lockOnMain("alice", "harbor.bin", "old.bin"))
			require.NoError(t, replica.lockOnMain("bob", "castle.bin"))
			large, small := replica.buildCommit(base, largeFiles), replica.buildCommit(base, test.small)

			replica.beforePropose.Store(new(func() {
				_, err := replica.pushCommit(ctx, "bob", submitRef, small)
				assert.NoError(t, err, "the small submit")
			}))
			messages, err := replica.pushCommit(ctx, "alice", submitRef, large)

			git, tip := replica.openMain()
			harbor, _, chainErr := replica.GetChain(ctx, newSingleRequest("bob"), ChainQuery{Path: "harbor.bin"})
			require.NoError(t, chainErr)
			if test.expectedRefusal != "" {
				require.ErrorContains(t, err, test.expectedRefusal)
				require.Equal(t, small, tip)
				require.True(t, len(harbor.Links) == 0 && harbor.Lock != nil, "chain = %+v", harbor)
				return
			}
			require.NoError(t, err)
			require.Contains(t, messages, api.SubmittedPrefix+large.String())
			merge, err := git.ReadCommit(tip)
			require.NoError(t, err)
			require.Equal(t, []oid.ID{small, large}, merge.Parents)
			expectedTree, err := replica.client.GetTree(replica.buildCommit(large, test.small))
			require.NoError(t, err)
			require.Equal(t, expectedTree, merge.Tree)
			require.True(t, len(harbor.Links) == 1 && harbor.Links[0].Revision == large.String(), "chain = %+v", harbor)

			_, err = replica.pushCommit(ctx, "alice", submitRef, large)
			require.NoError(t, err)
			require.Equal(t, tip, replica.getTip(defaultBranchRef), "the tip after a repeated submit")
			require.NoError(t, replica.lockOnMain("bob", "harbor.bin", "old.bin", "castle.bin", "Props/0.bin"))
		})
	}
}

// A client repeats a submit that is still staged. The repetition is rebuilt on a later tip, lands first, and is reverted.
func TestStagedSubmitAddsNothingAfterItsRepetitionWasReverted(t *testing.T) {
	t.Parallel()
	replica := startSingleReplica(t)
	submitChild := func(contents contentsByPath) {
		_, err := replica.pushCommit(t.Context(), "bob", submitRef, replica.buildCommit(replica.fetchMain(), contents))
		assert.NoError(t, err)
	}
	base := replica.buildCommit(oid.Zero, contentsByPath{"a.txt": "a"})
	_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, base)
	require.NoError(t, err)
	additions, deletions := contentsByPath{}, contentsByPath{}
	for index := range minLargeChangeCount {
		path := fmt.Sprintf("Notes/%d.txt", index)
		additions[path], deletions[path] = path, ""
	}
	large := replica.buildCommit(base, additions)
	submitChild(contentsByPath{"b.txt": "b"})

	var revertedTip oid.ID
	replica.beforePropose.Store(new(func() {
		submitChild(contentsByPath{"c.txt": "c"})
		_, err := replica.pushCommit(t.Context(), "alice", submitRef, large)
		assert.NoError(t, err, "the repetition")
		submitChild(deletions)
		revertedTip = replica.getTip(defaultBranchRef)
	}))
	_, err = replica.pushCommit(t.Context(), "alice", submitRef, large)
	require.NoError(t, err)
	require.Equal(t, revertedTip, replica.getTip(defaultBranchRef))
}

func TestLargeSubmitIsRefusedIfItsLockEndsWhileItIsStaged(t *testing.T) {
	t.Parallel()
	replica := startSingleReplica(t)
	base := replica.buildCommit(oid.Zero, contentsByPath{"harbor.bin": "\x00harbor 0"})
	_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, base)
	require.NoError(t, err)
	held, err := replica.Lock(t.Context(), newSingleRequest("alice"), api.LockRequest{Paths: []string{"harbor.bin"}})
	require.NoError(t, err)
	files := listManyFiles(minLargeChangeCount)
	files["harbor.bin"] = "\x00harbor 1"
	replica.beforePropose.Store(new(func() {
		release := api.ReleaseRequest{LockIDs: []string{held.Locks[0].ID}}
		_, err := replica.Release(t.Context(), newSingleRequest("alice"), release)
		assert.NoError(t, err)
		assert.NoError(t, replica.lockOnMain("bob", "harbor.bin"))
	}))
	_, err = replica.pushCommit(t.Context(), "alice", submitRef, replica.buildCommit(base, files))
	require.Equal(t, api.CodeHeld, api.GetCode(err), "error = %v", err)
	require.Equal(t, base, replica.getTip(defaultBranchRef))
}

func TestSubmitOfManyFilesInASmallPackWaitsForTheMemoryBudget(t *testing.T) {
	t.Parallel()
	const directoryCount, filesPerDirectory, memoryBytes = 100, 100, 64 << 20
	replica := startSingleReplica(t)
	base := replica.buildCommit(oid.Zero, contentsByPath{"a.txt": "a"})
	_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, base)
	require.NoError(t, err)
	files := contentsByPath{}
	for index := range directoryCount * filesPerDirectory {
		files[fmt.Sprintf("%d/%d.txt", index/filesPerDirectory, index%filesPerDirectory)] = "same"
	}
	tip := replica.buildCommit(base, files)

	shared := budget.New(2, memoryBytes)
	other := shared.OpenAccount(t.Context(), "bob", time.Second)
	require.NoError(t, budget.Reserve(other, memoryBytes))
	_, err = replica.pushCommit(shared.OpenAccount(t.Context(), "alice", 10*time.Millisecond), "alice", submitRef, tip)
	require.Equal(t, api.CodeUnavailable, api.GetCode(err), "error = %v", err)

	budget.ReleaseMemory(other)
	_, err = replica.pushCommit(shared.OpenAccount(t.Context(), "alice", time.Minute), "alice", submitRef, tip)
	require.NoError(t, err)
}

func TestLargeSubmitIsRefusedIfAFileThatItRestoresChangesWhileItIsStaged(t *testing.T) {
	t.Parallel()
	replica := startSingleReplica(t)
	base := replica.buildCommit(oid.Zero, contentsByPath{"a.txt": "on"})
	_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, base)
	require.NoError(t, err)
	largeFiles := listManyFiles(minLargeChangeCount)
	largeFiles["a.txt"] = "off"
	large, small := replica.buildCommit(base, largeFiles), replica.buildCommit(base, contentsByPath{"a.txt": "off"})
	revert := replica.buildCommit(large, contentsByPath{"a.txt": "on"})
	pack, err := replica.client.BuildThinPack(t.Context(), []oid.ID{large, revert}, 1<<30)
	require.NoError(t, err)
	replica.beforePropose.Store(new(func() {
		_, err := replica.pushCommit(t.Context(), "bob", submitRef, small)
		assert.NoError(t, err, "the small submit")
	}))

	_, err = replica.Push(t.Context(), newSingleRequest("alice"), Push{
		Commands: []gitproto.Command{{Ref: submitRef, New: revert}}, Pack: bytes.NewReader(pack),
	})

	require.ErrorContains(t, err, "a.txt also changed")
	require.Equal(t, small, replica.getTip(defaultBranchRef))
}
