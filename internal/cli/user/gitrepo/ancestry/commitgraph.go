package ancestry

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sort"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// The layout of a commit-graph file, from gitformat-commit-graph(5).
const (
	graphSignature    = "CGPH\x01\x01" // version 1, SHA-1
	graphHeaderLength = 8
	chunkEntryLength  = 12
	recordLength      = oid.Size + 16
	noParent          = 0x70000000
	// extraEdgesFlag marks an index into the chunk EDGE in place of a second parent, and the last parent in that chunk.
	extraEdgesFlag = 0x80000000
	// maxStoredLevel stands for every level that the file cannot represent.
	maxStoredLevel = 0x3FFFFFFF
)

// graphLayer is one file of a commit graph. Its commits have the positions from firstPosition, in order of their ids.
type graphLayer struct {
	firstPosition, count     int
	ids, records, extraEdges []byte
}

// commitGraph has the base layer first. It contains every ancestor of each of its commits.
type commitGraph []graphLayer

// readCommitGraph returns the graph of the object directory. It is only a cache, so as in Git, a malformed layer ends it.
func readCommitGraph(objectDirectory string) commitGraph {
	if layer, err := readGraphLayer(filepath.Join(objectDirectory, "info", "commit-graph"), 0); err == nil {
		return commitGraph{layer}
	}
	directory := filepath.Join(objectDirectory, "info", "commit-graphs")
	chain, _ := os.ReadFile(filepath.Join(directory, "commit-graph-chain")) // Without it the graph is empty.
	var graph commitGraph
	for hash := range strings.FieldsSeq(string(chain)) {
		layer, err := readGraphLayer(filepath.Join(directory, "graph-"+hash+".graph"), len(graph))
		if err != nil {
			break
		}
		layer.firstPosition = graph.getCount()
		graph = append(graph, layer)
	}
	return graph
}

func readGraphLayer(path string, expectedBaseCount int) (layer graphLayer, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return layer, err
	}
	if len(content) < graphHeaderLength || string(content[:len(graphSignature)]) != graphSignature || int(content[7]) != expectedBaseCount ||
		len(content) < graphHeaderLength+(int(content[6])+1)*chunkEntryLength {
		return layer, errors.New("the header is invalid")
	}
	chunks := map[string][]byte{}
	for index := range int(content[6]) {
		entry := content[graphHeaderLength+index*chunkEntryLength:]
		start, end := binary.BigEndian.Uint64(entry[4:]), binary.BigEndian.Uint64(entry[chunkEntryLength+4:])
		if start > end || end > uint64(len(content)) {
			return layer, errors.New("a chunk is outside the file")
		}
		chunks[string(entry[:4])] = content[start:end]
	}
	layer = graphLayer{count: len(chunks["OIDL"]) / oid.Size, ids: chunks["OIDL"], records: chunks["CDAT"], extraEdges: chunks["EDGE"]}
	if len(layer.records) != layer.count*recordLength {
		return layer, errors.New("the chunks OIDL and CDAT have different counts")
	}
	return layer, nil
}

func (g commitGraph) getCount() int {
	if len(g) == 0 {
		return 0
	}
	return g[len(g)-1].firstPosition + g[len(g)-1].count
}

func (g commitGraph) findPosition(id oid.ID) (position int, isFound bool) {
	for _, layer := range g {
		index, isFound := sort.Find(layer.count, func(index int) int { return bytes.Compare(id[:], layer.ids[index*oid.Size:][:oid.Size]) })
		if isFound {
			return layer.firstPosition + index, true
		}
	}
	return 0, false
}

// findLayer requires a position below getCount.
func (g commitGraph) findLayer(position int) (layer *graphLayer, index int) {
	layerIndex := len(g) - 1
	for g[layerIndex].firstPosition > position {
		layerIndex--
	}
	return &g[layerIndex], position - g[layerIndex].firstPosition
}

// readNode returns the commit at position, without its parents.
func (g commitGraph) readNode(position int) node {
	layer, index := g.findLayer(position)
	levelAndTime := binary.BigEndian.Uint64(layer.records[(index+1)*recordLength-8:])
	result := node{id: oid.ID(layer.ids[index*oid.Size:]), position: position, level: uint32(levelAndTime >> 34), time: int64(levelAndTime & (1<<34 - 1))}
	if result.level == 0 || result.level == maxStoredLevel {
		result.level = unknownLevel // Git before 2.19 stored 0.
	}
	return result
}

// visitParents calls visit with the position of each parent of the commit at position.
func (g commitGraph) visitParents(position int, visit func(position int)) error {
	layer, index := g.findLayer(position)
	record := layer.records[index*recordLength+oid.Size:]
	var buffer [2]uint32
	parents := buffer[:0]
	if first := binary.BigEndian.Uint32(record); first != noParent {
		parents = append(parents, first)
	}
	if second := binary.BigEndian.Uint32(record[4:]); second&extraEdgesFlag != 0 {
		for offset, isLast := 4*int(second&^extraEdgesFlag), false; !isLast; offset += 4 {
			if offset+4 > len(layer.extraEdges) {
				return fmt.Errorf("the commit-graph file is corrupt: edge %d is outside its chunk", offset/4)
			}
			edge := binary.BigEndian.Uint32(layer.extraEdges[offset:])
			parents, isLast = append(parents, edge&^extraEdgesFlag), edge&extraEdgesFlag != 0
		}
	} else if second != noParent {
		parents = append(parents, second)
	}
	for _, parent := range parents {
		if int(parent) >= g.getCount() {
			return fmt.Errorf("the commit-graph file is corrupt: position %d is outside it", parent)
		}
		visit(int(parent))
	}
	return nil
}
