package submit_test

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
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/query"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/server/submit"
)

const submitRef = api.SubmitRefPrefix + api.DefaultBranch

func listManyFiles(fileCount int) repotest.ContentsByPath {
	contents := repotest.ContentsByPath{}
	for index := range fileCount {
		contents[fmt.Sprintf("Props/%d.bin", index)] = fmt.Sprint("\x00prop ", index)
	}
	return contents
}

func TestSubmitsLandWhileALargeOneIsStaged(t *testing.T) {
	t.Parallel()
	baseFiles := repotest.ContentsByPath{
		"harbor.bin": "\x00harbor 0", "castle.bin": "\x00castle 0", "old.bin": "\x00old", "a.txt": "a", "b.txt": "b", "c.txt": "c",
	}
	largeFiles := listManyFiles(submit.MinLargeChangeCount)
	maps.Copy(largeFiles, repotest.ContentsByPath{"harbor.bin": "\x00harbor 1", "old.bin": "", "a.txt": "alice", "c.txt": "", "moved.txt": "c"})
	for name, test := range map[string]struct {
		small           repotest.ContentsByPath
		expectedRefusal string
	}{
		"edit of another asset":     {small: repotest.ContentsByPath{"castle.bin": "\x00castle 1"}},
		"move of another asset":     {small: repotest.ContentsByPath{"castle.bin": "", "Props/castle.bin": "\x00castle 0"}},
		"edit of another text file": {small: repotest.ContentsByPath{"b.txt": "bob"}},
		"edit of the same file":     {small: repotest.ContentsByPath{"a.txt": "bob"}, expectedRefusal: "a.txt"},
		"delete of the same file":   {small: repotest.ContentsByPath{"c.txt": ""}, expectedRefusal: "c.txt"},
		"the same new asset":        {small: repotest.ContentsByPath{"Props/1.bin": "\x00bob"}, expectedRefusal: "Props/1.bin"},
		"another spelling of it":    {small: repotest.ContentsByPath{"Props/1.BIN": "\x00bob"}, expectedRefusal: "1.bin"},
		"file at a new directory":   {small: repotest.ContentsByPath{"Props": "bob"}, expectedRefusal: "Props"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replica := repotest.StartReplica(t)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			base := replica.BuildCommit(oid.Zero, baseFiles)
			_, err := replica.PushCommit(ctx, "alice", refname.DefaultBranch, base)
			require.NoError(t, err)
			require.NoError(t, replica.LockOnMain("alice", "harbor.bin", "old.bin"))
			require.NoError(t, replica.LockOnMain("bob", "castle.bin"))
			large, small := replica.BuildCommit(base, largeFiles), replica.BuildCommit(base, test.small)

			replica.BeforePropose.Store(new(func() {
				_, err := replica.PushCommit(ctx, "bob", submitRef, small)
				assert.NoError(t, err, "the small submit")
			}))
			messages, err := replica.PushCommit(ctx, "alice", submitRef, large)

			git, tip := replica.OpenMain()
			harbor, _, chainErr := replica.Queries.GetChain(ctx, repotest.NewRequest("bob"), query.ChainQuery{Path: "harbor.bin"})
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
			expectedTree, err := replica.Client.GetTree(replica.BuildCommit(large, test.small))
			require.NoError(t, err)
			require.Equal(t, expectedTree, merge.Tree)
			require.True(t, len(harbor.Links) == 1 && harbor.Links[0].Revision == large.String(), "chain = %+v", harbor)

			_, err = replica.PushCommit(ctx, "alice", submitRef, large)
			require.NoError(t, err)
			require.Equal(t, tip, replica.GetTip(refname.DefaultBranch), "the tip after a repeated submit")
			require.NoError(t, replica.LockOnMain("bob", "harbor.bin", "old.bin", "castle.bin", "Props/0.bin"))
		})
	}
}

// A client repeats a submit that is still staged. The repetition is rebuilt on a later tip, lands first, and is reverted.
func TestStagedSubmitAddsNothingAfterItsRepetitionWasReverted(t *testing.T) {
	t.Parallel()
	replica := repotest.StartReplica(t)
	submitChild := func(contents repotest.ContentsByPath) {
		_, err := replica.PushCommit(t.Context(), "bob", submitRef, replica.BuildCommit(replica.FetchMain(), contents))
		assert.NoError(t, err)
	}
	base := replica.BuildCommit(oid.Zero, repotest.ContentsByPath{"a.txt": "a"})
	_, err := replica.PushCommit(t.Context(), "alice", refname.DefaultBranch, base)
	require.NoError(t, err)
	additions, deletions := repotest.ContentsByPath{}, repotest.ContentsByPath{}
	for index := range submit.MinLargeChangeCount {
		path := fmt.Sprintf("Notes/%d.txt", index)
		additions[path], deletions[path] = path, ""
	}
	large := replica.BuildCommit(base, additions)
	submitChild(repotest.ContentsByPath{"b.txt": "b"})

	var revertedTip oid.ID
	replica.BeforePropose.Store(new(func() {
		submitChild(repotest.ContentsByPath{"c.txt": "c"})
		_, err := replica.PushCommit(t.Context(), "alice", submitRef, large)
		assert.NoError(t, err, "the repetition")
		submitChild(deletions)
		revertedTip = replica.GetTip(refname.DefaultBranch)
	}))
	_, err = replica.PushCommit(t.Context(), "alice", submitRef, large)
	require.NoError(t, err)
	require.Equal(t, revertedTip, replica.GetTip(refname.DefaultBranch))
}

func TestLargeSubmitIsRefusedIfItsLockEndsWhileItIsStaged(t *testing.T) {
	t.Parallel()
	replica := repotest.StartReplica(t)
	base := replica.BuildCommit(oid.Zero, repotest.ContentsByPath{"harbor.bin": "\x00harbor 0"})
	_, err := replica.PushCommit(t.Context(), "alice", refname.DefaultBranch, base)
	require.NoError(t, err)
	held, err := replica.Locks.Lock(t.Context(), repotest.NewRequest("alice"), api.LockRequest{Paths: []string{"harbor.bin"}})
	require.NoError(t, err)
	files := listManyFiles(submit.MinLargeChangeCount)
	files["harbor.bin"] = "\x00harbor 1"
	replica.BeforePropose.Store(new(func() {
		release := api.ReleaseRequest{LockIDs: []string{held.Locks[0].ID}}
		_, err := replica.Locks.Release(t.Context(), repotest.NewRequest("alice"), release)
		assert.NoError(t, err)
		assert.NoError(t, replica.LockOnMain("bob", "harbor.bin"))
	}))
	_, err = replica.PushCommit(t.Context(), "alice", submitRef, replica.BuildCommit(base, files))
	require.Equal(t, api.CodeHeld, api.GetCode(err), "error = %v", err)
	require.Equal(t, base, replica.GetTip(refname.DefaultBranch))
}

func TestSubmitOfManyFilesInASmallPackWaitsForTheMemoryBudget(t *testing.T) {
	t.Parallel()
	const directoryCount, filesPerDirectory, memoryBytes = 100, 100, 64 << 20
	replica := repotest.StartReplica(t)
	base := replica.BuildCommit(oid.Zero, repotest.ContentsByPath{"a.txt": "a"})
	_, err := replica.PushCommit(t.Context(), "alice", refname.DefaultBranch, base)
	require.NoError(t, err)
	files := repotest.ContentsByPath{}
	for index := range directoryCount * filesPerDirectory {
		files[fmt.Sprintf("%d/%d.txt", index/filesPerDirectory, index%filesPerDirectory)] = "same"
	}
	tip := replica.BuildCommit(base, files)

	shared := budget.New(2, memoryBytes)
	other := shared.OpenAccount(t.Context(), "bob", time.Second)
	require.NoError(t, budget.Reserve(other, memoryBytes))
	_, err = replica.PushCommit(shared.OpenAccount(t.Context(), "alice", 10*time.Millisecond), "alice", submitRef, tip)
	require.Equal(t, api.CodeUnavailable, api.GetCode(err), "error = %v", err)

	budget.ReleaseMemory(other)
	_, err = replica.PushCommit(shared.OpenAccount(t.Context(), "alice", time.Minute), "alice", submitRef, tip)
	require.NoError(t, err)
}

func TestLargeSubmitIsRefusedIfAFileThatItRestoresChangesWhileItIsStaged(t *testing.T) {
	t.Parallel()
	replica := repotest.StartReplica(t)
	base := replica.BuildCommit(oid.Zero, repotest.ContentsByPath{"a.txt": "on"})
	_, err := replica.PushCommit(t.Context(), "alice", refname.DefaultBranch, base)
	require.NoError(t, err)
	largeFiles := listManyFiles(submit.MinLargeChangeCount)
	largeFiles["a.txt"] = "off"
	large, small := replica.BuildCommit(base, largeFiles), replica.BuildCommit(base, repotest.ContentsByPath{"a.txt": "off"})
	revert := replica.BuildCommit(large, repotest.ContentsByPath{"a.txt": "on"})
	pack, err := replica.Client.BuildThinPack(t.Context(), []oid.ID{large, revert}, 1<<30)
	require.NoError(t, err)
	replica.BeforePropose.Store(new(func() {
		_, err := replica.PushCommit(t.Context(), "bob", submitRef, small)
		assert.NoError(t, err, "the small submit")
	}))

	_, err = replica.Receiver.Push(t.Context(), repotest.NewRequest("alice"), push.Input{
		Commands: []gitproto.Command{{Ref: submitRef, New: revert}}, Pack: bytes.NewReader(pack),
	})

	require.ErrorContains(t, err, "a.txt also changed")
	require.Equal(t, small, replica.GetTip(refname.DefaultBranch))
}
