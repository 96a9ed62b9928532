package blobstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"causal.example/causal/internal/storage/diskspace"
)

const (
	// MinResumableSize is the size below which an interrupted Put keeps nothing.
	MinResumableSize = 1 << 20
	// Each partial object holds a file descriptor. Above these limits the oldest is dropped.
	maxPartialCountPerOwner = 32
	maxPartialCount         = 2048
)

// ErrPrefixMissing reports an offset beyond the bytes that are kept of an object.
var ErrPrefixMissing = errors.New("the replica lacks the bytes before the offset")

// PartialKey names what one sender has sent of an object. Nobody can resume on, or spoil, the bytes of another owner.
type PartialKey struct {
	Namespace, Owner string
	Object           Object
}

// Partials keeps the prefixes that interrupted Puts have received, so that a later Put needs only the rest.
// A prefix is unverified, and is hashed again with the rest. It is an open file without a name, so it ends with the process.
type Partials struct {
	lifetime time.Duration

	mutex sync.Mutex
	// active has the spool files of running Puts. A sender can resume on one before its dead connection has timed out.
	active map[*os.File]PartialKey
	idle   map[PartialKey]*idlePrefix
}

type idlePrefix struct {
	file      *os.File
	size      int64
	createdAt time.Time
	timer     *time.Timer
}

// spoolObserverKey is the context key of a func(*Spool), which a Put calls before it reads its body.
type spoolObserverKey struct{}

// NewPartials returns an empty table, whose prefixes expire after lifetime.
func NewPartials(lifetime time.Duration) *Partials {
	return &Partials{lifetime: lifetime, active: map[*os.File]PartialKey{}, idle: map[PartialKey]*idlePrefix{}}
}

// GetOffset returns the highest offset from which a Put for key can resume.
func (p *Partials) GetOffset(key PartialKey) int64 {
	_, size := p.findLongestPrefix(key)
	return size
}

func (p *Partials) findLongestPrefix(key PartialKey) (longest *os.File, size int64) {
	if key.Object.Size < MinResumableSize {
		return nil, 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if idle := p.idle[key]; idle != nil {
		longest, size = idle.file, idle.size
	}
	for file, activeKey := range p.active {
		if activeKey == key && getFileSize(file) > size {
			longest, size = file, getFileSize(file)
		}
	}
	return longest, size
}

func getFileSize(file *os.File) int64 {
	info, err := file.Stat()
	if err != nil {
		return 0
	}
	return info.Size()
}

// Resume calls put with the first offset bytes that are kept for key, followed by rest. put must pass its context and
// that content to a Store's Put. If put fails before the content has ended, the bytes so far are kept.
func (p *Partials) Resume(
	ctx context.Context, key PartialKey, offset int64, rest io.Reader, put func(context.Context, io.Reader) error,
) (err error) {
	defer func() { p.DropIfDiskIsFull(err) }()
	prefix, prefixSize := p.findLongestPrefix(key)
	if offset < 0 || offset > prefixSize {
		return fmt.Errorf("%w: offset is %d, and it has %d bytes of LFS object %s", ErrPrefixMissing, offset, prefixSize, key.Object.ID)
	}
	if key.Object.Size < MinResumableSize {
		return put(ctx, rest)
	}
	if offset > 0 {
		rest = io.MultiReader(prefixReader{io.NewSectionReader(prefix, 0, offset)}, rest)
	}
	var received *os.File
	defer func() { p.finishPut(key, received, err) }()
	return put(context.WithValue(ctx, spoolObserverKey{}, func(spool *Spool) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if received == nil {
			// A descriptor of its own outlasts the spool. Without one, the Put is only not resumable.
			if received, _ = os.Open(spool.file.Name()); received != nil {
				p.active[received] = key
			}
		}
	}), rest)
}

// prefixReader reports a prefix that was dropped during its use as ErrPrefixMissing.
type prefixReader struct{ prefix io.Reader }

func (r prefixReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.prefix.Read(buffer)
	if errors.Is(err, os.ErrClosed) {
		err = ErrPrefixMissing
	}
	return byteCount, err
}

// finishPut keeps received, which may be nil, if it is the longest prefix that can still become the object.
func (p *Partials) finishPut(key PartialKey, received *os.File, putError error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, isActive := p.active[received]
	delete(p.active, received)
	switch size := getFileSize(received); {
	case putError == nil || size >= key.Object.Size:
		// The whole content was either stored or wrong, and the prefix may be the cause.
		p.dropIdle(func(other PartialKey) bool { return other == key })
	case isActive && size > 0 && (p.idle[key] == nil || p.idle[key].size < size):
		p.addIdle(key, &idlePrefix{file: received, size: size, createdAt: time.Now()})
		return
	}
	go received.Close() // See dropIdle. Close accepts nil.
}

// addIdle requires mutex.
func (p *Partials) addIdle(key PartialKey, prefix *idlePrefix) {
	p.dropIdle(func(other PartialKey) bool { return other == key })
	prefix.timer = time.AfterFunc(p.lifetime, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.dropIdle(func(other PartialKey) bool { return p.idle[other] == prefix })
	})
	p.idle[key] = prefix
	keys, maxCount := p.listIdleKeys(func(other PartialKey) bool { return other.Owner == key.Owner }), maxPartialCountPerOwner
	if len(keys) <= maxCount {
		keys, maxCount = p.listIdleKeys(func(PartialKey) bool { return true }), maxPartialCount
	}
	if len(keys) > maxCount {
		p.dropIdle(func(other PartialKey) bool { return other == keys[maxCount] })
	}
}

// listIdleKeys returns the newest first. It requires mutex.
func (p *Partials) listIdleKeys(isListed func(PartialKey) bool) (keys []PartialKey) {
	for key := range p.idle {
		if isListed(key) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(first, second PartialKey) int { return p.idle[second].createdAt.Compare(p.idle[first].createdAt) })
	return keys
}

// dropIdle requires mutex.
func (p *Partials) dropIdle(isDropped func(PartialKey) bool) {
	for key, prefix := range p.idle {
		if isDropped(key) {
			prefix.timer.Stop()
			// Closing the last descriptor frees the blocks, which takes seconds for a large file.
			go prefix.file.Close()
			delete(p.idle, key)
		}
	}
}

// LimitSize drops the oldest prefixes of kept.Owner, other than kept, until they have at most maxSize bytes.
func (p *Partials) LimitSize(kept PartialKey, maxSize int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, key := range p.listIdleKeys(func(key PartialKey) bool { return key.Owner == kept.Owner && key != kept }) {
		if maxSize -= p.idle[key].size; maxSize < 0 {
			p.dropIdle(func(other PartialKey) bool { return other == key })
		}
	}
}

// DropIfDiskIsFull discards all prefixes if err reports a full disk. They have no names, so an admin could not free their space.
func (p *Partials) DropIfDiskIsFull(err error) {
	if diskspace.IsFull(err) {
		p.Drop(func(PartialKey) bool { return true })
	}
}

// Drop discards the prefixes for which isDropped reports true, also those of running Puts.
func (p *Partials) Drop(isDropped func(PartialKey) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dropIdle(isDropped)
	maps.DeleteFunc(p.active, func(_ *os.File, key PartialKey) bool { return isDropped(key) })
}
