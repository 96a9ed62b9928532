package gitstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"causal.example/causal/internal/git/pack"
)

// Generating one pack of a whole repository and resolving it again takes minutes. An empty repository
// therefore copies the pack files of another replica. By invariant 2, any prefix of them is closed.

// IsEmpty reports whether the repository has no pack file.
func (r *Repository) IsEmpty() bool { return len(r.getPacks()) == 0 }

// ListPackNames flushes the repository and returns the names of its packs, oldest first.
func (r *Repository) ListPackNames() (names []string, err error) {
	if err := r.Flush(); err != nil {
		return nil, err
	}
	for _, stored := range r.getPacks() {
		names = append(names, filepath.Base(stored.pathStem))
	}
	return names, nil
}

// OpenPackFile opens the data or the index of a listed pack. After a merge of that pack it returns fs.ErrNotExist.
func (r *Repository) OpenPackFile(fileName string) (*os.File, error) {
	for _, stored := range r.getPacks() {
		for _, extension := range [...]string{pack.DataExtension, pack.IndexExtension} {
			if fileName == filepath.Base(stored.pathStem)+extension {
				return os.Open(stored.pathStem + extension)
			}
		}
	}
	return nil, fmt.Errorf("pack file %q: %w", fileName, fs.ErrNotExist)
}

// CopyPacks durably adds the packs that ListPackNames of another replica returned, up to the first failure.
// download writes the file that OpenPackFile opens there. Only checksums are verified, since that replica
// has checked the objects.
func (r *Repository) CopyPacks(ctx context.Context, names []string, download func(fileName string, output io.Writer) error) error {
	// A later pack may need any object of an earlier one, so nothing may remove objects meanwhile.
	r.maintenanceMutex.Lock()
	defer r.maintenanceMutex.Unlock()
	for _, name := range names {
		if err := r.copyPack(ctx, name, download); err != nil {
			return fmt.Errorf("copy pack %s: %w", name, err)
		}
	}
	return nil
}

func (r *Repository) copyPack(ctx context.Context, name string, download func(string, io.Writer) error) error {
	stem := r.newTemporaryStem()
	defer r.removePackFiles(stem)
	for _, extension := range [...]string{pack.DataExtension, pack.IndexExtension} {
		output, err := os.OpenFile(stem+extension, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
		if err != nil {
			return err
		}
		err = download(name+extension, output)
		if err := errors.Join(err, output.Close()); err != nil {
			return err
		}
	}
	file, err := pack.Open(stem, r.caches.deltaBases)
	if err != nil {
		return err
	}
	if err := file.Verify(ctx); err != nil {
		return err
	}
	incoming := r.NewIncoming()
	incoming.file, incoming.pathStem = file, stem
	return incoming.Commit()
}
