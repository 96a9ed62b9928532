package maintenance

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

func TestProblemsNameTheReplicasThatDiffer(t *testing.T) {
	actual := listProblems([]api.ReplicaVerification{
		{Name: "a", ChainsDigest: "1", StateDigest: "2"},
		{Name: "b", ChainsDigest: "3", StateDigest: "2"},
		{Name: "c", ChainsDigest: "1", StateDigest: "2"},
		{Name: "d", Problems: []string{"not verified"}},
	})
	expected := []string{"the replicas differ in locks and chains: a, c against b", "replica d: not verified"}
	if !slices.Equal(actual, expected) {
		t.Fatalf("problems are %q, expected %q", actual, expected)
	}
}

func TestChainCheckFindsGapsWrongHeadsAndAbsentRevisions(t *testing.T) {
	store, err := state.Open(t.TempDir(), state.Options{})
	require.NoError(t, err)
	defer store.Close()
	git, err := gitstore.Open(gitstore.Config{Directory: t.TempDir()})
	require.NoError(t, err)
	defer git.Close()
	repository, err := git.OpenRepository("game")
	require.NoError(t, err)

	revision := oid.ID{1}
	command, err := store.Evaluate(func(txn *state.Txn) error {
		putChain := func(id state.FileID, head state.Link, links ...state.Link) {
			id.Repository, id.Scope = "game", "default"
			id.Record().Put(txn, state.File{Path: string(id.Key), Head: head, LinkCount: 2})
			for _, link := range links {
				id.Link(link.Index).Put(txn, link)
			}
		}
		first, second := state.Link{}, state.Link{Link: chain.Link{Index: 1, Revision: revision}}
		putChain(state.FileID{Key: "gap"}, second, second)
		putChain(state.FileID{Key: "head"}, second, first, state.Link{Link: chain.Link{Index: 1}})
		putChain(state.FileID{Key: "intact"}, second, first, second)
		return nil
	})
	require.NoError(t, err)
	_, err = store.Apply(1, [][]byte{command})
	require.NoError(t, err)

	check := replicaCheck{absentLinks: map[string][]oid.ID{}}
	require.NoError(t, store.Read(func(view *state.View) error {
		for file := range view.ScanFiles("game", "default", "") {
			check.checkChain(view, repository, file)
		}
		return nil
	}))
	problems := check.report.Problems
	if len(problems) != 2 || !strings.Contains(problems[0], `"gap"`) || !strings.Contains(problems[1], `"head"`) {
		t.Errorf("problems are %q, expected one each about gap and head", problems)
	}
	if absent := check.absentLinks["game"]; !slices.Equal(absent, []oid.ID{revision}) {
		t.Errorf("absent objects are %v, expected %v", absent, revision)
	}
}
