package objectsync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
)

func TestOutboxKeepsItsPacksOnceTheGitDirectoryIsDetached(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.generation.isGitDetached.Store(true)
	cluster.a.pushSmall(mainRef, oid.Zero)
	require.NoError(t, cluster.c.ingestOutbox(t.Context()))
	require.ErrorContains(t, cluster.c.CheckGitDirectory(), "unmounted")
	require.ErrorContains(t, cluster.c.trimOutbox(t.Context()), "unmounted")
	require.Equal(t, 1, cluster.c.countOutboxPacks(), "outbox length")
}
