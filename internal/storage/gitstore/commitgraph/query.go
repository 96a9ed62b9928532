package commitgraph

import (
	"slices"

	"causal.example/causal/internal/freelist"
	"causal.example/causal/internal/git/oid"
)

// maxSearchLength is the number of commits that IsAncestor visits before it
// computes, and caches, the set of all ancestors instead.
const maxSearchLength = 128

// bitset is a set of node indexes.
type bitset []uint64

func (b bitset) add(index uint32)      { b[index/64] |= 1 << (index % 64) }
func (b bitset) has(index uint32) bool { return b[index/64]&(1<<(index%64)) != 0 }

func (g *Graph) loadPair(left, right oid.ID, load Loader) (leftIndex, rightIndex uint32, err error) {
	if leftIndex, err = g.loadCommit(left, load); err == nil {
		rightIndex, err = g.loadCommit(right, load)
	}
	return leftIndex, rightIndex, err
}

// IsAncestor reports whether ancestor is descendant or one of its ancestors.
func (g *Graph) IsAncestor(ancestor, descendant oid.ID, load Loader) (bool, error) {
	target, start, err := g.loadPair(ancestor, descendant, load)
	if err != nil || target >= start {
		return err == nil && target == start, err
	}
	graph := g.getSnapshot()
	queue := append(make([]uint32, 0, maxSearchLength), start)
	for position := 0; position < len(queue); position++ {
		if set, isCached := g.ancestorSets.GetIfPresent(queue[position]); isCached {
			if set.has(target) {
				return true, nil
			}
			continue
		}
		for _, parent := range graph.getParents(queue[position]) {
			switch {
			case parent == target:
				return true, nil
			case parent < target, graph.nodes[parent].generation <= graph.nodes[target].generation, slices.Contains(queue, parent):
			case len(queue) == maxSearchLength:
				return g.getAncestorSet(&graph, start).has(target), nil
			default:
				queue = append(queue, parent)
			}
		}
	}
	return false, nil
}

// getAncestorSet returns start and its ancestors.
func (g *Graph) getAncestorSet(graph *snapshot, start uint32) bitset {
	if set, isCached := g.ancestorSets.GetIfPresent(start); isCached {
		return set
	}
	set := make(bitset, start/64+1)
	set.add(start)
	for index := start; index > 0; index-- {
		if set.has(index) {
			for _, parent := range graph.getParents(index) {
				set.add(parent)
			}
		}
	}
	g.ancestorSets.Set(start, set)
	return set
}

// painter propagates flags from commits to their ancestors, children first.
type painter struct {
	graph       snapshot
	flags       []uint8
	activeCount int // unvisited nodes that have flags, but not flagExcluded
	// No node outside lowest to highest has flags.
	lowest, highest uint32
}

// painters have all flags cleared, so a query costs the range that it paints and not the whole graph.
var painters = freelist.New(func() *painter { return new(painter) })

const (
	flagLeft uint8 = 1 << iota
	flagRight
	flagExcluded
)

// newPainter returns a painter that the caller must release.
func (g *Graph) newPainter() *painter {
	p, graph := painters.Get(), g.getSnapshot()
	nodeCount := len(graph.nodes)
	*p = painter{graph: graph, flags: slices.Grow(p.flags[:0], nodeCount)[:nodeCount], lowest: uint32(nodeCount)}
	return p
}

func (p *painter) release() {
	if int(p.lowest) < len(p.flags) {
		clear(p.flags[p.lowest : p.highest+1])
	}
	p.graph = snapshot{}
	painters.Put(p)
}

func isActive(flags uint8) bool { return flags != 0 && flags&flagExcluded == 0 }

func (p *painter) addFlags(index uint32, flags uint8) {
	p.lowest, p.highest = min(p.lowest, index), max(p.highest, index)
	if isActive(p.flags[index]) {
		p.activeCount--
	}
	if p.flags[index] |= flags; isActive(p.flags[index]) {
		p.activeCount++
	}
}

// paint calls visit for each node that has flags other than flagExcluded, once they
// are final. visit returns the flags that the node's parents receive.
func (p *painter) paint(visit func(index uint32, flags uint8) uint8) {
	for index := p.highest; p.activeCount > 0; index-- {
		flags := p.flags[index]
		if flags == 0 {
			continue
		}
		if isActive(flags) {
			p.activeCount--
			flags = visit(index, flags)
		}
		for _, parent := range p.graph.getParents(index) {
			p.addFlags(parent, flags)
		}
	}
}

// FindMergeBases returns the common ancestors that are not ancestors of another common ancestor.
func (g *Graph) FindMergeBases(left, right oid.ID, load Loader) ([]oid.ID, error) {
	leftIndex, rightIndex, err := g.loadPair(left, right, load)
	if err != nil {
		return nil, err
	}
	painter := g.newPainter()
	defer painter.release()
	painter.addFlags(leftIndex, flagLeft)
	painter.addFlags(rightIndex, flagRight)
	var bases []oid.ID
	painter.paint(func(index uint32, flags uint8) uint8 {
		if flags != flagLeft|flagRight {
			return flags
		}
		bases = append(bases, painter.graph.ids[index])
		return flagExcluded
	})
	return bases, nil
}

// ListExclusive returns, parents first, the commits that included reach and excluded do not. It stops at limit commits.
func (g *Graph) ListExclusive(included, excluded []oid.ID, limit int, load Loader) ([]oid.ID, error) {
	indexes := make([]uint32, 0, len(included)+len(excluded))
	for _, commit := range slices.Concat(included, excluded) {
		index, err := g.loadCommit(commit, load)
		if err != nil {
			return nil, err
		}
		indexes = append(indexes, index)
	}
	painter := g.newPainter()
	defer painter.release()
	for position, index := range indexes {
		if position < len(included) {
			painter.addFlags(index, flagLeft)
		} else {
			painter.addFlags(index, flagExcluded)
		}
	}
	var commits []oid.ID
	painter.paint(func(index uint32, flags uint8) uint8 {
		if len(commits) == limit {
			return flagExcluded
		}
		commits = append(commits, painter.graph.ids[index])
		return flags
	})
	slices.Reverse(commits)
	return commits, nil
}
