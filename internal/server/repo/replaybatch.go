package repo

import (
	"context"
	"maps"
	"slices"
	"time"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

const (
	// A batch ends at maxReplayBatchLength entries or maxReplayBatchBytes of packs, or with a pack that is too large for the log.
	maxReplayBatchLength = 512
	maxReplayBatchBytes  = 1 << 20
	// It also ends after maxReplayBatchTime of evaluation. The longer that takes, the likelier another
	// office moves one of its branches first, so each conflict halves the time down to minReplayBatchTime.
	maxReplayBatchTime = 256 * time.Millisecond
	minReplayBatchTime = 16 * time.Millisecond
)

// replayBatch replays several entries in one command, each on the state that the previous one left.
type replayBatch struct {
	service    *Service
	repository *gitstore.Repository
	entries    []*pushjournal.Entry
	timeLimit  time.Duration
	pauser     *submitPauser
	transfers  replayTransfers
	// includedCount is the number of entries that the latest evaluation covered.
	includedCount int
}

// replayTogether replays the first entries of the repository of due[0], and returns them.
// It returns none if the first one fails; replayEntry then finds the cause.
func (s *Service) replayTogether(ctx context.Context, due []*pushjournal.Entry) []*pushjournal.Entry {
	repository, err := s.objects.GetRepository(due[0].Repository)
	if err != nil {
		return nil
	}
	batch := &replayBatch{service: s, repository: repository, timeLimit: maxReplayBatchTime, transfers: replayTransfers{}}
	for _, entry := range due {
		if entry.Repository != due[0].Repository {
			continue
		}
		if len(batch.entries) == maxReplayBatchLength || s.restoreObjects(ctx, entry) != nil {
			break
		}
		batch.entries = append(batch.entries, entry)
	}
	if len(batch.entries) < 2 {
		return nil
	}
	batch.pauser = s.newSubmitPauser(ctx, due[0].Repository)
	defer batch.pauser.resume()
	_, err = s.database.Update(ctx, func(txn *state.Txn) error { return batch.evaluate(ctx, txn) })
	if err != nil {
		return nil
	}
	return batch.entries[:batch.includedCount]
}

func (b *replayBatch) evaluate(ctx context.Context, txn *state.Txn) error {
	if !txn.IsCurrent() {
		return errNeedsCurrentView
	}
	deadline := time.Now().Add(b.timeLimit)
	b.timeLimit = max(b.timeLimit/2, minReplayBatchTime)
	workspace := b.repository.NewIncoming()
	defer workspace.Discard()
	pendingTips := map[string]oid.ID{}
	b.includedCount = 0
	for _, entry := range b.entries {
		attempt, err := b.evaluateEntry(ctx, txn, entry, workspace, pendingTips)
		if err != nil {
			break
		}
		b.includedCount++
		b.transfers.omitReplicatedObjects(entry, attempt)
		for _, command := range attempt.commands {
			pendingTips[command.Ref] = command.New
		}
		isFull := txn.CountAppendedBytes() > maxReplayBatchBytes || attempt.packed != nil && attempt.packed.needsReplication
		if isFull || changesRules(attempt.plan) || time.Now().After(deadline) {
			break
		}
	}
	b.pauser.countAttempt(slices.Collect(maps.Keys(pendingTips)))
	return nil
}

// evaluateEntry writes what replayEntry would commit, or nothing after an error.
func (b *replayBatch) evaluateEntry(
	ctx context.Context, txn *state.Txn, entry *pushjournal.Entry, workspace *gitstore.Incoming, pendingTips map[string]oid.ID,
) (attempt *pushAttempt, err error) {
	current := b.service.newWriteSession(ctx, newReplayRequest(entry), txn)
	current.pendingTips = pendingTips
	marker := current.keys.ReplayedPush(entry.ID)
	if _, isReplayed := marker.Get(txn); isReplayed {
		return &pushAttempt{plan: &chain.Plan{}}, nil
	}
	err = txn.Try(func() (err error) {
		attempt, err = current.replayPush(entry, workspace)
		return err
	})
	if cause := convertError(err); isPermanentRefusal(cause) {
		err = txn.Try(func() (err error) {
			attempt, err = current.keepDiverged(entry, workspace, cause)
			return err
		})
	}
	if err == nil {
		marker.Put(txn, state.Marker{})
	}
	return attempt, err
}

// changesRules reports whether a later push would be checked against more of plan than its
// branches and memberships. The check reads the rest from the view, where it is not yet.
func changesRules(plan *chain.Plan) bool {
	return plan.ChangesAttributes || len(plan.NewScopes) > 0 || len(plan.Files) > 0 ||
		len(plan.Anchors) > 0 || len(plan.Reuses) > 0
}

// listDivergedRevisions returns the tips of the caller's diverged refs, including those in pendingTips.
func (s *session) listDivergedRevisions() []string {
	user := s.request.Caller.Name
	refs := slices.Collect(s.keys.DivergedRefs(user).Scan(s.view))
	for name := range s.pendingTips {
		if isBranchRef(name) {
			continue
		}
		if ref, exists := s.keys.DivergedRef(user, name).Get(s.reader); exists {
			refs = append(refs, ref)
		}
	}
	revisions := make([]string, len(refs))
	for index, ref := range refs {
		revisions[index] = ref.Revision
	}
	return revisions
}
