package api

import "time"

// Link is one accepted edit of an unmergeable file.
type Link struct {
	Index    int    `json:"index"`
	Revision string `json:"revision"`
	// Path is the spelling of the file's path at Revision.
	Path string `json:"path"`
	// Content is a blob id, or empty for a delete.
	Content string    `json:"content"`
	Author  string    `json:"author"`
	Branch  string    `json:"branch"`
	Time    time.Time `json:"time,omitzero"`
	Void    bool      `json:"void"`
	// RetractedBy is the user who voided the link. It is empty if an older release recorded the retract.
	RetractedBy string `json:"retracted_by,omitempty"`
	// IsBase marks the trunk's content at which the chain starts, which is no edit. Its
	// Index is 0, unless the file has been mergeable in between.
	IsBase bool `json:"is_base,omitempty"`
	// IsSymlink reports that Content is the target of a symbolic link.
	IsSymlink bool `json:"is_symlink,omitempty"`
	// IsUnlanded reports that the scope's trunk lacks the link. It is set in the refusal of a push, in a
	// CarryReply, and in the FileStatus of a working copy that is behind.
	IsUnlanded bool `json:"is_unlanded,omitempty"`
	// MovedTo has, for a link at which the file moved away, the first 10 paths where it is now, and
	// MovedToCount counts all of them. Such a link is a delete, a redirector or another asset.
	// These two and Added are set in a refusal, in a CarryReply, and in the FileStatus of a
	// branch or working copy that is behind.
	MovedTo      []string `json:"moved_to,omitempty"`
	MovedToCount int      `json:"moved_to_count,omitempty"`
	// MayBeCopy reports that the commit of that move also gave the path new content, so MovedTo may be a backup copy.
	MayBeCopy bool `json:"may_be_copy,omitempty"`
	// Added has, for a delete that is no move, up to 10 unmergeable files that its commit created.
	Added []string `json:"added,omitempty"`
	// Move is set in a Chain for a link that is part of a move.
	Move *Move `json:"move,omitempty"`
}

// Move is a set of links of one revision that evidence connects. A commit takes all of them or none, and a
// retract voids all of them or none. Each list has at most its first 10 paths.
type Move struct {
	// From has the paths whose asset arrived at the link's path, and To those that got the asset which left it.
	From []string `json:"from,omitempty"`
	To   []string `json:"to,omitempty"`
	// Paths has the files of the move, and PathCount counts all of them.
	Paths     []string `json:"paths"`
	PathCount int      `json:"path_count"`
}

// Chain is the reply to GET {R}/chain?scope=&branch=&path=. Without scope, the
// scope is that of branch, or the default scope.
type Chain struct {
	Path  string `json:"path"`
	Scope string `json:"scope"`
	// Links is oldest first, without link 0. It has any later base link.
	Links []Link `json:"links"`
	// Base is link 0, if the file has a record.
	Base *Link `json:"base,omitempty"`
	Lock *Lock `json:"lock,omitempty"`
	// Voided is set in the reply to RetractRequest. It includes the other half of a move.
	Voided []VoidedEdits `json:"voided,omitempty"`
}

// CheckRequest is the body of POST {R}/files/check, which changes nothing.
type CheckRequest struct {
	Branch       string   `json:"branch"`
	BaseRevision string   `json:"base_revision,omitempty"`
	Paths        []string `json:"paths"`
}

// CheckReply is the reply to CheckRequest. Files is in the order of Paths.
type CheckReply struct {
	Scope string       `json:"scope"`
	Files []FileStatus `json:"files"`
}

// MaxRetractedLinks is the limit on FileStatus.RetractedLinks.
const MaxRetractedLinks = 10

// FileStatus is the standing of a branch and a working copy in a file's chain.
type FileStatus struct {
	// Path is the real spelling, where the file exists.
	Path string `json:"path"`
	// IsMergeable reports an existing file that takes no locks.
	IsMergeable bool  `json:"is_mergeable"`
	Lock        *Lock `json:"lock,omitempty"`
	// Head is the file's head, which is link 0 for a file without edits.
	Head           *Link `json:"head,omitempty"`
	IsBranchBehind bool  `json:"is_branch_behind"`
	IsBaseBehind   bool  `json:"is_base_behind"`
	// IsGroupBehind reports that either lacks the head of a file with the same lock: the asset or one of its sidecars.
	IsGroupBehind bool `json:"is_group_behind,omitempty"`
	// RetractedLinks are the last MaxRetractedLinks void links after Head, newest first.
	RetractedLinks []Link `json:"retracted_links,omitempty"`
}

// RetractRequest is the body of POST {R}/retract. The reply is a Chain.
type RetractRequest struct {
	// Scope, or else the scope of Branch, or else the default scope.
	Scope  string `json:"scope,omitempty"`
	Branch string `json:"branch,omitempty"`
	Path   string `json:"path"`
	// Revision names the oldest link to void, along with all later ones. If it
	// is empty, only the head is voided.
	Revision string `json:"revision,omitempty"`
	// ExpectedHead, if set, must be the revision of the current head.
	ExpectedHead string `json:"expected_head,omitempty"`
	// Reason is required to void another user's edit.
	Reason string `json:"reason,omitempty"`
	// DryRun sets Chain.Voided and changes nothing.
	DryRun bool `json:"dry_run,omitempty"`
}

// AuditEntry records a privileged action.
type AuditEntry struct {
	Sequence uint64    `json:"sequence"`
	Time     time.Time `json:"time"`
	Actor    string    `json:"actor"`
	Action   string    `json:"action"`
	Scope    string    `json:"scope,omitempty"`
	Path     string    `json:"path,omitempty"`
	// Subject is the user whom the action affected.
	Subject string `json:"subject,omitempty"`
	Detail  string `json:"detail,omitempty"`
	// Ref and OldTip are set for a deletion or a forced update. OldTip stays fetchable by id.
	Ref    string `json:"ref,omitempty"`
	OldTip string `json:"old_tip,omitempty"`
}

// AuditLog is the reply to GET {R}/audit?before=SEQUENCE&limit=, newest first.
type AuditLog struct {
	Entries []AuditEntry `json:"entries"`
}
