package state

// PendingRestore exists while the LFS objects of a restored cluster are being copied from the backup.
type PendingRestore struct {
	// Replica is the name of the replica that reads the backup.
	Replica string `cbor:"1,keyasint"`
	// Directory is the absolute path of the backup's LFS store at that replica.
	Directory string `cbor:"2,keyasint"`
}

// PendingRestoreKey names the cluster's PendingRestore.
var PendingRestoreKey = Key[PendingRestore]{joinKey(tablePendingRestore)}

// IsRestoring reports whether the record of an LFS object comes from the backup of a PendingRestore, and so does not prove
// that a majority has the object. Writing the record again ends that.
func (r RepositoryKeys) IsRestoring(reader Reader, hash [32]byte) bool {
	restoreVersion := PendingRestoreKey.GetVersion(reader)
	if restoreVersion == 0 {
		return false
	}
	version := r.LFSObject(hash).GetVersion(reader)
	return version != 0 && version < restoreVersion
}
