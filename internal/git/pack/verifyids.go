package pack

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"causal.example/causal/internal/git/oid"
)

// VerifyIDs hashes every object on workerCount goroutines, and compares the results with the index. Checksums
// do not show damage that a program copied from another pack.
func (f *File) VerifyIDs(ctx context.Context, workerCount int) (err error) {
	defer endAccess(f, beginAccess(), &err)
	received := &Received{source: f.pack, data: f.pack.data, isAccepted: true}
	if _, err := received.scanEntries(&spool{ctx: ctx, source: bytes.NewReader(f.pack.data)}); err != nil {
		return err
	}
	err = received.Resolve(ctx, ResolveOptions{
		FindBaseSize: func(oid.ID) (int64, bool) { return 0, false },
		Visit:        func(Object) error { return nil },
		SkipBlobs:    true, IsAccepted: true, WorkerCount: workerCount,
	})
	if err != nil {
		return err
	}
	for position := range f.index.getCount() {
		id, offset := f.index.getID(position), f.index.getOffset(position)
		index, isFound := slices.BinarySearchFunc(received.entries, offset,
			func(entry indexEntry, offset int64) int { return cmp.Compare(entry.offset, offset) })
		if !isFound || received.entries[index].id != id {
			return newFormatError(offset, "the entry is not object %s, which the index names", id)
		}
	}
	return nil
}
