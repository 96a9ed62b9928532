package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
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

// lfsBatchSize is the number of objects in one batch request.
const lfsBatchSize = 500

// listLFSObjects returns the objects in a git-lfs object directory and their total size.
func listLFSObjects(directory string) (objects []client.Object, totalSize int64, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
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
		objects, totalSize = append(objects, client.Object{OID: entry.Name(), Size: info.Size()}), totalSize+info.Size()
		return nil
	})
	return objects, totalSize, err
}

// lfsUpload sends the source's LFS objects.
type lfsUpload struct {
	server    *client.Client
	options   Options
	directory string
	objects   []client.Object
	totalSize int64
	bar       *mpb.Bar
	sentCount atomic.Int64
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
	if upload.objects, upload.totalSize, err = listLFSObjects(upload.directory); err != nil {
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
	err = u.sendAll(ctx, u.objects, u.options.UploadCount)
	u.bar.Abort(false)
	progress.Wait()
	if err != nil {
		return 0, fmt.Errorf("%w\nRun the import again to resume", err)
	}
	return u.sentCount.Swap(0), nil
}

func (u *lfsUpload) sendAll(ctx context.Context, objects []client.Object, concurrency int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(concurrency, 1))
	for batch := range slices.Chunk(objects, lfsBatchSize) {
		results, err := u.server.RequestBatch(ctx, client.OperationUpload, batch)
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		for _, result := range results {
			if result.Error == nil && len(result.Actions) == 0 {
				u.bar.IncrInt64(result.Size)
			} else {
				group.Go(func() error { return u.send(ctx, result.Object) })
			}
		}
	}
	return group.Wait()
}

func (u *lfsUpload) send(ctx context.Context, object client.Object) error {
	path := filepath.Join(u.directory, object.OID[:2], object.OID[2:4], object.OID)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := u.server.UploadObject(ctx, object, file); err != nil {
		return fmt.Errorf("upload %s: %w", path, err)
	}
	u.sentCount.Add(1)
	u.bar.IncrInt64(object.Size)
	return nil
}
