package workload

import (
	"context"
	"fmt"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/faults/history"
)

const (
	// singleAttemptInterval is well below the time that a replica takes to notice a partition.
	singleAttemptInterval = 200 * time.Millisecond
	// locksPerFile bounds the history of one file.
	locksPerFile = 20
	// withdrawalTimeout is how long after the audit an unreported lock may still be live.
	withdrawalTimeout = 10 * time.Second
	// firstSingleAttemptSessionNumber separates the random choices of these clients from those of all others.
	firstSingleAttemptSessionNumber = 1 << 19
)

// lockWithSingleAttempts locks and releases new files at the session's replica as stock git-lfs does: it never
// repeats a lock request. It lists no locks either, so it is not told of one whose outcome was unknown.
// If cancels is set, it then unlocks that file at another replica. It returns the files of those requests.
func (s *session) lockWithSingleAttempts(ctx context.Context, cancels bool, isStopped func() bool) (paths []string) {
	trunk, homeIndex, path := &branch{name: api.DefaultBranch, tip: s.root}, s.replicaIndex, ""
	for lockCount := 0; !isStopped() && load.Sleep(ctx, singleAttemptInterval) == nil; lockCount++ {
		if path == "" || lockCount%locksPerFile == 0 {
			path = fmt.Sprintf("%s%s.bin", history.SingleAttemptDirectory, s.newID())
		}
		s.replicaIndex = homeIndex
		request := s.newLockRequest(trunk, path)
		request.template.Files[0].Base = s.root.getContent(formatQueuePath(0)) // The model's link 0 of every file.
		answer := s.attempt(ctx, request)
		isUnknown := answer.IsUnknown()
		if isUnknown {
			paths = append(paths, path)
		}
		if isUnknown && cancels {
			s.replicaIndex = (homeIndex + 1) % len(s.replicas)
			answer = s.perform(ctx, s.newCancelRequest(path))
		}
		if answer.Files[0].LockID != "" {
			isUnknown = s.perform(ctx, s.newReleaseRequest(answer.Files...)).IsUndecided() || isUnknown
		}
		if isUnknown {
			path = ""
		}
	}
	return paths
}

func (s *session) newCancelRequest(path string) request {
	template := history.Operation{Kind: history.KindCancel, Files: newFiles(path)}
	return request{template, func(ctx context.Context, operation *history.Operation) error {
		reply, err := s.getClient().CancelLockRequests(ctx, api.CancelRequest{Scope: s.scope, Paths: []string{path}})
		for _, lock := range reply.Locks {
			setLock(findFile(operation, lock.Path), &lock)
		}
		return err
	}}
}

// readUntilUnlocked reads each of paths as the admin, until it has no lock or withdrawalTimeout has passed.
func (w *Workload) readUntilUnlocked(ctx context.Context, paths []string) error {
	s, deadline := w.newAuditSession(0, api.DefaultScope), time.Now().Add(withdrawalTimeout)
	for _, path := range paths {
		for {
			chain, err := readCurrent(ctx, func() *history.Operation { return s.readChain(ctx, path) })
			if err != nil {
				return err
			}
			if chain.Files[0].Owner == "" || time.Now().After(deadline) {
				break
			}
			if err := load.Sleep(ctx, singleAttemptInterval); err != nil {
				return err
			}
		}
	}
	return nil
}
