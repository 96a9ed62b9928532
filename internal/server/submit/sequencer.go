package submit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// maxSubmitBatch bounds the submits in one command.
const maxSubmitBatch = 256

// errNotInBatch means that a submit changed nothing. It is evaluated again outside the
// sequencer, where its refusal can wait for a current view without delaying others.
var errNotInBatch = errors.New("the submit was left out of its batch")

// errNotEvaluated means that a batch ended before a submit, which joins the next one.
var errNotEvaluated = errors.New("the submit was not evaluated in its batch")

var errSubmitAbandoned error = api.Refusef(api.CodeUnavailable, "The request ended before the submit's turn. Nothing was changed.")

// turnKind is how a submit takes its turn in the sequencer.
type turnKind int

const (
	// turnShared is for a small submit, which can be merged in another's quarantine.
	turnShared turnKind = iota
	turnAlone
	// turnFinal is turnAlone that ends with the submit's own error, never with errNotInBatch.
	turnFinal
)

// sequencers orders the submits to each branch. One batch is in flight per
// branch, and the submits that arrive meanwhile form the next, so a branch
// takes many submits per round trip. Correctness rests on the compare-and-swap
// of the tip alone: two replicas that both sequence a branch only slow each other.
type sequencers struct {
	mutex sync.Mutex
	// queues has an entry while a goroutine runs the branch's batches.
	queues map[refname.BranchID][]*queuedSubmit
}

type queuedSubmit struct {
	*submit
	turn   turnKind
	result chan error
}

// sequenceSubmit returns when the submit's batch is over. The end of ctx only removes a submit
// that is still queued, because a batch uses the submit's quarantine until it is over.
func (s *Service) sequenceSubmit(ctx context.Context, next *submit, turn turnKind) error {
	queued := &queuedSubmit{submit: next, turn: turn, result: make(chan error, 1)}
	branch := refname.BranchID{Repository: next.request.Repository, RefName: next.refName}
	for {
		if isFirst := s.sequencers.enqueue(branch, queued); isFirst {
			go s.runSequencer(branch)
		}
		stop := context.AfterFunc(ctx, func() { s.sequencers.abandonSubmit(branch, queued) })
		err := <-queued.result
		stop()
		if !errors.Is(err, errNotEvaluated) {
			return err
		}
	}
}

func (s *Service) runSequencer(branch refname.BranchID) {
	for prefersShared := false; ; {
		s.Pauses.WaitForPause(branch)
		batch := s.sequencers.takeBatch(branch, prefersShared)
		if len(batch) == 0 {
			return
		}
		prefersShared = batch[0].turn != turnShared
		s.commitBatch(batch)
	}
}

func (q *sequencers) enqueue(branch refname.BranchID, queued *queuedSubmit) (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queues == nil {
		q.queues = map[refname.BranchID][]*queuedSubmit{}
	}
	queue, isRunning := q.queues[branch]
	q.queues[branch] = append(queue, queued)
	return !isRunning
}

// abandonSubmit removes queued and answers it with errSubmitAbandoned, unless a batch has taken it.
func (q *sequencers) abandonSubmit(branch refname.BranchID, queued *queuedSubmit) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.queues[branch], queued); index >= 0 {
		q.queues[branch] = slices.Delete(q.queues[branch], index, index+1)
		queued.result <- errSubmitAbandoned
	}
}

// takeBatch returns the oldest submit if it goes alone, and otherwise those that share a batch. With
// prefersShared those come first, so that they wait for at most one submit that goes alone.
func (q *sequencers) takeBatch(branch refname.BranchID, prefersShared bool) (batch []*queuedSubmit) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.queues[branch]
	if len(queue) == 0 {
		delete(q.queues, branch)
		return nil
	}
	if prefersShared || queue[0].turn == turnShared {
		queue = slices.DeleteFunc(queue, func(queued *queuedSubmit) bool {
			isTaken := queued.turn == turnShared && len(batch) < maxSubmitBatch
			if isTaken {
				batch = append(batch, queued)
			}
			return isTaken
		})
	}
	if len(batch) == 0 {
		batch, queue = []*queuedSubmit{queue[0]}, queue[1:]
	}
	q.queues[branch] = queue
	return batch
}

// commitBatch evaluates each submit on the tip that the previous one left, and
// commits them in one command.
func (s *Service) commitBatch(batch []*queuedSubmit) {
	// A nil result is that of the command.
	results := slices.Repeat([]error{errNotInBatch}, len(batch))
	// This goroutine serves many requests, and no handler recovers its panics.
	err := panics.Catch(func() error {
		const commitsPerSubmit = 2 // The pushed commit and its merge.
		ctx := consensus.WithBatchSize(consensus.WithForeground(s.Background.GetContext()), commitsPerSubmit*len(batch))
		_, err := s.Database.Update(ctx, func(txn *state.Txn) error { return s.evaluateBatch(txn, batch, results) })
		return err
	})
	// The first submit owns the workspace, so it is answered last.
	for index, queued := range slices.Backward(batch) {
		if queued.turn == turnFinal {
			queued.result <- err
		} else {
			queued.result <- cmp.Or(results[index], err)
		}
	}
}

// evaluateBatch writes the submits that it can to txn, and sets results for the others. After a panic it
// includes none, so the panic recurs in the request that causes it and fails only that one.
func (s *Service) evaluateBatch(txn *state.Txn, batch []*queuedSubmit, results []error) error {
	isClosed := false
	for index, queued := range batch {
		if isClosed {
			results[index] = errNotEvaluated
			continue
		}
		err := txn.Try(panics.Wrap(func() error {
			current, err := s.Evaluator.BeginWrite(s.Background.GetContext(), queued.request, txn, state.RoleWrite)
			if err != nil {
				return err
			}
			if queued.staged != nil {
				return queued.commitStage(current)
			}
			if index > 0 && !batch[0].incoming.AdoptObjects(queued.incoming) {
				return errNotInBatch
			}
			return queued.evaluate(current, batch[0].incoming)
		}))
		if _, isPanic := errors.AsType[*panics.Error](err); isPanic {
			s.Logger.Error("a submit failed in its batch", "repository", queued.request.Repository, "error", err)
			// The shared quarantine may be inconsistent, so every submit is evaluated alone.
			copy(results, slices.Repeat([]error{errNotInBatch}, len(batch)))
			return err
		}
		switch {
		case queued.turn == turnFinal:
			return err
		case evaluation.IsNeedError(err):
			results[index] = err
		case err != nil:
			results[index] = errNotInBatch
		default:
			results[index] = nil
			// Later submits would be checked against the attributes and anchors from before this one.
			isClosed = queued.attempt.Plan.ChangesAttributes || len(queued.attempt.Plan.Anchors) > 0
		}
	}
	// Without this, a batch of refused submits would hold the branch for a barrier.
	if !slices.Contains(results, nil) {
		return state.ErrAbandoned
	}
	return nil
}
