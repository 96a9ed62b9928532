package state

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// row is a key with its value. A row that does not exist deletes the key.
type row struct {
	key string
	item
	// replacedVersion is, for a file, its version in the base.
	replacedVersion uint64
}

// listOverlayRows returns, in key order, how the view differs from its base in
// [start, end), which must lie within one table.
func (v *View) listOverlayRows(start, end string) (rows []row) {
	switch start[0] {
	case tableMeta:
		rows = []row{{key: metaKey, item: item{encoded: v.revision.meta.encode()}}}
	case tableHeld:
		rows = v.deriveHeldRows(v.listTableRows(tableFile))
	case tableChange:
		rows = deriveChangeRows(v.listTableRows(tableFile))
	case tableLockID:
	default:
		return v.coalesceWrites(start, end)
	}
	return slices.DeleteFunc(rows, func(next row) bool { return next.key < start || next.key >= end })
}

func (v *View) listTableRows(table byte) []row {
	return v.listOverlayRows(joinKey(table), joinKey(table+1))
}

// listRowsByTable returns listTableRows of each table in [first, end). It sorts the files only once.
func (v *View) listRowsByTable(first, end byte) (tables [][]row) {
	files := v.listTableRows(tableFile)
	for table := first; table < end; table++ {
		switch table {
		case tableHeld:
			tables = append(tables, v.deriveHeldRows(files))
		case tableFile:
			tables = append(tables, files)
		case tableChange:
			tables = append(tables, deriveChangeRows(files))
		default:
			tables = append(tables, v.listTableRows(table))
		}
	}
	return tables
}

// coalesceWrites returns the last write of each key.
func (v *View) coalesceWrites(start, end string) (rows []row) {
	var writes []*write
	for _, layer := range v.revision.overlays {
		writes = layer.appendRange(writes, start, end, v.GetSequence())
	}
	slices.SortFunc(writes, compareWrites)
	rows = slices.Grow(rows, len(writes))
	for index, next := range writes {
		if index == 0 || writes[index-1].key != next.key {
			rows = append(rows, row{key: next.key, item: next.item})
		}
		rows[len(rows)-1].replacedVersion = next.replacedVersion
	}
	return rows
}

// deriveHeldRows has no row for a lock that was granted and released since the base.
func (v *View) deriveHeldRows(files []row) []row {
	rows := make([]row, 0, len(files))
	for _, written := range files {
		switch {
		case written.file.Lock != nil:
			rows = append(rows, row{key: replaceTable(written.key, tableHeld), item: written.item})
		case written.replacedVersion != 0 && v.revision.memory.getHeldFile(written.key) != nil:
			rows = append(rows, row{key: replaceTable(written.key, tableHeld)})
		}
	}
	return rows
}

// deriveChangeRows moves each written file to the end of the change index.
func deriveChangeRows(files []row) []row {
	rows := make([]row, 0, 2*len(files))
	for _, written := range files {
		if written.replacedVersion != 0 {
			rows = append(rows, row{key: getChangeKey(written.file.FileID, written.replacedVersion)})
		}
		rows = append(rows, row{key: getChangeKey(written.file.FileID, written.version), item: item{version: written.version, encoded: []byte{}}})
	}
	slices.SortFunc(rows, func(left, right row) int { return strings.Compare(left.key, right.key) })
	return rows
}

// direction is the order of a scan: the sign of its comparison of keys.
type direction int

const (
	ascending  direction = 1
	descending direction = -1
)

// overlayRows yields stored with rows applied to it. Both are in the given order.
func overlayRows(stored iter.Seq2[string, item], rows []row, order direction) iter.Seq2[string, item] {
	if len(rows) == 0 {
		return stored
	}
	return func(yield func(string, item) bool) {
		remaining := rows
		for key, found := range stored {
			isHidden := false
			for ; len(remaining) > 0 && int(order)*strings.Compare(remaining[0].key, key) <= 0; remaining = remaining[1:] {
				if isHidden = remaining[0].key == key; remaining[0].exists() && !yield(remaining[0].key, remaining[0].item) {
					return
				}
			}
			if !isHidden && !yield(key, found) {
				return
			}
		}
		for _, next := range remaining {
			if next.exists() && !yield(next.key, next.item) {
				return
			}
		}
	}
}

// scan yields the items in [start, end), which must lie within one table. An
// item's encoded value is valid until the next one is yielded.
func (v *View) scan(start, end string) iter.Seq2[string, item] {
	stored := v.scanPebble(start, end, ascending)
	if isResident(start[0]) {
		stored = v.revision.memory.scanRecords(start, end)
	}
	return overlayRows(stored, v.listOverlayRows(start, end), ascending)
}

// scanGroup is scan for the keys of one getKeyGroup.
func (v *View) scanGroup(start, end string) iter.Seq2[string, item] {
	if !v.revision.cache.mayContain(v, start) {
		return v.scanOverlays(start, end)
	}
	v.revision.cache.noteMiss(start[0])
	return v.scan(start, end)
}

// scanOverlays is scan for a range in which the base has no key.
func (v *View) scanOverlays(start, end string) iter.Seq2[string, item] {
	return overlayRows(func(func(string, item) bool) {}, v.listOverlayRows(start, end), ascending)
}

// scanBackward is scan in descending order.
func (v *View) scanBackward(start, end string) iter.Seq2[string, item] {
	rows := v.listOverlayRows(start, end)
	slices.Reverse(rows)
	return overlayRows(v.scanPebble(start, end, descending), rows, descending)
}

// scanTables yields the tables in [first, end) as Pebble would hold them after a merge.
func (v *View) scanTables(first, end byte) iter.Seq2[string, item] {
	rows := slices.Concat(v.listRowsByTable(first, end)...)
	expired := v.getExpiredRanges()
	return func(yield func(string, item) bool) {
		for key, found := range overlayRows(v.scanPebble(joinKey(first), joinKey(end), ascending), rows, ascending) {
			if !expired.hasKey(key) && !yield(key, found) {
				return
			}
		}
	}
}

func (v *View) scanPebble(start, end string, order direction) iter.Seq2[string, item] {
	seek, step := (*pebble.Iterator).First, (*pebble.Iterator).Next
	if order == descending {
		seek, step = (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	return func(yield func(string, item) bool) {
		iterator, err := v.revision.snapshot.NewIter(&pebble.IterOptions{LowerBound: []byte(start), UpperBound: []byte(end)})
		if err != nil {
			v.fail(fmt.Errorf("scan from key %q: %w", start, err))
			return
		}
		for isValid := seek(iterator); isValid; isValid = step(iterator) {
			value, err := iterator.ValueAndErr()
			if err != nil || !yield(string(iterator.Key()), parseItem(value)) {
				break
			}
		}
		if err := iterator.Close(); err != nil {
			v.fail(fmt.Errorf("scan from key %q: %w", start, err))
		}
	}
}
