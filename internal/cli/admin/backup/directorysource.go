package backup

import (
	"context"
	"errors"
	"io"
	"slices"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
)

// directorySource reads objects from a backup directory, which it never changes.
type directorySource struct {
	name string
	// git consists of links to the backup's packs.
	git *gitstore.Repository
	lfs *blobstore.DirectoryReader
}

func (s directorySource) writePack(ctx context.Context, wants, haves []oid.ID, output io.Writer) error {
	isAbsent := func(id oid.ID) bool { return !s.git.HasObject(id) }
	if slices.ContainsFunc(wants, isAbsent) {
		// A corrupt index can hide the objects of an intact pack.
		if _, err := s.git.Scrub(ctx); err != nil {
			return err
		}
	}
	return s.git.WritePack(ctx, slices.DeleteFunc(slices.Clone(wants), isAbsent), haves, output)
}

// handlePackFailure rebuilds corrupt indexes, and excludes corrupt packs from the next attempt.
func (s directorySource) handlePackFailure(ctx context.Context, cause error) error {
	report, err := s.git.Scrub(ctx)
	if err == nil && len(report.CorruptPacks) == 0 {
		return errors.Unwrap(cause) // The backup is intact, so this machine has failed.
	}
	return err
}

func (s directorySource) writeLFSObject(ctx context.Context, object blobstore.Object, output io.Writer) error {
	content, _, err := s.lfs.Open(ctx, s.name, object.ID)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.Copy(output, content)
	return err
}

// handleLFSFailure stops the restore at an error that says nothing about the object, such as a denied permission.
func (directorySource) handleLFSFailure(_ context.Context, cause error) error {
	if errors.Is(cause, blobstore.ErrNotFound) || isCorruption(cause) {
		return nil
	}
	return errors.Unwrap(cause)
}
