package repo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// replayEntry puts the commits of entry on their branches or under DivergedPrefix.
func (s *Service) replayEntry(ctx context.Context, entry *pushjournal.Entry) error {
	if err := s.restoreObjects(ctx, entry); err != nil {
		return err
	}
	err := s.commitOnce(ctx, entry, func(current *session, workspace *gitstore.Incoming) (*pushAttempt, error) {
		return current.replayPush(entry, workspace)
	})
	cause := convertError(err)
	if !isPermanentRefusal(cause) {
		return err
	}
	return s.commitOnce(ctx, entry, func(current *session, workspace *gitstore.Incoming) (*pushAttempt, error) {
		return current.keepDiverged(entry, workspace, cause)
	})
}

// commitOnce commits the writes of evaluate, unless entry was replayed before.
func (s *Service) commitOnce(
	ctx context.Context,
	entry *pushjournal.Entry,
	evaluate func(*session, *gitstore.Incoming) (*pushAttempt, error),
) error {
	repository, err := s.objects.GetRepository(entry.Repository)
	if err != nil {
		return err
	}
	request, pauser := newReplayRequest(entry), s.newSubmitPauser(ctx, entry.Repository)
	defer pauser.resume()
	transfers := replayTransfers{}
	attempt := func(txn *state.Txn) error {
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
		push, err := evaluate(s.newWriteSession(ctx, request, txn), workspace)
		if err != nil {
			return err
		}
		transfers.omitReplicatedObjects(entry, push)
		refNames := make([]string, len(push.commands))
		for index, command := range push.commands {
			refNames[index] = command.Ref
		}
		pauser.countAttempt(refNames)
		return nil
	}
	return s.supplyNeeds(ctx, &request, func() error {
		_, err := s.database.Update(ctx, attempt)
		return err
	})
}

// replayTransfers has, by push id, the attempt that replicates an entry's objects. Later attempts run inside a pause of the branch.
type replayTransfers map[string]*pushAttempt

// omitReplicatedObjects excludes from the replication of attempt what an earlier attempt on entry has put on a majority.
func (t replayTransfers) omitReplicatedObjects(entry *pushjournal.Entry, attempt *pushAttempt) {
	if attempt.packed == nil || !attempt.packed.needsReplication {
		return
	}
	earlier := t[entry.ID]
	if earlier == nil || earlier.packed.needsReplication || earlier.packed.gcEpoch != attempt.packed.gcEpoch {
		t[entry.ID] = attempt
		return
	}
	attempt.packed.boundary = append(attempt.packed.boundary, listNewTips(earlier.commands)...)
}

// newReplayRequest requires the entry's token: nothing proves that a provisional push preceded a revocation elsewhere.
func newReplayRequest(entry *pushjournal.Entry) Request {
	caller := state.Caller{Name: entry.User, TokenID: entry.TokenID, IsDeferred: entry.TokenID == ""}
	return Request{Repository: entry.Repository, Caller: caller}
}

// errTokenSuspended postpones a replay until an admin resumes or revokes its token.
var errTokenSuspended = errors.New(`its token is suspended; run "causald user resume" or revoke the token`)

// isPermanentRefusal reports whether err would recur if the request were repeated.
func isPermanentRefusal(err error) bool {
	code := api.GetCode(err)
	return code != "" && code.GetHTTPStatus() < http.StatusInternalServerError
}

func (s *session) replayPush(entry *pushjournal.Entry, workspace *gitstore.Incoming) (_ *pushAttempt, err error) {
	if s.role, err = checkRole(s.txn, s.request, state.RoleWrite); err != nil {
		return nil, err
	}
	user, _ := state.UserKey(entry.User).Get(s.txn)
	if slices.ContainsFunc(user.Tokens, func(token state.Token) bool {
		return token.IsSuspended && (entry.TokenID == "" || entry.TokenID == token.ID)
	}) {
		return nil, errTokenSuspended
	}
	rules, objects, err := s.openRules(workspace)
	if err != nil {
		return nil, err
	}
	attempt := &pushAttempt{options: pushOptions{scope: entry.Scope}, incoming: workspace, isServerMade: true}
	attempt.journaledScopes, attempt.hasInferredScopes = map[string]string{}, entry.ScopeSequence != 0
	var automaticMerges []oid.ID
	for index, update := range entry.Updates {
		if !s.isDefaultScopeOutdated(entry, update) {
			attempt.journaledScopes[string(update.Ref)] = update.NewBranchScope
		}
		ref, _ := s.keys.Ref(string(update.Ref)).Get(s.txn)
		// The commits may all be on that branch, and the pusher would then take it for their own.
		if hasNamedScope(entry) && update.OldTip.IsZero() && !ref.Tip.IsZero() && objects.isInAnotherScope(update) {
			return nil, refuseRewrittenBranch(update)
		}
		if err := objects.recordJournaledCopies(update); err != nil {
			return nil, err
		}
		replay := newUpdateReplay(objects, rules, update, ref.Tip, workspace)
		newTip, isCopy, err := replay.buildTip()
		if err == nil && !isCopy {
			err = objects.recordMergedSubmit(update)
		}
		if err != nil {
			return nil, err
		}
		automaticMerges = append(automaticMerges, replay.automaticMerges...)
		attempt.commands = append(attempt.commands, gitproto.Command{Ref: string(update.Ref), Old: ref.Tip, New: newTip})
		if isCopy {
			if err := objects.recordRevision(string(update.Ref), update.NewTip, ref.Tip, newTip); err != nil {
				return nil, err
			}
			attempt.commands = append(
				attempt.commands,
				gitproto.Command{Ref: s.formatKeptRef(ReplayedPrefix, entry, index), New: update.NewTip},
			)
		}
	}
	if err := attempt.evaluate(s); err != nil {
		return attempt, err
	}
	for _, merge := range automaticMerges {
		s.keys.CommitPusher(merge).Put(s.txn, automaticMergePusher)
	}
	s.recordScopeOverrides(entry, attempt.plan)
	return attempt, nil
}

// isDefaultScopeOutdated reports that update creates a branch for which its replica inferred chain.DefaultScope
// without knowing every scope. The pusher may have fetched a newer scope's trunk from another replica.
func (s *session) isDefaultScopeOutdated(entry *pushjournal.Entry, update pushjournal.Update) bool {
	if entry.ScopeSequence == 0 || !update.OldTip.IsZero() || update.NewBranchScope != chain.DefaultScope {
		return false
	}
	for scope := range s.keys.Scopes().Scan(s.view) {
		if s.keys.Scope(scope.Name).GetVersion(s.view) > entry.ScopeSequence {
			return true
		}
	}
	return false
}

// recordScopeOverrides marks each branch that plan creates in a scope other than its NewBranchScope in entry.
func (s *session) recordScopeOverrides(entry *pushjournal.Entry, plan *chain.Plan) {
	for _, update := range entry.Updates {
		if update.NewBranchScope != "" && slices.ContainsFunc(plan.Branches, func(branch chain.BranchPlan) bool {
			return state.BranchPrefix+branch.Branch == string(update.Ref) && branch.OldTip.IsZero() && branch.Scope != update.NewBranchScope
		}) {
			s.getScopeOverrideKey(update).Put(s.txn, state.Marker{})
		}
	}
}

func (s *session) getScopeOverrideKey(update pushjournal.Update) state.Key[state.Marker] {
	return s.keys.ScopeOverride(string(update.Ref), s.getStatus().Name, update.DeletionVersion)
}

// formatKeptRef names the ref that keeps the commits of one update of entry.
func (s *session) formatKeptRef(prefix string, entry *pushjournal.Entry, updateIndex int) string {
	name := prefix + s.getStatus().Name + "/" + entry.ID
	if len(entry.Updates) > 1 {
		name += fmt.Sprintf("-%d", updateIndex+1)
	}
	return name
}

// isRewritten reports whether the branch was deleted, forced, or created in another scope since update was journaled.
func (h *history) isRewritten(update pushjournal.Update) bool {
	if h.isInAnotherScope(update) {
		return true
	}
	refName := string(update.Ref)
	// Epoch 0 is a new branch, or one that an earlier journal entry created.
	isForced := update.BranchEpoch != 0 && update.BranchEpoch != h.keys.Branch(refName).GetVersion(h.txn)
	return isForced || h.keys.BranchDeletion(refName).GetVersion(h.txn) > update.DeletionVersion
}

// hasNamedScope reports whether the push of entry had the option "scope" or "parent-scope".
func hasNamedScope(entry *pushjournal.Entry) bool {
	return entry.ScopeSequence == 0 || entry.Scope != ""
}

// isInAnotherScope reports whether another office has created the branch in a scope other than update.NewBranchScope.
func (h *history) isInAnotherScope(update pushjournal.Update) bool {
	if update.NewBranchScope == "" {
		return false
	}
	if branch, exists := h.keys.Branch(string(update.Ref)).Get(h.txn); !exists || branch.Scope == update.NewBranchScope {
		return false
	}
	_, isOverridden := h.getScopeOverrideKey(update).Get(h.txn)
	return !isOverridden
}

func refuseRewrittenBranch(update pushjournal.Update) error {
	return api.Refusef(api.CodeRefMoved, "Branch %s was created, deleted or rewritten in another office.", state.GetBranchName(string(update.Ref)))
}

// keepDiverged stores the commits of entry, unchecked, under DivergedPrefix.
func (s *session) keepDiverged(entry *pushjournal.Entry, workspace *gitstore.Incoming, cause error) (*pushAttempt, error) {
	attempt := &pushAttempt{options: pushOptions{allowsMissingLFS: true}, incoming: workspace, isServerMade: true}
	firstLine, _, _ := strings.Cut(cause.Error(), "\n")
	rules, objects, err := s.openRules(workspace)
	if err != nil {
		return nil, err
	}
	for index, update := range entry.Updates {
		name := s.formatKeptRef(DivergedPrefix, entry, index)
		attempt.commands = append(attempt.commands, gitproto.Command{Ref: name, New: update.NewTip})
		diverged := api.DivergedRef{
			Ref: name, Revision: update.NewTip.String(), Branch: state.GetBranchName(string(update.Ref)),
			Author: entry.User, Cause: firstLine, Time: entry.Time, IsRewritten: objects.isRewritten(update),
		}
		// The replica may have lacked the scope that makes an inferred default ambiguous.
		if update.NewBranchScope != chain.DefaultScope || hasNamedScope(entry) {
			diverged.Scope = cmp.Or(update.NewBranchScope, update.BranchScope)
		}
		// A branch that the journal created only shares its name with the existing one.
		if _, exists := s.keys.Ref(string(update.Ref)).Get(s.txn); exists && !update.OldTip.IsZero() && update.NewBranchScope == "" {
			diverged.BaseRevision = update.OldTip.String()
		}
		commits, err := objects.listUnacceptedCommits(rules, update)
		if err := cmp.Or(err, objects.recordJournaledCopies(update)); err != nil {
			return nil, err
		}
		s.recordPushers(commits, attempt.options)
		s.keys.DivergedRef(entry.User, name).Put(s.txn, diverged)
		s.keys.DivergedBranch(entry.User, diverged.Branch).Put(s.txn, state.Marker{})
		if _, err := checkRole(s.txn, s.request, state.RoleWrite); err != nil {
			if err := objects.recordUnauthorizedCommits(update, commits, diverged); err != nil {
				return nil, err
			}
		}
	}
	return attempt, attempt.evaluate(s)
}

// listUnacceptedCommits returns the commits that update adds to its OldTip, and that no branch has accepted.
func (h *history) listUnacceptedCommits(rules chain.Rules, update pushjournal.Update) ([]oid.ID, error) {
	if err := h.ensureObjects(update.NewTip); err != nil {
		return nil, err
	}
	return h.git.ListCommits(h.ctx, []oid.ID{update.NewTip}, func(commit oid.ID) (bool, error) {
		if !update.OldTip.IsZero() {
			if isEarlier, err := h.IsAncestor(commit, update.OldTip); isEarlier || err != nil {
				return true, err
			}
		}
		return rules.IsAccepted(commit)
	})
}
