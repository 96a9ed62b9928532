package chain

import (
	"fmt"

	"causal.example/causal/internal/git/oid"
)

// Cause is the reason for a Violation.
type Cause string

// Causes that concern a file. Each sets Violation.Path.
const (
	// CauseHeld means that Holder, another user, holds the lock. Link is the
	// head if the commit also lacks it.
	CauseHeld Cause = "held"
	// CauseBehind means that the edit is not on top of the head, which is Link. If it moves the file a
	// second time, OtherPath is its new path. If it takes or leaves only part of a move, MissingPath is a
	// file that the commit lacks, and Link is the file's link in that move if it has one.
	CauseBehind Cause = "behind"
	// CauseCopiesVersion means that a commit without the lock creates Path with a version that was
	// retracted or moved away. Link is the void link, or the one that moved it.
	CauseCopiesVersion Cause = "copies_version"
	// CauseNoLock means that the edit needs the lock, which is free. Link is the
	// head if the edit is a merge that also discards it.
	CauseNoLock Cause = "no_lock"
	// CauseDiscards means that a merge or fast-forward drops the edit in Link.
	CauseDiscards Cause = "discards"
	// CauseUnchosen means that the trunk would gain Link, an unlanded edit, only through a carry that nothing builds on.
	CauseUnchosen Cause = "unchosen_edit"
	// CauseKeyClash means that Path and OtherPath have one key in one tree. OtherPath ends in a slash if it is a directory.
	CauseKeyClash Cause = "key_clash"
	// CauseWindowsName means that Path is new, and Windows rejects it or treats it as another path.
	CauseWindowsName Cause = "windows_name"
	// CausePointerConflict means that the content is an unresolved conflict.
	CausePointerConflict Cause = "pointer_conflict"
	// CauseMakesMergeable means that a user who is not an admin changed the
	// attributes so that Path, a file or a pattern, would become mergeable.
	CauseMakesMergeable Cause = "makes_mergeable"
	// CauseInvalidAttributes means that Path is an attributes file that cannot
	// be parsed, for the reason in Detail.
	CauseInvalidAttributes Cause = "invalid_attributes"
)

// Causes that concern a branch.
const (
	// CauseForcedTrunk means that the new tip of a trunk does not descend from
	// its last tip, which is Commit.
	CauseForcedTrunk Cause = "forced_trunk"
	// CauseDeletedTrunk means that the pusher may not delete the trunk.
	CauseDeletedTrunk Cause = "deleted_trunk"
	// CauseAmbiguousScope means that the fork point, Commit, is in each of ScopeChoices.
	// With Scope, the first choice is that one, to which a deleted branch has bound the name.
	// With OtherBranch, Commit is new, and the same push adds it to that branch, in the first of two ScopeChoices.
	CauseAmbiguousScope Cause = "ambiguous_scope"
	// CauseInvalidScope means that Scope is not a valid name, as Detail explains.
	CauseInvalidScope Cause = "invalid_scope"
	// CauseArchivedScope means that Scope is archived.
	CauseArchivedScope Cause = "archived_scope"
	// CauseNoDefaultBranch means that the branch would join DefaultScope before
	// DefaultBranch was ever pushed.
	CauseNoDefaultBranch Cause = "no_default_branch"
	// CauseTooManyChanges means that the files changed up to Commit exceed the memory of an evaluation.
	CauseTooManyChanges Cause = "too_many_changes"
)

// Causes that refuse a retract, besides CauseHeld.
const (
	// CauseNoSuchLink means that no live link after link 0 matches the request.
	CauseNoSuchLink Cause = "no_such_link"
	// CauseOnTrunk means that the trunk contains Link.
	CauseOnTrunk Cause = "on_trunk"
	// CauseNotAuthor means that another user pushed Link.
	CauseNotAuthor Cause = "not_author"
	// CauseBuiltUpon means that Link, which was not selected, follows a selected link.
	CauseBuiltUpon Cause = "built_upon"
	// CausePartOfKeptMove means that another file of the same move has a violation.
	CausePartOfKeptMove Cause = "part_of_kept_move"
	// CauseSplitsMove means that Path is the other half of a move of OtherPath, and
	// has the later edit Link, which the request does not name.
	CauseSplitsMove Cause = "splits_move"
)

// Violation is one reason to refuse a request. Fields that do not apply to its
// Cause are zero.
type Violation struct {
	Cause       Cause
	Branch      string
	OtherBranch string
	Scope       string
	Commit      oid.ID
	Path        string
	OtherPath   string
	MissingPath string
	// IsRetracted means that the move or the version in question is void.
	IsRetracted bool
	// IsDelete means that Commit lacks the refused file.
	IsDelete     bool
	Holder       string
	Link         *Link
	ScopeChoices []string
	Detail       string
	// IsMergeable is set with CausePointerConflict for a file that needs no lock.
	IsMergeable bool
	// IsRootCommit is set with CauseKeyClash if Commit has no parent.
	IsRootCommit bool
	// IsSynced is set with CauseUnchosen if a commit with Commit.IsSync carries Link, and IsOverwrite if the push has Push.Overwrite.
	IsSynced, IsOverwrite bool
	// IsSubmit is set with CauseUnchosen if Commit, the pushed commit, lands by Push.SubmitMerge.
	IsSubmit bool
}

// Refusal is the error that reports violations. It lists a file at most once
// per scope. Any other error from this package comes from History or Ledger.
type Refusal struct { //nolint:errname // The project uses one word for this concept.
	Violations []Violation
}

// Error summarizes the first violation for logs.
func (r *Refusal) Error() string {
	first := r.Violations[0]
	return fmt.Sprintf("refused with %d violations; the first has cause %s, branch %q, path %q",
		len(r.Violations), first.Cause, first.Branch, first.Path)
}

// NewRefusal returns a *Refusal that has only violation.
func NewRefusal(violation Violation) error {
	return &Refusal{Violations: []Violation{violation}}
}
