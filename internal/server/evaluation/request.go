package evaluation

import (
	"errors"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/outage"
	"causal.example/causal/internal/storage/state"
)

// Request identifies who asks, and of which repository. Its exported fields are sent in gob to a peer that evaluates it.
type Request struct {
	Repository string
	Caller     state.Caller
	// RequestID, if set, makes a repeated write return its first accepted outcome.
	RequestID string
	// IsRepeated is api.RepeatHeader.
	IsRepeated bool
	// Arrival bounds when a client sent the request.
	Arrival outage.Arrival
	// Sender is zero unless the client named its working copy.
	Sender api.Sender
	// ReleaseBranch, if it is a pushed branch, limits Release to the locks of its scope.
	ReleaseBranch string

	// answers is nil until an evaluation has needed objects from a peer.
	answers *peerAnswers
	// SubmitFenceVersion is forwardedSubmit.FenceVersion at the leader, and otherwise nil.
	SubmitFenceVersion *uint64
	// LacksReservation forbids an evaluation to add to the caller's usage: see RunWithReservation.
	LacksReservation bool
}

// GetKeys returns the builder of the keys of r.Repository.
func (r Request) GetKeys() state.RepositoryKeys { return state.RepositoryKeys(r.Repository) }

// ErrSubmitFenced means that a forwarded submit has not landed, and that its sender must run it.
var ErrSubmitFenced = errors.New("the forwarded submit is fenced")

// GetSubmitFence names the caller's state.RepositoryKeys.SubmitFence.
func (r Request) GetSubmitFence() state.Key[state.Marker] {
	return r.GetKeys().SubmitFence(r.Caller.Name)
}

// requireSubmitFence adds the fence of a forwarded submit to the read set of txn. A version below the sender's means
// that the view of txn is older, and then txn conflicts.
func (r Request) requireSubmitFence(txn *state.Txn) error {
	if r.SubmitFenceVersion != nil && r.GetSubmitFence().GetVersion(txn) > *r.SubmitFenceVersion {
		return ErrSubmitFenced
	}
	return nil
}
