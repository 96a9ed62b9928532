package state

import "bytes"

// tolerantGrant names the file record of a grant, and its user's LastRelease of that file.
type tolerantGrant struct{ recordKey, releaseKey string }

// TolerateFinishedLocks lets t, which grants the free file id to user, commit although other users have locked and
// released that file since t's view. A second evaluation would write the same record, a round trip later.
//
// The stored record must then be a release marker that equals the written one apart from the lock. A release by user
// still conflicts, so neither a duplicate nor a late request takes a lock again.
func (t *Txn) TolerateFinishedLocks(id FileID, user string) {
	t.tolerantGrant = tolerantGrant{recordKey: id.Record().raw, releaseKey: id.LastRelease(user).raw}
}

// isFreeAgain reports whether grant, whose record has changed, may be applied because of TolerateFinishedLocks.
// It sets the version that grant replaces.
func (v versionReader) isFreeAgain(grant *operation, readSequence uint64) bool {
	if grant.releaseKey == "" {
		return false
	}
	actual := v.view.load(grant.key)
	var granted File
	if actual.file == nil || actual.file.Lock != nil || granted.decode(grant.value) != nil {
		return false
	}
	granted.Lock, granted.ReleasedLockID = nil, actual.file.ReleasedLockID
	grant.version = actual.version
	return bytes.Equal(granted.appendEncoded(nil), actual.encoded) &&
		v.getCurrentVersion(&operation{key: grant.releaseKey}, readSequence) <= readSequence
}
