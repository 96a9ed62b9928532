package repo

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// pushProvisionally journals a push that found no majority, if it affects no
// unmergeable file. cause is the refusal of the ordinary path. A push in doubt
// is journaled too: if it did commit, its replay finds nothing to do.
func (s *Service) pushProvisionally(ctx context.Context, request Request, attempt *pushAttempt, cause error) ([]string, error) {
	isCommitted, err := s.isPushCommitted(ctx, request, attempt)
	if isCommitted {
		return nil, nil
	}
	var pushID string
	if err == nil {
		pushID, err = s.findRepeatedPush(ctx, request, attempt.commands)
	}
	if err == nil && pushID == "" {
		pushID, err = s.journalPush(ctx, request, attempt)
	}
	// A pull cures this without a majority. A push in doubt keeps its cause, because it may still commit.
	if api.GetCode(err) == api.CodeRefMoved && api.GetCode(cause) == api.CodeNoQuorum {
		return nil, err
	}
	return s.reportProvisionalPush(ctx, request, pushID, err, cause)
}

func (s *Service) journalPush(ctx context.Context, request Request, attempt *pushAttempt) (pushID string, err error) {
	if err := ctx.Err(); err != nil {
		return "", err
	}
	if status := s.getStatus(); isRemovedReplica(status) {
		return "", api.Refusef(api.CodeNoQuorum, "Replica %s was removed from the cluster, and takes no push. Use another replica.", status.Name)
	}
	push := provisionalPush{Entry: pushjournal.Entry{
		ID: strings.ToLower(rand.Text()), Repository: request.Repository, User: request.Caller.Name,
		TokenID: request.Caller.TokenID, Time: time.Now(), Scope: attempt.options.scope,
	}}
	if attempt.options.parentScope == "" {
		push.ScopeSequence = attempt.startSequence
	}
	// This check is outside journalMutex, so that a refusal never waits for the disk writes of another push.
	err = s.readLocally(ctx, request, func(current *session) error { return current.checkProvisionalPush(attempt, &push) })
	if err != nil {
		return "", err
	}
	// The sync is outside it too, so that concurrent pushes share one.
	waitUntilDurable, err := s.appendProvisionalPush(ctx, request, attempt, push)
	if err != nil {
		return "", err
	}
	if err := waitUntilDurable(); err != nil {
		return "", err
	}
	push.plans.addPlan(push.plan)
	return push.ID, nil
}

// isRemovedReplica reads status.Members, because status.Err is not yet ErrRemoved when a removal fails the pending commands.
func isRemovedReplica(status consensus.Status) bool {
	return len(status.Members) > 0 && !slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool {
		return member.Name == status.Name
	})
}

// reportProvisionalPush turns the results of journalPush into the reply to the pusher.
func (s *Service) reportProvisionalPush(ctx context.Context, request Request, pushID string, err, cause error) ([]string, error) {
	if refusal, isRefused := errors.AsType[*api.Refusal](convertError(err)); isRefused {
		// The local state may be stale, so its verdict is only a detail of the cause.
		return nil, api.Refusef(api.GetCode(cause), "%v\n\nUntil then it takes only fast-forward pushes of mergeable files.\n%v", cause, refusal)
	}
	if err != nil {
		// cause tells the pusher whether the ordinary path may still commit.
		if ctx.Err() == nil {
			s.logger.Error("cannot store a provisional push", "repository", request.Repository, "error", err)
		}
		return nil, cause
	}
	return []string{fmt.Sprintf(
		api.ProvisionalPrefix+": it is stored in this office only, because replica %s cannot reach a majority.\n"+
			"It is replayed for the other offices when the replica reconnects (push id %s).", s.getStatus().Name, pushID)}, nil
}

// readLocally calls read on the local state, for a caller who may write.
func (s *Service) readLocally(ctx context.Context, request Request, read func(*session) error) error {
	return s.readWithNeeds(ctx, request, func(current *session) (err error) {
		if current.role, err = checkRole(current.view, request, state.RoleWrite); err != nil {
			return err
		}
		return read(current)
	})
}

// appendProvisionalPush orders a checked push after the journal's entries, and writes it without a sync.
func (s *Service) appendProvisionalPush(
	ctx context.Context, request Request, attempt *pushAttempt, push provisionalPush,
) (waitUntilDurable func() error, err error) {
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	push.generation = s.journal.GetGeneration()
	earlier, err := s.listProvisionalRoots(request.Repository)
	if err != nil {
		return nil, err
	}
	err = s.readLocally(ctx, request, func(current *session) error {
		rules, objects, err := current.openRules(attempt.incoming)
		if err != nil {
			return err
		}
		if push.Updates, err = objects.checkProvisionalUpdates(attempt); err != nil {
			return err
		}
		push.setNewBranchScopes(s.listOrderedEntries(request.Repository))
		push.smallPack, err = objects.buildJournalPack(rules, listNewTips(attempt.commands), earlier.Git)
		return err
	})
	if err != nil {
		return nil, err
	}
	push.bases = append(push.bases, earlier.Git...)
	isJournaled := make(map[blobstore.ID]bool, len(earlier.LFS))
	for _, id := range earlier.LFS {
		isJournaled[id] = true
	}
	push.LFSObjects = slices.DeleteFunc(push.LFSObjects, func(needed blobstore.Object) bool { return isJournaled[needed.ID] })
	return s.storeProvisionalPush(ctx, attempt, push)
}

// setNewBranchScopes sets NewBranchScope in each update. Only the plan of a branch's creation has seen its option "scope".
func (p *provisionalPush) setNewBranchScopes(earlierEntries []*pushjournal.Entry) {
	plannedScopes := map[string]string{}
	for _, branch := range p.plan.Branches {
		plannedScopes[state.BranchPrefix+branch.Branch] = branch.Scope
	}
	for index := range p.Updates {
		update := &p.Updates[index]
		if update.OldTip.IsZero() {
			update.NewBranchScope = plannedScopes[string(update.Ref)]
			continue
		}
		for _, earlier := range iterateUpdates(earlierEntries, string(update.Ref)) {
			update.NewBranchScope = earlier.NewBranchScope
		}
	}
}

// checkProvisionalPush fills in the objects of push. It checks the commits that
// neither the committed history nor the plan of an earlier provisional push has.
func (s *session) checkProvisionalPush(attempt *pushAttempt, push *provisionalPush) error {
	rules, objects, err := s.openRules(attempt.incoming)
	if err != nil {
		return err
	}
	objects.skipsLFSContent = true // Only an edit needs it, and that is refused below.
	if _, err := objects.checkProvisionalUpdates(attempt); err != nil {
		return err
	}
	push.plans = s.getProvisionalPlans()
	baseTips, err := objects.findBaseTips(attempt.commands, push.plans)
	if err != nil {
		return err
	}
	rules.Ledger = provisionalLedger{ledger{session: s, baseTips: baseTips}, push.plans}
	push.plan, err = attempt.planBranches(objects, rules, attempt.commands)
	if err != nil {
		return err
	}
	if push.plan.ChangesUnmergeable || len(push.plan.NewScopes) > 0 {
		return api.Refusef(api.CodeNoQuorum, "This push changes an unmergeable file or creates a scope.")
	}
	if err := attempt.refuseCopiedOriginals(objects, push.plan.NewCommits); err != nil {
		return err
	}
	added, err := objects.listNewObjects(rules, listNewTips(attempt.commands))
	if err != nil {
		return err
	}
	push.bases = added.boundary
	push.LFSObjects, err = objects.confirmLFSObjects(attempt, added.ids, func(needed []blobstore.Object) ([]blobstore.Object, error) {
		return s.localObjects.ConfirmLocalLFS(s.ctx, s.request.Repository, needed)
	})
	return err
}

func (h *history) checkProvisionalUpdates(attempt *pushAttempt) ([]pushjournal.Update, error) {
	commands, provisionalTips := attempt.commands, collectTips(h.listOrderedEntries(h.request.Repository))
	updates := make([]pushjournal.Update, len(commands))
	for index, command := range commands {
		if err := h.checkProvisionalUpdate(command, provisionalTips); err != nil {
			return nil, err
		}
		branch, _ := h.keys.Branch(command.Ref).Get(h.view)
		// A push in doubt may have committed and been discarded since it began. The replay must see that as a later change.
		updates[index] = pushjournal.Update{
			Ref: []byte(command.Ref), OldTip: command.Old, NewTip: command.New, IsSubmit: attempt.isSubmit, BranchScope: branch.Scope,
			BranchEpoch:     min(h.keys.Branch(command.Ref).GetVersion(h.view), attempt.startSequence),
			DeletionVersion: min(h.keys.BranchDeletion(command.Ref).GetVersion(h.view), attempt.startSequence),
		}
	}
	if clashes := h.planRefCreations(commands, provisionalTips).clashes; len(clashes) > 0 {
		return nil, clashes[0].refuse()
	}
	return updates, attempt.checkRefNames(commands)
}

// checkProvisionalUpdate requires a new branch, or a fast-forward from the tip
// that this office sees.
func (h *history) checkProvisionalUpdate(command gitproto.Command, provisionalTips map[string]oid.ID) error {
	if !isBranchRef(command.Ref) || command.New.IsZero() {
		return api.Refusef(api.CodeNoQuorum, "This push deletes a ref, or updates one that is not a branch.")
	}
	if err := h.checkBranchTip(command); err != nil {
		return refuseMissingObject(err)
	}
	committedTip, visibleTip, err := h.findOfficeTips(command.Ref, provisionalTips[command.Ref])
	if err != nil {
		return err
	}
	if command.Old != visibleTip {
		if isFastForward, err := h.IsAncestor(visibleTip, command.New); !isFastForward || command.Old != committedTip {
			return cmp.Or(err, h.refuseOtherOldTip(command, committedTip, visibleTip))
		}
	}
	if command.Old.IsZero() {
		return nil
	}
	isFastForward, err := h.IsAncestor(command.Old, command.New)
	if err == nil && !isFastForward {
		return api.Refusef(api.CodeNoQuorum, "This push is not a fast-forward of %s.", state.GetBranchName(command.Ref))
	}
	return err
}

// refuseOtherOldTip refuses a command that does not start from visibleTip. The branch has moved only if it
// has passed command.Old. Otherwise the pusher may know a newer tip than this replica, and should try another one.
func (h *history) refuseOtherOldTip(command gitproto.Command, committedTip, visibleTip oid.ID) (err error) {
	hasMoved := command.Old.IsZero() || command.Old == committedTip
	if !hasMoved && !visibleTip.IsZero() {
		hasMoved, err = h.IsAncestor(command.Old, visibleTip)
	}
	if err != nil || hasMoved {
		return cmp.Or(err, refuseMovedRef(command.Ref))
	}
	return api.Refusef(api.CodeNoQuorum, "This push starts from commit %s, which %s does not contain at this replica.",
		command.Old, state.GetBranchName(command.Ref))
}

// CountProvisionalPushes returns the number of pushes that await replay.
func (s *Service) CountProvisionalPushes() int { return len(s.journal.List()) }
