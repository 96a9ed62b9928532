package provisional_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/repo/repotest"
)

func TestCutOffReplicaRefusesARepeatedSubmitThatMustReleaseLocks(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"Hero.png": "\x00 0"})
	f := fixture{replica, t, base}
	require.NoError(t, f.LockOnMain("alice", "Hero.png"))
	edit := f.BuildCommit(base, repotest.ContentsByPath{"Hero.png": "\x00 1"})
	require.NoError(t, f.pushRef("alice", "refs/for/main", oid.Zero, edit))
	f.IsCutOff.Store(true)

	require.Equal(t, api.CodeNoQuorum, api.GetCode(f.pushRef("alice", "refs/for/main", oid.Zero, edit, api.PushOptionUnlock)))

	require.NoError(t, f.pushRef("alice", "refs/for/main", oid.Zero, edit))
}

func TestCutOffReplicaAcknowledgesARepetitionOnlyIfItServesItsCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.IsCutOff.Store(true)
	require.NoError(t, f.pushRef("carol", mainRef, f.base, f.BuildCommit(f.base, repotest.ContentsByPath{"carol.txt": "carol\n"})))
	f.reconnectBeforeReplay()
	landed := f.PushFiles("main", f.base, repotest.ContentsByPath{"alice.txt": "alice\n"})
	f.IsCutOff.Store(true)

	require.Equal(t, api.CodeRefMoved, api.GetCode(f.pushRef("alice", mainRef, f.base, landed)))
	require.NoError(t, f.pushRef("alice", "refs/for/main", oid.Zero, landed))

	advertisement, err := f.Advertiser.AdvertiseRefs(t.Context(), repotest.NewRequest("alice"), gitproto.UploadPack, nil)
	require.NoError(t, err)
	repository, _ := f.OpenMain()
	isServed, err := repository.IsAncestor(landed, advertisement.Head.ID)
	require.NoError(t, err)
	require.True(t, isServed)
	f.replayJournal()
	require.Empty(t, f.listDivergedRefs("alice"))
}
