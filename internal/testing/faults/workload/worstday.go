package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/faults/history"
)

func formatClonePath(index int) string { return fmt.Sprintf("clones/%04d.bin", index) }

// absence is what happens to a clone's lock while the clone is offline.
type absence int

const (
	lockKept      absence = iota // Nothing; the clone has a valid push queued.
	lockUnused                   // Nothing; the clone has a release queued.
	lockForced                   // An admin releases it.
	lockTaken                    // An admin releases it, and a colleague takes it.
	fileEdited                   // As above, and the colleague edits and releases the file.
	releaseUnseen                // The clone released it without seeing the reply, and a colleague takes it.
	absenceCount
)

// offlineClone has locked one file of its own, and then lost its connection.
type offlineClone struct {
	*session
	absence absence
	branch  *branch
	path    string
	cursor  string
	// lock and release are requests that the clone repeats when it is back.
	lock, release request
	// colleagueLockID is the lock that must be live at the end, if any.
	colleagueLockID string
}

// RunWorstDay takes Options.CloneCount clones offline, changes their files
// behind their backs, and then reconnects all of them at once. It calls
// killLeader when a tenth of them are done. It must run during Run, and
// returns an error if a queued request does not end as its clone's case demands.
func (w *Workload) RunWorstDay(ctx context.Context, killLeader func()) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	users, err := w.createUsers(ctx, "clone", 2*w.options.CloneCount)
	if err != nil {
		return err
	}
	clones := make([]*offlineClone, w.options.CloneCount)
	err = load.RunConcurrently(ctx, len(clones), concurrency, func(ctx context.Context, index int) error {
		clone := &offlineClone{
			session: w.newPersistentSession(users[2*index], api.DefaultScope, index), absence: absence(index) % absenceCount, path: formatClonePath(index),
		}
		clone.replicaIndex, clones[index] = clone.random.IntN(len(w.replicas)), clone
		if err := clone.goOffline(ctx); err != nil {
			return err
		}
		return clone.passAbsence(ctx, w.newPersistentSession(users[2*index+1], api.DefaultScope, index))
	})
	if err != nil {
		return fmt.Errorf("take the clones offline: %w", err)
	}

	results := make(chan error, len(clones))
	var group sync.WaitGroup
	defer group.Wait()
	for _, clone := range clones {
		group.Go(func() { results <- clone.reconnect(ctx) })
	}
	var problems []error
	for doneCount := range clones {
		if doneCount == len(clones)/10 {
			killLeader()
		}
		problems = append(problems, <-results)
	}
	return errors.Join(problems...)
}

func expectCode(operation *history.Operation, expected api.Code) error {
	if operation.Code != expected {
		return fmt.Errorf("%s by %s at replica %s ended as %s; expected %s: %s",
			operation.Kind, operation.User, operation.Replica, operation.Code, expected, operation.Message)
	}
	return nil
}

func (c *offlineClone) goOffline(ctx context.Context) (err error) {
	if c.branch, err = c.createOwnBranch(ctx); err != nil {
		return err
	}
	c.lock = c.newLockRequest(c.branch, c.path)
	grant := c.perform(ctx, c.lock)
	if err := expectCode(grant, history.Accepted); err != nil {
		return err
	}
	c.release = c.newReleaseRequest(grant.Files...)
	_, err = c.readChanges(ctx)
	return err
}

func (c *offlineClone) passAbsence(ctx context.Context, colleague *session) error {
	if c.absence == lockKept || c.absence == lockUnused {
		return nil
	}
	releaser, release := c.session, c.release
	if c.absence != releaseUnseen {
		releaser = c.newPersistentSession(c.admin, c.scope, c.replicaIndex)
		release = releaser.newReleaseRequest(c.release.template.Files...)
	}
	if err := expectCode(releaser.perform(ctx, release), history.Accepted); err != nil || c.absence == lockForced {
		return err
	}
	branch, err := colleague.createOwnBranch(ctx)
	if err != nil {
		return err
	}
	grant := colleague.perform(ctx, colleague.newLockRequest(branch, c.path))
	if err := expectCode(grant, history.Accepted); err != nil || c.absence != fileEdited {
		c.colleagueLockID = grant.Files[0].LockID
		return err
	}
	edit := colleague.newEdit(branch.tip, c.path)
	edit.hasUnlock = true
	return colleague.landEdit(ctx, branch, edit)
}

// pushEdit pushes until the outcome is not a missing object, which garbage collection may have taken.
func (s *session) pushEdit(ctx context.Context, branch *branch, edit *change) *history.Operation {
	for {
		if operation := s.pushChange(ctx, branch, edit); operation.Code != api.CodeMissingObject {
			return operation
		}
	}
}

// landEdit pushes a valid edit. It has landed if the branch is at it, even if that reply was lost.
func (s *session) landEdit(ctx context.Context, branch *branch, edit *change) error {
	operation := s.pushEdit(ctx, branch, edit)
	if operation.Code == api.CodeRefMoved && branch.tip.id == edit.id {
		return nil
	}
	return expectCode(operation, history.Accepted)
}

// reconnect sends what the clone has queued, and then updates its view.
func (c *offlineClone) reconnect(ctx context.Context) (err error) {
	edit := c.newEdit(c.branch.tip, c.path)
	edit.hasUnlock = true
	switch c.absence {
	case lockKept:
		err = c.landEdit(ctx, c.branch, edit)
	case lockForced:
		err = expectCode(c.pushEdit(ctx, c.branch, edit), api.CodeNoLock)
	case lockTaken:
		err = expectCode(c.pushEdit(ctx, c.branch, edit), api.CodeHeld)
	case fileEdited:
		err = expectCode(c.pushEdit(ctx, c.branch, edit), api.CodeBehind)
	}
	// Neither the old release nor the old grant may affect a later lock.
	err = errors.Join(err, expectCode(c.perform(ctx, c.release), history.Accepted), expectCode(c.perform(ctx, c.lock), history.Accepted))
	if err != nil {
		return err
	}
	file, err := c.readChanges(ctx)
	if err == nil && (file == nil || file.LockID != c.colleagueLockID) {
		return fmt.Errorf("the changes of %s since its clone went offline are %+v; expected the live lock to be %q", c.path, file, c.colleagueLockID)
	}
	return err
}

// readChanges moves the cursor to the present, and returns the clone's file if it has changed.
func (c *offlineClone) readChanges(ctx context.Context) (file *history.File, err error) {
	for hasMore := true; hasMore; {
		var changes api.Changes
		read := request{history.Operation{Kind: history.KindList}, func(ctx context.Context, operation *history.Operation) (err error) {
			changes, operation.IsStale, err = c.getClient().GetChanges(ctx, client.FeedQuery{Scope: c.scope, Cursor: c.cursor})
			return err
		}}
		operation, err := readCurrent(ctx, func() *history.Operation { return c.perform(ctx, read) })
		if err := errors.Join(err, expectCode(operation, history.Accepted)); err != nil {
			return nil, err
		}
		for _, record := range changes.Records {
			if record.Path == c.path {
				if file = (&history.File{Path: c.path}); record.State == api.StateHeld {
					file.Owner, file.LockID = record.Owner, record.LockID
				}
			}
		}
		c.cursor, hasMore = changes.Cursor, changes.HasMore
	}
	return file, nil
}
