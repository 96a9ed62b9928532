package repo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// replayEntry puts the commits of entry on their branches or under DivergedPrefix.
func (s *Service) replayEntry(ctx context.Context, entry *pushjournal.Entry) error {
	if err := s.restoreObjects(ctx, entry); err != nil {
		return err
	}
	err := s.commitOnce(ctx, entry, func(current *session, workspace *gitstore.Incoming) error {
		return current.replayPush(entry, workspace)
	})
	cause := convertError(err)
	if !isPermanentRefusal(cause) {
		return err
	}
	return s.commitOnce(ctx, entry, func(current *session, workspace *gitstore.Incoming) error {
		return current.keepDiverged(entry, workspace, cause)
	})
}

// commitOnce commits the writes of evaluate, unless entry was replayed before.
func (s *Service) commitOnce(ctx context.Context, entry *pushjournal.Entry, evaluate func(*session, *gitstore.Incoming) error) error {
	repository, err := s.objects.GetRepository(entry.Repository)
	if err != nil {
		return err
	}
	request := Request{Repository: entry.Repository, Caller: state.Caller{Name: entry.User, IsDeferred: true}}
	_, err = s.database.Update(ctx, func(txn *state.Txn) error {
		marker := request.getKeys().ReplayedPush(entry.ID)
		if _, isReplayed := marker.Get(txn); isReplayed {
			return nil
		}
		if !txn.IsCurrent() {
			return errNeedsCurrentView
		}
		marker.Put(txn, state.Marker{})
		workspace := repository.NewIncoming()
		defer workspace.Discard()
		return evaluate(s.newWriteSession(ctx, request, txn), workspace)
	})
	return err
}

// isPermanentRefusal reports whether err would recur if the request were repeated.
func isPermanentRefusal(err error) bool {
	code := api.GetCode(err)
	return code != "" && code.GetHTTPStatus() < http.StatusInternalServerError
}

func (s *session) replayPush(entry *pushjournal.Entry, workspace *gitstore.Incoming) (err error) {
	if s.role, err = checkRole(s.txn, s.request, state.RoleWrite); err != nil {
		return err
	}
	_, objects, err := s.openRules(workspace)
	if err != nil {
		return err
	}
	attempt := &pushAttempt{options: pushOptions{scope: entry.Scope}, incoming: workspace, isServerMade: true}
	for _, update := range entry.Updates {
		ref, _ := s.keys.Ref(string(update.Ref)).Get(s.txn)
		newTip, err := objects.buildReplayedTip(update, ref.Tip, workspace)
		if err == nil {
			err = objects.recordReplayedSubmit(update, ref.Tip, newTip == ref.Tip)
		}
		if err != nil {
			return err
		}
		attempt.commands = append(attempt.commands, gitproto.Command{Ref: string(update.Ref), Old: ref.Tip, New: newTip})
	}
	return attempt.evaluate(s)
}

// buildReplayedTip returns the tip that has both the branch's tip and update.
func (h *history) buildReplayedTip(update pushjournal.Update, tip oid.ID, workspace *gitstore.Incoming) (oid.ID, error) {
	refName := string(update.Ref)
	// Epoch 0 is a new branch, or one that an earlier journal entry created.
	isRewritten := update.BranchEpoch != 0 && update.BranchEpoch != h.keys.Branch(refName).GetVersion(h.txn)
	// A rewritten branch at the old tip may have been reset to discard this very push, if that was in doubt.
	if tip == update.OldTip && !isRewritten {
		return update.NewTip, nil
	}
	rewritten := api.Refusef(api.CodeRefMoved, "Branch %s was created, deleted or rewritten in another office.", state.GetBranchName(refName))
	if tip.IsZero() {
		return oid.Zero, rewritten
	}
	if isLanded, err := h.IsAncestor(update.NewTip, tip); isLanded || err != nil {
		return tip, err
	}
	if update.OldTip.IsZero() || isRewritten {
		return oid.Zero, rewritten
	}
	if hasOldTip, err := h.IsAncestor(update.OldTip, tip); !hasOldTip || err != nil {
		return oid.Zero, cmp.Or(err, error(api.Refusef(api.CodeRefMoved, "The push that it builds on could not be replayed.")))
	}
	if isFastForward, err := h.IsAncestor(tip, update.NewTip); isFastForward || err != nil {
		return update.NewTip, err
	}
	merger := treemerge.Merger{Workspace: workspace, Source: workspace.Reader, MergesText: true}
	message := fmt.Sprintf("Merge a provisional push to %s from replica %s\n", state.GetBranchName(refName), h.getStatus().Name)
	merge, err := merger.Merge(h.ctx, tip, update.NewTip, message)
	if _, isOverlap := errors.AsType[*treemerge.OverlapError](err); isOverlap || errors.Is(err, treemerge.ErrNoMergeBase) {
		return oid.Zero, api.Refusef(api.CodeRefMoved, "It conflicts with work from another office: %v.", err)
	}
	return merge, err
}

// keepDiverged stores the commits of entry, unchecked, under DivergedPrefix.
func (s *session) keepDiverged(entry *pushjournal.Entry, workspace *gitstore.Incoming, cause error) error {
	attempt := &pushAttempt{options: pushOptions{allowsMissingLFS: true}, incoming: workspace, isServerMade: true}
	firstLine, _, _ := strings.Cut(cause.Error(), "\n")
	for index, update := range entry.Updates {
		name := DivergedPrefix + s.getStatus().Name + "/" + entry.ID
		if len(entry.Updates) > 1 {
			name += fmt.Sprintf("-%d", index+1)
		}
		attempt.commands = append(attempt.commands, gitproto.Command{Ref: name, New: update.NewTip})
		s.keys.DivergedRef(entry.User, name).Put(s.txn, api.DivergedRef{
			Ref: name, Revision: update.NewTip.String(), Branch: state.GetBranchName(string(update.Ref)),
			Author: entry.User, Cause: firstLine, Time: entry.Time,
		})
	}
	return attempt.evaluate(s)
}
