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
// It leaves room for the trees that a rebuild changes.
const maxSharedPackSize = inlinePackSize * 3 / 4

// submitShape is what the preparation of a submit finds out about its commits.
type submitShape struct {
	isLinear bool
	// isLarge is set if the commits' objects do not fit in the log. The other fields are set only then.
	isLarge    bool
	introduced gitstore.ObjectSet
	added      newObjects
	newBlobs   map[oid.ID]bool
}

// prepareSubmit does all that waits for a store or a peer before the submit can delay others,
// so the sequencer only rebuilds and checks it. It reports whether the submit can share a batch.
func (s *Service) prepareSubmit(ctx context.Context, next *submit) (canShareBatch bool, err error) {
	original := &pushAttempt{
		commands: []gitproto.Command{{Ref: next.refName, New: next.tip}}, options: next.options, incoming: next.incoming,
	}
	var shape submitShape
	next.prepared = s.preparePush(ctx, next.request, original, func(objects *history, rules chain.Rules) (err error) {
		shape, err = next.inspectCommits(objects, rules)
		return err
	})
	if next.prepared == nil || next.prepared.err != nil {
		return false, s.checkSubmit(ctx, next)
	}
	if !shape.isLarge {
		return shape.isLinear, nil
	}
	prepared := next.prepared
	prepared.replicated, prepared.replicatedTips = shape.introduced, []oid.ID{next.tip}
	prepared.newBlobs = shape.newBlobs
	// A refusal must come before the transfer, which can take minutes.
	if err := s.checkSubmit(ctx, next); err != nil {
		return false, err
	}
	if len(shape.added.ids) > 0 {
		if err := original.storeObjects(); err != nil {
			return false, err
		}
		err := s.objects.ReplicateGit(ctx, next.request.Repository, prepared.replicatedTips, shape.added.boundary)
		if err != nil {
			return false, err
		}
	}
	return false, prepared.commitExcessLFSRecords(s.newSession(ctx, next.request, nil))
}

// checkSubmit evaluates the submit outside the sequencer, and commits nothing. Its refusal is final.
func (s *Service) checkSubmit(ctx context.Context, next *submit) error {
	return s.database.Check(ctx, func(txn *state.Txn) error {
		current, err := s.beginWrite(ctx, next.request, txn, state.RoleWrite)
		if err != nil {
			return err
		}
		return budget.Compute(ctx, func() error { return next.evaluate(current, next.incoming) })
	})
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
	if ref, exists := objects.keys.Ref(u.refName).Get(objects.view); exists {
		if commits, err = u.listUnlandedCommits(objects, ref.Tip); err != nil {
			return shape, err
		}
	}
	if shape.isLinear, err = isLinearHistory(objects.git, commits); err != nil {
		return shape, err
	}
	if !shape.isLinear {
		commits = shape.added.ids // A merge copies no commit.
	}
	_, err = objects.git.BuildThinPack(objects.ctx, commits, maxSharedPackSize)
	if shape.isLarge = errors.Is(err, gitstore.ErrPackTooLarge); !shape.isLarge {
		return shape, err
	}
	if shape.introduced, err = objects.git.CollectIntroduced(objects.ctx, commits); err != nil {
		return shape, err
	}
	shape.newBlobs = map[oid.ID]bool{}
	return shape, objects.git.ListIntroduced(objects.ctx, shape.added.ids, func(file gitstore.File) error {
		shape.newBlobs[file.ID] = !objects.repository.HasObject(file.ID)
		return nil
	})
}
