package pack

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/format/idxfile"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

func TestIndexStoresOffsetsAbove2GiB(t *testing.T) {
	entries := []indexEntry{{id: oid.ID{255}, offset: 12}, {id: oid.ID{0, 1}, offset: 1 << 40}, {id: oid.ID{7}, offset: 1 << 31}}
	var data bytes.Buffer
	require.NoError(t, writeIndex(&data, slices.Clone(entries), make([]byte, checksumLength)))
	index, err := parseIndex(data.Bytes())
	reference := idxfile.NewMemoryIndex()
	if err = errors.Join(err, idxfile.NewDecoder(bytes.NewReader(data.Bytes())).Decode(reference)); err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		offset, _ := index.findOffset(entry.id)
		referenceOffset, _ := reference.FindOffset(plumbing.Hash(entry.id))
		if offset != entry.offset || referenceOffset != entry.offset {
			t.Errorf("offset %d reads as %d, and as %d in go-git", entry.offset, offset, referenceOffset)
		}
	}
}

// TestResolveRestoresEvictedBases uses a chain in which every base has a second
// delta waiting, and whose bases together exceed maxRetainedBytes.
func TestResolveRestoresEvictedBases(t *testing.T) {
	const objectSize, depth = 4 << 20, 12
	current := bytes.Repeat([]byte{'.'}, objectSize)
	currentID, _ := object.ComputeID(object.TypeBlob, current)
	var builder Builder
	builder.Add(Entry{Type: object.TypeBlob, Data: current})
	unvisited := map[oid.ID]bool{currentID: true}
	for level := range depth {
		base, baseID := current, currentID
		// The later delta is resolved first, and continues the chain.
		for _, marker := range []byte("ab") {
			current = bytes.Clone(base)
			current[objectSize-1-level] = marker
			currentID, _ = object.ComputeID(object.TypeBlob, current)
			builder.Add(Entry{BaseID: baseID, Data: delta.EncodeSplice(base, current, objectSize)})
			unvisited[currentID] = true
		}
	}
	received, err := Scan(t.Context(), bytes.NewReader(builder.Finish()), filepath.Join(t.TempDir(), "received"))
	if err == nil {
		err = received.Resolve(t.Context(), ResolveOptions{Visit: func(resolved Object) error {
			delete(unvisited, resolved.ID)
			return nil
		}})
	}
	if err != nil || len(unvisited) > 0 {
		t.Errorf("%d objects were not resolved; error %v", len(unvisited), err)
	}
}

func TestScanRefusesDeclaredSizesOverTheLimits(t *testing.T) {
	header := string(appendPackHeader(nil, 1))
	cases := map[string]string{
		string(appendPackHeader(nil, MaxObjectCount+1)): fmt.Sprint("the limit is ", MaxObjectCount),
		header + "\xb0\xff\xff\xff\x7f":                 "store larger files in Git LFS",
		header + "\xb0" + strings.Repeat("\xff", 12):    "overflows",
		header + "\x61\x05":                             "outside the pack",
		header + "\x51":                                 "invalid type 5",
		"PACK\x00\x00\x00\x09\x00\x00\x00\x00":          "version is 9",
	}
	for data, expected := range cases {
		_, err := Scan(t.Context(), strings.NewReader(data), filepath.Join(t.TempDir(), "received"))
		if formatError := (*FormatError)(nil); !errors.As(err, &formatError) || !strings.Contains(err.Error(), expected) {
			t.Errorf("Scan(%q) returned %v; expected %q", data, err, expected)
		}
	}
}

func TestResolveLimitsTotalExpansion(t *testing.T) {
	w := &worker{ctx: t.Context(), resolver: &resolver{Received: &Received{data: make([]byte, 1000)}}}
	w.expandedByteCount.Store(getExpansionLimit(1000) - 1)
	if first, second := w.reserveBytes(0, 1), w.reserveBytes(0, 1); first != nil || second == nil {
		t.Errorf("the last byte within the limit gives %v, and the next %v", first, second)
	}
}

// FuzzEntry checks that an entry that parses has the same header and data after being encoded again.
func FuzzEntry(f *testing.F) {
	const offset = 1 << 20
	f.Add(appendEntry(nil, Entry{Type: object.TypeTree, Data: bytes.Repeat([]byte("entry"), 100)}, 0))
	f.Add(appendEntry(nil, Entry{BaseID: oid.ID{1}, Data: []byte("delta")}, 0))
	f.Add(appendEntry(nil, Entry{Data: []byte("delta")}, 16512))
	decode := func(data []byte) (header entryHeader, inflated []byte, err error) {
		if header, err = parseEntryHeader(data, offset); err == nil {
			header.dataOffset -= offset
			inflated, err = inflateEntry(data, &header, 1<<16)
		}
		header.dataOffset = 0
		return header, inflated, err
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		header, inflated, err := decode(data)
		if err != nil || header.size != int64(len(inflated)) {
			return
		}
		var distance int64
		if header.entryType == typeOffsetDelta {
			distance = offset - header.baseOffset
		}
		encoded := appendEntry(nil, Entry{Type: header.entryType, Data: inflated, BaseID: header.baseID}, distance)
		if again, inflatedAgain, err := decode(encoded); err != nil || again != header || !bytes.Equal(inflatedAgain, inflated) {
			t.Fatalf("header %+v reads back as %+v, error %v", header, again, err)
		}
	})
}
