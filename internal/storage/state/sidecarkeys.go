package state

// SidecarChange is rewritten with the record of each sidecar of this file. A grant of the file depends on those
// records, and this one key stands for them in its read set.
func (f FileID) SidecarChange() Key[Marker] {
	return Key[Marker]{joinKey(tableGuard, f.Repository, f.Scope, string(f.Key), "s")}
}
