package simulation

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errInjected = errors.New("injected disk failure")

// disk holds a replica's log and its state.
type disk struct{ log, state *vfs.MemFS }

func newDisk() disk { return disk{log: vfs.NewCrashableMem(), state: vfs.NewCrashableMem()} }

// cloneDurable returns a copy without the unsynced writes.
func (d disk) cloneDurable() disk {
	return disk{log: d.log.CrashClone(vfs.CrashCloneCfg{}), state: d.state.CrashClone(vfs.CrashCloneCfg{})}
}

// failingFS fails one write or sync. A failed write stores half of its data.
type failingFS struct {
	vfs.FS
	// operationsUntilFailure is 0 if no failure is planned.
	operationsUntilFailure int
}

func (fs *failingFS) countOperation() error {
	if fs.operationsUntilFailure == 0 {
		return nil
	}
	if fs.operationsUntilFailure--; fs.operationsUntilFailure > 0 {
		return nil
	}
	return errInjected
}

func (fs *failingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return failingFile{file, fs}, err
}

func (fs *failingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return failingFile{file, fs}, err
}

func (fs *failingFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	return failingFile{file, fs}, err
}

type failingFile struct {
	vfs.File
	fs *failingFS
}

func (f failingFile) WriteAt(data []byte, offset int64) (int, error) {
	failure := f.fs.countOperation()
	if failure != nil {
		data = data[:len(data)/2]
	}
	count, err := f.File.WriteAt(data, offset)
	return count, errors.Join(failure, err)
}

func (f failingFile) SyncData() error { return f.Sync() }

func (f failingFile) Sync() error {
	if err := f.fs.countOperation(); err != nil {
		return err
	}
	return f.File.Sync()
}
