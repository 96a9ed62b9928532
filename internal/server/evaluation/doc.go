// Package evaluation runs a request against a view of the replicated state and the local Git objects, and
// commits its writes as one compare-and-swap. needs.go describes how it gets objects from peers.
//
// The use cases that are built on it keep these invariants:
//
//  1. Every use case checks the caller's role, in the view that decides the request.
//  2. Whatever could turn an accepted request into a refused one is in its read
//     set. A branch's tip is not in the read set of an unmergeable file's lock: a
//     fast-forward never lowers a position, and any other update rewrites the branch's epoch.
//  3. Every Git and LFS object that a command makes reachable is in the command
//     or durable on a majority before the command is proposed.
//  4. An error is an *api.Refusal, or a fault that is not for the caller to see.
package evaluation

import (
	"sync"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/state"
)

// Evaluator evaluates the requests of one replica. It is safe for concurrent use.
type Evaluator struct {
	Database *state.Database
	Objects  *objectsync.Service
	replicaData
}

// replicaData is the part of an Evaluator that a Session may use. Only Session.PrecedeCommit reaches a peer or the log.
type replicaData struct {
	LocalObjects localObjects
	GetStatus    func() consensus.Status
	// callReplicate calls replicate with the Evaluator's Database and Objects.
	callReplicate func(replicate ReplicateFunc) error

	attributes sync.Map // repository name -> cachedAttributes
	policies   sync.Map // repository name -> cachedPolicy
	storedTips sync.Map // refname.BranchID -> storedTip
	// migratedSequences maps a repository's name to a sequence number from which its moves are recorded.
	migratedSequences sync.Map
}

// ReplicateFunc makes the objects of a command durable on a majority.
type ReplicateFunc func(*state.Database, *objectsync.Service) error

// New returns the Evaluator of the replica that getStatus describes.
func New(database *state.Database, objects *objectsync.Service, getStatus func() consensus.Status) *Evaluator {
	return &Evaluator{Database: database, Objects: objects, replicaData: replicaData{
		LocalObjects: objects.GetGitAndLFS(), GetStatus: getStatus,
		callReplicate: func(replicate ReplicateFunc) error { return replicate(database, objects) },
	}}
}
