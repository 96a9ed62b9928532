package api

// CarryRequest is the body of POST {R}/files/carry, which changes nothing.
type CarryRequest struct {
	Branch string `json:"branch"`
	// Revision is the pushed commit that the carry will be a child of. If it is
	// empty, that is the tip of Branch.
	Revision string `json:"revision,omitempty"`
	// Paths are the files whose heads the carry is to contain.
	Paths []string `json:"paths"`
	// References are the files that the carried ones refer to. The caller finds them in their bytes.
	References []CarryReference `json:"references,omitempty"`
}

// CarryReference asks for a file as Revision has it, unless the carry has a later link of it.
type CarryReference struct {
	Path     string `json:"path"`
	Revision string `json:"revision"`
	// RequestedPath is the one of the request's paths that needs the file.
	RequestedPath string `json:"requested_path"`
}

// CarryReply is the reply to CarryRequest. A child of the request's revision that
// gives each file the entry that it has at Link.Revision, and has one Causal-Carry
// trailer per such revision, is accepted without a lock.
type CarryReply struct {
	Scope string `json:"scope"`
	// Revision is the commit that the carry is to be a child of.
	Revision string `json:"revision,omitempty"`
	// Files starts with the requested files. It omits mergeable files, and those
	// of which the revision already has the link.
	Files []CarriedFile `json:"files"`
	// MergeableReferences are the request's references that have no chain. They are not carried.
	MergeableReferences []CarryReference `json:"mergeable_references,omitempty"`
	// Conflicts has the paths of each asset or GUID that the carry would duplicate, and of each asset that it would
	// separate from its sidecar. Such a carry needs the user's choice.
	Conflicts [][]string `json:"conflicts,omitempty"`
}

// CarryReason says why a carry includes a file.
type CarryReason string

// Reasons of a CarriedFile.
const (
	CarryRequested   CarryReason = "requested"   // The request names the file.
	CarryDestination CarryReason = "destination" // A carried file was moved there.
	CarrySource      CarryReason = "source"      // The file was moved to a carried file.
	CarryRetracted   CarryReason = "retracted"   // The file is the other half of a retracted move.
	CarryReferenced  CarryReason = "referenced"  // The file is one of the request's references.
	CarrySidecar     CarryReason = "sidecar"     // The file is a sidecar or the owner of a carried file.
)

// CarriedFile is one file of a carry.
type CarriedFile struct {
	Link   Link        `json:"link"`
	Reason CarryReason `json:"reason"`
	// RequestedPath is the first of the request's paths that needs the file.
	RequestedPath string `json:"requested_path"`
	// Group is equal for the files that moves and sidecars connect, which are published or dropped together.
	Group int `json:"group"`
	// ReplacesUnknown reports that the revision has an edit from a time when the file needed no lock, which Link lacks.
	ReplacesUnknown bool `json:"replaces_unknown,omitempty"`
	// IsUnlanded reports that the scope's trunk lacks the link.
	IsUnlanded bool `json:"is_unlanded"`
	// IsBranchDeleted reports an unlanded link whose branch no longer exists, and whose content the revision lacks.
	IsBranchDeleted bool `json:"is_branch_deleted"`
	// HasBranch reports that the link's branch exists in this scope and is at the link or a later one, whether or not it has landed.
	HasBranch bool `json:"has_branch,omitempty"`
}
