package worktree

import (
	"bytes"
	"encoding/binary"

	"causal.example/causal/internal/git/oid"
)

// ReadCachedRootTree returns the root of the index extension TREE, or zero if it is invalid.
// A checkout fills that cache, whereas staging a file invalidates it. It starts no process.
func (w Worktree) ReadCachedRootTree() (oid.ID, error) {
	const extensionHeaderSize, idSize = 8, len(oid.ID{})
	content, err := readOptionalFile(w.getStatePath("index"))
	if err != nil || content == nil {
		return oid.Zero, err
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
			return oid.Zero, errInvalidIndex
		}
		if string(unread[:4]) == "TREE" {
			nodes = unread[extensionHeaderSize:end]
		}
		unread = unread[end:]
	}
	// The first node is the root: "\x00entryCount subtreeCount\n", and an id unless entryCount is negative.
	counts, rest, _ := bytes.Cut(nodes, []byte{'\n'})
	if len(rest) < idSize || bytes.HasPrefix(counts, []byte("\x00-")) {
		return oid.Zero, scanner.err
	}
	return oid.ID(rest[:idSize]), scanner.err
}
