package chain

import (
	"time"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// EditSource is an author's work on one branch.
type EditSource struct{ Author, Branch string }

// RetractedSource is the part of an EditSource that one user retracted.
type RetractedSource struct {
	EditSource
	RetractedBy string
}

// Replacement is the unlanded edits of one source that the merge Revision on TargetBranch discards with Push.Overwrite.
type Replacement struct {
	EditSource
	Revision     oid.ID
	TargetBranch string
	Paths        []string
}

// Push is a request to update branches atomically.
type Push struct {
	// Updates name each branch at most once. Their order has no effect.
	Updates []BranchUpdate
	Pusher  string
	IsAdmin bool
	// Time is copied to new links.
	Time time.Time
	// Scope is the value of the push option "scope". It applies to new branches.
	Scope string
	// Overwrite is the push option "overwrite".
	Overwrite bool
	// Land is the push option "land".
	Land bool
	// SubmitMerge is the merge that the server has made of a branch's tip and a submit, or oid.Zero. It has the
	// tip's version of every file that the submit's commits do not change, so only their files are read.
	SubmitMerge oid.ID
	// ReplayMerges are the merges that the server has made of a branch's tip and a provisional push, which changes
	// no unmergeable file. Each is checked like SubmitMerge.
	ReplayMerges []oid.ID
	// SkipsTrunkChanges makes a merge cost what its author changed: files that it only takes from
	// the trunk are not read. Plan.ChangesUnmergeable then ignores them.
	SkipsTrunkChanges bool
}

// BranchUpdate moves Branch from its tip in the Ledger to NewTip, a commit.
// oid.Zero deletes the branch.
type BranchUpdate struct {
	Branch string
	NewTip oid.ID
	// ParentScope, unless it is empty, is the scope of a new branch whose fork point it has. A name pattern outranks it.
	ParentScope string
	// IsParentScopeInferred reports that a replica chose ParentScope, and not the client. A registration then outranks it.
	IsParentScopeInferred bool
}

// Plan holds the writes of an accepted push and the files that it depends on.
// All slices have a deterministic order.
type Plan struct {
	// Branches has one element per update, in the order of evaluation.
	Branches []BranchPlan
	// NewScopes are the scopes that the push creates.
	NewScopes []Scope
	// NewCommits were not accepted before. Parents precede their children.
	NewCommits []oid.ID
	// Memberships lists the commits that enter an existing scope, and those whose Ledger.AllowsShortCheck ends.
	Memberships []Membership
	// Files have new links. All of them are in ReadSet.
	Files []FileUpdate
	// Anchors are written without a change of the file's record or version.
	Anchors []Anchor
	// Reuses index Anchors, and the new links whose content is not new, by commit.
	Reuses []Reuse
	// ReadSet lists the files whose record, or lack of one, must be unchanged
	// when the plan commits: all changed files except those that are carried.
	ReadSet []FileID
	// UnknownTrailers lists the revisions that a Causal-Carry trailer names, and that have no standing in its scope.
	// A push that adds one to that scope must conflict with this plan, which would otherwise omit the trailer's carry.
	UnknownTrailers []Membership
	// TrunkChanges lists every file whose entries differ between the old and the new tip of the trunk of an
	// existing scope. A concurrent request that stores a base link of one of them, or retracts
	// one of its links, must conflict with this push.
	TrunkChanges []FileID
	// PushedFiles lists the edited and carried files, and the owners of such sidecars, that have a record, without those
	// that a merge only takes from the trunk. The push option "unlock" releases those that the pusher holds.
	PushedFiles []FileID
	// LandedEdits lists, by source, the paths of the heads that other users made on other branches and that the
	// trunk lacked.
	LandedEdits map[EditSource][]string
	// RepublishedEdits lists, by source, the paths whose new links repeat retracted ones.
	RepublishedEdits map[RetractedSource][]string
	// Replacements lists the unlanded heads of other users that the push discards.
	Replacements []Replacement
	// ChangesAttributes is set if the push creates the default branch or changes
	// an attributes file on it.
	ChangesAttributes bool
	// ChangesUnmergeable is set if an unmergeable file is edited, or differs
	// between a new tip and the old tip (for a new branch, the fork point).
	ChangesUnmergeable bool
}

// BranchPlan is the outcome of one BranchUpdate.
type BranchPlan struct {
	Branch         string
	Scope          string
	OldTip, NewTip oid.ID
	// IsTrunk means that a NewTip other than oid.Zero becomes Scope.TrunkTip.
	IsTrunk bool
	// IsForced means that NewTip is a commit that does not descend from OldTip.
	IsForced bool
}

// LockQuery asks whether a user may edit a file on a branch.
type LockQuery struct {
	// Scope must exist.
	Scope string
	// Path is a result of filekey.CleanPath.
	Path string
	// Tip is the tip of the branch.
	Tip oid.ID
	// Base is the commit of the working copy, or oid.Zero if it is unknown.
	Base oid.ID
	// MergedRevisions are commits that a merge brings. CheckLock counts a head that one of them contains as
	// contained in Tip and Base, for each file of the group except the one at Path.
	MergedRevisions []oid.ID
}

// LockCheck answers a LockQuery. A lock is granted if IsMergeable is false,
// and if for the file and each of Sidecars, Record.Holder is empty or the requester and both commits contain the head.
type LockCheck struct {
	File FileID
	// Record is the stored record if HasRecord is set. Otherwise it is the
	// record to store with a grant, and Record.Head is a new base link. Record.Path is
	// the spelling at the tip if the file exists there.
	Record    Record
	HasRecord bool
	// IsMergeable is set for an existing file that needs no lock. An absent
	// path is not mergeable, unless it is the sidecar of a script or a directory.
	IsMergeable bool
	// UsesOwnerLock is set by CheckFile for a sidecar whose lock is that of its owner.
	UsesOwnerLock bool
	// Sidecars is set by CheckLock. It omits those that have no record and whose head both commits contain.
	Sidecars []LockCheck
	// CanBecomeMergeable is set for an absent path that a commit could create as a mergeable file.
	CanBecomeMergeable bool
	// IsUnmergeableOnTrunk is set if no record makes the file unmergeable, but the attributes or the
	// trunk's content do. The trunk then cannot change the file without writing its record.
	IsUnmergeableOnTrunk bool
	TipContainsHead      bool
	// BaseContainsHead is also set if the query has no Base.
	BaseContainsHead bool
}

// Retract is a request to void the trailing links of chains in one scope.
type Retract struct {
	Scope   string
	Targets []RetractTarget
	User    string
	IsAdmin bool
}

// RetractTarget selects the links to void in one chain.
type RetractTarget struct {
	Key filekey.Key
	// Revision names the oldest link to void. oid.Zero names the head.
	Revision oid.ID
}

// ImportPlan is the outcome of an import. Imports are never refused because of
// a file.
type ImportPlan struct {
	Plan
	// Forks are the files with unlanded edits that do not form one line. Their
	// chains gain only the edits of the trunk.
	Forks []Fork
	// Clashes have the cause CauseKeyClash.
	Clashes []Violation
	// OverriddenPaths are the forks in which a trunk's new edit passes over another user's lock or an unlanded head.
	OverriddenPaths []string
}

// Fork is a file that Branches edited independently of each other or of the
// trunk.
type Fork struct {
	Scope    string
	Path     string
	Branches []string
}
