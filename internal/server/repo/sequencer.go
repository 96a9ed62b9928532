package repo

import (
	"errors"
	"slices"
	"sync"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/storage/state"
)

// maxSubmitBatch bounds the submits in one command.
const maxSubmitBatch = 256

// errNotInBatch means that a submit changed nothing and must be evaluated
// alone, which also gives its refusal a current view.
var errNotInBatch = errors.New("the submit was left out of its batch")

// sequencers orders the submits to each branch. One batch is in flight per
// branch, and the submits that arrive meanwhile form the next, so a branch
// takes many submits per round trip. Correctness rests on the compare-and-swap
// of the tip alone: two replicas that both sequence a branch only slow each other.
type sequencers struct {
	mutex sync.Mutex
	// queues has an entry while a goroutine runs the branch's batches.
	queues map[branchID][]*queuedSubmit
}

type branchID struct{ repository, refName string }

type queuedSubmit struct {
	*submit
	canShareBatch bool
	result        chan error
}

// sequenceSubmit returns when the submit's batch is over. It takes no context,
// because the batch uses the submit's quarantine until then.
func (s *Service) sequenceSubmit(next *submit, canShareBatch bool) error {
	queued := &queuedSubmit{submit: next, canShareBatch: canShareBatch, result: make(chan error, 1)}
	branch := branchID{next.request.Repository, next.refName}
	if isFirst := s.sequencers.enqueue(branch, queued); isFirst {
		go func() {
			for batch := s.sequencers.takeBatch(branch); len(batch) > 0; batch = s.sequencers.takeBatch(branch) {
				s.commitBatch(batch)
			}
		}()
	}
	return <-queued.result
}

func (q *sequencers) enqueue(branch branchID, queued *queuedSubmit) (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queues == nil {
		q.queues = map[branchID][]*queuedSubmit{}
	}
	queue, isRunning := q.queues[branch]
	q.queues[branch] = append(queue, queued)
	return !isRunning
}

// takeBatch returns the oldest submit and those after it that can share its quarantine.
func (q *sequencers) takeBatch(branch branchID) []*queuedSubmit {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.queues[branch]
	if len(queue) == 0 {
		delete(q.queues, branch)
		return nil
	}
	count := 1
	for count < min(len(queue), maxSubmitBatch) && queue[0].canShareBatch && queue[count].canShareBatch {
		count++
	}
	q.queues[branch] = queue[count:]
	return queue[:count:count]
}

// commitBatch evaluates each submit on the tip that the previous one left, and
// commits them in one command.
func (s *Service) commitBatch(batch []*queuedSubmit) {
	isIncluded := make([]bool, len(batch))
	// This goroutine serves many requests, and no handler recovers its panics.
	err := panics.Catch(func() error {
		_, err := s.database.Update(s.ctx, func(txn *state.Txn) error { return s.evaluateBatch(txn, batch, isIncluded) })
		return err
	})
	// The first submit owns the workspace, so it is answered last.
	for index, queued := range slices.Backward(batch) {
		if isIncluded[index] {
			queued.result <- err
		} else {
			queued.result <- errNotInBatch
		}
	}
}

// evaluateBatch writes the submits that it can to txn, and marks them in isIncluded. After a panic it
// includes none, so the panic recurs in the request that causes it and fails only that one.
func (s *Service) evaluateBatch(txn *state.Txn, batch []*queuedSubmit, isIncluded []bool) error {
	clear(isIncluded)
	for index, queued := range batch {
		err := txn.Try(panics.Wrap(func() error {
			current, err := s.beginWrite(s.ctx, queued.request, txn, state.RoleWrite)
			if err != nil {
				return err
			}
			return queued.evaluate(current, batch[0].incoming)
		}))
		if _, isPanic := errors.AsType[*panics.Error](err); isPanic {
			s.logger.Error("a submit failed in its batch", "repository", queued.request.Repository, "error", err)
			// The shared quarantine may be inconsistent, so every submit is evaluated alone.
			clear(isIncluded)
			return err
		}
		isIncluded[index] = err == nil
		// Later submits would be checked against the attributes and anchors from before this one.
		if isIncluded[index] && (queued.attempt.plan.ChangesAttributes || len(queued.attempt.plan.Anchors) > 0) {
			break
		}
	}
	return nil
}
