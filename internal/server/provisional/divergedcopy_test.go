package provisional_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

// storeDiverged marks a child of f.base with files as carol's diverged commit. All commits of the fixture have one identity.
func (f fixture) storeDiverged(files repotest.ContentsByPath) oid.ID {
	commit := f.BuildCommit(f.base, files)
	require.NoError(f.t, f.pushRef("carol", "refs/tags/diverged", oid.Zero, commit))
	f.markDiverged(commit)
	return commit
}

func TestDivergedCherryPickDoesNotBlockARebaseOfItsAcceptedSource(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	fix := repotest.ContentsByPath{"fix.txt": "fix\n"}
	source := f.PushFiles("topic", f.PushFiles("topic", f.base, repotest.ContentsByPath{"topic.txt": "topic\n"}), fix)
	f.storeDiverged(fix)
	mainTip := f.PushFiles("main", f.base, repotest.ContentsByPath{"main.txt": "main\n"})

	require.NoError(t, f.pushRef("bob", topicRef, source, f.BuildCommit(mainTip, fix)))
}

func TestCopyOfADivergedCommitStaysRefusedIfItsPusherLandsOnlyAPart(t *testing.T) {
	t.Parallel()
	files := repotest.ContentsByPath{"notes.txt": "kept\ndropped\n", "core.txt": "core\n"}
	for name, part := range map[string]repotest.ContentsByPath{
		"without a file": {"notes.txt": files["notes.txt"]},
		"without a line": {"notes.txt": "kept\n", "core.txt": files["core.txt"]},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.storeDiverged(files)
			topicTip := f.PushFiles("topic", f.base, repotest.ContentsByPath{"topic.txt": "topic\n"})
			require.NoError(t, f.pushRef("carol", mainRef, f.base, f.BuildCommit(f.base, part)))

			require.ErrorContains(t, f.pushRef("bob", topicRef, topicTip, f.BuildCommit(topicTip, files)), "would publish commit")
		})
	}
}

func TestKnownIssueDivergedCommitThatAnotherBranchHasAcceptedNeedsNoChoice(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	diverged := f.storeDiverged(repotest.ContentsByPath{"core.txt": "core\n"})
	require.NoError(t, f.pushRef("carol", topicRef, oid.Zero, diverged))

	err := f.pushRef("bob", mainRef, f.base, f.BuildCommit(diverged, repotest.ContentsByPath{"bob.txt": "bob\n"}))

	testcluster.FailIfFixed(t, err != nil, err)
	require.True(t, f.hasCommit(mainRef, diverged))
}
