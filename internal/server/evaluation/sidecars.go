package evaluation

import (
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

// GetOwnerID returns the id of the file that id is a sidecar of.
func GetOwnerID(id state.FileID) (owner state.FileID, isSidecar bool) {
	id.Key, isSidecar = filekey.GetSidecarOwner(id.Key)
	return id, isSidecar
}

// WriteRecord stores the record of a file whose head or holder has changed.
func (s *Session) WriteRecord(id state.FileID, file state.File) { id.WriteRecord(s.Txn, file) }

// FindLockRecord returns the file whose record has, or would get, the lock of id. For a sidecar without a lock of its
// own that is its owner, if the owner has a record. In a write, it adds to the read set what decides that.
func (s *Session) FindLockRecord(id state.FileID) (state.FileID, state.File) {
	file, _ := id.Record().Get(s.Reader)
	ownerID, isSidecar := GetOwnerID(id)
	if !isSidecar {
		return id, file
	}
	owner, hasOwner := ownerID.Record().Get(s.Reader)
	if s.Txn != nil {
		id.Record().Require(s.Txn)
		if !hasOwner { // A record is never deleted.
			ownerID.Record().Require(s.Txn)
		}
	}
	if hasOwner && file.Lock == nil {
		return ownerID, owner
	}
	return id, file
}
