package wal

import (
	"time"

	"causal.example/causal/internal/consensus/wire"
)

// maxStampDelay is the longest expected time from the stamp of a record to the start of its write.
const maxStampDelay = time.Second

// fileStatus holds what a copy tool cannot reproduce. It is zero if the file system does not report it.
type fileStatus struct {
	// identity differs between a file and its copy, and survives a rename.
	identity uint64
	// changedAt is the time of the last change of the content or the attributes, in Unix nanoseconds.
	changedAt int64
	ownerID   uint32
}

// isModifiedAfter reports whether something has written to the file since lastRecord, as a copy into the
// existing file does. A new owner explains the change, since chown follows a restore by another user.
func (s fileStatus) isModifiedAfter(lastRecord *wire.LogRecord) bool {
	return lastRecord.WrittenAt != 0 && s.ownerID == lastRecord.OwnerId &&
		time.Duration(s.changedAt-lastRecord.WrittenAt) > maxStampDelay
}
