package submit

import (
	"context"
	"errors"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// maxSharedPackSize is the size in bytes of a submit's pack up to which it rides in the log.
// It leaves room for the trees of its merge.
const maxSharedPackSize = push.InlinePackSize * 3 / 4

// submitShape is what the preparation of a submit finds out about its commits.
type submitShape struct {
	// canShareBatch reports that the check of the commits reads fewer than minLargeChangeCount changes.
	canShareBatch bool
	// changeCount is the number of files that the submit changes, or at least minLargeChangeCount.
	changeCount int
	// isLarge is set if the commits' objects do not fit in the log. The other fields are set only then.
	isLarge    bool
	introduced gitstore.ObjectSet
	added      push.NewObjects
	newBlobs   map[oid.ID]bool
}

// prepareSubmit sets next.prepared. It returns the zero shape if the submit will be refused, or is unprepared.
func (s *Service) prepareSubmit(ctx context.Context, next *submit) (shape submitShape) {
	next.prepared = s.Pushes.PreparePush(ctx, next.request, next.getOriginalPush(),
		func(objects *evaluation.History, rules chain.Rules) (err error) {
			shape, err = next.inspectCommits(objects, rules)
			return err
		})
	if next.prepared == nil || next.prepared.Err != nil {
		return submitShape{}
	}
	next.prepared.NewBlobs = shape.newBlobs
	return shape
}

func (u *submit) getOriginalPush() *push.Attempt {
	return &push.Attempt{Commands: []gitproto.Command{{Ref: u.refName, New: u.tip}}, Options: u.options, Incoming: u.incoming}
}

// replicateSubmit does all that waits for the budget or a peer before a submit takes
// a turn of its own, so the sequencer only merges and checks it.
func (s *Service) replicateSubmit(ctx context.Context, next *submit, shape submitShape) error {
	prepared := next.prepared
	if shape.isLarge {
		prepared.Replicated, prepared.ReplicatedTips = shape.introduced, []oid.ID{next.tip}
	}
	// A refusal must come before the transfer, which can take minutes. The check also
	// reserves the memory for the evaluation in the sequencer, which cannot wait for it.
	next.attempt = nil
	if err := s.checkSubmit(ctx, next); err != nil || !shape.isLarge {
		return err
	}
	if len(shape.added.IDs) > 0 {
		if err := next.getOriginalPush().StoreObjects(); err != nil {
			return err
		}
		err := s.Objects.Git.ReplicateGit(ctx, next.request.Repository, prepared.ReplicatedTips, shape.added.Boundary)
		if err != nil {
			return err
		}
	}
	return push.CommitExcessLFSRecords(ctx, s.Database, next.request.GetKeys(), prepared)
}

// checkSubmit evaluates the submit outside the sequencer, and commits nothing. Its refusal is final.
func (s *Service) checkSubmit(ctx context.Context, next *submit) error {
	check := func(txn *state.Txn) error {
		current, err := s.Evaluator.BeginWrite(ctx, next.request, txn, state.RoleWrite)
		if err != nil {
			return err
		}
		return budget.Compute(ctx, func() error { return next.evaluate(current, next.incoming) })
	}
	return s.Evaluator.SupplyNeeds(ctx, &next.request, func() error { return s.Database.Check(ctx, check) })
}

// inspectCommits describes the commits that the submit adds to its branch. Some of them
// may have been accepted on another branch, and their objects are then durable already.
func (u *submit) inspectCommits(objects *evaluation.History, rules chain.Rules) (shape submitShape, err error) {
	if err := push.CheckBranchTip(objects, gitproto.Command{Ref: u.refName, New: u.tip}); err != nil {
		return shape, err
	}
	if shape.added, err = push.ListNewObjects(objects, rules, []oid.ID{u.tip}); err != nil {
		return shape, err
	}
	commits := shape.added.IDs
	ref, exists := objects.Keys.Ref(u.refName).Get(objects.View)
	if exists {
		partition, err := u.partitionCommits(objects, ref.Tip)
		if err != nil {
			return shape, err
		}
		commits = partition.Unlanded
	}
	if shape.changeCount, shape.canShareBatch, err = u.measureCommits(objects, ref.Tip, commits); err != nil {
		return shape, err
	}
	_, err = objects.Git.BuildThinPack(objects.Context, shape.added.IDs, maxSharedPackSize)
	if shape.isLarge = errors.Is(err, gitstore.ErrPackTooLarge); !shape.isLarge {
		return shape, err
	}
	if shape.introduced, err = objects.Git.CollectIntroduced(objects.Context, shape.added.IDs); err != nil {
		return shape, err
	}
	shape.newBlobs = map[oid.ID]bool{}
	return shape, objects.Git.ListIntroduced(objects.Context, shape.added.IDs, func(file gitstore.File) error {
		shape.newBlobs[file.ID] = !objects.Repository.HasObject(file.ID)
		return nil
	})
}

var errCountReached = errors.New("the count has reached its limit")

// measureCommits returns changeCount and canShareBatch of the submitShape for commits, which the submit adds to tip.
// A merge among them also differs from its parents in all that it merges, so only then are the net changes counted.
func (u *submit) measureCommits(objects *evaluation.History, tip oid.ID, commits []oid.ID) (changeCount int, canShareBatch bool, err error) {
	addChanges := func(base, commit oid.ID) error {
		return objects.Git.DiffCommits(objects.Context, base, commit, func(gitstore.Change) error {
			if changeCount++; changeCount == minLargeChangeCount {
				return errCountReached
			}
			return nil
		})
	}
	canShareBatch = true
	for index := 0; index < len(commits) && err == nil; index++ {
		var parents []oid.ID
		parents, err = objects.Git.GetParents(commits[index])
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
	if isLinear, err := isLinearHistory(objects.Git, commits); isLinear || err != nil {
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
