package lfslocal

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/storage/blobstore"
)

// purgeFilter is a store in which a purged object is absent, and cannot be written. Each write looks for the tombstone
// after it has ended, and DeleteCopies runs after the tombstone is applied, so in either order one of them deletes the copy.
type purgeFilter struct {
	blobstore.Store
	records        *lfsrecord.Reader
	checkExclusive func(context.Context) error
}

// Delete keeps a purged object in a store that another cluster has used, in which it may be a head.
func (f purgeFilter) Delete(ctx context.Context, namespace string, id blobstore.ID) error {
	if api.GetCode(f.refusePurged(namespace, id)) == api.CodePurged {
		if sharedErr := f.checkExclusive(ctx); sharedErr != nil {
			if _, err := f.Store.Stat(ctx, namespace, id); errors.Is(err, blobstore.ErrNotFound) {
				return nil
			}
			return sharedErr
		}
	}
	return f.Store.Delete(ctx, namespace, id)
}

// refusePurged also covers the trash and the corrupt copies, whose namespaces start with the repository and "@".
func (f purgeFilter) refusePurged(namespace string, id blobstore.ID) error {
	repository, _, _ := strings.Cut(namespace, "@")
	return f.records.RefusePurged(repository, id)
}

func (f purgeFilter) hidePurged(namespace string, id blobstore.ID) error {
	err := f.refusePurged(namespace, id)
	if api.GetCode(err) == api.CodePurged {
		return fmt.Errorf("%w: %s", blobstore.ErrNotFound, id)
	}
	return err
}

// deleteIfPurged follows a write, also a failed one, which may have stored the object nevertheless.
func (f purgeFilter) deleteIfPurged(ctx context.Context, namespace string, id blobstore.ID) (refusal, err error) {
	if refusal = f.refusePurged(namespace, id); api.GetCode(refusal) != api.CodePurged {
		return nil, refusal
	}
	return refusal, f.Delete(context.WithoutCancel(ctx), namespace, id)
}

func (f purgeFilter) Stat(ctx context.Context, namespace string, id blobstore.ID) (blobstore.Info, error) {
	if err := f.hidePurged(namespace, id); err != nil {
		return blobstore.Info{}, err
	}
	return f.Store.Stat(ctx, namespace, id)
}

func (f purgeFilter) Open(ctx context.Context, namespace string, id blobstore.ID) (io.ReadSeekCloser, int64, error) {
	if err := f.hidePurged(namespace, id); err != nil {
		return nil, 0, err
	}
	return f.Store.Open(ctx, namespace, id)
}

// Put fails through body, so that the readers of spool get the error too.
func (f purgeFilter) Put(ctx context.Context, namespace string, spool *blobstore.Spool, body io.Reader) error {
	id := spool.GetObject().ID
	putErr := f.Store.Put(ctx, namespace, spool, checkedReader{body, func() error { return f.refusePurged(namespace, id) }})
	if refusal, err := f.deleteIfPurged(ctx, namespace, id); refusal != nil || err != nil {
		return errors.Join(refusal, err)
	}
	return putErr
}

// PutGroup succeeds without the purged objects, since the others belong to unrelated uploads.
func (f purgeFilter) PutGroup(ctx context.Context, namespace string, contents [][]byte) error {
	failures := f.Store.PutGroup(ctx, namespace, contents)
	for _, content := range contents {
		if _, err := f.deleteIfPurged(ctx, namespace, sha256.Sum256(content)); err != nil {
			return errors.Join(failures, err)
		}
	}
	return failures
}

func (f purgeFilter) Move(ctx context.Context, source, destination string, id blobstore.ID) error {
	if api.GetCode(f.refusePurged(source, id)) == api.CodePurged {
		if err := f.checkExclusive(ctx); err != nil {
			return err
		}
	}
	moveErr := f.Store.Move(ctx, source, destination, id)
	_, err := f.deleteIfPurged(ctx, destination, id)
	return errors.Join(moveErr, err)
}

// checkedReader reads source until check fails.
type checkedReader struct {
	source io.Reader
	check  func() error
}

func (r checkedReader) Read(buffer []byte) (int, error) {
	if err := r.check(); err != nil {
		return 0, err
	}
	return r.source.Read(buffer)
}

// StopAtPurge returns content with reads that fail once id is purged. An open file would outlive its deletion.
func (s *Store) StopAtPurge(repository string, id blobstore.ID, content io.ReadSeekCloser) io.ReadSeekCloser {
	return struct {
		io.Reader
		io.Seeker
		io.Closer
	}{checkedReader{content, func() error { return s.records.RefusePurged(repository, id) }}, content, content}
}

// StatForCheckout is StatLocalLFS in which a purged object counts as present, since no replica can offer more than its pointer.
func (s *Store) StatForCheckout(ctx context.Context, repository string, objects []blobstore.Object) ([]int64, error) {
	sizes, err := s.StatLocalLFS(ctx, repository, objects)
	for index, object := range objects {
		if sizes[index] == lfsrecord.UnknownSize && s.records.IsPurged(repository, object.ID) {
			sizes[index] = object.Size
		}
	}
	return sizes, err
}

// OpenUntilPurged opens the local copy with StopAtPurge, so that no running delta copies a purged base into another object.
func (s *Store) OpenUntilPurged(ctx context.Context, repository string, id blobstore.ID) (io.ReadSeekCloser, int64, error) {
	content, size, err := s.blobs.Open(ctx, repository, id)
	if err != nil {
		return nil, 0, err
	}
	return s.StopAtPurge(repository, id, content), size, nil
}

// DeleteCopies deletes a purged object from the store, its trash, its corrupt copies and the store that it has replaced.
func (s *Store) DeleteCopies(ctx context.Context, repository string, id blobstore.ID) error {
	namespaces := []string{repository, formatCorruptNamespace(repository)}
	for _, replica := range s.stores.ListSharing(s.name) {
		namespaces = append(namespaces, FormatTrashNamespace(repository, replica))
	}
	var failures error
	for _, namespace := range namespaces {
		if s.previous != nil {
			failures = errors.Join(failures, s.previous.Delete(ctx, namespace, id))
		}
		if err := s.blobs.Delete(ctx, namespace, id); err != nil {
			return errors.Join(failures, err)
		}
	}
	return failures
}
