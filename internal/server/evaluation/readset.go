package evaluation

import (
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

// ReadSetExemption is the reason why a write omits from its read set the file records that the chain rule reads.
// Without one, Ledger.GetRecord calls RequireGroup for each.
type ReadSetExemption string

const (
	// ExemptLock is for a grant, which requires the group of each file that it locks, but only the owner's record of a sidecar.
	ExemptLock ReadSetExemption = "a grant names its own read set, and checks only changed files again"
	// ExemptPush is for a push, whose read set is chain.Plan.ReadSet.
	ExemptPush ReadSetExemption = "other users' locks of carried files would keep a large merge from committing"
	// ExemptRetractCandidates is for a retract of all unlanded edits, which requires the group of each file that it voids.
	ExemptRetractCandidates ReadSetExemption = "locks of the files that it leaves alone would keep it from committing"
)

// RequireGroup adds the heads and the locks of an asset and of all its sidecars to the read set. id is any of them.
func (s *Session) RequireGroup(id state.FileID) {
	id.Key = filekey.GetGroupKey(id.Key)
	id.Record().Require(s.Txn)
	id.SidecarChange().Require(s.Txn)
}
