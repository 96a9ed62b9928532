package repo

import (
	"context"
	"errors"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// maxSharedPackSize is the size in bytes of a submit's pack up to which it rides in the log.
// It leaves room for the trees of its merge.
const maxSharedPackSize = inlinePackSize * 3 / 4

// submitShape is what the preparation of a submit finds out about its commits.
type submitShape struct {
	// canShareBatch reports that the check of the commits reads fewer than minLargeChangeCount changes.
	canShareBatch bool
	// changeCount is the number of files that the submit changes, or at least minLargeChangeCount.
	changeCount int
	// isLarge is set if the commits' objects do not fit in the log. The other fields are set only then.
	isLarge    bool
	introduced gitstore.ObjectSet
	added      newObjects
	newBlobs   map[oid.ID]bool
}

// prepareSubmit sets next.prepared. It returns the zero shape if the submit will be refused, or is unprepared.
func (s *Service) prepareSubmit(ctx context.Context, next *submit) (shape submitShape) {
	next.prepared = s.preparePush(ctx, next.request, next.getOriginalPush(),
		func(objects *history, rules chain.Rules) (err error) {
			shape, err = next.inspectCommits(objects, rules)
			return err
		})
	if next.prepared == nil || next.prepared.err != nil {
		return submitShape{}
	}
	next.prepared.newBlobs = shape.newBlobs
	return shape
}

func (u *submit) getOriginalPush() *pushAttempt {
	return &pushAttempt{commands: []gitproto.Command{{Ref: u.refName, New: u.tip}}, options: u.options, incoming: u.incoming}
}

// replicateSubmit does all that waits for the budget or a peer before a submit takes
// a turn of its own, so the sequencer only merges and checks it.
func (s *Service) replicateSubmit(ctx context.Context, next *submit, shape submitShape) error {
	prepared := next.prepared
	if shape.isLarge {
		prepared.replicated, prepared.replicatedTips = shape.introduced, []oid.ID{next.tip}
	}
	// A refusal must come before the transfer, which can take minutes. The check also
	// reserves the memory for the evaluation in the sequencer, which cannot wait for it.
	next.attempt = nil
	if err := s.checkSubmit(ctx, next); err != nil || !shape.isLarge {
		return err
	}
	if len(shape.added.ids) > 0 {
		if err := next.getOriginalPush().storeObjects(); err != nil {
			return err
		}
		err := s.objects.ReplicateGit(ctx, next.request.Repository, prepared.replicatedTips, shape.added.boundary)
		if err != nil {
			return err
		}
	}
	return s.commitExcessLFSRecords(ctx, next.request.getKeys(), prepared)
}

// checkSubmit evaluates the submit outside the sequencer, and commits nothing. Its refusal is final.
func (s *Service) checkSubmit(ctx context.Context, next *submit) error {
	check := func(txn *state.Txn) error {
		current, err := s.beginWrite(ctx, next.request, txn, state.RoleWrite)
		if err != nil {
			return err
		}
		return budget.Compute(ctx, func() error { return next.evaluate(current, next.incoming) })
	}
	return s.supplyNeeds(ctx, &next.request, func() error { return s.database.Check(ctx, check) })
}

// inspectCommits describes the commits that the submit adds to its branch. Some of them
// may have been accepted on another branch, and their objects are then durable already.
func (u *submit) inspectCommits(objects *history, rules chain.Rules) (shape submitShape, err error) {
	if err := objects.checkBranchTip(gitproto.Command{Ref: u.refName, New: u.tip}); err != nil {
		return shape, err
	}
	if shape.added, err = objects.listNewObjects(rules, []oid.ID{u.tip}); err != nil {
		return shape, err
	}
	commits := shape.added.ids
	ref, exists := objects.keys.Ref(u.refName).Get(objects.view)
	if exists {
		partition, err := u.partitionCommits(objects, ref.Tip)
		if err != nil {
			return shape, err
		}
		commits = partition.unlanded
	}
	if shape.changeCount, shape.canShareBatch, err = u.measureCommits(objects, ref.Tip, commits); err != nil {
		return shape, err
	}
	_, err = objects.git.BuildThinPack(objects.ctx, shape.added.ids, maxSharedPackSize)
	if shape.isLarge = errors.Is(err, gitstore.ErrPackTooLarge); !shape.isLarge {
		return shape, err
	}
	if shape.introduced, err = objects.git.CollectIntroduced(objects.ctx, shape.added.ids); err != nil {
		return shape, err
	}
	shape.newBlobs = map[oid.ID]bool{}
	return shape, objects.git.ListIntroduced(objects.ctx, shape.added.ids, func(file gitstore.File) error {
		shape.newBlobs[file.ID] = !objects.repository.HasObject(file.ID)
		return nil
	})
}

var errCountReached = errors.New("the count has reached its limit")

// measureCommits returns changeCount and canShareBatch of the submitShape for commits, which the submit adds to tip.
// A merge among them also differs from its parents in all that it merges, so only then are the net changes counted.
func (u *submit) measureCommits(objects *history, tip oid.ID, commits []oid.ID) (changeCount int, canShareBatch bool, err error) {
	addChanges := func(base, commit oid.ID) error {
		return objects.git.DiffCommits(objects.ctx, base, commit, func(gitstore.Change) error {
			if changeCount++; changeCount == minLargeChangeCount {
				return errCountReached
			}
			return nil
		})
	}
	canShareBatch = true
	for index := 0; index < len(commits) && err == nil; index++ {
		var parents []oid.ID
		parents, err = objects.git.GetParents(commits[index])
		canShareBatch = canShareBatch && len(parents) > 0 // Nothing bounds the tree of a root commit.
		for _, parent := range parents {
			if err == nil {
				err = addChanges(parent, commits[index])
			}
		}
	}
	if !errors.Is(err, errCountReached) {
		return changeCount, canShareBatch, err
	}
	if isLinear, err := isLinearHistory(objects.git, commits); isLinear || err != nil {
		return changeCount, false, err
	}
	changeCount = 0
	if tip.IsZero() {
		return changeCount, false, nil
	}
	bases, err := objects.FindMergeBases(tip, u.tip)
	if len(bases) > 0 {
		err = addChanges(bases[0], u.tip)
	}
	if errors.Is(err, errCountReached) {
		err = nil
	}
	return changeCount, false, err
}
