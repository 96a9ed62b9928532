package worktree

import (
	"bytes"
	"encoding/binary"

	"causal.example/causal/internal/git/oid"
)

// ReadCachedTrees returns the valid trees of the index extension TREE. A checkout fills
// that cache, whereas staging a file invalidates each directory above it. It starts no process.
func (w Worktree) ReadCachedTrees() (map[oid.ID]bool, error) {
	const extensionHeaderSize, idSize = 8, len(oid.ID{})
	content, err := readOptionalFile(w.getStatePath("index"))
	if err != nil || content == nil {
		return nil, err
	}
	scanner := newIndexScanner(content)
	for scanner.fields != nil {
		scanner.advance()
	}
	var nodes []byte
	// The checksum follows the last extension.
	for unread := scanner.unread; scanner.err == nil && len(unread) >= extensionHeaderSize+idSize; {
		end := extensionHeaderSize + int(binary.BigEndian.Uint32(unread[4:]))
		if end > len(unread) {
			return nil, errInvalidIndex
		}
		if string(unread[:4]) == "TREE" {
			nodes = unread[extensionHeaderSize:end]
		}
		unread = unread[end:]
	}
	isCached := map[oid.ID]bool{}
	// A node is "name\x00entryCount subtreeCount\n", and an id unless entryCount is negative.
	for len(nodes) > 0 {
		_, counts, _ := bytes.Cut(nodes, []byte{0})
		if _, nodes, _ = bytes.Cut(counts, []byte{'\n'}); len(nodes) >= idSize && counts[0] != '-' {
			isCached[oid.ID(nodes[:idSize])], nodes = true, nodes[idSize:]
		}
	}
	return isCached, scanner.err
}
