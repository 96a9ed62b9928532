package wal

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus/wire"
)

// atomicRenameFS keeps a directory's sync out of a rename. A vfs.MemFS removes the old name and adds the new one in
// two steps, so a concurrent sync could store a directory that has neither. No real file system does that.
type atomicRenameFS struct {
	vfs.FS
	mutex sync.Mutex
}

func (fs *atomicRenameFS) Rename(oldPath, newPath string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.FS.Rename(oldPath, newPath)
}

func (fs *atomicRenameFS) OpenDir(path string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(path)
	return atomicRenameDirectory{directory, fs}, err
}

type atomicRenameDirectory struct {
	vfs.File
	fs *atomicRenameFS
}

func (d atomicRenameDirectory) Sync() error {
	d.fs.mutex.Lock()
	defer d.fs.mutex.Unlock()
	return d.File.Sync()
}

// crashImage is a disk after a power loss, with the indexes that Append had acknowledged before it.
type crashImage struct {
	disk                 *vfs.MemFS
	baseIndex, lastIndex uint64
}

// The spare file and the removal run concurrently with Append here, unlike in the simulation of a cluster.
func TestAcknowledgedRecordsSurviveAPowerLossBeforeEachFileOperation(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var mutex sync.Mutex
	var acknowledged crashImage
	var images []crashImage
	log, options := openWithInjector(t, disk, func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if image := acknowledged; image.lastIndex > 0 {
			image.disk = disk.CrashClone(vfs.CrashCloneCfg{})
			images = append(images, image)
			image.disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			images = append(images, image)
		}
		return nil
	})
	baseIndex := uint64(1)
	for index := uint64(2); index <= 130; index++ {
		record := &wire.LogRecord{Entries: buildEntries(1, index, index)}
		if index%40 == 0 {
			baseIndex = index - 3
			record.Base = &wire.LogBase{Index: baseIndex, Term: 1}
		}
		require.NoError(t, log.Append(record))
		mutex.Lock()
		acknowledged = crashImage{baseIndex: baseIndex, lastIndex: index}
		mutex.Unlock()
	}
	require.NoError(t, log.Close())

	for _, image := range images {
		options.FS = image.disk
		contents, err := readContents(options)
		require.NoError(t, err, "after entry %d", image.lastIndex)
		require.False(t, contents.State.IsCopy, "after entry %d", image.lastIndex)
		require.GreaterOrEqual(t, contents.Base.Index, image.baseIndex)
		lastIndex := contents.Base.Index + uint64(len(contents.Entries))
		require.GreaterOrEqual(t, lastIndex, image.lastIndex)
	}
}
