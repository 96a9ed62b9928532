package browse

import (
	"bytes"
	"context"
	"io"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
)

const (
	// maxMessageLength is the number of bytes of a commit message that a Version keeps.
	maxMessageLength = 2000
	// describeTimeout limits the wait of DescribeVersions for commits that only peers have.
	describeTimeout = 3 * time.Second
	// maxSmallBlobSize is the size up to which a download holds a blob in memory without a slot of Service.largeBlobs.
	maxSmallBlobSize = 128 << 10
)

// VersionID names a file at a commit.
type VersionID struct{ Revision, Path string }

// Version describes a file at a commit.
type Version struct {
	VersionID
	// IsAvailable is false if this replica could not get the commit. The other fields are then zero.
	IsAvailable bool
	// Subject is the first line of the commit's message, and Body the rest.
	Subject, Body string
	// Exists is false if the commit has no file at Path.
	Exists bool
	Size   int64
	// HasPreview reports an image's extension, and a size within the limit of RenderPreview.
	HasPreview bool
}

// DescribeVersions returns one Version for each of ids.
func (s *Service) DescribeVersions(ctx context.Context, request Request, ids []VersionID) ([]Version, error) {
	if err := s.authorize(ctx, request); err != nil {
		return nil, err
	}
	pullCtx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	versions := make([]Version, len(ids))
	for index, id := range ids {
		versions[index].VersionID = id
		reader, commit, err := s.openCommit(pullCtx, request, id.Revision)
		if err == nil {
			err = budget.Compute(ctx, func() error { return versions[index].readFrom(reader, commit) })
		} else if api.GetCode(err) != "" || pullCtx.Err() != nil {
			err = ctx.Err()
		}
		if err != nil {
			return nil, err
		}
	}
	return versions, nil
}

func (v *Version) readFrom(reader *gitstore.Reader, commit oid.ID) error {
	parsed, err := reader.ReadCommit(commit)
	if err != nil {
		return err
	}
	message := strings.TrimSpace(parsed.Message)
	if len(message) > maxMessageLength {
		message = message[:maxMessageLength] + "…"
	}
	// The clone frees the rest of a long message.
	subject, body, _ := strings.Cut(strings.ToValidUTF8(strings.Clone(message), "\uFFFD"), "\n")
	v.IsAvailable, v.Subject, v.Body = true, subject, strings.TrimSpace(body)
	content, err := findContent(reader, commit, v.Path)
	if api.GetCode(err) != "" { // The commit has no such file, or no file can have that name.
		return nil
	}
	v.Exists, v.Size, v.HasPreview = true, content.size, checkPreviewSource(v.Path, content.size) == nil
	return err
}

// fileContent locates the bytes that a checkout writes.
type fileContent struct {
	blob oid.ID
	// lfsOID is "" unless blob is an LFS pointer.
	lfsOID string
	size   int64
}

func findContent(reader *gitstore.Reader, commit oid.ID, filePath string) (fileContent, error) {
	file, err := findEntry(reader, commit, filePath, "file", object.Mode.IsBlob)
	if err != nil {
		return fileContent{}, err
	}
	return describeContent(reader, file.ID)
}

func describeContent(reader *gitstore.Reader, blob oid.ID) (fileContent, error) {
	size, err := reader.GetSize(blob)
	if err != nil || size > lfspointer.MaxSize {
		return fileContent{blob: blob, size: size}, err
	}
	data, err := reader.ReadBlob(blob)
	if pointer, isPointer := lfspointer.Parse(data); isPointer && pointer.Size > 0 {
		return fileContent{blob: blob, lfsOID: pointer.OID, size: pointer.Size}, err
	} else if isPointer {
		size = 0
	}
	return fileContent{blob: blob, size: size}, err
}

// ReadContent calls read with the bytes of a version. They are valid during that call, which may wait for a client.
func (s *Service) ReadContent(ctx context.Context, request Request, id VersionID, read func(io.ReadSeeker) error) error {
	reader, content, err := s.locateContent(ctx, request, id)
	if err != nil {
		return err
	}
	return s.readContent(ctx, request, reader, content, read)
}

func (s *Service) locateContent(ctx context.Context, request Request, id VersionID) (*gitstore.Reader, fileContent, error) {
	reader, commit, err := s.openAuthorizedCommit(ctx, request, id.Revision)
	if err != nil {
		return nil, fileContent{}, err
	}
	content, err := findContent(reader, commit, id.Path)
	return reader, content, err
}

func (s *Service) readContent(ctx context.Context, request Request, reader *gitstore.Reader, content fileContent, read func(io.ReadSeeker) error) error {
	if content.lfsOID != "" {
		id, err := blobstore.ParseID(content.lfsOID)
		if err != nil {
			return err
		}
		stream, _, err := s.objects.OpenLFS(ctx, request.Repository, id)
		if err != nil {
			return convertError(err)
		}
		defer stream.Close()
		return convertError(read(stream))
	}
	// A slot bounds the memory instead of budget.Reserve, with which a slow client would delay pushes.
	if content.size > maxSmallBlobSize {
		if err := s.largeBlobs.Acquire(ctx, request.Caller.Name, transferTimeout); err != nil {
			return err
		}
		defer s.largeBlobs.Release(request.Caller.Name)
	}
	var data []byte
	if err := budget.Compute(ctx, func() (err error) {
		data, err = reader.ReadBlob(content.blob)
		return err
	}); err != nil {
		return err
	}
	return read(bytes.NewReader(data[:content.size])) // A pointer of size 0 stands for no bytes.
}
