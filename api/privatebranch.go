package api

import "strings"

// PrivateBranchPrefix starts the name of each private branch, which holds the
// carries of one working copy until its user submits or drops them.
//
// A private branch is named FormatPrivateBranchPrefix(user, workingCopy) followed
// by its tip. Only that user creates it, by a submit with the option scope=NAME, which
// also deletes the working copy's previous one. It takes no edits, and no ref
// advertisement lists it. A lock request whose base revision is its tip is checked
// against it instead of the request's branch.
const PrivateBranchPrefix = "causal-carry/"

// IsPrivateBranch reports whether name, with or without "refs/heads/", is that of a private branch.
func IsPrivateBranch(name string) bool {
	return strings.HasPrefix(strings.TrimPrefix(name, BranchRefPrefix), PrivateBranchPrefix)
}

// FormatPrivateBranchPrefix returns the start of the name of a working copy's private
// branch. If workingCopy is empty, it returns the start that all of the user's share.
func FormatPrivateBranchPrefix(user, workingCopy string) string {
	// A login can have ".." or end in ".lock", which a ref cannot. No login has "+".
	prefix := PrivateBranchPrefix + strings.ReplaceAll(user, ".", "+") + "/"
	if workingCopy == "" {
		return prefix
	}
	return prefix + workingCopy + "/"
}

// DropPrivateBranchRequest is the body of POST {R}/branches/drop-private, which
// deletes the private branch of one of the caller's working copies, if it has one.
type DropPrivateBranchRequest struct {
	WorkingCopy string `json:"working_copy"`
}
