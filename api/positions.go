package api

const (
	// OffChain is the Position.Index of content that matches no live link.
	OffChain = -1
	// MaxPositionRevisions is the limit on PositionsRequest.Revisions.
	MaxPositionRevisions = 8
	// MaxDraftCount is the limit on a request's drafts.
	MaxDraftCount = 20_000
	// MaxDraftChangeCount is the limit on the changes in all of a request's drafts.
	MaxDraftChangeCount = 500_000
)

// PositionsRequest is the body of POST {R}/files/positions, which changes nothing.
type PositionsRequest struct {
	Scope string   `json:"scope"`
	Paths []string `json:"paths"`
	// Revisions are pushed commits or the ids of Drafts. "" is the empty tree.
	Revisions []string `json:"revisions"`
	// Drafts are the unpushed ancestors of Revisions, parents first.
	Drafts []Draft `json:"drafts,omitempty"`
	// Branch is where Revisions would be pushed, one after the other. OldTip is the
	// pushed commit that the first would fast-forward. Both may be empty.
	Branch string `json:"branch,omitempty"`
	OldTip string `json:"old_tip,omitempty"`
	// Overwrite gives those pushes PushOptionOverwrite.
	Overwrite bool `json:"overwrite,omitempty"`
	// ListsUnchosen requests PositionsReply.Unchosen.
	ListsUnchosen bool `json:"lists_unchosen,omitempty"`
}

// Draft describes a commit that the server does not have.
type Draft struct {
	ID      string   `json:"id"`
	Parents []string `json:"parents,omitempty"`
	// Message supplies the Causal-Carry and Causal-Sync trailers.
	Message string `json:"message,omitempty"`
	// Changes are all differences from the parent with the index BaseParent.
	Changes    []DraftChange `json:"changes,omitempty"`
	BaseParent int           `json:"base_parent,omitempty"`
}

// DraftChange is a file's content in a Draft.
type DraftChange struct {
	Path string `json:"path"`
	// Content is a blob id, or empty for a delete.
	Content   string `json:"content,omitempty"`
	IsSymlink bool   `json:"is_symlink,omitempty"`
	// The other fields describe Content, and count only if the server lacks it.
	// IsOpaque reports an LFS pointer or binary content.
	IsOpaque bool `json:"is_opaque,omitempty"`
	// RedirectorTarget is the package that an Unreal redirector names. GUID is that of a sidecar.
	RedirectorTarget string `json:"redirector_target,omitempty"`
	GUID             string `json:"guid,omitempty"`
}

// PositionsReply is the reply to PositionsRequest. Files is in the order of Paths.
type PositionsReply struct {
	Files []FilePositions `json:"files"`
	// Refusals are what the push would get for the files that Paths does not name.
	Refusals []*Refusal `json:"refusals,omitempty"`
	// Unchosen has the refusals that a submit of the last revision would get without PushOptionLand. MissingLink is the unlanded edit.
	Unchosen []*Refusal `json:"unchosen,omitempty"`
	// Groups are the sets of paths that Drafts change together: the ends of moves, and sidecars.
	Groups [][]string `json:"groups,omitempty"`
}

// FilePositions relates the request's Revisions to the chain of one file.
type FilePositions struct {
	// IsMergeable reports a file that has no chain at any of Revisions. The other fields are then unset.
	IsMergeable bool `json:"is_mergeable,omitempty"`
	// HeadIndex and HeadBranch are the index and the branch of the file's head.
	HeadIndex  int    `json:"head_index,omitempty"`
	HeadBranch string `json:"head_branch,omitempty"`
	// HeadRevision is the commit of that link.
	HeadRevision string `json:"head_revision,omitempty"`
	// HasEdits is false if the head is a trunk's content from before the chain began.
	HasEdits bool `json:"has_edits,omitempty"`
	// Positions is in the order of Revisions.
	Positions []Position `json:"positions,omitempty"`
	// Refusal is what the caller's push of Drafts would get for this file, or nil.
	Refusal *Refusal `json:"refusal,omitempty"`
}

// Position is where one revision is in a file's chain.
type Position struct {
	// Index is a link's index, or OffChain.
	Index int `json:"index"`
	// IsEdit reports an unpushed edit. Index is then the position that it is based on.
	IsEdit bool `json:"is_edit,omitempty"`
	// IsVoid reports the content of a retracted link.
	IsVoid bool `json:"is_void,omitempty"`
	// VoidRevision is the revision of that link.
	VoidRevision string `json:"void_revision,omitempty"`
	// LiveIndex and LiveRevision then name the live link that it was based on.
	LiveIndex    int    `json:"live_index,omitempty"`
	LiveRevision string `json:"live_revision,omitempty"`
	// IsInferred reports an unpushed delete or revert that counts as a carry only because the link at
	// Index has the same content. Floor is then the position that it is based on.
	IsInferred bool `json:"is_inferred,omitempty"`
	Floor      int  `json:"floor,omitempty"`
	// Candidates is set for a draft without parents, which stands for content of unknown
	// origin. It has, in ascending order, every index that a commit with that content can have.
	Candidates []int `json:"candidates,omitempty"`
}
