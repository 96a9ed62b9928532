package provisional_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/repo/repotest"
)

// Carol resolves her diverged commit against main and lands it. Bob's backport of that has the changes of the diverged one.
func TestKnownIssueBackportOfALandedCommitIsRefusedAsDiverged(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.markDiverged(f.storeCommit())
	files := repotest.ContentsByPath{"carol.txt": "stored\n"}
	conflicting := f.BuildCommit(f.base, repotest.ContentsByPath{"carol.txt": "conflict\n"})
	resolved := f.BuildCommit(conflicting, files)
	require.NoError(t, f.pushRef("carol", mainRef, f.base, conflicting))
	require.NoError(t, f.pushRef("carol", mainRef, conflicting, resolved))
	topicTip := f.BuildCommit(f.base, repotest.ContentsByPath{"topic.txt": "topic\n"})
	require.NoError(t, f.pushRef("bob", topicRef, oid.Zero, topicTip))

	err := f.pushRef("bob", topicRef, topicTip, f.BuildCommit(topicTip, files))

	require.ErrorContains(t, err, "would publish commit") // A fix accepts it.
}
