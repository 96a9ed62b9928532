// Package lfslocal is the LFS store of one replica: its identity, its damaged and trashed copies, and the store that it has replaced.
package lfslocal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/objectdir"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
)

// ParallelStatCount hides the latency of an S3 store or a cold disk.
const ParallelStatCount = 16

// Config configures a Store.
type Config struct {
	// Name is this replica's name.
	Name  string
	Blobs blobstore.Store
	// IsCache means that Blobs may drop any object at any time.
	IsCache bool
	// Previous is the directory that held the LFS objects before Blobs became a bucket, or nil. It is only read.
	Previous    blobstore.Store
	Records     *lfsrecord.Reader
	Stores      *Registry
	Directories *objectdir.Monitor
	Notes       *objectnotes.File
	Peers       *peerset.Set
	Jobs        *background.Runner
	// AwaitPending returns once an upload of id that was acknowledged from memory is stored.
	AwaitPending func(ctx context.Context, repository string, id blobstore.ID)
	// ReportCorruption is called for a copy whose read has failed.
	ReportCorruption func(repository string, object blobstore.Object)
}

// Store is this replica's LFS store.
type Store struct {
	// TrashMutex is held by a garbage collection, which uses the trash.
	TrashMutex sync.Mutex

	name    string
	isCache bool
	// blobs is Config.Blobs behind purgeFilter, damageFilter, mountGuard and spoolIndex.
	blobs            blobstore.Store
	previous         blobstore.Store
	damageFilter     *damageFilter
	records          *lfsrecord.Reader
	stores           *Registry
	directories      *objectdir.Monitor
	notes            *objectnotes.File
	peers            *peerset.Set
	awaitPending     func(ctx context.Context, repository string, id blobstore.ID)
	reportCorruption func(repository string, object blobstore.Object)

	transfers     sync.Map // lfsrecord.Key -> chan struct{}, closed when the transfer ends
	spools        *spoolIndex
	copySyncSlot  *semaphore.Weighted
	verifications verifications
}

// NewStore returns the store, and notes whether it has replaced another.
func NewStore(ctx context.Context, config Config) *Store {
	s := &Store{
		name: config.Name, isCache: config.IsCache, previous: config.Previous, records: config.Records,
		stores: config.Stores, directories: config.Directories, notes: config.Notes, peers: config.Peers,
		awaitPending: config.AwaitPending, reportCorruption: config.ReportCorruption, copySyncSlot: semaphore.NewWeighted(1),
	}
	s.damageFilter = &damageFilter{Store: purgeFilter{config.Blobs, config.Records, s.CheckStoreIsExclusive}}
	s.verifications = verifications{jobs: config.Jobs, read: s.readWholeCopy, byKey: map[lfsrecord.Key]*verification{}}
	s.spools = &spoolIndex{Store: mountGuard{Store: s.damageFilter, local: s}}
	s.blobs = s.spools
	s.recordStoreLocation(ctx)
	return s
}

// GetBlobs returns the store through which every other package reads and writes. It hides damaged and purged copies, and
// refuses writes to a mount point without its volume.
func (s *Store) GetBlobs() blobstore.Store { return s.blobs }

// IsCache reports whether this is the store of a cache replica, which need not have any object.
func (s *Store) IsCache() bool { return s.isCache }

// StatLocalLFS returns the size of each object in the local store, or
// UnknownSize if it is absent or has another size than the one asked for.
func (s *Store) StatLocalLFS(ctx context.Context, repository string, objects []blobstore.Object) ([]int64, error) {
	sizes := slices.Repeat([]int64{lfsrecord.UnknownSize}, len(objects))
	group, ctx := errgroup.WithContext(ctx)
	for first := range min(ParallelStatCount, len(objects)) {
		group.Go(panics.Wrap(func() error {
			for index := first; index < len(objects); index += ParallelStatCount {
				s.awaitPending(ctx, repository, objects[index].ID)
				info, err := s.blobs.Stat(ctx, repository, objects[index].ID)
				if err != nil && !errors.Is(err, blobstore.ErrNotFound) {
					return err
				}
				if err == nil && (objects[index].Size == lfsrecord.UnknownSize || objects[index].Size == info.Size) {
					sizes[index] = info.Size
				}
			}
			return nil
		}))
	}
	return sizes, group.Wait()
}

// ListAbsentLFS returns the objects that the local store lacks.
func (s *Store) ListAbsentLFS(ctx context.Context, repository string, objects []blobstore.Object) ([]blobstore.Object, error) {
	sizes, err := s.StatLocalLFS(ctx, repository, objects)
	return lfsrecord.SelectByIndex(objects, func(index int) bool { return sizes[index] == lfsrecord.UnknownSize }), err
}

// OpenStoredLFS is OpenLFS for this replica's own store. A truncated copy counts as absent.
func (s *Store) OpenStoredLFS(
	ctx context.Context, repository string, id blobstore.ID,
) (io.ReadSeekCloser, int64, error) {
	recorded, err := s.records.ReadLFSRecords(repository, []blobstore.Object{{ID: id}})
	if err != nil {
		return nil, 0, err
	}
	content, size, err := s.OpenLocalLFS(ctx, repository, id)
	if err == nil && recorded[0].Size != lfsrecord.UnknownSize && recorded[0].Size != size {
		_ = content.Close()
		return nil, 0, fmt.Errorf("%w: %s has %d of %d bytes", blobstore.ErrNotFound, id, size, recorded[0].Size)
	}
	return content, size, err
}

// OpenLocalLFS opens the local copy so that reading it also checks it. A corrupt
// copy fails that read and is replaced, so the client's retry succeeds.
func (s *Store) OpenLocalLFS(ctx context.Context, repository string, id blobstore.ID) (io.ReadSeekCloser, int64, error) {
	s.awaitPending(ctx, repository, id)
	content, size, err := s.blobs.Open(ctx, repository, id)
	if err != nil {
		return nil, 0, err
	}
	object := blobstore.Object{ID: id, Size: size}
	return blobstore.NewVerifyingReader(object, content, func() {
		if ctx.Err() == nil {
			s.reportCorruption(repository, object)
		}
	}), size, nil
}

// ScanAbsentLFS merges the records with the store's listing, both in id order,
// and calls visit with batches of the objects that the listing lacks. A cache lacks none, since it needs none.
func (s *Store) ScanAbsentLFS(ctx context.Context, repository string, visit func([]blobstore.Object) error) error {
	if s.isCache {
		return nil
	}
	next, stop := iter.Pull2(s.blobs.List(ctx, repository))
	defer stop()
	var stored blobstore.Info
	hasMore := true
	for batch, err := range s.records.ScanLFSRecords(repository, blobstore.ID{}) {
		var absent []blobstore.Object
		for _, object := range batch {
			for hasMore && err == nil && slices.Compare(stored.ID[:], object.ID[:]) < 0 {
				stored, err, hasMore = next()
			}
			if stored.Object != object {
				absent = append(absent, object)
			}
		}
		if err == nil && len(absent) > 0 {
			err = visit(absent)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ErrNoSource is the result of a fetch that has nowhere to copy from.
var ErrNoSource = errors.New("the LFS object has no known copy")

// RestoreLocalCopy puts an object into the local store without a peer, or returns ErrNoSource.
func (s *Store) RestoreLocalCopy(ctx context.Context, repository string, id blobstore.ID) error {
	if s.damageFilter.recheckCopy(ctx, repository, id) {
		return nil
	}
	if err := s.restoreFromTrash(ctx, repository, id); !errors.Is(err, ErrNoSource) {
		return err
	}
	if err := s.CopyFromPreviousStore(ctx, repository, id); !errors.Is(err, ErrNoSource) {
		return err
	}
	return s.copyFromBackup(ctx, repository, id)
}

// objectOpener is the reading part of a blobstore.Store.
type objectOpener interface {
	Open(ctx context.Context, namespace string, id blobstore.ID) (io.ReadSeekCloser, int64, error)
}

// copyIntoStore copies an object of repository from a namespace of source. The error is ErrNoSource if it is
// absent or corrupt there.
func (s *Store) copyIntoStore(ctx context.Context, source objectOpener, namespace, repository string, id blobstore.ID) error {
	content, size, err := source.Open(ctx, namespace, id)
	if err == nil {
		defer content.Close()
		err = blobstore.PutObject(ctx, s.blobs, repository, blobstore.Object{ID: id, Size: size}, content)
	}
	if errors.Is(err, blobstore.ErrNotFound) || errors.Is(err, blobstore.ErrInvalidContent) {
		return ErrNoSource
	}
	return err
}
