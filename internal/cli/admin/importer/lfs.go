package importer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/client"
	"causal.example/causal/internal/git/lfspointer"
)

// lfsBatchSize is the number of objects in one batch request. The server stores and forwards the small objects of
// such a batch in groups, and not each in a round trip of its own.
const lfsBatchSize = 1000

// Up to maxGroupCount objects of at most maxGroupedSize bytes share a request, since each request takes a round trip.
const maxGroupCount, maxGroupedSize = 64, 64 << 10

// walkLFSObjects calls visit with the objects in a git-lfs object directory, at most lfsBatchSize at a time.
// It keeps no list of them, so its memory is independent of their number.
func walkLFSObjects(directory string, visit func(batch []client.Object) error) error {
	var batch []client.Object
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if path == "." && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil || entry.IsDir() || !lfspointer.IsValidOID(entry.Name()) {
			return err
		}
		info, err := os.Stat(filepath.Join(directory, path))
		if err != nil {
			return err
		}
		if batch = append(batch, client.Object{OID: entry.Name(), Size: info.Size()}); len(batch) == lfsBatchSize {
			err, batch = visit(batch), nil
		}
		return err
	})
	if err != nil || len(batch) == 0 {
		return err
	}
	return visit(batch)
}

// lfsUpload sends the source's LFS objects.
type lfsUpload struct {
	server      *client.Client
	options     Options
	directory   string
	objectCount int
	totalSize   int64
	bar         *mpb.Bar
	sentCount   atomic.Int64
}

func newLFSUpload(ctx context.Context, server *client.Client, options Options) (*lfsUpload, error) {
	gitDirectory, err := readGit(ctx, options.Source, "rev-parse", "--path-format=absolute", "--git-common-dir")
	if err != nil {
		return nil, err
	}
	storage, err := readGit(ctx, options.Source, "config", "--default=lfs", "--get", "lfs.storage")
	if err != nil {
		return nil, err
	}
	if !filepath.IsAbs(storage) {
		storage = filepath.Join(gitDirectory, storage)
	}
	upload := &lfsUpload{server: server, options: options, directory: filepath.Join(storage, "objects")}
	err = walkLFSObjects(upload.directory, func(batch []client.Object) error {
		upload.objectCount += len(batch)
		for _, object := range batch {
			upload.totalSize += object.Size
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, fmt.Errorf("list LFS objects: %w", err)
	}
	return upload, nil
}

// sendAbsentObjects uploads the objects that the server lacks.
func (u *lfsUpload) sendAbsentObjects(ctx context.Context) (sentCount int64, err error) {
	progress := mpb.NewWithContext(ctx, mpb.WithOutput(u.options.Progress))
	u.bar = progress.AddBar(u.totalSize,
		mpb.PrependDecorators(decor.Name("LFS objects "), decor.CountersKibiByte("% .1f / % .1f")),
		mpb.AppendDecorators(decor.AverageETA(decor.ET_STYLE_GO)))
	err = u.sendAll(ctx)
	u.bar.Abort(false)
	progress.Wait()
	if err != nil {
		return 0, fmt.Errorf("%w\nRun the import again to resume", err)
	}
	return u.sentCount.Swap(0), nil
}

// sendAll requests the next batch while the uploads of the previous one run.
func (u *lfsUpload) sendAll(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	absent := make(chan []client.BatchResult, lfsBatchSize/maxGroupCount)
	group.Go(func() error {
		defer close(absent)
		return walkLFSObjects(u.directory, func(batch []client.Object) error { return u.queueAbsentObjects(ctx, batch, absent) })
	})
	for range max(u.options.UploadCount, 1) {
		group.Go(func() error {
			for results := range absent {
				if err := u.send(ctx, results); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// queueAbsentObjects sends to absent, in the parts that share a request, those of batch that the server lacks.
func (u *lfsUpload) queueAbsentObjects(ctx context.Context, batch []client.Object, absent chan<- []client.BatchResult) error {
	results, err := u.server.RequestBatch(ctx, client.OperationUpload, batch)
	var small, large []client.BatchResult
	for _, result := range results {
		switch {
		// The source keeps its copy of a purged object, which has no action.
		case result.Error != nil && result.Error.Code != http.StatusGone:
			return fmt.Errorf("upload LFS object %s: %s", result.OID, result.Error.Message)
		case len(result.Actions) == 0:
			u.bar.IncrInt64(result.Size)
		case result.Size <= maxGroupedSize:
			small = append(small, result)
		default:
			large = append(large, result)
		}
	}
	// Few objects are spread over all uploads: a cache replica, or a repair, waits for a majority after each.
	objectsPerGroup := min(len(small)/max(u.options.UploadCount, 1)+1, maxGroupCount)
	for _, part := range slices.AppendSeq(slices.Collect(slices.Chunk(small, objectsPerGroup)), slices.Chunk(large, 1)) {
		select {
		case absent <- part:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

func (u *lfsUpload) getPath(object client.Object) string {
	return filepath.Join(u.directory, object.OID[:2], object.OID[2:4], object.OID)
}

// send uploads one object, or several small ones.
func (u *lfsUpload) send(ctx context.Context, results []client.BatchResult) (err error) {
	if len(results) == 1 {
		err = u.sendObject(ctx, results[0])
	} else {
		err = u.sendGroup(ctx, results)
	}
	if err != nil {
		return err
	}
	var size int64
	for _, result := range results {
		size += result.Size
	}
	u.sentCount.Add(int64(len(results)))
	u.bar.IncrInt64(size)
	return nil
}

func (u *lfsUpload) sendObject(ctx context.Context, result client.BatchResult) error {
	path := u.getPath(result.Object)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := u.server.SendObject(ctx, result.Actions[client.OperationUpload], result.Object, file); err != nil {
		return fmt.Errorf("upload %s: %w", path, err)
	}
	return nil
}

func (u *lfsUpload) sendGroup(ctx context.Context, results []client.BatchResult) (err error) {
	objects, contents := make([]client.Object, len(results)), make([][]byte, len(results))
	for index, result := range results {
		objects[index] = result.Object
		if contents[index], err = os.ReadFile(u.getPath(result.Object)); err != nil {
			return err
		}
	}
	if err := u.server.SendGroup(ctx, objects, contents); err != nil {
		return fmt.Errorf("upload objects of %s: %w", u.directory, err)
	}
	return nil
}
