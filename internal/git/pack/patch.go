package pack

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"causal.example/causal/internal/git/oid"
)

// ListDamagedEntries returns the objects whose entries do not match their CRCs. The index must be intact.
func (f *File) ListDamagedEntries(ctx context.Context) (ids []oid.ID, err error) {
	defer endAccess(f, beginAccess(), &err)
	if err := verifyChecksum(ctx, f.indexMapping.data); err != nil {
		return nil, err
	}
	end := int64(len(f.pack.data) - checksumLength)
	for _, entry := range slices.Backward(newMergeInput(f).entries) {
		if entry.offset < 0 {
			return nil, newFormatError(entry.offset, "the entry is outside the pack")
		}
		isTruncated := entry.offset >= end
		if isTruncated || crc32.ChecksumIEEE(f.pack.data[entry.offset:end]) != binary.BigEndian.Uint32(f.index.crcs[entry.position*4:]) {
			ids = append(ids, f.index.getID(int(entry.position)))
		}
		end = min(end, entry.offset)
	}
	return ids, nil
}

// WritePatched writes a copy of the pack, and its index, in which the objects of patch replace its own.
func (f *File) WritePatched(ctx context.Context, pathStem string, patch *File) error {
	return mergeUnverified(ctx, pathStem, []*File{patch, f}, MergeOptions{MaxDepth: MaxDeltaDepth, MinTreeSize: math.MaxInt64})
}
