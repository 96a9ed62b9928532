package withdrawal

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// Nobody keeps a lock that they were never told of. Two mechanisms ensure that, and neither delays a grant:
//
//   - The leader rewrites the state.ReplicaFence of a member that it cannot reach. That member's
//     grants conflict if a link delivers them later, whether or not the member still runs.
//   - A replica that proposed a grant and could not report it abandons the grant. With a majority
//     again it rewrites the state.UserFence, which decides the grant, and withdraws it if it has committed.
//
// Invariant: a withdrawal releases no lock that its holder was told of. Every other reply that
// shows a holder such a lock first writes a marker in the withdrawal's read set (lockreport.go).

const (
	withdrawalInterval = 50 * time.Millisecond
	// maxConcurrentWithdrawals is the number of commands in flight. Each takes a round trip.
	maxConcurrentWithdrawals = 256
)

var errClientGone = api.Refusef(api.CodeOutcomeUnknown,
	"The request ended before its reply. It is safe to repeat the command.")

// AbandonUnreportedGrant takes the result err of the request that proposed grant, which may be nil,
// and returns the error for its client.
func (s *Service) AbandonUnreportedGrant(ctx context.Context, grant *Grant, err error) error {
	if grant == nil || len(grant.Locks) == 0 {
		return err
	}
	if err == nil && ctx.Err() != nil {
		err = errClientGone
	}
	if api.GetCode(err) != api.CodeOutcomeUnknown {
		return err
	}
	s.abandoned.addGrant(grant)
	if ctx.Err() == nil { // Otherwise nobody waits for the reply, and runWithdrawals saves the grant.
		s.saveAbandonedGrants()
	}
	return err
}

// saveAbandonedGrants only logs a failure, because the grants are withdrawn from memory all the same.
func (s *Service) saveAbandonedGrants() {
	err := s.abandoned.saveChanges()
	if wasFailing := s.abandoned.isSaveFailing.Swap(err != nil); err != nil && !wasFailing {
		s.Logger.Error("cannot save the abandoned grants; a restart would leave their locks held", "error", err)
	}
}

// runReplicaFencing fences each unreachable member once per outage and term, while this replica leads.
func (s *Service) runReplicaFencing() {
	fencedTerms := map[string]uint64{}
	s.Background.RunDeferrableTask(withdrawalInterval, "fence unreachable replicas", s.GetStatus, func() error {
		status := s.GetStatus()
		for _, member := range status.Members {
			if member.IsReachable || member.IsLearner {
				delete(fencedTerms, member.Name)
				continue
			}
			if status.Leader != status.Name || !status.HasQuorum || fencedTerms[member.Name] == status.Term {
				continue
			}
			if err := s.Evaluator.RewriteMarkers(s.Background.GetContext(), state.ReplicaFence(member.Name)); err != nil {
				return err
			}
			fencedTerms[member.Name] = status.Term
		}
		return nil
	})
}

func (s *Service) runWithdrawals() {
	defer s.saveAbandonedGrants()
	s.Background.RunDeferrableTask(withdrawalInterval, "withdraw abandoned grants", s.GetStatus, func() error {
		s.saveAbandonedGrants()
		grants := s.abandoned.listGrants()
		if len(grants) == 0 || !s.Evaluator.CanCommit() {
			return nil
		}
		return s.withdrawGrants(grants)
	})
}

func (s *Service) withdrawGrants(grants []*Grant) error {
	fences := make([]state.Key[state.Marker], len(grants))
	for index, grant := range grants {
		fences[index] = state.RepositoryKeys(grant.Owner.Repository).UserFence(grant.Owner.User)
	}
	if err := s.Evaluator.RewriteMarkers(s.Background.GetContext(), fences...); err != nil {
		return err
	}
	var withdrawals errgroup.Group
	withdrawals.SetLimit(maxConcurrentWithdrawals)
	for _, grant := range grants {
		withdrawals.Go(func() error {
			_, err := s.Database.Update(s.Background.GetContext(), grant.WithdrawLocks)
			// The fences were a barrier, so an evaluation that finds nothing needs no other.
			if err != nil && !errors.Is(err, state.ErrAbandoned) {
				return err
			}
			s.abandoned.removeGrant(grant)
			return nil
		})
	}
	return withdrawals.Wait()
}

// WithdrawLocks releases all live locks of g, unless their holder was told of one or has used one.
// It returns state.ErrAbandoned if it releases none. It writes no state.LastRelease, so that a
// repetition of the request that is in flight does not count as late.
func (g *Grant) WithdrawLocks(txn *state.Txn) error {
	for _, lock := range g.Locks {
		held := txn.GetView().FindLock(g.Owner.Repository, lock.ID)
		if held == nil {
			continue
		}
		if g.isReported(txn, held) || isUsed(txn, held, lock) {
			return state.ErrAbandoned
		}
		held.WriteRecord(txn, held.BuildReleaseMarker())
		txn.LogLockChange(held.FileID, &held.File, api.LockActionRelease, "")
	}
	if !txn.HasWrites() {
		return state.ErrAbandoned
	}
	if g.RequestID != "" {
		txn.PutOutcome(state.NewRequestKey(g.Owner.User, g.RequestID), state.Outcome{IsWithdrawn: true})
	}
	return nil
}

// isReported reports whether a reply other than that of g may have shown held to its holder.
func (g *Grant) isReported(txn *state.Txn, held *state.VersionedFile) bool {
	listingVersion := state.RepositoryKeys(g.Owner.Repository).LastListing(g.Owner.User).GetVersion(txn)
	if listingVersion > g.ReadSequence || held.Version <= g.ListedSequence {
		return true
	}
	// Files share their LastReport, and the grant itself writes it for those that the user held already.
	reportVersion := held.LastReport(g.Owner.User).GetVersion(txn)
	return reportVersion > g.ReadSequence && reportVersion != held.Version
}

// isUsed reports whether an asset or one of its sidecars has changed since the grant of lock.
func isUsed(txn *state.Txn, held *state.VersionedFile, lock ProposedLock) bool {
	return held.LinkCount != lock.LinkCount || held.SidecarChange().GetVersion(txn) > held.Version
}
