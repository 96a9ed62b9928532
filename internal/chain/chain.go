// Package chain has the types of the chain rule, the classification of files, and
// the position of a commit in a FileChain. Its subpackages decide the requests:
// lockcheck, pushcheck, plans and retraction. The tests here cover all of them.
//
// Each unmergeable file has one chain of edits per scope. The packages read Git
// objects through History and replicated state through Ledger, and return the
// writes that the caller commits. They have no I/O and no clock, and equal inputs
// give equal outputs.
//
// Invariants:
//
//  1. Links are only appended. A retract marks trailing links void and never
//     removes or renumbers one. A base link is never void, and the links before
//     the latest base link match no position.
//  2. A link is appended only by a commit that has a parent at the head, or
//     by an import of the trunk.
//  3. A lock check and a push use the same position function.
//  4. No accepted commit or fast-forward lowers a file's position.
//  5. A lock or an edit on top of the head reads the file's Record and no other
//     live link, however long the chain is.
//  6. A move is detected once, when its links are appended. A commit passes all of
//     its links or none, and a retract voids all of them or none.
package chain

import (
	"errors"
	"time"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

const (
	// DefaultBranch is the trunk of DefaultScope and the source of attributes.
	DefaultBranch = "main"
	// DefaultScope is the scope that the first push of DefaultBranch creates.
	DefaultScope = "default"
	// OffChain is the position of a commit whose content matches no link.
	OffChain = -1
)

// Rules is the input of each decision: one consistent view of one repository.
// Branch names have no "refs/heads/" prefix anywhere in this package.
type Rules struct {
	History History
	Ledger  Ledger
	// Attributes caches the attributes of the default branch. The caller may
	// share one value between requests until a Plan has ChangesAttributes set.
	// If it is nil, each call reads the attribute files that it needs.
	Attributes *Attributes
}

// History reads Git objects, including those of the push under evaluation.
//
// A file is a tree entry that names a blob: a regular file or a symbolic link.
// Directories and submodules are not files, so replacing a file with one of
// them is a delete.
type History interface {
	Evidence
	// ReadCommit returns the parents and trailers of a commit.
	ReadCommit(commit oid.ID) (Commit, error)
	// IsAncestor reports whether descendant is ancestor or descends from it.
	// Neither argument is oid.Zero.
	IsAncestor(ancestor, descendant oid.ID) (bool, error)
	// FindMergeBases returns the common ancestors that no other common ancestor
	// descends from. Neither argument is oid.Zero.
	FindMergeBases(left, right oid.ID) ([]oid.ID, error)
	// FindFiles returns the files in the tree of commit whose path has key.
	// There are several only if paths clash. commit is not oid.Zero.
	FindFiles(commit oid.ID, key filekey.Key) ([]Entry, error)
	// FindDirectory returns the path of a directory of commit that has key, or "" if there is none. commit is not oid.Zero.
	FindDirectory(commit oid.ID, key filekey.Key) (string, error)
	// ListAttributeFiles returns the regular files named .gitattributes in the
	// tree of commit, in path order. commit is not oid.Zero.
	ListAttributeFiles(commit oid.ID) ([]Entry, error)
	// Diff calls visit for each file whose blob or mode differs between the
	// trees of two commits, and stops at the first error. oid.Zero is the empty
	// tree. visit may call other methods of History.
	Diff(oldCommit, newCommit oid.ID, visit func(Change) error) error
	// IsOpaque reports whether blob is an LFS pointer or binary content.
	IsOpaque(blob oid.ID) (bool, error)
	// HasPointerConflict reports whether blob, or the LFS object that it points
	// to, consists of conflict markers around LFS pointers.
	HasPointerConflict(blob oid.ID) (bool, error)
	// ReadSmallContent returns the content of blob, or of the LFS object that it points
	// to. It returns nil for content that is larger than maxSize or unavailable.
	ReadSmallContent(blob oid.ID, maxSize int64) ([]byte, error)
	// ReadBlob returns the first maxSize bytes of blob, or more.
	ReadBlob(blob oid.ID, maxSize int) ([]byte, error)
}

// Commit is the part of a Git commit that the rules read.
type Commit struct {
	Parents []oid.ID
	// CarriedRevisions are the values of the Causal-Carry trailers.
	CarriedRevisions []oid.ID
	// IsSync reports the trailer Causal-Sync, which "git causal lock --sync" gives its commit.
	IsSync bool
}

// Entry is a file in a tree.
type Entry struct {
	Path      string
	Blob      oid.ID
	IsSymlink bool
}

// Change is a file that differs between two trees. oid.Zero is absent.
type Change struct {
	Path             string
	OldBlob, NewBlob oid.ID
	// WasSymlink describes OldBlob.
	WasSymlink bool
}

// IsDeleteOrCreate reports whether the file is absent on one side of c.
func (c Change) IsDeleteOrCreate() bool { return c.OldBlob.IsZero() || c.NewBlob.IsZero() }

// Ledger reads the replicated state of one repository. The rules report the
// files that a push depends on in Plan.ReadSet, so GetRecord must not add a
// file to the read set of a push by itself.
type Ledger interface {
	// GetScope returns a scope, or false if it does not exist.
	GetScope(name string) (Scope, bool, error)
	// ListScopes returns all scopes in name order.
	ListScopes() ([]Scope, error)
	// FindAcceptance reports whether an index has commit as accepted. Otherwise it returns the
	// scopes that may have accepted commit first. All scopes is always a correct answer.
	FindAcceptance(commit oid.ID) (isAccepted bool, candidates []Scope, err error)
	// ListScopePatterns returns the name patterns. The first match applies.
	ListScopePatterns() ([]ScopePattern, error)
	// GetBranch returns a branch that has a tip, or that the caller has registered in a scope.
	// It returns false for an unknown or deleted branch.
	GetBranch(name string) (Branch, bool, error)
	// ListBranchTips returns the tips of the existing branches of scope. It is
	// called only for a fork point that is in several scopes and not on the default
	// branch, and for the heads that a deletion or a forced update may have orphaned.
	ListBranchTips(scope string) ([]oid.ID, error)
	// GetStanding returns the standing that a Plan last recorded for commit in
	// scope, or false if there is none.
	GetStanding(commit oid.ID, scope string) (Standing, bool, error)

	// GetRecord returns the record of file, or false if it has none.
	GetRecord(file FileID) (Record, bool, error)
	// GetLink returns the link at index, for 0 <= index < Record.LinkCount.
	GetLink(file FileID, index int) (Link, error)
	// ListLinkIndexes returns the indexes of the links that have content, in
	// ascending order, including link 0 and void links.
	ListLinkIndexes(file FileID, content oid.ID) ([]int, error)
	// ListAnchors returns the commits that plans added as anchors of a link.
	ListAnchors(file FileID, index int) ([]oid.ID, error)
	// ListReusedKeys returns the keys in scope that Plan.Reuses has listed for commit.
	// They include each key that has a link with IsRepeated set whose Revision is commit.
	ListReusedKeys(scope string, commit oid.ID) ([]filekey.Key, error)
	// AllowsShortCheck reports whether commit has no Membership in scope, or if plans have recorded
	// just one, with StandingChecked. It is false for one of state format 1, which stored only some Reuses.
	AllowsShortCheck(scope string, commit oid.ID) (bool, error)
}

// Scope is a set of branches that share one chain and one lock per file.
type Scope struct {
	Name  string
	Trunk string
	// Base is the tip of Trunk when the scope was created. Its ancestors are in
	// the scope without a Membership.
	Base oid.ID
	// TrunkTip is the tip of Trunk, or its last tip if Trunk is deleted.
	TrunkTip oid.ID
	// IsArchived refuses every update of the scope's branches except deletion.
	IsArchived bool
}

// ScopePattern assigns a scope to new branches by name.
type ScopePattern struct {
	// Pattern has the syntax of path.Match, for example "release/*".
	Pattern string
	// Scope names the scope. If it is empty, each matching branch is the trunk
	// of a scope that has the branch's name.
	Scope string
}

// Branch is the state of a branch. Tip is oid.Zero for a branch that is
// registered in a scope but not yet pushed.
type Branch struct {
	Scope string
	Tip   oid.ID
	// Base is the revision with which an unpushed branch was registered.
	Base oid.ID
	// FormerScope is the open scope that a deleted branch of this name had, or "". It is set even if the branch does not exist.
	FormerScope string
}

// Membership records that a branch of Scope had Commit in its history.
type Membership struct {
	Commit   oid.ID
	Scope    string
	Standing Standing
}

// Standing says whether the files of a commit were checked against the chains of
// a scope that has the commit. The values are stored.
type Standing uint8

const (
	// StandingChecked marks a commit that was a tip in the scope, or was checked on top of one.
	StandingChecked Standing = iota
	// StandingUnchecked marks a commit from another scope, or one built on such a
	// commit. Only the merge or tip that brought it in was checked.
	StandingUnchecked
	// StandingUnrelated marks an unchecked commit of a merged history that has its own
	// root, such as a subtree. Its paths need not name the scope's files.
	StandingUnrelated
)

// FileID identifies one chain and its lock.
type FileID struct {
	Scope string
	Key   filekey.Key
}

// Record is the state of a file that was ever locked or edited in a scope.
type Record struct {
	// Path is the latest spelling of the path.
	Path string
	// Holder is the user who holds the lock, or "".
	Holder string
	// Head is the last link that is not void.
	Head Link
	// LinkCount counts all links, including link 0 and void links.
	LinkCount int
	// HasMoves is set if any link, void or not, is part of a move.
	HasMoves bool
}

// Link is one accepted edit, or a base link. A base link is the content at the
// trunk's tip when the record was created, as link 0, or began to count again: its
// Revision is that tip, its Branch is the trunk, and it has no Author or Time.
type Link struct {
	Index    int
	Revision oid.ID
	// Content is a blob, or oid.Zero if the file is absent.
	Content oid.ID
	// Author is the user who pushed Revision.
	Author string
	Branch string
	Time   time.Time
	// IsRepeated is set if Content alone does not identify the link.
	IsRepeated bool
	IsVoid     bool
	// RetractedBy is the user who voided the link. It is empty if an older release recorded the retract.
	RetractedBy string
	// IsSymlink is set if Content is the target of a symbolic link.
	IsSymlink bool
	// OldTip is set if the edit is the difference between OldTip and Revision,
	// the tips of one update, and not that of Revision from its parents.
	OldTip oid.ID
	// BaseIndex is the index of the latest base link at or before this link.
	BaseIndex int
	Move      MoveMembership
}

// IsBase reports whether the link is a trunk's content and not an edit.
func (l Link) IsBase() bool { return l.Index == l.BaseIndex }

// Anchor is a commit that carried a repeated link.
type Anchor struct {
	File      FileID
	LinkIndex int
	Commit    oid.ID
}

// Reuse says that Commit gave File a link or an anchor whose content older commits
// can have too. The file's position at Commit then does not follow from a diff.
type Reuse struct {
	File   FileID
	Commit oid.ID
}

// FileUpdate is the new state of one file.
type FileUpdate struct {
	File   FileID
	Record Record
	// Links are written at their Index. They start with link 0 if the file had
	// no record.
	Links []Link
}

// MaxSidecarSize is the size in bytes of the largest sidecar whose GUID is evidence.
const MaxSidecarSize = 16 << 20

// Evidence parses the content of a blob, or of the LFS object that it points to. Content that exists but cannot be
// read now must be an error, because the result is stored.
type Evidence interface {
	// ReadRedirectorTarget returns the result of evidence.ParseRedirector, or "".
	ReadRedirectorTarget(blob oid.ID) (string, error)
	// ReadGUID returns the result of evidence.ParseGUID, or "".
	ReadGUID(blob oid.ID) (string, error)
	// IsNew reports whether only the push under evaluation has this commit or
	// blob. It must be false for an accepted commit and for a blob in the history
	// of a trunk. It is an optimization: false is always a correct answer.
	IsNew(object oid.ID) (bool, error)
}

// ScopedCommit names a commit as a member of one scope.
type ScopedCommit struct {
	Commit oid.ID
	Scope  string
}

// ErrStopDiff ends a Diff early.
var ErrStopDiff = errors.New("diff stopped by its visitor")
