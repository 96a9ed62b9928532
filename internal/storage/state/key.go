package state

import (
	"encoding/binary"
	"fmt"
	"iter"
	"strings"

	"github.com/fxamacker/cbor/v2"
)

// Reader is a source of records: a *View or a *Txn.
type Reader interface {
	load(key string) item
	fail(err error)
}

// item is a key's version and value. When the key exists, at least one of
// encoded and decoded is set.
type item struct {
	version uint64
	encoded []byte
	decoded any // a pointer to the table's record type
	// file, if set, contains decoded.
	file *VersionedFile
}

func (i item) exists() bool { return i.encoded != nil || i.decoded != nil }

// Key names one record of type T.
type Key[T any] struct{ raw string }

// Get returns the record and whether it exists. A storage error is reported by
// the call that supplied reader.
func (k Key[T]) Get(reader Reader) (T, bool) {
	return decodeItem[T](reader, k.raw, reader.load(k.raw))
}

// GetVersion returns the sequence number of the command that last wrote the
// record, or 0 if there is none. It ignores a Txn's own writes.
func (k Key[T]) GetVersion(reader Reader) uint64 { return reader.load(k.raw).version }

// Require makes txn commit only if the record is unchanged.
func (k Key[T]) Require(txn *Txn) { txn.require(k.raw) }

// Put writes the record when txn commits.
func (k Key[T]) Put(txn *Txn, record T) { txn.write(k.raw, operationPut, &record) }

// Delete removes the record when txn commits.
func (k Key[T]) Delete(txn *Txn) { txn.write(k.raw, operationDelete, nil) }

// Range names the records of type T whose keys are in [start, end).
type Range[T any] struct {
	start, end string
	// isGroup means that start is the getKeyGroup of every key in the range.
	isGroup bool
}

func newRange[T any](prefix string) Range[T] {
	return Range[T]{start: prefix, end: getPrefixEnd(prefix)}
}

func newGroupRange[T any](prefix string) Range[T] {
	return Range[T]{start: prefix, end: getPrefixEnd(prefix), isGroup: true}
}

func (r Range[T]) hasKey(key string) bool { return r.start <= key && key < r.end }

// After returns the part of the range above key.
func (r Range[T]) After(key Key[T]) Range[T] {
	return Range[T]{start: max(r.start, key.raw+"\x00"), end: r.end}
}

// Scan yields the records in key order. A scan is not part of any read set.
func (r Range[T]) Scan(view *View) iter.Seq[T] {
	return func(yield func(T) bool) {
		scan := view.scan
		if r.isGroup {
			scan = view.scanGroup
		}
		for key, found := range scan(r.start, r.end) {
			if record, ok := decodeItem[T](view, key, found); !ok || !yield(record) {
				return
			}
		}
	}
}

// IsEmpty reports whether the range has no record.
func (r Range[T]) IsEmpty(view *View) bool {
	for range view.scan(r.start, r.end) {
		return false
	}
	return true
}

func decodeItem[T any](reader Reader, key string, found item) (record T, ok bool) {
	if found.decoded != nil {
		return *found.decoded.(*T), true
	}
	if found.encoded == nil {
		return record, false
	}
	decoded := new(T) // A pointer to record would put it on the heap in every call.
	if err := recordDecoder.Unmarshal(found.encoded, decoded); err != nil {
		reader.fail(fmt.Errorf("%w: decode record %q: %w", ErrCorrupt, key, err))
		return record, false
	}
	return *decoded, true
}

// Git allows any bytes in paths and ref names, so strings need not be UTF-8.
var recordDecoder = must(cbor.DecOptions{
	UTF8:             cbor.UTF8DecodeInvalid,
	MaxArrayElements: 1 << 24,
	MaxMapPairs:      1 << 24,
}.DecMode())

var recordEncoder = must(cbor.EncOptions{Time: cbor.TimeUnix, Sort: cbor.SortCanonical}.EncMode())

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// joinKey builds a key from NUL-terminated components. Only the last component
// of a key may itself contain a NUL.
func joinKey(table byte, components ...string) string {
	length := 1
	for _, component := range components {
		length += len(component) + 1
	}
	var key strings.Builder
	key.Grow(length)
	key.WriteByte(table)
	for _, component := range components {
		key.WriteString(component)
		key.WriteByte(0)
	}
	return key.String()
}

// splitKey returns the first count components of a key from joinKey.
func splitKey(key string, count int) []string {
	return strings.SplitN(key[1:], "\x00", count+1)[:count]
}

// measureComponents returns the length of a key from joinKey up to the end of its first count components.
func measureComponents(key string, count int) int {
	length := 1
	for range count {
		length += strings.IndexByte(key[length:], 0) + 1
	}
	return length
}

// replaceTable requires a table below 0x80.
func replaceTable(key string, table byte) string { return string(rune(table)) + key[1:] }

// encodeNumber returns a string that sorts as number does.
func encodeNumber(number uint64) string {
	var encoded [numberSize]byte
	binary.BigEndian.PutUint64(encoded[:], number)
	return string(encoded[:])
}

func decodeNumber(encoded string) uint64 { return binary.BigEndian.Uint64([]byte(encoded[:8])) }

// getPrefixEnd returns the lowest key above every key that starts with prefix.
func getPrefixEnd(prefix string) string {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return string(end)
}
