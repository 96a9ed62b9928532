package gitsync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/testing/objecttest"
)

func TestOutboxKeepsItsPacksOnceTheGitDirectoryIsDetached(t *testing.T) {
	cluster := startTestCluster(t)
	cluster.C.Notes.Update(func(next *objectnotes.Notes) { next.Generation++ }) // The directory is now behind the notes.
	cluster.A.PushSmall(objecttest.MainRef, oid.Zero)
	require.NoError(t, cluster.C.IngestOutbox(t.Context()))
	require.ErrorContains(t, cluster.C.CheckGitDirectory(), "unmounted")
	require.ErrorContains(t, cluster.C.TrimOutbox(t.Context()), "unmounted")
	require.Equal(t, 1, cluster.C.CountOutboxPacks(), "outbox length")
}
