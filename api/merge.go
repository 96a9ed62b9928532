package api

// MergeKind says what commit a MergeRequest plans.
type MergeKind string

// Kinds of a MergeRequest.
const (
	MergeKindMerge      MergeKind = "merge"       // A commit with the parents Ours and Theirs.
	MergeKindSquash     MergeKind = "squash"      // A child of Ours with the content and positions of a merge.
	MergeKindCherryPick MergeKind = "cherry_pick" // A child of Ours with the changes from Base to Theirs.
	MergeKindFile       MergeKind = "file"        // Only ConflictPaths, each by itself.
)

// MergeRequest is the body of POST {R}/files/merge, which changes nothing.
type MergeRequest struct {
	Scope string    `json:"scope"`
	Kind  MergeKind `json:"kind"`
	// OldTip and Drafts are as in PositionsRequest. Except for MergeKindFile, the last draft
	// has the parents Ours and Theirs, and Git's or the user's result.
	OldTip string  `json:"old_tip,omitempty"`
	Drafts []Draft `json:"drafts"`
	// Base, Ours and Theirs are pushed commits or the ids of Drafts. Base is empty for unrelated commits.
	Base   string `json:"base"`
	Ours   string `json:"ours"`
	Theirs string `json:"theirs"`
	// ConflictPaths are the files that Git could not merge. ResolvedPaths are those that the user resolved.
	ConflictPaths []string `json:"conflict_paths,omitempty"`
	ResolvedPaths []string `json:"resolved_paths,omitempty"`
	// OursPaths and TheirsPaths choose a side for each conflict that has one of them.
	OursPaths   []string `json:"ours_paths,omitempty"`
	TheirsPaths []string `json:"theirs_paths,omitempty"`
	// OmittedPaths keep the version of Ours, with the other files of their moves, even without a conflict.
	OmittedPaths []string `json:"omitted_paths,omitempty"`
	// BaseRevision is that of the caller's lock requests. SourceBranch is a branch that has Theirs.
	BaseRevision string `json:"base_revision,omitempty"`
	SourceBranch string `json:"source_branch,omitempty"`
	// LockBranch is the branch whose tip must also have the heads for those requests. It is empty on a private carry.
	LockBranch string `json:"lock_branch,omitempty"`
}

// MergeReply corrects the result in a MergeRequest. One of ConflictPaths that is
// in neither Files nor Conflicts is mergeable, and remains for the user to resolve.
type MergeReply struct {
	Files []PlannedFile `json:"files"`
	// CarriedRevisions are the values of the commit's Causal-Carry trailers.
	CarriedRevisions []string        `json:"carried_revisions"`
	Locks            []PlannedLock   `json:"locks"`
	Conflicts        []MergeConflict `json:"conflicts"`
	// RenamedEdits are the mergeable paths whose edit Git has applied to another path. If Files
	// replaces that path, the edit is lost unless the client reports a conflict.
	RenamedEdits []string `json:"renamed_edits,omitempty"`
}

// PlannedFile gives Path the entry that it has at Revision, which may be none.
type PlannedFile struct {
	Path     string `json:"path"`
	Revision string `json:"revision"`
}

// PlannedLock is a file whose result is an edit in the scope.
type PlannedLock struct {
	Path string `json:"path"`
	// Branch and BaseRevision are set if the request for the lock must name them instead of the caller's own.
	Branch       string `json:"branch,omitempty"`
	BaseRevision string `json:"base_revision,omitempty"`
	// MergedRevisions is the value of LockRequest.MergedRevisions.
	MergedRevisions []string `json:"merged_revisions,omitempty"`
	// IsOverwrite reports that the push needs the option overwrite. IsBehind reports that neither side has the head.
	IsOverwrite bool `json:"is_overwrite,omitempty"`
	IsBehind    bool `json:"is_behind,omitempty"`
}

// MergeConflict is one file, or all files of a move, for which only one side can be kept.
type MergeConflict struct {
	Paths []string `json:"paths"`
	// IsStale reports an unpushed change that lacks the head, so that no choice helps.
	IsStale bool `json:"is_stale,omitempty"`
}
