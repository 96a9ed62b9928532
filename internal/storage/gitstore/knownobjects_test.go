package gitstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
)

func TestThinPackOfAMergeOmitsWhatEitherParentChanged(t *testing.T) {
	t.Parallel()
	const maxPackSize = 500
	repository, replica := newTestRepository(t), newTestRepository(t)
	root := commitWideDirectory(repository, 5000)
	var trunkFiles []string
	for index := range 2000 {
		trunkFiles = append(trunkFiles, fmt.Sprintf("wide/%05d.uasset", index), fmt.Sprint("trunk ", index))
	}
	trunk := commitFiles(repository, root, trunkFiles...)
	branch := commitFiles(repository, root, "wide/04000.uasset", "edited")
	receivePack(t, replica, must(repository.BuildThinPack(t.Context(), []oid.ID{root, trunk, branch}, 1<<24)))
	for _, parents := range [][]oid.ID{{branch, trunk}, {trunk, branch}} {
		incoming := repository.NewIncoming()
		tree := must(incoming.GetTree(writeFiles(incoming, trunk, "wide/04000.uasset", "edited")))
		merge := must(incoming.WriteCommit(newTestCommit(tree, parents...)))
		receivePack(t, replica, must(incoming.BuildThinPack(t.Context(), []oid.ID{merge}, maxPackSize)))
		require.Equal(t, listFiles(t, incoming.Reader, merge), listFiles(t, replica.Reader, merge))
	}
}

func TestThinPackOfARebasedCommitOmitsKnownObjects(t *testing.T) {
	t.Parallel()
	const maxPackSize = 500
	repository, replica := newTestRepository(t), newTestRepository(t)
	root := commitFiles(repository, oid.Zero, "a", "0")
	var files []string
	for index := range 2000 {
		files = append(files, fmt.Sprint("props/", index), fmt.Sprint("prop ", index))
	}
	original, trunk := commitFiles(repository, root, files...), commitFiles(repository, root, "a", "1")
	rebased := commitFiles(repository, trunk, files...)
	receivePack(t, replica, must(repository.BuildThinPack(t.Context(), []oid.ID{root, original, trunk}, 1<<24)))
	known := must(repository.CollectIntroduced(t.Context(), []oid.ID{original}))
	require.Nil(t, must(repository.BuildInlinePack(t.Context(), []oid.ID{original}, known, maxPackSize)))
	receivePack(t, replica, must(repository.BuildInlinePack(t.Context(), []oid.ID{rebased}, known, maxPackSize)))
	require.Equal(t, listFiles(t, repository.Reader, rebased), listFiles(t, replica.Reader, rebased))
}
