package ancestry

import (
	"cmp"
	"container/heap"
	"math"
	"os"
	"path/filepath"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// unknownLevel is the level of a commit outside the commit graph. No commit in the graph descends from such a commit.
const unknownLevel = math.MaxUint32

type flags uint8

const (
	fromLeft flags = 1 << iota
	fromRight
	// settled marks a commit that cannot be part of the result. A walk ends when all queued commits have it.
	settled
	queued
	visited
)

// node is a commit in one walk.
type node struct {
	id oid.ID
	// position is the commit's in the commit graph, or -1.
	position int
	// level exceeds that of every parent, unless it is unknownLevel.
	level     uint32
	time      int64
	parentIDs []oid.ID
	flags     flags
	// sequence keeps the queue in order of arrival among commits of equal level and time.
	sequence int
}

// queue yields descendants before their ancestors wherever levels are known, and otherwise newer commits first.
type queue []*node

func (q queue) Len() int      { return len(q) }
func (q queue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q queue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[j].level, q[i].level), cmp.Compare(q[j].time, q[i].time), q[i].sequence-q[j].sequence) < 0
}
func (q *queue) Push(added any) { *q = append(*q, added.(*node)) }
func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// walk is the state of one query.
type walk struct {
	graph       *Graph
	commitGraph commitGraph
	// grafts replaces the parents of commits. Those at the boundary of a shallow clone have none.
	grafts          map[oid.ID][]oid.ID
	nodesByID       map[oid.ID]*node
	nodesByPosition map[int]*node
	queue           queue
	pushCount       int
	// openCount is the number of queued commits that are not settled.
	openCount int
}

func (g *Graph) newWalk() *walk {
	w := &walk{graph: g, grafts: readGrafts(g.commonDirectory), nodesByID: map[oid.ID]*node{}, nodesByPosition: map[int]*node{}}
	if len(w.grafts) == 0 {
		w.commitGraph = g.getCommitGraph()
	}
	return w
}

// readGrafts reads the files of each query again, because a fetch can move the boundary of a shallow clone.
func readGrafts(commonDirectory string) map[oid.ID][]oid.ID {
	grafts := map[oid.ID][]oid.ID{}
	for _, name := range []string{filepath.Join("info", "grafts"), "shallow"} {
		content, _ := os.ReadFile(filepath.Join(commonDirectory, name)) // Most clones have neither.
		for line := range strings.Lines(string(content)) {
			// Git skips comments and malformed lines too.
			if ids, err := oid.ParseAll(line); err == nil && len(ids) > 0 {
				grafts[ids[0]] = ids[1:]
			}
		}
	}
	return grafts
}

func (w *walk) getNode(id oid.ID) (*node, error) {
	if found := w.nodesByID[id]; found != nil {
		return found, nil
	}
	if position, isFound := w.commitGraph.findPosition(id); isFound {
		return w.getNodeAt(position), nil
	}
	commit, err := w.graph.objects.ReadCommit(id)
	if err != nil {
		return nil, err
	}
	created := &node{id: id, position: -1, level: unknownLevel, time: commit.Committer.Time.Unix(), parentIDs: commit.Parents}
	if parentIDs, isGrafted := w.grafts[id]; isGrafted {
		created.parentIDs = parentIDs
	}
	w.nodesByID[id] = created
	return created, nil
}

func (w *walk) getNodeAt(position int) *node {
	found := w.nodesByPosition[position]
	if found == nil {
		found = new(w.commitGraph.readNode(position))
		w.nodesByPosition[position] = found
	}
	return found
}

func (w *walk) listParents(child *node) (parents []*node, err error) {
	if child.position >= 0 {
		err = w.commitGraph.visitParents(child.position, func(position int) { parents = append(parents, w.getNodeAt(position)) })
		return parents, err
	}
	for _, id := range child.parentIDs {
		parent, err := w.getNode(id)
		if err != nil {
			return nil, err
		}
		parents = append(parents, parent)
	}
	return parents, nil
}

// mark gives target the flags added, and queues it if any is new, so that its parents get them too.
func (w *walk) mark(target *node, added flags) {
	if target.flags&added == added {
		return
	}
	if target.flags&(queued|settled) == queued {
		w.openCount--
	}
	if target.flags&queued == 0 {
		w.pushCount++
		target.sequence = w.pushCount
		heap.Push(&w.queue, target)
	}
	if target.flags |= added | queued; target.flags&settled == 0 {
		w.openCount++
	}
}

func (w *walk) markAll(ids []oid.ID, added flags) error {
	for _, id := range ids {
		target, err := w.getNode(id)
		if err != nil {
			return err
		}
		w.mark(target, added)
	}
	return nil
}

func (w *walk) popNode() *node {
	next := heap.Pop(&w.queue).(*node)
	if next.flags &^= queued; next.flags&settled == 0 {
		w.openCount--
	}
	return next
}
