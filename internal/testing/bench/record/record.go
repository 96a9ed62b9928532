// Package record keeps what a load driver sent and received, and checks every
// answer against it. It knows nothing of the server's internals.
//
// A request takes effect at some instant of its Interval. An answer is wrong
// if no choice of instants explains it. All times come from one monotonic clock.
package record

import (
	"math"
	"slices"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

// Time is the time since the Record was created.
type Time = time.Duration

// Never is the time of an event that has not happened.
const Never Time = math.MaxInt64

// Interval spans all attempts of a request.
type Interval struct{ Sent, Received Time }

// Outcome is the answer to a lock request.
type Outcome uint8

// Outcomes of a lock request.
const (
	Unanswered Outcome = iota
	Granted
	RefusedHeld
	RefusedBehind
	// Available is the answer of a check that finds the file free and the base revision current.
	Available
)

// OffChain is the position of content that is older than link 0.
const OffChain = -1

// LockRequest is one lock request with its answer.
type LockRequest struct {
	Interval
	User string
	// Position is the position of the request's base revision in the file's chain.
	Position int
	// IsUncertain reports an attempt with an unknown outcome, which may have left a lock behind.
	IsUncertain bool
	// Attempts has every attempt if the first was not answered with a grant or a refusal.
	Attempts []Attempt

	Outcome Outcome
	// LockID is the granted lock, or the conflicting one, whose owner is Holder.
	LockID          string
	Holder          string
	MissingRevision string
	// Release is the release of a granted lock.
	Release Interval
}

// Attempt is one transmission of a lock request.
type Attempt struct {
	Interval
	Office int
	// Code is empty for a grant.
	Code api.Code
	// IsWithdrawn reports that the server must withdraw any grant: it answered with an unknown
	// outcome, or the client gave up and closed the connection.
	IsWithdrawn bool
}

// Edit is a push that appends a link to a file's chain.
type Edit struct {
	Interval
	Revision, Blob oid.ID
	Author, Branch string
}

// FileKey identifies a file in a scope.
type FileKey struct {
	Scope string
	File  int
}

// File is the history of one file in one scope. Its methods are safe for concurrent use.
type File struct {
	FileKey
	Path string

	mutex    sync.Mutex
	requests []*LockRequest
	// edits[i] is link i+1.
	edits []Edit
	// uncertainUsers may hold an orphaned lock from a request that Compact has removed.
	uncertainUsers []string
	// activeUsers have a request in flight or hold the lock.
	activeUsers []int
}

// ReserveUser returns the first user index from preferred on, modulo userCount,
// that no other client of the file has reserved. A server answers a holder's
// second request with the same lock, which two clients would then release.
func (f *File) ReserveUser(preferred, userCount int) (user int, isReserved bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.activeUsers) >= userCount {
		return 0, false
	}
	for user = preferred; slices.Contains(f.activeUsers, user); {
		user = (user + 1) % userCount
	}
	f.activeUsers = append(f.activeUsers, user)
	return user, true
}

// TryReserveUser is ReserveUser for one user index. It reports false if that is reserved.
func (f *File) TryReserveUser(user int) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if slices.Contains(f.activeUsers, user) {
		return false
	}
	f.activeUsers = append(f.activeUsers, user)
	return true
}

// FreeUser undoes ReserveUser.
func (f *File) FreeUser(user int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.activeUsers = slices.DeleteFunc(f.activeUsers, func(active int) bool { return active == user })
}

// AddRequest records a request. The caller may fill in its answer and release until the Record is checked.
func (f *File) AddRequest(request *LockRequest) {
	request.Release = Interval{Never, Never}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requests = append(f.requests, request)
}

// BeginEdit records an edit before it is sent, and returns its link's index.
func (f *File) BeginEdit(edit Edit) int {
	edit.Received = Never
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.edits = append(f.edits, edit)
	return len(f.edits)
}

// AcknowledgeEdit records that the server accepted the edit with a link index.
// The server chooses the revision of a submit.
func (f *File) AcknowledgeEdit(link int, revision oid.ID, received Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.edits[link-1].Revision, f.edits[link-1].Received = revision, received
}

// GetEdits returns the links after link 0, oldest first.
func (f *File) GetEdits() []Edit {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.edits)
}

// FindPosition returns the index of the link whose content is blob, or 0 if no edit has it.
func (f *File) FindPosition(blob oid.ID) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return 1 + slices.IndexFunc(f.edits, func(edit Edit) bool { return edit.Blob == blob })
}

// FindEdit returns the edit that a revision made.
func (f *File) FindEdit(revision string) (Edit, bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if link := f.findLink(revision); link > 0 {
		return f.edits[link-1], true
	}
	return Edit{}, false
}

// findLink returns the index of the link with a revision, or 0 if no edit has it.
func (f *File) findLink(revision string) int {
	id, _ := oid.Parse(revision) // A malformed revision gives oid.Zero, which matches no edit.
	return 1 + slices.IndexFunc(f.edits, func(edit Edit) bool { return edit.Revision == id })
}

const shardCount = 256

// Record is the history of all files. Its methods are safe for concurrent use,
// but the checks need all requests to have ended.
type Record struct {
	start  time.Time
	shards [shardCount]struct {
		mutex sync.Mutex
		files map[FileKey]*File
	}

	mutex      sync.Mutex
	violations Violations
}

// New returns an empty record.
func New() *Record {
	record := &Record{start: time.Now()}
	for index := range record.shards {
		record.shards[index].files = map[FileKey]*File{}
	}
	return record
}

// GetTime returns the current time.
func (r *Record) GetTime() Time { return time.Since(r.start) }

// GetOrigin returns the instant from which Time counts.
func (r *Record) GetOrigin() time.Time { return r.start }

// OpenFile returns the history of a file, which it creates on first use with the result of getPath.
func (r *Record) OpenFile(key FileKey, getPath func(file int) string) *File {
	shard := &r.shards[key.File%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	file := shard.files[key]
	if file == nil {
		file = &File{FileKey: key, Path: getPath(key.File)}
		shard.files[key] = file
	}
	return file
}

// ListFiles returns all files in no particular order.
func (r *Record) ListFiles() []*File {
	var files []*File
	for index := range r.shards {
		shard := &r.shards[index]
		shard.mutex.Lock()
		for _, file := range shard.files {
			files = append(files, file)
		}
		shard.mutex.Unlock()
	}
	return files
}

// Compact forgets the requests that later answers cannot depend on. No request may be in flight.
func (r *Record) Compact() {
	for index := range r.shards {
		for key, file := range r.shards[index].files {
			for _, request := range file.requests {
				if request.mayBeOrphan() {
					file.uncertainUsers = append(file.uncertainUsers, request.User)
				}
			}
			file.requests = slices.DeleteFunc(file.requests, func(request *LockRequest) bool { return !request.isLive() })
			if len(file.requests) == 0 && len(file.edits) == 0 && len(file.uncertainUsers) == 0 {
				delete(r.shards[index].files, key)
			}
		}
	}
}

// isLive reports a granted lock whose release was never sent.
func (q *LockRequest) isLive() bool { return q.Outcome == Granted && q.Release.Sent == Never }

// mayBeOrphan reports that an attempt may have left a lock for good, without the driver learning of it.
func (q *LockRequest) mayBeOrphan() bool {
	isLost := func(attempt Attempt) bool { return attempt.Code == api.CodeOutcomeUnknown && !attempt.IsWithdrawn }
	return q.IsUncertain && q.Outcome != Granted && (len(q.Attempts) == 0 || slices.ContainsFunc(q.Attempts, isLost))
}
