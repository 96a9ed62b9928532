package repo

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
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
	// revision is what the reply names.
	revision oid.ID
	// rebasedCommits are those that it rebased, under their original ids.
	rebasedCommits []oid.ID
	// originals maps the copies of rebasedCommits to them.
	originals map[oid.ID]oid.ID
	// needsMerge reports that the latest rebuild found a merge or an accepted commit, which the user must not rebase.
	needsMerge bool
	// isJournaled has, for a provisional submit, the commits of earlier ones to the branch.
	isJournaled map[oid.ID]bool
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
	s.finishUnlock(ctx, request, next.attempt)
	return append(next.attempt.messages, api.SubmittedPrefix+next.revision.String()), nil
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
	if !shape.canRebase || shape.isLarge || !hasSmallPack || shape.changeCount >= minLargeChangeCount {
		turn = turnAlone
		if err := s.replicateSubmit(ctx, next, shape); err != nil {
			return err
		}
	}
	sequence := func() error { return s.sequenceSubmit(next, turn) }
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

// evaluate rebuilds the submit on the branch's tip in s, in workspace, and
// pushes the result.
func (u *submit) evaluate(s *session, workspace *gitstore.Incoming) error {
	ref, exists := s.keys.Ref(u.refName).Get(s.txn)
	newTip := u.tip
	u.rebasedCommits, u.revision = nil, newTip
	if exists {
		rules, objects, err := s.openRules(workspace)
		if err != nil {
			return err
		}
		if newTip, err = u.rebuild(objects, rules, ref.Tip, workspace); err != nil {
			return u.explainRebuildError(err)
		}
		if u.revision, err = u.findRevision(objects, ref.Tip, newTip); err != nil {
			return err
		}
	} else if _, err := s.findBranch(u.refName); err != nil {
		return err
	}
	command := gitproto.Command{Ref: u.refName, Old: ref.Tip, New: newTip}
	if u.attempt == nil || u.attempt.commands[0] != command || u.attempt.incoming != workspace {
		attempt, err := u.newAttempt(command, workspace)
		if err != nil {
			return err
		}
		u.attempt = attempt
	}
	if command.New != command.Old && command.New != u.tip {
		// A merge has no rebasedCommits, and findRevision needs its record too.
		for _, commit := range append([]oid.ID{u.tip}, u.rebasedCommits...) {
			s.keys.SubmittedCommit(u.refName, commit).Put(s.txn, command.New)
		}
	}
	return u.attempt.evaluate(s)
}

// newAttempt returns the push of command, whose new tip the latest rebuild has made in workspace.
func (u *submit) newAttempt(command gitproto.Command, workspace *gitstore.Incoming) (*pushAttempt, error) {
	attempt := &pushAttempt{
		commands: []gitproto.Command{command}, options: u.options, incoming: workspace,
		prepared: u.prepared, originals: u.originals,
	}
	if len(u.rebasedCommits) == 0 {
		return attempt, nil
	}
	parents, err := u.incoming.GetParents(u.rebasedCommits[0])
	if err != nil {
		return nil, err
	}
	attempt.rebasedFrom = parents[0]
	return attempt, nil
}

// findRevision returns newTip, unless a retry of which the client knows nothing finds that the
// submit has landed. The client then gets the first attempt's revision, not someone's later one.
func (u *submit) findRevision(objects *history, oldTip, newTip oid.ID) (oid.ID, error) {
	if !u.options.isServerRetry || newTip != oldTip {
		return newTip, nil
	}
	rebuilt, _ := objects.keys.SubmittedCommit(u.refName, u.tip).Get(objects.reader)
	revision := cmp.Or(rebuilt, u.tip)
	if isOnBranch, err := objects.IsAncestor(revision, oldTip); !isOnBranch || err != nil {
		return newTip, err
	}
	return revision, nil
}

// hasLanded reports whether tip has commit, or a copy that a submit to refName rebuilt.
// Contents cannot tell, once others have edited or reverted the commit's files.
func (h *history) hasLanded(refName string, commit, tip oid.ID) (bool, error) {
	if isAncestor, err := h.IsAncestor(commit, tip); isAncestor || err != nil {
		return isAncestor, err
	}
	rebuilt, exists := h.keys.SubmittedCommit(refName, commit).Get(h.reader)
	if !exists {
		return false, nil
	}
	return h.IsAncestor(rebuilt, tip)
}

// listUnlandedCommits returns the commits that the submit adds to tip, oldest first.
func (u *submit) listUnlandedCommits(objects *history, tip oid.ID) ([]oid.ID, error) {
	return u.incoming.ListCommits(objects.ctx, []oid.ID{u.tip}, func(commit oid.ID) (bool, error) {
		if u.isJournaled[commit] {
			return true, nil
		}
		return objects.hasLanded(u.refName, commit, tip)
	})
}

func (u *submit) rebuild(objects *history, rules chain.Rules, tip oid.ID, workspace *gitstore.Incoming) (oid.ID, error) {
	if err := objects.ensureObjects(tip); err != nil {
		return oid.Zero, err
	}
	if workspace == u.incoming {
		if err := objects.ensureObjects(u.tip); err != nil {
			return oid.Zero, refuseMissingObject(err)
		}
		if err := objects.checkBranchTip(gitproto.Command{Ref: u.refName, New: u.tip}); err != nil {
			return oid.Zero, err
		}
		if isFastForward, err := objects.IsAncestor(tip, u.tip); isFastForward || err != nil {
			return u.tip, err
		}
	}
	commits, err := u.listUnlandedCommits(objects, tip)
	if err != nil {
		return oid.Zero, err
	}
	merger := treemerge.Merger{Workspace: workspace, Source: u.incoming.Reader}
	switch canRebase, err := u.canRebase(objects, rules, tip, commits); {
	case err != nil:
		return oid.Zero, err
	case canRebase:
		u.rebasedCommits, u.originals = commits, make(map[oid.ID]oid.ID, len(commits))
		merger.Originals = u.originals
		return merger.Rebase(objects.ctx, tip, commits)
	case workspace != u.incoming:
		return oid.Zero, errNotInBatch
	default:
		return merger.Merge(objects.ctx, tip, u.tip, u.formatMergeMessage())
	}
}

func (u *submit) formatMergeMessage() string {
	return "Merge a submit into " + state.GetBranchName(u.refName) + "\n"
}

// canRebase reports whether commits are linear, and their rebase onto tip copies no accepted commit except carries.
// Such a copy would repeat the commit's edits as the submitter's own, even retracted ones. It sets u.needsMerge.
func (u *submit) canRebase(objects *history, rules chain.Rules, tip oid.ID, commits []oid.ID) (bool, error) {
	if isLinear, err := isLinearHistory(u.incoming.Reader, commits); !isLinear || tip.IsZero() {
		u.needsMerge = !isLinear
		return isLinear, err
	}
	var accepted []oid.ID
	for index, id := range commits {
		commit, err := u.incoming.ReadCommit(id)
		if err != nil {
			return false, err
		}
		if len(parseCarryTrailers(commit.Message)) > 0 {
			continue
		}
		isAccepted, err := rules.IsAccepted(id)
		if err != nil {
			return false, err
		}
		if !isAccepted {
			break
		}
		accepted = commits[:index+1]
	}
	if u.needsMerge = len(accepted) > 0; !u.needsMerge {
		return true, nil
	}
	merger := treemerge.Merger{Workspace: u.incoming, Source: u.incoming.Reader}
	isLanded, err := merger.IsLanded(objects.ctx, tip, accepted)
	if _, isOverlap := errors.AsType[*treemerge.OverlapError](err); isOverlap {
		return false, nil
	}
	return isLanded, err
}

func isLinearHistory(git *gitstore.Reader, commits []oid.ID) (bool, error) {
	for _, commit := range commits {
		if parents, err := git.GetParents(commit); err != nil || len(parents) != 1 {
			return false, err
		}
	}
	return true, nil
}

func (u *submit) explainRebuildError(err error) error {
	branch := state.GetBranchName(u.refName)
	if overlap, ok := errors.AsType[*treemerge.OverlapError](err); ok {
		return explain.RefuseOverlap(overlap.Path, branch, u.needsMerge)
	}
	if errors.Is(err, treemerge.ErrNoMergeBase) || errors.Is(err, gitstore.ErrPathConflict) {
		return api.Refusef(api.CodeRefMoved, "The submit cannot be rebuilt on %s: %v.\nBring in the new work, then submit again:  git pull", branch, err)
	}
	return err
}
