package gitstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/storage/diskspace"
)

// Generating one pack of a whole repository and resolving it again takes minutes. An empty repository
// therefore copies the pack files of another replica. By invariant 2, any prefix of them is closed.

var packExtensions = [...]string{pack.DataExtension, pack.IndexExtension}

// IsEmpty reports whether the repository has no pack file.
func (r *Repository) IsEmpty() bool { return len(r.getPacks()) == 0 }

// exportLifetime is how long listed pack files stay readable after the last was opened, even if a merge
// has removed them. They take disk space for that long.
const exportLifetime = 30 * time.Minute

// packExports holds the open files of the packs that other replicas may be copying.
type packExports struct {
	mutex sync.Mutex
	// files is keyed by file name. A dropped file closes once its last reader is garbage.
	files  map[string]*os.File
	expiry *time.Timer
}

// extendLifetime requires mutex.
func (e *packExports) extendLifetime() {
	if e.expiry != nil {
		e.expiry.Reset(exportLifetime)
		return
	}
	e.expiry = time.AfterFunc(exportLifetime, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.files = nil
	})
}

// ExportPacks flushes the repository and returns the names of its packs, oldest first.
func (r *Repository) ExportPacks() (names []string, err error) {
	if err := r.Flush(); err != nil {
		return nil, err
	}
	exports := &r.exports
	exports.mutex.Lock()
	defer exports.mutex.Unlock()
	if exports.files == nil {
		exports.files = map[string]*os.File{}
	}
	exports.extendLifetime()
	for _, stored := range r.getPacks() {
		for _, extension := range packExtensions {
			file, err := os.Open(stored.pathStem + extension)
			if errors.Is(err, fs.ErrNotExist) {
				return names, nil // A merge has just replaced the pack.
			}
			if err != nil {
				return nil, err
			}
			exports.files[filepath.Base(file.Name())] = file
		}
		names = append(names, filepath.Base(stored.pathStem))
	}
	return names, nil
}

// OpenPackFile returns the data or the index of an exported pack, or fs.ErrNotExist.
func (r *Repository) OpenPackFile(fileName string) (io.ReadSeeker, error) {
	r.exports.mutex.Lock()
	defer r.exports.mutex.Unlock()
	file := r.exports.files[fileName]
	if file == nil {
		return nil, fmt.Errorf("pack file %q: %w", fileName, fs.ErrNotExist)
	}
	r.exports.extendLifetime()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(file, 0, info.Size()), nil
}

// PackDownloader writes the file that OpenPackFile of another replica opens to output.
type PackDownloader func(fileName string, output io.Writer) error

// CopyPacks durably adds the packs that ExportPacks of another replica returned, up to the first failure.
// Only checksums and object IDs are verified, since that replica has checked the objects.
func (r *Repository) CopyPacks(ctx context.Context, names []string, download PackDownloader) error {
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

func (r *Repository) copyPack(ctx context.Context, name string, download PackDownloader) error {
	stem := r.newTemporaryStem()
	defer r.removePackFiles(stem)
	for _, extension := range packExtensions {
		output, err := os.OpenFile(stem+extension, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
		if err != nil {
			return err
		}
		err = download(name+extension, io.MultiWriter(&diskspace.Meter{Directory: filepath.Dir(stem)}, output))
		if err := errors.Join(err, output.Close()); err != nil {
			return err
		}
	}
	file, err := r.openVerifiedPack(ctx, stem, ScrubIDs)
	if err != nil {
		return err
	}
	incoming := r.NewIncoming()
	incoming.file, incoming.pathStem = file, stem
	return incoming.Commit()
}
