package object

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"

	"causal.example/causal/internal/git/oid"
)

// Mode is the mode of a tree entry. The zero Mode means that there is no entry.
type Mode uint32

// The valid modes.
const (
	ModeTree       Mode = 0o040000
	ModeFile       Mode = 0o100644
	ModeExecutable Mode = 0o100755
	ModeSymlink    Mode = 0o120000
	ModeGitlink    Mode = 0o160000 // a submodule's commit, which is not in this repository
)

// modeGroupWritableFile was written by early versions of Git, which now reads it as ModeFile.
const modeGroupWritableFile Mode = 0o100664

// maxModeLength is the number of octal digits in the longest mode.
const maxModeLength = 6

// IsRegular reports whether m is the mode of a regular file, executable or not.
func (m Mode) IsRegular() bool { return m == ModeFile || m == ModeExecutable }

// IsBlob reports whether an entry with mode m names a blob.
func (m Mode) IsBlob() bool { return m.IsRegular() || m == ModeSymlink }

// TreeEntry is an entry of a tree. A decoded Name aliases the tree's content.
type TreeEntry struct {
	Mode Mode
	Name []byte
	ID   oid.ID
}

// ParseTreeEntry decodes the entry at the start of content and returns its encoded length.
func ParseTreeEntry(content []byte) (entry TreeEntry, length int, err error) {
	index := 0
	for ; index < min(len(content), maxModeLength) && content[index]-'0' < 8; index++ {
		entry.Mode = entry.Mode<<3 | Mode(content[index]-'0')
	}
	if index == 0 || index == len(content) || content[index] != ' ' {
		return TreeEntry{}, 0, fmt.Errorf("tree entry %.20q does not start with an octal mode", content)
	}
	if entry.Mode == modeGroupWritableFile {
		entry.Mode = ModeFile
	}
	nameStart := index + 1
	nameEnd := nameStart + bytes.IndexByte(content[nameStart:], 0)
	length = nameEnd + 1 + oid.Size
	if nameEnd <= nameStart || length > len(content) {
		return TreeEntry{}, 0, fmt.Errorf("tree entry %.40q has an empty name or is truncated", content)
	}
	entry.Name = content[nameStart:nameEnd:nameEnd]
	entry.ID = oid.ID(content[nameEnd+1 : length])
	return entry, length, nil
}

// AppendTreeEntry appends the encoding of entry to content.
func AppendTreeEntry(content []byte, entry TreeEntry) []byte {
	content = append(strconv.AppendUint(content, uint64(entry.Mode), 8), ' ')
	content = append(append(content, entry.Name...), 0)
	return append(content, entry.ID[:]...)
}

// CompareTreeEntries orders entries as a tree does: by name, with "/" appended to the name of a subtree.
func CompareTreeEntries(left, right TreeEntry) int {
	length := min(len(left.Name), len(right.Name))
	if order := bytes.Compare(left.Name[:length], right.Name[:length]); order != 0 {
		return order
	}
	return cmp.Compare(left.getSortByte(length), right.getSortByte(length))
}

func (e TreeEntry) getSortByte(index int) byte {
	switch {
	case index < len(e.Name):
		return e.Name[index]
	case e.Mode == ModeTree:
		return '/'
	}
	return 0
}
