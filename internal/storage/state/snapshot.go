package state

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/oid"
)

// A snapshot is an S2 stream, which has checksums, of frames in key order. The
// first is the meta record with the format version, and an empty key ends it.

const stagedFilePrefix = "staged-snapshot-"

// SnapshotHook runs before a received snapshot may be installed. roots maps
// each repository to the tips and retired tips that the snapshot names. It
// also runs earlier, during the transfer, with the tips alone.
type SnapshotHook func(ctx context.Context, roots map[string][]oid.ID) error

// SetSnapshotHook registers the function that fetches a snapshot's Git objects.
// Installing a snapshot discards log entries, which may hold this replica's
// only copy of an inline pack, so the objects must be stored first.
func (s *Store) SetSnapshotHook(hook SnapshotHook) { s.prepareInstall.Store(&hook) }

// OpenSnapshot returns the current state as a stream for another replica.
func (s *Store) OpenSnapshot() (consensus.Snapshot, error) {
	current, err := s.acquireRevision()
	if err != nil {
		return nil, err
	}
	return &openSnapshot{view: View{revision: current}}, nil
}

type openSnapshot struct{ view View }

func (o *openSnapshot) GetIndex() uint64 { return o.view.revision.meta.AppliedIndex }

func (o *openSnapshot) WriteTo(destination io.Writer) (int64, error) {
	return o.view.WriteTo(destination)
}

func (o *openSnapshot) Close() error {
	o.view.revision.release()
	return nil
}

// WriteTo writes the view as a snapshot, and returns its size before compression.
func (v *View) WriteTo(destination io.Writer) (int64, error) {
	compressor := s2.NewWriter(destination, s2.WriterConcurrency(1))
	var size int64
	var frame []byte
	for key, stored := range v.scanTables(tableMeta, tableOutbox+1) {
		frame = appendFrame(frame[:0], key, stored)
		if _, err := compressor.Write(frame); err != nil {
			return size, fmt.Errorf("write snapshot: %w", err)
		}
		size += int64(len(frame))
	}
	if err := v.getError(nil); err != nil {
		return size, err
	}
	_, err := compressor.Write([]byte{0})
	return size, errors.Join(err, compressor.Close())
}

// stagedSnapshot is a received snapshot: one table file that deletes all
// replicated keys and adds its own, so that ingesting it is atomic.
type stagedSnapshot struct {
	store  *Store
	path   string
	meta   meta
	memory memoryIndex
	roots  map[string][]oid.ID
}

// StageSnapshot stores a snapshot beside the state, without affecting it.
func (s *Store) StageSnapshot(ctx context.Context, source io.Reader) (consensus.StagedSnapshot, error) {
	hook := s.prepareInstall.Load()
	// The refs come first and reach nearly every Git object, so their fetch overlaps the rest of the stream.
	var prefetch sync.WaitGroup
	defer prefetch.Wait()
	prefetchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	staged, err := s.stage(source, func(tips map[string][]oid.ID) {
		if hook != nil {
			// The call below repeats a failed fetch and reports its error.
			prefetch.Go(func() { _ = (*hook)(prefetchContext, tips) })
		}
	})
	if err != nil {
		return nil, err
	}
	prefetch.Wait()
	if hook != nil {
		if err := (*hook)(ctx, staged.roots); err != nil {
			staged.Discard()
			return nil, fmt.Errorf("fetch the Git objects of a snapshot: %w", err)
		}
	}
	return staged, nil
}

// Restore replaces the state with a snapshot from a backup. The new epoch is
// above the snapshot's and at least minimumEpoch, which tells two restores of
// one backup apart.
func (s *Store) Restore(source io.Reader, minimumEpoch uint64) error {
	staged, err := s.stage(source, nil)
	if err != nil {
		return err
	}
	if err := staged.Install(); err != nil {
		return err
	}
	return s.RaiseEpoch(minimumEpoch)
}

// GetEpoch returns the epoch. It must not run concurrently with a change of the state.
func (s *Store) GetEpoch() uint64 { return s.meta.Epoch }

// EditInitialState durably applies the writes of edit. Like RaiseEpoch, it bypasses the log.
func (s *Store) EditInitialState(edit func(*Txn)) error {
	return s.TryEditInitialState(func(txn *Txn) error {
		edit(txn)
		return nil
	})
}

// TryEditInitialState is EditInitialState, and applies nothing if edit fails.
func (s *Store) TryEditInitialState(edit func(*Txn) error) error {
	command, err := s.Evaluate(edit)
	if err != nil || command == nil {
		return err
	}
	// The index stays, since a recovery keeps the state within the range of its log.
	if _, err := s.Apply(s.GetAppliedIndex(), [][]byte{command}); err != nil {
		return err
	}
	_, err = s.Flush()
	return err
}

// tipsHandler receives the tips of a snapshot's refs, by repository, as soon as all are read. It may be nil.
type tipsHandler func(tips map[string][]oid.ID)

func (s *Store) stage(source io.Reader, onTips tipsHandler) (*stagedSnapshot, error) {
	staged := &stagedSnapshot{
		store: s, path: s.options.FS.PathJoin(s.directory, stagedFilePrefix+rand.Text()),
		memory: newMemoryIndex(), roots: map[string][]oid.ID{},
	}
	file, err := s.options.FS.Create(staged.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("stage snapshot: %w", err)
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(0, s.db.TableFormat()))
	err = staged.copyFrames(bufio.NewReader(newSnapshotReader(source)), table, onTips)
	if err := errors.Join(err, table.Close()); err != nil {
		staged.Discard()
		return nil, fmt.Errorf("stage snapshot: %w", err)
	}
	return staged, nil
}

// newSnapshotReader decompresses source. It refuses the chunk types that S2 skips without
// a checksum: a snapshot has none, and one flipped bit turns a data chunk into one.
func newSnapshotReader(source io.Reader) io.Reader {
	const firstSkippableType, lastSkippableType uint8 = 0x80, 0xfd
	var options []s2.ReaderOption
	for chunkType := firstSkippableType; chunkType <= lastSkippableType; chunkType++ {
		options = append(options, s2.ReaderSkippableCB(chunkType, func(io.Reader) error {
			return fmt.Errorf("chunk type %#x is invalid", chunkType)
		}))
	}
	return s2.NewReader(source, options...)
}

func (s *stagedSnapshot) copyFrames(source *bufio.Reader, table *sstable.Writer, onTips tipsHandler) error {
	if err := table.DeleteRange([]byte{tableMeta}, []byte{tableLocalStart}); err != nil {
		return err
	}
	s.meta = meta{Format: diskFormat, Epoch: 1}
	var key, value []byte
	for {
		var err error
		if key, err = readFrameField(source, key); err != nil {
			return err
		}
		if len(key) == 0 {
			return s.finishTable(source, table)
		}
		if key[0] > tableRef && onTips != nil {
			onTips(s.cloneRoots())
			onTips = nil
		}
		if value, err = readFrameField(source, value); err != nil {
			return err
		}
		if len(value) < versionSize {
			return fmt.Errorf("value of key %q has only %d bytes", key, len(value))
		}
		if err := errors.Join(s.loadStored(string(key), parseItem(value)), table.Set(key, value)); err != nil {
			return err
		}
	}
}

// finishTable checks that source ends after its last frame. It also deletes the local packs of commands after
// the snapshot: they are from another history, and would hide the packs that reuse their sequence numbers.
func (s *stagedSnapshot) finishTable(source *bufio.Reader, table *sstable.Writer) error {
	if _, err := source.ReadByte(); !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("snapshot is damaged: it does not end after its last frame"), err)
	}
	prefix := joinKey(tableOutbox)
	return table.DeleteRange([]byte(prefix+encodeNumber(s.meta.Sequence+1)), []byte(getPrefixEnd(prefix)))
}

func (s *stagedSnapshot) cloneRoots() map[string][]oid.ID {
	cloned := map[string][]oid.ID{}
	for repository, roots := range s.roots {
		cloned[repository] = slices.Clone(roots)
	}
	return cloned
}

func readFrameField(source *bufio.Reader, buffer []byte) ([]byte, error) {
	length, err := binary.ReadUvarint(source)
	if err != nil {
		return nil, fmt.Errorf("snapshot is truncated or damaged: %w", err)
	}
	if length > MaxCommandSize {
		return nil, fmt.Errorf("snapshot field has %d bytes; the limit is %d", length, MaxCommandSize)
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	if _, err := io.ReadFull(source, buffer); err != nil {
		return nil, fmt.Errorf("snapshot is truncated or damaged: %w", err)
	}
	return buffer, nil
}

func (s *stagedSnapshot) loadStored(key string, stored item) (err error) {
	var root oid.ID
	switch key[0] {
	case tableMeta:
		s.meta, err = decodeMeta(stored.encoded)
		return err
	case tableRef:
		var ref Ref
		err = recordDecoder.Unmarshal(stored.encoded, &ref)
		root = ref.Tip
	case tableRetiredTip:
		err = recordDecoder.Unmarshal(stored.encoded, &root)
	}
	if !root.IsZero() {
		repository := splitKey(key, 1)[0]
		s.roots[repository] = append(s.roots[repository], root)
	}
	return errors.Join(err, s.memory.loadStored(key, stored))
}

// Install atomically and durably replaces the state. Open views are unaffected.
func (s *stagedSnapshot) Install() error {
	store := s.store
	store.writerMutex.Lock()
	defer store.writerMutex.Unlock()
	// The snapshot does not replace the outbox, of which the overlays hold a part.
	if err := store.waitForMerge(store.sealOverlay()); err != nil {
		return err
	}
	store.cache.mutex.Lock()
	defer store.cache.mutex.Unlock()
	if err := store.db.Ingest(context.Background(), []string{s.path}); err != nil {
		return fmt.Errorf("install snapshot: %w", err)
	}
	store.meta = s.meta
	store.cache.reset(s.meta.Sequence)
	store.resetOverlays(store.newBase(s.memory, s.meta.Sequence))
	store.notifyListeners(&Event{IsReset: true, HasPacks: true})
	return nil
}

// Discard deletes the staged file. Open deletes one that this fails to.
func (s *stagedSnapshot) Discard() { _ = s.store.options.FS.Remove(s.path) }

func (s *Store) removeStagedFiles() error {
	names, err := s.options.FS.List(s.directory)
	for _, name := range names {
		if strings.HasPrefix(name, stagedFilePrefix) {
			err = errors.Join(err, s.options.FS.Remove(s.options.FS.PathJoin(s.directory, name)))
		}
	}
	return err
}

var _ consensus.StateMachine = (*Store)(nil)
