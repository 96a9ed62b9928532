// Package history defines the record of a fault test: what clients sent and
// got back, what the replicas reported about themselves, and which faults were
// injected.
//
// All times come from the monotonic clock of the one recording process. On
// disk, a history is one JSON Entry per line.
package history

import (
	"time"

	"causal.example/causal/api"
)

// Time is the time since the recording began.
type Time = time.Duration

// Interval is a period, with both ends included.
type Interval struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
}

// Contains reports whether other lies within i.
func (i Interval) Contains(other Interval) bool { return i.Start <= other.Start && other.End <= i.End }

// Kind is the type of an Operation.
type Kind string

// Kinds of an Operation.
const (
	KindLock     Kind = "lock"
	KindRelease  Kind = "release"
	KindCancel   Kind = "cancel"   // A cancellation of the user's earlier lock requests.
	KindQueue    Kind = "queue"    // One poll of the wait queue.
	KindLeave    Kind = "leave"    // A request to leave the wait queue.
	KindList     Kind = "list"     // A list of locks, or the changes since a cursor.
	KindChain    Kind = "chain"    // A read of one file's chain and lock.
	KindRetract  Kind = "retract"  // A retract of one file's head.
	KindPush     Kind = "push"     // A push to a branch that only its user writes.
	KindSubmit   Kind = "submit"   // A push to refs/for/.
	KindNote     Kind = "note"     // A push by stock git that changes only mergeable files.
	KindFetch    Kind = "fetch"    // A fetch by stock git.
	KindBranch   Kind = "branch"   // A read of the tip of a branch that KindPush writes.
	KindUpload   Kind = "upload"   // An upload of a large LFS object as a delta, before its push.
	KindDownload Kind = "download" // A download of the LFS object of a link that the replica listed.
	KindCollect  Kind = "collect"  // A garbage collection.
	KindBackup   Kind = "backup"   // A backup of the cluster.
)

// Accepted is the Code of an operation that succeeded.
const Accepted api.Code = "accepted"

// Operation is one attempt of one request at one replica.
type Operation struct {
	Interval
	Kind    Kind   `json:"kind"`
	Replica string `json:"replica"`
	User    string `json:"user"`
	// RequestID is the same in all attempts of a write. For a push it is the pushed revision.
	RequestID string `json:"request_id,omitempty"`
	Scope     string `json:"scope,omitempty"`
	Branch    string `json:"branch,omitempty"`
	// Subject is the unique subject of a pushed commit, which a copy of it would share.
	Subject string `json:"subject,omitempty"`
	// OldTip is the tip that a push expects.
	OldTip string `json:"old_tip,omitempty"`
	// HasUnlock marks a push with -o unlock.
	HasUnlock bool `json:"has_unlock,omitempty"`
	// IsForced marks an admin's release of other users' locks.
	IsForced bool `json:"is_forced,omitempty"`
	// IsBranchUncertain marks a lock request whose branch may not be at its base
	// revision, because an earlier push has an unknown outcome.
	IsBranchUncertain bool `json:"is_branch_uncertain,omitempty"`

	// UploadEnd is when the LFS upload that precedes the push of an edit ended.
	UploadEnd Time `json:"upload_end,omitempty"`
	// Code is Accepted, or the code of the error.
	Code    api.Code `json:"code"`
	Message string   `json:"message,omitempty"`
	// IsUnanswered reports that Code is the client's own, because no reply arrived.
	IsUnanswered bool `json:"is_unanswered,omitempty"`
	// Revision is the tip that a push left or that a read returned.
	Revision      string `json:"revision,omitempty"`
	IsStale       bool   `json:"is_stale,omitempty"`
	IsProvisional bool   `json:"is_provisional,omitempty"`
	// IsTurn and WaitersAhead are the reply to a poll of the wait queue.
	IsTurn       bool `json:"is_turn,omitempty"`
	WaitersAhead int  `json:"waiters_ahead,omitempty"`
	// Snapshot is the name of a complete backup.
	Snapshot string `json:"snapshot,omitempty"`

	Files []File `json:"files,omitempty"`
}

// IsUnknown reports whether the operation may take effect at any time after its start.
func (o *Operation) IsUnknown() bool {
	return o.Code == api.CodeOutcomeUnknown || o.Code == api.CodeInternal
}

// IsUndecided reports whether the operation got no answer about the state.
func (o *Operation) IsUndecided() bool {
	return o.IsUnknown() || o.Code == api.CodeNoQuorum || o.Code == api.CodeUnavailable
}

// File is what an Operation's request and reply say about one file. Contents are blob ids.
type File struct {
	Path string `json:"path"`
	// Base is the content in a lock's base revision or in a pushed commit's
	// parent, or that of the head that a retract expects.
	Base string `json:"base,omitempty"`
	// Content is the content in a pushed commit, or that of a download.
	Content string `json:"content,omitempty"`
	// LockID is the lock that a release names, or that the reply has.
	LockID string `json:"lock_id,omitempty"`
	// Owner is the holder according to the reply, or empty.
	Owner string `json:"owner,omitempty"`
	// Code is the cause for which this file was refused. A release of a lock
	// that was not live has api.CodeNotFound.
	Code            api.Code `json:"code,omitempty"`
	MissingRevision string   `json:"missing_revision,omitempty"`
	Links           []Link   `json:"links,omitempty"`
}

// Link is a link in a reply.
type Link struct {
	Revision string `json:"revision"`
	Content  string `json:"content"`
	Author   string `json:"author"`
	IsVoid   bool   `json:"is_void,omitempty"`
}

// Probe is one answered request for a replica's status. An unanswered one is not recorded.
type Probe struct {
	Time      Time   `json:"time"`
	Replica   string `json:"replica"`
	HasQuorum bool   `json:"has_quorum,omitempty"`
	IsLeader  bool   `json:"is_leader,omitempty"`
	// AppliedIndex is the last log index that the replica has applied.
	AppliedIndex uint64 `json:"applied_index,omitempty"`
	// IsCutOff marks a replica that has no majority and is ready, unlike one that is catching up.
	IsCutOff bool `json:"is_cut_off,omitempty"`
	// IsRestarted marks the first probe that a replica's next process answered.
	IsRestarted bool `json:"is_restarted,omitempty"`
	// ClockOffset is the replica's Date header minus the recorder's clock, in whole seconds.
	ClockOffset time.Duration `json:"clock_offset,omitempty"`
}

// Profile is a replica's goroutine profile, taken because a write had no answer although the
// replica was cut off. It is evidence for a person, and Read skips it.
type Profile struct {
	Interval
	Replica   string `json:"replica"`
	RequestID string `json:"request_id"`
	// Text is the profile, or the error that prevented it.
	Text string `json:"text"`
}

// Stream is one connection of a watcher of the default scope. It is recorded when it ends.
type Stream struct {
	Interval
	Watcher string `json:"watcher"`
	Replica string `json:"replica"`
}

// Event is one event that a watcher received.
type Event struct {
	Time    Time     `json:"time"`
	Watcher string   `json:"watcher"`
	IsReset bool     `json:"is_reset,omitempty"`
	Records []Record `json:"records,omitempty"`
}

// Record is a record of the lock feed. Owner is empty in a release marker.
type Record struct {
	Path    string `json:"path"`
	Version uint64 `json:"version"`
	Owner   string `json:"owner,omitempty"`
	LockID  string `json:"lock_id,omitempty"`
}

// Fault is an injected fault. A run whose faults come from outside has none.
type Fault struct {
	Interval
	Name string `json:"name"`
	// Isolated lists the replicas that could reach no majority during the whole interval.
	Isolated []string `json:"isolated,omitempty"`
}

// Audit is what stock git found in one replica after the faults had ended. The
// operations from its Start on are the final reads of every file and LFS object.
type Audit struct {
	Start   Time   `json:"start"`
	Replica string `json:"replica"`
	// Refs maps each ref to its tip.
	Refs map[string]string `json:"refs"`
	// Reachable lists the commits that Refs reach.
	Reachable []string `json:"reachable"`
	// Retained lists other commits that the replica served by id.
	Retained []string `json:"retained,omitempty"`
	// TrunkSubjects has the subject of each commit on a trunk, other than merges.
	TrunkSubjects []string `json:"trunk_subjects"`
	// Diverged lists the revisions that the API reports as diverged.
	Diverged []string `json:"diverged,omitempty"`
	// Log is the repository's whole audit log.
	Log []api.AuditEntry `json:"log,omitempty"`
}

// Restore is the replacement of the cluster by a backup, after the first audits.
// The operations and audits from its Start on concern the restored cluster.
type Restore struct {
	Start Time `json:"start"`
	// Backup is the period in which the backup was taken.
	Backup Interval `json:"backup"`
	// ResetReplicas lists the replicas that answered a cursor from before the restore with a reset.
	ResetReplicas []string `json:"reset_replicas"`
}

// Header is the first entry of a history.
type Header struct {
	Version int `json:"version"`
	// InitialContent is link 0 of every file.
	InitialContent string   `json:"initial_content"`
	Replicas       []string `json:"replicas"`
	// Origin is the wall-clock time of Time 0, for comparison with the replicas' logs.
	Origin time.Time `json:"origin"`
}

// History is a whole record. Operations are in the order of their ends, and
// the probes of a replica and the events of a watcher are in time order.
type History struct {
	Header
	Operations []*Operation
	Probes     []*Probe
	Streams    []*Stream
	Events     []*Event
	Faults     []*Fault
	Audits     []*Audit
	// Restore is nil if the run had none.
	Restore *Restore
}

// SetFilePrefix starts the names of files that are only ever locked and
// released together with the other such files of their directory.
const SetFilePrefix = "set-"

// SingleAttemptDirectory has the files whose lock requests are never repeated. Each has one user.
const SingleAttemptDirectory = "single/"
