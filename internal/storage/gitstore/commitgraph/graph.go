// Package commitgraph answers ancestry queries from memory.
//
// A commit is loaded, with all its ancestors, when a query first names it. Nodes
// are appended after their parents and never change. So a node's index exceeds
// those of its ancestors, and queries walk a snapshot of the slices without a lock.
package commitgraph

import (
	"errors"
	"sync"

	"github.com/maypok86/otter/v2"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/memcache"
)

const (
	// maxConcurrentLoadCount is the number of commits that a query loads before it
	// queues behind other long loads, which probably read the same commits.
	maxConcurrentLoadCount = 256
	// ancestorSetCacheBytes bounds the cached ancestor sets: 25 KB each at 200,000 commits.
	ancestorSetCacheBytes = 16 << 20
)

// Loader returns the parents of a commit.
type Loader func(commit oid.ID) (parents []oid.ID, err error)

type node struct {
	generation uint32 // 1 + the highest generation of the parents
	edgesEnd   uint32 // the node's parents are in edges, from the previous node's edgesEnd up to this
}

// snapshot is a prefix of the graph.
type snapshot struct {
	ids   []oid.ID
	nodes []node
	edges []uint32
}

func (s *snapshot) getParents(index uint32) []uint32 {
	start := uint32(0)
	if index > 0 {
		start = s.nodes[index-1].edgesEnd
	}
	return s.edges[start:s.nodes[index].edgesEnd]
}

// Graph is a set of commits that is closed under ancestry. It is safe for concurrent use.
type Graph struct {
	mutex   sync.RWMutex
	indexes map[oid.ID]uint32
	current snapshot

	longLoadMutex sync.Mutex
	ancestorSets  memcache.Cache[uint32, bitset]
}

// New returns an empty graph.
func New() *Graph {
	return &Graph{
		indexes: make(map[oid.ID]uint32),
		ancestorSets: otter.Must(&otter.Options[uint32, bitset]{
			MaximumWeight: ancestorSetCacheBytes,
			Weigher:       func(_ uint32, set bitset) uint32 { return uint32(8*len(set) + 128) },
		}),
	}
}

// GetCommitCount returns the number of loaded commits.
func (g *Graph) GetCommitCount() int { return len(g.getSnapshot().nodes) }

func (g *Graph) getSnapshot() snapshot {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.current
}

func (g *Graph) findIndex(commit oid.ID) (uint32, bool) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	index, isFound := g.indexes[commit]
	return index, isFound
}

// addCommit appends a commit whose parents are loaded.
func (g *Graph) addCommit(commit oid.ID, parents []oid.ID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, isLoaded := g.indexes[commit]; isLoaded {
		return
	}
	current, generation := &g.current, uint32(0)
	for _, parent := range parents {
		index := g.indexes[parent]
		current.edges, generation = append(current.edges, index), max(generation, current.nodes[index].generation)
	}
	g.indexes[commit] = uint32(len(current.nodes))
	current.ids = append(current.ids, commit)
	current.nodes = append(current.nodes, node{generation: generation + 1, edgesEnd: uint32(len(current.edges))})
}

// Load loads commit and its ancestors ahead of the queries that need them.
func (g *Graph) Load(commit oid.ID, load Loader) error {
	_, err := g.loadCommit(commit, load)
	return err
}

var errLongLoad = errors.New("the load exceeds maxConcurrentLoadCount")

// loadCommit returns the index of commit, after loading it and its ancestors if necessary.
func (g *Graph) loadCommit(commit oid.ID, load Loader) (uint32, error) {
	if index, isLoaded := g.findIndex(commit); isLoaded {
		return index, nil
	}
	isLoaded := func(id oid.ID) (bool, error) {
		_, isFound := g.findIndex(id)
		return isFound, nil
	}
	loadCount := 0
	err := WalkParentsFirst([]oid.ID{commit}, isLoaded, func(id oid.ID) ([]oid.ID, error) {
		if loadCount++; loadCount > maxConcurrentLoadCount {
			return nil, errLongLoad
		}
		return load(id)
	}, g.addCommit)
	if errors.Is(err, errLongLoad) {
		g.longLoadMutex.Lock()
		defer g.longLoadMutex.Unlock()
		err = WalkParentsFirst([]oid.ID{commit}, isLoaded, load, g.addCommit)
	}
	index, _ := g.findIndex(commit)
	return index, err
}

// WalkParentsFirst calls visit for each commit that tips reach without passing a
// commit for which isDone is true, after its parents. visit must make isDone true.
func WalkParentsFirst(tips []oid.ID, isDone func(oid.ID) (bool, error), load Loader, visit func(commit oid.ID, parents []oid.ID)) error {
	type frame struct {
		commit     oid.ID
		nextParent int32
		parents    []oid.ID
	}
	stack := []frame{{parents: tips}}
	for {
		top := &stack[len(stack)-1]
		if int(top.nextParent) == len(top.parents) {
			if len(stack) == 1 {
				return nil
			}
			visit(top.commit, top.parents)
			stack = stack[:len(stack)-1]
			continue
		}
		commit := top.parents[top.nextParent]
		top.nextParent++
		if done, err := isDone(commit); err != nil {
			return err
		} else if done {
			continue
		}
		parents, err := load(commit)
		if err != nil {
			return err
		}
		stack = append(stack, frame{commit: commit, parents: parents})
	}
}
