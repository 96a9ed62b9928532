package api

import "time"

// Owner names a lock's holder by login.
type Owner struct {
	Name string `json:"name"`
}

// Lock is a live lock. It extends the lock object of the Git LFS locking API.
type Lock struct {
	ID       string    `json:"id"`
	Path     string    `json:"path"`
	LockedAt time.Time `json:"locked_at"`
	Owner    Owner     `json:"owner"`
	Scope    string    `json:"scope"`
	Branch   string    `json:"branch"`
	// WorkingCopy is the one that took the lock, if the client named it.
	WorkingCopy WorkingCopy `json:"working_copy,omitzero"`
}

// LockRequest is the body of POST {R}/locks. It locks all of its paths or none.
type LockRequest struct {
	// Branch is a branch name, with or without "refs/heads/".
	Branch string `json:"branch"`
	// BaseRevision is the newest pushed ancestor of the working copy.
	BaseRevision string   `json:"base_revision,omitempty"`
	Paths        []string `json:"paths"`
	// MergedRevisions are up to three commits that a merge brings. One of them may supply the head of another file
	// of a path's group, but never that of the path itself.
	MergedRevisions []string `json:"merged_revisions,omitempty"`
	// SkipMergeable leaves out mergeable files instead of refusing the request, and absent paths that
	// nothing makes unmergeable, such as a deleted script.
	SkipMergeable bool `json:"skip_mergeable,omitempty"`
	// ReservedPaths are those of Paths, in the same spelling, that SkipMergeable does not leave out for being absent.
	ReservedPaths []string `json:"reserved_paths,omitempty"`
	// Move replaces the caller's locks that belong to another working copy, or
	// to none, by new locks of the sender's.
	Move bool `json:"move,omitempty"`
	// SeenVersion, if set, is the Version of the caller's last ReleaseReply or of a
	// refusal with CodeReleased, or 1 if there was none. If the caller has released
	// one of the files at a later version, the request is refused with CodeReleased.
	SeenVersion uint64 `json:"seen_version,omitempty"`
	// SeenEpoch, if set, is the epoch of SeenVersion. A version of another epoch than the server's counts as 1.
	SeenEpoch string `json:"seen_epoch,omitempty"`
}

// LockFilter selects live locks. Empty fields select all.
type LockFilter struct {
	Scope string
	// Branch selects its scope, if Scope is empty. A name that is no branch
	// selects all scopes.
	Branch string
	// Prefix and Path are compared by file key.
	Prefix string
	Path   string
	Owner  string
	ID     string
}

// LockList is the reply to LockRequest, and to
// GET {R}/locks?scope=&branch=&prefix=&path=&owner=&id=&waiters=.
type LockList struct {
	Locks []Lock `json:"locks"`
	// Waiters has the queues of Locks that are not empty, if the request has waiters=true.
	Waiters []WaitQueue `json:"waiters,omitempty"`
	// Replacements has the recent ones of the caller's edits, if the request has waiters=true.
	Replacements []Replacement `json:"replacements,omitempty"`
}

// WaitQueue lists the users who wait for a lock, in order of arrival.
type WaitQueue struct {
	LockID string   `json:"lock_id"`
	Path   string   `json:"path"`
	Users  []string `json:"users"`
}

// QueueRequest is the body of POST {R}/locks/queue, a long poll. It joins the
// first-come, first-served queue of each path, or renews the caller's entry.
// The entry lapses unless the caller polls again or takes the locks promptly.
type QueueRequest struct {
	Branch string   `json:"branch"`
	Paths  []string `json:"paths"`
	// Leave removes the caller from the queues.
	Leave bool `json:"leave,omitempty"`
}

// QueueReply is the reply to QueueRequest.
type QueueReply struct {
	// IsTurn reports that every path is free and reserved for the caller, who
	// should now catch up and lock.
	IsTurn bool `json:"is_turn"`
	// WaitersAhead is the largest number of earlier waiters on one path.
	WaitersAhead int `json:"waiters_ahead"`
	// Lock is one of the locks that the caller waits for.
	Lock *Lock `json:"lock,omitempty"`
}

// ReleaseRequest is the body of POST {R}/locks/release. Each id is released by
// compare-and-swap, so a late or repeated request never releases a newer lock.
type ReleaseRequest struct {
	LockIDs []string `json:"lock_ids"`
	// Force releases the locks of the caller's other working copies. It lets an
	// admin release other users' locks, which is audited and needs a Reason.
	Force  bool   `json:"force,omitempty"`
	Reason string `json:"reason,omitempty"`
}

// ReleaseReply is the reply to ReleaseRequest.
type ReleaseReply struct {
	Released []Lock `json:"released"`
	// Gone lists the ids that named no live lock.
	Gone []GoneLock `json:"gone"`
	// Version is at least that of the release. See LockRequest.SeenVersion.
	Version uint64 `json:"version,omitempty"`
}

// CancelRequest is the body of POST {R}/locks/cancel. Once it is answered, no lock
// request that the caller sent before it takes a lock on one of Paths.
type CancelRequest struct {
	Scope string `json:"scope"`
	// Paths is empty for all files of Scope.
	Paths []string `json:"paths,omitempty"`
}

// CancelReply is the reply to CancelRequest.
type CancelReply struct {
	// Locks has all locks of the caller in the scope, after the cancellation.
	Locks []Lock `json:"locks"`
	// Version is at least that of the cancellation. See LockRequest.SeenVersion.
	Version uint64 `json:"version"`
}

// GoneLock is a lock id that is not live. GET {R}/locks/history?id=&id= replies
// with a ReleaseReply that has only these, without releasing anything.
type GoneLock struct {
	ID string `json:"id"`
	// ForcedBy is the admin who released the lock, if it was forced.
	ForcedBy string `json:"forced_by,omitempty"`
	Reason   string `json:"reason,omitempty"`
}

// LockState is the state of a Record.
type LockState string

// States of a Record.
const (
	StateHeld     LockState = "held"
	StateReleased LockState = "released"
)

// Record is one version of a file's lock state in a scope. A record in state
// released is a release marker. Of two records of a file, the one with the
// higher Version is newer.
type Record struct {
	Path    string    `json:"path"`
	Version uint64    `json:"version"`
	State   LockState `json:"state"`
	// Owner is the holder's login, or empty in a release marker.
	Owner string `json:"owner"`
	Scope string `json:"scope"`
	// LockID is, in a release marker, the id of the released lock.
	LockID   string    `json:"lock_id,omitempty"`
	Branch   string    `json:"branch,omitempty"`
	LockedAt time.Time `json:"locked_at,omitzero"`
	// HeadRevision and HeadContent identify the file's head once it is above
	// link 0. HeadContent is a blob id, or empty for a delete.
	HeadRevision string `json:"head_revision,omitempty"`
	HeadContent  string `json:"head_content,omitempty"`
}

// Changes is the reply to GET {R}/changes?scope=&prefix=&cursor=, and the data
// of an event from GET {R}/watch with the same parameters.
type Changes struct {
	Records []Record `json:"records"`
	// Cursor resumes after these records, at any replica.
	Cursor string `json:"cursor"`
	// Reset tells the client to empty its view first: the request had no
	// cursor, or one from before a restore. Records are then the live locks.
	Reset bool `json:"reset,omitempty"`
	// HasMore reports that the reply was cut at a size limit.
	HasMore bool `json:"has_more,omitempty"`
}
