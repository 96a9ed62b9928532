package repo_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/evidence/evidencetest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestChainShowsTheMovesOfItsLinks(t *testing.T) {
	t.Parallel()
	const bayMap = "Maps/Bay.umap"
	repository, _ := seedRepository(testcluster.Start(t, testcluster.Options{}))
	getHeadMove := func(path string) *api.Move {
		chain, _, err := repository.NewClient("bob", "c").GetChain(t.Context(), client.ChainQuery{Path: path})
		require.NoError(t, err)
		return chain.Links[len(chain.Links)-1].Move
	}
	clone, alice := repository.Clone("alice", "a"), repository.NewClient("alice", "a")
	lockPaths(t, alice, harborMap, castleMap)
	// The push's preparation does not read a redirector of this size.
	clone.WriteFile(harborMap, string(evidencetest.BuildRedirector("/Game/Maps/Bay", make([]byte, 20_000))))
	clone.WriteFile(bayMap, "harbor 1")
	clone.RunGit("rm", castleMap)
	clone.RunGit("add", "--all")
	clone.RunGit("commit", "--message", "Move the harbor and delete the castle")
	clone.RunGit("push")
	require.Equal(t, &api.Move{To: []string{bayMap}, Paths: []string{harborMap, bayMap}, PathCount: 2},
		getHeadMove(harborMap))
	require.Equal(t, &api.Move{From: []string{harborMap}, Paths: []string{bayMap, harborMap}, PathCount: 2},
		getHeadMove(bayMap))
	require.Nil(t, getHeadMove(castleMap))

	// The evidence of the way back is the old redirector, which another replica received.
	lockPaths(t, alice, bayMap)
	clone = repository.Clone("alice", "b")
	clone.WriteFile(harborMap, "harbor 2")
	clone.RunGit("rm", bayMap)
	clone.RunGit("commit", "--all", "--message", "Move the harbor back")
	clone.RunGit("push")
	require.Equal(t, []string{harborMap}, getHeadMove(bayMap).To)
}
