package repo

import (
	"context"
	"errors"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// submit is a request to land a commit on a branch, wherever its tip is by then.
type submit struct {
	request  Request
	refName  string
	tip      oid.ID
	options  pushOptions
	incoming *gitstore.Incoming
	prepared *preparedObjects
	// staged is set while a large submit waits for its final command.
	staged *stagedSubmit

	// attempt is the push that the latest evaluation made of the submit.
	attempt *pushAttempt
	// landing is from the latest evaluation.
	landing submitLanding
}

// getTargetRef returns the ref that command moves, which for a submit is a branch.
func getTargetRef(command gitproto.Command) string {
	if branch, isSubmit := strings.CutPrefix(command.Ref, api.SubmitRefPrefix); isSubmit {
		return getBranchRef(branch)
	}
	return command.Ref
}

// runSubmit lands a submit through this replica's sequencer. Only a submit from
// this replica's own office can become provisional.
func (s *Service) runSubmit(ctx context.Context, request Request, push Push, options pushOptions, isFromOffice bool) ([]string, error) {
	incoming, isSmall, err := s.receivePack(ctx, request.Repository, push)
	if err != nil {
		return nil, err
	}
	defer incoming.Discard()
	command := push.Commands[0]
	next := &submit{
		request: request, refName: getTargetRef(command),
		tip: command.New, options: options, incoming: incoming,
	}
	err = convertError(s.landSubmit(ctx, next, isSmall))
	if isFromOffice && api.GetCode(err) == api.CodeNoQuorum {
		return s.submitProvisionally(ctx, next, err)
	}
	if err != nil {
		return nil, err
	}
	s.finishPush(ctx, request, next.attempt)
	return append(next.attempt.messages, api.SubmittedPrefix+next.landing.revision.String()), nil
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
	err := s.supplyNeeds(ctx, &next.request, sequence)
	if !errors.Is(err, errNotInBatch) {
		return err
	}
	if err := s.checkSubmit(ctx, next); err != nil {
		return err
	}
	turn = turnFinal
	return s.supplyNeeds(ctx, &next.request, sequence)
}

// evaluate lands the submit on the branch's tip in s. workspace has the submit's objects, and gets those of its merge.
func (u *submit) evaluate(s *session, workspace *gitstore.Incoming) error {
	ref, exists := s.keys.Ref(u.refName).Get(s.txn)
	rules, objects, err := s.openRules(workspace)
	if err != nil {
		return err
	}
	if exists {
		u.landing, err = u.planLanding(objects, rules, ref.Tip, workspace)
	} else {
		u.landing = submitLanding{newTip: u.tip, revision: u.tip}
		_, err = s.findBranch(u.refName)
	}
	if err != nil {
		return err
	}
	if attempt := u.newAttempt(workspace); u.attempt == nil || u.attempt.commands[0] != attempt.commands[0] || u.attempt.incoming != workspace {
		u.attempt = attempt
	}
	if err := u.attempt.evaluate(s); err != nil {
		return err
	}
	if u.landing.newTip != ref.Tip {
		u.attempt.submitOldTip = ref.Tip.String()
		u.recordLanding(s)
		return nil
	}
	if u.options.unlock {
		return u.unlockLandedSubmit(objects)
	}
	return nil
}

// recordLanding writes what a repetition of the submit needs for the same reply.
func (u *submit) recordLanding(s *session) {
	if !u.options.unlock && !u.landing.oldTip.IsZero() && slices.ContainsFunc(u.attempt.plan.PushedFiles, s.isHeldByCaller) {
		s.keys.SubmitBase(u.refName, u.tip).Put(s.txn, u.landing.oldTip)
	}
	if u.landing.newTip != u.tip {
		s.keys.SubmittedCommit(u.refName, u.tip).Put(s.txn, u.landing.newTip)
	}
}

// newAttempt returns the push of u.landing, whose commits are in workspace.
func (u *submit) newAttempt(workspace *gitstore.Incoming) *pushAttempt {
	attempt := &pushAttempt{
		commands: []gitproto.Command{{Ref: u.refName, Old: u.landing.oldTip, New: u.landing.newTip}},
		options:  u.options, incoming: workspace, prepared: u.prepared,
	}
	if u.landing.changeCounts != nil {
		attempt.submitMerge = u.landing.newTip
	}
	return attempt
}
