package ancestry_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo/ancestry"
	"causal.example/causal/internal/cli/user/gitrepo/objectdb"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/gittest"
)

const commitCount = 120

// importHistory creates a random graph with octopus merges and several roots, and returns its commits, parents first.
func importHistory(repository gittest.Repository, random *rand.Rand, getTime func(index int) int) []oid.ID {
	var script strings.Builder
	for index := range commitCount {
		fmt.Fprintf(&script, "commit refs/heads/b%03d\nmark :%d\ncommitter A <a@b> %d +0000\ndata 3\n%03d\n", index, index+1, 1_700_000_000+getTime(index), index)
		parentCount := []int{1, 1, 1, 1, 1, 1, 2, 2, 2, 4, 1, 1, 1, 1, 1, 1, 2, 2, 2, 0}[random.IntN(20)]
		for parentIndex, distance := range random.Perm(min(index, 9))[:min(index, parentCount)] {
			fmt.Fprintf(&script, "%s :%d\n", []string{"from", "merge"}[min(parentIndex, 1)], index-distance)
		}
	}
	repository.WithInput(script.String()).Run("fast-import")
	return repository.ListIDs("for-each-ref", "--format=%(objectname)")
}

func writeCommitGraph(repository gittest.Repository, tip oid.ID, options ...string) {
	repository.WithInput(tip.String()).Run(append([]string{"commit-graph", "write", "--stdin-commits"}, options...)...)
}

func TestQueriesEqualThoseOfGit(t *testing.T) {
	t.Parallel()
	preparations := map[string]func(gittest.Repository, []oid.ID){
		"no commit graph": func(gittest.Repository, []oid.ID) {},
		"commit graph":    func(r gittest.Repository, _ []oid.ID) { r.Run("commit-graph", "write", "--reachable") },
		"older layers": func(r gittest.Repository, commits []oid.ID) {
			writeCommitGraph(r, commits[40], "--split=no-merge")
			writeCommitGraph(r, commits[80], "--split=no-merge")
		},
		"truncated commit graph": func(r gittest.Repository, commits []oid.ID) {
			writeCommitGraph(r, commits[80])
			path := r.GetPath(".git/objects/info/commit-graph")
			content, _ := os.ReadFile(path)
			_ = os.Remove(path)
			r.WriteFile(".git/objects/info/commit-graph", string(content[:len(content)/2]))
		},
		"shallow and grafted": func(r gittest.Repository, commits []oid.ID) {
			r.Run("commit-graph", "write", "--reachable")
			r.WriteFile(".git/shallow", fmt.Sprintf("%s\n%s\n", commits[30], commits[31]))
			r.WriteFile(".git/info/grafts", fmt.Sprintf("# a comment\n%s %s %s\n", commits[90], commits[50], commits[10]))
		},
		"replaced": func(r gittest.Repository, commits []oid.ID) {
			r.Run("replace", commits[60].String(), commits[3].String())
		},
	}
	for name, prepare := range preparations {
		for seed, clock := range []string{"increasing", "constant", "random"} {
			t.Run(name+", "+clock+" times", func(t *testing.T) {
				t.Parallel()
				repository, random := gittest.Init(t), rand.New(rand.NewPCG(uint64(seed), uint64(len(name))))
				commits := importHistory(repository, random, func(index int) int { return []int{index, 0, random.IntN(1000)}[seed] })
				prepare(repository, commits)
				repository.Git = repository.Git.WithEnvironment("GIT_NO_REPLACE_OBJECTS=1").WithSetting("core.commitGraph", "false")
				graph := ancestry.New(objectdb.Open(repository.GetPath(".git/objects"), nil), repository.GetPath(".git"))
				for range 12 {
					pick := func() oid.ID { return commits[random.IntN(len(commits))] }
					checkExactQueries(t, repository, graph, pick(), pick())
					if clock != "random" || name == "commit graph" {
						checkLists(t, repository, graph, pick(), []oid.ID{pick(), pick()}, clock == "increasing")
					}
				}
			})
		}
	}
}

func checkExactQueries(t *testing.T, repository gittest.Repository, graph *ancestry.Graph, left, right oid.ID) {
	expected := repository.ListIDs("merge-base", "--all", left.String(), right.String())
	bases, err := graph.FindMergeBases(left, right)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, bases)
	for _, pair := range [][2]oid.ID{{left, right}, {right, left}} {
		isAncestor, err := graph.IsAncestor(pair[0], pair[1])
		require.NoError(t, err)
		require.Equal(t, len(expected) == 1 && expected[0] == pair[0], isAncestor)
	}
	isAncestor, err := graph.IsAncestor(oid.ID{1}, left)
	require.NoError(t, err)
	require.False(t, isAncestor)
}

// checkLists subtracts complete lists of ancestors, since Git's own exclusion is inexact unless times increase.
func checkLists(t *testing.T, repository gittest.Repository, graph *ancestry.Graph, tip oid.ID, excluded []oid.ID, hasGitOrder bool) {
	isExcluded := map[oid.ID]bool{}
	for _, commit := range repository.ListIDs("rev-list", excluded[0].String(), excluded[1].String()) {
		isExcluded[commit] = true
	}
	subtract := func(commits []oid.ID) (kept []oid.ID, lastExcluded oid.ID) {
		for _, commit := range commits {
			if isExcluded[commit] {
				lastExcluded = commit
			} else {
				kept = append(kept, commit)
			}
		}
		return kept, lastExcluded
	}
	expected, _ := subtract(repository.ListIDs("rev-list", tip.String()))
	listed, err := graph.ListCommits([]oid.ID{tip}, excluded)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, listed)
	if hasGitOrder {
		require.Equal(t, repository.ListIDs("rev-list", "--topo-order", "--reverse", tip.String(), "--not", excluded[0].String(), excluded[1].String()), listed)
	}
	expected, expectedForkPoint := subtract(repository.ListIDs("rev-list", "--first-parent", "--reverse", tip.String()))
	listed, err = graph.ListFirstParents([]oid.ID{tip}, excluded)
	require.NoError(t, err)
	require.Equal(t, expected, listed)
	forkPoint, err := graph.FindForkPoint(tip, excluded)
	require.NoError(t, err)
	require.Equal(t, expectedForkPoint, forkPoint)
}
