package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const parallelCopyCount = 16

// source supplies one repository's objects.
type source interface {
	// writePack writes a thin pack of what wants reach and haves do not.
	writePack(ctx context.Context, wants, haves []oid.ID, output io.Writer) error
	writeLFSObject(ctx context.Context, object blobstore.Object, output io.Writer) error
	// isPermanentLoss reports whether err, from the copy of an LFS object, means that the source will never supply it.
	isPermanentLoss(err error) bool
}

// copyObjects makes every object that the state refers to durable in destination.
// Both stores verify what they receive.
func copyObjects(ctx context.Context, store *state.Store, openSource func(repository string) (source, error), destination stores, summary *Summary) error {
	return store.Read(func(view *state.View) error {
		summary.Sequence = view.GetSequence()
		for repository := range state.Repositories.Scan(view) {
			summary.RepositoryCount++
			objects, err := openSource(repository.Name)
			if err == nil {
				job := copyJob{view, repository.Name, objects, destination, summary}
				err = errors.Join(job.copyGit(ctx), job.copyLFS(ctx))
			}
			if err != nil {
				return fmt.Errorf("repository %s: %w", repository.Name, err)
			}
		}
		return nil
	})
}

// copyJob is the copy of one repository's objects.
type copyJob struct {
	view        *state.View
	repository  string
	source      source
	destination stores
	summary     *Summary
}

// runPipe runs write and read on the two ends of a pipe. An error from write
// takes precedence, unless read caused it by giving up.
func runPipe(write func(io.Writer) error, read func(io.Reader) error) error {
	reader, writer := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := write(writer)
		writer.CloseWithError(err)
		written <- err
	}()
	readErr := read(reader)
	_ = reader.Close()
	if writeErr := <-written; writeErr != nil && !errors.Is(writeErr, io.ErrClosedPipe) {
		return writeErr
	}
	return readErr
}

type countingWriter struct {
	destination io.Writer
	byteCount   *int64
}

func (w countingWriter) Write(data []byte) (int, error) {
	*w.byteCount += int64(len(data))
	return w.destination.Write(data)
}

func (j copyJob) copyGit(ctx context.Context) error {
	repository, err := j.destination.git.OpenRepository(j.repository)
	if err != nil {
		return err
	}
	// A corrupt pack is set aside, so the copy below fetches its objects again.
	if j.destination.scrub.isDue(0) {
		if _, err := repository.Scrub(ctx); err != nil {
			return fmt.Errorf("verify Git objects: %w", err)
		}
	}
	earlierRefs, err := repository.ReadRefs()
	if err != nil {
		return err
	}
	var haves []oid.ID
	for _, ref := range earlierRefs {
		if repository.HasObject(ref.ID) {
			haves = append(haves, ref.ID)
		}
	}
	wants := slices.DeleteFunc(objectsync.ListRoots(j.view, j.repository), repository.HasObject)
	if len(wants) > 0 {
		err := runPipe(
			func(pack io.Writer) error {
				return j.source.writePack(ctx, wants, haves, countingWriter{pack, &j.summary.CopiedGitByteCount})
			},
			func(pack io.Reader) error { return objectsync.ReceivePack(ctx, repository, pack) })
		if err != nil {
			return fmt.Errorf("copy Git objects: %w", err)
		}
	}
	if absent := slices.DeleteFunc(wants, repository.HasObject); len(absent) > 0 {
		return &gitstore.MissingObjectError{ID: absent[0]}
	}
	refs := objectsync.ListRetiredRefs(j.view, j.repository)
	for ref := range state.RepositoryKeys(j.repository).Refs("").Scan(j.view) {
		refs = append(refs, gitstore.Ref{Name: ref.Name, ID: ref.Tip})
	}
	return repository.WriteRefs(refs) // It flushes the objects first.
}

func (j copyJob) copyLFS(ctx context.Context) error {
	var mutex sync.Mutex
	copies, copyCtx := errgroup.WithContext(ctx)
	copies.SetLimit(parallelCopyCount)
	for record := range state.RepositoryKeys(j.repository).LFSObjects().Scan(j.view) {
		if copyCtx.Err() != nil {
			break
		}
		j.summary.LFSObjectCount++
		object := blobstore.Object{ID: record.OID, Size: record.Size}
		copies.Go(func() error {
			if isValid, err := j.hasValidCopy(copyCtx, object); isValid || err != nil {
				return err
			}
			err := runPipe(
				func(content io.Writer) error { return j.source.writeLFSObject(copyCtx, object, content) },
				func(content io.Reader) error {
					return blobstore.PutObject(copyCtx, j.destination.lfs, j.repository, object, content)
				})
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				j.summary.CopiedLFSObjectCount++
				j.summary.CopiedLFSByteCount += object.Size
			case j.source.isPermanentLoss(err):
				j.summary.LostLFSObjects = append(j.summary.LostLFSObjects, LostObject{j.repository, object.ID})
			default:
				return fmt.Errorf("copy LFS object %s: %w", object.ID, err)
			}
			return nil
		})
	}
	return cmp.Or(copies.Wait(), ctx.Err())
}
