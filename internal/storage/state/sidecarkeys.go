package state

import "causal.example/causal/internal/git/filekey"

// SidecarChange is rewritten with the record of each sidecar of this file. A grant of the file depends on those
// records, and this one key stands for them in its read set.
func (f FileID) SidecarChange() Key[Marker] {
	return Key[Marker]{joinKey(tableGuard, f.Repository, f.Scope, string(f.Key), "s")}
}

// WriteRecord stores the record of a file whose head or holder has changed, and rewrites the SidecarChange of its owner.
func (f FileID) WriteRecord(txn *Txn, file File) {
	f.Record().Put(txn, file)
	if ownerKey, isSidecar := filekey.GetSidecarOwner(f.Key); isSidecar {
		f.Key = ownerKey
		f.SidecarChange().Put(txn, Marker{})
	}
}
