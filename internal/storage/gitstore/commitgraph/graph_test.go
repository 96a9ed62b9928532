package commitgraph

import (
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"causal.example/causal/internal/git/oid"
)

// model is a random history with the ancestors of every commit spelled out.
type model struct {
	parents   [][]oid.ID
	ancestors []map[int]bool
}

func getID(number int) oid.ID {
	return oid.FromBytes(binary.BigEndian.AppendUint32(nil, uint32(number)))
}

func getNumber(id oid.ID) int { return int(binary.BigEndian.Uint32(id[:])) }

func (m *model) load(commit oid.ID) ([]oid.ID, error) { return m.parents[getNumber(commit)], nil }

// generateModel makes long parallel branches with rare merges, so that searches exceed maxSearchLength.
func generateModel(random *rand.Rand, commitCount int) *model {
	history := &model{}
	var tips [3][]int
	for number := range commitCount {
		branch := random.IntN(len(tips))
		parents := tips[branch]
		if random.IntN(40) == 0 {
			parents = slices.Concat(parents, tips[random.IntN(len(tips))])
		}
		ancestors, parentIDs := map[int]bool{number: true}, []oid.ID(nil)
		for _, parent := range parents {
			maps.Copy(ancestors, history.ancestors[parent])
			parentIDs = append(parentIDs, getID(parent))
		}
		history.parents, history.ancestors, tips[branch] = append(history.parents, parentIDs), append(history.ancestors, ancestors), []int{number}
	}
	return history
}

func (m *model) findMergeBases(left, right int) (bases []int) {
	for candidate := min(left, right); candidate >= 0; candidate-- {
		isRedundant := slices.ContainsFunc(bases, func(base int) bool { return m.ancestors[base][candidate] })
		if m.ancestors[left][candidate] && m.ancestors[right][candidate] && !isRedundant {
			bases = append(bases, candidate)
		}
	}
	slices.Sort(bases)
	return bases
}

func TestConcurrentQueriesMatchModel(t *testing.T) {
	const commitCount = 1200
	history, graph := generateModel(rand.New(rand.NewPCG(1, 0)), commitCount), New()
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			for range 1000 {
				left, right := random.IntN(commitCount), random.IntN(commitCount)
				if actual, err := graph.IsAncestor(getID(left), getID(right), history.load); err != nil || actual != history.ancestors[right][left] {
					t.Errorf("IsAncestor(%d, %d) = %v, %v", left, right, actual, err)
				}
				ids, err := graph.FindMergeBases(getID(left), getID(right), history.load)
				var bases []int
				for _, id := range ids {
					bases = append(bases, getNumber(id))
				}
				if slices.Sort(bases); err != nil || !slices.Equal(bases, history.findMergeBases(left, right)) {
					t.Errorf("FindMergeBases(%d, %d) = %v, %v", left, right, bases, err)
				}
			}
		})
	}
	group.Wait()
}

func TestFailedLoadCanBeRetried(t *testing.T) {
	graph := New()
	loadLine := func(commit oid.ID) ([]oid.ID, error) {
		if number := getNumber(commit); number > 1 {
			return []oid.ID{getID(number - 1)}, nil
		}
		return nil, nil
	}
	_, err := graph.IsAncestor(getID(1), getID(1000), func(commit oid.ID) ([]oid.ID, error) {
		if getNumber(commit) == 500 {
			return nil, io.ErrUnexpectedEOF
		}
		return loadLine(commit)
	})
	if isAncestor, retryErr := graph.IsAncestor(getID(1), getID(1000), loadLine); !errors.Is(err, io.ErrUnexpectedEOF) || retryErr != nil || !isAncestor {
		t.Errorf("the first query returned %v; the second returned %v, %v", err, isAncestor, retryErr)
	}
}
