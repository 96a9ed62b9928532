package gitstore

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

func TestCorruptionOfAnInlinePackIsRefusedOrHarmless(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	base, pushed := commitWideDirectory(repository, 1000), repository.NewIncoming()
	tip := writeFiles(pushed, base, "wide/00500.uasset", "edit")
	wideTree := must(pushed.FindEntry(tip, "wide")).ID
	data := must(pushed.BuildInlinePack(t.Context(), []oid.ID{tip}, ObjectSet{}, 1<<20))
	require.Len(t, pack.ParseKnownIDs(data), 1)
	packLength := len(must(pushed.BuildThinPack(t.Context(), []oid.ID{tip}, 1<<20)))
	for index := range data {
		corrupt := slices.Clone(data)
		corrupt[index] ^= 1
		incoming, err := repository.ReceiveInlinePack(t.Context(), corrupt)
		require.Equal(t, index < packLength, err != nil, "byte %d: %v", index, err)
		require.True(t, err != nil || incoming.HasObject(wideTree))
	}
	mustSucceed(must(repository.ReceiveInlinePack(t.Context(), data)).Commit())
	checkWithGit(t, repository)
}

func TestKnownIDCountsOnlyForItsContentAndOnlyFromAReplica(t *testing.T) {
	t.Parallel()
	repository, base, result := newTestRepository(t), newBlob("the base"), newBlob("the result")
	receivePack(t, repository, buildTestPack(base))
	claimedID := oid.ID{1}
	buildPack := func(claimedContent []byte) []byte {
		var builder pack.Builder
		entry := pack.Entry{BaseID: computeID(base), Data: delta.EncodeSplice(base.Data, result.Data, object.MaxBlobSize)}
		builder.AddKnownID(builder.AddOnBase(entry, 0), claimedID, delta.NewRope(claimedContent))
		return builder.Finish()
	}
	require.True(t, must(repository.ReceiveInlinePack(t.Context(), buildPack(result.Data))).HasObject(claimedID))
	for _, incoming := range []*Incoming{
		must(repository.ReceiveInlinePack(t.Context(), buildPack([]byte("other content")))),
		must(repository.Receive(t.Context(), bytes.NewReader(buildPack(result.Data)))),
		must(repository.ReceiveAccepted(t.Context(), bytes.NewReader(buildPack(result.Data)))),
	} {
		require.False(t, incoming.HasObject(claimedID))
		require.True(t, incoming.HasObject(computeID(result)))
	}
}
