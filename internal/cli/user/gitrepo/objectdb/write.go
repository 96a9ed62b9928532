package objectdb

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zlib"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

const (
	// maxLooseCount is the default of Git's transfer.unpackLimit. More objects go into one pack, with two syncs in all.
	maxLooseCount = 100
	// maxConcurrentWrites lets the file system commit the syncs of several loose objects together.
	maxConcurrentWrites = 16
	readBits            = 0o444
)

// Write stores objects of one type and returns their ids. Their bytes are synced before they get their names.
func (db *DB) Write(objectType object.Type, contents ...[]byte) ([]oid.ID, error) {
	ids, contentsByID := make([]oid.ID, len(contents)), make(map[oid.ID][]byte, len(contents))
	for index, content := range contents {
		id, err := object.ComputeID(objectType, content)
		if err != nil {
			return nil, err
		}
		ids[index], contentsByID[id] = id, content
	}
	// Git gives the object directory the mode that core.sharedRepository and the umask select, so new entries copy it.
	info, err := os.Stat(db.directory)
	if err != nil {
		return nil, err
	}
	directoryMode := info.Mode() & (fs.ModePerm | fs.ModeSetgid)
	if len(contentsByID) > maxLooseCount {
		return ids, writePack(filepath.Join(db.directory, "pack"), directoryMode, objectType, contentsByID)
	}
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentWrites)
	for id, content := range contentsByID {
		writes.Go(func() error { return writeLoose(getLoosePath(db.directory, id), directoryMode, objectType, content) })
	}
	return ids, writes.Wait()
}

// WriteOne is Write for one object.
func (db *DB) WriteOne(objectType object.Type, content []byte) (oid.ID, error) {
	ids, err := db.Write(objectType, content)
	if err != nil {
		return oid.Zero, err
	}
	return ids[0], nil
}

func writeLoose(path string, directoryMode fs.FileMode, objectType object.Type, content []byte) error {
	switch existing, err := readLoose(path, math.MaxInt64); {
	case err == nil && bytes.Equal(existing.prefix, content):
		// A new time keeps "git gc" from pruning the object before a ref reaches it. Only the file's owner can set it.
		if os.Chtimes(path, time.Now(), time.Now()) == nil {
			return nil
		}
	case !errors.Is(err, fs.ErrNotExist):
		_ = os.Remove(path) // Windows does not rename over a read-only file. The rename reports a failure.
	}
	var compressed bytes.Buffer
	deflater, err := zlib.NewWriterLevel(&compressed, zlib.BestSpeed)
	if err != nil {
		return err
	}
	// A bytes.Buffer never fails.
	_, _ = fmt.Fprintf(deflater, "%s %d\x00", objectType, len(content))
	_, _ = deflater.Write(content)
	if err := errors.Join(deflater.Close(), createDirectory(filepath.Dir(path), directoryMode)); err != nil {
		return err
	}
	// "git prune" removes the files with this prefix that a crash leaves.
	temporaryPath := filepath.Join(filepath.Dir(path), "tmp_obj_"+rand.Text())
	defer os.Remove(temporaryPath)
	if err := os.WriteFile(temporaryPath, compressed.Bytes(), 0o600); err != nil {
		return err
	}
	return publishFile(temporaryPath, path, directoryMode&readBits)
}

func writePack(directory string, directoryMode fs.FileMode, objectType object.Type, contentsByID map[oid.ID][]byte) error {
	if err := createDirectory(directory, directoryMode); err != nil {
		return err
	}
	// The index is written under a name that no reader opens.
	temporaryDirectory, err := os.MkdirTemp(filepath.Dir(directory), "tmp_objdir-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	temporaryStem := filepath.Join(temporaryDirectory, "pack")
	writer, err := pack.NewWriter(temporaryStem)
	if err != nil {
		return err
	}
	for id, content := range contentsByID {
		if err = writer.Add(id, pack.Entry{Type: objectType, Data: content}); err != nil {
			break
		}
	}
	if err := errors.Join(err, writer.Finish(), writer.Close()); err != nil {
		return err
	}
	var name oid.ID
	rand.Read(name[:])
	pathStem := filepath.Join(directory, "pack-"+name.String())
	for _, extension := range []string{pack.DataExtension, pack.IndexExtension} {
		if err := publishFile(temporaryStem+extension, pathStem+extension, directoryMode&readBits); err != nil {
			return err
		}
	}
	return nil
}

func createDirectory(path string, mode fs.FileMode) error {
	err := os.Mkdir(path, mode.Perm())
	if err == nil {
		_ = os.Chmod(path, mode) // Some file systems, such as exFAT, have no modes.
	} else if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// publishFile syncs the file at temporaryPath, and gives it mode and the name path.
func publishFile(temporaryPath, path string, mode fs.FileMode) error {
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_ = file.Chmod(mode) // Some file systems, such as exFAT, have no modes.
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return atomicfile.Rename(temporaryPath, path)
}
