package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/backup"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/faults/history"
)

const (
	// backupCount is about the number of backups that a run attempts.
	backupCount = 20
	// restoreTimeout limits the wait for a restore, which an operator may perform.
	restoreTimeout = 30 * time.Minute
	// markerBranch is newer than every backup, so its absence shows that the restore has happened.
	markerBranch = "after-the-backups"
	// restoredLockCount is the number of locks that are taken after the restore.
	restoredLockCount = 100
	releaseBatchSize  = 1000
)

// takeBackups adds backups from random replicas to Options.BackupDirectory until ctx ends, and returns the complete ones.
func (s *session) takeBackups(ctx context.Context) (backups []*history.Operation) {
	s.attemptTimeout = settleTimeout
	for load.Sleep(ctx, s.options.Duration/backupCount) == nil {
		s.replicaIndex = s.random.IntN(len(s.replicas))
		operation := s.attempt(ctx, request{history.Operation{Kind: history.KindBackup}, func(ctx context.Context, operation *history.Operation) error {
			summary, err := backup.Create(ctx, s.newClientConfig(s.replicaIndex, s.user.User), s.options.BackupDirectory, backup.CreateOptions{})
			if err != nil {
				return api.Refusef(api.CodeUnavailable, "%v", err)
			}
			operation.Snapshot = summary.Snapshot
			return nil
		}})
		if operation.Code == history.Accepted {
			backups = append(backups, operation)
		}
	}
	return backups
}

// auditRestore has the cluster restored from the middle one of backups. It audits
// every replica again, uses a cursor and the lock ids from before the restore, and has the cluster verify
// itself once the restore has copied everything.
func (w *Workload) auditRestore(ctx context.Context, backups []*history.Operation) error {
	if len(backups) == 0 {
		return errors.New("no backup was completed")
	}
	if err := w.createBranch(ctx, markerBranch, api.DefaultScope, new(repogen.Pack).Encode()); err != nil {
		return err
	}
	oldChanges, err := w.readChanges(ctx, 0, "")
	if err != nil {
		return err
	}
	restore := &history.Restore{Start: w.GetTime(), Backup: backups[len(backups)/2].Interval}
	defer w.Add(history.Entry{Restore: restore})
	if err := w.options.Restore(ctx, backups[len(backups)/2].Snapshot); err != nil {
		return err
	}
	if err := load.WaitUntil(ctx, restoreTimeout, func() error { return w.checkRestored(ctx) }); err != nil {
		return fmt.Errorf("the cluster was not restored within %v: %w", restoreTimeout, err)
	}
	if err := w.auditReplicas(ctx); err != nil {
		return err
	}
	if err := w.releaseOldLocks(ctx); err != nil {
		return err
	}
	for index, replica := range w.replicas {
		changes, err := w.readChanges(ctx, index, oldChanges.Cursor)
		if err != nil {
			return fmt.Errorf("replica %s: %w", replica.name, err)
		}
		if changes.Reset {
			restore.ResetReplicas = append(restore.ResetReplicas, replica.name)
		}
	}
	if w.options.ResumeRestore != nil {
		if err := w.options.ResumeRestore(ctx); err != nil {
			return err
		}
	}
	if err := load.WaitUntil(ctx, restoreTimeout, func() error { return w.checkRestoreFinished(ctx) }); err != nil {
		return fmt.Errorf("the restore did not finish within %v: %w", restoreTimeout, err)
	}
	return w.verifyCluster(ctx)
}

func (w *Workload) checkRestoreFinished(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	for index, replica := range w.replicas {
		if value, err := w.readMetric(ctx, index, "causal_restore_is_pending"); err != nil || value != 0 {
			return errors.Join(fmt.Errorf("replica %s is not known to have finished", replica.name), err)
		}
	}
	return nil
}

func (w *Workload) checkRestored(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if _, _, err := w.admin.clients[0].GetBranch(ctx, markerBranch); api.GetCode(err) != api.CodeUnknownBranch {
		return errors.Join(fmt.Errorf("branch %s is not known to be absent", markerBranch), err)
	}
	return nil
}

// readChanges returns the changes of the default scope since cursor.
func (w *Workload) readChanges(ctx context.Context, replicaIndex int, cursor string) (changes api.Changes, err error) {
	err = load.WaitUntil(ctx, settleTimeout, func() (err error) {
		changes, _, err = w.admin.clients[replicaIndex].GetChanges(ctx, client.FeedQuery{Scope: api.DefaultScope, Cursor: cursor})
		return err
	})
	return changes, err
}

// releaseOldLocks takes new locks, and then forces the release of every lock id from before the restore.
func (w *Workload) releaseOldLocks(ctx context.Context) error {
	var oldLocks []history.File
	for lockID, path := range w.grantedLocks.Range {
		oldLocks = append(oldLocks, history.File{Path: path.(string), LockID: lockID.(string)})
	}
	trunk := &branch{name: api.DefaultBranch, tip: w.root}
	err := load.RunConcurrently(ctx, restoredLockCount, concurrency, func(ctx context.Context, index int) error {
		s := w.newPersistentSession(w.admin, api.DefaultScope, index)
		s.perform(ctx, s.newLockRequest(trunk, fmt.Sprintf("restored/%d.bin", index)))
		return ctx.Err()
	})
	s := w.newPersistentSession(w.admin, api.DefaultScope, 0)
	for files := range slices.Chunk(oldLocks, releaseBatchSize) {
		s.perform(ctx, s.newReleaseRequest(files...))
	}
	return err
}
