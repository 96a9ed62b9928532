package provisional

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
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// replayEntry puts the commits of entry on their branches or under DivergedPrefix.
func (s *Service) replayEntry(ctx context.Context, entry *pushjournal.Entry) error {
	if err := s.restoreObjects(ctx, entry); err != nil {
		return err
	}
	err := s.replayOrDiverge(ctx, entry, nil)
	missing, isMissing := errors.AsType[*missingCopiesError](err)
	if !isMissing {
		return err
	}
	lostObjects, err := s.uploadAttachments(ctx, entry, missing.objects)
	if err != nil {
		return err
	}
	return s.replayOrDiverge(ctx, entry, lostObjects)
}

// replayOrDiverge is one attempt of replayEntry. The journal has no intact copy of lostObjects.
func (s *Service) replayOrDiverge(ctx context.Context, entry *pushjournal.Entry, lostObjects []blobstore.Object) error {
	err := s.commitOnce(ctx, entry, func(current *evaluation.Session, workspace *gitstore.Incoming) (*push.Attempt, error) {
		return s.replayPush(current, entry, workspace)
	})
	cause := evaluation.ConvertError(err)
	if !isPermanentRefusal(cause) {
		return err
	}
	return s.commitOnce(ctx, entry, func(current *evaluation.Session, workspace *gitstore.Incoming) (*push.Attempt, error) {
		return keepDiverged(current, entry, workspace, cause, lostObjects)
	})
}

// commitOnce commits the writes of evaluate, unless entry was replayed before.
func (s *Service) commitOnce(
	ctx context.Context,
	entry *pushjournal.Entry,
	evaluate func(*evaluation.Session, *gitstore.Incoming) (*push.Attempt, error),
) error {
	repository, err := s.Objects.Git.GetRepository(entry.Repository)
	if err != nil {
		return err
	}
	request, pauser := newReplayRequest(entry), s.Pauses.NewPauser(ctx, entry.Repository)
	defer pauser.Resume()
	transfers := replayTransfers{}
	attempt := func(txn *state.Txn) error {
		marker := request.GetKeys().ReplayedPush(entry.ID)
		if _, isReplayed := marker.Get(txn); isReplayed {
			return nil
		}
		if !txn.IsCurrent() {
			return evaluation.ErrNeedsCurrentView
		}
		marker.Put(txn, state.Marker{})
		workspace := repository.NewIncoming()
		defer workspace.Discard()
		push, err := evaluate(s.Evaluator.NewWriteSession(ctx, request, txn), workspace)
		if err != nil {
			return err
		}
		transfers.omitReplicatedObjects(entry, push)
		refNames := make([]string, len(push.Commands))
		for index, command := range push.Commands {
			refNames[index] = command.Ref
		}
		pauser.CountAttempt(refNames)
		return nil
	}
	return s.Evaluator.SupplyNeeds(ctx, &request, func() error {
		_, err := s.Database.Update(ctx, attempt)
		return err
	})
}

// replayTransfers has, by push id, the attempt that replicates an entry's objects. Later attempts run inside a pause of the branch.
type replayTransfers map[string]*push.Attempt

// omitReplicatedObjects excludes from the replication of attempt what an earlier attempt on entry has put on a majority.
func (t replayTransfers) omitReplicatedObjects(entry *pushjournal.Entry, attempt *push.Attempt) {
	if attempt.Packed == nil || !attempt.Packed.NeedsReplication {
		return
	}
	earlier := t[entry.ID]
	if earlier == nil || earlier.Packed.NeedsReplication || earlier.Packed.GCEpoch != attempt.Packed.GCEpoch {
		t[entry.ID] = attempt
		return
	}
	attempt.Packed.Boundary = append(attempt.Packed.Boundary, push.ListNewTips(earlier.Commands)...)
}

// newReplayRequest requires the entry's token: nothing proves that a provisional push preceded a revocation elsewhere.
func newReplayRequest(entry *pushjournal.Entry) evaluation.Request {
	caller := state.Caller{Name: entry.User, TokenID: entry.TokenID, IsDeferred: entry.TokenID == ""}
	return evaluation.Request{Repository: entry.Repository, Caller: caller}
}

// errTokenSuspended postpones a replay until an admin resumes or revokes its token.
var errTokenSuspended = errors.New(`its token is suspended; run "causald user resume" or revoke the token`)

// isPermanentRefusal reports whether err would recur if the request were repeated.
func isPermanentRefusal(err error) bool {
	code := api.GetCode(err)
	return code != "" && code.GetHTTPStatus() < http.StatusInternalServerError
}

func (s *Service) replayPush(current *evaluation.Session, entry *pushjournal.Entry, workspace *gitstore.Incoming) (_ *push.Attempt, err error) {
	if current.Role, err = evaluation.CheckRole(current.Txn, current.Request, state.RoleWrite); err != nil {
		return nil, err
	}
	user, _ := state.UserKey(entry.User).Get(current.Txn)
	if slices.ContainsFunc(user.Tokens, func(token state.Token) bool {
		return token.IsSuspended && (entry.TokenID == "" || entry.TokenID == token.ID)
	}) {
		return nil, errTokenSuspended
	}
	rules, objects, err := current.OpenRules(workspace)
	if err != nil {
		return nil, err
	}
	attempt := &push.Attempt{Options: push.Options{Scope: entry.Scope, LandedCommits: entry.LandedCommits}, Incoming: workspace, IsServerMade: true}
	attempt.JournaledScopes, attempt.HasInferredScopes = map[string]string{}, entry.ScopeSequence != 0
	attempt.ClientTips = map[string]oid.ID{}
	for index, update := range entry.Updates {
		attempt.ClientTips[string(update.Ref)] = cmp.Or(update.SubmittedTip, update.NewTip)
		if !isDefaultScopeOutdated(current, entry, update) {
			attempt.JournaledScopes[string(update.Ref)] = update.NewBranchScope
		}
		ref, _ := current.Keys.Ref(string(update.Ref)).Get(current.Txn)
		// The commits may all be on that branch, and the pusher would then take it for their own.
		if hasNamedScope(entry) && update.OldTip.IsZero() && !ref.Tip.IsZero() && isInAnotherScope(objects, update) {
			return nil, refuseRewrittenBranch(update)
		}
		if err := recordJournaledCopies(objects, update); err != nil {
			return nil, err
		}
		replay := newUpdateReplay(objects, rules, update, ref.Tip, workspace)
		replay.pusherCache = &s.pushers
		newTip, isCopy, err := replay.buildTip()
		if err == nil && !isCopy {
			err = recordMergedSubmit(objects, update)
		}
		if err != nil {
			return nil, err
		}
		attempt.ReplayMerges = append(attempt.ReplayMerges, replay.automaticMerges...)
		attempt.Commands = append(attempt.Commands, gitproto.Command{Ref: string(update.Ref), Old: ref.Tip, New: newTip})
		if isCopy {
			current.Keys.DivergenceEpoch().Put(current.Txn, state.Marker{})
			if err := recordRevision(objects, string(update.Ref), update.NewTip, ref.Tip, newTip); err != nil {
				return nil, err
			}
			attempt.Commands = append(
				attempt.Commands,
				gitproto.Command{Ref: formatKeptRef(current, refname.ReplayedPrefix, entry, index), New: update.NewTip},
			)
		}
	}
	if err := attempt.Evaluate(current); err != nil {
		return attempt, err
	}
	if err := s.requireEarlierReplays(current, entry, attempt.Plan.NewCommits); err != nil {
		return attempt, err
	}
	for _, merge := range attempt.ReplayMerges {
		current.Keys.CommitPusher(merge).Put(current.Txn, automaticMergePusher)
	}
	recordScopeOverrides(current, entry, attempt.Plan)
	return attempt, nil
}

// isDefaultScopeOutdated reports that update creates a branch for which its replica inferred chain.DefaultScope
// without knowing every scope. The pusher may have fetched a newer scope's trunk from another replica.
func isDefaultScopeOutdated(current *evaluation.Session, entry *pushjournal.Entry, update pushjournal.Update) bool {
	if entry.ScopeSequence == 0 || !update.OldTip.IsZero() || update.NewBranchScope != chain.DefaultScope {
		return false
	}
	for scope := range current.Keys.Scopes().Scan(current.View) {
		if current.Keys.Scope(scope.Name).GetVersion(current.View) > entry.ScopeSequence {
			return true
		}
	}
	return false
}

// recordScopeOverrides marks each branch that plan creates in a scope other than its NewBranchScope in entry.
func recordScopeOverrides(current *evaluation.Session, entry *pushjournal.Entry, plan *chain.Plan) {
	for _, update := range entry.Updates {
		if update.NewBranchScope != "" && slices.ContainsFunc(plan.Branches, func(branch chain.BranchPlan) bool {
			return state.BranchPrefix+branch.Branch == string(update.Ref) && branch.OldTip.IsZero() && branch.Scope != update.NewBranchScope
		}) {
			getScopeOverrideKey(current, update).Put(current.Txn, state.Marker{})
		}
	}
}

func getScopeOverrideKey(current *evaluation.Session, update pushjournal.Update) state.Key[state.Marker] {
	return current.Keys.ScopeOverride(string(update.Ref), current.GetStatus().Name, update.DeletionVersion)
}

// formatKeptRef names the ref that keeps the commits of one update of entry.
func formatKeptRef(current *evaluation.Session, prefix string, entry *pushjournal.Entry, updateIndex int) string {
	name := prefix + current.GetStatus().Name + "/" + entry.ID
	if len(entry.Updates) > 1 {
		name += fmt.Sprintf("-%d", updateIndex+1)
	}
	return name
}

// isRewritten reports whether the branch was deleted, forced, or created in another scope since update was journaled.
func isRewritten(objects *evaluation.History, update pushjournal.Update) bool {
	if isInAnotherScope(objects, update) {
		return true
	}
	refName := string(update.Ref)
	// Epoch 0 is a new branch, or one that an earlier journal entry created.
	isForced := update.BranchEpoch != 0 && update.BranchEpoch != objects.Keys.Branch(refName).GetVersion(objects.Txn)
	return isForced || objects.Keys.BranchDeletion(refName).GetVersion(objects.Txn) > update.DeletionVersion
}

// hasNamedScope reports whether the push of entry had the option "scope" or "parent-scope".
func hasNamedScope(entry *pushjournal.Entry) bool {
	return entry.ScopeSequence == 0 || entry.Scope != ""
}

// isInAnotherScope reports whether another office has created the branch in a scope other than update.NewBranchScope.
func isInAnotherScope(objects *evaluation.History, update pushjournal.Update) bool {
	if update.NewBranchScope == "" {
		return false
	}
	if branch, exists := objects.Keys.Branch(string(update.Ref)).Get(objects.Txn); !exists || branch.Scope == update.NewBranchScope {
		return false
	}
	_, isOverridden := getScopeOverrideKey(objects.Session, update).Get(objects.Txn)
	return !isOverridden
}

func refuseRewrittenBranch(update pushjournal.Update) error {
	return api.Refusef(api.CodeRefMoved, "Branch %s was created, deleted or rewritten in another office.", state.GetBranchName(string(update.Ref)))
}

// keepDiverged stores the commits of entry, unchecked, under DivergedPrefix. Its caller then removes entry, so it
// returns a *missingCopiesError if the replicas lack an LFS object of entry that is not one of lostObjects.
func keepDiverged(
	current *evaluation.Session, entry *pushjournal.Entry, workspace *gitstore.Incoming, cause error, lostObjects []blobstore.Object,
) (*push.Attempt, error) {
	attempt := &push.Attempt{Options: push.Options{AllowsMissingLFS: true}, Incoming: workspace, IsServerMade: true}
	firstLine, _, _ := strings.Cut(cause.Error(), "\n")
	rules, objects, err := current.OpenRules(workspace)
	if err != nil {
		return nil, err
	}
	for index, update := range entry.Updates {
		name := formatKeptRef(current, refname.DivergedPrefix, entry, index)
		attempt.Commands = append(attempt.Commands, gitproto.Command{Ref: name, New: update.NewTip})
		diverged := api.DivergedRef{
			Ref: name, Revision: update.NewTip.String(), Branch: state.GetBranchName(string(update.Ref)),
			Author: entry.User, Cause: firstLine, Time: entry.Time, IsRewritten: isRewritten(objects, update),
		}
		// The replica may have lacked the scope that makes an inferred default ambiguous.
		if update.NewBranchScope != chain.DefaultScope || hasNamedScope(entry) {
			diverged.Scope = cmp.Or(update.NewBranchScope, update.BranchScope)
		}
		// A branch that the journal created only shares its name with the existing one.
		if _, exists := current.Keys.Ref(string(update.Ref)).Get(current.Txn); exists && !update.OldTip.IsZero() && update.NewBranchScope == "" {
			diverged.BaseRevision = update.OldTip.String()
		}
		commits, err := listUnacceptedCommits(objects, rules, update)
		if err := cmp.Or(err, recordJournaledCopies(objects, update)); err != nil {
			return nil, err
		}
		if err := push.MarkDivergedCommits(objects, commits); err != nil {
			return nil, err
		}
		hasForeignCommit, err := push.HasForeignDivergedCommit(objects, rules, update.NewTip)
		if err != nil {
			return nil, err
		}
		if hasForeignCommit {
			diverged.Cause = explain.AddForeignCommitCause(diverged)
		}
		current.Keys.DivergedRef(entry.User, name).Put(current.Txn, diverged)
		current.Keys.DivergedBranch(entry.User, diverged.Branch).Put(current.Txn, state.Marker{})
		if _, err := evaluation.CheckRole(current.Txn, current.Request, state.RoleWrite); err != nil {
			if err := recordUnauthorizedCommits(objects, update, commits, diverged); err != nil {
				return nil, err
			}
		}
	}
	if err := attempt.Evaluate(current); err != nil || attempt.Prepared == nil {
		return attempt, err
	}
	return attempt, requireCopies(entry, attempt.Prepared.MissingLFSObjects, lostObjects)
}

// listUnacceptedCommits returns the commits that update adds to its OldTip, and that no branch has accepted.
func listUnacceptedCommits(objects *evaluation.History, rules chain.Rules, update pushjournal.Update) ([]oid.ID, error) {
	if err := objects.EnsureObjects(update.NewTip); err != nil {
		return nil, err
	}
	return objects.Git.ListCommits(objects.Context, []oid.ID{update.NewTip}, func(commit oid.ID) (bool, error) {
		if !update.OldTip.IsZero() {
			if isEarlier, err := objects.IsAncestor(commit, update.OldTip); isEarlier || err != nil {
				return true, err
			}
		}
		return overlay.IsAccepted(rules, commit)
	})
}

// recordUnauthorizedCommits records those of commits, the unaccepted ones of update, that have the committer of its tip.
// One with another author is recorded by its id, since it shares GetUnauthorizedKey with that author's own commit.
func recordUnauthorizedCommits(objects *evaluation.History, update pushjournal.Update, commits []oid.ID, diverged api.DivergedRef) error {
	tip, err := objects.Git.ReadCommit(update.NewTip)
	if err != nil {
		return err
	}
	for _, id := range commits {
		commit, err := objects.Git.ReadCommit(id)
		if err != nil {
			return err
		}
		if commit.Committer.Email != tip.Committer.Email {
			continue
		}
		key := push.GetUnauthorizedKey(objects.Session, commit)
		if commit.Author.Email != commit.Committer.Email {
			key = objects.Keys.UnauthorizedCommit(id.String())
		}
		key.Put(objects.Txn, state.UnauthorizedCommit{Commit: id, Diverged: diverged})
		objects.Keys.UnauthorizedCommitMarker().Put(objects.Txn, state.Marker{})
	}
	return nil
}
