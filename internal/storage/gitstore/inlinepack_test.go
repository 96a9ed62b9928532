package gitstore

import (
	"bytes"
	"encoding/binary"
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

func TestInlinePackHasNoExpansionLimit(t *testing.T) {
	t.Parallel()
	const baseSize, deltaCount = 8 << 20, 640
	repository, base := newTestRepository(t), newBlob(string(make([]byte, baseSize)))
	receivePack(t, repository, buildTestPack(base))
	baseID, result := computeID(base), pack.Entry{Type: object.TypeBlob, Data: append(slices.Clone(base.Data), 1, 1)}
	encoded := delta.EncodeSplice(base.Data, result.Data, object.MaxBlobSize)
	var builder pack.Builder
	for index := range deltaCount {
		// The delta ends with the bytes that it inserts.
		binary.BigEndian.PutUint16(encoded[len(encoded)-2:], uint16(index))
		builder.Add(pack.Entry{BaseID: baseID, Data: encoded})
	}
	data := builder.Finish()
	require.Greater(t, baseSize*deltaCount, pack.ExpansionAllowance+pack.MaxExpansionRatio*len(data))
	incoming, err := repository.ReceiveInlinePack(t.Context(), data)
	require.NoError(t, err)
	require.True(t, incoming.HasObject(computeID(result)))
}
