package repogen

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"hash/adler32"
	"io"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zlib"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

const (
	// maxDeltaDepth is Git's default limit on the length of a delta chain.
	maxDeltaDepth = 50
	// minCompressedLength is the length below which content is stored uncompressed.
	minCompressedLength = 512
	typeOffsetDelta     = 6
	typeReferenceDelta  = 7
	segmentLength       = 4 << 20
)

var compressors = sync.Pool{New: func() any {
	writer, _ := zlib.NewWriterLevel(nil, zlib.BestSpeed) // The level is valid.
	return writer
}}

// Pack accumulates a pack in memory. As in Git's packs, a delta names a base
// in the pack by offset, and any other base by ID. The zero Pack is empty. It is not safe for concurrent use.
//
// A Pack hashes without collision detection, because its content is generated.
type Pack struct {
	// IsUnlimitedDepth stores every tree as a delta, as a small push does.
	IsUnlimitedDepth bool

	segments  [][]byte
	byteCount int
	entries   map[oid.ID]packEntry
}

// packEntry locates an object in a Pack.
type packEntry struct {
	// offset does not count the pack's header.
	offset     int
	deltaDepth int
}

// computeID hashes an object whose content is the concatenation of parts.
func computeID(objectType object.Type, parts ...[]byte) oid.ID {
	byteCount := 0
	for _, part := range parts {
		byteCount += len(part)
	}
	hash := sha1.New()
	_, _ = io.WriteString(hash, objectType.String()+" "+strconv.Itoa(byteCount)+"\x00") // A hash never fails.
	for _, part := range parts {
		hash.Write(part)
	}
	return oid.FromBytes(hash.Sum(nil))
}

// AddBlob adds a blob, unless the pack has it.
func (p *Pack) AddBlob(content []byte) oid.ID { return p.addObject(object.TypeBlob, content) }

// AddCommit adds a commit, unless the pack has it.
func (p *Pack) AddCommit(commit *object.Commit) oid.ID {
	return p.addObject(object.TypeCommit, commit.Encode())
}

func (p *Pack) addObject(objectType object.Type, content []byte) oid.ID {
	id := computeID(objectType, content)
	if _, isPresent := p.entries[id]; !isPresent {
		p.addEntry(id, 0, byte(objectType), nil, content)
	}
	return id
}

// addTree sets the ID of tree and adds it, preferably as delta against base.
func (p *Pack) addTree(tree, base *Tree, delta []byte) {
	tree.ID = computeID(object.TypeTree, tree.listParts()...)
	entry, isPresent := p.entries[tree.ID]
	switch {
	case tree.ID == base.ID:
		tree.deltaDepth = base.deltaDepth
	case isPresent:
		tree.deltaDepth = entry.deltaDepth
	case len(base.content) == 0 || (base.deltaDepth >= maxDeltaDepth && !p.IsUnlimitedDepth):
		p.addEntry(tree.ID, 0, byte(object.TypeTree), nil, tree.encode())
	default:
		tree.deltaDepth = base.deltaDepth + 1
		if baseEntry, isInPack := p.entries[base.ID]; isInPack {
			p.addEntry(tree.ID, tree.deltaDepth, typeOffsetDelta, encodeDistance(p.byteCount-baseEntry.offset), delta)
		} else {
			p.addEntry(tree.ID, tree.deltaDepth, typeReferenceDelta, base.ID[:], delta)
		}
	}
}

// encodeDistance encodes how far before an offset delta its base starts; see gitformat-pack(5).
func encodeDistance(distance int) []byte {
	encoded := []byte{byte(distance & 0x7f)}
	for distance >>= 7; distance > 0; distance >>= 7 {
		distance--
		encoded = append(encoded, 0x80|byte(distance&0x7f))
	}
	slices.Reverse(encoded)
	return encoded
}

func (p *Pack) addEntry(id oid.ID, deltaDepth int, entryType byte, baseName, content []byte) {
	if p.entries == nil {
		p.entries = map[oid.ID]packEntry{}
	}
	p.entries[id] = packEntry{p.byteCount, deltaDepth}
	if len(p.segments) == 0 || len(p.segments[len(p.segments)-1]) > segmentLength {
		p.segments = append(p.segments, nil)
	}
	segment := &p.segments[len(p.segments)-1]
	previousLength := len(*segment)
	if first := entryType<<4 | byte(len(content)&0xf); len(content) <= 0xf {
		*segment = append(*segment, first)
	} else {
		*segment = binary.AppendUvarint(append(*segment, first|0x80), uint64(len(content)>>4))
	}
	*segment = appendZlib(append(*segment, baseName...), content)
	p.byteCount += len(*segment) - previousLength
}

func appendZlib(buffer, content []byte) []byte {
	if length := uint16(len(content)); len(content) < minCompressedLength {
		buffer = append(buffer, 0x78, 0x01, 0x01) // The zlib header, and one final stored block.
		buffer = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(buffer, length), ^length)
		return binary.BigEndian.AppendUint32(append(buffer, content...), adler32.Checksum(content))
	}
	output := bytes.NewBuffer(buffer)
	writer := compressors.Get().(*zlib.Writer)
	defer compressors.Put(writer)
	writer.Reset(output)
	_, _ = writer.Write(content) // A bytes.Buffer never fails.
	_ = writer.Close()
	return output.Bytes()
}

// merge appends the entries of other. p must not be empty, and the two must have no object in common.
func (p *Pack) merge(other *Pack) {
	p.segments = append(p.segments, other.segments...)
	for id, entry := range other.entries {
		p.entries[id] = packEntry{p.byteCount + entry.offset, entry.deltaDepth}
	}
	p.byteCount += other.byteCount
}

// Encode returns the pack file as consecutive byte slices.
func (p *Pack) Encode() [][]byte {
	header := binary.BigEndian.AppendUint32([]byte("PACK\x00\x00\x00\x02"), uint32(len(p.entries)))
	parts := append([][]byte{header}, p.segments...)
	checksum := sha1.New()
	for _, part := range parts {
		checksum.Write(part)
	}
	return append(parts, checksum.Sum(nil))
}
