package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/VictoriaMetrics/fastcache"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskFormat is the version of the keys and records on disk and in snapshots.
// Format 2 adds optional fields, so data of format 1 needs no migration. Format 3 stores moves
// with their links, and Scope.RecordsMoves marks the scopes that need no migration.
// Formats 4 and 5 add optional fields and records.
const diskFormat = 5

var (
	// ErrCorrupt reports stored state that cannot be decoded. See IsCorrupt.
	ErrCorrupt = errors.New("state is corrupt")
	// ErrNewerFormat reports data from a later release.
	ErrNewerFormat = errors.New("data was written by a newer causald; upgrade this replica")
	// ErrClosed reports a read after Close.
	ErrClosed = errors.New("state store is closed")
)

// IsCorrupt reports whether err means that the state directory is damaged.
func IsCorrupt(err error) bool { return errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err) }

// meta is the record that every merge rewrites.
type meta struct {
	Format       int    `cbor:"1,keyasint"`
	AppliedIndex uint64 `cbor:"2,keyasint"`
	Sequence     uint64 `cbor:"4,keyasint"`
	Epoch        uint64 `cbor:"5,keyasint"`
}

func (m meta) encode() []byte { return must(recordEncoder.Marshal(m)) }

var metaKey = joinKey(tableMeta)

func decodeMeta(encoded []byte) (meta, error) {
	var decoded meta
	if err := recordDecoder.Unmarshal(encoded, &decoded); err != nil {
		return meta{}, fmt.Errorf("%w: decode metadata: %w", ErrCorrupt, err)
	}
	if decoded.Format > diskFormat {
		return meta{}, fmt.Errorf("%w: state format is %d, and this causald reads %d", ErrNewerFormat, decoded.Format, diskFormat)
	}
	// The next write may use the current format, so it must not keep an older label.
	decoded.Format = diskFormat
	return decoded, nil
}

// Options configures a Store. Every field is optional.
type Options struct {
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// CacheSize and MemTableSize are in bytes.
	CacheSize    int64
	MemTableSize uint64
	Logger       *slog.Logger
	// OnCorruption is called when a read or a compaction finds damaged data.
	OnCorruption func(error)
}

// recordCacheDivisor gives a quarter of Options.CacheSize to readCache, and the rest to Pebble.
const recordCacheDivisor = 4

func (o Options) getCacheSize() int64 { return cmp.Or(o.CacheSize, 128<<20) }

// Store is one replica's copy of the state. Apply, OpenSnapshot and the
// installation of a snapshot run on one goroutine; the other methods are safe
// for concurrent use.
type Store struct {
	directory string
	options   *pebble.Options
	db        *pebble.DB
	// failure ends when an Apply, a merge or a flush has failed. Apply and Flush then return its cause.
	failure context.Context
	fail    context.CancelCauseFunc

	// writerMutex guards the fields of this group.
	writerMutex sync.Mutex
	meta        meta
	// recent ends with the overlay that takes new writes.
	recent      []*overlay
	lastMerge   chan struct{}
	overlaySize int
	decoded     command
	stages      stageCache

	publishMutex sync.Mutex
	current      atomic.Pointer[revision]
	merges       sync.WaitGroup
	openBases    sync.WaitGroup
	checkpoints  checkpoints
	cache        readCache

	// mergeBatch belongs to the running merge. Pebble's own pool would drop its buffer at each collection.
	mergeBatch *pebble.Batch

	listenersMutex sync.Mutex
	listeners      []*func(*Event)

	prepareInstall atomic.Pointer[SnapshotHook]
}

// Open opens or creates the store in directory.
func Open(directory string, options Options) (*Store, error) {
	store := &Store{directory: directory, options: buildPebbleOptions(options), overlaySize: defaultOverlaySize}
	store.failure, store.fail = context.WithCancelCause(context.Background())
	watchForDiskFailure(store.options, store.fail)
	var err error
	if store.db, err = pebble.Open(directory, store.options); err != nil {
		return nil, fmt.Errorf("open state in %s: %w", directory, classifyOpenError(err))
	}
	store.cache.store, store.cache.filterThreshold = store, defaultFilterThreshold
	store.cache.records = fastcache.New(int(options.getCacheSize() / recordCacheDivisor))
	store.current.Store(&revision{base: store.newBase(newMemoryIndex(), 0)})
	if err := errors.Join(store.removeStagedFiles(), store.Read(store.loadMemory)); err != nil {
		return nil, errors.Join(fmt.Errorf("load state from %s: %w", directory, err), store.Close())
	}
	store.resetOverlays(store.current.Load().base)
	return store, nil
}

// classifyOpenError marks err as corruption unless a system call failed for a
// reason such as permissions or space. Pebble does not mark a missing or
// truncated file itself.
func classifyOpenError(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT && errno != syscall.EIO {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

func buildPebbleOptions(options Options) *pebble.Options {
	const (
		defaultMemTableSize = 32 << 20
		filterBitsPerKey    = 10
	)
	logger := cmp.Or(options.Logger, slog.Default())
	built := &pebble.Options{
		FS:                          options.FS,
		CacheSize:                   options.getCacheSize() - options.getCacheSize()/recordCacheDivisor,
		MemTableSize:                cmp.Or(options.MemTableSize, defaultMemTableSize),
		MemTableStopWritesThreshold: 4,
		// The log asks for a flush every few seconds, and readCache spares most reads the many levels.
		L0CompactionThreshold: 24,
		L0StopWritesThreshold: 96,
		LBaseMaxBytes:         512 << 20,
		DisableWAL:            true,
		FormatMajorVersion:    pebble.FormatColumnarBlocks,
		Logger:                pebbleLogger{logger},
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			logger.Error("state is corrupt", "path", info.Path, "error", info.Details)
			if options.OnCorruption != nil {
				options.OnCorruption(fmt.Errorf("%w: %w", ErrCorrupt, info.Details))
			}
		}},
	}
	built.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey)
	// Otherwise Ingest leaves a snapshot's durability to the disabled write-ahead log.
	built.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Every release leaves tombstones, so these compactions would double the bytes written. See journal/lock-path.md.
	built.Experimental.TombstoneDenseCompactionThreshold = -1
	built.Experimental.SpanPolicyFunc = splitFilesAtLargeTables
	built.EnsureDefaults()
	return built
}

// splitFilesAtLargeTables ends Pebble's files around the tables that grow at their end. Otherwise a
// new file would span such a table's old keys, and each compaction of it would rewrite them.
func splitFilesAtLargeTables(firstKey []byte) (pebble.SpanPolicy, []byte, error) {
	for _, boundary := range []byte{tableChange, tableChange + 1, tableOutcome, tableOutbox} {
		if firstKey[0] < boundary {
			return pebble.SpanPolicy{}, []byte{boundary}, nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

// loadMemory fills the base of view, which nobody else has yet.
func (s *Store) loadMemory(view *View) (err error) {
	s.meta = meta{Format: diskFormat, Epoch: 1}
	for key, stored := range view.scanPebble(metaKey, joinKey(tableResidentEnd), ascending) {
		if key == metaKey {
			s.meta, err = decodeMeta(stored.encoded)
		} else {
			err = view.revision.memory.loadStored(key, stored)
		}
		if err != nil {
			return err
		}
	}
	view.revision.sequence, s.cache.newestSequence = s.meta.Sequence, s.meta.Sequence
	return nil
}

// resetOverlays makes whole, which is the state as of s.meta, current.
func (s *Store) resetOverlays(whole *base) {
	s.stages = stageCache{}
	s.recent = []*overlay{newOverlay(s.meta.Sequence, s.overlaySize)}
	s.publish(func(next *revision) { *next = revision{base: whole, overlays: slices.Clone(s.recent), meta: s.meta} })
}

// Read calls read with this replica's latest state, which may be behind the
// cluster's. A storage error takes precedence over the error from read.
func (s *Store) Read(read func(*View) error) error {
	current, err := s.acquireRevision()
	if err != nil {
		return err
	}
	defer current.release()
	view := &View{revision: current}
	return view.getError(read(view))
}

// Evaluate runs evaluate on this replica's latest state and returns the
// command to propose, or nil if it wrote nothing or failed.
func (s *Store) Evaluate(evaluate func(*Txn) error) ([]byte, error) {
	return s.evaluate(false, evaluate)
}

func (s *Store) evaluate(isCurrent bool, evaluate func(*Txn) error) ([]byte, error) {
	var encoded []byte
	err := s.Read(func(view *View) error {
		txn := newTxn(view, isCurrent)
		defer txn.close()
		if err := evaluate(txn); err != nil {
			return err
		}
		if built := txn.buildCommand(); built != nil {
			s.advanceReadSequence(built)
			encoded = built.encode()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return encoded, nil
}

// advanceReadSequence moves a large command to the current state, if all that it read is
// unchanged. A long evaluation outlasts the recent overlays, and every replica would
// otherwise read each of its keys from Pebble while all other commands wait.
func (s *Store) advanceReadSequence(built *command) {
	const minOperationCount, minAge = 1000, defaultOverlaySize / 8
	if len(built.operations) < minOperationCount || s.GetSequence()-built.readSequence < minAge {
		return
	}
	// After an error the command stays as it is, and Apply compares it.
	_ = s.Read(func(view *View) error {
		isChanged := func(expected operation) bool {
			return expected.isRequired && view.load(expected.key).version != expected.version
		}
		if !slices.ContainsFunc(built.operations, isChanged) && view.getError(nil) == nil {
			built.readSequence = view.GetSequence()
		}
		return nil
	})
}

func (s *Store) getMeta() meta {
	if current := s.current.Load(); current != nil {
		return current.meta
	}
	return meta{}
}

// GetAppliedIndex returns the index of the last applied log entry.
func (s *Store) GetAppliedIndex() uint64 { return s.getMeta().AppliedIndex }

// GetSequence returns the sequence number of the last accepted command.
func (s *Store) GetSequence() uint64 { return s.getMeta().Sequence }

// Close waits for running reads and closes the store. Commands applied since
// the last Flush may be missing when it is opened again.
func (s *Store) Close() error {
	s.merges.Wait()
	s.publishMutex.Lock()
	current := s.current.Swap(nil)
	s.publishMutex.Unlock()
	if current == nil {
		return nil
	}
	current.release()
	s.checkpoints.releaseAll()
	s.openBases.Wait()
	s.cache.close()
	return s.db.Close()
}

// pebbleLogger sends Pebble's messages to a structured log.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when it cannot continue safely.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	detail := fmt.Sprintf(format, arguments...)
	if slices.ContainsFunc(arguments, isDiskFailure) {
		l.logger.Error("exiting, because the disk is full or has failed; nothing acknowledged is lost", "error", detail)
		os.Exit(1)
	}
	panic("state store failed: " + detail)
}
