package pack

import (
	"bytes"
	"context"
	"crypto/sha1"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/memcache"
)

// File name extensions of a pack and of its index.
const (
	DataExtension  = ".pack"
	IndexExtension = ".idx"
)

const (
	// MaxDeltaDepth is the limit on the length of a delta chain, and the most that Git writes.
	MaxDeltaDepth = 4095
	// maxCachedSize is the size in bytes of the largest object that enters the BaseCache. A result
	// that shares its base is left out too, because rebuilding it copies only its changes.
	maxCachedSize      = 16 << 20
	cacheEntryOverhead = 128
)

type baseKey struct {
	fileSerial uint64
	offset     int64
}

type baseValue struct {
	objectType object.Type
	content    []byte
}

// BaseCache holds objects that deltas are likely to need, for any number of Files.
type BaseCache struct {
	entries memcache.Cache[baseKey, baseValue]
}

// NewBaseCache returns a cache of at most byteLimit bytes.
func NewBaseCache(byteLimit int64) *BaseCache {
	return &BaseCache{entries: otter.Must(&otter.Options[baseKey, baseValue]{
		MaximumWeight: uint64(byteLimit),
		Executor:      func(task func()) { task() }, // Evicting inline is cheaper than waking a goroutine.
		Weigher:       func(_ baseKey, value baseValue) uint32 { return uint32(len(value.content) + cacheEntryOverhead) },
	})}
}

var lastFileSerial atomic.Uint64

// File is a self-contained pack with its index. It needs no closing, and stays
// readable after its files are renamed or removed.
type File struct {
	serial       uint64
	pack         *mapping
	indexMapping *mapping
	index        *indexTables
	cache        *BaseCache
}

// Open maps the files pathStem+DataExtension and pathStem+IndexExtension. It
// returns a *FormatError if they are malformed or do not belong together.
func Open(pathStem string, cache *BaseCache) (_ *File, err error) {
	file, err := OpenDamaged(pathStem, cache)
	if err != nil {
		return nil, err
	}
	defer endAccess(file, beginAccess(), &err)
	objectCount, err := parsePackHeader(file.pack.data)
	if err != nil {
		return nil, err
	}
	if objectCount != file.index.getCount() || !bytes.HasSuffix(file.pack.data, file.index.packChecksum) {
		return nil, newFormatError(0, "object count or checksum differs from that in the index")
	}
	return file, nil
}

// OpenDamaged is Open that ignores the pack's header and checksum. The caller must verify what it reads.
func OpenDamaged(pathStem string, cache *BaseCache) (_ *File, err error) {
	file := &File{serial: lastFileSerial.Add(1), cache: cache}
	defer endAccess(file, beginAccess(), &err)
	if file.pack, err = mapFile(pathStem + DataExtension); err != nil {
		return nil, err
	}
	if file.indexMapping, err = mapFile(pathStem + IndexExtension); err != nil {
		return nil, err
	}
	if file.index, err = parseIndex(file.indexMapping.data); err != nil {
		return nil, &FormatError{Err: err}
	}
	if byteCount := len(file.pack.data); byteCount < packHeaderLength+checksumLength {
		return nil, newFormatError(0, "a pack of %d bytes has no room for its header and checksum", byteCount)
	}
	return file, nil
}

// GetObjectCount returns the number of objects.
func (f *File) GetObjectCount() int { return f.index.getCount() }

// GetByteCount returns the length of the pack.
func (f *File) GetByteCount() int64 { return int64(len(f.pack.data)) }

// FindOffset returns the offset of an object. An unreadable index has no objects.
func (f *File) FindOffset(id oid.ID) (offset int64, isFound bool) {
	var fault error
	defer endAccess(f, beginAccess(), &fault)
	return f.index.findOffset(id)
}

// VisitIDs calls visit with the ID of every object.
func (f *File) VisitIDs(visit func(oid.ID) error) (err error) {
	defer endAccess(f, beginAccess(), &err)
	for position := range f.index.getCount() {
		if err := visit(f.index.getID(position)); err != nil {
			return err
		}
	}
	return nil
}

// getBaseOffset returns the offset of the base of a delta that is depth steps into a chain.
func (f *File) getBaseOffset(header *entryHeader, depth int) (int64, error) {
	if depth >= MaxDeltaDepth {
		return 0, newFormatError(header.offset, "delta chain is longer than %d", MaxDeltaDepth)
	}
	if header.entryType == typeOffsetDelta {
		return header.baseOffset, nil
	}
	offset, isFound := f.index.findOffset(header.baseID)
	if !isFound {
		return 0, newFormatError(header.offset, "delta base %s is not in the pack", header.baseID)
	}
	return offset, nil
}

// GetType returns the type of the object at offset without inflating anything.
func (f *File) GetType(offset int64) (_ object.Type, err error) {
	defer endAccess(f, beginAccess(), &err)
	for depth := 0; ; depth++ {
		header, err := readEntryHeader(f.pack.data, offset)
		if err != nil || !header.isDelta() {
			return header.entryType, err
		}
		if offset, err = f.getBaseOffset(&header, depth); err != nil {
			return 0, err
		}
	}
}

// GetSize returns the length of the content of the object at offset.
func (f *File) GetSize(offset int64) (_ int64, err error) {
	defer endAccess(f, beginAccess(), &err)
	header, err := readEntryHeader(f.pack.data, offset)
	if err != nil || !header.isDelta() {
		return header.size, err
	}
	prefix, err := inflateEntry(f.pack.data, &header, delta.MaxHeaderLength)
	if err != nil {
		return 0, err
	}
	_, size, _, err := delta.ParseHeader(prefix)
	return size, err
}

// ReadPrefix returns the type of the object at offset and at least the first
// length bytes of its content, or all of it. The caller must not modify them.
func (f *File) ReadPrefix(offset, length int64) (_ object.Type, _ delta.Rope, err error) {
	defer endAccess(f, beginAccess(), &err)
	var deltas [][]byte
	var base baseValue
	for current := offset; ; {
		var isCached bool
		if base, isCached = f.cache.entries.GetIfPresent(baseKey{f.serial, current}); isCached {
			break
		}
		header, err := readEntryHeader(f.pack.data, current)
		if err != nil {
			return 0, delta.Rope{}, err
		}
		if !header.isDelta() && len(deltas) == 0 {
			content, err := inflateEntry(f.pack.data, &header, length)
			return header.entryType, delta.NewRope(content), err
		}
		data, err := inflateEntry(f.pack.data, &header, header.size)
		if err != nil {
			return 0, delta.Rope{}, err
		}
		if !header.isDelta() {
			base = baseValue{header.entryType, data}
			f.cacheObject(current, base)
			break
		}
		if current, err = f.getBaseOffset(&header, len(deltas)); err != nil {
			return 0, delta.Rope{}, err
		}
		deltas = append(deltas, data)
	}
	if len(deltas) == 0 {
		return base.objectType, delta.NewRope(base.content), nil
	}
	slices.Reverse(deltas)
	content, err := delta.NewRope(base.content).Apply(object.MaxBlobSize, deltas...)
	if err != nil {
		return 0, delta.Rope{}, &FormatError{Offset: offset, Err: err}
	}
	if content.GetPatchSize() == 0 {
		f.cacheObject(offset, baseValue{base.objectType, content.Bytes()})
	}
	return base.objectType, content, nil
}

func (f *File) cacheObject(offset int64, value baseValue) {
	if len(value.content) <= maxCachedSize {
		f.cache.entries.Set(baseKey{f.serial, offset}, value)
	}
}

// Verify checks the pack and the index against their checksums.
func (f *File) Verify(ctx context.Context) (err error) {
	defer endAccess(f, beginAccess(), &err)
	if err := verifyChecksum(ctx, f.indexMapping.data); err != nil {
		return fmt.Errorf("index: %w", err)
	}
	return verifyChecksum(ctx, f.pack.data)
}

// verifyChecksum checks that data ends with the SHA-1 of the bytes before it.
func verifyChecksum(ctx context.Context, data []byte) error {
	bodyLength := max(len(data)-checksumLength, 0)
	checksum := sha1.New()
	for chunk := range slices.Chunk(data[:bodyLength], ioBufferSize) {
		if err := ctx.Err(); err != nil {
			return err
		}
		checksum.Write(chunk)
	}
	if !bytes.Equal(checksum.Sum(nil), data[bodyLength:]) {
		return &FormatError{Offset: int64(bodyLength), Err: errors.New("checksum does not match the content")}
	}
	return nil
}
