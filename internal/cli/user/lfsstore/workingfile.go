package lfsstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/hashcopy"
)

var (
	// ErrFileChanged reports a file that was saved, replaced or deleted while it was read.
	ErrFileChanged = errors.New("the file changed while it was read")
	// ErrCorruptObject reports content that lacks the size or the hash of its pointer.
	ErrCorruptObject = errors.New("corrupt LFS object")
)

// CleanedFile is the result of the clean filter for one working file.
type CleanedFile struct {
	// Blob is the content of the file's Git blob. It is empty for an empty file.
	Blob []byte
	// Pointer is the object that Blob names, or zero for an empty file.
	Pointer lfspointer.Pointer
	// IsPlaceholder reports a file that is itself a pointer. It is its own blob, and the store may lack its object.
	IsPlaceholder bool
}

// HashFile returns what the clean filter makes of the regular file at path, and stores nothing.
// The bytes are also written to progress, unless that is nil.
func HashFile(ctx context.Context, path string, progress io.Writer) (CleanedFile, error) {
	return cleanFile(path, func(file *os.File, size int64) (lfspointer.Pointer, error) {
		return hashContent(ctx, file, size, progress)
	})
}

// syncFile is a variable so that a test can observe it.
var syncFile = (*os.File).Sync

// AddFile is HashFile, and stores the file's content in the same pass. The object is synced before it gets its name,
// because the caller commits its pointer, and may then replace the working file, which is the only other copy.
func (s Store) AddFile(ctx context.Context, path string, progress io.Writer) (CleanedFile, error) {
	temporary, err := s.createTemporaryFile()
	if err != nil {
		return CleanedFile{}, err
	}
	defer os.Remove(temporary.Name())
	cleaned, err := cleanFile(path, func(file *os.File, size int64) (lfspointer.Pointer, error) {
		// The hash is of the copy, so not even a save that leaves the stat data unchanged can corrupt the store.
		return hashContent(ctx, &copyingReader{source: file, destination: temporary, readFrom: temporary}, size, progress)
	})
	isObject := err == nil && !cleaned.IsPlaceholder && cleaned.Pointer.Size > 0
	if isObject {
		err = syncFile(temporary)
	}
	if err := errors.Join(err, temporary.Close()); err != nil || !isObject {
		return cleaned, err
	}
	return cleaned, s.moveIntoStore(temporary.Name(), cleaned.Pointer)
}

// WriteObject copies pointer's object to destination, which is empty, and verifies it meanwhile unless it was just downloaded.
// The bytes are also written to progress, unless that is nil. After an error, destination must be discarded.
func (s Store) WriteObject(ctx context.Context, pointer lfspointer.Pointer, destination *os.File, progress io.Writer) error {
	if pointer.Size == 0 {
		return nil
	}
	file, err := s.OpenObject(pointer)
	if err != nil {
		return err
	}
	defer file.Close()
	content := &copyingReader{source: file, destination: destination, readFrom: file}
	if consumeVerification(file) {
		_, err := io.CopyBuffer(cancelableWriter{ctx, cmp.Or(progress, io.Discard)}, content, make([]byte, 1<<20))
		return err
	}
	actual, err := hashContent(ctx, content, pointer.Size, progress)
	if err == nil && actual != pointer {
		return fmt.Errorf("%w: %s does not have that SHA-256 and %d bytes", ErrCorruptObject, file.Name(), pointer.Size)
	}
	return err
}

// cleanFile calls hash, unless the file is empty or a pointer, which Git LFS passes through.
func cleanFile(path string, hash func(file *os.File, size int64) (lfspointer.Pointer, error)) (CleanedFile, error) {
	// Opening a named pipe would block, and a symbolic link is never filtered.
	info, err := os.Lstat(path)
	if err != nil {
		return CleanedFile{}, err
	}
	if !info.Mode().IsRegular() {
		return CleanedFile{}, fmt.Errorf("%s is not a regular file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return CleanedFile{}, err
	}
	defer file.Close()
	var cleaned CleanedFile
	if info.Size() < lfspointer.MaxSize {
		if cleaned.Blob, err = io.ReadAll(io.NewSectionReader(file, 0, info.Size())); err != nil {
			return CleanedFile{}, err
		}
		cleaned.Pointer, cleaned.IsPlaceholder = lfspointer.Parse(cleaned.Blob)
	}
	isComplete := true
	if info.Size() > 0 && !cleaned.IsPlaceholder {
		if cleaned.Pointer, err = hash(file, info.Size()); err != nil {
			return CleanedFile{}, err
		}
		cleaned.Blob, isComplete = cleaned.Pointer.Encode(), cleaned.Pointer.Size == info.Size()
	}
	if current, err := os.Lstat(path); err != nil || !isComplete || !isUnchanged(info, current) {
		return CleanedFile{}, &fs.PathError{Op: "read", Path: path, Err: ErrFileChanged}
	}
	return cleaned, nil
}

// isUnchanged also compares the change time, because a program can restore the modification time after a save.
func isUnchanged(before, after fs.FileInfo) bool {
	return os.SameFile(before, after) && before.Size() == after.Size() &&
		before.ModTime().Equal(after.ModTime()) && getChangeTime(before) == getChangeTime(after)
}

// hashContent returns the pointer of content. It reads one byte beyond expectedSize, which reveals longer content.
func hashContent(ctx context.Context, content io.Reader, expectedSize int64, progress io.Writer) (lfspointer.Pointer, error) {
	digest := sha256.New()
	size, err := hashcopy.Copy(cancelableWriter{ctx, cmp.Or(progress, io.Discard)}, digest, content, expectedSize+1)
	return lfspointer.Pointer{OID: hex.EncodeToString(digest.Sum(nil)), Size: size}, err
}

// cancelableWriter fails once ctx has ended.
type cancelableWriter struct {
	ctx         context.Context
	destination io.Writer
}

func (w cancelableWriter) Write(data []byte) (int, error) {
	if w.ctx.Err() != nil {
		return 0, context.Cause(w.ctx)
	}
	return w.destination.Write(data)
}

// copyingReader copies source to destination as it is read, and returns the copied bytes from readFrom, which is one of
// the two. Linux makes that copy with copy_file_range, which shares the blocks on Btrfs, XFS and ZFS.
type copyingReader struct {
	source, destination, readFrom *os.File
	offset                        int64
}

func (r *copyingReader) Read(buffer []byte) (int, error) {
	copiedCount, copyError := io.CopyN(r.destination, r.source, int64(len(buffer)))
	byteCount, readError := r.readFrom.ReadAt(buffer[:copiedCount], r.offset)
	r.offset += int64(byteCount)
	return byteCount, cmp.Or(readError, copyError)
}
