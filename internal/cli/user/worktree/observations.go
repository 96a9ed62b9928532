package worktree

import (
	"io/fs"
	"sync"
	"time"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/git/oid"
)

// A file system's clock advances in ticks, and two saves in one tick get the same mtime.
const (
	// fineTick covers the clocks of Linux, Windows and exFAT.
	fineTick = 20 * time.Millisecond
	// coarseTick is that of FAT, and is assumed for an mtime without a fraction of a second.
	coarseTick = 2 * time.Second
)

// WaitForNextTick returns once a further save would give the file of info another mtime, unless its file system has coarse times.
func WaitForNextTick(info fs.FileInfo) {
	if age := time.Since(info.ModTime()); age >= 0 {
		time.Sleep(fineTick - age)
	}
}

// MaxCtimeSecondWait bounds the time until a result of GetEndOfCtimeSecond.
const MaxCtimeSecondWait = time.Second + fineTick

// GetEndOfCtimeSecond returns a time after which a change of the file of info gets a ctime in a later second.
// It counts from this call, so the file system's clock may differ from this computer's.
func GetEndOfCtimeSecond(info fs.FileInfo) time.Time {
	return time.Now().Add(MaxCtimeSecondWait - time.Duration(gitindex.NewStat(info).Changed.Nanoseconds))
}

// Observations has the blobs of the working files that this process has read or written. It is safe for concurrent use.
type Observations struct{ byPath sync.Map }

// Observation is the content of a working file.
type Observation struct {
	ID oid.ID
	// Pointer, unless it is nil, is the blob, and the file is its LFS content.
	Pointer []byte
	// IsProvisional reports that the file's times are so coarse that it could be saved again without a change of its stat data.
	IsProvisional bool

	stat gitindex.Stat
}

// Record takes info from before the file was read, which must have been unchanged after that.
func (o *Observations) Record(path string, info fs.FileInfo, observation Observation) {
	observation.IsProvisional = info.ModTime().Nanosecond() == 0 && time.Since(info.ModTime()).Abs() <= coarseTick
	observation.stat = gitindex.NewStat(info)
	o.byPath.Store(path, observation)
}

// Find returns the zero Observation unless the file at path, which now has info, is unchanged since Record.
func (o *Observations) Find(path string, info fs.FileInfo) Observation {
	if value, isKnown := o.byPath.Load(path); isKnown && value.(Observation).stat == gitindex.NewStat(info) {
		return value.(Observation)
	}
	return Observation{}
}
