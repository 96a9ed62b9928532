package api

import "time"

// RetractUnlandedRequest is the body of POST {R}/unlanded/retract, which voids every edit that its
// trunk lacks and that matches all of the fields that are set. It needs Branch, Author or Paths.
type RetractUnlandedRequest struct {
	// Scope is empty for all scopes that are not archived.
	Scope string `json:"scope,omitempty"`
	// Branch is the branch to which the edits were first pushed. It may be deleted.
	Branch string `json:"branch,omitempty"`
	Author string `json:"author,omitempty"`
	// Paths are files or directories. "." is the root.
	Paths []string `json:"paths,omitempty"`
	// Reason is required to void another user's edit.
	Reason string `json:"reason,omitempty"`
	// DryRun returns the reply and changes nothing.
	DryRun bool `json:"dry_run,omitempty"`
}

// RetractReport is the reply to RetractUnlandedRequest.
type RetractReport struct {
	// Voided is oldest first. It includes the other half of each voided move, selected or not.
	Voided []VoidedEdits `json:"voided"`
	Kept   []KeptEdits   `json:"kept"`
}

// VoidedEdits are the voided edits of one revision, which stays fetchable by id.
type VoidedEdits struct {
	Scope    string    `json:"scope"`
	Revision string    `json:"revision"`
	Author   string    `json:"author"`
	Branch   string    `json:"branch"`
	Time     time.Time `json:"time"`
	Paths    []string  `json:"paths"`
}

// KeptEdits are files whose selected edits were not voided, for one cause.
type KeptEdits struct {
	// Code is CodeHeld, CodeForbidden for another user's edits, or CodeConflict for an
	// edit that a later one builds on and for a move that cannot be voided as a whole.
	Code  Code     `json:"code"`
	Scope string   `json:"scope"`
	Paths []string `json:"paths"`
	// Message has the cause, whom to ask and the next command.
	Message string `json:"message"`
}

// BlockingEdits are the files of one scope whose head is an unlanded edit by an offboarded user.
type BlockingEdits struct {
	Repository string   `json:"repository"`
	Scope      string   `json:"scope"`
	Branches   []string `json:"branches"`
	Paths      []string `json:"paths"`
}
