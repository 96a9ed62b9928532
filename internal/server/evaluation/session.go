package evaluation

import (
	"context"
	"errors"

	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// Session is one evaluation of one request.
type Session struct {
	*replicaData
	Context context.Context
	Request Request
	Keys    state.RepositoryKeys
	View    *state.View
	// Reader sees the writes of Txn and tracks nothing.
	Reader state.Reader
	// Txn is nil in a query.
	Txn  *state.Txn
	Role state.Role
	// ReadSetExemption is empty if each file record that the chain rule reads is in the read set.
	ReadSetExemption ReadSetExemption
	// RecordsOutcome stores the reply of a request with an id even if it writes nothing.
	// Its read set must then cover the reply.
	RecordsOutcome bool
	// These two are zero until Ledger.FindAcceptance has listed the scopes.
	unindexedScopes  []state.Scope
	hasIndexedScopes bool
	// PendingTips has the refs that earlier entries of a replayBatch have written to Txn. No scan of View finds them.
	PendingTips map[string]oid.ID
	// Staged is set if Txn commits that stage. No scan of View finds its writes either.
	Staged *StagedPush
	// recordReadCount counts the calls of Ledger.GetRecord.
	recordReadCount int
	// MayReadLinks caches RequireMigration.
	MayReadLinks bool
	// trunks are those of the scopes that Ledger.GetScope has returned.
	trunks []trunk
	// IsBlockedLease caches findBlockedLeases for the request's scope.
	IsBlockedLease map[string]bool
	// moves is nil until OpenMoveFinder has run.
	moves *moves.MoveFinder
	// neededContents is nil except during BatchLFSNeeds.
	neededContents map[LFSContent]bool
}

// ErrNeedsCurrentView makes Database.Update evaluate again after a barrier.
var ErrNeedsCurrentView = errors.New("the evaluation needs a current view")

// IsCurrent reports whether a refusal from this session is final.
func (s *Session) IsCurrent() bool { return s.Txn == nil || s.Txn.IsCurrent() }

// PrecedeCommit is the one way in which an evaluation causes traffic to the peers. It calls
// replicate after the evaluation has ended, and before its command is proposed.
func (s *Session) PrecedeCommit(replicate ReplicateFunc) {
	s.Txn.PrecedeCommit(func() error { return s.callReplicate(replicate) })
}
