package workcopy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// ReadContent passes to consume the content that a checkout of blob would write, unless that has more than maxSize
// bytes. It streams the content, and starts a process only to download it. consume must not call methods of c.
func (c *Copy) ReadContent(ctx context.Context, blob oid.ID, maxSize int64, consume func(io.Reader) error) error {
	var pointer lfspointer.Pointer
	var text []byte
	isPointer := false
	err := c.objects.stream(c.Git, blob, object.TypeBlob, func(content io.Reader, size int64) (err error) {
		if size <= lfspointer.MaxSize {
			text, err = io.ReadAll(content)
			if pointer, isPointer = lfspointer.Parse(text); err != nil || isPointer {
				return err
			}
			content = bytes.NewReader(text)
		}
		if size > maxSize {
			return nil
		}
		return consume(content)
	})
	if err != nil || !isPointer || pointer.Size > maxSize || pointer.Size == 0 {
		return err
	}
	if lfspointer.HasExtensions(text) {
		return c.readSmudgedContent(ctx, text, maxSize, consume)
	}
	if err := c.downloadLFSObject(ctx, pointer); err != nil {
		return err
	}
	file, err := os.Open(c.GetLFSStore().getPath(pointer))
	if err != nil {
		return err
	}
	defer file.Close()
	return consume(file)
}

// readSmudgedContent is ReadContent for a pointer file with extensions, whose object only their programs can decode.
func (c *Copy) readSmudgedContent(ctx context.Context, pointerFile []byte, maxSize int64, consume func(io.Reader) error) error {
	output, err := os.CreateTemp(c.gitDirectory, "causal-blob-")
	if err != nil {
		return err
	}
	defer os.Remove(output.Name())
	defer output.Close()
	if err := withSmudge(c.Git).WithStreams(bytes.NewReader(pointerFile), output).Run(ctx, "lfs", "smudge"); err != nil {
		return err
	}
	info, err := output.Stat()
	if err != nil || info.Size() > maxSize {
		return err
	}
	return consume(io.NewSectionReader(output, 0, info.Size()))
}

// ReadSmallFile returns the content that a checkout of file would write, or nil if that has more than maxSize bytes.
func (c *Copy) ReadSmallFile(ctx context.Context, file File, maxSize int64) (content []byte, err error) {
	err = c.ReadContent(ctx, file.ID, maxSize, func(reader io.Reader) (err error) {
		content, err = io.ReadAll(reader)
		return err
	})
	return content, err
}

// downloadLFSObject puts an object into the clone's LFS storage, unless it is there.
func (c *Copy) downloadLFSObject(ctx context.Context, pointer lfspointer.Pointer) error {
	if c.GetLFSStore().HasObject(pointer) || ctx.Err() != nil {
		return ctx.Err()
	}
	command := withSmudge(c.Git).NewCommand("lfs", "smudge")
	var output strings.Builder
	command.Stdin, command.Stderr = bytes.NewReader(pointer.Encode()), &output
	if err := command.Run(); err != nil {
		return fmt.Errorf("download LFS object %s: %w: %s", pointer.OID, err, output.String())
	}
	return nil
}

// PrefetchFiles downloads the blobs of files in one request, if this is a partial clone. Git would send one each.
func (c *Copy) PrefetchFiles(ctx context.Context, files []File) error {
	if len(files) < 2 {
		return nil
	}
	return c.FetchFiles(ctx, files)
}

// FetchFiles is PrefetchFiles for a caller that needs the blobs without reading them.
func (c *Copy) FetchFiles(ctx context.Context, files []File) error {
	if len(files) == 0 || c.Config.Get("remote."+c.Remote+".promisor") != "true" {
		return nil
	}
	return c.fetchMissingBlobs(ctx, files)
}
