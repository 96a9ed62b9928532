package blobstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/storage/durable"
)

const (
	directoryMode = 0o700
	spoolsName    = "incoming"

	// syncSegmentSize is how many bytes a Put writes between fsyncs. Syncing as
	// it goes overlaps the disk with the network, and bounds the dirty pages that
	// an fsync of the Raft log on the same disk can have to wait for.
	syncSegmentSize = 8 << 20
	// writebackSegmentSize is how many of those bytes go to the device at once.
	writebackSegmentSize = 512 << 10
)

// Directory is a Store on a local file system, used by one process at a time.
type Directory struct {
	root string
	id   string
	// shards is indexed by the first byte of an id.
	shards [256]shardState
	// syncedNamespaces has, as keys, the namespaces whose own directory entry this process has made durable.
	syncedNamespaces sync.Map
	syncPaths        func(paths ...string) error
}

// shardState hides a renamed file from Stat until its path is durable.
type shardState struct {
	mu sync.RWMutex
	// isSynced has the namespaces in which this process has synced the shard's
	// directory since its last change. Elsewhere a killed process or a failed sync
	// may have left names that are visible and would not survive a power loss.
	isSynced map[string]bool
}

// OpenDirectory opens the store at root, creating it if necessary.
func OpenDirectory(root string) (*Directory, error) {
	if err := resetSpoolDirectory(filepath.Join(root, spoolsName)); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(root, objectsName), directoryMode); err != nil {
		return nil, err
	}
	manifestPath := filepath.Join(root, manifestName)
	data, err := os.ReadFile(manifestPath)
	// A damaged manifest costs only the store's id, which peers learn again.
	if errors.Is(err, fs.ErrNotExist) || err == nil && !json.Valid(data) {
		data = generateManifest()
		err = renameio.WriteFile(manifestPath, data, 0o600)
	}
	if err := errors.Join(err, durable.SyncPaths(root, filepath.Dir(root))); err != nil {
		return nil, err
	}
	id, err := parseManifest(data)
	if err != nil {
		return nil, fmt.Errorf("open LFS store %s: %w", root, err)
	}
	store := &Directory{root: root, id: id, syncPaths: durable.SyncPathsConcurrently}
	for index := range store.shards {
		store.shards[index].isSynced = map[string]bool{}
	}
	return store, nil
}

// GetID implements Store.
func (d *Directory) GetID(context.Context) (string, error) { return d.id, nil }

// DirectoryLocation is the location of every Directory, because a data directory may be moved.
const DirectoryLocation = "the data directory"

// GetLocation implements Store.
func (d *Directory) GetLocation() string { return DirectoryLocation }

// GetMaxDeleteDelay implements Store.
func (d *Directory) GetMaxDeleteDelay() time.Duration { return 0 }

// GetPath returns the name of the file that holds an object.
func (d *Directory) GetPath(namespace string, id ID) string {
	return filepath.Join(d.root, formatObjectKey(namespace, id))
}

// CreateSpool implements Store.
func (d *Directory) CreateSpool(object Object) (*Spool, error) {
	return createSpool(filepath.Join(d.root, spoolsName), object)
}

// Put implements Store. The spool file becomes the object's file.
func (d *Directory) Put(ctx context.Context, namespace string, spool *Spool, body io.Reader) error {
	if err := checkNamespaces(namespace); err != nil {
		return err
	}
	var syncs errgroup.Group
	syncs.SetLimit(1)
	err := spool.fill(ctx, body, writebackSegmentSize, func(segment *io.SectionReader) error {
		_, offset, length := segment.Outer()
		end := offset + length
		if end > writebackSegmentSize {
			if err := durable.AdvanceWriteback(spool.file); err != nil {
				return err
			}
		}
		if end == spool.object.Size || end%syncSegmentSize == 0 {
			syncs.Go(func() error { return runGated(ctx, spool.file.Sync) })
		}
		return nil
	})
	if err := errors.Join(err, syncs.Wait()); err != nil {
		return err
	}
	return runGated(ctx, func() error { return d.renameDurably(spool.file.Name(), namespace, spool.object.ID) })
}

func (d *Directory) renameDurably(sourcePath, namespace string, id ID) error {
	shard := &d.shards[id[0]]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if err := d.renameIntoShard(sourcePath, namespace, id); err != nil {
		return err
	}
	return d.syncShard(namespace, id)
}

// renameIntoShard requires the shard's write lock.
func (d *Directory) renameIntoShard(sourcePath, namespace string, id ID) error {
	shard, path := &d.shards[id[0]], d.GetPath(namespace, id)
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		delete(shard.isSynced, namespace)
		if _, err := os.Stat(filepath.Join(d.root, objectsName, namespace)); err != nil {
			d.syncedNamespaces.Delete(namespace)
		}
		if err := os.MkdirAll(filepath.Dir(path), directoryMode); err != nil {
			return err
		}
	}
	return os.Rename(sourcePath, path)
}

// syncShard makes the path of an object durable. It requires the shard's write lock.
func (d *Directory) syncShard(namespace string, id ID) error {
	shard, shardPath := &d.shards[id[0]], filepath.Dir(d.GetPath(namespace, id))
	paths := []string{shardPath}
	if !shard.isSynced[namespace] {
		paths = append(paths, filepath.Dir(shardPath))
	}
	if _, isSynced := d.syncedNamespaces.Load(namespace); !isSynced {
		paths = append(paths, filepath.Join(d.root, objectsName))
	}
	err := d.syncPaths(paths...)
	if err == nil {
		d.syncedNamespaces.Store(namespace, true)
	}
	shard.isSynced[namespace] = err == nil
	return err
}

func translateFileError(err error, id ID) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s", ErrNotFound, id)
	}
	return err
}

// Stat implements Store.
func (d *Directory) Stat(_ context.Context, namespace string, id ID) (Info, error) {
	if err := checkNamespaces(namespace); err != nil {
		return Info{}, err
	}
	shard := &d.shards[id[0]]
	shard.mu.RLock()
	file, err := os.Stat(d.GetPath(namespace, id))
	isSynced := shard.isSynced[namespace]
	shard.mu.RUnlock()
	if err == nil && !isSynced {
		shard.mu.Lock()
		defer shard.mu.Unlock()
		if !shard.isSynced[namespace] {
			err = d.syncShard(namespace, id)
		}
	}
	if err != nil {
		return Info{}, translateFileError(err, id)
	}
	return Info{Object: Object{ID: id, Size: file.Size()}, ModifiedAt: file.ModTime()}, nil
}

// Open implements Store.
func (d *Directory) Open(_ context.Context, namespace string, id ID) (io.ReadSeekCloser, int64, error) {
	if err := checkNamespaces(namespace); err != nil {
		return nil, 0, err
	}
	file, err := os.Open(d.GetPath(namespace, id))
	if err != nil {
		return nil, 0, translateFileError(err, id)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// Move implements Store.
func (d *Directory) Move(_ context.Context, source, destination string, id ID) error {
	if err := checkNamespaces(source, destination); err != nil {
		return err
	}
	return translateFileError(d.renameDurably(d.GetPath(source, id), destination, id), id)
}

// Delete implements Store.
func (d *Directory) Delete(_ context.Context, namespace string, id ID) error {
	if err := checkNamespaces(namespace); err != nil {
		return err
	}
	if err := os.Remove(d.GetPath(namespace, id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// List implements Store. It holds one shard's file names in memory at a time.
func (d *Directory) List(ctx context.Context, namespace string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		if err := checkNamespaces(namespace); err != nil {
			yield(Info{}, err)
			return
		}
		visit := func(_ string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if id, err := ParseID(entry.Name()); err == nil && !entry.IsDir() {
				info, err := d.Stat(ctx, namespace, id)
				if !errors.Is(err, ErrNotFound) && (!yield(info, err) || err != nil) {
					return fs.SkipAll
				}
			}
			return ctx.Err()
		}
		err := filepath.WalkDir(filepath.Join(d.root, objectsName, namespace), visit)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield(Info{}, err)
		}
	}
}

// DeleteAbandonedUploads implements Store. There are never any: a failed Put
// removes its spool, and OpenDirectory removes those of a crashed process.
func (d *Directory) DeleteAbandonedUploads(context.Context, time.Time) (int, error) { return 0, nil }
