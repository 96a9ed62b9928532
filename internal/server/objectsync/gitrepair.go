package objectsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/timing"
)

// gitRepairInterval is the time between checks of the refs that have changed.
const gitRepairInterval = 250 * time.Millisecond

// gitRepository is an open repository with this package's state about it.
type gitRepository struct {
	*gitstore.Repository
	name      string
	refs      refTracker
	pullSlots *semaphore.Weighted
	pruneSlot *semaphore.Weighted // held during garbage collection
	// completeAt is when the store last had every root, or nil if it may not.
	completeAt atomic.Pointer[time.Time]
	// isRepaired is set if the latest repair found every root or lacked only space, and no object was removed since.
	isRepaired atomic.Bool
	// lostRoots are the roots that the latest repair could not fetch, or nil.
	lostRoots atomic.Pointer[[]oid.ID]
	// substitute is the peer whose objects did not fit on the disk, until a repair has room for them.
	substitute atomic.Pointer[peer.Address]
	// lastPulled are the wants of the latest pull, which no ref may name yet.
	lastPulled atomic.Pointer[[]oid.ID]
}

func (s *Service) openGitRepository(name string) (*gitRepository, error) {
	if repository, ok := s.repositories.Load(name); ok {
		return repository.(*gitRepository), nil
	}
	opened, err := s.config.Git.OpenRepository(name)
	if err != nil {
		return nil, err
	}
	repository, _ := s.repositories.LoadOrStore(name, &gitRepository{
		Repository: opened, name: name, pullSlots: semaphore.NewWeighted(pullSlotCount), pruneSlot: semaphore.NewWeighted(1),
	})
	return repository.(*gitRepository), nil
}

// invalidate discards what is known about the presence of the roots.
func (r *gitRepository) invalidate() {
	r.refs.markAllChanged()
	r.completeAt.Store(nil)
	r.isRepaired.Store(false)
}

func (r *gitRepository) listAbsent(ids []oid.ID) []oid.ID {
	return selectByIndex(ids, func(index int) bool { return !ids[index].IsZero() && !r.HasObject(ids[index]) })
}

// GetRepository returns the Git objects of a repository, creating an empty store
// for a new name. It does not check that the repository exists in the state.
func (s *Service) GetRepository(name string) (*gitstore.Repository, error) {
	repository, err := s.openGitRepository(name)
	if err != nil {
		return nil, err
	}
	return repository.Repository, nil
}

// EnsureObjects makes ids, with all that they reach, present in the local store.
// It ignores zero ids, and costs one lookup for each id that is present. The
// error matches gitstore.ErrMissingObject if the peers lack an object too, and
// ErrUnavailable if they could not be asked.
func (s *Service) EnsureObjects(ctx context.Context, name string, ids ...oid.ID) error {
	return s.ensureObjects(ctx, name, ids, false)
}

// ensureObjects passes needsEveryMember to pullFromPeers.
func (s *Service) ensureObjects(ctx context.Context, name string, ids []oid.ID, needsEveryMember bool) error {
	repository, err := s.openGitRepository(name)
	if err != nil || len(repository.listAbsent(ids)) == 0 {
		return err
	}
	defer budget.Pause(ctx)()
	if ids, err = s.listUnreceived(ctx, repository, ids, false); len(ids) == 0 {
		return err
	}
	if !s.getStatus().HasQuorum {
		return fmt.Errorf("fetch Git object %s: %w", ids[0], errQuorumLost)
	}
	ctx, cancel := s.cancelOnQuorumLoss(ctx)
	defer cancel()
	// The objects are often in a large push that is on its way, or in a pack that builds on one.
	s.spawn(func() {
		defer cancel()
		for _, id := range ids {
			if s.waitForOutbox(ctx, gitObject{repository, id}, math.MaxUint64, false) != nil {
				return
			}
		}
	})
	err = s.pullFromPeers(ctx, repository, ids, needsEveryMember)
	if len(repository.listAbsent(ids)) == 0 {
		return nil
	}
	return err
}

// HasReceivedObject reports whether EnsureObjects would find id without a peer. A
// cut-off replica does not search a long backlog for it, and answers false.
func (s *Service) HasReceivedObject(ctx context.Context, name string, id oid.ID) (bool, error) {
	repository, err := s.openGitRepository(name)
	if err != nil {
		return false, err
	}
	absent, err := s.listUnreceived(ctx, repository, []oid.ID{id}, true)
	return len(absent) == 0, err
}

// listUnreceived returns the ids that are in neither the store nor the outbox. If
// they are optional, a cut-off replica returns those behind a long backlog too.
func (s *Service) listUnreceived(ctx context.Context, repository *gitRepository, ids []oid.ID, areOptional bool) ([]oid.ID, error) {
	if ids = repository.listAbsent(ids); len(ids) == 0 {
		return nil, nil
	}
	sequence, err := s.queueArrivals()
	for index := 0; index < len(ids) && err == nil; index++ {
		err = s.waitForOutbox(ctx, gitObject{repository, ids[index]}, sequence, areOptional)
	}
	if err != nil {
		return nil, err
	}
	return repository.listAbsent(ids), nil
}

// ListRoots returns the refs' tips and the retired tips, without duplicates.
// They reach every Git object that a repository ever accepted.
func ListRoots(view *state.View, repository string) []oid.ID {
	keys := state.RepositoryKeys(repository)
	roots := slices.Collect(keys.RetiredTips().Scan(view))
	for ref := range keys.Refs("").Scan(view) {
		roots = append(roots, ref.Tip)
	}
	return removeDuplicates(roots)
}

func removeDuplicates(ids []oid.ID) []oid.ID {
	slices.SortFunc(ids, func(left, right oid.ID) int { return slices.Compare(left[:], right[:]) })
	return slices.Compact(ids)
}

func (s *Service) readRoots(repository string) (roots []oid.ID, sequence uint64, err error) {
	err = s.config.State.Read(func(view *state.View) error {
		roots, sequence = ListRoots(view, repository), view.GetSequence()
		return nil
	})
	return roots, sequence, err
}

// repairGitRepositories repairs each repository that shows a gap, or that has
// not been checked for sweepInterval.
func (s *Service) repairGitRepositories(ctx context.Context) error {
	return s.forEachRepository(func(name string) error {
		repository, err := s.openGitRepository(name)
		if err != nil {
			return err
		}
		_, absent, err := s.refreshRefs(ctx, repository)
		if err != nil {
			return err
		}
		completeAt := repository.completeAt.Load()
		hasGap := len(absent) > 0 || s.outbox.hasFailedPacks(name) || repository.substitute.Load() != nil
		if !hasGap && completeAt != nil && time.Since(*completeAt) < sweepInterval {
			return nil
		}
		return s.repairGit(ctx, name)
	})
}

// repairGit makes everything that local state names durable in the Git store.
func (s *Service) repairGit(ctx context.Context, name string) error {
	repository, err := s.openGitRepository(name)
	if err != nil {
		return err
	}
	// Set first, so that an invalidation during the repair is not overwritten.
	repository.completeAt.Store(new(time.Now()))
	roots, sequence, err := s.readRoots(name)
	if err == nil {
		err = s.fetchRoots(ctx, repository, roots)
	}
	if !diskspace.IsFull(err) {
		repository.substitute.Store(nil)
	}
	repository.isRepaired.Store(err == nil || diskspace.IsFull(err))
	if err == nil {
		repository.lostRoots.Store(nil)
	} else {
		repository.lostRoots.Store(new(repository.listAbsent(roots)))
		repository.completeAt.Store(nil)
		sequence = 0
	}
	return errors.Join(err, s.retryFailedPacks(ctx, name, sequence))
}

func (s *Service) fetchRoots(ctx context.Context, repository *gitRepository, roots []oid.ID) error {
	if err := s.ingestOutbox(ctx); err != nil {
		return err
	}
	pullErr := s.pullRoots(ctx, repository, roots)
	if pullErr != nil && !diskspace.IsFull(pullErr) && s.patchCorruptPacks(ctx, repository) {
		s.advanceOutbox()
		pullErr = cmp.Or(s.ingestOutbox(ctx), s.pullRoots(ctx, repository, roots))
	}
	if err := repository.Flush(); err != nil {
		return err
	}
	return pullErr
}

// pullRoots goes on after a lost root, and returns the error of a loss only if there is no other.
func (s *Service) pullRoots(ctx context.Context, repository *gitRepository, roots []oid.ID) error {
	var lossErr, silentErr error
	for batch := range slices.Chunk(repository.listAbsent(roots), maxRequestIDCount) {
		err := s.pullFromPeers(ctx, repository, batch, true)
		switch _, isSilent := errors.AsType[*silentHolderError](err); {
		case isSilent:
			silentErr = err
		case errors.Is(err, gitstore.ErrMissingObject):
			lossErr = err
		case err != nil:
			return err
		}
	}
	return cmp.Or(silentErr, lossErr)
}

// awaitSnapshotObjects is the state's SnapshotHook. An error discards the snapshot, so it waits out a failed link.
func (s *Service) awaitSnapshotObjects(ctx context.Context, rootsByRepository map[string][]oid.ID) error {
	const retryDelay = 2 * time.Second
	for {
		err := s.fetchSnapshotObjects(ctx, rootsByRepository)
		if !errors.Is(err, ErrUnavailable) || !timing.Sleep(ctx, retryDelay) {
			return err
		}
	}
}

func (s *Service) fetchSnapshotObjects(ctx context.Context, rootsByRepository map[string][]oid.ID) error {
	if _, err := s.waitForDatabase(ctx); err != nil {
		return err
	}
	for name, roots := range rootsByRepository {
		repository, err := s.openGitRepository(name)
		if err == nil {
			roots = removeDuplicates(roots)
			s.copyPacksIfEmpty(ctx, repository, roots)
			// A voter may be needed for a majority while the holder is down or its own disk is full. A learner asks again in CatchUp.
			err = s.tolerateLoss(s.fetchRoots(ctx, repository, roots), true)
		}
		if err != nil && !diskspace.IsFull(err) {
			return fmt.Errorf("repository %s: %w", name, err)
		}
	}
	return nil
}

// tolerateLoss lets a replica go on although every member lacks an object, or with ignoresSilent, every member
// that answered. Waiting would not bring it back, and if it is in an inline pack, that
// is still in the leader's outbox, which is part of a snapshot.
func (s *Service) tolerateLoss(err error, ignoresSilent bool) error {
	if _, isSilent := errors.AsType[*silentHolderError](err); errors.Is(err, gitstore.ErrMissingObject) || isSilent && ignoresSilent {
		s.logger.Warn("going on without a Git object that no reachable replica has", "error", err)
		return nil
	}
	return err
}

// loadHistories keeps each default branch in the commit graph, which a start or a prune empties.
func (s *Service) loadHistories(ctx context.Context) error {
	return s.forEachRepository(func(name string) error {
		refs, err := s.ListLocalRefs(ctx, name)
		if err != nil {
			return err
		}
		trunk, exists := refs.Get(state.BranchPrefix + api.DefaultBranch)
		repository, err := s.GetRepository(name)
		if err != nil || !exists {
			return err
		}
		return repository.LoadHistory(ctx, trunk.ID)
	})
}
