package repo

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

// getOwnerID returns the id of the file that id is a sidecar of.
func getOwnerID(id state.FileID) (owner state.FileID, isSidecar bool) {
	id.Key, isSidecar = filekey.GetSidecarOwner(id.Key)
	return id, isSidecar
}

// writeRecord stores the record of a file whose head or holder has changed.
func (s *session) writeRecord(id state.FileID, file state.File) {
	id.Record().Put(s.txn, file)
	if owner, isSidecar := getOwnerID(id); isSidecar {
		owner.SidecarChange().Put(s.txn, state.Marker{})
	}
}

// findLockRecord returns the file whose record has, or would get, the lock of id. For a sidecar without a lock of its
// own that is its owner, if the owner has a record. It adds nothing to the read set.
func (s *session) findLockRecord(id state.FileID) (state.FileID, state.File) {
	file, _ := id.Record().Get(s.reader)
	if ownerID, isSidecar := getOwnerID(id); isSidecar && file.Lock == nil {
		if owner, exists := ownerID.Record().Get(s.reader); exists {
			return ownerID, owner
		}
	}
	return id, file
}

// findBlockingSidecar returns the first sidecar of check that prevents its grant, or nil. A sidecar has a lock of its
// own only if it was granted while its owner was mergeable.
func (w *workingCopy) findBlockingSidecar(check *chain.LockCheck) *chain.LockCheck {
	for index := range check.Sidecars {
		sidecar := &check.Sidecars[index]
		holder := sidecar.Record.Holder
		if w.isBehind(*sidecar) || holder != "" && holder != w.request.Caller.Name {
			return sidecar
		}
	}
	return nil
}
