package provisional

import (
	"context"
	"maps"
	"slices"
	"time"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/branchpause"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/refname"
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
	pauser     *branchpause.Pauser
	transfers  replayTransfers
	// includedCount is the number of entries that the latest evaluation covered.
	includedCount int
}

// replayTogether replays the first entries of the repository of due[0], and returns them.
// It returns none if the first one fails; replayEntry then finds the cause.
func (s *Service) replayTogether(ctx context.Context, due []*pushjournal.Entry) []*pushjournal.Entry {
	repository, err := s.Objects.Git.GetRepository(due[0].Repository)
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
	batch.pauser = s.Pauses.NewPauser(ctx, due[0].Repository)
	defer batch.pauser.Resume()
	_, err = s.Database.Update(ctx, func(txn *state.Txn) error { return batch.evaluate(ctx, txn) })
	if err != nil {
		return nil
	}
	return batch.entries[:batch.includedCount]
}

func (b *replayBatch) evaluate(ctx context.Context, txn *state.Txn) error {
	if !txn.IsCurrent() {
		return evaluation.ErrNeedsCurrentView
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
		for _, command := range attempt.Commands {
			pendingTips[command.Ref] = command.New
		}
		isFull := txn.CountAppendedBytes() > maxReplayBatchBytes || attempt.Packed != nil && attempt.Packed.NeedsReplication
		if isFull || changesRules(attempt.Plan) || time.Now().After(deadline) {
			break
		}
	}
	b.pauser.CountAttempt(slices.Collect(maps.Keys(pendingTips)))
	return nil
}

// evaluateEntry writes what replayEntry would commit, or nothing after an error.
func (b *replayBatch) evaluateEntry(
	ctx context.Context, txn *state.Txn, entry *pushjournal.Entry, workspace *gitstore.Incoming, pendingTips map[string]oid.ID,
) (attempt *push.Attempt, err error) {
	current := b.service.Evaluator.NewWriteSession(ctx, newReplayRequest(entry), txn)
	current.PendingTips = pendingTips
	marker := current.Keys.ReplayedPush(entry.ID)
	if _, isReplayed := marker.Get(txn); isReplayed {
		return &push.Attempt{Plan: &chain.Plan{}}, nil
	}
	err = txn.Try(func() (err error) {
		attempt, err = b.service.replayPush(current, entry, workspace)
		return err
	})
	if cause := evaluation.ConvertError(err); isPermanentRefusal(cause) {
		err = txn.Try(func() (err error) {
			attempt, err = keepDiverged(current, entry, workspace, cause, nil)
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

// listDivergedRevisions returns the tips of the caller's diverged refs, including those in PendingTips.
func listDivergedRevisions(current *evaluation.Session) []string {
	user := current.Request.Caller.Name
	refs := slices.Collect(current.Keys.DivergedRefs(user).Scan(current.View))
	for name := range current.PendingTips {
		if refname.IsBranch(name) {
			continue
		}
		if ref, exists := current.Keys.DivergedRef(user, name).Get(current.Reader); exists {
			refs = append(refs, ref)
		}
	}
	revisions := make([]string, len(refs))
	for index, ref := range refs {
		revisions[index] = ref.Revision
	}
	return revisions
}
