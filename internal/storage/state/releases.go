package state

// LastRelease is rewritten whenever one of a user's locks ends. It outlives the
// file's release marker, which the next holder's grant replaces.
type LastRelease struct {
	// UnixMicroseconds is the time at Replica, which evaluated the release.
	UnixMicroseconds int64  `cbor:"1,keyasint"`
	Replica          string `cbor:"2,keyasint"`
}

// LastRelease names user's last release of this file, or of another with the
// same hash. The hash bounds both the state and the size of a batch's command.
func (f FileID) LastRelease(user string) Key[LastRelease] {
	return Key[LastRelease]{joinKey(tableLastRelease, f.Repository, user) + getBucket(f.Scope+"\x00"+string(f.Key))}
}
