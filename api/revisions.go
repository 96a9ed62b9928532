package api

// EpochHeader is on the reply to each GET request below /api/v1. Its value is
// FirstEpoch until the cluster is restored from a backup, and changes with each restore.
const EpochHeader = "Causal-Epoch"

// FirstEpoch is the value of EpochHeader in a cluster that was never restored.
const FirstEpoch = "1"

// ProvisionalPrefix starts the line with which the server answers a push that
// only one replica has stored.
const ProvisionalPrefix = "This push is provisional"

// BranchRevision is a commit that was pushed to a branch.
type BranchRevision struct {
	// Branch may be empty. It lets the server recognize a commit that it has merged or copied on that branch.
	// If it is a trunk, a commit that only other branches have is missing.
	Branch   string `json:"branch,omitempty"`
	Revision string `json:"revision"`
	// Ref, a full name, replaces Branch in a stricter query: Revision is missing unless that ref has it,
	// or had it before a forced update or a deletion. For a tag, Revision is the tag's own object.
	Ref string `json:"ref,omitempty"`
	// IsRemoval asks instead about the forced update or the deletion that replaced Revision as the tip of Ref.
	IsRemoval bool `json:"is_removal,omitempty"`
	// AfterSequence limits a query with Ref to the forced updates and deletions with a higher sequence number.
	AfterSequence uint64 `json:"after_sequence,omitempty"`
}

// RevisionList is the body of POST {R}/revisions/missing, with at most MaxBatchSize
// entries, and its reply. The reply has the entries that a majority has neither
// accepted, nor rebuilt on their branch, nor kept as a diverged ref. It is marked
// as stale while the replica has provisional pushes to replay.
type RevisionList struct {
	Revisions []BranchRevision `json:"revisions"`
}
