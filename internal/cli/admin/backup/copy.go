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

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/gitsync"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const (
	parallelCopyCount = 16
	// maxWantCount and maxHaveCount keep one request for a pack within the server's limit on a body.
	maxWantCount = 200_000
	maxHaveCount = 200_000
)

// source supplies one repository's objects. Its handlers are for transfer.handleFailure.
type source interface {
	// writePack writes a thin pack of what wants reach and haves do not. It leaves out the wants that the source lacks.
	writePack(ctx context.Context, wants, haves []oid.ID, output io.Writer) error
	handlePackFailure(ctx context.Context, cause error) error
	writeLFSObject(ctx context.Context, object blobstore.Object, output io.Writer) error
	handleLFSFailure(ctx context.Context, cause error) error
}

// copyObjects makes every object that the state refers to durable in destination, or lists it in summary as lost.
// Both stores verify what they receive.
func copyObjects(ctx context.Context, store *state.Store, openSource func(repository string) (source, error), destination stores, summary *Summary) error {
	return store.Read(func(view *state.View) error {
		summary.Sequence = view.GetSequence()
		for repository := range state.Repositories.Scan(view) {
			summary.RepositoryCount++
			objects, err := openSource(repository.Name)
			if err == nil {
				err = copyJob{view, repository.Name, objects, destination, summary}.copyRepository(ctx)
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

// copyRepository copies the LFS objects first, so that an interrupted backup leaves no ref that names an absent one.
func (j copyJob) copyRepository(ctx context.Context) error {
	if err := j.copyLFS(ctx); err != nil {
		return err
	}
	return j.copyGit(ctx)
}

func (j copyJob) copyGit(ctx context.Context) error {
	repository, err := j.destination.git.OpenRepository(j.repository)
	if err != nil {
		return err
	}
	// A corrupt pack is set aside, so the copy below fetches its objects again.
	if _, err := repository.Scrub(ctx); err != nil {
		return fmt.Errorf("verify Git objects: %w", err)
	}
	if err := j.copyRoots(ctx, repository, gitsync.ListRoots(j.view, j.repository)); err != nil {
		return fmt.Errorf("copy Git objects: %w", err)
	}
	refs := gitsync.ListRetiredRefs(j.view, j.repository)
	for ref := range state.RepositoryKeys(j.repository).Refs("").Scan(j.view) {
		refs = append(refs, gitstore.Ref{Name: ref.Name, ID: ref.Tip})
	}
	hasLostTip := false
	for _, ref := range refs {
		if !repository.HasObject(ref.ID) {
			j.summary.LostRefs = append(j.summary.LostRefs, LostRef{j.repository, ref})
			hasLostTip = true
		}
	}
	if hasLostTip && j.destination.isBackup {
		// The new refs are the haves of that request.
		if err := repository.WriteRefs(refs); err != nil {
			return err
		}
		if err := j.copyRoots(ctx, repository, listAcceptedCommits(j.view, j.repository)); err != nil {
			return fmt.Errorf("copy the history of lost tips: %w", err)
		}
	}
	return repository.WriteRefs(refs) // It flushes the objects first.
}

// copyRoots adds to repository those of roots that the source supplies.
func (j copyJob) copyRoots(ctx context.Context, repository *gitstore.Repository, roots []oid.ID) error {
	earlierRefs, err := repository.ReadRefs()
	if err != nil {
		return err
	}
	var haves []oid.ID
	addHave := func(id oid.ID) {
		if objectType, err := repository.GetType(id); err == nil && objectType != object.TypeBlob && len(haves) < maxHaveCount {
			haves = append(haves, id)
		}
	}
	for _, ref := range earlierRefs {
		addHave(ref.ID)
	}
	for wants := range slices.Chunk(slices.DeleteFunc(roots, repository.HasObject), maxWantCount) {
		byteCount, err := transfer{
			write:         func(pack io.Writer) error { return j.source.writePack(ctx, wants, haves, pack) },
			read:          func(pack io.Reader) error { return gitsync.ReceivePack(ctx, repository, pack) },
			handleFailure: j.source.handlePackFailure,
		}.run(ctx)
		if isSourceError(err) {
			j.summary.GitFailures = append(j.summary.GitFailures, fmt.Errorf("repository %s: %w", j.repository, err))
		} else if err != nil {
			return err
		}
		j.summary.CopiedGitByteCount += byteCount
		for _, want := range wants {
			addHave(want)
		}
	}
	return nil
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
			if j.destination.deferredLFS != nil {
				err := j.destination.deferredLFS.CheckSize(copyCtx, j.repository, object)
				if !errors.Is(err, blobstore.ErrNotFound) && !isCorruption(err) {
					return err
				}
				mutex.Lock()
				defer mutex.Unlock()
				j.summary.LostLFSObjects = append(j.summary.LostLFSObjects, LostObject{j.repository, object, err})
				return nil
			}
			if isValid, err := j.hasValidCopy(copyCtx, object, record.WasCorruptInBackup); isValid || err != nil {
				return err
			}
			_, err := transfer{
				write: func(content io.Writer) error { return j.source.writeLFSObject(copyCtx, object, content) },
				read: func(content io.Reader) error {
					return blobstore.PutObject(copyCtx, j.destination.lfs, j.repository, object, content)
				},
				handleFailure: j.source.handleLFSFailure,
			}.run(copyCtx)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				j.summary.CopiedLFSObjectCount++
				j.summary.CopiedLFSByteCount += object.Size
			case isSourceError(err):
				j.summary.LostLFSObjects = append(j.summary.LostLFSObjects, LostObject{j.repository, object, err})
			default:
				return fmt.Errorf("copy LFS object %s: %w", object.ID, err)
			}
			return nil
		})
	}
	return cmp.Or(copies.Wait(), ctx.Err())
}
