package api

import (
	"errors"
	"fmt"
	"net/http"
)

// Code identifies the cause of a refusal.
type Code string

// Causes of a refusal.
const (
	CodeHeld            Code = "held"             // Another user, or another working copy, holds the lock.
	CodeBehind          Code = "behind"           // The branch or working copy lacks the file's head.
	CodeQueued          Code = "queued"           // The lock is free, and it is another user's turn.
	CodeReleased        Code = "released"         // The caller released the file after the request's seen version.
	CodeUnknownBranch   Code = "unknown_branch"   // The server has no such branch.
	CodeMergeable       Code = "mergeable"        // The file takes no locks.
	CodeNoLock          Code = "no_lock"          // A push edits a file without its lock.
	CodeDiscardsEdit    Code = "discards_edit"    // A merge keeps older content than one of its parents.
	CodeUnchosenEdit    Code = "unchosen_edit"    // A push without the option "land" brings an unlanded edit to a trunk.
	CodeConflictMarkers Code = "conflict_markers" // An edit is an unresolved merge of LFS pointers.
	CodeNotLFSPointer   Code = "not_lfs_pointer"  // A file with the LFS filter is not stored as Git LFS would store it.
	CodeKeyClash        Code = "key_clash"        // Two paths in a tree have one file key.
	CodeAmbiguousScope  Code = "ambiguous_scope"  // A new branch could join several scopes.
	CodeMissingObject   Code = "missing_object"   // A Git or LFS object was not uploaded.
	CodePurged          Code = "purged"           // An admin has deleted the LFS object for good.
	CodeRefMoved        Code = "ref_moved"        // A ref is not at the tip that the push expects.
	CodeStatusPending   Code = "status_pending"   // A status that a rule requires is missing or pending.
	CodeStatusFailed    Code = "status_failed"    // A status that a rule requires is a failure.
	CodeConflict        Code = "conflict"         // The current state does not allow the request.
	CodeDryRun          Code = "dry_run"          // The request would be accepted, and asked not to be.
	CodeInvalid         Code = "invalid"          // The request is malformed.
	CodeTooLarge        Code = "too_large"        // The request exceeds a documented limit.
	CodeUnauthenticated Code = "unauthenticated"  // The user name or token is missing or wrong.
	CodeForbidden       Code = "forbidden"        // The user's role, or a rule, does not allow the request.
	CodeNotFound        Code = "not_found"        // The repository, scope or lock does not exist.
	CodeNoQuorum        Code = "no_quorum"        // The replica has no majority; nothing changed.
	CodeUnavailable     Code = "unavailable"      // The replica is overloaded or failing; nothing changed.
	CodeOutcomeUnknown  Code = "outcome_unknown"  // The request may or may not take effect.
	CodeInternal        Code = "internal"         // The server failed; its log has the cause.
)

// GetHTTPStatus returns the status of a JSON reply with this code.
func (c Code) GetHTTPStatus() int {
	switch c {
	case CodeUnknownBranch, CodeMergeable, CodeInvalid, CodeMissingObject:
		return http.StatusUnprocessableEntity
	case CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case CodeUnauthenticated:
		return http.StatusUnauthorized
	case CodeForbidden:
		return http.StatusForbidden
	case CodePurged:
		return http.StatusGone
	case CodeNotFound:
		return http.StatusNotFound
	case CodeNoQuorum, CodeUnavailable, CodeOutcomeUnknown:
		return http.StatusServiceUnavailable
	case CodeInternal:
		return http.StatusInternalServerError
	default:
		return http.StatusConflict
	}
}

// Refusal is the body of every error reply, and an error that is safe to show
// to the caller.
type Refusal struct { //nolint:errname // "Refusal" is the product's term in code, API and docs.
	Code Code `json:"code"`
	// Message is the complete text for a person: the cause, the facts and the
	// next command. It may have several lines.
	Message string `json:"message"`
	// Remedies are commands that Message names, in its order.
	Remedies []Remedy `json:"remedies,omitempty"`

	Path   string `json:"path,omitempty"`
	Branch string `json:"branch,omitempty"`
	// RuleID is the Rule that refuses the request, or 0.
	RuleID uint64 `json:"rule_id,omitempty"`
	// Lock is the conflicting lock, with CodeHeld.
	Lock *Lock `json:"lock,omitempty"`
	// MissingRevision and MissingLink are set whenever the branch or working
	// copy is behind, with CodeHeld too.
	MissingRevision string `json:"missing_revision,omitempty"`
	MissingLink     *Link  `json:"missing_link,omitempty"`
	// Version, Epoch and ReleaseAgeMilliseconds are set with CodeReleased. They are the
	// LockRequest.SeenVersion and SeenEpoch for a new request, and the time since the release.
	Version                uint64 `json:"version,omitempty"`
	Epoch                  string `json:"epoch,omitempty"`
	ReleaseAgeMilliseconds int64  `json:"release_age_ms,omitempty"`
	// RetryAfterSeconds is set with CodeUnavailable if the replica is overloaded. The request
	// may be repeated at another replica at once, and at this one after that time.
	RetryAfterSeconds int `json:"retry_after_s,omitempty"`
	// IsFinal reports that no other attempt with the request's id can take effect. See RepeatHeader.
	IsFinal bool `json:"is_final,omitempty"`
	// Files has one refusal per refused file when a request names several. The
	// other fields, except Message and Remedies, then repeat the first of them.
	Files []*Refusal `json:"files,omitempty"`
	// IsFromStatus reports that a client derived the refusal from the HTTP status of a reply which is not a replica's.
	IsFromStatus bool `json:"-"`
}

// Error returns the message.
func (r *Refusal) Error() string { return r.Message }

// UnknownRoutePrefix starts the message of a CodeNotFound for a route that the server does not have.
const UnknownRoutePrefix = "There is no route"

// Refusef returns a refusal with a formatted message and no other facts.
func Refusef(code Code, format string, arguments ...any) *Refusal {
	return &Refusal{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// GetCode returns the code of the refusal that err wraps, or "" if none.
func GetCode(err error) Code {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Code
	}
	return ""
}
