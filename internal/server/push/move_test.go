package push_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/evidence/evidencetest"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestChainShowsTheMovesOfItsLinks(t *testing.T) {
	t.Parallel()
	const bayMap = "Maps/Bay.umap"
	repository, _ := repotest.SeedRepository(testcluster.Start(t, testcluster.Options{}))
	getHeadMove := func(path string) *api.Move {
		chain, _, err := repository.NewClient("bob", "c").GetChain(t.Context(), client.ChainQuery{Path: path})
		require.NoError(t, err)
		return chain.Links[len(chain.Links)-1].Move
	}
	clone, alice := repository.Clone("alice", "a"), repository.NewClient("alice", "a")
	repotest.LockPaths(t, alice, repotest.HarborMap, repotest.CastleMap)
	// The push's preparation does not read a redirector of this size.
	clone.WriteFile(repotest.HarborMap, string(evidencetest.BuildRedirector("/Game/Maps/Bay", make([]byte, 20_000))))
	clone.WriteFile(bayMap, "harbor 1")
	clone.RunGit("rm", repotest.CastleMap)
	clone.RunGit("add", "--all")
	clone.RunGit("commit", "--message", "Move the harbor and delete the castle")
	clone.RunGit("push")
	require.Equal(t, &api.Move{To: []string{bayMap}, Paths: []string{repotest.HarborMap, bayMap}, PathCount: 2},
		getHeadMove(repotest.HarborMap))
	require.Equal(t, &api.Move{From: []string{repotest.HarborMap}, Paths: []string{bayMap, repotest.HarborMap}, PathCount: 2},
		getHeadMove(bayMap))
	require.Nil(t, getHeadMove(repotest.CastleMap))

	// The evidence of the way back is the old redirector, which another replica received.
	repotest.LockPaths(t, alice, bayMap)
	clone = repository.Clone("alice", "b")
	clone.WriteFile(repotest.HarborMap, "harbor 2")
	clone.RunGit("rm", bayMap)
	clone.RunGit("commit", "--all", "--message", "Move the harbor back")
	clone.RunGit("push")
	require.Equal(t, []string{repotest.HarborMap}, getHeadMove(bayMap).To)
}
