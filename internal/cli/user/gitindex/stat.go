package gitindex

import (
	"io/fs"
	"time"
)

// Time is a file's timestamp. Some builds of Git record no nanoseconds.
type Time struct{ Seconds, Nanoseconds uint32 }

func newTime(value time.Time) Time { return Time{uint32(value.Unix()), uint32(value.Nanosecond())} }

// Matches reports whether the recorded time t is actual.
func (t Time) Matches(actual Time) bool {
	return t.Seconds == actual.Seconds && (t.Nanoseconds == 0 || t.Nanoseconds == actual.Nanoseconds)
}

// Stat is the low 32 bits of each field of a file's metadata. It is zero for an entry that was made without a working file.
type Stat struct {
	Changed, Modified                    Time
	Device, Inode, UserID, GroupID, Size uint32
}

// NewStat returns what Git records of info.
func NewStat(info fs.FileInfo) Stat {
	stat := readSystemStat(info)
	stat.Modified, stat.Size = newTime(info.ModTime()), uint32(info.Size())
	return stat
}

// Matches reports whether the recorded s describes the file that now has actual. It ignores core.trustctime and
// core.checkStat, so a difference that those settings hide costs one read of the file, and no edit is missed.
func (s Stat) Matches(actual Stat) bool {
	return s.Size == actual.Size && s.Inode == actual.Inode && s.Modified.Matches(actual.Modified) && s.Changed.Matches(actual.Changed)
}
