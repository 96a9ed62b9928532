package api

const (
	// OffChain is the Position.Index of content that matches no live link.
	OffChain = -1
	// MaxPositionRevisions is the limit on PositionsRequest.Revisions.
	MaxPositionRevisions = 8
	// MaxPositionCount is the limit on a PositionsRequest's paths times its commits, which
	// are its revisions and the parents of its drafts.
	MaxPositionCount = 2_000_000
)

// PositionsRequest is the body of POST {R}/files/positions, which changes nothing.
type PositionsRequest struct {
	Scope string   `json:"scope"`
	Paths []string `json:"paths"`
	// Revisions are pushed commits or the ids of Drafts. "" is the empty tree.
	Revisions []string `json:"revisions"`
	// Drafts are the unpushed ancestors of Revisions, parents first.
	Drafts []Draft `json:"drafts,omitempty"`
}

// Draft describes a commit that the server does not have.
type Draft struct {
	ID      string   `json:"id"`
	Parents []string `json:"parents,omitempty"`
	// Message supplies the Causal-Carry trailers.
	Message string `json:"message,omitempty"`
	// Changes are relative to the first parent. They must cover the request's Paths and,
	// if any draft deletes one of those, every file, since the delete may be half of a move.
	Changes []DraftChange `json:"changes,omitempty"`
}

// DraftChange is a file's content in a Draft.
type DraftChange struct {
	Path string `json:"path"`
	// Content is a blob id, or empty for a delete.
	Content   string `json:"content,omitempty"`
	IsSymlink bool   `json:"is_symlink,omitempty"`
	// IsOpaque reports that Content is an LFS pointer or binary. It counts only if the server lacks the blob.
	IsOpaque bool `json:"is_opaque,omitempty"`
}

// PositionsReply is the reply to PositionsRequest. Files is in the order of Paths.
type PositionsReply struct {
	Files []FilePositions `json:"files"`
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
	// VoidRevision is the revision of that link, if it is known, or of the file's creation if that is void too.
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
