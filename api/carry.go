package api

// CarryRequest is the body of POST {R}/files/carry, which changes nothing.
type CarryRequest struct {
	Branch string `json:"branch"`
	// Revision is the pushed commit that the carry will be a child of. If it is
	// empty, that is the tip of Branch.
	Revision string `json:"revision,omitempty"`
	// Paths are the files whose heads the carry is to contain.
	Paths []string `json:"paths"`
}

// CarryReply is the reply to CarryRequest. A child of the request's revision that
// gives each file the entry that it has at Link.Revision, and has one Causal-Carry
// trailer per such revision, is accepted without a lock.
type CarryReply struct {
	Scope string `json:"scope"`
	// Files starts with the requested files. It omits mergeable files, and those
	// of which the revision already has the link.
	Files []CarriedFile `json:"files"`
	// MergeableFiles are the sidecars and created files that have no chain. Each Link has only
	// Path, Revision, Author and Branch. A sidecar is to be merged with its version at that revision.
	MergeableFiles []CarriedFile `json:"mergeable_files,omitempty"`
}

// CarryReason says why a carry includes a file.
type CarryReason string

// Reasons of a CarriedFile.
const (
	CarryRequested   CarryReason = "requested"   // The request names the file.
	CarryDestination CarryReason = "destination" // A carried file was moved there.
	CarrySource      CarryReason = "source"      // The file was moved to a carried file.
	CarryRetracted   CarryReason = "retracted"   // The file is the other half of a retracted move.
	CarryCreated     CarryReason = "created"     // The file was created with a carried or skipped edit.
	CarrySidecar     CarryReason = "sidecar"     // The file's path is that of a carried file with ".meta" appended.
)

// CarriedFile is one file of a carry.
type CarriedFile struct {
	Link   Link        `json:"link"`
	Reason CarryReason `json:"reason"`
	// RequestedPath is the first of the request's paths that needs the file.
	RequestedPath string `json:"requested_path"`
	// ReplacesUnknown reports that the revision has content which no link ever had. That is
	// a version older than link 0, or an edit from before the file needed a lock.
	ReplacesUnknown bool `json:"replaces_unknown,omitempty"`
	// IsUnlanded reports that the scope's trunk lacks the link.
	IsUnlanded bool `json:"is_unlanded"`
	// IsBranchDeleted reports an unlanded link whose branch no longer exists.
	IsBranchDeleted bool `json:"is_branch_deleted"`
}
