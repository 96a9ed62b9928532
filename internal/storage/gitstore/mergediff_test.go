package gitstore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
)

func listChanges(diff func(visit func(Change) error) error) (changes []Change) {
	mustSucceed(diff(func(change Change) error {
		changes = append(changes, change)
		return nil
	}))
	return changes
}

func TestDiffAllParentsHasTheChangesThatEveryParentShares(t *testing.T) {
	source, commits := generateHistory(t, 7, 60, 20)
	repository := newTestRepository(t)
	receivePack(t, repository, source.buildPack(t, commits, nil))
	incoming := repository.NewIncoming()
	defer incoming.Discard()
	random := rand.New(rand.NewPCG(7, 0))
	for range 300 {
		content, parents := commits[random.IntN(len(commits))], []oid.ID{}
		for range random.IntN(4) {
			parents = append(parents, commits[random.IntN(len(commits))])
		}
		merge := must(incoming.WriteCommit(newTestCommit(must(incoming.GetTree(content)), parents...)))
		if len(parents) == 0 {
			parents = append(parents, oid.Zero)
		}
		var expected []Change
		for index, parent := range parents {
			changes := listChanges(func(visit func(Change) error) error { return incoming.DiffCommits(t.Context(), parent, merge, visit) })
			if index == 0 {
				expected = changes
			}
			expected = slices.DeleteFunc(expected, func(change Change) bool {
				return !slices.ContainsFunc(changes, func(other Change) bool { return other.Path == change.Path })
			})
		}
		actual := listChanges(func(visit func(Change) error) error { return incoming.DiffAllParents(t.Context(), merge, visit) })
		require.True(t, slices.Equal(expected, actual), "expected %v, got %v", expected, actual)
	}
}
