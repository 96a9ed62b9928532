package submit

import (
	"cmp"
	"context"
	"errors"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/pushlog"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/storage/state"
)

// The check and the command of a submit take time in proportion to its files, and the branch cannot wait for
// that. So a large submit is merged, checked and staged outside the sequencer, as a push from the branch's tip of
// that moment, but without the ref. In its turn, a small command commits the stage and moves the ref.
//
// If the branch has moved meanwhile, that command also adds a merge of the two tips. The chain rule checks it as
// if the staged tip had landed first and the other submits were merged into it, at the cost of their files.

const (
	// minLargeChangeCount is the number of changed files from which a submit is large.
	minLargeChangeCount = 500
	// maxStagingCount is how often a submit is staged before it holds its branch instead.
	maxStagingCount = 2
)

// stagedSubmit is one staging of a large submit.
type stagedSubmit struct {
	evaluation.StagedPush
	stage *state.Stage
	// oldTip is the branch's tip on which NewTip was built.
	oldTip oid.ID
	// unlandedCommits are the submitted commits that oldTip lacks.
	unlandedCommits []oid.ID
	changeCounts    treemerge.ChangeCounts
	// refVersion is the version of the ref that the latest final command expected, or 0.
	refVersion uint64
}

// landLargeSubmit returns errNotInBatch if the submit has to be evaluated as a whole in the sequencer.
func (s *Service) landLargeSubmit(ctx context.Context, next *submit) error {
	defer func() { next.staged = nil }()
	for range maxStagingCount {
		if err := s.Evaluator.SupplyNeeds(ctx, &next.request, func() error { return s.stageSubmit(ctx, next) }); err != nil {
			return err
		}
		err := s.Evaluator.SupplyNeeds(ctx, &next.request, func() error { return s.sequenceSubmit(ctx, next, turnAlone) })
		if errors.Is(err, errSubmitAbandoned) {
			s.Database.DropStage(s.Background.GetContext(), next.staged.stage)
		}
		if !errors.Is(err, errNotInBatch) {
			return err
		}
		s.Database.DropStage(ctx, next.staged.stage)
	}
	return errNotInBatch
}

// stageSubmit sets next.staged, or returns an error.
func (s *Service) stageSubmit(ctx context.Context, next *submit) (err error) {
	staged := &stagedSubmit{StagedPush: evaluation.StagedPush{Anchors: map[evaluation.StagedLink][]oid.ID{}}}
	staged.stage, err = s.Database.Stage(ctx, func(txn *state.Txn) error {
		current, err := s.Evaluator.BeginWrite(ctx, next.request, txn, state.RoleWrite)
		if err != nil {
			return err
		}
		if err := budget.Compute(ctx, func() error { return next.evaluate(current, next.incoming) }); err != nil {
			return err
		}
		command, plan := next.attempt.Commands[0], next.attempt.Plan
		// The merge would be checked against the attributes from before the submit.
		if command.Old.IsZero() || command.Old == command.New || plan.ChangesAttributes {
			return errNotInBatch
		}
		current.Keys.Ref(next.refName).Forget(txn)
		txn.ForgetPushes()
		staged.oldTip, staged.NewTip, staged.IsTrunk = command.Old, command.New, plan.Branches[0].IsTrunk
		for _, anchor := range plan.Anchors {
			link := evaluation.StagedLink{File: anchor.File, Index: anchor.LinkIndex}
			staged.Anchors[link] = append(staged.Anchors[link], anchor.Commit)
		}
		staged.unlandedCommits, staged.changeCounts = next.landing.Unlanded, next.landing.changeCounts
		if staged.changeCounts == nil {
			staged.changeCounts, err = treemerge.CountChanges(ctx, next.incoming.Reader, staged.unlandedCommits)
		}
		return err
	})
	next.staged = staged
	return err
}

// commitStage writes the final command of u.staged. The stage requires the branch's epoch,
// so the command commits only if the branch has moved by fast-forwards.
func (u *submit) commitStage(s *evaluation.Session) error {
	staged, key := u.staged, s.Keys.Ref(u.refName)
	ref, exists := key.Get(s.Txn)
	// If the previous final command conflicted although the ref is unchanged, the stage is out of date.
	if !exists || key.GetVersion(s.Txn) == staged.refVersion {
		return errNotInBatch
	}
	if ref.Tip != staged.oldTip {
		if err := u.requireUnlanded(s, ref.Tip); err != nil {
			return err
		}
	}
	s.Staged, u.attempt.SubmitOldTip = &staged.StagedPush, ref.Tip.String()
	s.Txn.ReportSequence(&u.attempt.CommitSequence)
	err := s.Txn.CommitStage(staged.stage, func() error {
		command := gitproto.Command{Ref: u.refName, Old: ref.Tip, New: staged.NewTip}
		if err := push.WriteRefs(s, u.incoming.Reader, []gitproto.Command{command}, u.attempt.Plan); err != nil {
			return err
		}
		if ref.Tip != staged.oldTip {
			if err := u.mergeStage(s, ref.Tip); err != nil {
				return err
			}
		}
		landed, _ := key.Get(s.Txn)
		command.New = landed.Tip
		pushlog.Append(s, api.PushKindSubmit, command)
		return nil
	})
	if err == nil {
		staged.refVersion = key.GetVersion(s.Txn)
	}
	return err
}

// requireUnlanded returns errNotInBatch if another submit has landed a commit of u.staged in tip, since the merge would
// apply that commit again. It must precede Txn.CommitStage, in which the stage's records hide the stored ones.
func (u *submit) requireUnlanded(s *evaluation.Session, tip oid.ID) error {
	_, objects, err := s.OpenRules(u.incoming)
	if err != nil {
		return err
	}
	if err := objects.EnsureObjects(tip); err != nil {
		return err
	}
	for _, commit := range u.staged.unlandedCommits {
		if hasLanded, err := ancestry.HasLanded(objects, u.refName, commit, tip); hasLanded || err != nil {
			return cmp.Or(err, errNotInBatch)
		}
	}
	return nil
}

// mergeStage pushes a merge of tip, the branch's real one, onto the staged tip. It must follow requireUnlanded.
func (u *submit) mergeStage(s *evaluation.Session, tip oid.ID) error {
	merger := treemerge.Merger{Workspace: u.incoming, Source: u.incoming.Reader}
	merge, err := merger.MergeLargeSubmit(s.Context, tip, u.staged.NewTip, u.staged.changeCounts)
	if err != nil {
		return err
	}
	attempt := &push.Attempt{
		Commands: []gitproto.Command{{Ref: u.refName, Old: u.staged.NewTip, New: merge}},
		Incoming: u.incoming, IsServerMade: true,
	}
	if err := attempt.Evaluate(s); err != nil {
		return err
	}
	// Only a carry is what both sides were checked for.
	if len(attempt.Plan.Files) > 0 || attempt.Plan.ChangesAttributes {
		return errNotInBatch
	}
	return nil
}
