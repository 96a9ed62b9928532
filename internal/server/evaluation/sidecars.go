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
func (s *Session) WriteRecord(id state.FileID, file state.File) {
	id.Record().Put(s.Txn, file)
	if owner, isSidecar := GetOwnerID(id); isSidecar {
		owner.SidecarChange().Put(s.Txn, state.Marker{})
	}
}

// FindLockRecord returns the file whose record has, or would get, the lock of id. For a sidecar without a lock of its
// own that is its owner, if the owner has a record. It adds nothing to the read set.
func (s *Session) FindLockRecord(id state.FileID) (state.FileID, state.File) {
	file, _ := id.Record().Get(s.Reader)
	if ownerID, isSidecar := GetOwnerID(id); isSidecar && file.Lock == nil {
		if owner, exists := ownerID.Record().Get(s.Reader); exists {
			return ownerID, owner
		}
	}
	return id, file
}
