package submit

import (
	"context"
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/gitstore"
)

// submit is a request to land a commit on a branch, wherever its tip is by then.
type submit struct {
	request  evaluation.Request
	refName  string
	tip      oid.ID
	options  push.Options
	incoming *gitstore.Incoming
	prepared *push.PreparedObjects
	// staged is set while a large submit waits for its final command.
	staged *stagedSubmit

	// attempt is the push that the latest evaluation made of the submit.
	attempt *push.Attempt
	// landing is from the latest evaluation.
	landing submitLanding
}

// runSubmit lands a submit through this replica's sequencer. Only a submit from
// this replica's own office can become provisional.
func (s *Service) runSubmit(ctx context.Context, request evaluation.Request, push push.Input, options push.Options, isFromOffice bool) ([]string, error) {
	incoming, isSmall, err := s.Pushes.ReceivePack(ctx, request.Repository, push)
	if err != nil {
		return nil, err
	}
	defer incoming.Discard()
	command := push.Commands[0]
	next := &submit{
		request: request, refName: refname.GetTarget(command),
		tip: command.New, options: options, incoming: incoming,
	}
	err = evaluation.ConvertError(s.landSubmit(ctx, next, isSmall))
	if isFromOffice && api.GetCode(err) == api.CodeNoQuorum {
		return s.submitProvisionally(ctx, next, err)
	}
	if err != nil {
		return nil, err
	}
	s.Pushes.FinishPush(ctx, request, next.attempt)
	return append(next.attempt.Messages, api.SubmittedPrefix+next.landing.revision.String()), nil
}

// landSubmit prepares and commits a submit. It always commits through the sequencer, because
// beside a busy one it would lose every comparison of the tip.
func (s *Service) landSubmit(ctx context.Context, next *submit, hasSmallPack bool) error {
	shape := s.prepareSubmit(ctx, next)
	if shape.changeCount >= minLargeChangeCount {
		if err := s.landLargeSubmit(ctx, next); !errors.Is(err, errNotInBatch) {
			return err
		}
	}
	turn := turnShared
	if !shape.canShareBatch || shape.isLarge || !hasSmallPack {
		turn = turnAlone
		if err := s.replicateSubmit(ctx, next, shape); err != nil {
			return err
		}
	}
	sequence := func() error { return s.sequenceSubmit(ctx, next, turn) }
	err := s.Evaluator.SupplyNeeds(ctx, &next.request, sequence)
	if !errors.Is(err, errNotInBatch) {
		return err
	}
	if err := s.checkSubmit(ctx, next); err != nil {
		return err
	}
	turn = turnFinal
	return s.Evaluator.SupplyNeeds(ctx, &next.request, sequence)
}

// evaluate lands the submit on the branch's tip in s. workspace has the submit's objects, and gets those of its merge.
func (u *submit) evaluate(s *evaluation.Session, workspace *gitstore.Incoming) error {
	ref, exists := s.Keys.Ref(u.refName).Get(s.Txn)
	rules, objects, err := s.OpenRules(workspace)
	if err != nil {
		return err
	}
	if exists {
		u.landing, err = u.planLanding(objects, rules, ref.Tip, workspace)
	} else {
		u.landing = submitLanding{newTip: u.tip, revision: u.tip}
		_, err = s.FindBranch(u.refName)
	}
	if err != nil {
		return err
	}
	if attempt := u.newAttempt(workspace); u.attempt == nil || u.attempt.Commands[0] != attempt.Commands[0] || u.attempt.Incoming != workspace {
		u.attempt = attempt
	}
	if err := u.attempt.Evaluate(s); err != nil {
		return err
	}
	if u.landing.newTip != ref.Tip {
		u.attempt.SubmitOldTip = ref.Tip.String()
		u.recordLanding(s)
		return nil
	}
	if u.options.Unlock {
		return u.unlockLandedSubmit(objects)
	}
	return nil
}

// recordLanding writes what a repetition of the submit needs for the same reply.
func (u *submit) recordLanding(s *evaluation.Session) {
	isHeld := func(file chain.FileID) bool { return push.IsHeldByCaller(s, file) }
	if !u.options.Unlock && !u.landing.oldTip.IsZero() && slices.ContainsFunc(u.attempt.Plan.PushedFiles, isHeld) {
		s.Keys.SubmitBase(u.refName, u.tip).Put(s.Txn, u.landing.oldTip)
	}
	if u.landing.newTip != u.tip {
		s.Keys.SubmittedCommit(u.refName, u.tip).Put(s.Txn, u.landing.newTip)
	}
}

// newAttempt returns the push of u.landing, whose commits are in workspace.
func (u *submit) newAttempt(workspace *gitstore.Incoming) *push.Attempt {
	attempt := &push.Attempt{
		Commands: []gitproto.Command{{Ref: u.refName, Old: u.landing.oldTip, New: u.landing.newTip}},
		Options:  u.options, Incoming: workspace, Prepared: u.prepared, ClientTips: map[string]oid.ID{u.refName: u.tip},
	}
	if u.landing.changeCounts != nil {
		attempt.SubmitMerge = u.landing.newTip
	}
	return attempt
}
